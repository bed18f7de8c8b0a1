# While leaders died one after another, no dead owner was replaced

**How it showed.** In a story of 14 nodes the leader was destroyed every 10 s, and a newcomer took its place. The council stayed whole and went on
recording saves. But the dead leaders' parts had no owner for minutes, nothing repaired them, and on 4 of 6 seeds a part lost every copy.

**Cause.** A new leader waits 9.5 s for each member's first report, and knows nothing of what its predecessors found. None lasted so long.

**Fix.** A replica remembers the leaders that it has followed (`replica/former_leaders.rs`). If it takes office when the lead has already changed twice in
30 s, it waits only 3.5 s for those of them that have since lost their replicas. No part was then lost on 12 seeds.

**Cost.** At such a time, a former leader that is alive, no longer a replica and slow to answer loses its unsaved steps. Another member that dies
meanwhile still keeps its parts until some leader lasts for 9.5 s:
`known_bug_a_dead_members_parts_get_new_owners_though_no_leader_lasts_for_ten_seconds`.

**Test.** `the_parts_of_dead_leaders_get_new_owners_while_one_leader_dies_after_another`, which failed before.
