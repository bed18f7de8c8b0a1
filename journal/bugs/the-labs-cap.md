# The lab's cap stopped a host's arithmetic for minutes

**Who found it.** The tester of whole scenarios, at the start of the round.

**How it showed.** In `modest` with seed 9127, two hosts that no fault touched stopped for 2 and 3.5 minutes. The one that was traced made no step, began no save and refused
every call for `host_processor`. It had been using 0.10 to 0.12 of a core under a cap of 0.08.

**The cause.** The cap had two accounts that disagreed. The node's own thread was forgiven 100 ms in *every* period of 100 ms, so it could use twice the cap for ever.
Jobs waited until the whole process was within the cap. So the thread's excess piled up as a debt that only jobs paid. The simulator had a copy of both rules.
There, a thread that wanted 0.11 of a core under a cap of 0.08 got 0.111, and after three minutes a job waited 69 s. That shows the mechanism. The run's history was not at hand, so we didn't compute those two hosts' debts.

**The fix.** In the lab's new `CpuCap`, the thread's debt carries over from period to period, and while jobs are held back it gets three quarters of the cap.
That is stricter than before: the thread gets less, and jobs still wait for all of the process's debt. No scenario, seed or limit changed.
Bounding a job's wait was rejected untried, since a node would then get more than its cap.

**The tests.** Two tests in `testbed/tests/cpu_cap.rs` fail by the old rules, with the figures above, and passed when the simulator was given `CpuCap`.
`jobs_go_on_beside_a_thread_that_wants_more_than_the_cap_and_together_they_get_just_the_cap` tests the arithmetic alone.
On real processes, `modest` was cut down to 36 nodes, 256 experts and 75 s, and run once, only with the fix. Every promise held, and no work stayed unsaved for over 30 s. Its nodes used at most 0.07 of a core on average, so that
says only that the lab still works. **The whole of `modest` was not run.** The stalls in [earlier runs](../timing-of-rc3.md) began in the first 25 s, and may have another cause.

**The cost.** A capped node's thread is frozen more often, so earlier figures for capped scenarios are too kind.

**The simulator** now uses `CpuCap` too, so those two tests are plain ones. A first attempt had turned one story red by [a bug in placement](more-experts-for-a-late-host.md).

## A host whose arithmetic gets no processor

**How it showed.** That host kept its parts. Arithmetic runs at the lowest priority, so busy programs can do the same to a volunteer.

**The causes.** A node called itself starved only when its own thread lagged. And a handover needs a checkpoint, which is arithmetic too. Mending only the first had no effect.

**The fix.** A node is also starved once its oldest call's arithmetic has been over 3 s old for 8 s. If a starved owner has not handed a part over in 45 s, and reports no unsaved work, its leader gives the part to another.

**The test.** `a_host_whose_arithmetic_gets_no_processor_loses_its_experts` was an expected failure, and failed with only the first half of the fix.

**The cost.** Gradients that such an owner has taken, but has had no processor to apply, are dropped.

**With unsaved steps** such an owner at first kept its parts, which then served nobody for as long as it was starved. Now it reports when one call's arithmetic has taken 45 s, and its parts are then taken too, if another live member holds their last saves.
They go on from those, as after a crash, and the unsaved steps are dropped. An owner that is only slow keeps its parts until it has saved them.
`a_host_whose_arithmetic_gets_no_processor_loses_its_experts_though_it_has_unsaved_steps` failed without that.
