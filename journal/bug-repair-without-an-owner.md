# Repair waited for a failover

**How it showed.** With twenty experts a node, a failover took up to 287 s, and nothing repaired the part meanwhile. In a
story where no heir can load a part, its save stayed on two disks once two holders had died. A part that waits for room
stayed at three copies.

**Cause.** Only an owner could make a copy of a save.

**Fix.** The leader has other members fetch [spare copies](../docs/custody.md#saves) from the holders. We kept those out of
the log. A record has room for nine holders, so adding one would in time push out another, and a lying leader could then
replace all the true ones with keys of its own. Every member's `status` counts the saves that have had under three copies
for a minute with no running owner.

**Tests.** The first three in `stories/repair.rs`, each of which failed before. We didn't run the whole `loom` again. Two stories
need an heir that can't get a copy, so their leader now has no room for a spare.

**Left as it is.** A leader with a backlog still takes up to a minute to notice a death, since one that doesn't wait
[takes everybody for dead](an-overloaded-leader.md). Its `status` now says so, which no test covers. A review still waits for one of the
recorded holders, so if only spares are left after a blackout, `order give-up` is needed to find them.

**Cost.** A slow failover may make a copy or two of each part that the heir then makes again. A spare stays until the part's
next save.
