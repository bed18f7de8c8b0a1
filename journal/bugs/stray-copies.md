# A stray copy was inherited into a forgotten snapshot

**How it showed.** A leader had holders keep a part's save, and died before it was entered. The next leader entered a later one. When the voters then went back to before the snapshot,
and only the first copies were within reach, the council entered those, and the id gave other weights.

**Cause.** A copy didn't say whether it had been entered, and a holder that had room never dropped a stray.

**Fix.** A copy that is made before its entry ends in a mark that says so. Once another replica has confirmed the entry, the holder appends a byte and syncs it. A council
that may have forgotten the snapshot inherits only a checkpoint that some holder has marked so. Only marked copies are listed, so a snapshot that has been called complete can be inherited.

Holders that have room now drop strays too, as long as the council that took the snapshot has not been reviewed since.

**Tests.** Each failed without its fix. `a_council_that_has_forgotten_a_snapshot_enters_no_stray_copy` first showed it, with strays that are put in place by hand.
`the_copies_that_a_leader_has_left_unentered_are_not_inherited_though_their_holders_have_restarted` has a leader leave them, as does `holders_that_have_room_drop_the_stray_copies_that_a_leader_has_left`.

**Cost.** For each snapshot, a holder gets one more call and makes one, and syncs each file once more. The snapshot is called complete a second or two later, or a fetch later on a slow link. Copies that a blackout
leaves unentered are no longer used. Two calls have a new field.

**What is left.** Earlier releases wrote no mark. Their copies count as entered, or none of their snapshots would outlast `order recover`:
`known_bug_a_council_that_has_forgotten_a_snapshot_enters_no_stray_copy_of_an_earlier_release`.

**Tried against it.** A holder dropped any copy that one replica called a stray, even one that it had marked itself. So once a council had forgotten a snapshot and inherited a stray, a lying
leader could have the true copies deleted, and an honest one did so on full disks. A holder now drops as a stray only what it has never marked:
`a_leader_cannot_have_a_copy_that_was_once_entered_dropped_as_a_stray` failed before. Strays of earlier releases therefore keep their room until their snapshot expires.

**The mark was one member's word.** One liar among a stray's holders had it inherited, and a lying replica could have honest holders mark strays. Asking for two marks would lose a part of which one copy
survives. So a leader's voucher now says whether the copy is entered, and the one that says so is appended with the mark. A holder marks nothing that its leader calls unentered. A council that may have forgotten
inherits on two marks, or on one with another member's voucher of that kind. Vouchers of earlier releases count as that kind, as their copies count as marked.

These failed before: `a_council_that_has_forgotten_a_snapshot_enters_no_stray_copy_that_one_holder_lies_about`, `a_replica_cannot_have_a_copy_marked_that_was_never_entered` and
`the_copies_that_a_leader_has_left_unentered_are_not_inherited_though_a_holder_says_it_has_marked_them`. It costs a signature and a few hundred bytes for each mark. A part is no longer inherited if its only
marked copy was marked by a leader on its own disk, or had its append torn. `every_copy_has_the_voucher_of_its_entry_after_a_restart` reads the new ending back.

The rest was read and not run. A mark that a full disk, a restart or a power cut prevents is asked for again every second, and until then the copy is repaired, served and kept as any other,
since all that goes by the catalog. It is only left out of the list's count, so such a snapshot isn't called complete. Whatever a torn append leaves counts as entered, which is true by then.
`export --from-folders` ignores the mark.

**Unmarked copies took a marked one's place.** `leave` counted them among its three, and a full disk among its five, so a part was lost if the catalog was too before any was marked. Both now
want marked copies, though `leave` still gives an unmarked one up for unmarked ones. `a_member_does_not_leave_with_the_only_marked_copy_of_a_part` and `a_full_disk_gives_up_no_marked_copy_for_unmarked_ones`
failed before. A member that leaves just after a snapshot waits for the others' marks, and one reply has a new field.

**A lying leader needed no lying holder,** since the replica that seconds an entry didn't look at the mark. It now wants a witness that has marked its copy, unless the council began the snapshot since its
last review or is still taking it: `no_replica_seconds_the_entry_of_a_stray_into_a_forgotten_snapshot` failed before. So a part whose only marked copy is the leader's own waits for another leader.

**`leave` let the true copy go for a stray.** Once a council had inherited a stray of an earlier release, the holder of the copy that was first entered was told that its folder might go. It now gives up for another checkpoint only a copy
that it has never marked: `a_member_does_not_leave_with_the_only_true_copy_of_a_part_for_which_a_stray_was_inherited` failed before. So whoever holds a stray of an earlier release, or a part of a second council's snapshot whose id the first
has too, is told to keep its folder until that snapshot expires.

Seven real processes of 1.0.0-rc.1 took four snapshots, were killed, and came back as 63c0676b. Two were replaced and one left. Three more were killed, and the council was recovered on the last three. Every snapshot stayed complete, and
exported to the same weights and versions after the upgrade, the repair and the recovery, and after a rollback and a blackout.
