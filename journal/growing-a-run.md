# Growing a run

**Decision.** On a larger grid each new expert is a copy of an old one. Each repetition of an axis gets one random direction
in the gate, with a standard deviation of 0.5 in the score, and each copy begins with a routing bias 8 below its original's.
A grown model then starts within 0.001 bits a byte of its export. With eight times the experts, bringing the copies in cost a
`nemotron_h` at most 0.13 bits a byte, for a while. Plain copies start 0.79 above the export.

## The problem

A run's grid was fixed, so a run that began with 100 members could never use 1,000. An expert's score is the sum of one score
for each axis. If an axis simply repeats its rows, an expert and its copies tie, and a token's eight experts become four twice,
or with eight copies one expert eight times. Copies that are chosen together also get the same gradient, as do their rows of the gate.

## The options

| option | the idea |
| --- | --- |
| plain copies | As above. |
| a low bias | No token chooses a copy at first. Load balancing raises the bias of an expert that gets too few rows, so nothing new is needed to wake them. |
| noise in each row | The usual way to break ties. |
| a shared direction | One random row is added to all the rows of a repetition. It changes no order among them, so a token that favours that repetition finds its own experts there, each once. |

Argued, and not built: multiplying `top_k` is exact, but multiplies the traffic. `nemotron_h`'s `n_group` could confine a token
to one repetition exactly, but for good, and only in that architecture.

## Measured

`tiny`'s trunk and experts were trained for 1,000 steps of 2,048 bytes of `gcide`, in one process, and scored on 16 kB that was held out. The
grown model then took 100 steps, which the balancer counted as 3 s each, at a twentieth of the learning rate. It was scored every ten
steps. Each row is one run, on one seed. The commit "Grow a run's grid, and make plan agree with init" has the program,
`crates/node/model/examples/growth.rs`, and the options as fields.

`nemotron_h`, eight experts a token, from `[4,4,4]`. The export has 2.062 bits a byte, and ends at 1.986 if it doesn't grow.

| experts | low bias | noise | start | worst | end |
| --- | --- | --- | --- | --- | --- |
| × 4 | no | none | 2.360 | 2.360 | 2.124 |
| × 4 | no | shared, 1 | 2.084 | 2.130 | 2.045 |
| × 4 | yes | none | 2.062 | 2.265 | 2.142 |
| × 4 | yes | each row, 1 | 2.062 | 2.294 | 2.162 |
| × 4 | **yes** | **shared, 0.5** | **2.062** | **2.122** | **2.047** |
| × 4 | yes | shared, 1 | 2.062 | 2.142 | 2.052 |
| × 4 | yes | shared, 1.5 | 2.062 | 2.185 | 2.065 |
| × 4 | yes | shared, 3 | 2.062 | 2.271 | 2.134 |
| × 8 | no | none | 2.848 | | |
| × 8 | yes | none | 2.062 | 2.599 | 2.321 |
| × 8 | yes | shared, 0.6 | 2.062 | 2.191 | 2.095 |
| × 8 | yes | shared, 1 | 2.062 | 2.193 | 2.094 |

`hivemesh`, two experts a token in each of four layers, from `[8,4,4]`. The export has 2.050, and ends at 1.994.

| experts | low bias | noise | start | worst | end |
| --- | --- | --- | --- | --- | --- |
| × 2 | no | none | 2.140 | 2.140 | 2.056 |
| × 2 | no | shared, 1 | 2.055 | 2.131 | 2.056 |
| × 2 | yes | none | 2.050 | 2.109 | 2.062 |
| × 2 | yes | each row, 1 | 2.050 | 2.166 | 2.096 |
| × 2 | **yes** | **shared, 0.5** | **2.050** | **2.072** | **2.021** |
| × 2 | yes | shared, 1 | 2.050 | 2.159 | 2.067 |
| × 2 | yes | shared, 3 | 2.051 | 2.181 | 2.103 |
| × 4 | yes | none | 2.050 | 2.095 | 2.066 |
| × 4 | **yes** | **shared, 0.5** | **2.050** | **2.176** | **2.077** |
| × 4 | yes | shared, 1 | 2.050 | 2.238 | 2.131 |

With the chosen option the copies came in after 60 to 120 of the balancer's seconds, and the least used expert had 0.6 of the mean's rows over the whole time.

## What was learned

- **A low bias alone only puts the cost off.** It meets any bound on the start, and then the balancer brings the ties back: 2.599 at eight times.
- **Noise in each row is worse than none.** It reorders the experts, and still lets an expert be chosen with its copy.
- **A wrong guess:** that a large shared direction would be free under a softmax, which ignores what is added to all scores. It is, at the start
  (2.055 with no low bias). But the loss rises once training begins. Our reading is that the tokens on one side of a random plane favour other
  experts than all tokens do, so the balancer has to move them off their best experts.
- With two experts a token, a tie costs little, and at four times no noise did better. One constant serves both architectures all the same, since
  without noise nothing but chance tells copies apart.
- **The first trial could not tell the options apart.** It used the full learning rate, which an import starts afresh. That alone took the model
  that didn't grow from 2.062 to 2.240, and the grown ones to 2.28. So growth adds little to what any `init --from` costs at first.
- No grown model had caught up with the one that didn't grow by the end. These runs are far too short to show what more experts gain, and
  none was at full size.

## Time and memory

`init --from` with no text, from `tiny`'s 512 experts, on two cores of a machine that others were using:

| experts | weights | time | most memory |
| --- | --- | --- | --- |
| 1,024 | 8.5M | 0.6 s | 34 MB |
| 10,240 | 84M | 5.8 s | 33 MB |
| 64,000 | 524M | 38 s | 40 MB |
