# Text that was added, or called safe, could be lost

Three bugs showed, the first two on real processes. Each paragraph has the cause, the fix and the tests.

**After `add-data`.** Export looked for the tokenizer through the run file's manifest, which nobody keeps once text has
been added. It now takes any manifest that the organiser has named. While an addition had not gone out, nodes that
started went back to the founding text, and if it never did, every later `add-data` failed. A second order, `KeepData`,
now names the manifest that is added to. Nodes keep to that one meanwhile, and `add-data` goes on from it, with a warning,
if neither the organiser's folder nor any member has the newest. The tests are
`added_text_that_was_lost_with_the_organisers_disk_costs_neither_earlier_text_nor_later_nor_the_export` and
`a_newcomer_keeps_the_text_that_was_added_before_while_the_last_addition_has_not_gone_out`.

The four drills of `add-data` on real processes now pass.

**Four keys on one disk.** "Safe to leave" counted keys. A node now says which computer it is on, by a hash. Those on one
count once, and those on the organiser's not at all, unless the invite leads only to loopback; `status` then says that all
are on this machine. The tests are `nodes_that_share_a_machine_count_as_one_disk_...` and
`nodes_on_the_organisers_own_machine_do_not_make_it_safe_...`.

Containers with networks of their own still counted separately, since the hash took in the network. Now it does so only for a node whose network is not that of its own system's first process, which is how `ip netns` emulates a swarm.
`containers_on_one_computer_are_that_computer` failed before. A real process had its host's name in new namespaces for the network and for processes, and another name with only the first. It was not run under Docker.
A trial in containers on one computer is now never called safe. Virtual machines are still taken for separate computers, as are nodes that lie.
Someone else read it and found no fault: where the first process is hidden, a node counts as its host, which errs on the safe side.

**A large corpus.** When the text filled twenty caches, a sample of 24 peers made every piece look rare. Caches filled
with the first pieces, others got no copy, and volunteers warned of losses that were none. Now the 16 members nearest to a
piece look after it, if the text fills over four caches and the swarm is larger than a sample
(`corpus/src/store/neighbours.rs`). The organiser offers rare pieces to them, and keeps in its sample whoever it needs. That
alone failed: 90 of 100 pieces were never counted, probably because everybody fetched from the organiser at once. So it
sends each piece once, a few at a time, and trainers leave it alone. Early holders pass on pieces that are far from them. Two of
240 volunteers then still warned of losses, so a node now asks a piece's keepers before it calls the piece lost. The
test is `an_organiser_whose_corpus_fills_twenty_caches_is_told_when_it_may_leave`, with a smaller one beside it.

**Tried against it.** That test had been cut short at 120 s after "safe", and had not been run since the last change. At its
whole 900 s it failed: nobody warned, but one piece stayed at three copies, and the organiser was not told that it might leave.
The caches of that piece's keepers were full of far pieces, of which some had 40 copies. Probably they knew too few members
near those pieces, and so took themselves for their keepers too. A node now asks the keepers of each piece that it holds, in
turn, and gives one up if eight nearer members have it. The test now passes in full, and the organiser is told after 70 s.
Twenty keepers in place of 16 still left a copy missing after 200 s.

Before that change, with a corpus of eight caches, every piece had four copies at the moment of "safe", and again after all 70
members had been replaced, two every 15 s. The loss of a piece was reported. The first and the last of those are kept as tests.
After the change, the last one's first form let a copy that was on its way survive, and then found some piece at three copies 300 s
later. We didn't trace that. It may be that all 16 keepers were full of pieces of their own, which nothing mends.

**Cost.** A new kind of order. With a large corpus, a survey may also make a lookup and 16 small calls, at most once in two
minutes for each piece that the node holds. A cache of a thousand pieces takes up to three hours to go through. A volunteer then also asks 12 peers in a survey, where it asked 4, and warns only
of lost pieces that are near to it.

**What no rule can mend.** Text of which the first copies have not gone out dies with the machines that have it. That breaks no promise: nobody is
told that it is safe (`every_piece_is_synced_on_four_other_disks_at_the_moment_that_the_organiser_may_leave`), and the same files make the same pieces again.
[Three more bugs](text-copies.md) were mended later: the piece at three copies, a holder that lies, and lost text that is added again.
