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
Longer runs went past 0.03 bits, for [another reason, which is open](bug-slow-hosts-experts.md).

**What it costs.** A host under pressure sheds load over tens of seconds, and not at once. The slow hosts' pressure was 0.5 to 0.75 both before and after. A forward message has 5 bytes for each layer in which its host has experts.
