# No automatic snapshot was complete while a council had no save

**Found by** a tester of the core, on real processes. A Python program taught only the experts of one council of two. Every automatic snapshot lacked the other's parts, so it could be neither exported nor rolled back to.

**Cause.** A council began no automatic snapshot before its own first save, so as not to fill the disks with initial weights.

**Fix.** A leader whose council has had no save for a minute asks the others in turn, one every 10 s. Once one of them has an automatic snapshot, it takes its shares too.

**Test.** `automatic_snapshots_are_complete_though_a_council_has_no_save`, which failed before.

**Cost.** Those questions, while nothing is saved. The first snapshot is completed late, by 10 s for each council that is asked in vain. A lying replica can have initial weights kept.
