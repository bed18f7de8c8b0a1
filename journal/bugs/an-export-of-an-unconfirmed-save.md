# `export --from-folders` gave a save that was never confirmed

A reading of the journal, the documents and the tests listed it at the start of the round, and a tester showed it on real processes. The
power failed just after the leader had logged a save. The folders gave it as the last, and the restarted run dropped it.

**The cause.** The best log was replayed to its end.

**The fix.** It is replayed to the last mark that a majority can have signed, counting each witness that wasn't read as a signer. The export
warns of any save in it that the folders don't prove to be confirmed. A logged rollback is still taken, since a restarted run would obey the
order.

**The test.** `a_save_that_was_logged_and_never_confirmed_is_not_taken`, which failed before the fix.

**The cost.** A restart may go on from a mark that only a minority had signed, and so be one save ahead of the export.
