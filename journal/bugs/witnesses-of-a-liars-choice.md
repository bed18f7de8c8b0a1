# A lying leader can choose its council's witnesses

**Found by** a reading of the project's records. It is still open.

**How it shows.** A leader of twelve shrinks the list to itself and one other, and goes. Nothing more is saved, and the council is left to `order give-up --all`:
`known_bug_a_council_outlives_a_leader_that_has_shrunk_its_witnesses`.

**Cause.** Only the leader hears members' reports, so followers sign for any list that it proposes.

**An attempt that failed.** A follower signed for no change that drops a witness who answers it, can write and is not leaving. The council then went on. But honest leaders drop such witnesses too, as when
a swarm grows or only the leader can't hear them. Five of the first 37 stories failed, among them `a_leaver_that_is_taken_for_dead_before_its_last_save_is_recorded_says_so` and
`a_leader_that_is_elected_among_too_few_witnesses_deposes_nobody`. We undid it. By our reading a liar could also add made-up keys, which that rule doesn't look at.
