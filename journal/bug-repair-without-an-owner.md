# Repair waited for a failover

**How it showed.** With twenty experts a node, a failover took up to 287 s, and nothing repaired the part meanwhile. In a
story where no heir can load a part, its save stayed on two disks once two holders had died. A part that waits for room
stayed at three copies.

**Cause.** Only an owner could make a copy of a save.

**Fix.** The leader has other members fetch [spare copies](../docs/internals/custody.md#saves) from the holders. We kept those out of
the log. A record has room for nine holders, so adding one would in time push out another, and a lying leader could then
replace all the true ones with keys of its own. Every member's `status` counts the saves that have had under three copies
for a minute with no running owner.

**Tests.** The first three in `stories/repair.rs`, each of which failed before. We didn't run the whole `loom` again. Two stories
need an heir that can't get a copy, so their leader now has no room for a spare.

**Cost.** A slow failover may make a copy or two of each part that the heir then makes again. A spare stays until the part's
next save.

**Tried against it.** After a blackout that only spares outlived, the review waited for a recorded holder until `order give-up`. Now a member
that shows a spare, with the voucher of the leader who asked for it, counts as a holder once the others have been awaited for a minute.
Like a recorded holder, it may have missed a later save that the council has forgotten too; that is then kept and reported.
`a_part_goes_on_after_a_blackout_that_only_its_spare_copies_outlive` failed before.

## A leader with a backlog

Spares didn't help, since they wait for its verdict too. With a slow leader that got more
packets than it could read, a save had only two copies for 49 to 87 s, where it takes 8. The leader's `status` said why
(`a_leader_with_a_backlog_says_so_and_has_saves_repaired_in_the_end`). One that doesn't wait [takes everybody for dead](an-overloaded-leader.md).

**Fix.** A leader whose backlog has stood for 8 s passes the lead to a voter that isn't starved, leads no other council and is as reachable. By then it
counts as starved itself, for five minutes. It stays if two other voters are starved, so where the lead is too much for anyone, that moves only twice in that time.

**Test.** `a_leader_with_a_backlog_has_saves_repaired_within_half_a_minute` was an expected failure.

**Cost.** An election. Where three or more voters are starved, failover is as slow as before. We didn't run `modest` again, in which all are slow.

**Tried against it.** With one, two, three or all nine voters slow and flooded for 400 s, the lead moved at most once, no step was dropped, and every part was served at the end.

**Still open.** With the leader and three other voters in that state, the repair took 105, 21 and 95 s (`known_bug_saves_are_repaired_within_half_a_minute_though_four_voters_have_a_backlog`). We tried passing the lead on however many are starved.
It then took 32, 21 and 32 s, which is better and still late. We didn't keep that. Where the lead is too much for anyone it could go round all nine voters, with an election each time, and we have not run such a swarm with it.
