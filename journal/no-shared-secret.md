# Raft with a leader that is not believed

**Decision.** Raft stays as it is, with its majorities, but voters share no key and the leader's word is not enough.
Whatever a council says takes the signatures of two replicas. Followers check each log entry before they append it, and
a member asks a second replica before it does anything that can't be undone. That tolerates one liar in a council, who
can still waste time. With nobody hostile, a failover takes 9.8 s against 10.0 before, and an election 4.0 against 4.2
(medians of 60 seeds). A leader sends 17% more of custody's bytes.

## The problem

One key signed for a council, and was kept in its replicated state, so every voter and learner, past or present, had it.
At `5c1df00` one member signed itself a high term and announced that nothing was saved: all 77 parts were erased, and
honest holders deleted their copies.

Taking the key away is the smaller half of the fix. Any voter can become the real leader, since a RequestVote may claim
to be a leadership transfer, and nobody can check that. So we listed what a *rightful* leader could do, by reading each
place where its word was taken:

| the leader | and then |
| --- | --- |
| proposes a save, a lost copy, a give-up or a rollback in another's name | the council forgets the real save |
| proposes that a part resume from a later save, which it has made up | the same |
| sends followers a Raft snapshot of any state | every voter's state is replaced |
| tells voters to start new replicas | each throws its log away |
| removes all other voters, or adds keys that it has made up | it is the council |
| gives every part to itself, or to such a key, and saves noise | the same as an owner could do to its own few |
| tells an heir to begin from the initial weights | the heir's next save buries the real one |
| tells a holder that a later save is safe | the holder drops its copy |
| tells an owner that a save is recorded, or refused, when it is not | the owner has its holders drop the recorded one |
| takes a part from its owner and gives it back in the same epoch | versions name two sets of weights |
| names the last possible term | no election can follow |

Only the first and third happen inside Raft at all. Byzantine consensus would have left the rest.

## The options

These were reasoned about; only the last was built.

| option | verdict |
| --- | --- |
| Only those whom the organiser trusts may vote | The simplest, but the run would end with the last trusted machine, and the organiser sleeps. |
| Every decision needs 6 signatures of 9 | Any two such sets share an honest voter, but a council would then stop at four deaths, not five. A new leader could still truncate entries that followers didn't yet know to be committed, so it needs a view change too: that is PBFT, written by us. An ownership certificate would cost every caller six checks. |
| Councils of 10, where any two majorities share two voters | Free in Raft, and it keeps four deaths. The same view change is needed. |
| A threshold key, shared out again at each configuration change | One short signature, and no chain. But each change is a protocol among all voters, in the seconds when some are dying. |
| **Two signatures, checked entries, and a second opinion** | One liar is the bound, so one of any two is honest. Nothing waits for more than a majority. |

What we give up is agreement under a liar, who can send two followers different entries. But each of those logs holds
only what owners, holders and the organiser really signed, so neither goes back past what its follower had.
[custody.md](../docs/internals/custody.md#a-voter-that-lies) says what is left.

## The certificate chain

A newcomer knows only the organiser's key, and must get from there to today's voters after every founder has gone. A
certificate for each configuration change would be about 1,200 a month for each council (16 replicas, a tenth replaced
each hour), which no join could fetch in 10 s. So a certificate doesn't name its predecessor, and a new one *replaces*
the last as long as two signers of the one before are still there to sign it. By the same arithmetic that lasts about 20
hours, so a month's chain has some 40 certificates of 650 bytes. A node is sent those once, and then only the last.

The founder is the awkward case: it once signed alone, and could do so again from that certificate. So a node that has
seen a council of three or more refuses whatever one key signed, and owners fetch new ownership certificates when their
council grows. A founder can still mislead a newcomer that hears from it first.

## Keeping it off the critical paths

- **Elections.** A vote carries its signature, so the winner has its leader certificate when it has won.
- **Failover.** The heir asks a second replica for its signature while it loads the part. The leader signs once, when it
  confirms the heir, where it used to sign again with every poll. That the heir asks for itself is also what shows that
  it is a member, and not a key that the leader made up.
- **Saves.** The leader checks one signature for each commit. The second opinion is a call to a follower, after the save
  counts.
- **New voters.** Their certificate is signed while they catch up.

## What it costs

From custody's `figures` example, on virtual time, which charges nothing for the CPU. Before is `f4cc361`, after is
`786ecfc`.

| | before | after |
| --- | --- | --- |
| an owner's crash to served, s (median and worst of 60 seeds) | 10.0, 11.6 | 9.8, 11.2 |
| a leader's crash to a new leader | 4.2, 9.0 | 4.0, 5.4 |
| a voter's crash to a full set of voters | 5.0, 6.2 | 5.2, 6.4 |
| power back to all served | 11.8, 19.4 | 11.8, 17.2 |
| councils that outlive a voter's death every 3 s, of 60 | 44 | 42 |
| 64 nodes and 512 parts, one seed: formed after, s | 13.4 | 16.2 |
| the same: custody's KB/s on the busiest node, and the median | 79, 0.3 | 92, 0.4 |
| the same: connections of the median node | 14 | 16 |

The leader checks one signature for each commit and makes one for each heir. We did not measure its CPU under a cap, nor
`home` and `full-size`.

## What the attack does now

The attack `coup` tells nearly every lie in the first table, the quiet ones first. In `hostile.toml` (seed 7301, real
processes, on a machine so busy that the run was void for timing) it began at 270 s and made itself leader. For about
40 s it recorded no save, and then it had every owner drop its parts. Nine voters named it at 365 s for a forged entry.
The saved loss stood at 1.96 from 320 s to 400 s, and ended at 1.93. No save was lost and no order was given.

The attack's tests use the new messages, so they can't be run against the old code. We switched off eleven checks
instead, one at a time. Ten made a test fail. The eleventh was the limit on the parts that a leader gives itself, which
then got a test of its own.

## What went wrong

- **Ownership certificates from the first seconds.** We renewed one only if a single key had signed it. But one with two
  signatures could still depend on a link of the chain that the founder had signed alone, and that was later replaced. A
  client that knew the grown council refused it, and simulator seed 71000 never formed.
  [A bug like it came back](one-member.md#two-late-joins-were-a-broken-chain).
- **A refusal is no safer than a yes.** In our first draft an owner checked only the leader's "recorded". A leader could
  say "refused", keep the signed command, and record it once the owner's next save had displaced the copies. An owner
  now asks until the save is recorded or its epoch is over.
- **Asking until someone agrees.** A second opinion at first came from whichever replica agreed, so one follower that
  the leader had misled would have seconded everything. Now if one replica disagrees, all are asked.
- **The list of snapshots** was left to the leader, since holders keep their files until they expire anyway. A reviewer
  pointed out that a forgotten snapshot is as good as deleted, and that its id could be given to other weights.
- **A test had passed by luck.** The node whose link collapses to 1 Mbps was taken for dead in 1 seed of 24, before this
  work and after, and the test's own seed became that one. It had been silent for 22 s and was awaited for 18. It is now
  awaited for 27.
- **The first of these bugs came back twice.** Each time a client accepted or refused a certificate by which chain it had
  met first. [One](one-member.md#two-late-joins-were-a-broken-chain) made two joins late.
  [The other](a-thousand-nodes.md#a-swarm-that-kept-its-promises-and-stopped-learning) left 14% of a large swarm's experts
  uncallable.
