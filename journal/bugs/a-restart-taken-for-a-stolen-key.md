# A restart was reported as one key in two places

Found by the third tester of the operator's tools. A node's clock had been two hours fast. It restarted at another address, and its network came up 15 s later.

**Cause.** An earlier life's contact was excused only for 10 s from the start, in which this node had met nobody.

**Fix.** That time counts from its first peer's greeting.

**Test.** `an_earlier_life_with_a_fast_clock_is_no_duplicate_however_late_the_network_comes_up`.

**Cost.** None known.

## Told of late, by a member that had slept

Found by the tester who kept a record of calls. After a blackout a host was back at a new address, with its clock two hours behind. A member that had been paused woke 15 s later, and told it of its earlier life's contact.

**Cause.** No length of time shows that a contact is not an earlier life's.

**Fix.** The 10 s are gone. A node reports a contact that is dated in its own time, as before. It reports any other only once a peer has been greeted by this life, then by another, and then by this one again, which shows that both ran at once.

**Tests.** `an_earlier_life_is_no_duplicate_though_a_peer_that_slept_tells_of_it_late` fails under a rule that goes by time. `a_second_node_with_a_fast_clock_is_reported` guards the other side.

**Cost.** The wire has a new control message. If a second node's clock is ahead, and it stops before it has greeted any peer of the first, only it reports the other.
