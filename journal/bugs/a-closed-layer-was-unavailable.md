# A closed connection's layer said to try later

**Found by** the fourth tester of clients.

**How it showed.** 40 s after `close`, a `RemoteMoE` raised `Unavailable`, so a loop that skips failed calls never ended.

**Cause.** It found that its routes had lapsed before it met the stopped worker.

**Fix.** It asks the worker first.

**Test.** `test_a_layer_says_that_its_connection_is_closed_after_its_routes_have_lapsed`.

**Cost.** None.
