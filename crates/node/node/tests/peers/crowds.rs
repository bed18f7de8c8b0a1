//! Hundreds who join at the same moment, through one founder.

use futures::future::join_all;

use super::*;

/// When each of those who join within `limit` has done so. They all begin within 5 s.
fn join_times(count: u32, founder_mbps: f64, limit: Duration) -> Vec<Duration> {
    run(seed(), |bed| async move {
        let swarm = Swarm::of(&bed, 1, 8).await;
        swarm.members[0].machine.set_mbps(founder_mbps, founder_mbps);
        let began = bed.now();
        let join = async |index: u32| {
            bed.sleep(seconds(5) * index / count).await;
            let (machine, config) = (bed.machine(), swarm.config());
            loop {
                let (world, socket) = machine.boot();
                if let Some(Ok(node)) = machine.run(Node::start(world, socket, config.clone())).await {
                    return (node, bed.now() - began);
                }
                bed.sleep(seconds(5)).await;
            }
        };
        let joined = join_all((0..count).map(|index| bed.within(limit, join(index)))).await;
        joined.into_iter().flatten().map(|(_, took)| took).collect()
    })
}

/// Their handshakes alone would fill the founder's link. See `journal/bug-a-crowd-and-a-slow-founder.md`.
#[test]
fn a_crowd_joins_through_a_slow_founder_in_the_end() {
    let times = join_times(250, 0.3, seconds(150));
    assert!(
        times.len() == 250,
        "{} of 250 have joined, the last after {:?}",
        times.len(),
        times.iter().max()
    );
}
