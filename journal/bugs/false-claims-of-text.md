# False claims kept a piece of the text from being copied

**How it showed.** With 20 members that claimed every piece and had none, four volunteers with room left some pieces at one or two
copies. After the organiser had left, a piece whose holders died was not copied again.

**The cause.** Whoever lacks a piece decided whether to copy it, and has nothing to check a claim against.

**The fix** ([`audit.rs`](../../crates/node/corpus/src/store/audit.rs)). A holder has three others show each of its pieces, one piece every 2 s, and
a random one again every 30 s. In a large swarm with a small corpus its sample keeps changing, so it checks only a random one, every 10 s.
A member that fails counts for none of its unshown pieces for a minute. A holder that finds a piece short for 45 s asks members to
keep it, and they fetch it from that holder, whatever others claim. Those pleas were only for large corpora before.

Liars can answer pleas too, so:

- One more member is asked for each promise that wasn't kept, and those who promised are asked last.
- A member that seems to share a computer with another is asked too, since the other may be lying.
- A plea from a member that has failed to send a piece gives way to others'.

**What failed.** At first a holder pleaded only with its sample. With 40 liars that didn't do, probably because they had filled it, so it now
asks the 64 members nearest to a disputed piece.

**The tests.** `volunteers_copy_the_pieces_that_only_liars_claim` is the expected failure, with its assertions.
`the_last_holder_of_the_text_has_it_copied_whatever_liars_claim` failed before in its first case, of 12 liars. It also has 40, and 12 that lie only to those
who lack the piece, break their promises and stall fetches. `liars_keep_no_piece_of_a_corpus_of_many_caches_from_being_copied_again` was run only with the fix.

**The cost.** After it starts, a volunteer reads each piece that it holds three times, and others read theirs for it. That takes 40 minutes for
a thousand pieces, and a lie about just one of them can go unseen for as long. Afterwards it is a few reads every 10 or 30 s.
On virtual time, a corpus of eight caches took a tenth more of the processor to become safe, on four seeds. One of its longer tests took half as much again.

**Left.** A member that really has a piece can show it, and then refuse to send it, or delete it until a spot check finds that.

**Tried against it.** [The pleas could be abused](pleas.md), and [a liar could hide a loss](hidden-loss-of-text.md). Both are mended.

## Holders that show a piece and won't send it

It takes all three of a piece's other holders: `known_bug_holders_that_show_the_text_and_will_not_send_it_let_no_volunteer_go`.

**An attempt that failed.** We had the leaver also fetch a random piece from each holder that it counts. That test then passed. With the same three holders refusing only once the leaver had gone, the text was lost as before.
So it stops no liar who knows the rule, and it would make an honest leaver wait for a whole piece from each busy uplink. We didn't keep it.

**No rule can mend it.** Until the folder is deleted, such holders send the very packets that honest ones do. Whatever lets a volunteer go among honest holders lets it go among these.

**A second attempt.** We had the leaver wait for a fourth holder wherever it knows a fourth member. The test passed, since the leaver stayed. So did honest leavers beside a member that can't or won't hold the text, and
`holders_that_leave_together_wait_until_newcomers_have_the_text` failed. Four liars would do what three did.
