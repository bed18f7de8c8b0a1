# The export routed differently from the trainers

**How it showed.** With two of five hosts at 2 Mbps, the old program's export scored 2.8 to 3.4 bits while its trainers scored 2.15 to 2.44.

**The cause.** The saved biases learn to cancel whatever trainers add to them, so the export favoured the experts that training had avoided. Trainers took a
penalty off a host under pressure. They reported fair rows for a time in which a host was left out. And the discount's clock advanced within a batch, so the last experts stayed discounted.
Two more things made a host seem passed over: a message that was held back lost its rows but not its fair rows, and rows were not counted if an overlapping step's message had taken their fair rows.

With unequal layers, one fair share served all, so the layers' biases drifted apart to their limits, and balancing failed after an hour. All biases also drifted up together.

**The fix.** The penalty is gone, and a host sheds load by its appetite alone, which moves the saved biases. Fair rows are worked out for each layer, among the experts that
the gate could choose and by their hosts' appetites, so they add up to the rows sent. They are scaled by the layer's median bias, which holds that near zero.

**Tests.** `the_saved_model_routes_as_it_was_trained_*` (0.161 and 0.028 bits before), four in `owner_cache.rs`, and
`hot_experts_stay_balanced_when_layers_have_unequal_numbers_of_experts`. That now bounds the layers' mean biases over 20 minutes, and no longer waits 80 for their effect.
They stay within 0.1 of zero, and the top 5% draw 0.068.

**Again on real processes,** with `scripts/long-run.py --slow-mbps 2 --tokens 3e6 --comparisons 3 --held-out-windows 64`: the export less the trainers was -0.0007, +0.0035 and +0.0003 bits.
The mean bias stayed at -0.1 for ten minutes, where the old program's had reached 0.48 in six.
Longer runs went past 0.03 bits, for [another reason, which is open](slow-hosts-experts.md).

**What it costs.** A host under pressure sheds load over tens of seconds, and not at once. The slow hosts' pressure was 0.5 to 0.75 both before and after. A forward message has 5 bytes for each layer in which its host has experts.

## Two seeds that differed at rest

Balancing leaves experts near to ties. In one toy export, noise of 0.002 on the biases moved the loss between 3.209 and 3.315 bits. So two small differences between trainers and the export were enough to fail the simulator's judge.

**Seed 9000499: rounding.** Trainers heard biases cut to 1/4096, and the export has 32 bits. It scored 4.3656, with cut biases 4.3340, and the trainer 4.3331.
We could have rounded the export too. But that changes what every saved model means, and leaves two places that must agree. Notices now carry the 32 bits, which costs one or two bytes for each expert in a reply.

**Seed 9000249: the discount.** A trainer lowered a positive bias by 0.002 for each row beyond four shares. With 1,024 experts and steps of 16 tokens, any row is beyond that, and only further rows drain the bucket, so at rest it never emptied.
One trainer discounted 85 experts, by at most 0.007. The export scored 3.2972, and with that trainer's routes 3.2198, which was the trainer's score.

We wanted to delete the discount, and found no way. Without it one host that publishes a bias of 8 draws every token of its layers, and nothing but a trainer's own count can show that. A lower limit on biases would change saved models, and 2 still draws seven shares.
So it now has no effect until the excess is more than all of a step's rows for the layer, and at least 256. A fixed allowance of 64 rows mended the seed too, but one repetitive sequence of `loom` can send an expert several hundred.
A liar gains two steps' tokens, once. In `far.toml`, `slow.toml` and small forms of `home` and `hot`, whose steps are large, neither rule ever discounted an honest bias.

Both seeds pass now, as do seeds 0 to 15. Any change gives a seed another history, so that shows little, and each cause has a unit test of its own.
