# Two foundings of one run

**Decision.** Only `join --key DIR --found` founds a run. Each founding draws a random 64-bit id, which is signed with
the run file and sealed into every handshake, and nodes with different ids never connect. It costs 8 bytes a handshake
packet and no round trip: a newcomer still has the run file within 2.2 s on links with round trips of 1 s.

## The problem

The key's file recorded that it had been used, but a backup from before the founding can't know that. At `5c1df00`, restoring
one and running the usual `join --key` while the invite's address was down founded the run again. The two swarms had the
same secret and the same council keys, so they merged. The report had 84 answers that gave a known version with other weights, and one twin's saves dropped.
With that build, three nodes and a restored folder, we saw the plain `join --key` print "Founded the run", and a member
of the first swarm become the twin's peer within 15 s.

`--found` makes the mistake deliberate, but no flag and no local record can make it impossible. So it had to be made harmless.

## Where the difference goes

These were reasoned about; only the last was built.

| option | verdict |
| --- | --- |
| Make the invite only at founding | The simplest: the id goes into the secret. But `init` has already printed an invite, which organisers send out and scripts rely on. |
| Give each founding its own council keys | Twins would refuse each other's leaders, but share a DHT, relays, orders and holders. Every layer would need its own check, and a missed one deletes saves. |
| Start each founding at a random generation | Even a client that visited both would see no version twice. But the higher twin would outrank the lower one and replace it, and every version on the wire would grow by 4 bytes. |
| Join with the invite's secret, then restart the network with the founding's | Two handshakes, so a round trip more of the 10 s that a join may take, and members must accept two secrets anyway. |
| **The id in the handshake** | One check, below everything. What can't connect can't mix, whatever is built on top later. |

## A newcomer, who has no id yet

It dials all of the invite's addresses at once, and they may lead to both twins. Checking the run file afterwards would be too late: by then it has
joined two DHTs, and could introduce one to the other. So the network itself takes the id from the first sealed handshake that
it hears, before any connection exists, and refuses others from then on. Two newcomers don't connect to each other at all, since they might yet choose differently.

The id is then kept twice: in the signed run file in `store/`, and in the invite in `settings.json`. A node that loses either still knows its swarm.
Every invite made after the founding names it, and `invite.txt` is rewritten to.

## What is left

An invite from before the founding leads to whichever twin answers first. Two clients that use one may reach different
twins, and see the same version number with different weights. Each client stays with its twin, and `status` shows which it is. Nothing merges twins; the organiser picks one.

A member could also send a newcomer who has such an invite a made-up id first. That join then fails with a message, and must be tried again.

**A wrong guess.** The test first demanded that no save list a holder from the other swarm. It failed, and the system was right: the founder's key had been in both,
and the first swarm still remembered what it once held.
