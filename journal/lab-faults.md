# Making real processes suffer real faults, without privileges

Each of these choices was reasoned about, and the chosen one tested. No alternative was built.

**Pause.** Blocking the node's thread would be portable, but would stop a node only where it awaits, as the simulator
already does. `SIGSTOP` also stops it between checking a lease and replying. To freeze its clock as well, the process is
told first and acknowledges, and only then gets the signal. A stopped process can't notice that its lab has died, so on
Linux it also asks the kernel to kill it then.

**Power loss.** Killing a process loses nothing, since the system's cache survives. Keeping unsynced writes in the process's
memory would make every kill a power cut, and hide the difference. Instead a process notes how to undo each unsynced change,
beside its folder, and the lab applies the notes after the cut. Only scenarios with a `power_loss` pay for this.

**Stale disks.** A fault that selects by role doesn't know its victims a minute ahead, so every node's disk is copied then.
Other faults choose their victims a minute early. The process is stopped during the copy, or it could mix files that never
existed together.

**A slow processor.** Stopping and continuing the process would cap its share but leave a lightly loaded node at full
speed. Instead each turn of a task is timed, and followed by a sleep in proportion. One flaw remains: a heavy job hands over
its own result, so it is the next job that waits. Throughput is right, and a lone job's latency is too good.

**One director.** The first sketch had the lab and the simulator each interpret a list of faults. Overlaps decided against
it: killing a node that churn has already taken, pausing a paused one, restarting one that should still have a wrong clock.
One state machine with no I/O now turns the plan into plain orders for both. It goes by when things were due and not by when
it is asked, so that every machine of a sliced run gives the same orders.

**A lost machine's record.** If the first machine lacks a lost machine's last `stored` line, but has the `saved` line that it
led to elsewhere, the checker reports a violation that never happened. So slices forward their record every 20 ms, which is
less than any home link's delay: the cause reaches the first machine before its effect can happen. With links much shorter
than that, this no longer holds. The test of a lost machine was therefore given 300 ms round trips, and 15 s to form where it had
10; a second reader found its assertions unchanged, and the race to be the recorder's and not the swarm's.
