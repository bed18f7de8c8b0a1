# A council destroyed its own majority

**How it showed.** Seed 982305: four of nine voters were dead and a fifth was named a suspect, or left. The leader removed
that one and kept the dead, which left four of eight. Seed 994103: it gave up a voter that was cut off, just after four
others had died unnoticed, with the same result. A joint configuration without a quorum can never be left.

**Cause.** Nothing checked that the new voters had a running majority. And eight voters need the same majority as nine,
so that removal could only cost a vote.

**Fix.**

- When a voter that still votes is removed, enough silent ones go in the same change, and before it in the list, since
  a change that would leave under three is cut short.
- Before any change that gives up a vote, a quorum of both the old and the new voters must have answered since it was
  planned. Putting a learner in a silent voter's place doesn't wait for that.
- From seven voters up, absent voters that nobody can replace are removed only in pairs.

**Tests.** In `stalls.rs`, `five_of_nine_voters_go_on_when_one_of_them_is_named_a_suspect`,
`a_voter_that_leaves_soon_after_others_have_died_...` and `..._although_one_of_them_was_cut_off_...` failed before and
pass. Two more vary the timing and the number of leavers. The two seeds replay only on older commits.

**Cost.** A leaver or a rotated voter goes a heartbeat and a round trip later. A swarm without spares may list one dead
voter for good, so `Swarm::settle` in the stories now accepts that one, if the leader names it and every running node votes.

**Deaths during the change.** We had listed it as a defect that voters who die after they have answered can strand a joint configuration. That window is usually a round trip, but full disks have [held it open for 42 s](stranded-seeds.md). It is none of its own. Such a configuration needs a quorum
of the old voters and one of the new, and nothing more. So the deaths that strand it would stop the council just as well a moment before the change or a moment after it, and are a lost majority like any other.
`three_voters_may_die_at_any_moment_while_a_fourth_is_removed` kills as many as both sets can spare, with and without the leader, at 16 moments across the change. It passes on seven sets of seeds, and needed no fix.
