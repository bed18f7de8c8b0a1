# A second reading of the speed work

A model that wrote none of it read every changed or deleted test, and the changes that could lose a save or give a wrong answer.
It fixed one bug and one judge, restored one story, reverted one gain, and gave an open bug its test. Findings without a number or a test are from reading alone.

## Two failures

**A newcomer lengthened a long chain, though nobody had left.** We first blamed the story's set-up, since its newcomer was a voter. But it is meant to be one.
A trace showed its ping to the former signer failing at once: it had never met that member, and had no address. It took that for a death, so a leader
could get round the limit on the chain's growth. The story had passed by luck. A signer now looks the address up first, and the story is unchanged.

**Seed 12 "lost a save" in an exodus.** The organiser had given that save up beforehand, and the part began again at 531 s. Members write the `lost` line at their
next audit, here from 550 to 559 s, and the judge blamed the sequel for every line written during it. It now leaves out a save of an earlier generation
that the `own` lines show the part had already left behind. Any other report still fails the seed, and so does a broken descent.

## An open bug

**A holder that never signed the mark deletes a forgotten save,** as [that entry](forgotten-saves.md) says. The test makes one holder of nine deaf to marks.
A council lists at most 63 witnesses, so in a large one most holders are like it.

## Kept holders

**Keeping a large part's holders went round the rules for partners, so it is reverted.** Only those rules put a copy outside the owner's crowd, and at other addresses. Here 15 members join
9 founders, who have 16 experts of 1.1 MB and two shards. Seeds 1 to 3:

| | parts on founders alone after 20 s | after 40 s | after 160 s |
| --- | --- | --- | --- |
| always the owner's partners | 4, 5, 9 | 0, 0, 0 | 0, 0, 0 |
| kept holders | 13, 11, 12 | 9, 9, 9 | 3, 2, 2 |

The last part took over 260 s. With saves 220 s apart, it would be up to half an hour. Any two crashes were still survived. The revert gives up [most of the gain in bytes](cheap-saves.md). The leader knows each holder's
crowd and address, so it could ask for a repair of just those saves. That is not built.

A second attempt must also mend two rules that assume that holders are partners. A repair goes to the partners, so an inherited part may need two whole checkpoints
for its third copy where one would do. And a collapsed link counts only partners when it asks whether deltas alone make three copies, so it may send its heir a whole checkpoint.
A story for the second never reached that case, since the part was released with no heir, and we dropped it.

## What coarse rounding loses

A save has the served weights. So an heir lacks the remainder, and a paused run's export stays as coarse as its last step left it, since only steps refine the scale.
An expert of 131,072 weights learned another's answers for 120 steps ("Measure what coarse rounding loses at handovers"):

| | served weights' lag | error with a handover every 20 steps, over none | every 4 steps |
| --- | --- | --- | --- |
| 8 bits, just under the threshold | 0.8% | +1.9% | +10.8% |
| coarse | 13.5% | +2.5% | +10.4% |

So handovers cost about what they did. That is one seed of a toy, and the two rows have different teachers, so it says nothing of the export's loss.

Holders now allow any save of a large expert to move by 0.29 of its size, however soon it comes. That helps the patient owner, who is already a known issue.

## Where we found no fault

- **Low-rank deltas.** Both ends run the same unfused arithmetic, sizes and ranks are checked, and a trainer refuses weights without the named hash.
  But the host's `movement` takes bytes a second for moves a second. That tightens holders' bound by up to a third, and ignores an owner's reduced rate. It can only delay a save.
- **The wait for a large delta's last holder** is again what it was. Three copies come before it.
- **Resting while nothing can be saved** stops only the trainer. A member that a full council turns away goes on training.

## The changed tests

| test | finding |
| --- | --- |
| `old_logs.rs`, snapshots | The known bug was a wrong test: its replacement shows that the awaited save is on no running disk. The story in which all holders return at once was deleted, and is restored. |
| `failover.rs`, ten seeds | Stricter, since all ten must pass. Only seed 18 now fails, so it may pass by luck again. |
| `false_outcomes.rs` | The liar still adds 1,000 dropped rows a message. Only its first counts for nothing. |
| `exchange.rs` | The same limits: 2.55 bytes a weight in all, and the same lags. |
| the scheduler's slow hosts | It held the rule that was the bug. It tries both sides of the new boundary. |
| `interval.rs` | Still exact, but for a new rule. One case's saves go from 16 to 40 s apart, so a crash there loses more unsaved work. |
| `kinds.rs` | A damaged xz file is still refused, now as damaged. |
| the rest | New names, fields and cases, with the same limits. The lab's and the outside check's runs now train `nemotron_h`. |
