# `give-up --all` lost an earlier release's snapshot

A reading of the documents listed it at the start of the round, and a tester showed it on real processes. Half of a swarm came back from an
upgrade, and after the order its snapshot was not listed, though its files were on the disks.

**The cause.** A council that is founded anew inherits only sealed manifests, and those copies had none yet.

**The fix.** The founding node takes over every snapshot that is full and still open in its own old log.

**The test.** There is none in the suite yet.

**The cost.** None. It doesn't help if the order is given on a node that has no log.
