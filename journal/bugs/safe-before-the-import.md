# `safe_to_leave` was true while only the founder had an imported model

**Found by** the second tester of the operator's tools.

**How it showed.** In a run from `init --from` that still gathered, `status --json` said so with 313 imported parts held. When the founder went, those parts waited for it.

**Cause.** Only the words of `status` took imports into account.

**Fix.** The node's status does, for every reader.

**Test.** `it_is_not_safe_to_leave_while_only_the_founder_has_the_imported_parts`.

**Cost.** None.
