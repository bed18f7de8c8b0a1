# Owners that are only cut off

**The problem.** [An outside check](outside-check-of-the-speed-work.md#a-healed-partition-throws-work-away) cut a leader and four voters off from seven other members for 102 s.
Neither side could save. When the links came back, 43 parts went back to their last saves, though their owners had run all along.

The guess was right. The leader still heard most voters, so after 7.5 s it gave the silent owners' parts to heirs. Raft committed that, and the witnesses confirmed it after the heal.
`tests/stories/partitions.rs` shows it on virtual time, and a second case that we had not thought of: an owner that is cut off with all its holders, from a council that works.
Its heir can load nothing until the heal, and then starts from the last save.

**The rule.** A silent owner is deposed only if an heir could take over: the leader hears a majority of the witnesses, and a holder. Once both are back, the owner is awaited
for as long again as they were missing, up to 9.5 s, and is polled meanwhile.

| who is cut off from 12 members, for 9, 15, 30 and 102 s | runs that lost steps before | now |
| --- | --- | --- |
| the leader and four voters | 4 of 4, about 15 parts of 26 each | none |
| six other voters, who elect a leader | 3 of 4 | none |
| three sides of four | none | none |
| one part's owner and holders | 4 of 4 | none, of that part |

The outside check's story was played again on real processes, with the same seed. It broke no promise, and no owner lost a step.

| option, judged on paper | why not |
| --- | --- |
| Count a leader as stalled sooner than it finds members dead | Slow disks would stall councils. And at the heal the first to return end the stall, while the rest still look dead. |
| Undo an assignment that no heir has used | The mark that is under way may already cover it, and epochs must not fall. |
| Give the part back in a later epoch, from the owner's live weights | The heir is confirmed within a second or two of the heal, so the two race, and one of them loses steps anyway. |
| Always wait 9.5 s after a lack of witnesses | A new leader lacks them for a moment while it connects, and would fail over that much later. |

**What it broke.** A part whose holders were all away used to go to an heir, who waited for them. Now it stays with its silent owner, and after two minutes followers took that for neglect
and unseated the leader. One old story happened to ask for `status` during that election. A follower now counts a part as neglected only if one of its holders answers.

**What is left.** An owner is still deposed if the others answer [a roll call](deposing-and-confirming.md) in the last second of its time. That is an ordinary failover, even if the council
stalls, or the owner returns, before the heir has begun.
