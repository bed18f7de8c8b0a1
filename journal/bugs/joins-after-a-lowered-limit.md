# Joins were late after a limit on memory was lowered

**How it showed.** In [an outside check](../outside-check-of-quick-saves.md#what-broke), a lower limit made a host hand its group over, and the heir was cut off. Two joins took 16 s, which breaks promise 5.

**Cause.** A part that has been handed over answers forward calls until its heir can be found, unless memory is short. But a host whose limit has been lowered is short for the whole handover. So it dropped each part after 6 s, and nobody answered until a second heir began.

**Fix** (`draining.rs`). The part goes at once only if somebody is waiting for memory. Otherwise it stays for up to 45 s, which is enough for most failovers.

**Cost.** If an heir dies, a new limit is kept up to 45 s later than it was. A host that is waiting for memory to take another part still leaves the gap.

**Test.** `a_host_that_is_over_its_memory_limit_answers_for_a_part_until_the_dead_heirs_successor_does` failed before. It also shows that the part goes in the end.
