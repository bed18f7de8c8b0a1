# Two replicas together can erase a council's parts

**How it showed.** We wrote a test of what `SECURITY.md` admits. Two of nine voters sign a certificate that names one of them as the only voter. That one signs itself a term, shows it to every member, and calls each copy
needless. Two minutes later a part's last save is on no honest member's disk.

**The cause, and why no rule of two signatures can fix it.** If two signatures speak for a council, two liars can sign whatever two honest replicas could. Honest ones must be able to name their
successors, or a council would not outlive its members, and to have old saves dropped, or disks would fill. A holder that reaches only the liars hears just what it would if the
other replicas had gone. To refuse a sole voter changes nothing, since they can name each other. Nor did it help that a holder asked two members whether they have the later
save (`holder/successors.rs`), since the liars are two.

**What is fixed.** A holder that lacks the later save now drops its copy only if three members say that they have it, and it asks them even under a leader that signs alone.
So two can't erase a save by their word: `two_replicas_together_cannot_erase_a_councils_parts` failed before. A copy stays longer while one of three holders is away.

**What is left.** Members still follow the two, who can name themselves owners, and save over parts whatever holders' checks let through: `known_bug_two_replicas_together_cannot_take_over_their_council`.
We had members refuse a certificate that drops most of the signers while their own leader works. That stopped the test's takeover, but the two only had to wait until no leader had polled for 8 s, so we undid it.
The witnesses' signatures on each change would not do either, since they sign whatever mark two replicas have. Every statement would need a third signature, which a council of three can't spare.
