# Automatic snapshots took the room that was made for an ordered one

**How it showed.** On full disks, with snapshots whose date had passed, an ordered snapshot was still incomplete after ten minutes, on a third of the seeds.

**Cause.** The old ones were dropped for it after five minutes. But automatic ones with earlier ids were still being taken, and came first.

**Fix.** While an ordered snapshot is in the second half of its ten minutes and lacks parts, automatic ones take nothing, and those with holes get no more copies.
A later automatic one no longer hides that it needs room.

**Test.** `expired_snapshots_make_room_for_an_ordered_one_amid_automatic_ones`, which first showed it, failed before and passes on its twenty seeds.

**Cost.** An automatic snapshot may be five minutes late.

**Tried against it.** The room was also taken from [snapshots that stand in for daily ones](nights.md), which is mended.
