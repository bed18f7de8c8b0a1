# A node forgot its limits, or stopped for a full disk or a missing key

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A node that rested before it joined forgot its limits and invite | They were saved after joining | They are saved at once; the invite in `pending-invite.json`, which ties the folder to no run | `a_node_that_rests_before_it_joins_remembers_its_invite_and_its_limits` |
| A clock that was set back and then right cleared the month's traffic | The period's end followed the clock back | The later end is remembered, until the clock runs over a billing day | `a_clock_that_is_set_back_past_a_billing_day_and_then_right_keeps_the_count` |
| A node died when its log's disk was full | Printing panics | A node ignores failures to print | `a_node_goes_on_when_its_log_cant_be_written` |
| A node couldn't start on a full disk | It rewrote `folder.json` and `control.json` | The first is left if it is current, and the second overwritten in place | `a_node_starts_on_a_full_disk` |
| A founder exited if its key was in use, or had been moved away | The lock wasn't waited for; the key was read at every waking | It waits; a founded run needs no key | `a_founder_waits_for_its_key_and_later_goes_on_without_it` |
| After a founding had failed, no other folder could found | The key stayed claimed | It is released if no run file was stored | `a_key_whose_founding_failed_founds_from_another_folder` |
| One id of 2^31 in a tokenizer took 8 GB | The library makes room for every id | Ids from 2^24 are refused first | `an_enormous_id_is_refused_before_room_is_made_for_it` |

**Cost.** One more file in a node's folder until it has joined. Lines that can't be printed are lost, and a tokenizer with an id
of 2^24 or more is refused.

The reproductions on real processes of the first, fourth, fifth and sixth pass now. A clock that jumps forward past a
billing day still begins a new period, since that can't be told from a machine that was off.
