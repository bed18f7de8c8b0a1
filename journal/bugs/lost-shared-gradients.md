# `SharedParameters` learned nothing, and said nothing

Found by the tester of Python and of exports in other programs. A step took over five minutes. The second tester of
clients saw the same of a slow trainer beside a fast one, and a reading of the project's records after an outage.

**Cause.** A shard's ticket lasted five minutes, and `step` dropped the outcomes of its gradients.

**Fix.** A program's ticket to a shard lasts until it is stale. `step` raises if no shard took the last two gradients,
or some shard has taken none for 30 s.

**Test.** `test_a_step_of_over_five_minutes_learns`, `a_programs_pull_lasts_until_it_is_stale`,
`test_step_raises_once_its_gradients_go_on_being_refused`.

**Cost.** A program must catch `CallError` from `step` in more cases. A much slower trainer is told that it is stale,
and still teaches nothing.
