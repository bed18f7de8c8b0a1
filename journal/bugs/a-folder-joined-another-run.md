# A folder joined another run, which deleted its saves

The tester who followed the others' leads found it at the start of the round. Its `settings.json` had been moved away, and it was given
another run's invite.

**The cause.** The store's run file didn't verify under the new organiser's key, so it was set aside as damaged.

**The fix.** It is set aside only once the node has the true run file, and only if the two agree in their founding or their signature, or
the stored one can't be decoded. Otherwise the node refuses to start.

**The test.** `a_folder_with_one_runs_saves_does_not_join_another_organisers_run`, which failed before the fix.

**The cost.** None. A folder that has lost its run file as well shows nothing of its run.
