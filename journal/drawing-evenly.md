# Drawing sequences evenly from passages

**Decision.** A passage of 8,192 tokens is cut into whole contexts if the context is 256 or more and divides it. Otherwise it is read as
a ring, with an end of text where it closes, and a sequence starts anywhere. Either way all tokens are predicted equally often, no sequence has
two passages without an end of text between them, and stored corpora need no change.

## The problem

A chunk is made of [passages from all over the text](corpus-sharing.md#what-a-piece-holds), so a sequence can't run on into the next.
The old rule drew any start, and moved a late one back to the passage's last window. A trial with text of two kinds found what that did.

| context | what happened |
| --- | --- |
| 1,024, as in `loom` | By the code, that one window got an eighth of the draws, and the passage's first tokens almost none. |
| 4,096 | One half of the text had 27 to 29% of the training. |
| 8,192 | A sequence has 8,193 tokens, and never fitted. 43 to 48 of 60 joined two unrelated documents with nothing between. |

## The options

These were reasoned about, and only the last two were built.

| option | why not |
| --- | --- |
| Any start that leaves room | A passage's ends are still starved. At 4,096 the middle gets twice the mean, and the ends nothing. |
| Run on into the chunk's next passage, after an end of text | It is even, but at long contexts nearly every sequence is two unrelated halves. |
| Fetch the passage's true continuation | It has no artefact at all. But that is in another chunk, so it doubles what is fetched and read ahead, and still needs a rule for when that chunk can't be had. |
| Whole contexts only | Without a join, these are the only even starts: a passage's second token has just one window, which so takes all the weight of the first context. But most contexts don't divide 8,192, and text that is read again is cut alike each time. |
| The ring only | It teaches a false end of text once in 8,192 tokens, beside about one true one in 1,000 for web text. At `loom`'s context it also shortens one sequence in eight. |

**What the fixed cuts cost a small model.** We trained a dense model of two layers and width 64, at a context of 64, on 12 passages of the
dictionary, in PyTorch with one seed. These are held-out bits per byte.

| passes over the text | 2.6 | 5.2 | 10.4 | 15.6 |
| --- | --- | --- | --- | --- |
| the ring | 3.049 | 2.848 | 2.698 | 2.670 |
| whole contexts | 3.109 | 2.904 | 2.828 | 2.894 |

So short contexts, which belong to small models on small texts, keep every offset. The boundary of 256 is a guess. We did not measure what the
change gains at `loom`'s size.

## No place twice

A node draws a quarter of a chunk before it takes in another. With independent places, 12% of those tokens are repeats, by the Poisson distribution. The trial's
measure also swung widely: the costly half had 57% and 60% of the training in two runs of 120 steps. So a chunk's places now step by the golden ratio
from a random first one. Each is still uniform, and a test finds under 1% of repeats.

## What is left

- Whole contexts need 8,193 tokens. So a passage's first token is never predicted, and one other is predicted twice as often. Ending the last
  window with an end of text would be exact, but would teach that texts end at the context's last position, which is where `generate` predicts.
- At a context of 8,192, each sequence is an end of text and then a whole passage.
- A corpus from before manifests named the end of text has none where its ring closes.

The tests are in `sequence.rs`, for 12 contexts and four sizes of chunk, and `both_halves_of_a_passage_are_trained_on_alike_and_no_sequence_joins_two`.
