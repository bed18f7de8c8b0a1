# A reader went on asking signers that had all gone

**Found by** the outside story `rates` (`--nodes 7 --seed 840020`).

**How it showed.** A run of seven was paused, and its first members were destroyed and replaced one by one, the leader last. Once only
the leader was left of them, `saved()` raised `Unavailable` after 40 s in every long-running client: for 45 s in those that also
downloaded, and for 100 s in one that didn't. The council was well, and new readers had no trouble.

**Cause.** Nobody tells a pure client of new signers. It looked for a newer certificate when its leader failed it, and this leader
went on answering. So it asked only the dead to confirm the leader's word. It did look once it had waited 40 s for them, but
`saved` had given up by then, so that only a download or the leader's death ended the outage.

**Fix.** A reader that has had no opinion for 2.5 s asks the leader, the DHT and two other peers for a newer certificate, and goes on
doing so while it waits. With one, it puts its question to the new signers at once. Certificates are checked as before. This serves
`saved`, downloads and lists of snapshots alike.

The leader can now change during that wait more often. So the one who is left out of the question is the one who led when it was first
put: otherwise a deposed leader could confirm its own word. If the generation changes, the reader asks the new leader from the start.

**Test.** `a_reader_goes_on_when_its_leader_has_outlasted_every_other_signer_that_it_knew` failed with `Disputed` before. That read
now takes about 6 s, against 3 s for the others.

**Cost.** A lookup and three small calls, at most every 2.5 s, for each question that waits so long.
