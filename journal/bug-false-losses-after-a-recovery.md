# After `order recover` and a restart, members report losses that didn't happen

Found by the third tester of the record. Every save was as it had been, but 16 of 27 members said that experts had gone on from
an older save. **It is open, with no attempt yet.**

**Cause, by reading.** Those copies are attempts that the outage cut short. `is_left_by_restarts` knows that only while the part's
branch is of their generation, which the next branch ends.
