# Deposing an owner, and confirming its heir

All figures are from custody's stories, on virtual time.

## A roll call before an owner is deposed

**The problem.** A silent owner [keeps its parts](healed-partitions.md) if most witnesses, or all its holders, are silent too. But they count as heard for 3.5 s after their last report.
So an owner that was cut off 4 s before them lost its unsaved steps, though no heir could take over.

**The rule.** Once an owner has been silent for 5 s, the leader polls the witnesses and holders each second.
Only reports from the last second of the owner's 7.5 s count, or later ones. The polls overlap the wait, so a failover takes no longer (see the next table).

| the others that are cut off, of 12 members | seeds of four that lost steps | now, with the next change too |
| --- | --- | --- |
| most witnesses, 4 s later | 2 | 0 |
| the part's holders, 4 s later | 2 | 0 |
| most witnesses, 7 s later | at least 1 | 4 |

So it narrows the window, and doesn't close it. A partition can always begin between the leader's decision and the heir's start. Nor does a new leader call the roll for an owner that it has never heard.

## An heir that waits for no second mark

**The problem.** [Failovers on far links](outside-check-of-deltas-and-placement.md#failovers-are-slower-on-far-links) took 2.5 s longer than before there were witnesses.
An heir asked through the log whether its epoch still stood. That waited in turn for a commit (one round trip), the mark under way (up to two) and a new mark (two).

**The rule.** The heir needs three facts, which the leader seeks side by side:

1. Its epoch is in the confirmed state, and in the applied one.
2. The leader still led when the question came. The commit of any later entry shows that.
3. The era had not ended. A majority of witnesses shows that by signing any mark afterwards, even the last one again.

An owner was killed among seven members, with round trips of 0.7 to 0.9 s:

| | until the first heir serves, in eight seeds, s | mean |
| --- | --- | --- |
| neither change | 12.0, 12.2, 12.2, 12.4, 11.4, 10.8, 12.2, 12.0 | 11.9 |
| the roll call alone | the same eight | 11.9 |
| this change alone | 10.8, 11.4, 11.2, 9.4, 11.8, 10.0, 10.6, 12.0 | 10.9 |
| both | 11.0, 11.4, 11.2, 9.4, 11.8, 10.0, 10.6, 12.0 | 10.9 |

That wins back 1 s of the 2.5. With both changes, and with neither alone, a busy leader's handovers also end within their story's 15 s. They did in all of 40 seeds.
To answer as soon as the epoch is confirmed would be quicker. But those signatures may be older than the question, so a paused leader could confirm an heir that has been replaced.

**A second reading** tried these ways to break it. The model check has no heirs, so it covers only the overlap of quorums on which the argument rests.

| attempt | why it fails |
| --- | --- |
| A witness signs the last mark again after it has promised a later era | It checks its promise for a repeat too. |
| Signatures that were asked for before the question are counted | A round takes only the checks that wait as it begins, and counts only the replies to its own calls. |
| The repeated mark has an outdated list of witnesses | A mark is repeated only if nothing later is applied, and by fact 2 no other leader of the era had made one. So a restart had to ask that list. |
| A rollback changes the part's save, and is not yet confirmed | It begins a new epoch, which fact 1 sees. |
| The leader is cut off with the heir and most voters, while the rest restart and save | Fact 3. A new story plays this, and without that check its heir begins after its successor has saved. |

## Two stories that the quicker heirs broke

It only shifted their timing, and each showed an older fault.

**Saves on slow disks waited for luck.** With syncs of 8 s, a commit outlasts the 12 s of the call that asks for it. The owner asked again, and the leader made it wait for another entry, though the save had been
confirmed meanwhile. The leader now answers at once if its confirmed state has the saves, since nothing undoes that. This is the time until every part is saved again, three times in each of 60 seeds:

| | median, s | longest, s | seeds that overran the story's 400 s |
| --- | --- | --- | --- |
| before the two changes above | 138 | over 400 | 2 |
| with them | 139 | over 400 | 1 |
| **and with the answer at once** | 52 | 103 | 0 |

**A story of an unconfirmed checkpoint had none.** Its owner was now cut off just as a save was recorded, and made no other. The story now waits until no save is under way, and checks that the checkpoint exists.

## Giving a part back with its live weights

This is for the window that the roll call leaves. [A later form](bugs/deposed-owner-lost-steps.md) is in the product. This first one is kept as "Give a part back to an owner that returns before any heir begins".

The leader confirms no heir while the witnesses have only just returned. If the deposed owner reports meanwhile that it still runs the part, it is given the next epoch, and goes on from the weights in its memory.

| most witnesses are cut off 7 s after the owner | seeds that lose steps, of the story's 4 | of 20 |
| --- | --- | --- |
| the product | 4 | not run |
| the first form | 2 | 12 |
| and the deposed owner is polled after the heal | 2 | 12 |
| and an heir that is cut off too doesn't take its place in the leader's memory | 0 | 2 |

In those two the part came back, but from its last save. Probably the owner never heard that this save was recorded, so it didn't recognise it.

We left it out because every epoch now begins from a save, and the trial ends that. A repair would name the saved weights by a version lower than the epoch's first, and the owner's claim of time would miss the steps that it carried over.
Only the partition stories were run on it, and a change of leader at the heal would still lose the steps.
