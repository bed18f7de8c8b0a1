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
