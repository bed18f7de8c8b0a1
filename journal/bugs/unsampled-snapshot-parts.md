# In a large swarm a leader could hide a snapshot's lost part

**Found by** a reading of the project's records.

**How it showed.** A leader went on listing a part of which no copy was left. `snapshots` called the snapshot complete, and its export failed.

**Cause.** The reader asked about 256 holders, and took the leader's word for the parts that others held.

**Fix.** For each of those parts it now asks one holder after another, until one has it.

**Tests.** `a_leader_cannot_hide_one_lost_part_of_a_snapshot_in_a_large_swarm` was an expected failure.
`a_sound_snapshot_is_complete_however_small_the_sample_and_though_a_holder_is_gone` guards the other side.

**Cost.** Among over 256 members, about one more call for each part at most, 64 at a time. We did not time it in a large swarm. How many copies those parts have beyond the first is still the leader's word.
