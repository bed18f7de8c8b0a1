# The speed work, checked from outside

**The question.** The transport, saves, restarts, orders, trainers' pacing, slow hosts, the trunk's deltas and the default architecture have all changed since
[the last check](outside-check-of-witnesses.md). Do real processes still keep [the promises](../check/PROMISES.md)? The check's author wrote none of that code.

**The answer.** No run lost a confirmed save, or showed a fork, a version with two sets of weights, a version that fell, or a gradient that counted twice. Both upgrades held, and slow hosts now learn from their rows.
But **a partition that healed threw away 100 s of running owners' work** (98011). Eight of the twelve stories broke a promise of time, on a machine too crowded to say whose fault that was.

## How

The list gained P78 to P81, and the check one story, `narrow`. All ran on one machine, with release builds of the program and the Python client from "Bring the known issues and the changelog up to date".
The program's source was updated while it built, so it may also have one later change to the kernels' products. No later fix was checked.

Stories had 6 MB of text, one recorder, two to four trainers and a newcomer every 3 s. Each seed was played once. "Plugs" means `--power-cuts`.

**Every run was crowded.** The test suite ran throughout, and the load was 40 to 150 on 32 cores. Up to seven stories shared ten of those cores, which repeats the last check's mistake.
From 98008 on they ran at `nice -5`, which starved the earlier ones' last minutes. So lateness proves little here. The rules for saves and versions don't depend on timing.

## The runs

| seed | story | result |
| --- | --- | --- |
| 98001 | `upgrade` from `f9f28bba`, 9 nodes, plugs | held |
| 98002 | `upgrade` from `ba5fea5`, 9 nodes | held |
| 98003 | `plug --nodes 7`, plugs | **failed** P19 by [the check's mistake](#the-check-asked-for-a-shard-too-many). All else held. |
| 98004 | `leavers at_once=2 stay=0 --nodes 7`, plugs | **failed** P19 likewise, and **broke** P17 13 times (with stalls of the caller of up to 1.8 s) and P23 16 times. Saves held. |
| 98005 | `narrow --nat-pct 40 --nodes 10` | **failed** P19 likewise, and **broke** P23 twice (10.5 s, with a joiner that waited 4.1 s for a processor). None of 786,218 packets was over 1,280 bytes. The loss fell from 3.20 to 2.46 bits through four deaths. |
| 98006 | `mix at_once=3 rounds=3 --nodes 8`, plugs | **failed** P19 likewise. All else held, through a partition, a rollback, leavers, sleep, and old, empty and damaged disks. |
| 98007 | `slow_hosts --nodes 8` | **failed** P19 likewise, and **broke** P23 once (10.8 s, with a wait of 5.0 s for a processor). [P74 held](#slow-hosts). |
| 98008 | `rates gap=12 --nodes 7` | **broke** P31 once: a failover took 37.1 s, where 97031's took 32.2. Saves held. |
| 98009 | `club absent=2 stale=2 gap=3 --nodes 12` | **broke** P19 once (`saved` took 41.1 s) and P23 three times. Saves held, and resumed 85 s after the tenth was back. |
| 98010 | `majority --nodes 9` | **broke** P17 five times, with stalls of the caller. Saves and orders held. |
| 98011 | `split --nodes 12` | **broke** [P70 for 43 parts](#a-healed-partition-throws-work-away), P17 twice and P23 three times. Saves held. |
| 98012 | `leaders rounds=2 --nodes 9` | **broke** P23 three times. Saves and owners' work held. |

P79 was tried once, on loopback. Three of five members were killed. The other two stopped training between 582 and 602 s later, and went on within 25 s of the three's return.

**Not played:** the black box (`run.py`), the drills of `drill.py`, and every other story, among them `failovers`, `deposed`, `forgetful`, `founder_early`, `recovery`, `rollback_joins` and `storm`.
No story had several councils or full-size parts, so none judged the coarser rounding of large experts' saves. Nor were a graphics card, several addresses on one machine, or a power cut just after an order other than `snapshot` tried.
`narrow` was not played with an older build, so its filter has never been seen to drop a packet.

## What failed

### A healed partition throws work away

In 98011 the leader and four voters were cut off for 102 s. The other seven members were one short of a restart, so neither side saved, and their owners went on learning. When the links came back, the old leader went on leading.
Within about 12 s, 43 parts of those seven owners had gone from epoch 1 to epoch 3, beginning at their last saves. One fell from step 63 to step 26 on the same host, and each lost 24 to 70 steps. None of those steps had been confirmed as saved.

The likely cause is the [heirs](outside-check-of-witnesses.md#heirs-that-never-began) that such a leader names before it counts as stalled. With 14 members the other side restarts, which voids them (97050). With 12 it can't,
so they would be confirmed once the witnesses are back, though the owners are alive. That is from the record alone, and was not traced in the code. It has [since been mended](healed-partitions.md).

### The check asked for a shard too many

Its clients took `tiny` to have 29 shards, and as a `nemotron_h` it has 28. A call for `trunk.28` raised `ValueError`, as it should, and the judge counted that as an undocumented error.
Every such error in 98003 to 98007 is for that name. The clients now go by the run's architecture, and the judge is unchanged.

### Slow hosts

The two hosts whose uplinks fell to 2 Mbps each went from six experts to one within a minute, and learned from 94% and 99% of their rows. Last time it was 69% and 71%. The lowest of any host was 87%.
A third host, which the story had not slowed, also lost five of its six experts. It had the shortest delay of all, and 39 Mbps up. This was not traced.

### `load_export` refused a default export

The manual of `f9f28bba` loads any export with `hivemesh.torch.load_export`. For a `nemotron_h` it raised `ValueError`, and no test had tried that. It now builds that model in plain PyTorch, with logits within 0.0001 of
`generate`'s. Wrapping `transformers` would have been shorter, but the call exists for those who lack it.

That page's other snippets and its example ran unchanged. Two of its sentences hold only for the older architecture: a `nemotron_h` has no sliding window past its context, and
`transformers`' own class doesn't notice an export that is replaced while it reads.

### A part moved under a Python test

Of the 193 Python tests, 190 passed, two are known bugs, and one **failed**. In `test_a_gradient_more_than_32_versions_old_is_stale` the old ticket raised `Moved` and not `Stale`, so a part of a new local swarm had taken
a new epoch with no fault. The load was about 50. The test passed when run alone, and no part moved in nine more such swarms, nor in six of an earlier build. The cause is not known, and the test is unchanged.

## The earlier bugs' reproductions

All 50 ran, and 48 passed, among them the order through a lonely node that failed last time. The full disk in the background was watched for one minute and not for 30.

- **A lone founder that restarts** failed, by design. A copy that adds `order recover` passed.
- **The count of tokens with waiting experts** failed. It divides the experts' rows by `layers × top_k`, which is 32, as the manual said. A `nemotron_h` `tiny` has one layer of experts, so a token makes 8 visits.
  That gives 644,232 tokens, against the swarm's 632,005. The manual is mended, and a copy with `--set architecture=hivemesh` passed.
