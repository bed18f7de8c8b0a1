# Councils that need an order

## A founder that lost its disk as the only voter

**How it showed.** In the strict check's `founder_early dies=3 disk=empty` (seed 91013), nothing was served or saved until `order recover`.

**Cause.** A voter with no log waits for a leader, and nobody else could lead.

**Fix.** Such a founder knows as much as one with its first disk, which is already dealt with. So it makes that first log again, asks the swarm for a later
configuration, and reviews its record. It does so only if the newest chain that it hears of has never had another voter, and the organiser's folder has no note
that the council has grown. A run that began from an import is left out, since the import was on that disk.

**Tests.** `a_founder_that_loses_its_disk_as_the_only_voter_goes_on_with_no_order` failed before.
`a_founder_with_an_empty_disk_does_not_begin_again_on_the_word_of_a_member_that_is_out_of_date` has the note. The story then broke no promise, and saving resumed after 63 s.

**Cost.** If the organiser's folder has gone back too, and the founder meets only members that never saw the council grow, it can start a second council, as it can from its first disk.

**Tried against it.** It could undo confirmed saves. The first ones come about a second before the newcomers vote, and a founder that lost its disk
just then began those parts from random weights, if it met only a member that held none. To wait for the members that the chain names was not
enough, since the chain lags. The organiser's folder now has a list of the first members too, and all but one of them must answer, or else
`order recover` is needed as before. `a_founder_with_an_empty_disk_undoes_no_save_that_it_confirmed_as_the_only_voter` failed before.

That list was only written beside the saves, and not before them. [It now comes first](sole-voters.md).

The second council is the lesser harm. Without this fix `status` advises `order recover` there, and by reading, that census would hear the same members, begin
every part anew, and outrank the true council for good. This one gives way: `a_council_that_the_founder_starts_from_an_empty_disk_gives_way_to_the_one_that_it_forgot`.

## Those that stay

Each waits and loses nothing, and its test also asserts that `status` names `order recover`.

| case | why it stays | test |
| --- | --- | --- |
| The only voter is lost for good. | It commits by itself, so if it is only cut off, it goes on with newcomers, and the others would be a second council. | `known_bug_a_council_goes_on_when_its_only_voter_is_lost` |
| A council of under seven lacks a voter after a blackout. | With five, two old disks and the absent voter may have made a save that the others can't know of. For six, see below. | `known_bug_five_voters_can_spare_one_after_a_blackout` |
| Each new leader dies within about 6 s. | A voter is lost each time, and replacing it takes a leader that long. [Six variants were tried](../keeping-a-majority.md#when-the-leader-dies-first). | `known_bug_a_council_outlives_leaders_that_die_five_seconds_apart` |

It can also happen when only the nine founders die, 3 s apart and the leader first. `a_council_outlives_founders_that_die_leader_first_soon_after_a_crowd_has_come` passed 19 of 20 sets of three seeds at `2b161058`,
where 1.0.0-rc.1 had passed 60 seeds of 60. With `HIVEMESH_SEED_SHIFT=4` the council stops in the middle of a change of voters, and `status` asks for `order recover`. We didn't trace that seed.

**An attempt that failed.** Half of an even council meets every majority. So we let a quorum be any majority of which half the voters are reliable, and six voters then
started without one, and eight without two. Every story passed. The model checker found two leaders in one term, with four voters and with six: two elections overlap, and each
counts a voter that has forgotten its vote in the other. We undid it.

## A rollback whose order is lost

An owner starts a part that has gone back only once it has the order, since that has the rate. Without it, the owner would train at the rate that ruined the model, and no
other member's word can stand in for the organiser's. A follower takes a rollback into its log only if it has the order, so this needs the file of orders to be lost on every
node while the logs are kept. The owners waited in silence. `status` now says so, and that the order must be given again:
`owners_that_lack_the_order_of_a_rollback_say_so_and_go_on_when_it_is_given_again` failed before. The wait is `known_bug_owners_go_on_when_every_copy_of_a_rollbacks_order_is_lost`.

**Tried against it.** There was a way to lose that file with no damage to any disk. A write that failed was never repeated, so an order that came while the disks were full
was gone after the next blackout. It is now repeated every 20 s: `an_order_that_came_while_the_disks_were_full_outlasts_a_later_blackout` failed before.

**An attempt that failed.** We let an owner start after 20 s without the order. Every part was then served and saved, with no warning. But an owner puts no rollback
that it hasn't seen ordered into a checkpoint, so those saves looked like what the order throws away. After a census, a member that still had the order made the
council go back again, and confirmed saves were undone. To take the leader's number instead would let a liar put a part [beyond any rollback](beyond-a-rollback.md). We undid it.
