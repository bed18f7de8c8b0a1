# A leaver that heard late reported a loss that never happened

A reading of the journal, the documents and the tests listed it at the start of the round. A leaver slept from the moment of its last save
until its heir had saved twice.

**The cause.** It asks the replicas whether that save was recorded, and a record has only the last two.

**The fix.** Each replica remembers the last save that it saw of a part's last eight epochs. The lineage would not do, since it includes a
deposed owner's unsaved versions.

**The test.** `a_leaver_that_sleeps_through_its_heirs_first_saves_reports_no_loss`.

**The cost.** That memory is not in the log, so the false report remains if the replicas have restarted meanwhile.
