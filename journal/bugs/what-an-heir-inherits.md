# An owner's false age or step outlived it

**How it showed.** An owner saved a count of rows just under the limit, and every heir's checkpoints were then taken for
damaged. Another saved the last step that a version can have, and its heir's next version was lower.

**Cause and fix.** We went through all that an owner supplies and an heir uses.

| field | harm | now |
| --- | --- | --- |
| rows, seconds, turnarounds | at the limit, the next step made the checkpoint unsound | the optimizer keeps them under it |
| turnarounds | at the limit, steps didn't show, so no movement was allowed | at least one step is assumed |
| seconds over turnarounds | a pace near zero held the heir's saves back; a huge one lifted the bound | it is believed between 0.05 and 20 a second |
| step | overflow | an heir counts afresh from one above 2^52; its epoch is higher |
| padding after the weights | a delta can't rebuild it | a repair sends no delta of weights |
| bias, weights and their hash | none: decoding bounds them, and the heir checks the hash | |
| generation, epoch, serial | none: the state machine wants the present ones, and serials start again | |

The optimizer's state is not saved. A false age still lowers a part's learning rate until a rollback. The fixes are on the
heir's side, because a leader checks nobody's receipts for its own parts.

**Cost.** No format changes, and no call is added. An honest part whose pace is outside those limits is judged as if it were
at the limit.

**Tests.** `an_owners_false_count_of_rows_does_not_keep_its_heirs_from_saving`,
`an_owners_false_step_does_not_make_its_heirs_versions_fall` and `an_heir_can_save_whatever_ages_and_bias_it_was_left`.
