# A leader let a snapshot's copies dwindle

**How it showed.** A leader asked for no more copies, and two holders died. Ten minutes later their parts still had three. Under churn it could so lose the last snapshot from before it began to lie.

**Cause.** Only the leader knew where the copies were, and only it had them made.

**Fix.** Once a minute, a voter that has room picks a checkpoint that it lacks, asks the leader who has it, and asks those. If fewer than two confirm it, it asks 16 other members too. While it finds some short it counts eight at a time, and it
copies any that has been short three times in a row (`replica/unrepaired.rs`). Its own replica says what was entered, so it needs nobody's word.

We chose that over an election. An honest leader may need hours on slow links, and a holder that one voter can't reach looks just like one that the leader has made up. A wrong election costs much more than a wrong copy.

**Tests.** `a_snapshot_is_repaired_although_its_leader_neglects_that` is the expected failure, with its assertion. It failed before, as did the two in which the leader also hides the holders or names false ones.
`voters_add_no_copies_to_those_of_an_honest_leader` guards the other side.

**Cost.** Six small calls a minute for each voter, once a council has a snapshot. While repair is behind, it is up to 57 and eight fetches.

**Limits.** It buys time for a ban: each voter makes about 160 copies an hour at most, for as long as it has room. Named holders that don't answer are counted, as long as three others confirm the copy. These
copies have no leader's voucher, so a council that has forgotten the snapshot needs two of them.

**Tried against it.** Swarms of 4, 6 and 20 lost a member and gained one, six times in nine minutes. Every part ended with five copies, or four in the smallest, so voters added none to an honest leader's. The snapshot read the same.
Slow links were not tried.
