# Believing a copy

**Decision.** A holder asks a replica of the council before it takes or drops anything on an owner's word. Every copy is
kept with a second member's signature, and a census believes only what two members say. Whatever a census finds is saved
again before it counts. This fixes the causes of four of the seven failures in simulator seeds 930000 to 930399, and two
ways in which one member could destroy a confirmed save. It adds one round trip to a save, and a signature and a
certificate to each bundle.

## The problem

| how we knew | cause |
| --- | --- |
| Seeds 930025 and 930272: one version named two sets of weights. | A spare holder (one that stands in for a silent one) took a whole checkpoint unchecked, on the owner's word that another holder was checking it. The other holders were paused or cut off, so a lying owner's noise reached an honest disk. |
| Seed 930391: after a recovery, a part went on from noise. | That owner's own disk had the newest version, and the census believed it. |
| Seed 930143: no `saved` line named what a part went on from. | The census called a copy saved because six disks had it. Nothing stepped, so nothing saved it again. |
| A test in which an owner names no last save. | Holders dropped every copy but the one that the owner named. |
| [A planted census](new-attacks.md#not-fixed-then). | Holders took copies from any member. |

**A wrong guess.** We had blamed 930025 on a fault in the owner's clock, nine seconds earlier. The history shows that
the only honest disk with the noise was a spare's, as in 930272, where no clock had yet been changed.

## Options

Where an option has no figure, we rejected it by argument.

| for | option | result |
| --- | --- | --- |
| spares | Send them the base, so that they check. | The test in which two holders die during a full-size save takes over its 20 s. We saw that again when a spare was asked 6 s before the first receipt came. |
| | **They wait for a holder's receipt.** | The test passes. The uplink is shared anyway, so little is lost by sending the copies in turn. |
| dropping | The owner shows a replica's signature on its last save. | No round trip, but it has to be renewed whenever the signers change, and it says nothing of who owns the part now. |
| | Ask a replica which save is the last, and drop the rest. | Not enough. An owner could collect receipts for one attempt, have it dropped for the next, and then commit the first. |
| | **Ask, and keep every attempt since the last save.** | A receipt now names the attempt's number. An owner repeats its second failed attempt, so that holders keep three copies at most. |
| census | Believe only what two members hold. | It would lose a confirmed save whose other holders had died, with no liar present. |
| | Keep the owner's signature and ownership certificate with each copy. | About 1.5 KB for each, and it doesn't stop the owner, who was the liar in 930391. |
| | **Keep another member's signature with each copy.** | One survivor is still enough. The owner writes its own copy only once it has a receipt. |
| 930143 | Report the copy as saved when the census ends. | Two tests failed, in which the old council was only cut off and the part's history forked from its saves. |
| | **Have the heir save it again.** | That was already the rule for a copy on under three disks, so one condition went. |

## Results

Each of the six new tests of an attack or a fault failed with its fix taken out. The four seeds pass, which shows
little, since a seed's course changes with the code. Of seeds 941000 to 941119, 119 passed. In the other, one of only
two trainers reversed its gradients, which is [another matter](one-member.md).

## What it costs

We have not measured what the round trip costs a whole run. An owner that reaches no holder no longer writes its
checkpoints to its own disk, so a census can't find that work. It was never saved.

The second member's signature (the *voucher*) shows that its signer was a member by the signer's certificate. In a run
that admits anyone there is none, and a liar can make up a key. [defences](../docs/reference/defences.md#what-is-not) lists that and
the rest.

## Tests that changed

- The owner that had its last save dropped used to be accused. The test now asserts that nothing is dropped.
- The test of a member that fills a disk expected four of its forgeries to be taken. Now none is, and the quota is tried
  on the owner.
- The test of a flipped bit now spoils checkpoints and vouchers in turn. It showed that nothing noticed a damaged
  voucher, so a bundle has a checksum.
- The test of a split council gave every part 20 s to be saved again, where parts of that age are saved every 20.4 s. It
  had passed by its phase, and now allows 23 s.
