# Formats and upgrades

**Decision.** Every file begins with its kind and version, and a node keeps whatever it can't read. Each connection
agrees on a version of the wire in its handshake, at no cost in round trips or in bytes per call. Layouts are pinned in
the signed run file. Twelve training processes were upgraded one by one to a build with a different checkpoint file
format and different requests, on two seeds: no promise broke, and none of 229 new owners began before its part's last
save. [docs/guides/upgrades.md](../docs/guides/upgrades.md) has the rules.

## The problem

The checkpoint store took a file that it couldn't decode for an empty one, and removed it. Our encoding has no field
names, so one added field would have had every upgraded node delete every checkpoint. A council's unreadable log was
overwritten. Two tests showed it: one put unknown bytes before each file, and one flipped a bit in each file of
checkpoints (a *bundle*). Both failed with "a file was deleted". And nodes of different protocol numbers refused each
other, so an upgrade had to be made by everybody at once.

## Files

The choices in this section and the next were reasoned about; only the chosen ones were built.

| question | chosen | why not the other |
| --- | --- | --- |
| A version byte, or a line of text? | A line, with its own checksum. | A person can read it with `head`. Without the checksum, one flipped bit would turn version 1 into a "newer" 3, or 3 into a misread 2. |
| Convert a folder when it is upgraded? | No; old files are read as they are. | A conversion rewrites the only copies, needs twice the disk, and can be interrupted. Bundles are superseded within minutes anyway. |
| Refuse to start on an unreadable file? | Only for the folder's own version marker and its small JSON files. | One bad sector would then cost the swarm a node. |
| Delete what a power cut left half-written? | No. | It can't be told from a confirmed file that was cut short later. Writing to a temporary file first would tell them apart, for one more sync on every save. The price was a warning that a volunteer had to clear by hand, so files are [now written that way](bugs/half-written.md), with no more syncs. |

## The wire

| option | verdict |
| --- | --- |
| An encoding with tagged fields, such as Protocol Buffers | Added fields would need no code. But every field of every call pays a tag, links are what limit us, and a changed meaning needs a version anyway. |
| A version in each request, and a refusal if it is unknown | A byte a call, and a wasted round trip of up to a second, out of a deadline of three. |
| **A range of versions in the authenticated handshake** | One byte a handshake. |

A request is encoded before its connection exists. So it is encoded in the newest version, and if the handshake then
settles on another, it is encoded again before anything has been sent. The first idea was to use the oldest version
until the peer's is known. That fails for a peer one release *ahead*, which may have dropped it.

Agreement between two ends doesn't cover what a third node passes on, such as a checkpoint or a council's command. Those
need two releases, one that reads and then one that writes. That rule is written down, but no run has tried it.

A node that is too old can't connect, so it can't tell the organiser. Its handshake is still authenticated with the
run's secret, though, so the members that refuse it know that it is one of theirs, and report its address.

## Golden files

Samples written by hand go stale with every new field. Ours come from the types: a deserializer invents a value for each
field, from the field's name, and takes each variant in turn. Swapping two fields of one type thus changes the bytes. So
does renaming one, which is a false alarm that we accept. When snapshots were added, 14 of the files changed.

## The rolling upgrade

`scripts/rolling-upgrade/run`, on `d7419b7`: 12 nodes on home links for 220 s, one killed every 11 s from 40 s on and
restarted as the next release. The probes stay on the old build. A rolling restart would also pass if the new build read
nothing of the old one's, since repair hides that. So the check looks for more, and was tried on two broken releases.

| | seed 1301 | seed 1303 | can't read old bundles (1302) | can't speak the old wire (1302) |
| --- | --- | --- | --- | --- |
| broken promises | 0 | 0 | 0 | **22** |
| new owners that began before the last save | 0 of 111 | 0 of 118 | 0 of 120 | 0 of 187 |
| gradients from old trainers to new owners | 6,082 | 2,173 | 2,766 | **0** |
| and from new to old | 4,525 | 5,925 | 6,449 | **0** |
| saves held by both releases | 1,007 | 980 | 961 | 300 |
| old bundles left at the end | 0 | 0 | **155** | 0 |
| experts that answer an old client at the end | 100% | 100% | 100% | **2%** |
| saved bits per byte at the end | 2.378 | 2.399 | 2.408 | 2.455 |

The third column is the old defect's case. The promises alone did not notice it, and 155 bundles that the new build
couldn't read were still on the disks.

**Tried on a swarm of 1.0.0-rc.1.** Five nodes trained, added text, took a snapshot, rolled back, paused and were killed. This
release exported the same weights from their folders and, once it ran in them, from the swarm and from the snapshot. The
orders, the text and the count of tokens were as before, and rolling back, training on and `replace-key` worked. Old and new
nodes each said which was too old.
