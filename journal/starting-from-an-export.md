# Starting from an export, and exporting from stopped nodes

**Decision.** An imported model is the parts' first saves, held by the founder alone, and a council sends only as many
owners to fetch them as the founder's uplink can serve in 11 s. Through 10 Mbps, 96 experts of 3 MB were all running
after 278 s, against 230 s for the bytes alone. Without that limit **none** was running after 900 s. In the other
direction, `export --from-folders` takes the saves that the voters' Raft logs name, and not the highest versions on the
disks.

## The problem

A run could only start from its seed, and an export needed a running swarm. So a backup could not be restored, and a
swarm that had died took its model with it, though the model was on its disks.

## How the weights reach their owners

These are arguments; only the last design was built.

| design | why not |
| --- | --- |
| The founder owns every part at first, and hands them over | It must hold the model, with its optimizers, in memory. |
| The weights travel like the corpus, and an owner with no save fetches them in place of the seed's | It is a second way to keep weights, with its own rules for copies, repair and the founder's leaving. And "no save" would mean two things, so one missed case would start a part from random weights in silence. |
| **They are the first saves** | Chosen. |

The founder copies the checkpoints into its checkpoint store, and each council's initial state names them as saves at
version `0.0.1`. The existing rules do the rest. An owner starts from the save or waits for it, a save on one disk is
repaired at once, and a holder drops its copy when a later one is on three live peers. So the founder may leave exactly
when it holds no imported checkpoint, and `status` shows that. The version's step is 1 so that trainers don't mistake
the trunk for the seed's initial weights. The run file has a hash of the checkpoints and the model's settings, so a run
is founded on them or not at all.

**A wrong guess:** that the existing rules were enough. The test in which the founder leaves too soon failed at first,
because after ten minutes the council gave up the import and went on from random weights. That timer has since gone for
all saves ([waiting for holders](waiting-for-holders.md)). An import has one rule more: even if the founder reports its
disk lost, the part waits for the organiser.

## One uplink, and everybody at once

Every owner's first fetch goes to the same machine. In the testbed, with a founder on 10 Mbps that runs no part itself,
and one run of each:

| experts of 3 MB, and other nodes | all at once | as many as the uplink serves in 11 s | the bytes alone |
| --- | --- | --- | --- |
| 24 and 24 (seed 741) | none after 900 s; 1,092 MB sent | all after 76 s; 77 MB sent | 58 s; 72 MB |
| 96 and 48 (seed 742) | none after 900 s; 1,097 MB sent | all after 278 s; 308 MB sent | 230 s; 288 MB |

Our reading is that when all fetches share the link, none ends within 45 s. The council then takes the part from an
owner that has not started it, and the next owner begins from nothing. The limit of 11 s is a quarter of that timeout,
at the rate that the founder reports.

If the founder runs the parts itself before others come, it is the one that repairs them, and sends each several times.
With 40 experts and 20 newcomers (seed 77) it sent 459 MB for a model of 120 MB, and was free to go after 395 s.

## Which copy is the last save

The highest version on any disk is wrong in three cases, and the tests in `offline.rs` stop a swarm in the first two:

- Just after a rollback, the ruined weights have the highest version, until an owner has saved the old ones again.
- After a recovery, the council that was cut off may have gone on saving.
- A copy may never have been accepted. Any member can store one, with any version.

So each council's most advanced log is replayed, with its uncommitted entries, as its next leader would commit them.
With a majority of that log's voters among the folders it has every committed entry, and its word is final. With fewer
it may be behind, so a newer copy from its epoch or a later one is taken instead, with a warning. A rollback that had
reached only some parts is refused, since the mixture is no model that anybody asked for.

## On real processes

`restore.rs` in the command's tests trains five nodes, kills them all, exports from their folders and checks that no
byte in them changed. A new run from that export, with its founder gone, exports within 0.002 bits per byte of it, and a
trainer that joins then starts near that loss. [Large exports](large-exports.md) has the memory that this takes at 2.3B
weights.

## Left as it is

An imported part's age is zero, so its learning rate starts at its highest. We have not measured how far that first sets
back a model that had finished its schedule.

We don't count that as a bug. An import begins a new run, and an export has no optimizer's state or ages to go on from. The weights arrive exactly (`saved_weights_are_imported_exactly_whatever_their_scales`),
the export stays as it was, and the rate is what the new run's file asks for. With `warm_up_tokens` it begins at a hundredth (`the_rate_warms_up_holds_and_decays`), and [the guide](../docs/guides/organisers.md) says how to go on gently.
