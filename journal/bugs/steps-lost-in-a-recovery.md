# An owner lost its unsaved steps in a recovery, if it had missed the answer to its last save

**Found by** `owners_that_run_keep_their_unsaved_steps_through_a_recovery`, when another change had shifted its timing.

**Cause.** An owner takes its steps into a new generation only if that begins from its own last save. If the signers died between recording a save and saying so,
the generation began from a later one than the owner knew to be saved.

**Fix.** The last checkpoint that it has submitted counts too. The story passes with that alone, and fails without. It costs nothing.
