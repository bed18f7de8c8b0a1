# A restart was reported as one key in two places

Found by the third tester of the operator's tools. A node's clock had been two hours fast. It restarted at another address, and its network came up 15 s later.

**Cause.** An earlier life's contact was excused only for 10 s from the start, in which this node had met nobody.

**Fix.** That time counts from its first peer's greeting.

**Test.** `an_earlier_life_with_a_fast_clock_is_no_duplicate_however_late_the_network_comes_up`.

**Cost.** None known.
