# Keeping a majority

**The decision.** Three learners stand by, seats go by lot among all who have come, and a new leader replaces the missing as it takes office. When nine founders die
leader first, 5 s apart and 24 s after a crowd has come, the council survives in 60 seeds of 60; it was 32. At 3 s apart it is 60, and was 0.

**The problem.** In `routers` with seed 221, saving stopped at 175 s and never resumed. A light simulation of the same seed came through, so we ran it again on real
processes with the leaders' logs on, and it failed the same way. All nine voters were founders, though 60 newcomers had been there for 70 s, because a seat changed hands only when it fell empty. By chance six founders
in a row, 5 s apart, were voters, and the first was the leader. Its successor took 6 s to be elected and 9.5 s more to call anyone dead. It then invited learners, and had lost its majority before they caught up.

So there were two faults. Replacing a voter took three steps in a row: notice, teach, promote. And the voters were the first to come, who are likely to leave together; our figure of one lost majority in 1,100
mass crashes had assumed a random nine.

## Options

`cargo run -p hivemesh-custody --example figures` has the trials, each over 60 seeds on home links. Twelve founders are joined by 24 newcomers. In an *exodus* the founders then die in turn. In a *siege* a random voter dies, twelve times.

| | a voter's crash to a whole council: p50, max | exodus: at once | 2 s apart | 5 s apart | siege: 3 s apart | 5 s | 8 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| as it was (`296f4fe`) | 12.4, 14.4 s | 0 | 0 | 24 | 0 | 10 | 40 |
| three learners standing by (`a598c2f`) | 5.0, 6.4 s | 0 | 0 | 54 | 17 | 51 | 60 |
| **and seats by lot, and a quicker new leader** | 5.0, 7.2 s | 47 | 60 | 60 | 19 | 56 | 60 |

*Standbys* have the whole log, so replacement is one change of roster. It also no longer shrinks the council, so a wrong guess costs nothing, and a voter is replaced after 5 s of silence, before it is called dead. A new leader gives one that it
has never heard only 2 s. The price is that the leader copies its log to 12 and not 9, or to 16 and not 13.

*Seats by lot* make the voters the best nine of a random order of all reachable members. A swarm that grows from 9 to *n* changes about 9 ln(*n*/9) seats on the way. The order is salted with the council's secret, or a stranger could try keys until one won a seat.
When a third of the swarm and its leader die at once, a random council should survive about four times in five, and 47 of 60 is that.

We didn't build larger councils. They cost the leader as much as standbys, don't help against an exodus, and need more voters back after a blackout.

**A wrong guess.** The middle row already had lots, but only between nodes that had started 30 s apart, to spare a swarm that starts all at once a pointless shuffle. The trial's newcomers came sooner than that, and so nothing moved. Four seconds
is enough for the purpose.

## When nobody can replace a voter

Seeds 4295, 6160 and 7030 stalled in swarms too small to have spares. A few voters were away for half a minute, the council shrank to six or five, one of those died for good, and then the power failed. Up to six voters need *everyone* to start after a
blackout; seven need six. But never shrinking is no answer, since nine voters would then die of five deaths a day apart.

Our first answer (`a598c2f`) shrank at once, but only to seven. Seed 13448 beat it: the leader dropped two voters that were merely paused and kept one that was dead, and then died too. All nine would have survived. Shrinking early pays only if five
go for good in under a minute, and costs if two do. So a council now keeps every seat until its voter has been gone for 45 s. **This narrows the gap and doesn't close it.** The same three faults with a longer absence still need the organiser's key, and the simulator's
faults last at most 45 s, so it will seldom show that. We first tried 120 s; a story that wants a dead voter gone from seven within a minute failed, and we kept the story.

## When the leader dies first

The outside check killed nine founders, one every 5 s and always the leader if there was one, and the council was lost. Our first answer was to make the check kill them by lot (`8262a3c`)
and call the rest a limit. That made the test easier and mended nothing. The strict form is the only one again.

`figures founders GAP` is that story on virtual time, and `leaders GAP` kills twelve leaders in a row, whoever they are. Councils that survived, of 60:

| | founders: 5 s apart | 3 s | 2 s | leaders: 8 s apart | 5 s | siege: 3 s apart |
| --- | --- | --- | --- | --- | --- | --- |
| as it was | 32 | 0 | 0 | 0 | 2 | 21 |
| A: followers give up their leader after 2 s, not 4 | 3 | | | | 0 | |
| B: A, and a new leader replaces the missing at once | 45 | 13 | 0 | 60 | 20 | 47 |
| C: a newcomer needn't run 30 s before it may win a seat | 59 | 57 | 46 | 0 | 6 | 18 |
| B and C | 60 | 60 | 57 | 60 | 15 | 42 |
| B and C, with five standbys | 60 | 60 | 57 | 60 | 25 | 51 |
| B and C, and any voter is replaced after 3 s of silence | 60 | 60 | 57 | | 13 | 49 |
| B and C, and candidates stand 0.5 s apart | 60 | 60 | 57 | 60 | 15 | 39 |
| **B and C as built** | 60 | 60 | 56 | 60 | 6 | 44 |

All rows but the last were switches in one build, which we didn't keep. The last is on later code, and also drops an older rule that gave a voter who had never reported only 2 s. With leaders 6 s apart it is 28.

**A wrong guess.** We took slow elections to be the fault, and a faster one alone made things much worse. The successor now came within 5 s, so it was always the next victim, and died in the
2 s that it waited before calling anyone absent. What counts is the time from taking office to the change of roster. An election has already asked every voter twice, so its winner knows who is gone: it
proposes the change as soon as its first entry has committed, and that change outlives it. A crash to a new leader now takes 4.2 s at the median and 9.0 s at most; it was 6.0 and 10.8 s.
The short timeout is safe from one lossy link, because PreVote deposes nobody unless a majority has missed the leader.

B and C mend different things. C takes seats away from a crowd that may leave together, and does nothing for a council whose leaders die whoever they are. The 30 s were a guess, meant to keep passers-by out of
the seats. A passer-by now costs two changes of roster, if it is among the twelve best by lot. More standbys helped only where the council mostly dies anyway, and cost the leader a sixth more, so there are still three.

## What remains

This is an argument. Replacing a voter is a decision of the old voters, so if a majority dies before anyone can have noticed the first death and been answered, no design helps. Going on without a majority can't be told from a partition,
and would let two councils save. With round trips of up to 1 s, noticing takes at least two of them and a change of roster two more. Our limit is near that for voters, and further off for leaders: each one must live long enough to teach new standbys, which
takes about 4 s. A council that loses says so, loses nothing that was saved, and waits for `hivemesh order recover`.

## After a recovery

The outside check then tried `order recover`, and found a wrong answer: for 4 to 8 s, `saved` named versions with one or two holders that had never been saved. The census takes the newest copy that it finds, since the last real save may
have only one survivor and no voter who remembers it. But the newest may also be a checkpoint that its owner had just begun to send. Taking only copies on three peers could lose a real save, so the part still goes on from the newest. The ledger now marks it as
salvaged, and `saved` waits until it has been saved again.

One test was replaced on the way. It counted the forgeries that a holder *accepted*, and failed with eight for four when the new timing put an audit, which rightly clears them away, among its calls. It now counts what is on the disk after each call. A second reader found our first replacement looser in two ways, and it now has both of their conditions: more is accepted only after a clearing, and none is left at the end.
