# An invite from before the founding leads to either of two foundings

**How it showed.** With a copy of the key from before the founding, `--found` [founds a second swarm](../invites-and-founding.md). Two
clients with the invite that `init` printed can then reach different swarms, and see one version with different weights.

**Cause.** That invite is made before either founding, so it is the same for both. Whatever the first founder can show, the second can
too, and a newcomer that reaches only one swarm hears just what it would if there were no other.

**Two attempts that failed.**

- With the founding's id fixed beforehand, the invite did lead to one id. But both swarms had it and mixed, which is worse: `two_foundings_with_one_key_one_invite_and_one_address_never_mix` failed.
- With newcomers refusing an invite that names no founding, nobody could join by the invite that `init` prints, or by one that was handed out before the founding. The guide says that those work, and people have stored them.

**Why no rule can mend it while they work.** A founder that starts from a copy of the folder, with the invite's addresses silent, has the very same files and packets whether or not another has founded before.
It must found in the one case, and the invite must then lead to it. `invite.txt` and every later invite name the founding, and lead to one swarm only.

**Test.** `known_bug_an_invite_from_before_the_founding_leads_to_one_swarm_only`.
