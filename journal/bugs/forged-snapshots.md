# A leader forged snapshots, and used up their room

**How it showed.** A voter that led for ten seconds entered its own weights as yesterday's snapshot, or as the next hour's.
It could tell `export --snapshot` and `order rollback` any digests and any rate. And two calls to each member filled the
room for snapshots with copies that never expired.

**Cause.** The catalog, the holders and the readers all took the leader's word.

**Fix.** Each asks a second replica (`replica/seconding.rs`).

- A change of the catalog needs that replica's signature. It checks the date, the order and the rate, and asks a member
  other than the leader whether it holds what is to be entered.
- A holder keeps only what is entered, or what is the part's last save while the snapshot is still being taken. So an
  honest holder's word shows that a copy is true.
- A reader has the whole listing confirmed.
- A leader could still fill every disk with true copies. So a holder without room drops a copy if five members that rank
  before it have it, and the first five never do.
- A Raft snapshot that no replica can judge was taken on trust, and a leader can bring that about by leaving voters on
  probation. Its signers and catalog must now be some other replica's.
- A council that is founded anew took any member's word for old snapshots. It now takes two, or its founder's.
  Each copy is kept with the signature of the leader that asked for it, so one surviving holder is still enough. Our first
  rule took any lone copy after 30 s, which let a liar fill in a part whose holders had all gone.

**Options.** Followers could check a change when they append it. But a rule such as "not too late" is true when an entry is
made and false when the next follower catches up, which would stall honest councils. Pinning each part's label at `Begin`
would leave a hole whenever its holders had just dropped that save.

A log of 1.0.0-rc.1 is applied by the old rules up to the first seconded change, so its replicas don't diverge.

**Tests.** The four in `hostile/last_resort.rs` that first showed it pass. `hostile/snapshots.rs` has the variations. Those of
the true copies, the Raft snapshot and the lone copy were seen to fail with their rules switched off.

**Cost.** A round trip to a replica for each call that makes copies and for each listing, and two for each change. Each
copy is about 100 bytes longer, and more with a personal invite's certificate. One that 1.0.0-rc.1 made has no signature, so after a
recovery it needs a second holder.

**What is left.** A leader can ruin its own share of the parts in the snapshots that fall due while it leads. One that
[leaves parts out](neglected-snapshots.md) is replaced. The node on which the organiser recovers is believed.

**Tried against it.** A leader could come to sign alone, and could give an ordered snapshot a false date.
[Both are mended](a-leaders-last-acts.md).
