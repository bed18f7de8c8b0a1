# The text was called safe on a mirror that no volunteer could reach

**Found by** the fourth tester of clients.

**How it showed.** A public run with `--url http://localhost:PORT` was told that it was safe to leave, with 23 chunks on the organiser's disk alone.

**Cause.** The organiser's node believes its own reading of the mirror.

**Fix.** `init` refuses a run with a public `--address` whose mirrors are all at `localhost` or private addresses. The tester of this fix added `0.0.0.0`, which simple servers print.

**Test.** `a_public_run_is_refused_a_mirror_that_only_its_organiser_reaches`.

**Cost.** An intranet's mirror for such a run needs a host name. Nothing can show that a mirror will stay: one with a name, or in a run that is made public later, may still be the organiser's own machine.
