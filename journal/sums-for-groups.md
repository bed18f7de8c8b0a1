# Sums for groups

**Decision.** A trainer sends a row to a group once, with a bit and a share for each chosen expert, and gets one weighted sum back. A host queues,
locks and batches by group. A new `loom` has two groups of 16, 8 or 4, by its planned members. The problem and the first design are in
[messages-for-groups.md](messages-for-groups.md).

## What it gains

[The stand-in](../docs/internals/stand-in.md) for 200 members on three cores, at a scale of 16, for 120 s. It is one seed, and one build with and without groups. Its
costs are those of the 16-bit kernels.

| | any 8 experts | 2 groups of 16 |
| --- | --- | --- |
| bytes of forward messages, for each token asked | 6,100 | **1,579** |
| bytes of backward messages | 2,841 | **733** |
| all bytes on the wire, for each expert's row | 553 | 217 |
| hosts' jobs for each token, which are hops to another thread | 7.5 | 1.4 |
| useful tokens/s a member, from 40 s on | 132 | **221** |
| the links' limit | 334 | 1,337 |
| the experts' charged time, ms a token | 5.4 | 5.3 |
| a call, s: median; p99 | 0.97; 2.19 | 0.91; 1.78 |
| the worst host's rows learned from | 88% | 87% |

**The real processor time of messages was not measured.** The stand-in charges only arithmetic, and the one machine was too busy for a hollow run. A host gets one job for a group, and
not for each expert, but the history and the client's checks still have one entry for each expert. So the aim of 2 ms a token is neither shown nor missed.

One expert alone has the same bytes as before, since the wire has a short form for it.

## Choices

These were argued, unless they have figures.

- **Shares are scaled so that their squares add up to 1.** If they added up to 1, a row with eight experts would be 2.8 times smaller than a row with one, and no one bound on
  sizes would fit both.
- **The gate's numbers** are bounded by four times what the sum and its gradient could give, and shifted to agree with the sum. Without them, as from a host that the round didn't wait
  for, all of a row's experts get the same, and the gate learns only which group to choose. With them, every shard's gradient is within 2% of that of experts called alone.
- **One queue for a group, and not one for each expert.** A ticket is checked for all of its experts at once, which is simple only under all of their locks. One group of `loom` takes most
  of a core, so a batch divides its experts among the cores.
- **A host says which experts it lacks.** A plain refusal would make the caller leave out all sixteen.
- **A spot check is of one row,** from about four saves. Taking the other experts' shares out of the sum would enlarge their drift and the rounding, and accuse honest hosts.

## What went wrong

- **First steps were three to five sequences.** A step's size followed the bytes until its arithmetic had been timed. In the stand-in, hosts refused half of the gradients as too large, and the worst
  learned from 6% of its rows. A first step is now sized by its arithmetic too.
- **A group stood still for each of its experts' optimizer steps.** The optimizer now takes its gradients away, and the weights are swapped at its end. A gradient that comes meanwhile counts as one
  version older. We did not measure this change by itself.
- **Calling a large sum's experts alone gave their host more say.** Four noisy answers then stood against three honest sums, and set the usual size themselves. In a toy with four groups in a layer and one
  noisy host, honest trainers were accused of reversing their gradients in three seeds of four, and in none of three without groups. With a sum counted once for each of its experts, it is one seed of four.
- **In that seed an honest trainer was still named.** We guessed at the penalty for size, and a trace showed none on those experts. Visits were then cut at 256 rows, so one step made three calls to an expert, and
  its host counted them as three independent signs of the trainer's direction. After a pause for saves, three steps came at once, and nine like signs pass the bar. A round now has one visit for each group. Nobody was accused in eight seeds of that toy, against four before.
- **That was only one cause.** [An outside check](outside-check-of-groups.md) gave the noisy host a third of a layer. An honest trainer was named in 1 seed of 12, and in 6 the liar kept its parts past 120 s.
  In the seed that we traced, three trainers of four left out none of its experts, and the fourth, which did, was named. A third of the answers sets the upper quartile, which may then be three medians, so noise
  of ten times the size is about at the bound of four. Without groups a host's experts are spread over the layers, and it seldom has such a share. Two tests in `races/liars.rs` show both.
  The commit "Bound a layer's usual size by one and a half medians where there are groups" named nobody honest in 12 seeds. It also changes which honest answers are shrunk, and no long run has tried that, so we took it back. [The fix](#no-one-host-sets-the-usual-size) is below.
- **One frozen expert made its host refuse the whole group's gradients,** for the minutes that a handover took among 200 real members. A ticket now skips the experts that are moving, and the reply names them.
- **A narrow member hosted as much as the wide ones.** With a quarter of the bytes, its link no longer seemed to be its limit. In the stand-in an 11 Mbps downlink then lost 16% of its
  packets, and its experts learned from 74% of their rows. Placement had reckoned with one step in flight at a trainer, where groups give about 2.5. With that, links under 11.4 Mbps only train.
  A member's need for the trunk is still counted as 300 KB/s in `host/src/capacity.rs`, though a large one's deltas take 450. Using `delta_bytes_per_s()` there, for trunks of over 4.5M weights,
  moved that line to 14 Mbps, which leaves fewer hosts. The stand-in for 320 members then had a host that learned from 5% of its rows, and moved parts in a calm run, so it was left out. The commit "Leave a large trunk's whole budget of deltas to training" has it.

## No one host sets the usual size

The quartile was chosen so that a fifth of the hosts couldn't move it, and groups let one host be a third of a layer. So a trainer now notes who gave each answer. If only one host's
answers reach the upper quartile, it falls to the largest that any other host gave. It never falls below the median, or a host with tiny answers would set it. The filter, the penalty and the
bound on input gradients all use that, and it takes no constant.

| the story of the noisy group, seeds 1 to 12 | before | now |
| --- | --- | --- |
| an honest trainer is named | 1 | 0, and none is accused |
| the liar has its parts after 120 s | 6 | 0; it is sidelined in 75 to 95 s |

Where no host has over a quarter of a layer's answers, two reach the quartile, and every number is as it was. That is so in any swarm of the size that `loom` needs. We ran honest toys for 180 s, with and without the rule:

| honest swarm | saved bits a byte, without | with |
| --- | --- | --- |
| no groups, six seeds | | the same, to the last digit |
| three groups in a layer, six seeds | 1.037 (1.021 to 1.049) | 1.033 (1.016 to 1.075) |

So it does change the training of a layer that has only three hosts, since a group that grows to twice the others is now shrunk. Those runs differ by chance, in both directions.

**Counting each host once** was the other idea. It would change every layer whose hosts have unequal shares, and let a member with one expert weigh as much as one with sixteen, so we didn't build it.

**What is left.** A host with half of a layer is its median. Noise of just four times the usual size would still be dropped by some trainers and not by others.
