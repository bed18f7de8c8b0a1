# A new leader believed any claim of time, and a young part any age

**How it showed.** After an election, a save that claimed 136 years of training was recorded. A part of under eight
turnarounds could claim any age. Either lifted the bound on a save.

**Fix.** A new leader starts each part with 4 minutes, and adds to that as before. Honest saves get through after an outage
because an owner claims only as much as it needs, and no more than it knows that this leader will believe. No date had to
go into the record. A young part is taken to have a pace of one turnaround a second.

**The seeds.** 995236 now passes. 993531 and 982032 still fail, and not for a claim of time: in each the wrecker's part had
truly trained unsaved for about a minute, for 403 and 132 steps, and the bound for so many steps is wider than the noise.
We considered a bound on how much a save may grow the weights. But honest steps on features that are not centred go
further than the old bound allowed, so it would hold back the very saves that [must go through](bug-held-back-saves.md).
We [added it later](bug-crude-noise.md), in a form that grows with the wait.

**Also open.** A leader checks nobody's receipts for its own parts, and an owner that also lies about its age gains as
much by waiting a minute or two. Both are the patient owner, whose harm only a rollback undoes.

**Tests.** `a_new_leader_believes_no_more_training_time_than_has_passed` and
`noise_is_refused_in_a_parts_first_seconds_whatever_age_it_claims`.

**Cost.** An election makes a part that is held back for over 2 minutes begin its wait again.
That was [mended later](bug-held-back-waits.md).
