# Saves

**The problem.** The main number is measured on the *saved* model, so every second between a step and its save is added to it. But 1,000 nodes
share one disk in the lab, and a full-size node's checkpoints share a 10 Mbps uplink with its training.

## How often

[A square-root rule](saves-as-deltas.md) has since replaced these limits.

We began with 10 s for everything, expecting runs of minutes. A study of the model then showed `tiny` passing its target after about 30 s, with
saves every 12 s instead of 6 costing 3 s of that. A part learns fastest when it is young, so the interval now follows its age: back to back at
first (a save takes 2 to 3 s), a tenth of its age after that, and 10 s at most. Two limits sit on top: 3% of the uplink (8% while young), and 85 s of unsaved work.

At 1,000 real nodes that made saves 35 to 51% of all bytes, on a machine that was short of CPU: 4,096 experts that were seldom called were each saved every few seconds. So a third
limit was added after the table below was measured: saving may cost a node half of what serving does, unless that would stretch the interval past a third of the part's age, or 20 s.

| case (virtual time, home links) | unsaved age | saves, KB/s a node |
| --- | --- | --- |
| 64 nodes, 8 parts of 8 KB each | p50 8.2 s, max 12.3 s | 21 |
| 50 nodes, 82 such parts each | p50 16.4 s, max 21.8 s | 140 |

One part of 3 MB on 10 Mbps stays under 100 s unsaved with under 15% of the uplink; a story in `copies.rs` holds it to that.

## Few syncs

A file for each copy is the simplest store, and at 4,096 parts, 4 copies and 10 s it is 1,600 files synced a second. An embedded database would
batch them, but wants a real file where we have a simulated disk. We only reasoned about both. What we built is a file for each *bundle*: all that one owner
sends one holder in a round. That is 400 a second. Its parts are in its name, so a reader opens two files and not all. A file goes when its last copy does.

The leader likewise puts half a second of commits in one entry, so a voter syncs twice a second however many members save.

## Who may drop a copy

Letting the owner say "version 40 is saved, drop the rest" is quick, and lets any member destroy any part. Letting only the council say so
is safe, and leaves three or four dead checkpoints a part between audits. We use both, narrowly: a sender may withdraw only what it sent itself, and the council's
word goes through its log, so a deposed leader can't give it.

Two things that we got wrong:

- We named copies by version. But a checkpoint holds more than weights (the gate's bias moves without a step), so one version can have two sets of bytes.
  Copies are named by digest, and an owner numbers its saves.
- A story in which all four holders lose their disks, one of them only a minute's worth, resumed from the *initial* weights. The stale holder had been told that a newer version was safely on three
  others, who had not yet owned up, and dropped the last copy there was. A node now drops nothing in its first 30 s, and only live holders count.

## Repair is just another save

Copying from holder to holder would send one checkpoint where saving again sends three. But a part that steps is about to be saved anyway, and a second path
would be one that seldom runs. So a part that is short of copies is simply saved again. The cost falls on parts that have stopped stepping, and a part with no owner is not repaired.

## In the scenarios

One run each, during development; `docs/performance.md` has the final ones. The simulated runs had 8% of nodes training, so their parts were quiet.

| scenario | unsaved age p99 | failover p99 | back to 3 copies p99 | saves' share of bytes |
| --- | --- | --- | --- | --- |
| `split`, real processes | 13.7 s | 34 s (the power cut, restarts included) | 22 s | 5% |
| `home`, simulated, 330 s | 22.8 s | 12.6 s | 13.6 s | 24% |
| `routers`, simulated | 30.7 s | 27.5 s | 9.6 s | 19% |
| `full-size`, real processes, 160 s | 93.6 s | | | 15% |

In `full-size` the saved model at first trailed the live one by 50 s, so a large part's first saves may now take 30% of the uplink. Our first setting for that broke the
15% story above. We made the saves space out faster, and dropped the one at a part's very first step, which saved nothing worth having.
