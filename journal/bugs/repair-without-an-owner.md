# Repair waited for a failover

**How it showed.** With twenty experts a node, a failover took up to 287 s, and nothing repaired the part meanwhile. In a
story where no heir can load a part, its save stayed on two disks once two holders had died. A part that waits for room
stayed at three copies.

**Cause.** Only an owner could make a copy of a save.

**Fix.** The leader has other members fetch [spare copies](../../docs/internals/custody.md#saves) from the holders. We kept those out of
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
(`a_leader_with_a_backlog_says_so_and_has_saves_repaired_in_the_end`). One that doesn't wait [takes everybody for dead](../an-overloaded-leader.md).

**Fix.** A leader whose backlog has stood for 8 s passes the lead to a voter that isn't starved, leads no other council and is as reachable. By then it
counts as starved itself, for five minutes.

**Test.** `a_leader_with_a_backlog_has_saves_repaired_within_half_a_minute` was an expected failure.

**Cost.** An election. We didn't run `modest` again, in which all are slow.

**Tried against it.** With one, two, three or all nine voters slow and flooded for 400 s, the lead moved at most once, no step was dropped, and every part was served at the end.

## Several voters with a backlog

**How it showed.** With the leader and three other voters in that state, the repair took 105, 21 and 95 s.

**Causes.** The leader stayed if two other voters were starved. Without that rule 3 draws of 12 were still late, at 30 to 42 s. In each a starved voter had won the next election, and led for 11 to 15 s.

**Fix.** A leader with a backlog passes the lead to any voter that isn't starved. A replica with a backlog asks for no votes in its first 8 s without a leader, though it still gives its own (`replica/deference.rs`).

**Test.** `saves_are_repaired_within_45_s_though_four_voters_have_a_backlog`. Its twelve draws took 15 to 29 s.

**Still open.** With other luck one took 30.3 s: `known_bug_saves_are_repaired_within_half_a_minute_though_four_voters_have_a_backlog`. In the slowest draws the lead changes 10 to 17 s after the deaths, and the new leader waits 9.5 s for the dead.
Passing the lead on sooner would let it go back to a voter that doesn't yet call itself starved.

**Cost.** Where the lead is too much for anyone, it can pass through all nine voters once in five minutes. Where every voter has a backlog, an election takes 8 s longer. Neither was run, nor was `modest`.
