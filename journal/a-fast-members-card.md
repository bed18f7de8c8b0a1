# A fast member's card

**Finding.** In `gaming-stand-in` a member with fibre and a card makes **280 to 370 useful tokens/s, against an aim of 2,000,** and that did not rise.
Its hosts hold it there, and just above them is the bound on its influence, which is a promise. Where hosts have room and its fellows are as fast, it now makes **1,900,** which is nearly all that its card can do.

**Decision.** A step that waits keeps only its stages' inputs on the card, and computes them again on its way back. A card holds gradients between pushes, as the processor does.
Each kernel's first run is dry. Hosts give a card a group's forward calls as one job, and no backward calls. The bound on influence stays, and so does routing on the processor.

**None of this has run on a real card.** The arithmetic and the checks ran on Mesa's software driver, on a machine with twice as much work as cores.

## What spaces such a member's steps

The stand-in, on the recorded costs of 8.9 ms a token. Its card makes 2,190 tokens/s, a tenth of [the H200's](on-a-real-card.md) from before kernels ran twice and stages again, so it stands for a better card than it did.
Each row is one run of seed 1, of 240 or 300 s, read from 60 s on. The later build also has other changes to pushes and placement.

| `gaming-stand-in` | all members | those on fibre | what spaced their steps | pushes, of all bytes |
| --- | --- | --- | --- | --- |
| K = 8, before | 226 | 319 | for four of the five: hosts' processors 83%, their links 8%, influence 6% | 12.7% |
| K = 8, after | 228 | 276 | for four of the five: hosts' processors 89%, their links 8% | 8.9% |
| K = 16, before | 215 | 388 | influence 44%, hosts' links 34%, their processors 16% | 11.1% |
| K = 16, after | 235 | 367 | hosts' links 48%, influence 37%, their processors 6% | 7.9% |

Smaller pushes let home links train a little more, and hosts share their room evenly, so those on fibre lost what the others gained. At K = 8 the fifth of them made 130, since hosting filled its cores. Differences of under a tenth are noise.

**2,000 is out of reach there, twice over.** Forty such members would make 80,000 tokens/s, and hosts of three cores carry about 46,000 as they are placed.
And experts count nobody for more than three times the median trainer, whose home link allows about 250. So even with endless hosts the limit is about 750.

**Not chosen: letting only the fibre members train.** That would raise the median, and spare the others the trunk's deltas. But they are a fifth of the members, so a hostile fifth could set the median.

To find the member's own limits, we gave every node fibre and let three of thirteen train (K = 16, from 60 to 180 s).

| tokens/s a trainer | before | after | what binds now |
| --- | --- | --- | --- |
| hosts have three cores | 1,300 | 1,730 | hosts' processors |
| all have sixteen | 1,720, in steps of 13 s | 1,920, in steps of 9.8 s | the card |

- **The processor's rule held a card back.** It allowed 0.3 steps computing for each core, so the card of a node with three cores was idle for two fifths of the time. A card now has three.
- **A card pushed at every step,** which was 14% of the bytes. Holding gradients for half a step's time makes that 4%. It also saves most steps their 177 round trips for compression.
  A held gradient fades by 3% for each one that follows it, so at ten to a push they count for 87%. We did not measure what that costs in learning.
- **The stand-in made every job wait for the card,** even those that only read a round's answers. That was mended with the rest, so the gains by themselves are not known.

## Memory, which the stand-in leaves out

A step waits ten seconds for its rounds, so 2,000 tokens/s need twenty in flight. The usual limits of 4,000 MB allowed two or three, or about 250 tokens/s. These figures are counted, and not timed.

| for `loom` | before | now |
| --- | --- | --- |
| the card's memory for one step; for each further one, MB | 2,100; 900 | 1,490; 28 |
| the computer's memory for a step on the card, MB | about 620 | 42 |
| steps in flight under the usual limits, beside a group of experts | 2 | over 20 |

A step of the whole `loom` allocated at most 585 MB, and 1,127 with its pushes. It is counted without a card, since buffers are allocated before anything runs.

- **Computing a stage again** adds about a quarter to the card's arithmetic, and 18% to its dispatches. We do it always, and not only when memory is short, since no member's card is near full use.
- **Steps on a card are sized as on a processor.** They had grown to two or three sequences, for which the computer seldom had the memory, and a step that was cut short still waited for the whole one's spacing.
- **Only changed shards are sent.** A matrix went again whenever one of its shards had changed, which was up to 140 MB a step. The card now keeps about two copies, for steps that go forward and for those that come back.

## The trunk's speed

The aim was half of eager PyTorch, or 26,000 tokens/s on the H200, by moving routing and the rows' codecs to the card. `card-speed loom --thin` measured one step of one sequence, with groups and quantized rows.

| | before | with dry runs | and computing stages again |
| --- | --- | --- | --- |
| dispatches | 3,274 | 1,652 | 1,948 |
| round trips; bytes each way, a token | 13; 8,800 | the same | the same |
| the step's own thread, µs a token | 50 | 60 | 47 to 66 |

The thread's times differ only by the machine's load. Its profile is flat: about a seventh is routing, a seventh the codecs, and the rest sums, dots and copies.

**We left that work on the processor.** A step is 0.75 TFLOP, each kernel runs twice, and our products make 22 to 44 TFLOP/s on the H200. So with a free thread it would make 15,000 to 30,000 tokens/s in products alone,
and a fifth less with stages computed again. Half of PyTorch needs tensor cores, whose 16 bits would fail the comparison with the processor, or weaker checks.
And the thread takes a tenth of a core at 2,000 tokens/s, and a fiftieth at the rate that members get. Moving it would write the search, the codecs and the defences on sums a second time.

**Dry runs.** A kernel took a copy of its output, two runs, a seal, and an audit of each input. Now its first run writes nothing, and moves the output's seal by what it would change.
A slip stays as a difference between a buffer and its seal, whatever later kernels write there. So each buffer is audited once before a read, or before an upload replaces it.
The one fault that this can miss and the old way might not is a bit that flips, and flips back by itself before the audit, which now comes up to a stage later.

## Experts

On the H200 one expert's call took 0.9 ms however small, against 0.4 on a core today. Its second product had only four workgroups, so the pipes were probably not the only cause, as we had thought.
The rule also compared the card with the processor's 16-bit kernel, where hosts use the quicker 8-bit one, so it could choose a card that lost.

- **A group's forward calls are now one job,** with one kernel over all the experts' 8-bit codes, one that sums, and one round trip. An expert takes 3.2 MB of the card, where it took 11.5.
- **The rule is as before, against the right kernel:** each size of batch goes to the card only if it was the faster at its last check. One core takes 3 ms for sixteen experts of 8 rows, and 10 to 13 ms for 24 to 64 rows, on a processor with matrix units.
  The software driver takes 400 ms and more, and differs by 7e-7. **Whether a real card wins is not known.** Forward calls are under a third of the experts' time, which bounds the gain.
- **Backward calls are gone from the card.** They brought back 45 KB a row, and took the H200 1.2 ms at 8 rows and 3.0 at 64, before the processor summed them in floats. A core does all of it in 0.9 and 4.8 ms.
- **Muon's iterations stay under the rule.** They took the H200 17 to 21 ms, and a core here takes 10, so they will seldom be chosen.

**Not tried.** A host could keep only each row and its gradient, and have the card form the weights' gradient once for each optimizer step. That is a pure function, so a failed card would lose nothing, and it would take nearly all of a host's arithmetic.
It is what would lift hosts' processors, and so take such a member from 350 toward 750.
