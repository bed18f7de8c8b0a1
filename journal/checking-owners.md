# Checking owners and holders

**Decision.** Holders refuse a save that moves further than the optimizer could have, and sign a receipt for any other.
Trainers compare the answers to ordinary calls with the saved weights. Owners challenge holders to prove that they have
their copies. A member with two accusers is *named* as a suspect, and the swarm stops relying on it. In `hostile`, the
saved loss ended 0.02 to 0.03 above the honest runs', where 0.10 is allowed. An owner that saved noise (`wreck`) was
named within 10 s, and a holder that kept nothing (`no_store`) within 56 s. **The bound does not stop a patient owner:**
one took the saved loss from 2.08 to 5.36 in 40 s. It is seen, and a rollback undoes it.

[docs/internals/suspects.md](../docs/internals/suspects.md) has the rules. Where an option below has no figure, we rejected it by argument.

## The problem

An owner was believed about what it saved and who held it, and a holder about what it kept. One owner that saved noise
ruined a run for good, and nothing showed until its heirs loaded the saves.

## How far may a save move?

| bound | why not, or why |
| --- | --- |
| A fixed share of the weights' size | A young part moves by more than its size in one save, and an old one by a few percent. After a long outage an honest save would be refused for good. |
| A multiple of the part's last move | A liar can grow its moves geometrically. |
| A multiple of other owners' moves | Only the leader sees enough of them, a new leader sees none, and an honest owner can't know beforehand whether it will pass. |
| The learning rates, times the age that the checkpoint claims | The owner writes that age. |
| **The same, with the age believed only as far as the part's past pace and the leader's clock allow** | It needs no figure for a model's size or a link, and an owner can run it on itself first. |

That last property matters most. An honest owner holds back a save that would come near the bound, so it is never
accused, and a wrong constant costs only a later save.

| honest saves, as a share of the bound | checkpoints | median | 99th percentile | most |
| --- | --- | --- | --- | --- |
| `hostile --calm`, seeds 1001 to 1003 | 35,041 | 13% | 54 to 59% | 88, 92, 95% |
| `full-size` on 7 nodes with 8 experts, seed 2, before the allowance below | 1,779 | 16% | 52% | 65% |
| `deep` on 6 nodes, seed 3, with it | 6,538 | 2% | 18% | 27% |

So two of the calm runs held a save back, and nobody was accused. The `wreck` of the lab, noise 30 times the weights'
size, comes to over 50 times the bound.

**A wrong guess.** We first bounded a large shard like any part. But only a few of its weights
[may move in a step](exact-deltas.md), and each of those then goes a long way. That `full-size` run showed weights up to
93% behind the optimizer's. If a share *f* moves, the norm is 1/√*f* times as large, so the bound now allows for that:
about seven times, in `deep`. We did not run `deep` without it.

**What the bound can't do.** It has to leave room for whitening, for a swarm that speeds up and for clocks, and the
median honest save uses an eighth of it before the slack for clocks is counted. A liar uses all of it, in one direction.
No bound that honest saves pass buys more than minutes. So the bound turns a jump into a creep, and the next check sees
the creep.

## What a holder checks against

A holder can only check a save against the last one, so a holder that lacks that is sent it as well. Sending it also to
*spares*, who stand in for silent holders, failed the test in which two holders die during a full-size save: it took
over its 20 s. So we made one holder's check enough for the leader, and gave a spare the checkpoint unchecked. That let
noise onto honest disks, so a spare [now waits for that holder's receipt](believing-a-copy.md).

Receipts were needed because the owner chose its holders and could simply name three. Our first version took a receipt
from any key, which an owner can make for itself. They now count only from members.

The leader checks the training time that an owner claims, and that check had a bug which two of the simulator's first 40
seeds found (7016 and 7018). After a save had waited out a long outage, the next one claimed more time than the leader
had seen pass, and the part never saved again. The wait now counts in the owner's favour.

## Comparing what is served with what is saved

A probe by the holders would be simplest, but an owner knows its holders and could answer them alone with the saved
weights. An exact comparison needs a call at the very version that was saved, and a liar need never serve that one. So
any trainer replays one of its real calls on the saved weights, and allows for drift. On a scale where unrelated weights
give 1, 1,495 checks in the calm runs had a median of 0.006 and a maximum of 0.14, and the limit is 0.5.

## Naming

We considered having the leader or the DHT collect accusations. But a leader forgets them when it steps down, and may be
the suspect. The DHT forgets them when their writers leave, which may be before the organiser wakes. So they spread by
gossip, as orders do. An accusation bears its accuser's signature. The suspect's own signature would convict it only
together with megabytes of weights, so every name rests on two members' word.

Taking a suspect's work away needed no new mechanism: its leader treats it as a member that has left.

A lying leader could have had honest members accuse each other in two ways. It could keep an owner from saving until its
weights had drifted from its save, so a spot check now needs a fresh save. And it could have all holders drop a copy, so
a failed challenge counts only if another holder passes it.

In our first run the holder that kept nothing was named after 216 s, since each challenge chose a part at random.
Following up on a holder that has failed brought that to 38 to 56 s.

## `hostile`

40 real processes on one machine of 8 cores. No run was void, broke a promise or lost a save, and in each all eleven
liars were named and nobody else. Nobody was accused in the calm runs.

| seed | calm | hostile | seconds until named: `flip` | `no_store` | `wreck` | `coup` |
| --- | --- | --- | --- | --- | --- | --- |
| 1001, while owners only bounded each liar's gradients separately | 1.854 | **1.982** | 24 to 36 | 38 | 7 | 93 |
| 1001 | the same run | 1.873 | 25 to 37 | 38 | 8 | 70 |
| 1002 | 1.849 | 1.876 | 24 to 52 | 54 | 3 | 73 |
| 1003 | 1.829 | 1.851 | 24 to 36 | 56 | 10 | 70 |

**The first run missed**, by 0.128. The gap was 0.065 at 160 s and 0.10 before the coup, and went on growing. We took it
that [one owner's test](bounded-influence.md) loses sight of a liar once gradients are mostly noise. But the lying
trainers had all been named within 36 s, so hosts now refuse the gradients of the named. The price is that two members
together can silence honest trainers, so that too is limited to a quarter. A later attack showed that one shard's owner
can do so alone, by sending them false weights ([new attacks](new-attacks.md#not-fixed-then)). Seed 1001 is thus not a
fresh one for the last design.

## Each attack alone

In the simulator: `hostile` with 10 nodes, 36 experts and 240 s, seed 1101, and one attack from 80 s. Nobody honest was
accused, and no save was lost.

| | calm | `wreck` | `no_store` | `flip`, 2 nodes | `coup` | `garbage`, 2 nodes | `patient_wreck` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| saved loss at the end | 2.121 | 2.124 | 2.124 | 2.145 | 2.151 | **2.435** | **4.688** |
| seconds until named | | 10 | 59 | 23, 36 | 95 | 95, 127 | 143 |

It was the spot checks that named the hosts of `garbage`, since their noise is not what they save. The run ended too
soon afterwards to show whether the loss recovers. The patient wreck breaks the promise that a version has one set of
weights, as it must.

## A patient wreck

This attack pushes each save 95% of the way to the bound, always in one direction, and serves its honest weights.

| | saved loss before | at worst | afterwards |
| --- | --- | --- | --- |
| 28 real processes, seed 1, one owner of five experts and a shard, no order given | 2.08 | 5.40 | 3.47, 230 s after it began |
| the simulator's test, 8 nodes and a toy model | 1.73 | 6.20 when it was relieved of its parts, after 94 s | 1.73 after a ban and a rollback |

In the first, two trainers had accused it within 76 s. Its heirs then loaded the ruined saves, so the training loss rose
too, from 1.88 to 4.22. As many experts as it had ruined missed the last reachability sweep, here and in the table
above. In the simulator their calls were answered, so we suppose that the outputs were too large to be accepted. The ban
and the rollback were tried in the simulator only, since the lab can't give orders.

## A holder that hides from challenges

Not answering is a failure only while the link still works, so we feared that a holder could hide behind a silence. One that refuses its owner, or drops that owner's packets, for 14 s at each challenge is replaced all the same:
`a_holder_that_refuses_its_owner_during_each_challenge_is_replaced` and `a_holder_that_drops_its_owners_packets_during_each_challenge_is_replaced`. The tests don't ask that it be accused.
