# Three pauses of 4 s cost a fifth of the credit

**How it showed.** Seven members on virtual time, four of them training (seed 7). 87% of the trained tokens were credited, and 70% if all were paused
three times for 4 s. The test accepted 60%.

**Wrong guess.** That a host has no count just after a pause, and so drops an interval's work. A trace of every comparison showed that all had counts.

**Cause.** Each node added the growth of its own count to its table, and then replaced the table by a median. But counts lag unevenly: a trainer at
rest hears from a host only every 20 s. When a median of lagging tables won, the work that the others had already shared out was gone, since their
counts had moved on. When the laggards' counts leapt, they were in the minority. A pause only upset a rhythm in which those errors mostly cancelled.

**Fix.** A node keeps the total that is due by its own count. It shares out only what its table still lacks of that. After the median it fills the gap
toward the highest figures that two tables bear out. Hosts' rows had such a rule already where few train, and it now serves both kinds of work.

| with the three pauses | before | after |
| --- | --- | --- |
| of the tokens that trainers counted themselves | 70% | 89% |
| of the swarm's count, which leaves out rows that taught nothing | 78% | 99% |

Each trainer got 96 to 101% of its share.

**Test.** `short_pauses_of_all_members_cost_no_credit`, which holds tokens and rows to 98 to 101% of the count.

**Cost.** Two liars among the six that a node asks can take that gap, which is some seconds' work, until its next comparison.
