# Stopping together

**Decision.** When every member that a node knows says that it is stopping with nothing to save, the node stops at once and keeps its folder.
Five nodes of a paused run took 1.6 to 2.1 s, where 1.0.0-rc.4 took 5.5 to 44.6 s. That is one run of each, on loopback, on a busy shared machine.

## The problem

Pausing a run and stopping all its nodes is how a swarm upgrades, and `leave` then took up to a minute. All five ended by saying "keep your folder", so the
wait had bought nothing. By the code, a node waits in three places for somebody to take over: 30 s for a member that may return to copy the text, 60 s
for the organiser's text, and 60 s for its leaders to let it go.

## Options

| option | why not |
| --- | --- |
| Teach each of the three waits that a member which is leaving can't help | Three rules, one of them inside custody's handover, where a mistake calls a folder needless. Not built. |
| Go at once whenever this node has nothing to save | Another member may need it, as a voter or a holder, to save its last steps. Not built. |
| Go once all say that they have nothing to save | Chosen. |

It can only err toward keeping a folder, since it never says that one is needless. The run then starts again as after a blackout, which needs no `order recover`.
A member says that it is stopping only if the run is paused or over, and it has had nothing to save since its handover began. So no lost step goes unreported.

## What it doesn't do

- One member that stays, has steps to save, or crashed in the last minutes sends the others through the usual handover.
- A large swarm's members ask only those in their routing tables. It was not tried with more than five.
