# A part whose checkpoints stayed damaged was never saved again

**How it showed.** In seed 7310012 a patient wrecker took its expert past the largest number that a checkpoint holds. Its true weights were by then younger than its false save, so its node held them back for good, and kept the part. We first
made the attack stop short of that number, which only hid the failure. The attack is now as it was.

**Cause.** An owner gave a damaged part back only if its leader asked for it. And it took a checkpoint that no wait could bring within the bound for one that only had to wait. So an honest owner with bad memory kept its part unsaved too, until somebody read `status` and restarted it.

**Fix.** Such a checkpoint counts as damaged too. An owner whose every checkpoint of a part has been damaged for 90 s hands it over by itself. If it is still damaged 45 s later, it goes on from its last save, and `status` says so. A leader gives a part that comes back unasked
to another member, if one has room.

**Test.** `a_part_whose_checkpoints_stay_damaged_goes_to_another_owner_unasked` fails without that. It also has three spells of a minute's damage, which drop nothing. `a_part_that_no_wait_can_bring_within_the_bound_goes_to_another_owner_unasked` has the second kind.

Seed 7310012 failed until that kind counted too. It now passes, and names the known issue of a patient owner.

**Tried against it.** We looked by reading for honest work that is out of any claim's reach, and would now be dropped. There is none: a claim's rate is never below the plan's, and a checkpoint always may have aged by one turnaround. Both tests pass on two more seeds.

**Cost.** The steps since the last save are dropped after 135 s, as a restart would have dropped them. A liar that changes this code [still keeps its part](unsaving-owner.md).

**Tried against it.** At first any infinite movement counted as damage. That dropped work which was only held back, and `an_owner_that_can_save_none_of_its_work_for_over_an_hour_keeps_it` failed. It took in a last save that memory had damaged too, which can be fetched again.
Now only a checkpoint that its host finds younger than the last save counts. The test of that kind tells its fake host so, and the older tests are as they were.

**Tried against it with whole nodes.** A fresh run and an imported one each had a rate of 0 and then of 5, two rollbacks, calendars set back by an hour and a day, a restart, a pause and a blackout. We also ran the stories of
young experts' waypoints, of large experts and of one rollback after another. In about 100,000 measurements of movement no checkpoint was younger than its base, and none failed its own check. In the first two runs no `status` told of damage or of lost steps.
By reading, an age only grows within an epoch, and an owner's base is always what it installed or has saved since.
