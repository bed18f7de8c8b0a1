# The end of a large source was trained on four times as often

**Found by** the tester of hosts, trainers and progress, at the start of the round.

**How it showed.** The last 32 MiB of a source of 160 MiB had half of the training.

**Cause.** Full volumes have chunks of 1 MiB, and the last one chunks of 256 KiB. Every replicated chunk was loaded, and drawn
from, equally often.

**Fix.** All chunks, mirrored or not, are loaded equally often, and a chunk in memory is drawn from by its size. Weighting the
loading instead would have left a source that fits in memory uneven. No stored corpus changes.

**Test.** `the_last_fifth_of_a_large_source_is_a_fifth_of_what_is_drawn_wherever_it_is_kept` drew 50% before.

**Cost.** None.
