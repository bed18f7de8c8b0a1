# One key on two computers let both sides of a partition save

**Found by** the tester of the volunteer's commands and the network, at the start of the round.

**How it showed.** One of seven members slept on a desktop, and joined on a laptop with the same invite. The network split evenly, and the desktop woke on the other side.
Both sides led and saved in the same era. Saved versions fell afterwards, and some named two sets of weights.

**Cause.** Probation assumed that a life has ended when the next begins. The sleeper still called itself sure, and was believed. So two majorities shared a key, but no process.

**Fix.** Each probation has a number (`consensus/admissions.rs`). A vote or an acknowledgement counts only from the life that has its replica's last number.
The numbers travel with the barrier, so whoever can be elected afterwards knows them. A life that learns that it has been replaced goes through probation again. Nothing is written to disk, since only sure voters need them.

**Tests.** `a_life_that_another_has_replaced_makes_no_majority` and `nothing_decided_is_undone_when_two_computers_take_turns_with_one_key`. In both, two voters decided differently before.

**What failed.** At first a leader stopped sending the numbers once the replica had them. The random test still broke that. By our reading, a heartbeat for the laptop reached the desktop,
which took its commit index for its own log. Every message now has the receiver's number.
Larger quorums of witnesses were judged on paper: [one death would stop a small run](dead-witnesses.md#one-quorum-for-saves-and-restarts).

**Cost.** 3 to about 20 bytes on each of Raft's messages, and a few hundred at most while a follower catches up.

**What is left.** A voter that lies can do on purpose what the sleeper did, if the others split evenly: `known_bug_one_liar_never_lets_both_sides_save`.

Where every member votes, no rule stops that and outlives a minority's death. Of nine, each side sees itself and the liar, five in all, exactly as if the ninth were honest and the other four dead. Five must save then, so both sides do.

In a larger swarm the witnesses could stop it, and don't: one signs any later mark, without proof that it descends from the last. A cosigner would have to attest the states that its log has passed through,
and that would have to be stored with each mark, or a restart would still choose the fork. This was only read in the code, and we didn't build it. It would also stop a leader that sends followers different entries.
