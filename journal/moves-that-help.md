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
| A lag of 8 s took all of a member's parts. | On full processors, all lag at times. | It only stops new ones. |

## What we didn't do

- **Judge a host only against those as far as it.** A round trip's estimate includes the host's own queue, so a full link would have counted as distance. Now a host must be both far and idle.
- **Never move for distance.** Then a member could keep experts whose rows it never answers, by seeming far. Half is a guess.

A far host that loses between a quarter and a half of its rows now keeps its experts, which then learn from under three quarters. Only rounds that wait for it can mend that.

## The failover's tail

After a tenth crashed, the median part had an heir in 20 s, but a tenth took over 68 s and the last 170. An heir that was no holder fetched 16 checkpoints side by side, which is 48 MB. On a busy link none was whole after 45 s,
when the leader gave them all to another, who began afresh. That fits the 549 moves for `never_started`, and a tail in steps of about 50 s.
