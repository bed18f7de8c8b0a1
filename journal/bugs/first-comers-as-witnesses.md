# The first comers stayed the witnesses

**Found by** the tester of swarms in which a member serves only some councils, at the start of the round.

**How it showed.** A run began on 33 computers, and grew to 132. When the 33 lost power together, saving stopped: they were 33 of the 63 witnesses.

**Cause.** Lots were drawn only for free places.

**Fix.** The list is the 63 running members with the best lots.

**Test.** `a_swarm_of_132_outlives_its_first_33_members`, which failed before.

**Cost.** In a council of *n* members, 63 of every *n* arrivals change the list, which takes two marks.
