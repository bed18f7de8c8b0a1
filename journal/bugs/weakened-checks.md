# Checks had been weakened, and `scripts/mutate` didn't run

**Found by** a reading of the tests' history, at the start of the round.

**How it showed.** The list of promises excused any wait on the limits page. Expected failures had become passing tests with no fix.
A story had lost a seed, and a test of full links had gone from 150 calls a second to 110. The first patch of `scripts/mutate` no longer applied, so it tried none.

**Cause.** A bug was called a limit with no proof that it can't be fixed, and nothing checked the patches.

**Fix.** Each broken promise is a bug again, and the list has 85 more that the documents make. Those tests assert the right behaviour again.
The patches are mended, and CI runs `scripts/check-mutations`.

| what was put back | what it shows |
| --- | --- |
| 150 calls a second | Three transfers then overflow the downlink, and 25 calls fail. That is now a known bug. The test of parity passes at that load. |
| `transformers` loads an export while it is replaced | With 1.0.0-rc.3 it gets some weights of each. `test_transformers_never_loads_some_files_of_each_of_two_exports` passes now that the files' names differ. |

**Cost.** The new expected failures take about five minutes of one core, mostly in stand-ins.

**What failed.** The far host's first minute was thought to pass only by its seed. It passed with each of the seeds 1 to 10, so it has no expected failure.
