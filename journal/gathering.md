# Waiting for enough memory, and a memory limit that holds

**Decision.** A node works out from the model's sizes what fits its limits, reserves memory before it allocates any, and
tells its councils how much *room* it has. A new council *gathers*: it assigns nothing until its members have 1.2 times
the room that its parts need. Parts that nobody has room for wait on disk. With `--memory-mb 2000` and three volunteers,
`loom` took **at most 34 MB per node,** and all four nodes said that about 202 more were needed. Forced to start, they
ran all 1,088 shards and 38 experts in at most 1,090 MB; nothing trained, so the optimizers' memory was untouched.

## The problem

The founder of `loom` took 44 GB in 40 s. Its councils gave every part to whoever was there, and the limit was kept only
afterwards: a supervisor saw that the process was over it, and halved its parts every 15 s. But a part could go only to
an heir. So with no room anywhere nothing went, and each node in turn paused itself and left its parts to the others.

## What was chosen

These were reasoned about, and only the chosen ones built.

| choice | instead of | why |
| --- | --- | --- |
| Room in bytes. | A number of parts. | `loom` has 4,096 experts of 56 MB and 1,088 shards of 3 MB. |
| Sizes counted from what the code allocates, with the supervisor's reading as a correction. | The reading alone. | An optimizer's pages are touched only at its first step, so the reading comes too late. And a count is the same in the simulator and in `init`. |
| One step is always provided for, and more take what hosting leaves. | A fixed split. | A node has two dozen experts among 200 volunteers, and one among 4,000. |
| Each council is offered a share of what is free. | All of it. | Ten councils would each fill the same room. |
| The same. | A fixed share of the whole. | After a mass departure each node serves more councils, so all its shares would shrink and its parts move. |
| Each council decides for itself when to start. | One decision for the run. | Trainers wait for every shard anyway, and a council's state shows whether it has started, so there is no new state to agree on. |
| A shard, or a part with under three live copies, displaces an expert. | Room that is kept for them. | It costs nothing while there is no shortage, and has no size to guess. |

The price of separate decisions is that the poorest council sets the pace. With 200 members, each in four of ten
councils, a council's room has a standard deviation of about 9%, and the least of ten is about 13% under the mean. That
is arithmetic, and `init` allows for it. So it asks for 236 volunteers where four members' `status` implies 206.

## The estimate against real processes

For `loom` with 32,768 tokens the estimate gives a trainer 1.8 GB, one step included. A node plans for nine tenths of
its limit, less 360 MB for the program and for hosting's work.

We filled four real nodes of 4,000 MB by `order start`, with `loom`'s trunk and 96 of its experts, and let them train on
a machine whose load was over 100. Each ran 272 shards and 10 experts, and 56 experts waited. In five minutes their
resident memory peaked at **3,025 to 3,142 MB**, where 3,600 were planned. So the plan errs on the safe side. Each node
took only a few steps in a minute, and had one in flight; several at once are not measured here.

## What went wrong

- **A newcomer was counted ten times.** It serves one council until it is told to serve more, so that council counted
  all of its room, and scaled it up. In the test with three councils, two started early. A member now says when it
  doesn't yet know how many it serves.
- **Waiting parts blocked all handovers.** They counted toward the tenth of the parts that may be moving at once. So
  after a mass departure no host made way for a part that needed repair, which stayed at two copies.
- **Displacing never stopped.** An overfull node charges the excess to one council. The other councils saw a node that
  was exactly full, and displaced another expert at every poll. On real nodes about 76 experts had owners where 40
  fitted, and epochs kept rising. The reservations held: no node passed 3,078 MB.
- **One council starved another.** After `order start`, the first council to move filled every node with its experts.
  The second could displace only its own experts, and had none running, so 100 shards had no owner and nobody trained.
  The node now says whether it has an expert to displace, and which council must shed one. In the next trial no part
  moved once it had started.
- **Five experts never started.** Ten councils had together assigned a little too much, and a node sheds only what it is
  running. A council now takes back a part that has waited 45 s on such a node. A unit test of the leader shows that;
  the trial was not repeated.
- **One council never started.** At [the first launch of the whole `loom`](the-whole-loom.md#the-first-launch-failed),
  200 nodes had 1.6 times the room that it wanted, and one of ten councils was still gathering 65 s after the others had
  started. Each leader decides from its own 10 to 28 members how many councils they serve. Worked out from that run's
  ids, the poorest council saw 42% of the mean, and not the 87% above. From 30 s after its first part arrives, a node
  now offers the councils that are still gathering all that the started ones have left, less their slack. A unit test
  shows the arithmetic. The real run was launched again with more memory, so it didn't test this.

The tests on virtual time found the first two. The others needed a model with many shards, and showed only on real
processes.

## Not done

- A part that waits for room learns nothing, and the same ones wait for as long as the shortage lasts.
- The estimate leaves out a GPU's driver, and whatever a member's requests could make the network hold (192 MB at most).
  The supervisor's correction covers those, some seconds late. The lab's nodes have no supervisor.
- Room on disk is judged by the limit, and not by what is free. A full disk is handled as before.
- A member that lies about its room can start a run early, as `order start` would. Until it is given parts, it sends just what a member that has that room does, and that one must start the run.
  We tried counting nobody for more than three times the median. `known_bug_a_member_that_overstates_its_room_starts_no_run` then held, but a real server among three laptops no longer got all experts running:
  `one_large_member_among_small_ones_starts_the_run`. A proof of memory wouldn't help, since a member may lower its limit afterwards.
