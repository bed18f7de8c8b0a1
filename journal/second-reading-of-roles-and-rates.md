# A second reading of roles and rates

A model that wrote none of it read the changes from 1.0.0-rc.4 to the commit "Take no second lock on a member's preferences".
It built nothing and ran nothing, so all that follows is argued from the source. Later commits may have closed what is called open here.

It read every change to an existing test, judge or scenario, and every deleted test. It also read the new source of the rate control, custody's
shares, heirs and link test, shards' versions, the node's folder, export's replacing, growth and streaming. It did not read the study's kernels,
the CSV reader, the pacer's estimates or the drawing of the public page.

No judge or scenario became weaker, and no passing test became a known bug. The nine mutations still applied at the first reading.

## Tests that were weaker

| Test | How | What became of it |
|---|---|---|
| The three of `neglect.rs` | They went with the wait for late hosts, which helped each host's experts learn from three quarters of their rows. | **Open.** One very slow host whose experts can't move is now a known bug. It is [probably new](one-rate.md), but nobody ran that test on 1.0.0-rc.4. |
| Those in which refusals slow a trainer | No test in their place had a host with a full processor, or bounded a full-size step's bytes. | Both have tests now. No unit test covers how a host counts the work that it refuses. |
| `a_run_ends_at_its_length_without_its_founder…` | The last loss had to be under 2.44 bits, where it had been 1.37. | The bound is 1.37 again, as a share of the first loss. |
| `a_shard_that_drifts_steadily…` | It was unchanged, but ran without the lead that hosts use. With the lead it lies 2.3% away, and its limit is 2%. | A second test has the lead, with a limit of 2.5%. |
| `shards_follow_a_small_difference…` | It asserted that experts stay, and now asserts that they move. | That is meant. Promise P88 was rewritten. |
| `full_size_checkpoints_are_saved_in_time…` | Bytes from before training no longer counted. | They have a bound of their own. |
| `one_lucky_reading_does_not_pin_the_best…` | Its premise was wrong. But its main assertion now has a condition that its seed doesn't meet, and the new unit test steadies the readings itself. | The node and the unit test now call one function. |
| The stories of `roles.rs`, which are new | Their processors were later capped, which makes all their hosts alike. The older stories' hosts are alike too. | **Open.** Unequal shares among hosts are left to the scheduler's unit tests and the simulator. |

The forecast's test of a hundred nodes is as strict, and now compares like models. But a constant was fitted again, so neither it nor the test of 200 checks the forecast independently.
The study's bound on a model's size went from 1.02 to 1.03, for the rows that pad the gate. Its tests are all skipped where Triton is missing.

## Bugs

It found no way to lose a save or stored data, and none by which held-out text is trained on.

| Bug | What became of it |
|---|---|
| One member that said for ever that it was testing its link slowed every placement and handover, and its council never settled. | Fixed, with a test. |
| Members that never trained could state a tiny pace. If they outnumbered the trainers, all fell to one step a minute. | **Partly fixed.** A pace now needs rows, but one row for each host every 70 s is enough. |
| An invite with only private addresses let a streamed run name hosts in the volunteer's own network. | Fixed for a node that has a peer on the internet when its stream opens. |
| `HF_TOKEN` was sent for a plain list of URLs on the Hub. | Fixed. |
| The page let a new node change to another founding of its run, which `join` refuses. | Fixed. |
| A folder that began anew could lose its only copy of a personal invite. | Fixed, with a test. |
| A member's `training_bytes_per_s` is doubled unchecked. That panics a leader that was built with overflow checks. A release has none. | Fixed. |
| A member with a small monthly cap never tests its link. Once five others have, their large copies pass it over, even if they all share a site. | **Open.** |
