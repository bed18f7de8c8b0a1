# A founder or a replaced key could sign a rival council

**Found by** a reading of the project's records.

**How it showed.** A newcomer took a council's founder for its only signer, long after the council had grown. A replaced key
could sign a rival for a generation that it had recovered. It could also found any *other* council in that generation, which then
outranked the true one.

**Cause.** A chain begins with one signature, which can be made again at any time. Only those who had seen the true chain refused the other.

**Fix.** `order replace-key` signs an *anchor* for each council, and `order ban` for those that the banned member founded. It is an order
with the council's generation and a hash of the certificates that one signer made. A chain of that generation which doesn't match is
void, and so is a later generation that a replaced key founded. A node that had already taken a void chain forgets it. The command may be misled itself, so it asks
the council's signers and other members, and anchors only what most of them show. A new key takes no anchor over, so a thief's go with its key.

An earlier generation is not void, since a split council's older half may have saves that are wanted. Nor do anchors judge snapshots' seals, which may be older than the handover.

**Tests.** In `swarm/anchors.rs`: `a_founder_misleads_no_newcomer_once_its_council_is_anchored` and
`a_replaced_key_founds_no_rival_of_a_council_that_it_had_recovered_and_supersedes_no_other`.

**Cost.** One more kind of order. Both commands ask a few dozen members of each council, which takes seconds longer if some are away.
If the old key has recovered a council in a partition of which `replace-key` hears nothing, that recovery is void.

**What is left.** Until the ban, a newcomer that hears the founder first follows it
(`known_bug_a_founder_cannot_mislead_a_newcomer_once_its_council_has_grown`). With only the founder's word, it sees just what it would if the council had never grown.

## Where no anchor speaks

A council that too few members confirm gets no anchor, and the command says so. A replacement that was cut off, and that a later order finishes, has none until it is repeated. No ended generation has one.
In each case the thief's chain and the true one bear the same key's signature, so we could only refuse both.

| still open | the rule that we tried | how it failed |
| --- | --- | --- |
| `known_bug_a_replaced_key_cannot_pose_as_a_council_that_has_no_anchor` | A generation that a replaced key recovered is void until it is anchored. | The true council stopped, and could then not be anchored. `a_council_that_a_replaced_key_had_recovered_goes_on_without_an_anchor` guards that. |
| `known_bug_a_replaced_key_cannot_pose_as_a_generation_that_has_ended` | An anchor voids the earlier generations that a replaced key recovered. | The thief was refused, and so was the true chain, which the older half of a split needs (`an_anchor_leaves_the_true_chain_of_an_earlier_generation_good`). |

If the organiser's folder recorded each recovery's founder, the new key could vouch for those that it had ordered itself. That was not built.
