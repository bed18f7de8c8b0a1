# What a checkpoint holds

**The problem.** A full-size expert with Adam is 35 MB, and goes to three peers about once a minute over an uplink that may be
10 Mbps. Yet a restore must give exactly the weights that the version named.

| option | bytes a weight | three copies at 10 Mbps | |
| --- | --- | --- | --- |
| 32-bit weights and both moments | 12 | 83 s | arithmetic only |
| bfloat16 weights | 2 | 14 s | arithmetic only |
| 8-bit weights, a step for each 64 | 1.03 | 7 s | built |

Rounding only when saving would break the promise, since the restored weights would not be the named ones. So it is the other way round:
the 8-bit weights *are* the version. They answer the calls, and the fingerprint is their hash. The optimizer keeps a private 32-bit
copy, so that steps smaller than one count still add up. A restore loses that remainder, and the moments. The moments look back one
and five turnarounds, so a restored part warms up for one turnaround and goes on. Its age and its bias are saved, so the schedule needs no clock.

Every run in [optimizer.md](optimizer.md) used this format. We did not run 32-bit weights beside it: the rounding error is about 0.6% of a
typical weight, and 4-bit *activations*, twenty times coarser, cost nothing that we could see. It may begin to matter at the end of a long run.

A shard has two sets of weights. Trainers get the newest, and the version names a running average, which scored 0.06 bits a byte better
after 50 s. An expert can't do that, and gained nothing from trying.

**What we missed.** At first nothing said which model a file belonged to. An export made just before a change to the embedding loaded
without complaint, and scored 3.31 instead of 2.18. Checkpoints and `config.json` now carry a format number.
