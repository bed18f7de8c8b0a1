//! A node's earlier life is no second node with its key.

use hivemesh_testbed::run;

use crate::access::{key, node};
use crate::support::*;

#[test]
fn an_earlier_life_with_a_fast_clock_is_no_duplicate_however_late_the_network_comes_up() {
    run(5, |bed| async move {
        let (peer, fast) = (node(&bed, 10, None), bed.machine());
        fast.set_clock(7200.0, 0.0);
        let earlier = Node::boot(&bed, fast, |config| config.identity = key(11));
        earlier.learn(&peer);
        earlier.call(&peer).await.unwrap();
        earlier.machine.kill();

        let restarted = node(&bed, 11, None);
        bed.sleep(s(15.0)).await;
        restarted.learn(&peer);
        restarted.call(&peer).await.unwrap();
        bed.sleep(s(15.0)).await;
        assert_eq!(restarted.net.duplicate(), None);
        peer.call(&restarted).await.unwrap();
    });
}

#[test]
fn an_earlier_life_is_no_duplicate_though_a_peer_that_slept_tells_of_it_late() {
    run(5, |bed| async move {
        let (sleeper, peer, earlier) = (node(&bed, 10, None), node(&bed, 12, None), node(&bed, 11, None));
        earlier.learn(&sleeper);
        earlier.call(&sleeper).await.unwrap();
        earlier.machine.kill();

        let slow = bed.machine();
        slow.set_clock(-7200.0, 0.0);
        let restarted = Node::boot(&bed, slow, |config| config.identity = key(11));
        for other in [&peer, &sleeper] {
            restarted.learn(other);
            restarted.call(other).await.unwrap();
            bed.sleep(s(15.0)).await;
        }
        assert_eq!(restarted.net.duplicate(), None);
        sleeper.call(&restarted).await.unwrap();
    });
}

#[test]
fn a_second_node_with_a_fast_clock_is_reported() {
    run(5, |bed| async move {
        let (peer, first, fast) = (node(&bed, 10, None), node(&bed, 11, None), bed.machine());
        first.learn(&peer);
        first.call(&peer).await.unwrap();
        bed.sleep(s(15.0)).await;
        fast.set_clock(7200.0, 0.0);
        let second = Node::boot(&bed, fast, |config| config.identity = key(11));
        second.learn(&peer);
        _ = second.call(&peer).await;
        bed.sleep(s(5.0)).await;
        let reported = first.net.duplicate().unwrap();
        assert_eq!((reported.address, reported.has_yielded), (Some(second.machine.address()), false));
    });
}
