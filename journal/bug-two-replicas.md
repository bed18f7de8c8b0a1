# Two replicas together can erase a council's parts

**How it showed.** We wrote a test of what `SECURITY.md` admits. Two of nine voters sign a certificate that names one of them as the only voter. That one signs itself a term, shows it to every member, and calls each copy
needless. Two minutes later a part's last save is on no honest member's disk: `known_bug_two_replicas_together_cannot_erase_a_councils_parts`.

**The cause, and why no rule of two signatures can fix it.** If two signatures speak for a council, two liars can sign whatever two honest replicas could. Honest ones must be able to name their
successors, or a council would not outlive its members, and to have old saves dropped, or disks would fill. A holder that reaches only the liars hears just what it would if the
other replicas had gone. To refuse a sole voter changes nothing, since they can name each other. Nor does it help that a holder asks two members whether they have the later
save (`holder/successors.rs`), since the liars are two.

**What could.** Three signatures would stop two liars, and fall to three. The cost is a change to every certificate, and a council of three could no longer lose a member. We didn't try it.
