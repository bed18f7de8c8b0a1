# Keeping a deadline with little processor

**The problem.** A whole `thousand` (`e3888de`, seed 501) had the machine to itself and was not void, yet 2 of its 1,734,250 recorded calls broke the 3 s deadline, at 3.02 and 3.10 s.
Both came some 20 s after 100 nodes crashed, when the nodes wanted 28 of the 32 cores. A call gives up after 2.6 s, so each trainer had taken over 0.4 s to notice. A volunteer who starts a game is in the same place.

**How we knew why.** The two trainers used about an eighth of a core, and still stalled for up to 0.96 s. Nodes that only host never stalled for more than 60 ms. In an overloaded run with clocks around each turn of the network's thread,
93% of the stalled time was spent waiting for a core, and no stall had more than 64 ms of work in it. So a stall is a turn's work times the overload, and a deadline is seen only between turns. About half of that time
was in the client's reading of its directory (15 to 20 ms for 4,096 experts), and half in the net's turns of up to 1,024 packets.

## Options

Each ran beside the old code, on cores of its own, with the cores swapped from seed to seed. The runs are `thousand` for 70 or 90 s with 320 to 500 nodes on 10 or 12 cores, a tenth of them killed at 30 s, and a tenth of the experts recorded.
They are overloaded on purpose, and all are void. A cell has one figure for each seed; [every run](../docs/results/starved-alternating.jsonl) is kept.

| | seeds | late calls | the old code's | slowest call, s | the old code's | tokens ÷ the old code's |
| --- | --- | --- | --- | --- | --- | --- |
| The directory in short turns (`e0916a7`) | 522 to 527 | 1,168; 392; 109; 131; 305; 113 | 1,827; 359; 392; 85; 185; 365 | 3.6 to 5.0 | 3.8 to 5.3 | 0.92 to 1.11 |
| and the net's turn ends after 100 ms (`443d7f8`) | 525 to 527 | 209; 149; 1,167 | 85; 185; 365 | 3.4 to 3.7 | 4.2 to 4.4 | 0.94 to 1.07 |
| Both give way after a millisecond of work (`793239c`) | 521 to 524, 528 to 530 | 386; 727; 280; 7; 37; 2; 45 | 479; 1,827; 359; 392; 157; 176; 69 | 3.1 to 3.8 | 3.8 to 5.3 | 0.88 to 1.03 |
| **and the net sends after each short turn** (`d5b0a46`) | 528 to 530 | 2; 3; 5 | 157; 176; 69 | 3.2 to 3.3 | 4.1 to 5.2 | 0.97 to 1.09 |

We kept the last. The net reads 64 packets, sends what follows from them, and lets the runtime's timers ring. Its *own* timers, which repeat questions, still wait until the socket is empty or 1,024 packets have been read, which is what
[the roll call](the-roll-call.md) had needed. That entry's mistake was to let one number do both jobs.

**The price.** In those three pairs 18 to 62% more calls timed out, and 3.9 to 5.8% of packets were read late, against 2.9 to 3.9%. We think that most of the extra timeouts are calls that used to be answered late, but didn't count them.
It also makes a crowded lab run a little likelier to be void. **It narrows the gap and doesn't close it:** every one of these runs still had a late call.

**Wrong guesses.** That halving the stalls, by mending the directory alone, would be enough: it made no difference that we could see. And that the net's short turns cost too many timeouts to keep (up to three times as many).
They did while a node that was behind sent nothing for 16 turns.

**A test changed with it.** The flood test now allows 512 packets, or 8 ms of its flood, before a deadline is seen, where it allowed 3,072, or 12 ms. The old net fails it, and a second reader found it stricter.

**Not built.** Giving up sooner than 2.6 s would not have covered a stall of 0.96 s, and full-size calls need the time. Raising the trainers' priority in the lab would mend the test and not the node.
