# `leave` said that a folder might go when it held the only copy

**How it showed.** Five nodes left in turn, each was told that it had handed over, and the model was gone. The same
happened when the others' disks were full, just after a change of leader, during a census, when nobody had room for a
snapshot, and to a node that no leader had polled. A volunteer's text was never looked at.

**Cause.** The node took its leader's word, and the leader wanted only as many copies as there were members with room. It
also counted holders that it had yet to hear from.

**Fix.** The leader's word now means only that it can do no more. The node goes through its own disk
(`member/leave.rs`), asks two replicas what is on record, and asks the holders themselves. A member that is leaving
vouches for nothing. For text it asks its peers afresh, and tells them what it holds, so that they copy the rare pieces at
once (`corpus/src/store/leave.rs`). Steps that could not be saved are counted and reported. A new leader wants three
holders that have reported, and keeps every member that has copies during a search.

**Tests.** The five cases in `stories/durability.rs`, which failed before; `stories/leaving.rs`; the three `holders_...`
tests in `corpus/tests/sharing/`; `the_last_members_are_told_by_pause_and_by_leave_to_keep_their_folders`.

**On real processes.** Of five that left in turn, the last three were told to keep their folders, and all 541 parts were
exported from those. The drill in which the text's holders leave through the page lost no piece.

**Cost.** Three new calls, and two more round trips to leave. The last three nodes of a run are always told to keep their
folders. So is a node with a copy that nobody replicates: a save that its part went on without, until `order discard`, or
a stray copy for a snapshot that never took that part. Where peers have no room for its text, a node waits 10 s longer.

**Limits.** A holder [reads what it can](vouching-unread.md) before it answers, and is believed. One liar among the three leaves two copies.

**Tried against it.** The `many_can_leave_...` stories have half or all of a swarm leave within 1 ms to 60 s and delete their
folders when they may: in calm, during a rollback, a census, a partition or a snapshot, after the leader's death, and with leavers
frozen halfway. None lost a copy. What broke was the record of the answer. It was only in `settings.json`, so a node that
1.0.0-rc.1 had paused still said that its folder might go, and so would one that couldn't rewrite that file on a full disk.
Now the folder is needed unless it has the empty file `handed-over`, which can be removed on any disk
(`a_node_that_an_earlier_release_had_paused_does_not_say_that_it_has_handed_over`).
