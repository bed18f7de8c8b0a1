# What no export can change in the stock `nemotron_h`

Found by the tester of Python and of exports in other programs, and by a reading of the project's records. **Both are
open.**

**Packed examples see each other** if only `position_ids` marks them. `NemotronHBlock.forward` doesn't pass those to a
Mamba block. So that block gets the same arguments for two packed examples as for one long one, and no weights or
settings can tell them apart. With `seq_idx` the class keeps them apart by its optional kernels, or refuses:
`test_examples_in_one_batch_stay_apart_or_are_refused_if_their_edges_are_given`.

**PEFT refuses `all-linear`** for every model whose type is `nemotron_h`, because it includes `out_proj`. No other type
leads to that class. The refusal is sound: in training the fused kernel reads `out_proj.weight` itself, and would pass
an adapter by. `test_lora_on_all_linear_layers_trains_and_comes_back` has the settings that work.

**The attempt that failed.** We gave an export a subclass of its own in `auto_map`. `from_pretrained` took the stock
class all the same, as it does without `trust_remote_code`. The `hivemesh` architecture has neither fault.

**Tests.** `test_known_bug_packed_examples_stay_apart_in_a_nemotron_h` and
`test_known_bug_lora_takes_all_linear_layers_with_no_exclusion`.
