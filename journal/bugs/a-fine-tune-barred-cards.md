# A full fine-tune barred graphics cards

**How it showed.** After twelve steps of AdamW on all of an export's weights, `init --from` gave a run whose Mamba blocks had a
state of 16. No card can train those, and nothing said so.

**Cause.** Stock programs need a state, so an export is padded with one of zeros. Training can't wake it, since the gradients of
`B` and `C` are each a multiple of the other. But it moves each head's `D`, and any `D` other than 1 kept the whole state.

**Fix.** `init --from` folds `D` into the block's output matrix. A norm lies between the two, so that is exact only if all heads
moved alike. It cost a toy 0.007 bits a byte with heads 19% from their mean, and under 0.005 at 5%. Twelve steps at a rate of 0.001 moved them by 0.5%.
Beyond a fifth, the run keeps the state. `init` and `plan` warn of every model that has one. `eval` and `generate` stay exact.

**Test.** `a_fine_tune_gives_a_model_no_state_unless_it_needs_one`, and `init_says_when_graphics_cards_could_not_help`.
