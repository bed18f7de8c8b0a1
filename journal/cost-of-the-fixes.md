# What the fixes of 1.0.0-rc.2 cost

Training is no slower: `home` reaches its target about 15 s sooner, and `full-size` as soon as before. A failover in `full-size` took 4 to 8 s longer, and
the largest node had 3 to 19% more memory. The other costs are in faults and in formats, and [the list of changes](changes-of-rc2.md#what-it-costs) lists them.

## `home` and `full-size`

We ran `ba5fea5` and `ecc4286a` alternately, three times each, on 32 idle cores. The later commit lacks only the last few small fixes. **Both scenarios were shortened,** alike
for both programs, and their crashes brought forward. Each run went to its end, which was before the crashed nodes' return. The text is Debian's `dict-gcide`.

```sh
export HIVEMESH_BACK_OFF=never HIVEMESH_NO_PORT_MAPPING=1
run="target/release/hivemesh lab run --data /usr/share/dictd/gcide.dict.dz --out out/run --seed 4501"
$run scenarios/home.toml --set train_s=210 --set faults.0.at_s=160
$run scenarios/full-size.toml --set train_s=150 --set faults.0.at_s=105
```

No run was void, broke a promise, lost a save or accused anyone, and every expert was callable at the end. Each cell has seeds 4501, 4502 and 4503, in that order.

| | `home`, 1.0.0-rc.1 | with the fixes | `full-size`, 1.0.0-rc.1 | with the fixes |
| --- | --- | --- | --- | --- |
| time to the target, s, as reported | 120, 120, 140 | 120, 120, 100 | 120, 100, 100 | 100, 100, 100 |
| the same, interpolated | 116, 117, 125 | 102, 102, 100 | 104, 94, 96 | 97, 95, 89 |
| loss at the end | 1.872, 1.872, 1.886 | 1.846, 1.844, 1.838 | 2.252, 2.208, 2.219 | 2.226, 2.221, 2.178 |
| useful tokens/s | 89,283; 94,788; 95,451 | 94,942; 100,249; 103,040 | 4,236; 4,716; 4,615 | 4,308; 4,433; 5,008 |
| longest failover, s | 12.2, 12.8, 14.4 | 12.2, 12.7, 12.5 | 17.1, 15.1, 12.8 | 25.1, 19.3, 17.1 |
| longest repair, s | 20, 16, 19 | 18, 18, 17 | 39, 18, 23 | 30, 24, 20 |
| slowest join, s | 5.6, 6.5, 5.8 | 5.7, 6.0, 5.9 | 5.9, 6.0, 6.0 | 7.0, 5.6, 5.7 |
| longest that work stayed unsaved, s | 17, 15, 16 | 14, 17, 14 | 56, 72, 64 | 62, 73, 60 |
| the largest node's memory, MB | 234, 233, 218 | 258, 243, 259 | 925, 1,003, 926 | 952, 1,110, 979 |
| relayed bytes, MB | under 1 | 18, 18, 19 | under 1 | 2, 2, 2 |

- Each run of `full-size` has only two failovers. The longer was longer with the fixes on all three seeds, and we didn't trace why.
- The relayed bytes are [dials to dead nodes](bugs/unreachable-hosts.md), and under 0.1% of the traffic here.
- Both scenarios together took 1 to 4% more processor time.
- The machine's host withheld 0.5 and 0.8% of the processor from 1.0.0-rc.1 on the first two seeds, and under 0.2% from the other runs.

## With the first fixes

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
[clearing the residual](bugs/late-gradients.md) cost 0.07 bits in the study.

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
