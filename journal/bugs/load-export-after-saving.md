# `load_export` refused a `nemotron_h` that `save_pretrained` wrote

Found by the tester of the fixes to Python and exports. The other readers took it.

**Cause.** `save_pretrained` leaves out `hybrid_override_pattern`.

**Fix.** The blocks' kinds are read from the tensors' names.

**Test.** `test_load_export_reads_what_save_pretrained_made_of_a_nemotron_h`.

**Cost.** None known.
