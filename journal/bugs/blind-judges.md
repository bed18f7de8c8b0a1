# The simulator passed what it should have failed, and the tests depended on the project's own text

**How it showed.** Seeds passed with a saved model of up to 16 bits a byte, and with no word of the `order recover` or
`give-up` that they had needed. No seed downloaded a save, deleted a folder after `leave`, had more than two stale voters,
returned the founder's first disk or changed the rate. Editing `ARCHITECTURE.md` or the model's source changed two Python tests.

**Cause.** The draws kept within the design's stated bounds, and the judge compared versions only between calls.

**Fix.** [The guide](../../docs/internals/simulator.md#what-a-seed-does) has the downloads, the sequels and the new limit on a wreck. A
seed that was let off with something says so. The Python tests train on copies that never change, and timed tests have
cores of their own.

**Tests.** `what_a_client_has_downloaded_counts_as_seen` plants violations of the new rule. The sequel with the founder's
first disk failed seeds 2110005, 2110007 and 2120022, until [that bug's second fix](second-council.md). The new limit
fails seed 3000075, in which [one of only two trainers lies](needs-recomputing.md), and seed 2120012, which has the same attack.

A sequel at first counted reports of losses, and not the saves lost. That failed seed 3000315, in which four voters with old
disks replayed an earlier `give-up` and reported it again.

**Cost.** About a third of the seeds have a sequel, and take longer.

## What the judges still missed

| blind spot | now | planted in |
| --- | --- | --- |
| Saving was judged only after the last fault. | Work may not stay unsaved for 85 s while its owner and enough of its council are well. That fails a seed and the black-box judge. The lab reports it, but its exit code is for the five promises. | `work_must_be_saved_amid_faults_while_its_owner_and_enough_voters_are_well`, `a_stall_that_no_fault_explains_fails_the_run_though_saving_resumes`, `test_work_stays_unsaved_amid_faults` |
| A gradient could go to a deposed owner. | It may not be taken once its client has seen the heir. | `no_gradient_is_taken_by_an_owner_whose_heir_its_client_has_seen`, `test_a_deposed_owner_takes_a_gradient` |
| The lab's probes read no saves, and no download's hash was recorded. | They do, and it is. | `a_download_has_the_hash_of_its_version` |
| Deadlines were judged only on recorded parts. | A late call to any other part enters the ledger. | `a_part_with_no_history_is_still_watched_for_late_calls` |
| Any hostile holder counted as having lost its copy. | Only one that keeps none does. | `a_hostile_holder_has_lost_its_copy_only_if_it_keeps_none` |
| Nothing compared the export with what trainers see. | Each drawn seed ends with a download of every part, which must score within 0.03 bits of each trainer. The test of routing with slow hosts has 0.03 for 0.05. | `an_export_that_scores_otherwise_than_the_trainers_do_is_noticed` |
| A sequel believed the swarm's own reports of losses. | Each part's last save must descend from the one before the sequel. | `a_part_that_has_begun_again_is_noticed_though_the_checker_excuses_it` |

Seeds also draw the five remaining attacks, too little room, and pauses and changes of rate amid their faults. Those draws have
random numbers of their own, so each seed keeps its faults.

**What they found.**

- Seed 4100040: [a reader stayed with a deposed liar](reader-stays-with-a-liar.md).
- Seed 4100032: [a full disk counted as a voter's restart](full-disk-restart.md).
- Seed 4100044: [an owner that saved nothing more kept its parts](unsaving-owner.md).
- With `frame` and `patient_wreck`, one version names two sets of weights. The hash comes from the owner too, and a caller
  can't know what the others were told unless it asks them on every call.
- Seed 4100104 was the checker's fault: it couldn't follow an heir's descent through a version that a liar had made up.
- Seed 4100251 was the new rule's: it took a save at the end of the 85 s to show that a restarted voter had caught up at their start.
  In it, three parts also went unsaved for 80 s after their council came back from 2.5 hours away, and were then given back without
  their unsaved steps, as `status` says. That was before a new leader learned how long parts had gone unsaved.
  `work_that_waited_long_for_a_council_is_saved_though_its_leaders_change` tries for the case, and passes on eight seeds. [With the same leader](council-stood-still.md) it did happen.
- Seeds 4100174, 4100352 and 4100356: the export and the trainers differed by 0.09 to 0.34 bits, on a model that one of only two
  trainers had spoilt. In the second it went from 5 bits to 27 after the last score, so the last export is now judged for a wreck too.
- In seed 4100375 the checker let a second council's owner use up the excuse of an earlier rollback. An order now excuses no owner
  that began after one of a higher epoch (`a_rollback_excuses_no_owner_of_a_lower_epoch`).
- Seed 4100399: [all biases rose to their limit](biases-at-their-limit.md), and the export routed otherwise than the trainers.
- Seed 4100211 was the simulator's: it wanted a save of a shard whose trainers had all gone for good before it had anything to save.
- Seeds 4100200 and 4100206: a patient owner left experts whose outputs are too large to use, which is that known issue. A join to
  one counts as answered, and the sweep at the end still doesn't count it.

A seed that meets a known issue says so by name, and only the liar's own versions are excused.

**Not done.** The export is compared at rest, so a difference in routing that lasts only under load is left to
`the_saved_model_routes_as_it_was_trained_when_two_hosts_are_slow`. On real processes only `scripts/long-run.py` compares the two.
A download that fails amid faults is not judged. Stalls are not judged while a voter is hostile.

**Tried against it.**

- Seed 5000105 was the rule for stalls' fault. Three of seven voters restarted while a fourth was cut off, so the council reviewed its
  record and waited its minute for that one. The rule now grants that minute, only if under half of the voters are sure and a voter or holder is away.
- Seed 7700006 had the fault of seed 4100251, on an earlier build: the stall was found only in the 85 s that ended with a save. Four of its
  voters were away and a fifth had restarted. Both pass now, and so do seeds 440 and 500, which name the founder's known issue.
- Four excuses were wider than their issues. A wreck before a patient owner had turned, any failure of the last comparison after a lone
  liar, and the naming of a trainer that `frame` had not lied to now fail. A wrecked export after a loss passed plainly, and now says so.
