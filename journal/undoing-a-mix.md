# Undoing a mix

**Decision.** The mix of sources is an order, `Order::Mix`, and the orders keep its last 256 changes, each with a date.
`order mix`, `add-data` and `rollback` all give that one order. A rollback gives the mix that held at its snapshot's id.

## The problem

A rollback restored the weights and the rate, but text that had been added since stayed in training, and its weight could
not be lowered. We took a snapshot, added random digits at 99 times the weight of the real text, and rolled back. Three nodes trained a
very small model on a busy machine, once for each build. The figures are held-out bits a byte.

| | after 60 s | 60 s after `add-data` | 75 s after the rollback |
| --- | --- | --- | --- |
| 1.0.0-rc.2 | 2.63 | 3.57 | **3.65** |
| now | 2.66 | 3.64 | **2.58** |

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Go back to the earlier manifest | Members keep only the newest, so the older one may be gone. They would drop the added text, which a rollback to a later snapshot needs. |
| A new manifest for each mix | It must spread from the organiser's node, and until then members train on the old one. |
| The mix in the snapshot's header, beside the rate | It needs no date. But every council would have to second it, and the snapshots that exist don't have it. |
| **Dated orders** | They spread in seconds, and work with any snapshot. |

## Details that matter

- A mix is a factor for each source's weight in the manifest. So the mix from before any order is all ones, and a
  rollback can work it out though no manifest can be had.
- A change notes the first source that it adds, and a rollback zeroes all from there. The factors alone would not do: if added
  text is lost before it spreads, the next addition takes its place in the list.
- The date is the councils', as a snapshot's id is, and is later than every snapshot that exists. Otherwise `order snapshot`
  and `add-data` in the same second could be taken in the wrong order.
- The mix is ordered before the rollback, and before the manifest that it is for. If the command dies in between, the
  worst is that the old weights train on the good text.
- Earlier releases left no dated change. The stamp of their last `add-data` stands in for one. With a run that each of
  the two had founded and added bad text to, a rollback took that text from 90% to 0.

**A wrong turn.** `add-data` first gave its mix as it gives any order, which reports that a few members who are cut off
have taken it. It would then have said so, and stopped before it had named the text.

## Limits

If the swarm's date goes back between a snapshot and a change, the rollback restores the wrong mix; it prints what it
chose. A snapshot that a council takes late has the mix of the time at which it was due.
