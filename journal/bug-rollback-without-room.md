# After a rollback, parts that waited for room could never be exported

**How it showed.** `order rollback` never finished, and `export --partial` wrote initial weights for parts whose copies
were on running peers.

**Cause.** Readers wait for a part's first save after a rollback, only an owner saves, and a part with enough copies got
no owner while memory was short.

**Fix.** A part that must be saved again takes an expert's place until it has been, as one that is short of copies does.
That also covers what a census or `give-up` goes on from.

**Test.** `parts_that_wait_for_room_can_be_read_after_a_rollback`, which failed before.

**Cost.** Experts are swapped in and out until each has been saved once. It still takes three members, and one with room
for an expert.
