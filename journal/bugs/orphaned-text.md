# Text that was safe was forgotten, and then lost

**Found by** the tester of snapshots, keys, orders and upgrades, at the start of the round.

**How it showed.** After two additions that never went out, or one and `replace-key --keep-text`, restarted members went back to
the run's first text. They then left without handing over what had been added before.

**Cause.** The orders named only the last manifest that had been added to, and a new key dropped even that.

**Fix.** Every such manifest stays named, and nodes and commands use the latest that they can get. A new key takes over those that
its folder has, or all with `--keep-text`. `add-data` puts the manifest that it adds to in its folder.

**Test.** `text_that_went_out_is_kept_through_two_additions_that_did_not_and_a_new_key`, and
`every_manifest_that_was_added_to_stays_named_even_by_a_new_key`.

**Cost.** About 100 bytes of orders for each addition. Names that an earlier release has overwritten don't come back.
