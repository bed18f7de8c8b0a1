# Large `SharedParameters` never started

Found by the tester of Python and of exports in other programs, at the start of the round. Ten million parameters raised
`Unavailable` on home links, though every owner ran.

**Cause.** That of [the last shards' bug](last-shared-parameters.md): each try asked for all the shards again.

**Fix.** The same.

**Test.** The same, whose first pull has twelve million.

**Cost.** None known.
