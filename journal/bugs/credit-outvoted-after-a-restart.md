# Returning members' old tables erased credit

**Found by** the fourth tester of the operator's tools.

**How it showed.** Six of eleven members left, five worked on, and all then restarted together. One member's 1,230,979 became 993. So it went when the six had only slept. Four newcomers that joined three members just after a restart took all credit to nothing.

**Cause.** Each went on from its own disk, and the old tables won the next median. A sleeper never caught up, and a newcomer never asked again those who had answered from their disks.

**Fix.** A member that has heard only tables from disks first raises its own to the highest figures that two of them bear out. One whose comparison is over a minute late catches up again, and anyone may be asked twice. The tester of this fix found that members who had been cut off did the same harm, so they catch up too, after a minute offline. Catching up after every outage, however short, was tried first: three pauses of 4 s then cost two thirds of the credit. `short_pauses_of_all_members_cost_no_credit` guards against that, and against [a second cause](credit-lost-to-lagging-counts.md).

**Test.** `old_tables_outvote_no_credit_when_all_restart_together`, `old_tables_outvote_no_credit_when_most_members_wake_together` and `old_tables_outvote_no_credit_when_most_members_get_their_links_back`.

**Cost.** Just after a blackout, two liars among the 24 tables that a member hears can inflate a figure for it.

**What stays open.** A sleep in which the clocks stand still is not noticed here, and a member that catches up credits no work meanwhile.

## Old tables that are back first

If they were back over 30 s before the others they counted as current, and the later figures looked like a minority's lie. Believing two tables at every comparison would let any two members give a friend what they like.
But two tables were already believed about credit that is due and that nobody has. What was due began anew from the table at each start, so an old table seemed complete.

A node now stores what was due, with the swarm's count of tokens at the time, in `credit-due`. After an absence it adds what the count has gained, and so knows how much its table lacks.
`old_tables_outvote_no_credit_though_they_are_back_first` passes. It needs no signed totals, which would have to say who may sign one.

Two liars can claim that missing credit until its earners' tables are back, and no more. A rollback during the absence makes the counts incomparable, and the old tables then win as before.
