# A token in a real node: huge pages that are kept

**Decision.** A node of a large model takes its memory in huge pages, and keeps what it frees for minutes, while it has 600 MB to spare.

## The problem

[Among 200 real members](the-loom-with-quick-saves.md) a token cost 15 ms of a member's processor, where `bench` said 8.5. A profile of a real node had 16% in the kernel, with 28,000 page faults a second.

| one run of each, on a Zen 5 core | small pages | huge pages |
| --- | --- | --- |
| a sequence through the trunk, with its pushes, ms | 1,820 | 1,625 |
| calls of 14 rows there and back, µs a row | 56 | 43 |
| an expert's step, ms | 29 | 25 |
| the same sequence, if freed memory is kept for only 25 ms | 2,100 | 2,660 |
