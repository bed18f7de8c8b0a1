# A leader had every copy of a shard deleted

**How it showed.** A leader gave itself a shard, and recorded a save on three members who never saw it. Within 45 s no
honest member had any save of it.

**Cause.** Only the leader checks receipts, and a follower calls a save safe if three holders are listed.

**Fix.** A holder drops a copy for a later save only if it has that save itself, or two of the listed holders say that
they have it or a still later one (`holder/successors.rs`). With one liar, one of the two is honest. Asking for the very
digest would chase the saves, which come every 2 s at first.

**Test.** `a_leader_cannot_have_every_copy_of_a_shard_deleted`, which first showed it, passes.

**Cost.** One small call to each listed holder, in an audit that finds something to drop. An old copy stays while fewer
than two of them can be reached.
