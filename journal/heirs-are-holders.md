# Heirs are holders

**Decision.** Where experts are large, a part's next owner is one of its holders, after a crash and in a move for balance alike
([the rules](../docs/internals/placement.md#heirs)). In the stand-in, the median failover fell from 37 and 19 s to 15 and 13, and the longest from 58 to 20.
It has not been measured on 200 real members, where it was 59 s.

## The problem

When a tenth of 200 crashed, each heir fetched whole checkpoints of 3 MB through links that were already full. The leader chose the least loaded host, and a holder
only on a tie. [That was deliberate](placement.md#after-a-crash): an owner's parts all had the same three holders, so these would be swamped, and the parts would all move again.
Both objections have to be met.

## What was built

1. **A holder inherits until it has 1.75 times its fair load.** After that, or if no live holder hosts at all, the least loaded host fetches.
2. **Each council has a ring of its own.** A member among 200 serves four councils, so its parts have up to twelve heirs. The rings used to be in order of id, so in a swarm
   whose members serve every council, all of a host's parts had the same three.
3. **Loads may stay uneven.** A part that has learned moves for balance only if its host would still have 1.1 times its fair load without it. So few parts move twice.
4. **A move for balance goes to a holder too,** if one has at most 1.1 times its fair load. The handover then sends only a delta. A late host's experts go as after a crash.
5. **At most one of an expert's three other holders hosts nothing,** now that [the narrowest only train](roles-by-capacity.md).

Small experts keep the old rule. Their fetch takes a round trip or two, and an exact balance saves second moves.

## Results

The stand-in for 200 at `ballast = 16` (13 nodes and one council, which is the worst case for spreading). One node crashes at 420 s of 620. Each figure is one run, on virtual time.

| seeds 7201; 7202 | failover's median, s | the longest, s | useful tokens/s a node |
| --- | --- | --- | --- |
| 1.0.0-rc.4 | 37.1; 18.6 | 58.3; 58.0 | 106; 75.2 |
| rules 1 to 4 alone ("Give a large part to one of its holders") | **15.3; 12.9** | **19.8; 19.2** | 107; 73.8 |
| with roles too | 15.0; 15.9 | 36.8; 27.6 | 114; 87.0 |

Of a failover, 7.5 s go to finding the owner dead. With roles the dead hosts had 25 and 29 experts, and not 20, and one run's longest is over the 30 s that we wanted. We didn't trace why.
In [the run of 200 hollow peers](roles-by-capacity.md#among-200-hollow-peers), 23 parts failed over, after 26 s at the median and 28.5 at most. That is not traced either.

The scheduler's tests drive one of `loom`'s ten councils at its true size, with 80 members and 522 parts. When eight crash, every heir is a holder, none has over 10 experts (the mean is 5.7), and at most a quarter
as many parts move again.

## Options that were only argued

- **Other holders for each part,** by turns among the seven partners. It spreads a dead host's parts within one council too. But runs with large experts have a council for each 512 parts, so the rings do that already, with no change to how an owner saves.
- **Holders that stay with a part when it moves.** An heir now sends its first save to its own partners, which is up to three whole checkpoints where one would do. By our count that is a quarter of the copies that are sent after a tenth crash.
  It belongs with a rewrite of how copies are sent.
- **Always a holder, with no bound.** The one survivor of four neighbours would get all of their parts.

## Groups of experts

Nothing here looks at what a part is. If a group becomes the unit that a council places, it has one list of holders, one heir, and a weight in `HostTable`, as a shard has.
Two things must then hold. A group must lie in one council, whereas neighbouring experts are now dealt out in turn. And a host of two groups has a load of 1 or 2 in each council, so
the fair load is small beside one part. The bounds therefore compare a holder's load *before* it inherits, and a host of two parts sheds one only beyond 1.75 times its fair load. A test with one expert a host covers that.
