# A founder's first disk started a second council, and a lone founder never resumed

**How it showed.** A founder came back with the disk of its first seconds, and met newcomers before the old swarm. Two
councils of one generation went on for good, one version named two sets of weights, and `export` wrote the false ones.
A founder that really was alone never hosted again after a restart.

**Cause.** Each side refused the other's chain, whose first certificate the founder had signed alone. And the founder
kept its own address among those to try, so it waited for itself to answer.

**Fix.** The founder can't tell the two cases apart, so it resumes in both, and the second council is made harmless.

- It [doubts its record](bug-stale-voters.md), so its epochs are new ones, and its next certificate skips 65,536 numbers.
- A node gives up a chain that has skipped more than a rival has, once it has heard the rival from more than half as many
  members as its own has signers (`trust/src/fork.rs`). Comparing the chains alone would not do: a lying founder could
  sign one with made-up keys.
- The old council then leaps past the other's epochs, from its own saves, so that no client sees a version fall. The
  other's copies are kept and reported.
- An address that answers as this node itself is forgotten. A sole voter whose addresses don't answer at all resumes
  after about a minute. One whose disk lacks only some learners resumes too.
- Founding returns only once the logs are on disk, and founds those councils that a kill left without one.

**Tests.** In `stories/stale.rs`, `a_council_that_the_founder_starts_from_its_first_disk_gives_way_to_the_one_that_it_forgot`
and the three after it; `a_founder_that_is_still_alone_hosts_again_after_a_restart` in the node's tests; and those of
`fork.rs`.

On real processes a lone founder hosts again, also after each of 12 kills around its founding. With a first disk, three
newcomers and a partition of 40 s, one leader was left and no version had two sets of weights. But the check from outside
still finds saved versions that fell and two exports that lacked a save, from the time when both councils answered.

**Cost.** What the second council learned is lost, and the first loses its unsaved steps once. Until they meet, the
second one's clients get weights that began again from the initial ones.

**Tried against it.** Giving way came too late: until then the second council answered readers and confirmed saves. A founder
that has been alone all along has the same disk and hears the same, so without something that did not go back, either both
resume or both wait. Letting it host and confirm nothing would not do: its owners would still begin below saved versions, and
every founder that restarts early would need an order.

So the organiser's node now notes in the organiser's folder that a council has other voters (`member/growth_note.rs`). A
founder whose log is older than that note doesn't campaign, and `status` says why. `stories/stale_founder.rs` checks that
with no excuse for a split, and shows the bug as before when the folder is taken away. On real processes the same story
then broke no promise, where saved versions had fallen 247 times, and a lone founder hosted again after 25 s.

A lying founder can act out a stale one exactly, so no rule that merges can keep it out. Now only a young council gives way:
one with at most 24 certificates since its last sole signer's. That also keeps an old one from dropping days of work by itself.

**What is left.** All of this needs a founder without the note: its organiser's folder is gone, or went back with the node's,
or the node died within half a second of the council's growing. Another node that has been a council's only voter has no note
either. If the founder had restarted as often before the true council grew, or the second council is old or has twice as many
signers as the first has members, they don't merge. `status` then says that the council has split, and `order recover` is
allowed. A blackout during a merge may adopt the second council's copies, which was not tried. A lying founder that has
restarted while alone, and misleads seven real members, can take a young council's place.
