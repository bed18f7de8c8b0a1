# Generating

**The problem.** `generate` ran the whole context for each token, so after a long prompt each token read most of the
experts from disk. It printed nothing until it had ended.

**The limit.** A token of `loom` needs 0.4 GB of the trunk in 32 bits, 0.18 GB of experts in bf16, and up to 0.1 GB of keys
and values. At 40 GB/s that is 15 to 17 ms.

**What it does now.** It keeps a cache, and maps the experts' files. Both the trunk's and the experts' products widen a few
rows at a time, where the trainer's code would copy each whole matrix for one token. The trunk's shards are shared among
the cores. These were measured together, and not one by one.

`loom`'s trunk and experts, but with 1,024 of them, which flatters the old code; initial weights, in memory. Six cores of
an AMD EPYC that compilers were also using, and the new code in the dev profile. The runs alternated, but for those with the pause.

| | prompt | first token, s | each further one, ms | its processor time, ms |
| --- | --- | --- | --- | --- |
| 1.0.0-rc.2 | 1 | 1.8, 1.6, 1.5 | 902, 529, 352 | 666, 848, 624 |
| | 1,020 | 9.2, 7.0, 6.5 | 5,005, 3,581, 5,454 | 11,836, 12,606, 11,997 |
| now | 1 | 1.4, 1.3, 1.2 | 110, 57, 55 | 119, 161, 160 |
| | 920 to 1,020 | 5.9, 5.7, 4.5 | 115, 130, 104 | 138, 142, 139 |
| | 1,020 to 1,120, with the pause at 1,024 | 4.2, 4.1, 5.1 | 71, 84, 128 | 233, 225, 172 |
| now, `nemotron_h` | 1 | 2.0, 1.2, 1.0 | 85, 61, 83 | 113, 142, 129 |
| | 920 to 1,020 | 6.1, 4.4 | 52, 58 | 151, 151 |

That is still three to eight times the limit. Attention runs on one core, and the trunk could be kept in 16 bits. llama.cpp
is the fast way to run a `nemotron_h`, so we stopped here.

**Past the context.** Reading the last `context` tokens afresh for each token was the old cost. Dropping the oldest keys
is cheap, but the others would still depend on more text than the model ever saw in training. So the later half is read
again, which on average is one more token of a prompt for each token drawn.

Exports of both earlier releases give the same score to every digit, and within the context the same text from a seed.
