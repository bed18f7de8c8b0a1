# One client took gigabytes, and one member stopped every save

**How it showed.** A thousand challenges of 49 bytes took a holder from 115 to 1,504 MB. One `StoreCopies` of 63 MB took a
node from 96 to 877 MB. Four pure clients of one member, sending 17 KB/s together, stopped every save, download and large
call, and nobody was accused.

**Causes.** The net charged a call for the bytes that its header named. Some handlers take far more than that, with no
limit on how many ran at once. The charge was kept for each key, for up to ten minutes, however little was sent.

**Fix.**

- Handlers that read a file or rebuild a checkpoint take turns (`net/src/turns.rs`), member by member: challenges,
  fetches, saves and the corpus's pieces. A holder asks the council before it rebuilds, so no turn waits for a peer.
  Owners' challenges queue with the saves, so that a crowd of readers can't get an honest holder blamed.
- A save's lists are bounded as they are decoded. Custody's other lists are charged at 16 times their size on the wire.
- Memory is charged to the member behind a key. That does nothing in an open run, so when the total is taken the net
  drops the transfers that would take longest to move what they hold, requests and replies alike. Nothing is dropped
  while there is room, so a slow link is refused no more than before.
- The downlink was divided equally among the connections with a long message open, so a hundred stalled ones left an
  honest save a hundredth of it. Now each member has one part, and a sender that uses next to none of its own has none.
- The uplink was shared among transfers, and any was refused if the backlog was long. Now a member has two long bulk
  replies sent at a time, and a reply that its caller takes at a trickle is no part of the backlog.
- QUIC was given slices of a long reply, each of which kept all of it in memory. It is given copies.

**Not built.** Charging bytes as they arrive: one byte at a high offset would take the same room, and it does nothing about
replies that nobody reads.

**Tests.** `node/tests/peers/memory.rs`, with personal invites and with an open one. On real processes again, 5,000
challenges from five keys took the holder from 170 to 204 MB, where they had taken it to 3,797. The list of empty offers
took a node from 94 to 119 MB. The stalled uploads left all ten calls, the save and the download working.

**Cost.** A holder's rebuilding no longer overlaps its question to the council. A member and its pure clients share 48 MB.
Each byte of a long reply is copied once more.

**What is left.** A handler that is running can't be dropped. So in an open run, some thousands of calls a second that
each waited for a council could still take the total, and what QUIC keeps was not charged. [Both are mended](waiting-handlers.md).

**Tried against it.** Two ways to take a node's link for next to nothing worked, and are mended:
[callers that lose their replies](lossy-callers.md), and requests that never come, which are in the same entry.
