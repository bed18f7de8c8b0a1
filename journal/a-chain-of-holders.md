# A chain of holders

**Decision.** The owner sends a large delta to one holder, and tells each next one from whom to fetch it. A new holder fetches the base from another holder.
In a story with 32 experts on one host, the owner sends under 1.4 deltas for each save, where it sent three. In the stand-in, where every member is an owner too, the chain by itself took the experts' unsaved age
[from 310 to 260 s](steady-saves.md#measured), in one run.

## The options

| | |
| --- | --- |
| Each holder pushes the delta on, and the receipts come back along the chain. | Not built. The owner would have to sign the bytes, deadlines would nest, and a holder could hide the next one's receipt. |
| All holders are asked at once, and wait for their sources. | Not built. It saves two round trips, but a holder must keep calls open for bytes that it knows nothing of. |
| **The owner asks each holder in turn, and names a digest and a source.** | Every holder still hears from the owner and answers it. So the checks, the receipts and the accusations are unchanged, and the fetch is the one that heirs use. |

A source that sends other bytes fails the digest. The owner can't tell that from a holder that only says so. It therefore blames neither, and sends the delta itself.

## What the stories found

- **A chain is slow for one part.** Its three hops wait for each other, and overlap only with other parts' chains. So a part that is alone in its batch is sent directly. It is alone only while the uplink keeps up.
- **Holders that lacked the base came last,** one after another, though they take longest. They are now outside the chain, and begin at once.
- **Bases were fetched from the founder of an import,** whose uplink the owners needed. A lone holder is not named.
- **A holder with several sources hedged** when it was slow itself, and fetched the base twice. It is given one.
- **One slow newcomer held up a commit for 29 s,** though another had fetched the same bases in 9. A save now waits longer for a base only if none of its three copies needed one.
- **A link that fell to 0.3 Mbps without warning lost its parts by failover** in one seed of four, while every save went along a chain. We suspect replies that were under way, which a holder can't break off,
  and did not trace it. That story's saves are now mostly direct, so it shows less than it seems to.

## Left to do

A repair no longer takes the owner's uplink, but ordinary saves still wait for urgent ones, since an owner has one batch under way in each council. A group that is handed over takes no gradients until all its deltas have arrived.
