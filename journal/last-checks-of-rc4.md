# The last checks of 1.0.0-rc.4

**The question.** Do the fixes hold on real processes, and on seeds that nobody has tried?

**The answer.** No check showed the loss of a confirmed save. `modest` still breaks promises 3 and 5, by far less than before. The machine was shared with builds and tests, except during `modest`.

## On `93c36baa`

| check | result |
| --- | --- |
| 500 seeds from 84000000 | 498 passed. In 84000235 a part stayed unsaved for 85 s after a blackout. In 84000424 a host's experts learned from 61 of 145 rows. Both are known issues, as [replays](#two-seeds-traced) showed later. |
| `modest --seed 5101`, [shortened](figures-of-rc3.md#the-smallest-model) | 855 of 3.5 million calls were late, by at most 0.03 s, as trainers were starved. Two joins of 72 took 10.5 and 11.3 s. No work was unsaved for over 65 s. |
| 166 reproductions of rc.3's bugs | 154 passed. Six show known issues. The other six are below. |
| `rates --nodes 7 --seed 840020` | Held. It had found [a reader that asked dead signers](bugs/reader-asks-dead-signers.md). |

| reproduction | why it doesn't pass as it is |
| --- | --- |
| Other councils' troubles | It waits 15 s for news that is shared every 20 s. A copy that waits 45 s passed. |
| An unbanned member's invites | It can't read the new end of an invite. A copy that cuts that off passed. |
| Large inputs | It doesn't know that the guide now lists `Invalid`. |
| An overtaken rollback | The second command ended 4 s after the first, which was probably right when it spoke. |
| Different initial weights | It doesn't catch the `ValueError` that is the fix. |
| The count after a rollback | Its trainer goes on past the run's end, and is now refused. It had passed on an earlier build. |

## Outside stories

Thirty were played on `182264ed`, before the last fixes, with seeds from 840001. Twenty-four held.

- `rates` found the reader's bug.
- In `damage` the judge was wrong: it didn't count flipped bits as a fault that may cost a save its holder.
- `nights`, `waking` and `failovers` had late joins, and `waking` late saves. The last two ran while the machine was badly overloaded, and were not repeated.
- `upgrade` from `17c568f5` broke P59 for 8 parts, and again on `93c36baa` for 18. Those saves were about 2 to 4 s old at the kill. The story's floor is the older release's export, which takes unconfirmed entries for saves.
  With training paused first it held twice, and so did a restart within rc.4 whose clients had recorded what was confirmed. So we take those saves for unconfirmed, but no client of rc.3 was there to prove it.
  Ten later upgrades had such clients, and lost none of the saves that those had seen confirmed. That release's folders overstate just as much when it restarts itself. The story's floor for it is now an export from the running swarm; we have not played it since.

## Mutations

`scripts/mutate` caught its seven older mutations within 20 seeds. **It did not catch the two new ones in 96:** a mark that one witness confirms, and a restart on one promise.
So the drawn faults seldom or never need those rules, and only the stories and the model check guard them.

Each rule has others behind it, so it takes the design's whole bound to need one: a split at a bare majority, two disks that forget what that side confirmed, and the others away for longer than vetoes are awaited.
Some seeds now draw that as a sequel. A restart on one promise then lost saves in two of the three such seeds that we tried, of which the first is seed 0. A mark that one witness confirms did in one of three, seed 100.
Sixteen such seeds pass with both rules in place.

## Not checked

The drills, 2,000 seeds, and `deep`, `hot`, `hostile`, `modest`, `routers` and `thousand` at full length. No real graphics card, and no real Windows.

## Two seeds, traced

Both still fail with the node of `93c36baa`. They pass on `ca65693d`, where their timing differs, which proves no fix.

- **84000235.** Enough witnesses were back 102 s into the log, but several had just started, and the founder had gone for good. The council restarted 66 s later, since it waits a minute for the absent.
  That is `known_bug_work_is_saved_within_85_s_though_a_restart_misses_a_witness_that_has_gone`.
- **84000424.** The host's only expert was moved for balance while rows were being counted. So the count ended after 145 rows, and never recovered from the gradients that a handover refuses.
  That is the cause of `known_bug_a_slow_hosts_experts_learn_from_their_rows_from_the_start`. The move is in the log, and the refusals are our inference.
