# The last seeds of 1.0.0-rc.5

A thousand new seeds, from 92000000, ran on `db69b1c1`. These are the failures that we traced. **None lost a confirmed save.**

| seeds | what failed | cause | mended in |
| --- | --- | --- | --- |
| 92000202, 92000567, 92000792, 92000843 | `saved`: an heir began without a save whose step was 2⁶⁴ − 1 | The checker could not follow a liar's false version. | the checker |
| 92000721 | "the export lacks 0.2: this run has no part 2" | A reader believed a lying leader, and never looked for another. | the reader |

All five pass on the build from before the day's last changes, but any change reshuffles a seed. The code at fault is older than those changes in both cases.
We did not measure whether they made either case more common.

## A save under a false version

Each of the four seeds draws `last_step`, in which an owner saves its true weights under the last possible step. In 92000567, with the epochs shortened:

1. The liar saves the weights of its step 53.11 as 53.MAX, and trains on.
2. Its epoch ends, and the part comes back to it. It carries its unsaved steps over, as any owner does, so epoch 55 begins from 53.28.
3. It saves 55.MAX, and an honest heir goes on from that.

The heir descends from 53.11, and so from the very weights that were saved. But no step made 53.MAX, so the checker had put that version after the last
step of its epoch, where it is nobody's ancestor. It then blamed the heir. In all four seeds the hash of the "lost" save is that of a step from which the heir descends.

A save now counts as inherited if its owner was hostile, no step made its version, and an ancestor of the heir in the same epoch has its weights.
A liar that goes on from before those weights, or saves weights that it never had, still breaks the promise.
`a_made_up_version_is_inherited_only_through_a_step_of_its_epoch_with_its_weights` has those cases.
The four seeds pass with the same `history` digests as before. Excusing every save by a liar would have been simpler, but would hide a real loss.

## A leader that leaves a part out

The liar of 92000721 led council 2, and made its `coup` in council 0. From then on it answered every reader with council 0's parts. A reader that asked it for a part of council 2
found none in the answer, and said that the run has no such part. That is false, and the reader knew better, since it has the run file.

Every other false answer makes a reader look for a newer leader, but this one did not. Nobody tells a pure client of an election, so it kept asking the liar, which was deposed at 335 s,
until the seed ended at about 495 s.

A reader now looks for another leader and asks again. If the part is still missing, it says that the leader's word is disputed. A survey of all parts, which `export` also makes,
had the same gap, and now looks once for each council that leaves a part out.
`a_reader_does_not_believe_a_leader_that_leaves_a_part_out` failed with the seed's error before the fix. The seed passes too, but with another history.

## "A save lacks its copies" in a real run of `hostile`

`check/history.py` said so 113 times, from 94.7 s. It demands a `stored` line from every holder that a save names, and knows nothing of liars.
Member c8e9b636 signed for copies without keeping them from 90 s, and was named for that at 135 s.

That explains the three cases that the script printed. In each, the liar is the only holder without a copy, and five, three and three others had synced it.
The history was not kept, so **we could not read the other 110.** The lab's checker found none of 10,273 checks of `saved` broken. It demands a copy from every holder that is not hostile,
so no honest holder lacked one. But it counts a hostile holder as having its copy, so it does not show that each of those saves had three true copies.
