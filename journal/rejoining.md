# Voters that come back with old disks

**The problem.** Raft is safe only if no voter forgets a vote or an acknowledgement. A volunteer's disk may come back a minute old,
empty or corrupt, and its node can't tell. Yet after a power cut everywhere the swarm must resume by itself.

## Options (only the last was built)

- **Trust the disk.** With the discount below taken out, the adversarial test soon has two voters decide differently.
- **A new Raft id for each life.** Safe with no argument needed, since the old id is simply dead. But every restart is four commits of
  membership change, and after a blackout nobody is left to commit them, so it needs a second protocol for just the case that is hardest to test.
- **Wait out a term.** A returning voter abstains for some election timeouts. That rests on clocks, and ours stop.
- **Discount and probation.** One rule for both cases: any quorum must survive striking out two voters that have not caught up, and a voter
  has caught up once it and such a quorum hold an entry made after its restart. `docs/custody.md` has the argument.

It sits outside the library, as a filter that holds back votes and acknowledgements until they are safe to count.

## Is each guard needed?

We took each out in turn, and ran 300 seeds of random storms (20,000 steps each, 4 to 9 voters).

| guard taken out | storms | now caught by |
| --- | --- | --- |
| the discount in elections | caught | the storms |
| an unsure voter ignores a heartbeat's commit index | caught | the storms |
| an unsure voter's acknowledgements are held back | **missed** | a script: the deposed leader |
| the barrier needs a quorum | **missed** | the same script |
| no second vote for the same candidate in a term | **missed** | a script: the leader that forgot its term |
| the leader forgets a restarted voter's match index | missed | nothing; we think it only saves a probe |

We had expected the storms to find them all. The three that matter need an old leader to live on through a whole election, which
random faults seldom allow. Random tests were not evidence for those guards until the scripts existed.

## What we got wrong

- **A leader that could never take office.** Blank voters count in an election, but got their seats from a brief, which needs a commit, which
  after a blackout needed those voters. A story of four nodes hit it, and 3 of the simulator's first 64 seeds. The winner now invites them directly.
- **The founder who was once alone.** In 6 of 400 seeds of `chaos.rs` an epoch was begun twice or a save was undone. A flipped bit had cut the founder's log back to
  where it was the only voter, and one of one is a quorum under any rule. The bound on stale disks says nothing about *which roster* they are
  counted in. Now the log is rewritten at each change of roster, so that corruption can't go back past one, and a restarted voter with fewer than four on its roster
  asks the swarm before it stands. That second part is a check and not a proof, and is listed among the assumptions.
- **Trusted is not sure.** The leader promoted a learner as soon as it trusted it, a heartbeat before the learner heard so. With real processes, a founder killed in that
  second left four voters who all doubted themselves, and one death had stalled the council for good. It now waits for the learner's own word.
- **Two voters are worse than one,** since either death ends the council. A council now grows from one straight to three.
