# Richer pushes

**Decision.** A step pushes 2.75 times the bytes that it did, and the shards of frequent tokens get more of them. All members' pushes to one shard
may add up to 4 MB, so each is smaller in a swarm of thousands.

Pushes were 2% of the bytes. We wanted to know what the rest of the swarm's cost in loss is made of, early in a run, where the main number is taken.
These are the study's toy on words, in the stock form, after 40 turnarounds: nats a token, of one seed. Halving the tokens costs about 0.4.

| | loss | gain |
| --- | --- | --- |
| all of the swarm's delays and compression, with pushes of rank 2 | 5.302 | |
| the same ranks, shared among the vocabulary's shards by their gradients' size | 5.212 | 0.09 |
| rank 8 | 5.130 | 0.17 |
| exact pushes for the embedding and the head; for all | 5.168; 5.095 | 0.13; 0.21 |
| rank 2, and exact [deltas](low-rank-deltas.md) for the embedding and the head; for all | 5.162; 5.085 | 0.14; 0.22 |
| only delay, and the calls' losses and rounding | 4.893 | 0.41 |
| nothing | 4.567 | 0.74 |

Rank 8 gets four fifths of what exact pushes would. On bytes it gained 0.076, and rank 32 only 0.017 more. We took a mean rank of about 7, which is 4.2 MB for a sequence of `loom`, beside 19 MB of calls.

**Shares are fixed, and not measured.** The study shared by each gradient's size. Nodes go by the token's number, with a share that falls as the root of it, so that trainers, owners and a card
agree without a message. In a real tokenizer of 16,384, the root of a shard's frequency, over the mean, was 8.1 for the first shard, 2.2 for the ninth, 1.0 for the 33rd and 0.4 for the last.
A tokenizer in another order still gets half of an even share. The fixed rule itself was not run in the study.

**Learning rates are about right under delay.** With rank 8, doubling the vocabulary's gave 5.114, halving it 5.316, and doubling the others' 5.242.

**The bound of 4 MB is arithmetic.** With steps of 12 s it is 2.7 Mbps of an owner's downlink. Without it, the first shard's owner would get about 60 Mbps from 4,000 trainers.
