# Undoing a mix

**Decision.** The mix of sources is an order, `Order::Mix`, which `order mix`, `add-data` and `rollback` all give. Before it
changes, the orders note the old mix for each snapshot that has no note yet. A rollback gives its snapshot's.

## The problem

A rollback restored the weights and the rate, but text that had been added since stayed in training, and its weight could
not be lowered. We took a snapshot, added random digits at 99 times the weight of the real text, and rolled back. Three nodes trained a
very small model on a busy machine, once for each build. The figures are held-out bits a byte.

| | after 60 s | 60 s after `add-data` | 75 s after the rollback |
| --- | --- | --- | --- |
| 1.0.0-rc.2 | 2.63 | 3.57 | **3.65** |
| now | 2.66 | 3.64 | **2.58** |

## Options

The last two were built.

| option | why not |
| --- | --- |
| Go back to the earlier manifest | Members keep only the newest, so the older one may be gone. They would drop the added text, which a rollback to a later snapshot needs. |
| A new manifest for each mix | It must spread from the organiser's node, and until then members train on the old one. |
| The mix in the snapshot's header, beside the rate | It needs no date. But every council would have to second it, and the snapshots that exist don't have it. |
| The last 256 changes, each with a date (commit "Add order mix, and restore the mix with a rollback") | It restored a wrong mix in three ways, below. |
| **A note for each snapshot** | It spreads in seconds, works with any snapshot, and compares no dates. |

## Details that matter

- A mix is a factor for each source's weight in the manifest. So the mix from before any order is all ones, and a
  rollback can work it out though no manifest can be had.
- An addition zeroes its places in every note. The factors alone would not do: if added
  text is lost before it spreads, the next addition takes its place in the list.
- A note lasts while its snapshot is listed, so the orders grow with the snapshots and not with the changes.
- A note may also be for all ids before a date. That covers what nobody could list: if a council doesn't answer, and
  snapshots that a council may yet inherit from before its founding.
- The mix is ordered before the rollback, and before the manifest that it is for. If the command dies in between, the
  worst is that the old weights train on the good text.
- Earlier releases left no note. The stamp of their last `add-data` dates that one, and the manifests in the organiser's
  folder date the others. A copy of the folder shows itself by dates that are later than the stamp.

**A wrong turn.** `add-data` first gave its mix as it gives any order, which reports that a few members who are cut off
have taken it. It would then have said so, and stopped before it had named the text.

## Why dates lost

A second reader rolled three real nodes back to a snapshot from before bad text was added at 90%. This is the share that
the added text then had.

| | dated changes | notes |
| --- | --- | --- |
| The clocks were two hours ahead at the snapshot, and were then put right | 90% | 0 |
| 260 changes of the mix since | 99.6%, with a warning | 0 |
| 1.0.0-rc.2 had added two texts, of which the first had 50% | 50% | 0 |

A node that was off during the rollback still came back with the old mix. It asked for orders as it started, when it had
no peers, and next after 20 s, so it trained through a pause too. One that trains now asks as soon as it has a peer.

## Limits

A snapshot that begins in the second or so between the listing and the order has the new mix. Two snapshots with one id
share a note. Where a note is by date, a calendar that goes back can still mislead it. The command prints the mix if it changes it.
