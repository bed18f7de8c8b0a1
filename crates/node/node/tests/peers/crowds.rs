//! Hundreds who join at the same moment, through one founder.

use futures::future::join_all;

use super::*;

/// When each of those who join within `limit` has done so. They all begin within 5 s.
fn join_times(seed: u64, count: u32, founder_mbps: f64, limit: Duration) -> Vec<Duration> {
    run(seed, |bed| async move {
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

/// Their handshakes alone would fill the founder's link. See `journal/bugs/a-crowd-and-a-slow-founder.md`.
#[test]
#[should_panic(expected = "of 250 have joined")]
fn known_bug_a_crowd_joins_through_a_slow_founder_in_the_end() {
    // On some seeds the last is just in time.
    for seed in [2, seed(), 3, 4] {
        let times = join_times(seed, 250, 0.3, seconds(150));
        assert!(
            times.len() == 250,
            "{} of 250 have joined, the last after {:?}",
            times.len(),
            times.iter().max()
        );
    }
}

#[test]
fn most_of_a_crowd_join_through_a_slow_founder_within_100_s() {
    let joined = join_times(seed(), 250, 0.3, seconds(100)).len();
    assert!(joined >= 200, "only {joined} have joined");
}

#[test]
fn a_crowd_that_is_referred_to_a_member_that_has_just_died_joins_in_time() {
    let slowest = run(seed(), |bed| async move {
        let swarm = Swarm::of(&bed, 8, 8).await;
        bed.sleep(seconds(30)).await;
        bed.set_links(hivemesh_testbed::Links::steady(300.0));
        swarm.members[7].machine.kill();
        let began = bed.now();
        let join = async |_| {
            let machine = bed.machine();
            let (world, socket) = machine.boot();
            let node = machine.run(Node::start(world, socket, swarm.config())).await.unwrap().unwrap();
            (node, bed.now() - began)
        };
        join_all((0..60).map(join)).await.into_iter().map(|(_, took)| took).max().unwrap()
    });
    // That leaves two seconds of the ten for the first call.
    assert!(slowest < seconds(8), "{slowest:?}");
}
