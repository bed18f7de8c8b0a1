# Keeping the experts' load even

**Decision.** Each expert adjusts its own routing bias against the logarithm of its load, as in DeepSeek's loss-free
balancing. The gain starts at 0.04 per second and halves every 90 s, down to 0.01. With a skew that gave the top 5% of
experts 44% of the calls, a gain of 0.04 left them 7.3%, at no cost in loss.

## The problem

A popular expert overloads one volunteer's link, and the lab makes it worse on purpose: 5% of experts get a fixed bias
that would draw 40% of the calls. They are to draw at most 15%.

The bias steers which experts the gate chooses, but not how it weights them, so it adds nothing to the loss's gradient.
We did not build an auxiliary loss, which would need the whole swarm's counts at every trainer. The beam search ranks a
prefix by the best bias under it. Otherwise an idle expert behind a low-scoring prefix could never attract tokens.

The skew is calibrated by drawing a thousand random tokens' scores and taking the quantile of the bias that each call
would need. With balancing off, the top 5% drew 44% of a whole run's calls.

## The gain

Runs of the [study](optimizer.md#the-study), with 18 trainers and 512 experts, for 540 s. A trainer hears a bias when it
calls that expert, and otherwise about every 30 s.

| gain per second | top 5% share | seconds to 2.75 | end |
| --- | --- | --- | --- |
| 0 | 0.438 | 45 | 2.216 |
| 0.01 | 0.082 | 47 | 2.204 |
| 0.04 | 0.073 | 45 | 2.205 |
| 0.04, the favoured all under one prefix | 0.073 | 46 | 2.206 |
| 0.16 | 0.076 | 69 | 2.293 |

Over the first 50 s, with 64 trainers, 0.01 gave a share of 0.27 and 0.04 gave 0.13, so we first chose 0.04. But the
last row is a warning: too high a gain costs loss while the share still looks fine, presumably because tokens are herded
from expert to expert. And what is too high depends on how stale the trainers' biases are. With steps of 24 s, as `loom`
would have (12 trainers, 120 experts, 1,800 s):

| | share | seconds to 2.75 | end |
| --- | --- | --- | --- |
| 0.04 throughout (`2da00e9`) | 0.061 | 746 | 2.597 |
| 0.04, halving every 90 s down to 0.01 (kept) | 0.060 | 654 | 2.525 |

## How a host knows its fair share

A host can't count the calls that it doesn't get. So each trainer's message says how many rows each expert would have
had since the last message, under an even gate. The host adds these up and needs no table of callers. A lost message
loses the rows and their expected count together, and probes send no count, so they don't move the bias.

In `full-size` this worked against us. The bias kept every expert at an even share, so it cancelled the penalty by which
slow hosts shed load. An overloaded host now scales down what it calls fair. That reacted too late, because saves and
the trunk starve on a slow link before any call is refused. So we also had a host ask for less once its experts' answers
took 17% of its link. In whole runs of `full-size`, on different seeds, timeouts fell from 5.0% to 2.2% and the worst
trunk gap from 296 s to 126 s. The unsaved age did not improve (125 s, then 137). That rule could not see a full
downlink, and [was replaced](slow-links.md).

## After a pause

[A new user](following-the-guides.md#again-before-the-release) saw a paused run's saved loss go from 2.16 to 2.37, with nearly every bias up by 1. A bias moves in proportion to the time since the
part's last step. After a pause one message makes all of a host's experts step, so its few rows counted for the whole pause. A test with one message after two minutes moved a bias by 1, the most that it may.

The rows now count for the time since the first of them came, and 3 s more, which changes nothing while messages are under 3 s apart. A host that hears from trainers less often balances more slowly.

**What sent the message.** We had looked for rows, and there needn't have been any: biases *rose*, so hosts had heard of fair rows and got no rows. A step counts its fair rows before it sends, and a message took them along only as it left.
If the messages of the last step before a pause never left, because the trainer had stalled or its pacer refused them, the fair rows stayed behind, and each host's next keepalive brought them 20 s later.
`rows_that_never_left_their_trainer_do_not_move_a_bias_later` does that. It fits what the user saw, but that run's record is gone, so we can't show that it was this.

A message now takes its fair rows when it is made, and loses them with its rows. There are other senders, such as a node that has yet to hear of the pause, or a Python trainer. So a host whose run is paused or over also moves no bias, whoever calls
(`nobodys_message_moves_a_bias_while_the_run_is_paused`). It still takes gradients, since steps that have begun go on.
