# The simulator passed what it should have failed, and the tests depended on the project's own text

**How it showed.** Seeds passed with a saved model of up to 16 bits a byte, and with no word of the `order recover` or
`give-up` that they had needed. No seed downloaded a save, deleted a folder after `leave`, had more than two stale voters,
returned the founder's first disk or changed the rate. Editing `ARCHITECTURE.md` or the model's source changed two Python tests.

**Cause.** The draws kept within the design's stated bounds, and the judge compared versions only between calls.

**Fix.** [The guide](../docs/simulator.md#what-a-seed-does) has the downloads, the sequels and the new limit on a wreck. A
seed that was let off with something says so. The Python tests train on copies that never change, and timed tests have
cores of their own.

**Tests.** `what_a_client_has_downloaded_counts_as_seen` plants violations of the new rule. The sequel with the founder's
first disk failed seeds 2110005, 2110007 and 2120022, until [that bug's second fix](bug-second-council.md). The new limit
fails seed 3000075, in which [one of only two trainers lies](bug-needs-recomputing.md), and seed 2120012, which has the same attack.

A sequel at first counted reports of losses, and not the saves lost. That failed seed 3000315, in which four voters with old
disks replayed an earlier `give-up` and reported it again.

**Cost.** About a third of the seeds have a sequel, and take longer.

**Not done.** No seed has parts that wait for room, a founder without the organiser's folder, or the attacks
`patient_wreck`, `frame` and `overcount`. Saving is still judged only once the faults are over. The lab's probes download
nothing, and no judge of a scenario compares the export with what trainers see.
