# `transformers` loaded a mix of two exports

Found by the tester of Python and of exports in other programs, at the start of the round. An export replaced a
`nemotron_h` of several files while it was being loaded.

**Cause.** Every export gave its files the same names, so the old index led to new files.

**Fix.** Each of several files has its hash in its name, so the load gets the old bytes or fails.

**Test.** `an_exports_index_leads_to_no_other_weights_once_it_is_replaced`.

**Cost.** An export reads its files once more, to hash them.
