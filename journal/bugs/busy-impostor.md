# An impostor hid an expert by saying that it was busy

**How it showed.** A member claimed an expert under the highest epoch, and refused every call as `Busy`. A new client got
no answer in 100 calls, against 98 when the same impostor answered nonsense.

**Cause.** Being busy was never held against a claim, even one that had not been proven.

**Fix.** Only a proven owner is excused. A client can't tell a peer's `Busy` from its own link's, so the true owner may be
marked too. When all the claimants are, they take turns.

**Test.** `an_impostor_that_says_it_is_busy_hides_no_expert`, which failed with the same figures and now passes.

**Cost.** A client whose own link is full may try a former owner once before it tries the heir again.

## A crowd of them

A client remembered eight such hosts for each part, and in an open run one person can make more. Forty left it 1 answer in 100 calls. Remembering more would not do, since
each would still spoil a call a minute. Now, when over two claims are newer than any that is proven, all their hosts are asked for certificates at once, and calls go only to one
that has shown its own (`client/src/impostors.rs`). `a_crowd_of_impostors_hides_no_expert_in_an_open_run` has impostors that answer nonsense and ones that never answer. It failed before.

**Cost.** One more round trip for a newcomer to a part that has had three owners in 26 s, and a small call to each impostor every 3 s while the part is in use.
Each needs a handshake, so by arithmetic a thousand would hold a newcomer up for about 4 s.
