# `forward` raised `Moved` with no new owner

Found by the tester who checked clients' records, at the start of the round. It took two threads and no fault.

**Cause.** An answer that another call's later version had overtaken was raised as `Moved`, which tells the caller that
its tickets are void.

**Fix.** It is raised as `Busy`.

**Test.** `test_a_thread_that_gets_the_interpreter_late_is_not_shown_a_version_that_another_has_passed`, which had expected
`Moved`.

**Cost.** None known.
