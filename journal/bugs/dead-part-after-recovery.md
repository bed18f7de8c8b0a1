# After `order recover`, a part stayed dead with no warning

**How it showed.** A part's holders were cut off with the old council. When they returned, one heir after another failed
to fetch it, `status` said nothing, and `give-up` refused it.

**Cause.** The census named a save that a voter remembered. The holders had dropped it for the old council's later ones,
and a holder never reports as lost what it dropped on purpose. They were alive, so the part wasn't waiting either.

**Fix.** That rule now holds only within a generation. The holders report the save lost, and the search finds their newer
copies. Each tombstone has its copy's generation, so a leader gains nothing by calling a save older than it is.

**Tests.** `a_part_whose_holders_were_cut_off_with_the_old_council_goes_on_when_they_return` failed before and passes.
`a_recovered_council_goes_on_whenever_the_old_majority_returns` draws the timing.

**Cost.** Four bytes of memory for each tombstone.
