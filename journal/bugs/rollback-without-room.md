# After a rollback, parts that waited for room could never be exported

**How it showed.** `order rollback` never finished, and `export --partial` wrote initial weights for parts whose copies
were on running peers.

**Cause.** Readers wait for a part's first save after a rollback, only an owner saves, and a part with enough copies got
no owner while memory was short.

**Fix.** A part that must be saved again takes an expert's place until it has been, as one that is short of copies does.
That also covers what a census or `give-up` goes on from.

That was not enough on real processes: with 10 MB each, 66 of 88 parts went back, and then every disk was full and nothing
could be saved. So an export that has waited 40 s for such a part takes the checkpoint that it goes on from, under the
version at which an owner starts it (`archive/restored.rs`).

**Tests.** `parts_that_wait_for_room_can_be_read_after_a_rollback`, which failed before, and
`a_swarm_whose_disks_are_too_full_to_save_can_be_exported_after_a_rollback`.

The drill on real processes now exports all 541 parts.

**Cost.** Experts are swapped in and out until each has been saved once. With full disks `order rollback` still
ends by saying that parts have yet to go back, and only `export` can read them.
