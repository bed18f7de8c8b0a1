# A leader could remove all voters but one

**Found by** a reading of the project's records.

**Cause.** Followers took the leader's word that the voters whom it removed had gone. The one that was left could not outvote it.

**Fix.** Before a follower signs a mark or a certificate for a council of two, it asks the removed voters. If one can write and is not leaving, it refuses (`replica/coup.rs`). The leader stalls, and the council restarts from its last confirmed state.
Refusing Raft's entry was judged on paper: an honest leader whose third voter returns at that moment would never commit again, and nothing would replace it.

**Test.** `a_leader_cannot_remove_all_but_one_of_the_voters_that_run`. It looks at the confirmed voters, where the expected failure looked at the applied ones. It also goes by way of three, and has the council outlive the liar.

**Cost.** Shrinking to two takes up to 2 s longer. If the third voter returns just then, the council restarts.

**The same mistake elsewhere.** A follower signed a mark whatever it named as the last confirmed one. A place far ahead would have vetoed every restart: `no_follower_signs_a_mark_that_would_veto_every_restart`.
