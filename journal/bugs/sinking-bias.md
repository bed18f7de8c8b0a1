# The head's bias sank for ever

**How it showed.** In long runs of a small model the whole bias fell steadily. That changes no prediction, but its 8 bits grow coarse.

**The cause.** Matrices of one column had no weight decay, and Adam's steps don't add up to zero.

**The fix.** The head's bias decays like the rest. A PyTorch trainer's dense parameters still don't. That is no bug: we don't know what they mean, and to decay a norm's gain would change its model.

**Cost.** It was not measured apart from [the other fixes to learning](large-experts.md).

**Test.** In `the_heads_bias_does_not_sink_as_a_whole` the largest entry went 0.2, -2.2 and -4.0 over 15,000 turnarounds, and now goes 3.1, 2.8 and 2.8. It trains the bias alone, which is quick and sinks as the whole model's did.
