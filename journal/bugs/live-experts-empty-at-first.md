# `live_experts()` was empty at first

Found by a tester of the Python client, on a connection whose calls to every expert had just worked.

**Cause.** The first call began to follow the experts, and answered before it had heard of any.

**Fix.** The first call waits to hear of them all. At first it gave up after 10 s, which left the list short on a slow link. Now it gives up only when it has heard of no more for 10 s, and a lookup shows that a missing one has no host.
After 30 s without news it needs no lookup, since a host may be listed and never answer.

**Tests.** `test_the_first_list_of_live_experts_is_whole`, and `test_the_first_list_of_live_experts_is_whole_on_a_slow_link`, whose link is played by holding the news back.

**Cost.** The first call takes 10 to 30 s more if some expert is down.
