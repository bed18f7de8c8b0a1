# Two owners of one expert both took gradients

**Found by** the tester who checked clients' records against the promises, at the start of the round.

**How it showed.** Only the path between an owner and its leader was cut. The expert went to an heir, and the old owner took 38 to 51 more gradients, which could never be saved.

**The cause.** A leader deposes after 7.5 s, a lease lasts 30 s or more, and only the leader told an owner that it had been deposed.

**The fix.** An heir looks up its part's earlier owners, and shows them its certificate, before it takes any gradient. They then stop serving the part for a minute, in which callers find the heir.

**Test.** `an_owner_that_has_not_heard_from_its_council_takes_no_gradient_once_its_heir_does`.

**The cost.** A lookup for each trained part that changes hands, and up to 3 s in which its heir calls gradients `Busy`.

**What is left.** An old owner that its heir can't reach either goes on serving whoever can reach it, and may answer a restarted client below a version that it once saw. It can't tell that
from a council that has stopped. Refusing in both cases would stop all calls whenever a council does, and make every failover wait for a lease to end. We didn't try that.
