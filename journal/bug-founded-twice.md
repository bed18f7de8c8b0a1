# An invite from before the founding leads to either of two foundings

**How it showed.** With a copy of the key from before the founding, `--found` [founds a second swarm](invites-and-founding.md). Two
clients with the invite that `init` printed can then reach different swarms, and see one version with different weights.

**Cause.** That invite is made before either founding, so it is the same for both. Whatever the first founder can show, the second can
too, and a newcomer that reaches only one swarm hears just what it would if there were no other.

**No fix.** Drawing the founding's id at `init` would give both the same id, and they would mix, which is worse. The only cure is to have no
invite before the founding. `invite.txt` and every later invite name the founding, and lead to one swarm only.

**Cost** of that cure: organisers could no longer send out the invite that `init` prints, and scripts that use it would break.

**Test.** `known_bug_an_invite_from_before_the_founding_leads_to_one_swarm_only`.
