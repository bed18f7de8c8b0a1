# The test loop

**Decision.** Tests use cargo's `dev` profile, and nextest schedules them. The wire has one version.

**The problem.** Tests were built with `--release`, which is not incremental and wraps on overflow. One comment in custody cost 11.4 minutes of processor to
rebuild its tests. A script in Bash pinned whole suites to cores, and there was no quick tier.

| choice | why |
| --- | --- |
| Our crates at `opt-level = 2`, incremental, with overflow checks and debug assertions | Swarms on virtual time are too slow unoptimised. We didn't time level 1. |
| Libraries as in a release | They are built once, and QUIC and signatures are much of a story's time. |
| A test on real processes takes four of nextest's places, and goes last | It replaces the pinned cores, on a machine of any size. |
| The quick tier is the unit tests, less custody's attacks and the model checks | Choosing by suite needs no list of names. Those left out took up to three minutes each. |

**What it gained.** One comment in `custody/src/owner/save.rs` now costs 76 s of processor to rebuild the library and its stories, in one run on a busy machine. That isn't quite the
same work as the 11.4 minutes, which included the unit tests' binary. We expected a few seconds. A comment moves every later line, and so the places that panics name, which is probably why it isn't less.
No test failed for an overflow.

**What it cost.** A build folder is about 6 GB, most of it the incremental cache. We didn't compare how fast the tests themselves run in the two profiles.

**One wire version.** Calls could be encoded differently for each connection, for rolling upgrades. No two releases had ever spoken to each other, and only a test used it.
It is gone, with the script that tried it; `f9f28bba` has both. The handshake keeps its layout, so that any two builds still say why they don't connect.

**A trap.** Three tests have their own copy of a message, to send what an honest client wouldn't. A new field broke them, and only the full suite showed it.
