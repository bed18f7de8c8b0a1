# An export could be zeros, half replaced, or a mixture across a rollback

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Two overlapping exports published zeros | Nothing locked the drafts | A lock, which is checked to be still the folder's before the swap | `an_export_publishes_no_drafts_but_its_own` |
| A kill during the swap left nothing that loads | Files were removed and moved one by one | Every name is led through one link, which is turned at one instant ([`swap.rs`](../crates/node/model/src/files/swap.rs)) | `a_swap_that_is_cut_off_after_any_step_leaves_the_old_export_or_the_new` |
| The earlier export's held-out text vanished | "Can't be had" was taken for "has none" | The export is refused; with `--partial` the file stays | `an_export_that_cant_get_the_held_out_text_keeps_the_earlier_ones` |
| An export had parts from both sides of a rollback | The rollback's number was read once, from the orders | The councils say which rollback each part has been through, before and after. A mixture is refused and never resumed, and a change begins the export anew | `an_export_that_spans_a_rollback_has_none_of_what_was_thrown_away`, `a_reader_sees_which_parts_a_rollback_has_yet_to_reach` |

All four reproductions on real processes pass now. Killed at each of 52 renames and removals in turn, an export left the
old model 19 times and the new one 33 times, and each loaded.

**Left.** `transformers` opens files one
at a time, so a load that spans the instant can take some of each; our readers notice that.

**Cost.** Two more surveys of every council, and an empty `.export-lock` in the folder. An export from the swarm that
1.0.0-rc.1 left unfinished begins anew.

**Tried against it.** An export of a snapshot removed the folder's `contributors.json`, which nothing can replace once the
swarm is gone. It now stays, with a warning. The swap without links was [mended later](bug-swap-without-links.md).

**A resumed export that the strict check flags** ([run 16](../check/PROMISES.md)) is no mixture. The attempt before it was under way while `rollback`
had yet to return. It kept three parts that were 1 to 6 steps below the saves at the last start, but in those saves' epochs, and a rollback begins a new epoch.
So they were fetched after their councils had gone back, and were only as old as that attempt, which the command says. To fetch again every
part that has been saved since would be never to resume in a swarm that trains. We changed neither the export nor the judge.
