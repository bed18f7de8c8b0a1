# `live_experts()` was empty at first

Found by a tester of the Python client, on a connection whose calls to every expert had just worked.

**Cause.** The first call began to follow the experts, and answered before it had heard of any.

**Fix.** Until it has followed them for 10 s it waits to hear of them all, as `RemoteMoE` does.

**Test.** `test_the_first_list_of_live_experts_is_whole`.

**Cost.** The first call takes 10 s if some expert is down. A link too slow to hear of all in that time still gets a short list.
