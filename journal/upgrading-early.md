# Upgrading early

**Decision.** A release with another protocol leaves a node's folder as it is until at least half of the members that answer speak that protocol.
Meanwhile it listens at the node's address, so that upgraded nodes find each other.

## The problem

A volunteer upgraded one node of a swarm of 1.0.0-rc.3. The swarm turned it away, and the old release then refused the folder, because the new
one had marked it as its first act. The volunteer was out until everyone had followed, and was not told which release the swarm ran.

## Options

These are arguments. Only the last was built.

| option | why not |
| --- | --- |
| Speak the last protocol too | Every message would exist twice, and training's own messages change in most releases. |
| Start as usual, and put off only the mark | A node writes its council's log and its settings at once, in formats that the old release may not read. |
| Wait until a running member admits it | When a swarm stops and upgrades as a whole, nobody is running. |
| Visit as a guest, and go on unless an old member answers | A laptop that is upgraded while offline is stranded, and so is everyone who upgrades during a blackout. |
| Listen, count both kinds of answer, and wait while there are none | Chosen. |

Two eager volunteers would admit each other if one answer were enough, so it takes as many as there are refusals. Commands such as `export` connect as
guests, and don't count. Somebody has to go first when nobody answers: that is the organiser's node, or one that has never known a member that it could
dial, unless it has heard from an old member since it started.

The disk's version doesn't tell whether the protocol has changed, since a release may raise only one. So a folder now has a file, `last-protocol`.

## Tried for real

Five nodes of 1.0.0-rc.4 (protocol 7) on loopback, on a busy shared machine, once:

- One was started with this release. It named both releases, and every file of its folder but `control.json` and `told-to-leave` kept its hash. 1.0.0-rc.4 then
  trained in that folder within 12 s.
- Two were upgraded, the organiser's among them, and both waited. The other three followed, and all five were in the swarm 8 s after the last. The export was
  the same, byte for byte.

## What it doesn't do

- A swarm that upgrades together starts 4 s later, or 14 s if a node has just missed the others.
- A node asks only the 32 members that it remembers, and those that call it. If most of those upgrade early, it follows them.
- An organiser who upgrades while no member answers takes the folder to the new release.
- Releases are named from a table, since the handshake carries only a number. A newer one is "a newer release".
