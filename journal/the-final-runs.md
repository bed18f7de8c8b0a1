# The final runs of 1.0.0-rc.5

## The questions, as written before the runs

A short run of the whole `loom` comes first, with two members on each machine of seven cores. It has the head's lower rate, huge pages, an earlier first step and balanced holders.

1. Does any of those do harm, to the start, to memory or to the loss? [The last run](hosts-count-what-they-do.md) scored 1.965 at 280 s. *Our guess:* none, and 1.89.

Then the released code runs:

2. On the same kind of machines, when does the whole `loom`'s saved loss reach 1.7, and where does it end? *Our guess:* after 540 s, and at 1.39.
3. Does the rate come back after the crash, and do all hosts learn from three quarters of their rows? *Our guess:* 92% of it, and all but one.
4. Among 4,000 real members, is the silent start gone? *Our guess:* half of the trainers have finished a step after 70 s, and they make 170 tokens/s.
5. Do the eight scenarios hold at full length, on new seeds? Several need more cores than one machine has. *Our guess:* `hot` is void on eight cores, and `modest` has late calls.
