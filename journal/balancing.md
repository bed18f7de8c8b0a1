# Keeping the experts' load even

**The problem.** A popular expert overloads one volunteer's link, and the lab makes it worse on purpose: 5% of experts get a fixed
bias that would draw 40% of the calls. They are to draw at most 15%.

Each expert moves a bias of its own against the logarithm of its load. The bias steers the gate's choice and not its weights, so it
adds nothing to the loss's gradient. We took that over from DeepSeek's loss-free balancing, and did not build an auxiliary loss, which would
need the whole swarm's counts at every trainer. The beam search ranks a prefix by the best bias under it, or an idle expert behind
a prefix that scores low could never ask for tokens.

The skew is calibrated by drawing a thousand random tokens' scores and taking the quantile of the bias that each call would need. With
balancing off, the top 5% drew 44% of a whole run's calls.

## The gain

Runs of the [study](optimizer.md), with 18 trainers and 512 experts, for 540 s. A trainer hears a bias when it calls that expert, and otherwise about every 30 s.

| gain a second | top 5% share | seconds to 2.75 | end |
| --- | --- | --- | --- |
| 0 | 0.438 | 45 | 2.216 |
| 0.01 | 0.082 | 47 | 2.204 |
| 0.04 | 0.073 | 45 | 2.205 |
| 0.04, the favoured all under one prefix | 0.073 | 46 | 2.206 |
| 0.16 | 0.076 | 69 | 2.293 |

Over the first 50 s, with 64 trainers, 0.01 gave a share of 0.27 and 0.04 gave 0.13, so we first chose 0.04. But the last row is a warning: too
high a gain costs loss while the share still looks fine, presumably because tokens are herded from expert to expert. And what is too
high depends on how late the news is. With steps of 24 s, as `loom` would have (12 trainers, 120 experts, 1,800 s):

| | share | seconds to 2.75 | end |
| --- | --- | --- | --- |
| 0.04 throughout (`2da00e9`) | 0.061 | 746 | 2.597 |
| 0.04, halving every 90 s down to 0.01 (kept) | 0.060 | 654 | 2.525 |
