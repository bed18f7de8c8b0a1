# Copies of the text were claimed, short, or lost for good

Each paragraph says how one bug showed, its cause and the fix.

**A holder that lies.** A member that claimed every piece counted as a copy, for the organiser and for a volunteer who left.
Now a claim counts for those two only once the holder has hashed the piece with a fresh number and its own id
([`proofs.rs`](../../crates/node/corpus/src/store/proofs.rs)). `a_holder_that_lies_about_its_pieces_does_not_make_it_safe_to_leave` and
`..._neither_keeps_the_organiser_nor_lets_a_volunteer_go` both failed before. A holder can still delete a piece afterwards, or fetch it only to
answer.

**A piece at three copies.** With a corpus of eight caches, some piece had three copies 300 s after the holders of
another had died. Only a piece's 16 keepers would copy it, and they may all be full of pieces that they can't spare. Now a holder that has seen a piece short
for 45 s counts its copies among the 64 nearest members, and asks the nearest of them that can take it
([`overflow.rs`](../../crates/node/corpus/src/store/overflow.rs)). `every_piece_that_outlives_the_holders_of_one_has_four_copies_again`
is the first form of the test of eight caches, and failed before. The case is rare there, so
`a_piece_whose_keepers_have_no_room_is_kept_by_members_that_are_further_from_it` forces it. Without the pleas, that left 8 or more of 29 pieces
short with each of four seeds. With them it can take over four minutes. It also showed a cache giving up one of only four copies, by a rule for
swarms in which a node asks everybody. That rule no longer applies to a node that keeps only the pieces near to it.

**A last copy was given up.** With one seed of sixteen, the test of eight caches lost a piece that still had a holder. A node gave a piece up if four
nearer members had said that they had it, up to 90 s before, and those may have died since. It now asks them again first.
`the_last_holder_of_a_piece_does_not_count_on_those_that_have_just_died` is that seed, and failed before.

**A false warning.** After that change, one or two of 240 volunteers in the test of twenty caches warned of lost text. In the run that we watched it was for one look of
90, just as the last first copies went out, so probably they hadn't met the organiser. A piece of such a corpus now counts as lost only once its keepers have
been asked three times, which alone was not enough, and 24 surveys have missed it since it was first doubted. So the warning comes later, and a far slower first upload might still raise it falsely.

**Lost text that was added again** was refused as a repeat. The same text makes the same pieces, so `add-data` now puts back those that
the organiser's folder lacks, and its running node finds them. `added_text_whose_pieces_were_lost_before_they_spread_can_be_added_again` failed before.
The founding text isn't made again in this way, since `init` cut its end off first.

**Other text was refused as a repeat** too, if its file's name and its length were an earlier source's. The command now compares the tokens' hashes.
`other_text_of_the_same_name_and_length_is_no_repeat` failed before.

**A leaver gave up too soon.** `holders_that_leave_together_wait_until_newcomers_have_the_text` then failed. When one leaver had gone, another
heard from only two peers in one round, and said at once to keep its folder. It now waits if it has seen a peer that could make a copy, or [one that is silent](silent-holders.md).

**Cost.** Two new calls, and a few small ones before a piece is given up. Each time that the organiser's node starts, it reads its text four times over and each holder reads its share, at
up to 100 MB/s. A volunteer who hands over reads its cache three times, which by that pace is 30 s for a full one of 1 GB.

**Tried against it.** A volunteer with a full cache still gave pieces up on others' word. With three liars that claimed just what it
held, it dropped four of its seven chunks. The nearer holders must now show the piece first, and one that fails counts for nothing
there for a minute. `a_volunteer_gives_up_no_piece_for_holders_that_lie` failed before. It costs up to four small calls for each piece
that is given up, and at most one wasted download for each liar and minute.

Liars could still keep a piece from being copied. [That was mended later](false-claims-of-text.md).

The longer wait had also made true warnings late: `every_piece_that_outlives_the_holders_of_one_has_four_copies_again` failed with two of six other
seeds, with no warning 300 s after a loss. A survey takes 10 s while a piece's keepers are newly dead, and thirty were needed. The wait is for
first copies, so a piece that the node has seen on a volunteer's disk now waits 8 surveys where the others wait 24.

No rule can avoid every false warning of lost text: a node can't tell a holder that it has yet to meet from one that is gone. The warning
says only that no member in touch has the piece, and ends when one does
(`a_member_says_so_when_text_is_lost_and_stops_when_it_is_back`). So it is true even then, nothing is deleted for it, and we don't count it as a bug.

`add-data` of the founding text adds it a second time. But `init` with the same files made the same pieces byte for byte, so
[those can be copied back](../../docs/guides/data.md).
