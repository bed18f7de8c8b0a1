# Three pauses of 4 s cost a fifth of the credit

**How it showed.** Seven members on virtual time, four of them training (seed 7). 87% of the trained tokens were credited, and 70% if all were paused
three times for 4 s. The test accepted 60%.

**Wrong guess.** That a host has no count just after a pause, and so drops an interval's work. A trace of every comparison showed that all had counts.

**Cause.** Each node added the growth of its own count to its table, and then replaced the table by a median. But counts lag unevenly: a trainer at
rest hears from a host only every 20 s. When a median of lagging tables won, the work that the others had already shared out was gone, since their
counts had moved on. When the laggards' counts leapt, they were in the minority. A pause only upset a rhythm in which those errors mostly cancelled.

**Fix.** A node keeps the total that is due by its own count. It shares out only what its table still lacks of that. After the median it fills the gap
toward its own earlier figures, and only then toward the highest that two tables bear out. Hosts' rows had such a rule already where few train, and it
now serves both kinds of work.

**What failed.** At first the whole gap went by the highest figures. The pauses then cost nothing either, but a lower median leaves a small gap every time, and two
liars could aim it. In the model with a tenth of liars, their friend got 216% of its credit. It now gets 103%, where it got 101%, and the others 99 to 100%, where they got 95 to 97%.

| with the three pauses | before | after |
| --- | --- | --- |
| of the tokens that trainers counted themselves | 70% | 90% |
| of the swarm's count, which leaves out rows that taught nothing | 78% | 99% |

Each trainer got 97 to 101% of its share.

**Test.** `short_pauses_of_all_members_cost_no_credit`, which holds tokens and rows to 98 to 101% of the count.

**Cost.** On a node that saw no such work itself, two liars among the six that it asks can take that gap, which is some seconds' work, until its next comparison.
