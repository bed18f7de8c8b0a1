# A rollback could keep text that was added later

**Found by** a reading of the journal, the documents, the tests and their history, and shown on real processes by its tester, at
the start of the round.

**How it showed.** Text was added while the organiser was cut off from the council, which took a snapshot meanwhile. A rollback to
that snapshot kept the text.

**Cause.** With no list of snapshots, the old mix was noted by its date, and the snapshot's was later.

**Fix.** A snapshot names its mix by the order's stamp, and every change notes the outgoing mix under its stamp.

**Test.** `a_snapshot_whose_council_had_not_heard_of_a_change_keeps_the_mix_before_it`.

**Cost.** One more note for each change. Snapshots that earlier releases took still go by their dates.
