# Large parts take turns to be saved

**Decision.** An owner saves its large parts one after another, from their first step on, and aims at a round of 60 s however many it has.
**We aimed at an unsaved age of 120 s on 450 KB/s a member, and the stand-in with 32 visits a token reaches neither.** The first saves come in
under half the time, and the age falls by a third. What binds then is the links' share for transfers.

## The problem

Among 200 real members, an expert's work waited 270 s for a save, and its first save came after 346 s. The saved loss was that far behind the served one.
An owner waited for an interval of up to 220 s, marked all its experts at once, and sent them in a burst. It took a first save for a whole checkpoint, so it waited longest at the start.

## The arithmetic

`loom` has 11.8 billion weights in experts. One bit of each, sent once, is 1.48 GB, or 7.4 MB for each of 200 members.

| KB/s a member, for a round of | 65 s | 105 s | 220 s |
| --- | --- | --- | --- |
| three copies sent, at 1.85 bits a weight | 630 | 390 | 190 |
| three, at 2.9 bits | 990 | 610 | 290 |
| two, at 1.85 | 420 | 260 | 120 |

An age of 120 s is a round of about 105, so 450 KB/s allows 2.1 bits.

- **How large a delta is.** `save_size --save-every-s 70` gave 2.65 bits at first, 1.85 after seven minutes and 1.64 after twelve. The stand-in's toy experts took 2.6 to 3.3, at its longer
  intervals. The code is within 0.15 bits of the entropy, and [coarser weights cost loss](cheap-saves.md#coarser-weights), so we changed no codec.
- **The first save was already a delta** from the seeded weights. Only the owner's guess of its size was wrong.
- **We keep the fourth copy,** though promise 1 needs three and it is a third of the bytes. If 30% vanish at once, 2.7% of the parts would lose all three copies, and 0.8% all four.

## Measured

The stand-in for 200 at `ballast = 16`, with three cores, seed 1, on virtual time, one run each. Tokens still had 32 visits, so links were full, and saves took their bytes from training.
The last three columns are of the last windows. These runs came before the last changes to [the chain](a-chain-of-holders.md#what-the-stories-found).

| | first saves: half; the last, s | experts' mean unsaved age, s | saves and fetches, KB/s a member | useful tokens/s a member |
| --- | --- | --- | --- | --- |
| before | 347; 505 | 306 to 395 | 370 | 93 |
| turns, and the better guess | 189; 360 | 310 | 390 | 88 |
| and chains | 180; 373 | 260 | 420 | 87 |
| the same, with a round of 100 s | 183; 359 | 250 | 420 | 85 |
| the same, with 65 s, and transfers may have half of a downlink | 128; 320 | 240 | 460 | 74 |
| **chains, and a grant ends the wait at once** | **133; 262** | **210** | **470** | **83** |
| and transfers may have half of a downlink | 118; 244 | 175 | 540 | 66 |

**We guessed that the schedule was the limit, and it was only the first.** Rounds of 65 and 100 s gave the same age, since neither was kept. A dozen deltas took about 80 s to reach their holders.

1. A transfer that awaited its grant was charged for its first packets at the least rate, and stayed so after the grant had come. That is 0.2 s on a real link, but 3.6 s in the stand-in,
   where each new transfer then began the wait again. The sixth row mends that, and also stops a fetch from reserving the downlink for its whole length.
2. Transfers get a quarter of a busy link, and a batch goes at the pace of its narrowest member. Saves need about a fifth of the *mean* link.

**Slowing training for the saves' sake did not pay there.** Half of the downlink bought 35 s for a fifth of the tokens, so the share stays a quarter, and nothing else slows a trainer for a late save.

With groups and the final code, the same run had first saves at 107 s (the last at 329), a mean age of 170 to 190 s, and 500 KB/s a member, at 199 tokens/s. Other changes are in it too, and
no run without these saves is beside it. The half share has not been tried with groups.

The runs above had a round of 65 s. A story on idle links then found a part unsaved for over 85 s, since it can wait for one batch and travel in the next, at 11 s each. So it is 60.

## What it replaces

Large parts no longer use the interval of small ones, with its exception of 220 s, nor half of it after a change of partners. They then take turns as fast as half of the node's time allows.
