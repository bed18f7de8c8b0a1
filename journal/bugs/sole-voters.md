# A council's only voter could start a second one, where no note stopped it

The [note in the organiser's folder](second-council.md) left gaps, which we knew of by reading. Stories in `stories/sole_voters.rs` showed each of them:
parts began from older saves or from the initial weights. A sole voter commits by itself, so no quorum notices that its disk has gone back.

| how it showed | fix (`replica/sole_voter.rs`) | test, which failed before |
| --- | --- | --- |
| A swarm shrank to a member that isn't the founder, and grew again. That member went back to its disk from between. | A sole voter that has saves and no organiser's folder waits until one of its former signers or holders answers. | `a_last_voter_that_is_not_the_founder_starts_no_second_council_from_an_old_disk` |
| A voter went back to just before it promoted its learners. | All but one of the learners in its log must answer. | `a_voter_that_goes_back_to_just_before_a_promotion_waits_for_its_learners` |
| The founder died before the note of growth was written. | The list of its first members is written first, and nobody else is promoted. All but one of them must answer. | `a_founder_that_dies_just_as_its_council_grows_starts_no_second_one_from_its_first_disk` |
| On a slow drive, the first saves came before that list. | A save waits until its holders are on it. | `a_founder_confirms_no_save_on_members_that_its_note_lacks` |
| A second council that began late in a run never gave way, since its age was counted from the founding. | Its age counts from where the two parted (`fork.rs`). | `a_second_council_that_a_last_voter_starts_gives_way_however_old_the_run_is` |

In the fourth we saw the list missing, but no save lost for it on 13 seeds, since the chain named the holders by then.

**Cost.** A swarm's last member that restarts without the organiser's folder hosts nothing until an old member returns, or until `order recover`. So does a founder that restarts
in the second before its council grows, if two of its first members never return. `status` says so. A run's first saves and voters wait for one write to the organiser's folder.

**Tried against it.** The list only grew, so two visitors that had passed by, without the council's growing, kept a lone founder from ever resuming. While the founder leads alone, it now strikes out
those that are gone and have neither a save nor a replica. `a_founder_whose_visitors_never_made_its_council_grow_resumes_alone` fails without that.

A write to the organiser's folder that hangs held up the first growth with no word of why. `status` now says so after 10 s: `a_founder_says_so_while_it_waits_for_the_organisers_folder`, which failed before.

On real processes a lone founder, a swarm of two and one of three all resumed after a kill, the last also on folders of 7fe0a998. A founder to which three had shrunk hosted again within 120 s, as before these fixes.
A last member without the key waited, said why, and went on after `order recover`. Each export that followed had all the saves, as had those from the last node's folder.

**What is left.** An old member that missed the growth says just what it would if there had been none. To wait for more of them would stop every swarm whose members have left for good, and would
still miss one that grew on newcomers alone. `known_bug_a_last_voter_that_meets_only_an_outdated_member_starts_no_second_council` shows it, and that second council does give way.
We tried waiting for most of the former members, and undid it. `a_last_voter_that_restarts_says_why_it_waits_and_goes_on_with_any_old_member_or_the_order` then failed, and where the swarm
had grown on newcomers alone a second council still began, with all four former members answering.

## A folder that can't be written

**How it showed.** The organiser's folder was full while the council grew, and the founder then returned with its first disk. It started a second council.

**Cause.** A write that failed let the first saves and voters go ahead, so both disks were those of a founder that nobody had joined. So did a folder that couldn't be read.

**Fix.** They wait until the first members are written down, which is tried every 10 s, and `status` says so. `a_founder_that_could_write_no_note_starts_no_second_council` has a full folder, with which it had been expected to fail, and an unreadable one.

**Cost.** A new run saves nothing, and keeps its one voter, for as long as the organiser's folder is full or read-only.

## A later growth

**How it showed.** A swarm shrank to its founder and grew again, and the founder died before a slow drive had the note of that. With its disk from between it started a second council, since a founder with a folder waits for no former member.

**Fix.** A sole voter first notes the configuration that has two learners, and saves and promotions wait for that. An older disk is then outgrown, and a newer one waits for those learners. That holds after `order recover` too.
`a_founder_that_dies_just_as_its_council_grows_again_starts_no_second_one` failed before.

**Cost.** One write to the organiser's folder, and up to a second. If that write hangs they go on waiting, and `status` says so.

**Tried against it.** After `order recover` on the founder, with a folder that is full or unreadable, and with a power cut at five moments while its own disk syncs more slowly than the folder. It went on each time, on five seeds:
`a_council_is_recovered_on_the_founder_although_the_organisers_folder_is_full_or_unreadable` and `the_note_stops_no_founder_whose_own_slow_disk_loses_power_just_after_a_recovery`.

A swarm also shrank to its founder and grew again three times over: with one council and three, with old members and new, and with restarts and `order recover` between. On three seeds it had grown within 13 s each time, and saved.
But members that keep coming while the folder is slow or full [can leave the council with one voter](learners-pile-up.md).

**What is left.** They don't wait for a write that fails: `known_bug_a_founder_that_could_write_no_note_of_a_later_growth_starts_no_second_council`. We built that too, and undid it. The expected failure then passed, but
`a_swarm_grows_again_and_saves_although_the_organisers_folder_cannot_be_written` failed. A small swarm whose organiser has put the key's drive away would stop saving whenever it had been down to two. No rule passes both,
since nothing else outlasts the founder's disk.
