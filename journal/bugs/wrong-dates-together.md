# Clocks that were wrong together expired snapshots, and nobody challenged snapshots' copies

**How it showed.** A swarm restarted with every calendar a year ahead, and its older snapshots were gone within minutes.

**Cause.** A snapshot's age was the date less its id.

**Fix.** No process need have seen the date jump, but the catalog has: the automatic snapshots' ids have a gap. Time in such
gaps [doesn't count](../../docs/internals/snapshots.md#thinning) toward a lifetime. The same keeps the snapshots of a swarm that was off. No format changed.

**What can't be mended.** A swarm has no other date than its members', so a snapshot that is taken meanwhile bears the wrong
one. A jump can't be told from an outage, so it must be believed in the end: here after 256 snapshots, which is ten days
(`known_bug_no_snapshot_is_lost_however_long_every_calendar_is_a_year_ahead`). A rule that never believed it would keep every snapshot of a swarm that was once off, until its disks were full.

**Tests.** `no_snapshot_is_lost_while_every_calendar_is_a_year_ahead` failed before. Three stories begin from a snapshot that a
wrong date has expired. They now let that date stand for 260 snapshots first, and assert what they did.

**Cost.** A swarm that is often off keeps more snapshots, up to 21 of each kind, unless an ordered one needs the room.

**Tried against it.** Calendars that were a year ahead still expired snapshots within minutes on full disks, and in a run with no tiers. Now only
a snapshot that the organiser has ordered takes the room of those that the date alone has expired. With no tiers, a gap is a whole lifetime in which none was
ordered. The two `a_wrong_date_expires_no_snapshot_` stories failed before. The cost is that full disks may take no automatic snapshot after an outage, until the
hourly ones from before it have had their three hours. And in a swarm that never stopped, [weekly snapshots piled up](snapshots-pile-up.md).

## Challenges

A member that listed copies which it couldn't show counted as one of the five. The leader now fetches one checkpoint every
20 s, or at 25 KB/s, and challenges all its holders. A copy that fails is made again, and after two failures all of that member's are.
`copies_for_a_snapshot_that_their_holder_only_claims_are_made_again` failed before. Holders already found rot by themselves
(`corrupt_and_wiped_copies_are_replaced`). A new leader begins afresh, and among 500 members with full-size experts it takes some
hours to come to a given one.
