# `plan` disagreed with `init`, and forecast less for more volunteers

**How it showed.** `plan` said that `loom` starts with 192 members, and `init` with a tokenizer of 49,152 said 266. And `small` got 28.0k
tokens/s from 100 volunteers, and 18.4k from 150.

**Cause.** `plan` knew no tokenizer, and had a formula of its own for memory. Its forecast fell as the square of the swarm's size, to pass through two real runs.

**Fix.** Both commands draft the model in `sizes.rs`. The memory that `plan` gives is the least for which `init`'s count would let the run start. The
forecast is the best of all swarms up to the given size, so it can't fall. It is level from about 100 members to 300, which is no law of nature.
The size at which it levels went from 100 to 96, to stay within a quarter of the whole `loom`'s real rate. It is 21% above that.

**Test.** `plan_and_init_agree_on_members_and_memory`, and `more_volunteers_are_never_forecast_to_be_slower`. The test of the real run of 100
nodes used to forecast the whole `loom`, though that run had half of the experts. No rising forecast could pass both that and the test of 200. It now sets the run's own grid, with the same limits, and
the forecast is 8,479 tokens/s against a measured 8,325.
