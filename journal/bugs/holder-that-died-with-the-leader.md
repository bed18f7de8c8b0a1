# A holder that died with the leader cost its owner 90 s of work

**How it showed.** In seed 9000529, and in three of five evenings in which half of 60 members switch off within a minute, a part
stayed unsaved for over 85 s while its owner and its council were well. It then went back to its last save, by 37 to 131 steps.

**Cause.** A leader must not count receipts from keys that an owner has made up. So it wanted every holder to be one that it had
heard from, or that a recorded save names. A holder that signs for its first copy and then dies with the leader is neither. The new
leader put the whole batch off for 20 s, and then refused it without saying why. The owner repeated the same request 24 times, and
gave the part back.

We logged each commit's unknown holders, and replayed the four histories.

| history | part | holders | unknown | a replica? | asked in vain for |
| --- | --- | --- | --- | --- | --- |
| seed 9000529 | 1.2 | 4 | 1, the founder | at first | 84 s |
| evening, seed 1 | 0.7 | 4 | 1 | no | 92 s |
| evening, seed 4 | trunk.0 | 6 | 1 | no | 79 s |
| evening, seed 1, within 20 s | trunk.7 | 5 | 1 | no | 85 s |

So all had one cause, and each save had three good copies or more all along. The last history had a second part that was refused for 73 s.

**A second loss of the same kind.** A handover's release went into the log whether or not its save did. A part that was handed
over during such a failover so went on from the save before, and lost 61 steps in the story that we wrote for it.

**Options.**

| option | outcome |
| --- | --- |
| Also believe the council's replicas. | Seed 9000529 passes. By the table it would mend none of the evenings. |
| Accept the save if three known holders remain, and record it as signed. | Not built. The made-up key would then be named by a recorded save, and so be believed the next time. The leader can't leave it out, since the owner has signed the list. |
| Let a holder's certificate prove that it is a member. | Not built. A run with an open invite has no certificates. |
| **The leader names the unknown holders, and the owner replaces them.** | Below. It also removes the wait of 20 s. |

The owner strikes those holders out and asks again, under the same serial and label. So it doesn't matter which request is recorded.
If fewer than three copies remain, or none that was checked, it first sends the same checkpoint to other partners. If it finds none
it asks again as it was, since the leader may yet hear from them. These refusals don't count towards giving the part back.

A release now takes effect only with its save. An owner that does give a part back says so in a request with no saves.

**A lying leader** could call every holder unknown. The owner's complaint after two minutes still stands against that, unless the
owner found no other holders and the leader doesn't offer the same ones as partners. A leader could always withhold partners.

**Cost.** A leader that has just taken office may name a holder that is alive and has yet to enrol, if no recorded save names it. That
save is then recorded with one copy fewer, and never under three.

**Results.**

| history | before | after | longest wait of a save that was made, after |
| --- | --- | --- | --- |
| seed 9000529 | stalled; its longest such wait was 94 s | passes | 14 s |
| evening, seed 1 | stalled, and lost 120 steps | passes | 23 s |
| evening, seed 4 | stalled, and lost 37 steps | passes | 20 s |
| evening, seed 1, within 20 s | stalled, and lost 131 steps | passes | 24 s |

The histories differ from the first changed message on, so these alone don't show that the race came about again. The stories force it.

**Tests.** The three in `dead_holders.rs`: a save with copies to spare, one that needs new holders, and a handover.

## The other refusals had an honest cause too

We believed that no honest leader refuses a save 24 times for any other reason. We then went through each rule by which one can.

| refusal | can it last for a minute? |
| --- | --- |
| Another part of the batch has gone, by a move or a rollback. | No. That raises its epoch, so its save is past and blocks nothing. |
| The certificate's signers have been replaced. | By reading, only if the owner reaches the leader and no other signer. Then no save of its can be seconded either. |
| The council has no majority, or no leader. | No. That is silence, which is never counted. |
| The leader doubts the time that the save claims. | **Yes.** |

The owner excused a doubt only while the leader was new, as if each save had all of that leader's belief to itself. But a long claim
that was drafted under the last leader uses it all up, at the very moment when it is accepted. The leader then needs half of the next
save's claim to believe that. The owner counted those refusals, and gave the part back.

It takes work that is held back for minutes, and a new leader that didn't watch that. The story in `refusals.rs` lost 443 steps so, with
a second claim of some minutes. We expected an ordinary second claim to be enough, but in that story it was accepted in time.

**A wrong guess.** Our first story restarted all the voters at once, and lost 924 steps with the fix as without it. That is another path: the
review after such a restart ends every epoch, so an owner that ran on loses all that it did during the outage. An outage of 120 s cost 140 steps.
The second story in `refusals.rs` has it.

**Fix.** The owner assumes that the leader has no belief left when a commit begins. It counts refusals only once that leader has polled it for half the
claim, and begins again with each new leader. The complaint against a leader starts from the same moment, so a long wait accuses nobody.

**Cost.** A save that can never be accepted is given back later, by half its claim. That is a minute at most for work that was not held back.

**Still so.** A leaver counts a last save that it has submitted as saved, unless it still has the part. If it is taken for dead just then, it
doesn't say that those steps were lost. It can't tell that from a handover whose answer was lost.
