# Raft voters that come back with old disks

**Decision.** A restarted voter is not trusted until it has caught up. Every quorum must still be a majority after
discounting two such voters, so after a total power cut a council of 9 needs 7. This is a filter outside `raft-rs`,
which holds back votes and acknowledgements until they are safe to count. Of its six guards, 300 seeds of random faults
showed the need for only two, and three more needed scripted tests.

## The problem

Raft is safe only if no voter forgets a vote or an acknowledgement. A volunteer's disk may come back a minute old, empty
or corrupt, and its node can't tell. Yet after a power cut everywhere the swarm must resume by itself.

## Options

Only the last was built. [docs/internals/custody.md](../docs/internals/custody.md#voters-that-forget) has its safety argument.

- **Trust the disk.** Without the discount, the randomised test soon has two voters commit different entries.
- **A new Raft id at each restart.** This is plainly safe, since the old id is simply dead. But every restart then takes
  four commits of configuration change, and after a total power cut nobody is left to commit them. So it needs a second
  protocol for just the case that is hardest to test.
- **Wait out a term.** A returning voter abstains for some election timeouts. That rests on clocks, and ours can stop.
- **Discount and probation.** One rule covers both cases. Any quorum must survive striking out two voters that have not
  caught up. A voter has caught up once it and such a quorum hold an entry that was made after its restart, called its
  *barrier*. Until then it is *unsure*, or *blank* if its disk is empty.

## Is each guard needed?

We took each out in turn, and ran 300 seeds of random faults (20,000 steps each, 4 to 9 voters).

| guard taken out | random faults | now caught by |
| --- | --- | --- |
| the discount in elections | caught | random faults |
| an unsure voter ignores a heartbeat's commit index | caught | random faults |
| an unsure voter's acknowledgements are held back | **missed** | a script: the deposed leader |
| the barrier needs a quorum | **missed** | the same script |
| no second vote for the same candidate in a term | **missed** | a script: the leader that forgot its term |
| the leader forgets a restarted voter's match index | missed | nothing; we think it only saves a probe |

We had expected the random faults to find them all. The three that matter need an old leader to live on through a whole
election, which random faults seldom allow. Random tests were not evidence for those guards until the scripts existed.

## What we got wrong

- **A leader that could never commit.** Blank voters count in an election, but were told to start a replica only by an
  assignment. That needs a commit, which after a total power cut needed those voters. A test with four nodes hit this,
  and so did 3 of the simulator's first 64 seeds. The election's winner now invites them directly.
- **The founder who was once alone.** In 6 of 400 seeds of `chaos.rs`, an epoch was begun twice or a save was undone. A
  flipped bit had truncated the founder's log to where it was the only voter, and one of one is a quorum under any rule.
  The bound on stale disks says nothing about *which configuration* they are counted in. Now the log is rewritten at
  each configuration change, so that corruption can't go back past one. A restarted voter whose configuration has fewer
  than four voters also asks the swarm for a newer one before it campaigns. That second part is a check and not a proof,
  and is listed among the assumptions.
- **Promoting a learner too soon.** The leader promoted a learner as soon as it knew that the learner had caught up, one
  heartbeat before the learner knew it. On real processes, a founder killed in that second left four voters who all
  still counted themselves as unsure, so one death stalled the council for good. The leader now waits for the learner to
  say so.
- **Two voters are worse than one,** since either death ends the council. A council now grows from one straight to
  three.
