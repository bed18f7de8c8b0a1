# Following the guides

**The problem.** The tests of the commands were written by those who knew what to type, and when. So at `494bc1c` we took a fresh
clone and typed what the README and the three guides say, in their order, with five nodes on loopback. Everything that the guides promise of a
healthy swarm worked. What was rough came after a node had stopped, or after a wait.

| what we saw | why | now |
| --- | --- | --- |
| After the organiser's `leave`, `export` and `order` failed in 16 s, with three members running. | They fell back on the invite that the node had joined with, which led only to the organiser. | They also try the members that the node last knew, and so does `doctor`. |
| `members` listed 458 of 541 parts. | Cards are gathered only while somebody looks, and it waited only for members who had *never* been asked. The figures were those of the last look, however old. | It waits for fresh cards, and says so if some are not. |
| A banned node took 61 s to leave. | It waited for heirs who would not talk to it. | It goes at once. |
| On a machine that had never joined, `doctor` blamed the firewall. | It could not tell never having tried from never having got in. | It says to run `join`. |

For the first, the node could have written a fresh invite as it left. But a node that crashes writes nothing, and its address book is on disk already.

**Left as it is.** The page shows the last look's figures for its first moments. A member of a swarm too small to take over its work waits
up to a minute to leave. Only its own terminal said that the handover was incomplete; since [a bug there](bugs-from-the-simulator.md#a-node-that-said-it-had-handed-over-and-hadnt), `leave` says so too.

## Dead code

The compiler doesn't report a `pub` item that no crate uses, and a search by name found none, since the unused ones had names like `orders` and `reset`.
Marking every `pub` function, constant, field and variant `#[deprecated]` in a copy, and listing those that drew no warning, found four functions.
