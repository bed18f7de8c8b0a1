# While leaders died one after another, no dead owner was replaced

**How it showed.** In a story of 14 nodes the leader was destroyed every 10 s, and a newcomer took its place. The council stayed whole and went on
recording saves. But the dead leaders' parts had no owner for minutes, nothing repaired them, and on 4 of 6 seeds a part lost every copy.

**Cause.** A new leader waits 9.5 s for each member's first report, and knows nothing of what its predecessors found. None lasted so long.

**Fix.** A replica remembers the leaders that it has followed (`replica/former_leaders.rs`). If it takes office when the lead has already changed twice in
30 s, it waits only 3.5 s for those of them that have since lost their replicas. No part was then lost on 12 seeds.

**Cost.** At such a time, a former leader that is alive, no longer a replica and slow to answer loses its unsaved steps.

**Test.** `the_parts_of_dead_leaders_get_new_owners_while_one_leader_dies_after_another`, which failed before.

## Any other member

One that died meanwhile still kept its parts, and counted as a holder, until some leader lasted for 9.5 s.

**Fix.** A leader's assignments tell its replicas which members have been silent for 3.5 s, or for 7 s. One that takes office within a minute goes on counting from there,
and passes the sum on in turn. It always waits 3.5 s itself, and the whole time for a member whose packets it gets. Having taken over such a wait, it
asks for spare copies as early. A leader that misses most of its voters tells of nobody.

**Tests.** `a_dead_members_parts_get_new_owners_though_no_leader_lasts_for_ten_seconds` was an expected failure. `a_save_is_repaired_though_no_leader_lasts_for_ten_seconds`
fails without the fix too.

**Cost.** Up to 4 KB more in a replica's assignment. A live member that one leader has missed, and that the next needs over 3.5 s to reach, loses its unsaved steps.
A lying leader can arrange that, but could take those parts itself. Leaders that last for under 3.5 s still find nobody dead.

**Tried against it** with former leaders that are alive. In `a_swarm_outlasts_leaders_that_go_one_after_another_and_come_back`, ten leaders in turn are killed or paused, 5 to 12 s into their terms,
and each returns a term or two later. On 40 seeds no save was lost, and every swarm settled.

**Tried against the count of silences,** at round trips of 1 s with two nodes in five behind routers. In 8 stories of 30 or 80 nodes a second leader died 4 to 8.5 s into its term. In 8 more the leader died as ten members came back from
3 to 6 s of silence. In 4 of 20 to 60 nodes, on such links or nearer ones, every voter was told that all members had long been silent, as by a liar, and the leader died. No live owner lost a step in any.
