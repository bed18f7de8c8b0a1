# How trainers share the trunk

This is the first round's design. [Exact deltas](exact-deltas.md) has what replaced its periods and formats.

**The problem.** Every trainer needs the whole trunk, and all must improve the same one. `tiny`'s can be exchanged at every step. `loom`'s
takes a home link minutes, so whatever we choose must also work when it is rare.

We built three ways into the [study](optimizer.md); `2da00e9` has them all. Each sends 4-bit numbers with error feedback, and pulls 8-bit weights.

- **Pushed gradients.** A trainer sums its gradients, and the shard's owner runs the optimizer.
- **The top 3%** of the same gradient. The rest waits for a later push.
- **Local steps.** A trainer runs the optimizer on its own copy and pushes the change. The owner adds the trainers' mean change, times an outer rate.

`tiny`, 12 trainers of 256 tokens a 3 s step, 120 experts, 240 s; one run each.

| | every step: seconds to 2.75 | end | every 30 s: seconds to 2.75 | end |
| --- | --- | --- | --- | --- |
| pushed gradients | **79** | **2.520** | 158 | 2.638 |
| top 3% | 100 | 2.569 | never | 3.142 |
| local steps, outer rate 1 | 130 | 2.641 | **129** | 2.629 |
| local steps, outer rate 3 and 2 | 91 | 2.555 | 130 | **2.595** |

**We kept pushed gradients.** They win when exchange is frequent, and lose little when it is rare, because the experts go on learning at
every step. Local steps are somewhat better there, and we say so: for `loom` they may be the better design. But they need an optimizer on
every trainer (a further 1.6 GB for `loom`), an outer rate that depends on the number of trainers, and they leave the owner no way to tell a broken
trainer's change from a bold one. The top 3% saves only the push, which is already the smaller half, and fell apart with delay, as it had in our first toy.

**Shards** are runs of whole rows of one matrix, which is all that the optimizer needs. `tiny` has 29, of up to 4,096 weights. Every trainer
calls on every shard's owner, so a larger grid, which means a larger swarm, cuts the trunk finer, down to 1,024 weights. No shard has more than
131,072, a tenth of a second of a slow link.
