# A partial export wrote initial weights over the last copies

Found by a tester of the operator's tools. After most nodes were lost, `export --partial` into the earlier export's folder
reset 16 of its 45 trained parts.

**Cause.** The export never looked at which saves the folder had.

**Fix.** It refuses if the folder has a later save of any part for which it has only a stand-in.

**Test.** `a_partial_export_replaces_no_save_that_it_lacks`.

**Cost.** Such an export needs another folder, and the refusal comes only after the download.
