# Snapshots expired, changed or lacked parts, with honest members

The rule is that an id gives the same bytes for ever, of about its own time, and that the newest complete snapshot stays
until a later one is complete.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Four wrong clocks of twelve expired every snapshot, and an id was taken again with other weights. | The date was the median of a fresh seven, and the catalog forgot what had expired. | Thirty members are asked, and a second replica reads the date too. An expired id is never begun again, and is inherited from the disks that still have it. | `four_wrong_clocks_of_twelve_change_no_snapshot`; two in `keeping.rs` where most clocks are wrong |
| One that found no room was finished with weights of an hour later. | It took parts for as long as it lived. | It takes them for ten minutes. | `a_snapshot_that_found_no_room_is_not_completed_with_weights_of_an_hour_later` |
| After two weeks off, a waiting part's last copies expired. | Holders went by the date alone. | They ask the council, which keeps the newest complete one and any with such copies. | `a_swarm_that_was_off_for_two_weeks_keeps_the_last_copies_of_a_part`, `every_council_keeps_its_share_of_the_last_complete_snapshot_while_one_has_a_part_that_waits` |
| After growth, parts that waited for room were left out. | Nobody fetched from holders that were leaving the council. | Another member does. | `a_snapshot_takes_the_parts_that_wait_for_room_after_the_swarm_has_grown` |
| A wrong date at founding stopped all snapshots. | The first date was final. | It can be lowered. | `snapshots_are_taken_once_the_first_nodes_calendar_has_been_put_right` |
| The last snapshot could lack the last steps. | It came after two minutes, whatever was saved. | It waits until no member reports unsaved steps, for a day at most. | `the_last_snapshot_waits_for_the_last_steps_to_be_saved` |
| It was never taken after sixteen ordered ones. | It shared their places. | There are eight spare ones. | `the_last_snapshot_is_taken_after_sixteen_ordered_ones` |

The first test in each of the first five rows is the one that first showed the bug, and passes unchanged. The drill on
real processes that showed the last row now exports the snapshot that `status` names. Seeds 0 to 29 of the simulator pass.

**Cost.** A part whose holders are away for the whole ten minutes is missing from that snapshot for good. Snapshots that
are kept past their time take room. A leader asks thirty members for the date each minute, and not six.

**Tried against it,** by reading only: whether ten minutes are too short where a save takes longer. A snapshot takes the
last save that there is, from its holders' own disks, and waits for no new one. So a slow save leaves a hole only in a part
that has never been saved, and the next snapshot has that part.
