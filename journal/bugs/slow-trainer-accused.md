# An honest trainer was named for false gradients

**Decision.** An owner doesn't accuse a member whose gradients are far staler than the others'. They count for as little as before.

**How it showed.** [Once](../second-reading-of-routing.md), after one downlink of five fell from 50 Mbps to 0.5. We played that for 300 s on virtual time: six seeds at 0.5 Mbps, two at 0.3 and one at 0.8.
In seed 5 the slow trainer was accused within 180 s, and named within 210 s. That is now `a_trainer_whose_downlink_collapses_is_not_accused`.

**The cause.** We had guessed that its gradients were false because its steps lacked their experts' answers. It did miss most of those. But when we printed each push's cosine with the owner's
reference, it went by staleness. The others' pushes were 2.2 to 2.4 steps old on average.

| the slow trainer's staleness, in steps | seed 5: mean cosine (pushes) | seed 4 |
| --- | --- | --- |
| 0 to 3 | 0.50 (49) | 0.84 (30) |
| 4 to 7 | 0.25 (407) | 0.43 (382) |
| 8 to 11 | 0.08 (371) | 0.08 (852) |
| 12 to 15 | -0.02 (67) | -0.01 (104) |

These are means over all shards. At three shards of seed 5 the agreement fell below -3 standard errors, and the lowest was -4.7. An owner was comparing gradients of different weights, which may truly be opposed.

**Tried.** A step that missed over 30% of its rows pushed nothing to the trunk. Seed 5 then passed, but any change gives it another history, and eight seeds of nine pass anyway. The trainer made
255 pushes in place of 894, and their cosine still fell with staleness, from 0.39 to 0.16. So we didn't keep it.

**The fix.** An owner remembers the staleness of a part's last 64 gradients. It accuses no member whose mean is over twice the others' median and two steps more. No weight changes, so
seed 5 has the same history up to the accusation, which is no longer made.

**What it costs.** A liar can escape being named by being that late. Owners still count nothing from it while it steadily opposes the rest. The threshold comes from this one small swarm, and nothing was run at `loom`'s size.
`known_bug_a_trainer_that_reverses_its_gradients_is_accused_though_it_sends_them_late` shows it: a prompt liar is accused, and one that waits six steps is not. No fix was tried.
