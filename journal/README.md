# Journal

The journal says why Hivemesh is built as it is. Each entry begins with one decision and its numbers, and goes on to the problem, the
options that lost, and our failures and wrong guesses. A design that lost is no longer in the tree, so its entry names
the commit that has it. An entry describes the code of its time; [the manual](../README.md#read-on) says what is so now.

This page lists the key decisions. [all.md](all.md) lists every entry, with the benchmarks and the checks of each release, and
[bugs/](bugs/README.md) has the story of each bug.

## Read these first

1. [Where the time goes](where-the-time-goes.md): at full size machines mostly waited, and only a quarter of the bytes taught the model.
2. [Groups of experts](groups-of-experts.md): the change to the model that cut most of its traffic to experts.
3. [Muon on whitened inputs](whitened-muon.md): learning from gradients that come seconds late.
4. [Exact deltas](exact-deltas.md): keeping a trunk of 135M weights fresh over home links.
5. [Witnesses](witnesses.md): one history, although disks go back in time and voters vanish.
6. [No timer gives up a save](waiting-for-holders.md): our worst bug, which 130,000 simulator seeds had missed.
7. [The final runs of 1.0.0-rc.5](the-final-runs.md): 12B weights on 200 and on 4,000 members, beside the hardware's limit.

## Key decisions

### The model, and how it learns

- [The stock architecture](stock-architecture.md): train a model that `transformers` and llama.cpp can load.
- [Rounds](rounds.md): several layers call their experts together, to save round trips.
- [Staying with calls](staying-with-calls.md): why trainers hold no copies of the experts.
- [What compression costs](what-to-compress.md): activations at 1 to 4 bits, and gradients at a low rank.
- [The quick study](the-quick-study.md): how much learning each delay and each compression costs.
- [The recipe at width](the-recipe-at-width.md): the optimizer's settings for a wide model.
- [Balancing](balancing.md): a routing bias keeps the experts' loads even.

### Training over slow links

- [One rate](one-rate.md): hosts say what they can take, and nobody waits for a late host.
- [Sums for groups](sums-for-groups.md): a token's activations go to a group of experts once, and one sum comes back.
- [Trunk exchange](trunk-exchange.md): trainers push gradients, which beat top-k and local steps.
- [Trees for the trunk](trees-for-the-trunk.md): signed updates reach trainers through other trainers.
- [Products in 8-bit integers](eight-bit-products.md): the arithmetic, beside the roofline of each instruction set.
- [The trunk on a graphics card](gpu.md): our own shaders, in a process that may crash.

### Who owns what

- [Councils](councils.md): Raft at round trips of a second, and how many Raft groups to have.
- [Rejoining](rejoining.md): voters that come back with stale or empty disks.
- [Roles by capacity](roles-by-capacity.md): members test their links, and those with the narrowest only train.
- [Heirs are holders](heirs-are-holders.md): the next owner already has a copy, so a failover moves no checkpoint.
- [Mass departures](mass-departures.md): what happens when many members leave at once.

### Saving the model

- [Saves](saves.md): deltas, and a square-root rule for when to save.
- [Steady saves](steady-saves.md): large experts take turns.
- [A chain of holders](a-chain-of-holders.md): the owner uploads each delta only once.
- [Snapshots](snapshots.md): older states of the model, and a rollback that happens exactly once.
- [Formats and upgrades](formats-and-upgrades.md): how stored data stays readable.

### Members who lie

- [One person, one key](one-person-one-key.md): personal invites, against Sybil attacks.
- [No shared secret](no-shared-secret.md): Raft with a leader that is not believed.
- [Bounded influence](bounded-influence.md): reversed gradients, and hosts that answer with noise.
- [Checking owners and holders](checking-owners.md): bounds on saves, spot checks and challenges.

### The network

- [Transport](transport.md): one engine over QUIC's state machines, for thousands of idle connections.
- [The pacer](pacer.md): finding the rate of a link that nobody tells us about.
- [Lost packets](tail-loss.md): one parity packet against a 3 s deadline.
- [NAT](nat.md): hole punching and relays with no server.
- [Finding experts](finding-experts.md): keeping every trainer's view of the DHT fresh, cheaply.

### Volunteers and organisers

- [Planning a run](planning-a-run.md): the forecast, and the comparison with one graphics card.
- [Sharing the corpus](corpus-sharing.md): the text outlives the organiser's machine.
- [Backing off](backing-off.md): the household's games, calls and downloads come first.
- [Python](python.md): a thin layer over the Rust client, timed against hivemind.

### How we test

- [The simulator](simulator.md): the real node code on virtual time.
- [The history and its checker](history-checker.md): what is recorded, and how the promises are judged.
- [The outside check](outside-check.md): a black-box checker, and every run that it failed.
- [Void runs](void-runs.md): telling a slow lab from a slow swarm.
- [The hollow loom](the-hollow-loom.md): 200 real peers without the arithmetic, and how far to trust them.

## How to read an entry

[The glossary](../docs/reference/glossary.md) has our few words, and [former names](former-names.md) has those of old commits. A
loss is held-out bits per byte, on the gcide dictionary unless another text is named. "Promise 1" to "promise 5" are
[those of the README](../README.md#what-it-promises). `tiny` is the small model and `loom` the full-size one.

| figures come from | which is |
| --- | --- |
| the study | the real model and optimizer in one thread, with a swarm's delays and no network |
| virtual time, the testbed or the simulator | the real node code in one process, where a seed replays exactly |
| the lab, or "real processes" | one process for each node, behind emulated home links; a run is *void* if the lab itself fell behind |
| the outside check | a black-box test that shares no code with the lab |
| the stand-in | the simulator with a toy that is padded to `loom`'s bytes and job times |
| the hollow model | the lab with all of `loom`'s peers, messages and bytes, whose arithmetic is only charged |
| the forecast | a model of the code's rules in Python, which the stand-in replaced |

| [scenario](../scenarios) | is |
| --- | --- |
| `home` | 64 nodes train `tiny` on home links, and six crash |
| `full-size`, `deep` | `loom`'s experts with 2 layers, and with all 16 |
| `modest`, `thousand` | hundreds of nodes with very little CPU, and 1,000 nodes |
| `hot`, `routers`, `split`, `night`, `hostile` | a storm of calls; NAT; partitions and power cuts; long absences; members who lie |
