# The figures of 1.0.0-rc.3

These are the figures that [performance.md](../docs/performance.md) had for that release, with their commands. All are from emulated home links.
By the medians of three short runs, 1.0.0-rc.4's `home` reached a loss 5% later than here, and its `full-size` [10% later](cost-of-rc4.md).

## Half of the `loom`

| one run | [rc.3](../docs/results/loom-half-1601.json) |
| --- | --- |
| **time to 2.12 bits per byte,** s | **402** |
| saved loss at 600 s | 1.979 |
| useful tokens/s a node; their share of all tokens | 83; 92% |
| a step, median s | 12.5 |
| cores that the median node used, of 3 | 1.61 |
| a node's most memory, GB | 4.2 |
| saves' share of the bytes | 16% |
| unsaved age, p99 s | 342 |

Every promise held. This is `scripts/whole-loom/half.toml`: 100 nodes with the same trunk, text, links and machines, and twenty experts each. The learning rate decays over
its 600 s, no tenth is killed, and scores are 75 s apart. Steps are a young model's: after about 40 minutes, backward rounds wait for far hosts too.
The build lacked rc.3's last fixes, and rc.2 was not run at this size ([journal](a-quarter-of-the-loom.md)).

## Scenarios on one machine

rc.3 and rc.2 took turns on a quiet virtual machine with 32 AMD EPYC cores and 128 GB, on `gcide.dict.dz`. A cell has every run, in order.
The runs are shortened, and so is the learning rate's decay, so their losses can't be compared with those of whole runs. The losses to reach were chosen afterwards.

### The smallest model

| scenario | nodes | loss | time to it, s: rc.3 | rc.2 | useful tokens/s: rc.3 | rc.2 |
| --- | --- | --- | --- | --- | --- | --- |
| `home` | 64 | 2.1 | 67; 70; 71 | 60; 63; 61 | 78,709; 77,514; 78,012 | 79,496; 79,800; 79,059 |
| `hot` | 48 | 2.1 | 82; 80; 79 | 78; 75; 76 | 39,108; 39,404; 39,173 | 40,063; 40,189; 40,121 |
| `hostile` | 40 | 2.25 | 64; 67; 64 | 56; 57; 56 | 49,067; 49,052; 49,011 | 49,976; 50,022; 50,237 |
| `modest` | 200 to 300 | 2.15 | 96; 85; 92 | 72; 67; 62 | 39,007; 43,202; 40,554 | 39,393; 42,285; 47,304 |
| `routers` | 30 to 90 | 2.3 | 57; 55; 56 | 55; 55; 56 | 44,421; 49,339; 46,252 | 40,740; 40,226; 40,151 |
| `thousand` | 1,000 | 2.5 | 97; 90; 91 | 78; 71; 69 | 35,934; 40,531; 42,566 | 30,949; 39,437; 41,180 |

**rc.3 reaches the loss later in all but `routers`.** Each release's first run of `thousand` was void, with 1.4 and 1.5% of packets late.
**`modest` broke the deadline promise** 621, 0 and 55 times with rc.3, and 0, 474 and 0 times with rc.2. Only rc.3 left parts unsaved for 85 s there: 11, 5 and 11.
No other promise broke. `tiny` has another architecture in rc.3, so the two don't train the same model. Only `home` and `thousand` ran with rc.3's last fixes ([journal](timing-of-rc3.md)).

```sh
cargo build --release
export HIVEMESH_BACK_OFF=never
run="target/release/hivemesh lab run --data /usr/share/dictd/gcide.dict.dz --seed 61873"
$run scenarios/thousand.toml --out out/thousand --calm --set train_s=120
$run scenarios/home.toml --out out/home --set train_s=80 --set faults.0.at_s=25 --set 'faults.0.restart_after_s=[25,40]'
run="target/release/hivemesh lab run --data /usr/share/dictd/gcide.dict.dz --seed 40427"
$run scenarios/hot.toml --out out/hot --set train_s=100 --set faults.0.at_s=25 --set faults.0.for_s=25 \
    --set faults.1.at_s=55 --set faults.1.for_s=20 --set faults.2.at_s=80 --set faults.2.for_s=10
$run scenarios/hostile.toml --out out/hostile --set train_s=100 --set faults.0.at_s=15 --set faults.1.at_s=20 \
    --set faults.2.at_s=35 --set faults.3.at_s=55
run="target/release/hivemesh lab run --data /usr/share/dictd/gcide.dict.dz --seed 5101"
$run scenarios/modest.toml --out out/modest --set train_s=110 --set faults.0.at_s=30 --set faults.1.at_s=80 --set faults.1.for_s=15
$run scenarios/routers.toml --out out/routers --set train_s=70 --set faults.0.at_s=10 --set faults.1.at_s=35 \
    --set faults.1.spread_s=5 --set faults.1.select.count=1 --set faults.2.at_s=50
scripts/brief-report.py out/*/report.json
```

### Full-size experts, on bytes

| scenario | nodes | loss | time to it, s: rc.3 | rc.2 | useful tokens/s: rc.3 | rc.2 |
| --- | --- | --- | --- | --- | --- | --- |
| `full-size` | 16 | 2.4476 | 109; 107; over 120 | over 120; 115; 120 | 7,338; 7,317; 6,753 | 4,564; 5,328; 4,952 |
| `deep` | 20 | 2.6033 | over 240; 180; 222 | over 240; 220; 240 | 631; 941; 878 | 520; 657; 572 |

In both, the releases' times overlap. **In rc.3's first run of `deep`, three calls missed their deadline,** while the machine was short of
physical cores. No run was void. `full-size` ran with rc.3's last fixes ([journal](timing-of-rc3.md#full-size)). The build for `deep` was an earlier one ([journal](speed-second-batch.md)).

```sh
zcat /usr/share/dictd/gcide.dict.dz > gcide.txt
head -c 39000000 gcide.txt > train.txt
tail -c 8192 gcide.txt > held-out.txt
export HIVEMESH_BACK_OFF=never
run="target/release/hivemesh lab run --data train.txt --held-out held-out.txt --calm"
$run scenarios/deep.toml --out out/deep --seed 92143 --set train_s=240
$run scenarios/full-size.toml --out out/full-size --seed 73519 --set train_s=120
```

## The stand-in

[The stand-in](../docs/internals/stand-in.md) simulates the whole `loom` on 200 nodes of two cores, with no faults; brackets are for three cores. It uses
[measurements](../docs/results/stand-in-bench.json) of one core of a quiet AMD EPYC, on which **a token takes 8.9 ms**: 3.3 for the trunk, 5.3
for experts and 0.2 for optimizers. On a busy one it takes 16 ms. The build lacked rc.3's last fixes ([journal](the-stand-in.md)).

```sh
hivemesh lab sim scenarios/loom-stand-in.toml --seeds 1..4 --bench docs/results/stand-in-bench.json --out out/stand-in
```

| | [seed 1](../docs/results/stand-in-1.json) | [seed 2](../docs/results/stand-in-2.json) | [seed 3](../docs/results/stand-in-3.json) |
| --- | --- | --- | --- |
| **useful tokens/s a node,** over all 600 s | **86** (94) | **72** (75) | **92** (109) |
| a step, median s | 12.0 (11.3) | 13.0 (12.0) | 11.8 (11.0) |
| the share of work that is useful | 93% (93%) | 89% (87%) | 93% (93%) |
| the share of its rows that the worst host learned from | 82% (77%) | 59% (57%) | 78% (73%) |
| saves' share of the bytes | 18% (17%) | 17% (18%) | 18% (16%) |
| unsaved age, p99 s | 365 (358) | 450 (450) | 364 (368) |

Every promise held.
