# Four ways for a council never to elect or commit again

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A lone voter restarted while it added a learner, and never campaigned. | Others had heard of the change before it wrote its commit index, so it took its disk for stale. | It compares the revision at the end of its log. | `a_lone_voter_that_restarts_while_it_adds_a_learner_resumes` |
| With no voter to spare, the leader was named a suspect. | Its log was the longest. The others wouldn't vote for it, and it couldn't vote for them. | After 20 s without a leader the bar is lifted, until a suspect has led for 20 s. | `five_of_nine_voters_go_on_when_their_leader_is_named_a_suspect` |
| A blackout came with 128 entries uncommitted. | The barrier that ends probation was refused like any other proposal. | Barriers are exempt. | `a_council_starts_after_a_blackout_however_many_entries_were_uncommitted` |
| Any peer could tell a restarted council of under four of a huge revision. This was found by reading. | The highest answer was believed for good. | It is, from a signer or with a newer certificate. Anybody else's word holds for a minute. | `a_newcomers_made_up_revision_does_not_keep_a_small_council_from_electing` |

The first three tests failed before, and all pass.

**Cost.** A named suspect may lead for 20 s when nobody else has been elected for 20 s. A lying signer can still keep a
restarted council of under four from electing, [until it is banned](a-leaders-last-acts.md). A voter whose disk has gone back to just before a promotion was held back
for only a minute, and [now waits for its learners](sole-voters.md).

**Tried against it.** On real processes a lone founder, a swarm of two and one of three elected again after a kill of every node. [The waits of sole voters](sole-voters.md) have the rest.

## A learner had more of the log than the only voter

**Found by** a story that was played on more seeds.

**How it showed.** A lone founder lost power as it named its first witnesses. `order recover` didn't restart it, though `status` named that order.

**Cause.** A leader sends an entry while it syncs it, so a learner had one that the founder had lost. As a witness with no mark, the learner refused any log that was shorter than its own.

**Fix.** No commit rests on a learner, so it now asks only for what it knows to be committed.

**Test.** `a_lone_voter_resumes_though_a_learner_has_more_of_its_log`, on 52 seeds.
