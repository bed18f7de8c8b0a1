# An impostor hid an expert by saying that it was busy

**How it showed.** A member claimed an expert under the highest epoch, and refused every call as `Busy`. A new client got
no answer in 100 calls, against 98 when the same impostor answered nonsense.

**Cause.** Being busy was never held against a claim, even one that had not been proven.

**Fix.** Only a proven owner is excused. A client can't tell a peer's `Busy` from its own link's, so the true owner may be
marked too. When all the claimants are, they take turns.

**Test.** `an_impostor_that_says_it_is_busy_hides_no_expert`, which failed with the same figures and now passes.

**Cost.** A client whose own link is full may try a former owner once before it tries the heir again.

**What is left.** A client remembers eight such hosts for each part. In an open run one person can make more.
