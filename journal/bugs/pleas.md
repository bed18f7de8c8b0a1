# One member's pleas stopped the copying of the text

**How it showed.** A member pleaded with four volunteers to keep one piece after another, and sent none. Two minutes later the organiser still couldn't leave. And a
volunteer with a full cache and a mirror downloaded 86 pieces of a corpus of 12 in 200 s, for pleas of 40 bytes each.

**The cause.** [A plea](false-claims-of-text.md) comes before the node's own choices, and its sender could plead again as soon as the fetch had begun, so it held all four
fetches until they timed out. A mirror was asked before the sender.

**The fix.** A plea is refused while a piece is being fetched from its sender, and for a minute after the sender has failed. The piece comes from the sender alone, so it pays as much as the volunteer.

**The tests.** `one_members_pleas_do_not_keep_volunteers_from_copying_the_text` and
`pleas_make_a_full_volunteer_neither_download_from_the_mirror_nor_pass_its_limit` failed before. The limit on the disk held before too.

**The cost.** An honest holder that is refused asks another member, or again after 45 s, and sends the piece though there is a mirror. Each liar can still hold
one fetch for 30 s in 90, as it can by claiming a piece.

**Tried against it.** These tests and those of holders that leave passed on four more seeds. A second reader found no way for a plea, or for a peer that leaves meanwhile, to have a leaver count a copy that wasn't shown.
