# Text that a new key dropped was trained on again

**Found by** the tester of hosts, trainers and progress and the tester of snapshots, keys, orders and upgrades, at the start of
the round.

**How it showed.** After `replace-key` had dropped a thief's text, the next `add-data` brought it back, until the node restarted.

**Cause.** The chunks in memory were kept by their source's place, which the new source took.

**Fix.** When the manifest changes, only the chunks of sources with the same pieces stay. A node also draws nothing from a
manifest that the orders no longer name, and goes back to one that they do.

**Test.** `a_source_that_takes_a_dropped_ones_place_has_none_of_its_text` drew 50% of dropped text before.
`dropped_text_is_not_drawn_while_the_manifest_without_it_has_yet_to_come` failed too.

**Cost.** A trainer rests until it has such a manifest, which is usually on its disk.
