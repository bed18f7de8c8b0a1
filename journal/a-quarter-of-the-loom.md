# A quarter of the `loom`, as the measure of learning

## The questions, as written before the runs

The stand-in doesn't learn, and `deep` has bytes for tokens and under two experts a node. Neither can say how soon the real model reaches a loss.
Fifty nodes of twenty experts each take 200 GB, so one machine can't either. We run `scripts/whole-loom/quarter.toml`, three nodes to a machine of eight cores.

1. On the same text and cores, how much sooner than 1.0.0-rc.2 does the present code reach a loss, and what holds it back?
2. Does the stock form, `nemotron_h`, cost over 10% in time to a loss at the real width?
3. After each further batch of changes: is the code ready for the whole `loom`?

## The answers

1. At first it was only 1.15 times as soon. Parts that kept moving, one core for a stage, and late saves held it back. With those mended it was 1.7 times.
2. No. It was a tenth sooner, so it is now the default.
3. Yes: a hundred nodes, with gathering and churn, reached 2.12 bits per byte in 402 s. The whole `loom` had taken 1,860.

**Not all of that factor is the code's.** On these machines, 1.0.0-rc.2 itself reached 2.31 in 600 s with fifty nodes, which took its whole run about 1,040. That run had five nodes to a machine,
a rate that decayed over 1,860 s, and a crash. A fair factor for 200 nodes needs the old code run again beside the new.

## Every run

```sh
scripts/debian-corpus.py corpus 32768
HIVEMESH_BACK_OFF=never hivemesh lab run scripts/whole-loom/quarter.toml --data corpus/corpus.txt --tokenizer corpus/tokenizer-32768.json \
    --out run --form-s 25 --set swarm.cores_per_node=3 --slice I/18 --machines A,B,... --start-at TIME
```

The first three had no `cores_per_node`, and so two cores. The last two are `half.toml`, on 35 machines. Each row is one run on seed 1601, and rows of one group ran side by side.
Every promise held. The clock starts before any part has an owner. The text was made again from Debian's packages, and the old first weights score 4.144 on it, where they scored 4.139.

| | saved loss at 150; 300; 450; 600 s | useful tokens/s a node | step, s |
| --- | --- | --- | --- |
| 1.0.0-rc.2 | 2.813; 2.579; 2.413; 2.308 | 38 | 26.5 |
| [the first batch](speed-first-batch.md) | 2.829; 2.512; 2.371; 2.251 | 42 | 20.5 |
| the same as `nemotron_h` | 2.886; 2.518; 2.338; 2.203 | 62 | 20.0 |
| | | | |
| and [shared cores](sharing-the-cores.md), [placement](work-follows-capacity.md), [shorter rounds](a-shorter-step.md), [shards' saves](saving-shards-by-their-deltas.md) and [the head's rate](few-late-steps.md) | 2.621; 2.449; 2.178; **2.084** | 102 | 14.0 |
| the same with sequences of half the length | 2.680; 2.559; 2.259; 2.160 | 91 | 10.8 |
| the same from [wired first weights](first-weights.md), which score 3.33 untrained | 2.252; 2.058; 1.970; 1.916 | 101 | 13.5 |
| | | | |
| *void:* a newer pacer, and experts saved sooner | 2.751; 2.422; 2.232; 2.132 | 84 | 13.5 |
| *void:* and saved more often | 2.611; 2.393; 2.227; 2.146 | 81 | 13.0 |
| | | | |
| **100 nodes,** with that pacer, doubled pushes and more bytes for the head | 2.567; 2.273; 2.066; **1.979** | 83 | 12.5 |
| the same with "Try twice the bytes for the trunk's deltas" | 2.537; 2.264; 2.080; 1.996 | 66 | 12.3 |

In the void runs, 3.7% and 1.3% of one machine's packets were late. All ten took about 420 core-hours.
We kept the reports of rows [1](../docs/results/loom-quarter-rc2-1601.json), [2](../docs/results/loom-quarter-first-batch-1601.json), [3](../docs/results/loom-quarter-stock-form-1601.json), [4](../docs/results/loom-quarter-second-batch-1601.json), [6](../docs/results/loom-quarter-wired-1601.json) and [9](../docs/results/loom-half-1601.json).

## What we had wrong

- **"Only steps count, and tokens don't."** The first three curves fell in the same straight line, whatever their tokens. But once the head's rate and the deltas no longer held them back,
  half-length sequences lost although their steps were a quarter shorter, and richer deltas gained no more than the tokens that they cost.
- **"`deep` shows whether the real model learns sooner."** It showed no gain for the first batch, and could not have shown the late saves or the moving experts at their true cost.
- **Better first weights looked like the largest gain.** Counts of tokens are learning that the swarm didn't do, and a wired circuit isn't random. The main number has neither.

## What limits it now

The first useful token comes after 40 to 50 s. An expert's work waits four minutes for its save at the median, and by the end the experts are worth 0.25 bits per byte. Links set the pace of 90% of steps
among fifty nodes. The worst host's experts learned from only 44% of their rows there, and 62% among a hundred, where we want three quarters.
