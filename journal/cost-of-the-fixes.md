# What the fixes of 1.0.0-rc.2 cost

In calm training, nothing that we could measure. The costs are in faults and in formats, and
[the changelog](../CHANGELOG.md#what-it-costs) lists them.

We timed ba5fea5 and b3cec11 alternately, on 32 idle cores. The later commit has the first fixes, and lacks most of those
that came of attacking them. The times to the target are interpolated between samples.

| scenario | seed | 1.0.0-rc.1, s | with the fixes, s |
| --- | --- | --- | --- |
| `home` | 4301 | 124 | 106 |
| `home` | 4302 | 135 | 103 |
| `home` | 4303 | 139 | 112 |
| `full-size` | 4311 | 94, on one sample | 97 |
| `full-size` | 4312 | 93, on one sample | 94 |
| `full-size` | 4313 | 95 | 95 |

We don't know why `home` gained. One `full-size` swarm took 29 s to form with the fixes, and the other five 18 to 20 s.

**Each run was interrupted** soon after it reached its target, so its report calls it void. No promise had been broken by
then. The runs ended before their scripted faults, and say nothing of failovers, repair or the final loss.
Neither scenario compresses its pushes as hard as `loom` does, where
[clearing the residual](bug-late-gradients.md) cost 0.07 bits in the study.

## `hostile`

Later we ran ba5fea5 and f6a611e, which has most of the later fixes too, alternately on 32 idle cores. **The scenario was
shortened** for both, from 480 to 360 s, with the coup at 210 s and not 270. It kept all four attacks, and each run went to
its end. The text is Debian's `dict-gcide`.

```sh
cargo build --release
HIVEMESH_BACK_OFF=never HIVEMESH_NO_PORT_MAPPING=1 target/release/hivemesh lab run scenarios/hostile.toml \
    --data /usr/share/dictd/gcide.dict.dz --out out/hostile --seed 4401 --set train_s=360 --set faults.3.at_s=210
```

No run was void, broke a promise or lost a save. Every liar was named for each of its attacks, and no honest member was
accused. Each cell has seeds 4401, 4402 and 4403, in that order.

| | 1.0.0-rc.1 | with the fixes |
| --- | --- | --- |
| time to 2.10, s, as reported | 120, 120, 120 | 100, 100, 100 |
| the same, interpolated | 104, 114, 102 | 95, 96, 94 |
| loss at 360 s | 1.902, 1.909, 1.899 | 1.883, 1.880, 1.882 |
| useful tokens/s | 46,760; 44,845; 50,454 | 48,532; 47,262; 53,452 |
| processor time of the whole run, s | 2,943; 2,925; 3,202 | 3,117; 3,113; 3,384 |
| members who lied, all named | 10, 9, 11 | 10, 10, 11 |
| `flip`, from 60 s: the last of eight was named at, s | 99, 137, 110 | 106, 141, 115 |
| `no_store`, from 90 s: named at, s | 131, 128, 138 | 132, 143, 134 |
| `wreck`, from 150 s: named at, s | 158, 159, 158 | 162, 158, 159 |
| `coup`, from 210 s: named at, s | 269, 301, 270 | 283, 301, 298 |
| longest that work stayed unsaved, s | 54, 49, 57 | 45, 48, 51 |
| stretches under three copies (`repair_s`) | 37, 32, 63; the longest 300 s in each | none |
| failovers | none | none |

- With the fixes it learned a little faster on each seed, and used about 6% more processor time for 4 to 6% more tokens.
- The last sender of false gradients was named 4 to 7 s later, and the leader of the coup up to 28 s later. Three seeds
  can't tell that from chance.
- **The coup stopped training in all six runs:** four samples of 10 s in a row had about 1,000 tokens/s or none. With the
  fixes, the first new sample of the saved loss after that was 0.003 to 0.010 higher, and the next was below where it had stood.
  Without them it rose by 0.001 at most.
- **The two `repair_s` can't be compared.** The old report counts every copy on a liar as gone, and the new one only those on a
  member that keeps nothing. Nobody crashes in this scenario, so it says nothing of failovers.
