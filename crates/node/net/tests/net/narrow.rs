//! Paths that carry only 1,280 bytes.

use futures::future::join_all;
use hivemesh_links::{Access, Nat};
use hivemesh_testbed::{Links, run};

use crate::support::*;

fn narrow(node: &Node) {
    node.machine.set_access(Access { mtu: 1280, ..node.machine.access() });
}

#[test]
fn a_path_that_narrows_costs_no_call_any_time() {
    run(1, |bed| async move {
        bed.set_links(Links::steady(400.0));
        let (a, b) = pair(&bed);
        a.echo::<CALL>(&b, 50_000, 50_000, DEADLINE).await.unwrap();
        narrow(&b);
        assert!(a.echo::<CALL>(&b, 50_000, 50_000, DEADLINE).await.unwrap() < s(0.6));
    });
}

/// A node that is short of flows wraps its packets for two relays, which makes the largest that there are.
#[test]
fn a_node_in_a_tunnel_reaches_every_kind_of_peer_directly_and_through_one_relay_or_two() {
    run(2, |bed| async move {
        bed.set_links(Links::steady(200.0));
        let swarm = neighbourhood(&bed, 30).await;
        for (nat, flows) in [(Nat::PortRestricted, None), (Nat::Symmetric, None), (Nat::Symmetric, Some(4))] {
            let node = join_through(&bed, nat, &[]).await;
            narrow(&node);
            node.net.set_flow_limit(flows);
            node.meet(&swarm[..3]).await;
            bed.sleep(s(10.0)).await;
            swarm.iter().for_each(|peer| node.learn(peer));
            let calls = join_all(swarm.iter().map(|peer| node.echo::<CALL>(peer, 5000, 5000, s(6.0)))).await;
            assert!(calls.iter().all(Result::is_ok), "{nat:?}, {flows:?}: {calls:?}");
        }
    });
}
