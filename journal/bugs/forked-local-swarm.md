# A forked child deleted its parent's `local_swarm`

Found by the tester of Python and of exports in other programs, at the start of the round. All the nodes' files went
when the child exited.

**Cause.** The child ran `TemporaryDirectory`'s finalizer.

**Fix.** The finalizer checks the process's id.

**Test.** `test_a_forked_child_that_exits_leaves_its_parents_local_swarm_its_files`.

**Cost.** None known.
