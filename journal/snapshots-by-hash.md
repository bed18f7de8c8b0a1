# A snapshot is named by its manifest, and ages by running time

## The problem

A snapshot's id was the date at which it fell due. A date says nothing of the weights, so only the council's memory bound
the two, and that memory can go back. Each way in which it did got a mechanism: a fence after each review, ids that were
closed, orders that named the reviews they followed, a mark appended to each copy, strays, inheriting on two members'
word, and spare ids for the snapshots that the fence skipped. Four tests still failed:

- the run's last snapshot gave other weights after every disk had gone back;
- so did an id whose date came twice;
- a stray copy of an earlier release was entered in place of the true one;
- a date that was a year ahead for 260 snapshots expired one that was to be kept for 90 days.

Two more faults were near. Owners waited for ever if every node lost a rollback's order. And the marks were appended
without a look at the room, so snapshots took 4,502,159 bytes of a share of 4,500,000.

## What we do now

[The guide](../docs/internals/snapshots.md) has the protocol. A council closes its list of labels once, and the name has the hash of
all councils' lists. All of the mechanisms above are gone. The options below were weighed by argument or arithmetic, and
only the chosen ones were built.

| question | options | chosen, and why |
| --- | --- | --- |
| When is the list closed? | At once, from the recorded saves; or when the copies are made | When they are made. A save is replaced within seconds, so closing at once would have holders keep old saves in the saves' half of the disk, and would list parts that find no room. The price is that a snapshot with a hole has no name for ten minutes. |
| Where is the manifest kept? | In each copy's file; or once on each disk | Once on each disk. 512 labels of 31 to 41 bytes are about 20 KB. With each of a council's 2,560 copies that is 51 MB a snapshot, and on each of 64 members 1.3 MB. Copies are also made before there is a manifest, and would have to be written twice. |
| Where is the seal kept? | In the replicated state; or only by holders | Only by holders. A seal has the council's chain, which grows, and 48 of them would swell the state. Each leader has a closed manifest signed again when a holder lacks it, and that is the migration too. |
| Who makes a seal believable? | Any two members; two signers of a chain; or both | Two signers, of whom one is a member other than the founder. A chain alone lets the founder certify keys of its own. Asking both to be members would lose a snapshot whose leader is banned later, just when it is needed. |
| How does an order name the snapshot? | By the name; or by each council's hash | By each council's hash, 10 bytes apiece. From the name alone, a council would have to ask all the others which of its manifests is meant. |
| Two manifests of one date | List every combination of the councils'; or pair them in order | In order. Eight councils would make 256 names. A council that has both took the later one first, so the order pairs them rightly. With three histories of one date it may not, and the name then still gives only its own weights. |
| What lets a snapshot go? | Age alone; or age and date | Both. A holder can check a date against its own clock, but has only the council's word for an age. |

The clock is a counter that two replicas advance every 30 s, by a minute at most. It ignores a date that is less than ten
minutes behind the last. Replicas second any date within a minute of theirs, and a leader that went to and fro could
otherwise add a minute with each entry.

A leader hands out at most 256 KB of manifests a second. Unpaced, the 512 members of a council at full size would take
10 MB, which is 8 s of a 10 Mbps uplink. Paced, they have it in about 40 s. That is arithmetic, and was not run.

A holder keeps room for each manifest that it has yet to get, and no file is ever appended to. A disk that an earlier
release filled may have no room for one, so its copies count without. Otherwise an upgrade would turn complete snapshots
into incomplete ones.

## What it gave

- The four tests and the one of the lost order pass, as tests of the name.
- The drill that fills the disks ends at 4,484,852 bytes of the 4,500,000. The release before it ends at 4,502,159 again.
- Five nodes' folders from 1.0.0-rc.1 (one council) and from 1.0.0-rc.2 (two) were killed just after a snapshot and started
  again. Each listed its five snapshots as complete within 22 and 27 s. The four that the old release had exported gave the same
  weights and versions, by id and by name. After every log was deleted and the councils founded anew, the two ordered ones
  among those came back under the same names. Their manifests took 1.4 to 1.6 KB each, mostly the seal.

## What it cost

- **The code did not shrink.** We expected to lose 500 lines of custody, and it grew by about 230. Names, seals, the clock,
  two snapshots of one date, the kept order and the reading of old catalogs take more than the fence and the marks did.
- **A bare id is less safe in one case.** If every running disk forgets a snapshot that is still due, the fence used to
  keep its id from being taken again. Now it is taken again, under another name if the weights differ. Those disks are just as if the swarm had been
  off when it fell due, and it must then be taken late. So only whoever saw the first name can tell. The organiser's folder keeps the names that it has ordered, and `order rollback`
  goes by them (`a_rollback_to_an_id_that_a_restored_swarm_has_taken_again_is_refused`). `export` goes by the name in its folder's `snapshot.json`, so it no longer
  replaces what may be the last copy of a forgotten snapshot, as it did in the same test. For a reader with no record, `known_bug_a_snapshots_bare_id_never_gives_other_weights` still fails. Its disks and the swarm's
  are the same whether the id was taken once or twice, so it must answer both alike. Only refusing every bare id would help, and earlier releases' users rely on those.

## What went wrong on the way

- The fence had hidden a weakness. Voters counted a leader's neglect for each id, so with a tier of under three minutes the
  count never added up. The old test passed only because an undated catalog had one fixed id. They now count from the last
  snapshot that was begun.
- A story expected parts with no surviving copy to stay out of a forgotten snapshot. In a resting swarm the council took the
  same saves again, so the manifest and the name were the same, and the parts were rightly there.
- We took a blackout on full disks to interrupt an ordered snapshot. It doesn't: the council can't answer until afterwards, so
  the order is only given then. The test now has both cases.
- Two stories failed on one intermediate commit and passed after unrelated changes, with no fix. A leaver took 37.7 s against
  a limit of 37, in a swarm with no snapshot; eight seeds take 28.2 to 36.5 s. And a leader's chain stopped growing at 1,500 of the
  1,900 certificates that a story needs, which three seeds have not repeated and we did not trace.
- The run's last snapshot used to wait for parts in review, and that condition was deleted with the reviews ("Confirm entries by
  witnesses, and restart councils on their promises"). After a restart it then began while some saves were only on absent
  members, and closed ten minutes later without five parts. It now waits, for a day at most, for any part whose save has no
  running holder or that is in a census. The price is that a holder that has gone for good delays it until the organiser gives
  the part up. [The story of an absent holder](bugs/one-absent-holder.md) found it.
