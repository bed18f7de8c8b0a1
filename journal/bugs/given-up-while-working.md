# An order on the small side outranked a council that still saved

**Found by** a reading of the project's records, and shown on real processes, at the start of the round.

**How it showed.** The organiser was cut off with two of eight members, and gave the `order give-up --all` that `status` named. The five went on saving.
When the sides met, a part that was saved at step 510 went on from step 69.

**Cause.** Every member followed the highest generation that it had seen.

**Options.** Nobody can tell the dead from those who are cut off, so the order can't be refused. Once both halves have saved, any automatic choice abandons confirmed saves.
So we didn't build one: neither a second generation that the order would hold in reserve, nor keeping each part's longer history.

**Fix.** The members of a council that has worked for 30 s refuse a later generation that has grown without them, unless they have promised it (`directory/holdout.rs`).
Its leader finds theirs in the DHT, and confirms nothing once two of their signers refuse it. So one half saves, and readers that follow the other get no answer.
The organiser keeps the older half with `order recover`, or the newer by having the older stopped and started again.

**Tests.** `a_council_that_still_works_outlasts_the_order_to_give_it_up_and_goes_on_with_every_save` and `the_organiser_keeps_the_older_half_through_a_new_node`.
`the_saves_of_a_council_that_was_given_up_while_it_ran_are_kept_and_reported` had asserted the loss. It now asserts that there is none until the older half is stopped.

**What failed.** At first the signers were only asked. None but the leader had ever met the new generation, so only one refused. They are now shown it first.

**Cost.** Such a run needs its organiser again, where it used to merge by itself with a loss. That is so even if neither half has learned anything.

## A refusal ended with its process

**How it showed.** After a blackout the older half followed the newer, with no order. It also did two minutes after it had stopped working.

**Fix.** A refusal is on disk, as `refusal-N`, and no timer ends it. Polls spread it to every member, which asks two signers first. It ends with a still later generation, or when most of the older half's signers show that they follow the newer.
A restart can no longer stand for the organiser's choice, so that is `order recover N --keep-newer`. A repeated `give-up --all` is still refused, since its own output suggests repeating it.

**Tests.** `a_council_that_outlasts_the_order_to_give_it_up_also_outlasts_a_blackout`, which failed before, and `the_older_half_keeps_every_save_however_slowly_it_wakes`.
The model check now has the order, as an era that begins from any state with no promises. Each half keeps its own saves through a restart or a recovery, and neither keeps the other's. Refusals are not in the model.

**Cost.** If the older half is gone for good, a member that is left of it stays out until its file is deleted, as its `status` says.

## A blackout just after the halves met, and a half that had only just begun to save

**Found by** the tester of the fixes to custody, once, and by a reading.

**How it showed.** Both halves said that the council had split, and all lost power. Afterwards all followed the newer half. And an older half that had saved for under 30 s gave way at once.

**Cause.** A refusal was written in the background, and a member that had none on disk followed the first later generation that it met. The 30 s stood for "has saved something".

**Fix.** A signer syncs its refusal before it tells anyone. A member that meets a later generation within 20 s of its start first asks its own signers. And polls say whether a save has just been confirmed, which is reason enough to refuse.

**Tests.** `a_split_outlasts_a_blackout_at_the_moment_that_both_halves_report_it` and `a_council_that_was_given_up_holds_out_from_its_first_save_on`.

**Cost.** A member that returns after a give-up joins up to 8 s later. A council that wakes and saves before it finds its successor now needs the organiser's choice.

**What is left.** An older half that is not working when it first meets the newer gives way, since it looks just like the stopped council that the order was meant for. So does one that meets it
before it has a second voter. What that passes over is kept and reported.
