# Scoring the held-out text moved the model

**How it showed.** `a_rollback_restores_a_snapshots_weights_and_rate` failed once: a paused run that had been rolled back
scored 0.58835 bits, and its snapshot 0.58815.

**Cause.** A rollback changes the count of tokens, so the next interval is scored, even in a pause. A score's calls carried
fair rows as a step's do, so hosts rebalanced their experts' biases, made new versions and saved them. The test failed if
that came before its export. Gradients in flight were not the cause: those of an earlier epoch are refused.

**Fix.** A scorer's calls are probes (`Client::probing`), and count toward no bias. The test is
`a_score_leaves_the_model_as_it_is`. On real processes, 45 s after a rollback in a pause, the export differed from the
snapshot's without the fix, and was the same bytes with it. It costs nothing.

**A test that was wrong.** `a_run_whose_nodes_were_all_killed_...` deleted every save and expected every part to be missed.
When it ran across a full hour there was a snapshot too, whose copies rightly stood in as older saves. It now deletes those
as well, and asserts the same.
