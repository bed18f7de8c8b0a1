# The first step

**Decision.** A newcomer reserves its link by what owners really send, and borrows nothing while it is still meeting them. **The gain at full size has not been measured.**

## The problem

Among 200 members, parts had owners after 33 s, but [half of the trainers had finished a step only after 110](the-loom-with-roles.md). A trainer begins when it has every shard. All start from the same
initial weights, so none should need to be sent. Yet `Borrow` was 1.75% of the bytes in the first 300 s, which is 8 MB a member.

## What it waited for

We read these in the code, and saw the second in the stand-in.

1. **Once anybody had trained, each pull reserved the link for a whole shard,** though the answer was a delta of a few kilobytes. That is 147 MB, or 50 s of a mean link, for all but the first trainers.
   A pull now reserves a moving mean of the last answers, and eight small ones count as one transfer.
2. **A shard whose owner the trainer had not met yet was borrowed whole from a trainer that had, and its save was fetched too.** Now no owner counts as absent until no new one has turned up for 4 s.
3. **One failed pull sent it to twelve lenders,** for about 13 s. While answers are small it asks the owner again first, four times.
4. **Before there were owners it asked lenders for all 1,124 shards,** which kept a queue of 13 s in front of the first pulls. It now asks for 64.
5. **The first step pulled everything again.** [It follows now](trees-for-the-trunk.md).

| the stand-in for 200 at K = 16, one seed | before | 1, 3 and 4 | all but 5 | all |
| --- | --- | --- | --- | --- |
| saves fetched in the first 30 s | 324 | 482 | 15 | 30 |
| half; the last of the trainers had finished a step, s | 20; 30 | 15; 25 | 15; 25 | 20; 25 |

Those times are to the nearest 5 s. The stand-in has its owners at time 0, and a tenth of the shards, so it never had the long wait. The last two columns also have smaller first deltas.
In the second, any loan made a trainer seek all its shards from lenders, which was a mistake of ours.

## What stands in the way of 40 s

A step takes 12 s or more, and needs experts. With owners at 33 s, and about 10 s to find and challenge 200 hosts at 32 in each 1.6 s, no first step can end before about 55 s. So parts must get their owners sooner.
The last trainers, at 1,270 s, were probably members that only hosted at first.
