# Only moves that help

**Decision.** Large experts leave a late host only when their three quarters are at risk and the host itself is the cause. It then loses one group, and gets none back for hours
([the rules](../docs/internals/placement.md#hosts-whose-answers-come-too-late)). Small experts keep their rules. **The causes below are read from the code and the counters of one run, and were not traced in it.**

## The problem

In [the last whole run](the-loom-with-roles.md), experts moved 2,890 times for `late`, 1,706 for `uneven`, 549 for `never_started`, 381 for `starved` and 285 for `slow`. Each move lost an optimizer's state,
and 2% of the backward rows were refused as `moved`. A group is 48 MB of checkpoints, so this would be far worse with groups.

| the circle | why it never ended | now |
| --- | --- | --- |
| A round goes without its slowest rows, which are the farthest hosts'. Those lost experts, and then others were the farthest. | A host could drop only a tenth more than the best quarter. | It may drop a fifth, or half if it is far and idle. |
| A cut took half a host's experts, and 10 s at half the loss took the rest. | Losses lag behind a cut by a step, which is 18 s. | A cut takes one group of two or three, and the next needs another minute. |
| They went to holders with up to 1.75 times their fair load. Those were then late, or passed them on as `uneven`. | | Only to a holder with at most 1.1 times, or else to the least loaded host. |
| The limit doubled after ten minutes, and the empty host drew experts back. | | After eight hours. |
| A member with no experts had no measure of its processor, so it seemed 1.7 times as fast as the measured ones. After 20 minutes its share rose. | That may be how narrow members came to have 13 experts each. | Such a share rises to 1 at most. |
| Shares are relative, so a narrow host's would fall once processors proved faster than the guess. | This was foreseen for groups, and not seen. | It keeps its share unless its link or its cores are full. |
| A lag of 8 s took all of a member's parts. | On full processors, all lag at times. | It only stops new ones. |

## What we didn't do

- **Judge a host only against those as far as it.** A round trip's estimate includes the host's own queue, so a full link would have counted as distance. Now a host must be both far and idle.
- **Never move for distance.** Then a member could keep experts whose rows it never answers, by seeming far. Half is a guess.

A far host that loses between a quarter and a half of its rows now keeps its experts, which then learn from under three quarters. Only rounds that wait for it can mend that.

## The failover's tail

After a tenth crashed, the median part had an heir in 20 s, but a tenth took over 68 s and the last 170.

**Our first guess was wrong.** An heir loads 16 checkpoints side by side, and we thought that none was whole within the leader's 45 s. A story of just that passed without any change.

So we traced the stand-in for 200, at `ballast = 16` with two councils. Two of its 13 nodes crash, and one of them leads a council. Each column is one run.

| experts run again after, s | without groups | groups of four |
| --- | --- | --- |
| on a holder, in the council whose leader lives | 10 to 12 | 10 to 13 |
| on a holder, in the other | 17 to 20 | 17 to 21 |
| **where the first heir had to fetch** | **44, 53, 77** | **62** |

The tail is all fetches. Even one checkpoint of 3 MB takes half a minute or more, we think because the holder's uplink is then full of repairs. In the whole run many holders could not inherit, since they had limits for lateness.
The one slow expert with groups was given to a holder of the rest of its group, and by our reading waited out the 45 s there.

So a group now always goes to a holder, however loaded, and first to one that has all of it. An expert that the heir lacks starts on a holder of its own, and is handed over afterwards.
In the same stand-in every heir was then a holder, and the failover took **16.4 s at the median and 24.4 s at most.** That run also had the new trunk and kernels. Two holders inherited
most, so eight groups of four then moved for balance. Without groups a swamped holder still leaves parts to be fetched.

Before that last change, the run with groups made no move but its failovers in 520 s, and its worst host learned from 94.5% of its rows. The run without made 14 moves of experts for balance, all after the crash.

## Councils that stand or fall together

This was not built. Of 160 members, each of two councils draws 63 witnesses from its own 80. When 45% vanish, each loses its majority about 15 times in 100, by the hypergeometric law. One list for all councils would make them fall together, but as often.
One list of 127 would fall under once in 100, for twice the calls in each mark, and witnesses would have to serve councils that they don't host for.
