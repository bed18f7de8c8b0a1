# An outside check of roles and rates

**Result.** We found no lost save and no wrong answer. Three new faults turned up, and none showed again on the last build. Two stories
failed, for reasons that lie in the check, and those failures stand below.

The tester is a model that wrote none of this code. All runs were of real processes on one busy, shared machine, with each node capped at 0.15 to 0.5 cores.
No call was late, so no starvation had to be excused. There were three builds: **early** is `423b29cd`, **middle** is `aec4fa1b`, and **last** is `3c0e3cf8`.

The model has 8 experts of 1.15 MB and 37 shards, of which 18 have over 8,192 weights. It is `small` on bytes, with `architecture=nemotron_h`,
`layers=2`, `rounds=1`, `context=64`, `grid=[2,2,2]` and `expert_hidden=2246`. Wrong invites, streaming, growing and the public page were tried on `tiny`.

## What is promised

| promise | source | verdict |
| --- | --- | --- |
| A save has three copies first, and every heir starts from the last one. | [promise 1](../docs/reference/promises.md) | held, for 565 heirs |
| A version has one hash, also between two publications, and never falls. | promise 2 | held |
| Every call ends within 3 s, though no step waits for a late host. | promise 3, [the rate](../docs/internals/rate.md) | held, for 327,300 calls |
| A gradient counts once. It and its residual are of one epoch, and at most 32 versions old. | promise 4 | held, for 103,751 residuals, of which the oldest was 32 |
| A join takes 10 s, and the dead are gone in 30. | promise 5 | held |
| A handover loses no step, published or not, or `leave` says so. | [volunteers](../docs/guides/volunteers.md) | held |
| An export has what was served, and a rollback the snapshot's weights. | [organisers](../docs/guides/organisers.md) | held |
| A member under 4.4 Mbps hosts nothing, and inherits nothing. | [placement](../docs/internals/placement.md) | broke on middle |
| Work is saved within 85 s. | [custody](../docs/internals/custody.md) | broke in the same run |
| Each host's experts learn from three quarters of their rows. | [the model](../docs/reference/model.md) | missed under faults, as in 1.0.0-rc.4 |
| A monthly cap is kept, and each day gets a share. | volunteers | broke on early and middle |
| An early upgrade leaves the folder alone, and no upgrade or wrong invite loses anything. | [upgrades](../docs/guides/upgrades.md), volunteers | held |
| `monitor --html` refuses a folder that has a key. | organisers | broke on middle |

## What was run

**The lab, with a second judge.** Ten nodes, of which four train, and two probes. Besides the lab's own judge, a new one read each history. It also
asks whether each residual begins at a version that its trainer pulled, and counts the steps and accepted gradients that each ended epoch lost.

- Once on early, for 420 s: leaves, a restart, sleep, a partition, holders that return empty and stale, and a power cut everywhere.
- Once on each build and on 1.0.0-rc.4, for 480 s, at 100 to 1,000 ms, with three members on 4 Mbps uplinks: slow processors, leaves, empty and stale disks, a one-way cut, sleep, and a power cut of three holders.

Every promise held in all five. No finished leave and no move for balance lost a step or an accepted gradient. Two leaves in the first run did, since the lab restarted their nodes before they had finished.

| the second scenario, one run each | rc.4 | early | middle | last |
| --- | --- | --- | --- | --- |
| saved bits a byte | 2.22 | 2.22 | 2.17 | 2.23 |
| useful tokens/s | 1,590 | 1,694 | 2,424 | 1,555 |
| the worst host's rows learned from | 36% | 51% | 49% | 62% |
| the longest that work was unsaved, s | 41 | 47 | 105 | 53 |

The faults pick their victims from the run's state, and the machine's load changed, so these are no comparison of speeds.

**[Stories](../check/strict/README.md),** with nine nodes:

| story | build | verdict |
| --- | --- | --- |
| `handovers` | middle | held |
| `mix`, seed 5: empty and stale disks, sleep, `pause` | middle | held |
| `deltas`, with two trainers | middle | **P29 and P73 broke** |
| `deltas`, with three trainers | middle | held |
| `mix`, seed 6: rollbacks, stale disks, partitions, a leave, a restart | last | **P9 broke** |

- **`deltas` destroys two nodes, and here those were both trainers.** No shard could step again, so the story took saving for stuck, though experts went on saving.
  Its `give-up --all` then rightly did nothing, and P73 wants a new generation after it. All 45 parts were served. The story should spare a trainer. The run with three is a changed workload, which nobody else has reviewed.
- **P9 wants a step in an export that ends 60 s later, unless experts have 2 MB.** An expert on a 12 Mbps uplink was saved every 31 to 42 s. The export took 34 s, and lacked the steps of the
  32 s before it began. That is within the promised 85 s. The check's 2 MB is not the product's 1 MB. We neither changed it nor ran the story again, on any release.

**Commands on loopback,** on early:

- Seven nodes went through `leave` and `pause` in training. In a pause, two were killed, one left, one lost its store and one slept, and the export kept its hash each time. A rollback gave the snapshot's bytes.
  Two of this drill's checks failed after the rollback, and were wrong: two experts had moved for balance, which raises the epoch and keeps the step.
- Six folders of 1.0.0-rc.4 were upgraded: one early and back again, one early and left waiting, and then all. The model, the snapshot, the credit and the count of tokens were the same.
  Two nodes were then lost, every part trained on, and a rollback to the old snapshot was exact.
- Seven nodes with personal invites were upgraded one at a time, with no pause. No export fell below an earlier one, and no order was needed.
- A wrong invite was replaced on the page while its run was down. All 37 files of copies and text were in `earlier-1`, which ran as a node and exported. `join` refused a folder that was needed, and left it as it was.

**The guides,** on middle. `init --stream` read parquet, JSONL and gzip from a local server, and lists with a byte order mark, CRLF or UTF-16. It named a missing shard, a wrong column and a server
without ranges. A member said so while the source was away, and trained 4 s after it was back. The grids that [growing](../docs/guides/growing.md) refuses were refused, and a grown run began at
2.2695 bits against its export's 2.2694. The public page showed names as plain text.

## What was found

| find | in 1.0.0-rc.4 | on last |
| --- | --- | --- |
| The link's test ignored a monthly cap. With 1 GB, a newcomer spent 53 MB, and rested for 15 hours. With 50 MB it spent the month at once, and once 50.5 MB. | no: 6.7 MB | mended: 6.7 MB |
| `monitor --html .` took a folder with the organiser's keys in a subfolder, and the guide says to serve that folder. | no such option | mended: refused |
| A trainer on 4 Mbps inherited two experts, at a leave and at a failover. Their work was unsaved for 105 and 88 s, and the lab still said that all held. | worst wait 41 s | no such member hosted, in one run; nor did that one on early |
| The page of promises gave a residual 16 versions. | true then | mended |
| If all members leave just after `order pause`, 2 to 18 of 45 parts lose their last one to three steps. Each node that we saw lose any said so. | the same, in three tries each | not tried |
| A paused swarm that stops together takes 2 s, but took up to 48 s once, when one member had left two minutes before. The guide says a few seconds. | always slow | not tried |
| While a node waits for the swarm to upgrade, `doctor` says to ask for another invite, which can't help. | no such wait | not tried |

## Not covered

More than ten nodes, several councils, routers, liars, graphics cards, words, `loom`'s sizes and `hf://` sources. Under these caps hosts were bound by their processors, so shares by link were little tried.
A residual's age is what its trainer records: nothing here looks inside a push. The upgrade and the wrong invite were not tried again after the early build, and later commits changed how an invite is replaced.
