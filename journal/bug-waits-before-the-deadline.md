# Waits before the deadline, and two other open bugs

Each has a test that is expected to fail, and none has a fix, or so a cost, yet. They showed in earlier runs and by reading.

**A call's 3 s begin after its wait for the caller's own link.** A trainer's round waits in the pacer, and a batch of `RemoteMoE` waits for up to 10 s.
Promise 3 counts from when a call is asked for. Counting the wait would refuse whatever the link can't carry in 3 s:
`a_round_too_large_for_one_deadline_gets_through_when_it_is_paced` shows what such a round loses, and `RemoteMoE.backward` would raise. So a fix has to
make the callers ask for less at once. The tests are in `train/tests/swarm/overload.rs`.

**Joins are late through a flooded downlink** ([first seen](the-whole-loom.md)). Forward calls didn't show it: with up to 32 clients that asked for 17 times
an owner's 10 Mbps, none of 48 joins was late, since they slow down when it is full. Pushes don't, and the test in `node/tests/peers/joins.rs` uses those,
at 16 times the link. At four times it, none of 60 joins was late. That was while [the choke](bug-lossy-callers.md) applied to requests too, and the rehearsal has not been repeated.

**An owner doesn't notice that callers refuse its certificate** ([first seen](a-thousand-nodes.md)). The test beside that one plants such a certificate, and two
minutes later the part still can't be called. A caller would have to say that it refused, and the owner to fetch new signatures.
