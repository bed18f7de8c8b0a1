# Saving shards by their deltas

**Decision.** A large shard's save is sent as the deltas that trainers pulled since the last one. Holders apply them in turn, and check the result's hash and movement as before.
Experts' saves keep their schedule.

## The problem

The main number is the loss of the *saved* model, so every second by which saves lag is a second lost. On [fifty real nodes](a-quarter-of-the-loom.md), a shard's work had waited 61 s
at the median. In 1.0.0-rc.2 the median over all parts was 15 s. After 76 s the saved loss was 3.48 against that release's 3.04, although the live losses were about level.

[Low-rank deltas](low-rank-deltas.md) had done it. A delta of a kilobyte changes every weight, so the difference between two saves was no longer sparse. The square-root rule saw dear saves,
and spaced them out. Nobody had looked, because the stand-in has no loss.

## Options

| | |
| --- | --- |
| Save shards more often, whatever it costs. | Not built. It would take ten times the bytes of the last option. |
| Have holders follow the shard as trainers do. | Not built. It is a second way to make a copy, beside the one that councils check. |
| **Send the owner's log of deltas.** | The log and the code that applies it were already there. Four deltas take under 4.1 KB, where their difference takes over 40. |

The difference is still used when the log doesn't reach back, or has over 128 deltas or half of the shard's bytes. That bounds a holder's work.

A shard's save then took 5.6 KB in the mean, and its work waited 27 s at the median and 68 s at p99, against 63 and 140. Other changes were in that run.
We had still been computing the difference, only to compare sizes, and the rule counts that time. Without it the waits were 19 and 42 s.

## Experts: sooner saves did not pay

With shards fresh, the saved loss stood still from about 200 to 300 s, and then fell by 0.2. The trunk had come to rely on experts whose first save was still to come.
Owners guess that a first save is a whole checkpoint, where it is a third of one. "Try saving a young run's experts sooner, behind an environment variable" mends the guess, and can
shorten the rule's intervals.

| one run each | experts' wait: median; p99, s | `StoreCopies`, KB/s a node | useful tokens/s a node | saved loss at 300; 450; 600 s |
| --- | --- | --- | --- | --- |
| **as it was** | 252; 464 | 320 | 102 | 2.449; 2.178; 2.084 |
| the better guess | 208; 440 | 425 | 84 | 2.422; 2.232; 2.132 |
| and intervals of 0.6 times the length | 152; 400 | 614 | 81 | 2.393; 2.227; 2.146 |

The last two were void, since their machines fell behind, and had a newer pacer, so only they compare fairly. Between them, half as many bytes again bought a smoother curve and no lower loss at the end.
We kept the cheapest. **An expert's work can still wait nearly eight minutes, where we aimed at five.**
