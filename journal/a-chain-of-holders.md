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
- **A holder with several sources hedged** when it was slow itself, and fetched the base twice. It is given one, [unless only two copies are left](a-slow-holder.md#repair-from-the-last-two-copies).
- **One slow newcomer held up a commit for 29 s,** though another had fetched the same bases in 9. A save now waits longer for a base only if none of its three copies needed one.
- **A nearly full holder refused the same two parts for good.** It takes the first that come, and their chains always began elsewhere. A batch with a refused part is sent directly, oldest first.

A second reader found two more. An owner could call its deltas empty, and so have a holder fetch any number at once. And it could have a delta served in place of the last save, by giving it that digest.
Each fetch now counts for 1 MB at least, within a share for each owner, and a holder checks the digest before it keeps a delta for the next.

## Left to do

[Lanes](lanes-for-saves.md) have since mended the first of these, and shortened the chain to two hops.

The stories of two dying holders and of a collapsing link have few parts, which are sent directly. With many parts both fail, and are `known_bug_` tests. Neither variant was run on the earlier code.

- **Ordinary saves still wait for urgent repairs,** since an owner has one batch under way in each council. When two holders die, the batch gives way after 5 s, though finishing it would repair its parts too.
- **A link that falls from 37 to 0.3 Mbps** while transfers are under way took 33 s to learn its rate, and its member is taken for dead after 27. A holder can't break off the replies that it has begun.
  It depends on the moment: of nine seeds, three dropped steps at one of four moments, three at none, and three runs were not finished.
  An owner that survives is slow, but not stuck. While its peers seemed silent, a dozen parts failed in five seconds, and each then took 27 to 45 s without its chain, where it takes 12 with it.
  So on a collapsed link a part now keeps its chain after one failure. The last part then left 50 to 260 s sooner, on seven seeds. On an eighth, two were still left after 900 s.

A group that is handed over takes no gradients until all its deltas have arrived.
