# A founder's first disk started a second council, and a lone founder never resumed

**How it showed.** A founder came back with the disk of its first seconds, and met newcomers before the old swarm. Two
councils of one generation went on for good, one version named two sets of weights, and `export` wrote the false ones.
A founder that really was alone never hosted again after a restart.

**Cause.** Each side refused the other's chain, whose first certificate the founder had signed alone. And the founder
kept its own address among those to try, so it waited for itself to answer.

**Fix.** The founder can't tell the two cases apart, so it resumes in both, and the second council is made harmless.

- It [doubts its record](stale-voters.md), so its epochs are new ones, and its next certificate skips 65,536 numbers.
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

**The second pass.** Three holes were left, each with a test that was expected to fail and now passes.

- *No folder.* A run's founder that restarts as its only voter so far, and can't read the organiser's folder, now waits and says
  why. It goes on when the old swarm calls, or when it is started with the folder. The folder counts even if the key has been
  taken out of it. The test is `a_founder_without_the_organisers_folder_starts_no_second_council`. On real processes a lone
  founder hosted again after 24 s, with or without the key, and waited with that warning when the folder was moved away.
- *As many restarts on each side.* Counting restarts was the wrong measure: by reading, the true council even gave way if it
  had restarted more often. A skip now leads to a number that tells the date, by the members' calendars once there are some. The
  half that grew later gives way. The tests are `two_councils_that_have_restarted_equally_often_merge` and the three after it.
- *A lying founder.* Each member writes down since when it has followed its chain. Only those who have followed the rival since
  before the own council grew count as witnesses. The founder then still signed alone, so a lie gains it nothing that it
  didn't have. The test is `a_lying_founder_cannot_take_the_place_of_a_young_council`.

Other seeds showed two more. Once two members had given way and become signers of the first council, what they had signed in the
second was grafted onto the first one's chain. Its higher number then made every voter drop its replica. Two signers' certificate
may no longer be far beyond its parent: `what_two_members_signed_in_the_second_council_counts_for_nothing_in_the_first`. And the
dates left a reader short of witnesses, as the old members stopped being signers. So the first signers are asked too, and a newcomer
takes over the third earliest date that the signers tell it.

That costs eight small calls when a member joins a council, one small file for each council, and 6 bytes in a certificate after a restart.
A chain with an undated skip, which no release has made, no longer gives way. Nor does one whose witnesses' clocks were far ahead, or whose rival has since been down to two voters.

In the simulator, a third of the seeds that bring back a first disk now have no organiser's folder, and a third an old one. Those last name this known issue if
owners begin from the initial weights, and must still merge and go on from the first council's saves. Of 20 such seeds, 18 passed. In 440
every part went on from the true saves, but a trainer's score stayed 0.07 bits from the export's (see the end). In 500 the judge
objects, long before the founder returns, to a rollback that undid a save made 0.6 s after the order.

**What is left.** If the organiser's folder goes back with the node's, the founder has and hears just what a lone one does that was
switched off for as long. So either both wait for an order or neither does, and a lone founder must resume. A node that
died just as its council grew, and a sole voter that isn't the founder, have [rules of their own](sole-voters.md).

A second council that is old, or has twice as many signers as the first has members, still doesn't give way. We chose that: a few members
who return from a forgotten trial would otherwise undo a large run, and the opposite rule would let a lying founder's chain displace a small true
one. `status` says that the council has split, and `order recover` is allowed. A blackout during a merge could adopt
[the second council's copies](second-councils-copies.md), which is mended.

**Tried against the second pass.** The true council gave way, and its saves were abandoned, when its founder had once restarted alone with a clock
a day ahead. Numbers never fall, so its chain kept that date, and the second council's members all counted as witnesses. A member now first asks
its own signers, and believes no witness if two of them have followed their chain for longer. The halves then stay split and say so:
`the_first_council_stays_although_its_founders_clock_was_a_day_ahead`, which failed before. That costs a round of calls for each witness during a merge.
[Clients](clients-after-a-merge.md) now ask too, and had a bug of their own.

That split stays, as `known_bug_two_councils_merge_although_the_founders_clock_was_a_day_ahead`. The second half could give way on its witnesses' dates alone. But it hears just what a true council
would whose rival's members had clocks that were behind, and that one must stay. A split that is reported loses nothing.
We tried that rule, and undid it. The expected failure then passed. But when the second half's newcomers had clocks a day behind, the true council gave way, and none of its 16 parts
went on from its saves. Without the rule all 16 did, and the halves stayed split.

We also tried the two rules that would close what is left, and undid both.

- *Every founder that restarts alone waits.* The story with an old organiser's folder then passed, but `a_founder_that_is_still_alone_hosts_again_after_a_restart`
  failed, with three more. No rule passes both: until the old swarm is heard from, the two founders have the same disks, clock and messages.
- *Three witnesses are enough, at any age or size.* The halves of four and ten then merged, by abandoning all that the ten had saved. Either half
  has confirmed saves that the other lacks, so any merge loses some, and a split that is reported loses none.

Seed 440's history shows why its score was off. For seven steps of the split a trainer had answers from four untrained experts of the second council and two true ones,
which its filter must have taken for far too large. The filter's average falls only as batches pass, and the judge scores one in 10 s, one trainer after another. Two
trainers came right after about seven each, and the time ran out on the third. All had the saved weights. We didn't read the filter itself, and the seed has passed since.
