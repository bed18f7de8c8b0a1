# Two owners of one expert both took gradients

**Found by** the tester who checked clients' records against the promises, at the start of the round.

**How it showed.** Only the path between an owner and its leader was cut. The expert went to an heir, and the old owner took 38 to 51 more gradients, which could never be saved.

**The cause.** A leader deposes after 7.5 s, a lease lasts 30 s or more, and only the leader told an owner that it had been deposed.

**The fix.** An heir looks up its part's earlier owners, and shows them its certificate, before it takes any gradient. They then stop serving the part for a minute, in which callers find the heir.

**Test.** `an_owner_that_has_not_heard_from_its_council_takes_no_gradient_once_its_heir_does`.

**The cost.** A lookup for each trained part that changes hands, and up to 3 s in which its heir calls gradients `Busy`.

## An owner that missed the heir's call

**How it showed.** An owner slept while its heir began, and their council then stopped. When it woke it served on beside the heir, and those steps were lost.
One that had heard the heir began again after its minute.

**The fix.** An owner that has woken, or whose lease no leader has renewed for 12.5 s, looks its parts up, and asks whoever claims a later epoch for the certificate.
It does so after a second, and then ever more rarely, down to every 20 s.

**Test.** `an_owner_that_wakes_after_its_council_has_stopped_gives_way_to_its_heir`.

**The cost.** While a council is down, its owners make a lookup for each of their listings every 20 s. An owner that wakes may serve for a few seconds before it has found the heir.

## What no rule can do

Take an owner and a new client that hear each other, and too few others to make a council.

- In one world the others are switched off. There is no heir, and promise 5 says that the client reaches the expert (`an_owner_goes_on_answering_while_its_council_has_no_majority`).
- In the other they are behind a partition, and have named an heir, which has answered this client's earlier life.

The two get the very same packets in both, so the client is answered in both (`known_bug_a_restarted_client_is_not_answered_by_a_deposed_owner`). To refuse in both would stop every call
whenever a council stops, and make each failover wait for a lease to run out on another machine's clock. Nothing that the old owner learns is ever called saved.

## A client that can reach the council

There the two worlds differ, so a fix is possible. A new client that enters by the deposed owner reads that owner's own record first, and calls it.
Of 24 such clients, 6 got an older version than the heir had given, and the rest timed out (`known_bug_a_client_that_enters_by_a_deposed_owner_is_not_answered_by_it`). None of 24 that entered elsewhere did.

We tried having a client ask the part's council, for up to 1.2 s, before its first call. No answer was then old. But that was only because all 24 timed out, and so did 8 of the 24 others, where one had.
Finding and dialling a leader takes most of a call's 3 s, so we didn't keep it. Not tried: an owner could say that its lease is overdue, so that only its callers would wait.

## An owner that stops when its lease has run out

We tried two forms of that, each as one more condition on becoming a caretaker in `owner/lease.rs`.

| an owner with no lease serves | a client that enters by the deposed owner | an owner whose council has no majority | two stories of owners that wake with no leader |
| --- | --- | --- | --- |
| while anybody answers it, as now | gets old answers | answers | pass |
| never | gets none | **refuses** | **fail** |
| while it has heard another member within 20 s | gets none | answers | **fail** |

The last row's failures were not traced. A node counts nobody as heard for a while after a sleep, so they may be easy to mend. But that rule also stops the last running member from answering its clients,
which [three seeds once showed](bugs-from-the-simulator.md) to break promise 5, and it does nothing for an owner that is cut off together with one other member. So we kept neither.
