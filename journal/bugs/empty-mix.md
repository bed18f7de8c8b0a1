# Dropping text could leave nothing to train on

**Found by** the tester of snapshots, keys, orders and upgrades, at the start of the round.

**How it showed.** A thief added text and gave the rest a weight of 0. After `replace-key --lift-bans`, nobody trained.

**Cause.** The new key took the mix over as it was.

**Fix.** A mix, or a snapshot's note of one, that has none of the remaining sources gives way to the last on record that has, or
else to their first weights.

**Test.** `the_text_that_is_left_is_trained_on_though_the_mix_had_only_what_was_dropped`.

**Cost.** None.
