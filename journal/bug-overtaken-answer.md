# `forward` raised `Moved` with no new owner

Found by the tester who checked clients' records, at the start of the round. It took two threads and no fault.

**Cause.** An answer that another call's later version had overtaken was raised as `Moved`, which tells the caller that
its tickets are void.

**Fix.** It is raised as `Busy`.

**Test.** None: loopback doesn't reorder answers, and the Python module has no tests in Rust.

**Cost.** None known.
