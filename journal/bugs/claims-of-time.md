# A new leader believed any claim of time, and a young part any age

**How it showed.** After an election, a save that claimed 136 years of training was recorded. A part of under eight
turnarounds could claim any age. Either lifted the bound on a save.

**Fix.** A new leader starts each part with 4 minutes, and adds to that as before. Honest saves get through after an outage
because an owner claims only as much as it needs, and no more than it knows that this leader will believe. No date had to
go into the record. A young part is taken to have a pace of one turnaround a second.

**The seeds.** 995236 now passes. 993531 and 982032 still fail, and not for a claim of time: in each the wrecker's part had
truly trained unsaved for about a minute, for 403 and 132 steps, and the bound for so many steps is wider than the noise.
We considered a bound on how much a save may grow the weights. But honest steps on features that are not centred go
further than the old bound allowed, so it would hold back the very saves that [must go through](held-back-saves.md).
We [added it later](crude-noise.md), in a form that grows with the wait.

**Also open.** An owner that also lies about its age gains as
much by waiting a minute or two. That is the patient owner, whose harm only a rollback undoes.

**Tests.** `a_new_leader_believes_no_more_training_time_than_has_passed` and
`noise_is_refused_in_a_parts_first_seconds_whatever_age_it_claims`.

**Cost.** An election makes a part that is held back for over 2 minutes begin its wait again.
That was [mended later](held-back-waits.md).

## Where no leader checks the claim

A reading of the project's records found this. Holders believed any claim of time, and it lifts their bound. Only a leader checked it, on the receipts. So two liars could have crude noise saved at once, where a patient owner needs minutes. A ban and a rollback undo both.

- A leader needn't read its own receipts, which are not in the log: `a_leader_cannot_save_its_own_part_without_receipts`.
- An owner needn't ask for the commit, and a census then goes on from the copy: `a_census_takes_no_copy_for_which_its_owner_claimed_years_of_training`. A holder that has just
  joined can't tell for how long a part has gone unsaved, and must take honest work that [was held back for hours](held-back-saves.md).

**An attempt that failed.** A follower appended a leader's own save only once one of its other holders had shown the copy. That stopped a leader that had sent its holders nothing, but not one that had sent them the noise
with a claim of years. We undid it. Followers would have to judge the time themselves, from receipts in the log. They would then refuse an honest leader's entries whenever their clocks had stood still, or its log came from
an older release, and that stops a council. The liar would only have to wait some minutes, as [a patient owner](needs-recomputing.md) does.

**Another, for the census.** A holder refused a claim of over four minutes plus twice its own time since it started. The claim of years then got no signature, and the census went on from the true save. But honest work was held
back for good. In a swarm of four whose other members restarted in turn, one a minute, work at 100 times the rate was still unsaved after an hour, where it is otherwise saved in 24 minutes. And an owner that claimed four
minutes still had its copy taken, though that test's host has no bound that depends on the time. We undid it.

**The fix.** No claim and no receipt is now checked only by the member whom it profits.

- A holder that is told of over four minutes asks the replicas other than the owner's. A replica that starts takes the second longest of the others' times, so restarts in turn lose
  no time (`a_leaders_work_that_is_held_back_is_saved_though_all_others_restart_in_turn`).
- So a receipt now shows that the time was checked, and followers needn't judge it. They append a leader's own save once they have seen one. The leader sends them just before the entry. A follower
  that missed that asks the leader, and then the holders and the other replicas. The log's format is as it was.
- A spare holder skipped the check on another's receipt, so an owner and one holder could save noise (`an_owner_and_one_holder_together_cannot_save_noise`). We deleted that short cut.

The three tests were expected failures.

**Cost.** A spare is sent the base and the delta, and not only the checkpoint. A leader makes a small call to each follower for each of its own batches. A leader with no copy of its own, which restarts with
an uncommitted save whose other holders are all away, can't pass that entry on, so another voter must lead or a holder return. Work that is held back begins its wait again if all other replicas restart at once.

## Two liars, of whom one is a replica

Both cases are open. A patient owner can do as much alone within minutes, so neither rule was worth its cost to honest members.

| still open | the rule that we tried | how it failed |
| --- | --- | --- |
| A replica confirms an owner's false time: `known_bug_an_owner_and_a_replica_together_cannot_claim_years_of_training`. | Two replicas must bear the time out. | The holder refused. But a leader already refuses such a save unless it is one of the two, and then they need no honest holder: the test below still failed. By our reading, held-back work would wait while one of three replicas is away. |
| A leader and any other member, whichever owns the part: `known_bug_a_leader_and_one_other_member_cannot_save_noise`. | A follower appends a save only once two holders besides the leader have shown it. | The noise was refused. But every save then costs each follower a round of calls, and the log stands still while holders are away. Two of 22 stories of honest councils changed their outcome: in one a council no longer shrank within 90 s. |
