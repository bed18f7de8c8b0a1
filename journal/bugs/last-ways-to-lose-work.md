# Three more ways to stall or lose a running owner's work

## Two candidates restarted a council at once

In seed 33000322 six parts stayed unsaved for over 85 s, though their owners were well. We expected a fault in the owners. In fact their
council had no leader. Six of its eight witnesses were up, a restart needed the promises of all six, and twice running two
candidates made their offers within 0.3 s of each other. Each split cost 36 s, since a witness keeps a promise for 15 s.

Candidates have an order, and the second gives way for 10 s. But the first still had its log, and so gave Raft 8 s to elect a leader.
The second had an empty disk, and didn't. A canvass that waits for the absent takes 6 s, so 8 and 10 both became 12.

**The rule:** a candidate's turn comes at least a canvass after the latest time at which an earlier one's can. So one that gives way adds the
wait for an election whether or not it has its own log, and turns are 6 s apart and not 5. The seed passes. In a story of the same
faults, one seed in twelve had taken 109 s to find a leader, where the rest took 64 to 82.

We didn't make a split cheaper, as by letting a failed candidate release its promises. Those 15 s are what keeps one liar from
blocking a restart.

## An heir gave its work back for want of a second signer

An epoch's first save shows the heir's certificate, whose signers the council must still know. The owner renews an outdated one, but
counted the refusals meanwhile, and after 24 gave the part back. **Only refusals that waiting can't cure count.** While a renewal is
under way and the leader will sign it, the owner waits. If the leader won't, the epoch is wrong and they count as before.

It is rarer than we thought. A council remembers 48 former signers, so the test outdates the certificate by hand. And after two to three minutes
followers that can't reach an owner take it for dead, which loses the work as any partition does. We left that.

## A leaver didn't say that its last steps were lost

A leaver took the end of an epoch, after it had submitted its last save, for the handover's success, because that news often comes before the
commit's answer. Being taken for dead looks the same. **Steps are lost unless replicas say that they have the save,** and the leaver now
asks them. A council knows only a part's last two saves, so a leaver that hears very late may report a loss that wasn't one.
