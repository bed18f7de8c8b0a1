# Messages for groups of experts

The datagrams were built, and lost: [rounds-of-datagrams.md](rounds-of-datagrams.md).

**Decision.** A row goes to a host once, and names the experts that it visits there. The answer is their weighted sum. A group of one is the
model without groups, so stored runs use the same path. [sums-for-groups.md](sums-for-groups.md) has the measurements.

**Below is the design as it was first written.** What was built differs in these ways:

| designed | built |
| --- | --- |
| Packets of 11 rows, as datagrams | One visit for each group, with its own ticket, in one message for each host on a stream. Parity, instalments and the notice in every reply stay. |
| A hash only when it is asked for | Each expert's version and hash, in every reply. |
| Shares of the weight | Shares whose squares add up to 1, so that sums of any number of experts are alike in size. |
| A large sum's experts are called alone at once | The sum is dropped, and they are called alone from the next step. |
| The gate's numbers from `(dy · W_out) · active`, scaled to agree | Half of `dx · x`, bounded and then shifted to agree. |
| No task or timer for a message | None for an expert. A message still has one of each. |

## The problem

Among 200 members, [23% of the bytes are rows that teach](where-the-time-goes.md), and 21% are parity, repeats, headers and acknowledgements. A message is a QUIC stream, so one
lost packet delays all of its rows by a round trip. Parity and repeated tails exist to hide that. A token's row also crosses the network 32 times, once for each expert, and a call
costs 0.7 ms of processor.

## What was measured

One visit, forward and back, in quinn alone: both ends in one thread, 1,000 connections, no socket and no loss. These are medians of three runs on a busy Xeon, by the thread's own clock. The runs
differed by under a tenth. The code is in the commit "Try an exchange of rows by streams and by datagrams, in quinn alone".

| rows in a visit: µs; packets; overhead | 8 | 32 | 96 |
| --- | --- | --- | --- |
| streams, without parity | 57; 8; 16.9% | 75; 14; 7.8% | 138; 32; 5.8% |
| datagrams | 46; 8; 16.7% | 68; 15; 9.0% | 131; 36; 7.6% |
| **datagrams, and acknowledgements ride on the next packet** | **32; 4; 10.7%** | **54; 11; 7.3%** | 120; 32; 7.0% |

**We had guessed that streams were the cost, and they aren't.** quinn takes 57 µs for two calls that cost a node about 1,400. The rest is ours and the system's: tasks, timers, locks, a
wake-up for each message. Datagrams save no bytes either, until bare acknowledgements go. So the reasons for datagrams are these:

- a loss costs only its own rows, so parity and repeated tails can go, which are 11% of all bytes;
- a packet needs no state while it is read, so a round can be handled in one pass.

QUIC's own datagrams leave enough of the 100 µs that we want for an exchange, so we need no transport or cryptography of our own.

## The four packets

Sizes are for `loom` with groups of 16, and four experts in the mean row.

| packet | once in a packet | for each row | a row's bytes |
| --- | --- | --- | --- |
| **rows** | its call number; the group; the trainer's pace; the time that it has left | a bit for each of the group's experts; a byte for each chosen one's share of the weight; the input | 2 + 4 + 98 |
| **sums** | the call number; a ticket; the version of each expert that was used; what the host allows; when the rows arrived, and how long they were held | the weighted sum | 98 |
| **gradients** | the ticket | the sum's gradient | 66 |
| **input gradients** | the ticket; how much of it counted | the input's gradient; two bytes for each chosen expert | 34 + 8 |

A visit is then 310 bytes against 288, and a token has 8 visits against 32. That is 2,480 bytes a token against 9,216, or 3.7 times fewer.

- **A row carries shares, and the trainer keeps their total.** Weights are normalised over all eight experts, so if one visit is lost, the trainer can scale the other up.
- **A visit has from one to eight experts.** Stock programs rank a group by its two best scores, and then take the best eight among the chosen groups. A fixed four would not export.
- **The gate's gradient costs the host nothing.** For expert `e` it is `dy · y_e`, which equals `(dy · W_out) · active`, and a backward call has both factors already.
- **A ticket is a packet's, and is spent whole.** With a ticket for each row, two packets could put one call into two steps of an expert. The history has one call for each packet and expert.
  A packet of gradients holds as many whole tickets as fit.
- **A host answers a packet as soon as its batch has run.** It never waits for the rest of a visit.
- **A refusal is one packet,** which lists the call numbers. An oversized or misshapen packet gets one too.
- **Whatever is rare stays a call on a stream:** certificates, a group's biases, the count of tokens. A packet of sums says when the host's notice has changed, and the trainer then asks for it.
  The notice is 208 bytes of every reply today.
- **Rows too wide for a packet,** as with 32 bits from Python, go in the same form on a stream. Only the carrier differs.

## The promises

| promise | how it holds |
| --- | --- |
| versions | A packet of sums names each expert's epoch and step. The client checks those packet by packet, and drops one that is below what it has seen, as it drops an overtaken answer today. A hash is sent only when it is asked for. |
| deadline | A round has one timer, which fails all its open calls. The host refuses rows that it can't answer in the time that they have left. |
| at most once | A packet of gradients is sent again if no answer comes, with the same ticket. Rows going forward are never sent again: at a loss of 0.5% each way, 1% are lost. In the study a tenth cost 5% more tokens. |
| 32 versions | The ticket keeps each expert's version. If any is too old, the whole ticket is refused, so the outcome is the same for all of its calls. |

## Checking a sum

A host can hide one expert's noise in a sum, but the group is one host's, so the blame is the same.

- **Size.** The trainer compares a sum's size with its site's usual one, as it does an answer's today. If it is far too large, it calls the row's experts alone, with one bit set, to learn which save to fetch.
- **Spot checks** call one expert alone, which a host can tell from a step's rows. So they must recompute a real row instead, from the saves of its four or so experts. That is four times the
  bytes for each check.
- **The gate's numbers** must add up: the shares times those numbers is the sum's gradient times the sum, within the rounding. The trainer has both, and scales the numbers to agree.

## One pass

A trainer quantizes a round's rows straight into packets on a worker thread, and hands the network one list, farthest host first. Answers are put into the round's table as they are read, and wake its task only when the round
is over. A host appends arriving rows to their group's queue, and one job runs the queue. Neither end has a task, a timer or a reservation for a message.

An acknowledgement waits for the next packet to that peer, and a bare one is sent only after a second. The estimate of the uplink then can't use the round trip. It uses the time of arrival in each answer, less
the time of sending. That is a one-way delay, plus an offset that its minimum removes. It leaves out our downlink's queue and the peer's delay, which are [what still misleads the estimate](bugs/estimates-past-the-link.md).

This deletes parity for calls, their repeated tails, the reservations' AIMD, the delays for near hosts, the instalments, and two of the three groupings of rows by host.

## The trunk's messages

- **A delta is signed once by its owner,** with its parent's hash and its own, so anyone can pass it on. A shard publishes one in a turnaround, and they travel down trees of fan-out 16. A pull is then only for repair.
- **A push needs no ticket,** since no pull comes before it. It names its trainer's counter, the version that it was computed from and the oldest that its residual holds. The owner takes each
  counter once in an epoch.
- **A sum of pushes lists the pushes in it,** so the owner applies each at most once, and judges staleness by the oldest.

## What will bind next

For 250 useful tokens/s a member among 200, on the mean narrower direction of 2.92 MB/s and three cores:

| | MB/s each way | cores |
| --- | --- | --- |
| rows, with a tenth for overhead; the trunk's and the experts' arithmetic, at 8.9 ms a token | 0.68 | 2.2 |
| pushes, at today's 4 MB for each step of 1,024 tokens | **1.0** | |
| deltas and saves; the optimizers | 0.75 | 0.26 |
| messages and the rest, as today | | 0.43 |
| **in all** | **2.4** | **2.9** |

1. **Pushes become the largest stream,** so steps must grow to 2,048 or 3,072 tokens, or pushes be summed.
2. **The processor binds before the link.** So groups must come with cheaper arithmetic. Keeping weights packed is not the way. As 16-bit numbers in two layouts, they are four times the
   memory, and twice the bytes that a small call reads, which already take as long as its products. Batches are: at this rate an expert gets 400 rows a second each way. A row
   costs 167 µs in calls of 8, and 125 in calls of 16, which gather in 40 ms. Below that needs 8-bit activations, which have to be tried in the study first.
3. **Groups of 16 are coarse.** There are 256, so each of 120 hosts has two or three, which differ by half. Groups of 8 would even that out.

## Designs that we rejected, by argument

| design | why not |
| --- | --- |
| Keep streams, and only remove our own tasks | It would gain most of the processor time. But parity stays, or 7% of messages of 14 packets are a round trip late. |
| An erasure code across a round | A round's packets go to different hosts, and none of them could decode it. |
| Our own encrypted UDP, with keys from QUIC's handshake | It saves a few bytes and some of those 32 µs, and is a second transport to secure. |
| One version for a whole group | Experts keep their own saves and versions, and can be called alone. |
| A second hop, in which one host passes rows on to the token's other group | The row crosses the same slow links as often, and the round takes half as long again. |
