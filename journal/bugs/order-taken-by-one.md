# An order that reached no other member was a success

**How it showed.** [Once](../outside-check-of-witnesses.md), three members were frozen just after they joined, and `order pause` said "Handed to 1 member" and exited 0.
Thirteen more tries were rightly refused. With 4 s between the freeze and the order, real processes showed it at the first try.

**Cause.** [The command](lost-orders.md) asks each member how many others it has known, and wants confirmations in proportion. The member counted its *live* peers, every 20 s and
when asked, so it missed any that came and fell silent in between. The broken rule is wider: knowing of nobody was taken for being alone. Looking for its other cases gave two more, and one of another kind.

| case | before | now | what mends it |
| --- | --- | --- | --- |
| The others fall silent just after they join | success with 1 | unconfirmed | The DHT's silent members count. |
| Two of six return after a blackout, and the rest are behind routers, so in no address book | success with 2 | cut off | The voters and witnesses in a member's replicas count. |
| The founder returns with its first disk | success with 1 | unconfirmed | A node with no replica, or a founder that awaits `order recover`, never says that it is alone. |
| Power fails just after a success, and a sync takes 1 s | 3 of the 4 that confirmed kept it | all that confirmed keep it | A member answers after its write. |

Each has a test in `crates/node/node/tests/swarm/orders.rs`, which failed before.

**Options,** weighed by argument alone. A file of the members that a node has met would go back with an old disk, and custody keeps such a list already. Always wanting two members would refuse
the orders that an organiser gives before anybody joins. Committing each order in a council's log would refuse a ban just when a liar has stopped the council.

**Cost.** An order waits for one synced write. A lone founder that has restarted needs `order recover` before other orders succeed, as it does before it hosts.

**Full disks.** A member that couldn't write an order used to confirm it, so five members with full disks gave a success with four. Such a member still obeys, and writes the order once it has room, but no longer counts.
The command then looks all over the DHT, since near its own id it found only two of three members with room. If it finds too few in its 15 s, it fails, and says that the order is obeyed but may not outlast a power cut. Snapshots and rollbacks go on after that wait, since their councils' logs confirm them.

**Members with no replica.** A restarted member that has no replica knows only its address book, so four of 23 that were cut off together confirmed an order. A reading of
this journal found that still open at the start of the round. Members now pass the size of a council's list on as they compare orders, and keep it in a file. A majority
must be one of that size too, and counts only if some member has heard of one. Otherwise a council must answer. `an_order_is_no_success_among_restarted_members_with_no_replica_that_are_cut_off` had been
expected to fail. Wanting a member that has the list itself was tried first, and refused three members of four whose founder had died before they got replicas. Members that all return with disks from when
they were the whole swarm still can't know better.

"Give it again" was also bad advice for `extend`, since an unconfirmed extension may stand and the next adds to it. Its error now names the length to look for in `status`.
