//! Hosts whose uplinks become a little too slow in the middle of a run.

use std::time::Duration;

use hivemesh_links::Host;
use hivemesh_scenario::{Nemesis, Overrides, Plan, Scenario};
use hivemesh_sim::{LEARNED_SHARE_MIN, Outcome, Swarm, small_text};

const SLOW: &str = include_str!("../../../../../scenarios/slow.toml");

/// Two hosts of five are slowed. From 100 to 145 s later, all must learn from their rows.
fn slow_two_hosts(round_trips_ms: [u32; 2], up_mbps: f64) {
    let sets = vec![
        r#"links.classes=[{ name = "fast", share = 1.0, up_mbps = [50, 50], down_mbps = [50, 50] }]"#.into(),
        format!("links.rtt_ms={round_trips_ms:?}"),
    ];
    let scenario = Scenario::parse(SLOW, &Overrides { sets, ..Overrides::default() }).unwrap();
    hivemesh_testbed::run(scenario.seed, async |bed| {
        let (_logging, plan) = (hivemesh_sim::start_logging(&bed), Plan::new(&scenario));
        let swarm = Swarm::new(&bed, &plan, small_text().train);
        swarm.form(&mut Nemesis::new(&plan)).await.unwrap();
        swarm.begin();
        bed.sleep(Duration::from_secs(20)).await;
        for host in [Host(3), Host(4)] {
            swarm.machine(host).set_mbps(up_mbps, 50.0);
        }
        bed.sleep(Duration::from_secs(100)).await;
        let before = swarm.rows_sent_and_learned();
        bed.sleep(Duration::from_secs(45)).await;
        let since =
            |(host, (sent, learned)): (Host, (u64, u64))| (sent - before[&host].0, learned - before[&host].1);
        let rows = Vec::from_iter(swarm.rows_sent_and_learned().into_iter().map(since));
        assert!(
            rows.iter().all(|&(sent, learned)| learned as f64 >= LEARNED_SHARE_MIN * sent as f64),
            "a host's experts learn from too few of their rows: {rows:?}"
        );
        let outcome = Outcome::of(&swarm);
        assert!(outcome.passed(), "{outcome}");
    });
}

#[test]
fn near_hosts_whose_uplinks_fall_learn_from_their_rows() {
    slow_two_hosts([10, 10], 1.0);
    slow_two_hosts([10, 10], 3.0);
}

#[test]
fn far_hosts_whose_uplinks_fall_learn_from_their_rows() {
    slow_two_hosts([100, 1000], 3.0);
}

#[test]
fn hosts_that_are_only_just_too_slow_learn_from_their_rows() {
    [3.5, 4.0, 3.75, 3.25].into_iter().for_each(|up_mbps| slow_two_hosts([10, 10], up_mbps));
}

/// Plays `story` on the swarm of [`SLOW`], but for some keys, from when it begins to train.
fn from_the_start(sets: &[&str], story: impl AsyncFn(&Swarm)) {
    let sets = sets.iter().map(|&set| set.into()).collect();
    let scenario = Scenario::parse(SLOW, &Overrides { sets, ..Overrides::default() }).unwrap();
    hivemesh_testbed::run(scenario.seed, async |bed| {
        let plan = Plan::new(&scenario);
        let swarm = Swarm::new(&bed, &plan, small_text().train);
        swarm.form(&mut Nemesis::new(&plan)).await.unwrap();
        swarm.begin();
        story(&swarm).await;
    });
}

/// See `journal/second-reading-of-routing.md`.
#[test]
fn a_slow_hosts_experts_learn_from_their_rows_though_nobody_has_room_for_them() {
    with_no_room(&[]);
}

/// Trainers pass it over, so only its experts' biases relieve it. See `journal/one-rate.md`.
#[test]
#[should_panic(expected = "and an export uses them all")]
fn known_bug_a_lone_slow_hosts_experts_learn_from_their_rows_though_nobody_has_room_for_them() {
    let one_slow = r#"links.classes=[
        { name = "fast", share = 0.8, up_mbps = [50, 50], down_mbps = [50, 50] },
        { name = "slow", share = 0.2, up_mbps = [0.5, 0.5], down_mbps = [50, 50] },
    ]"#;
    for seed in ["seed=4", "seed=5", "seed=6"] {
        with_no_room(&[one_slow, seed]);
    }
}

fn with_no_room(sets: &[&str]) {
    from_the_start(sets, async |swarm| {
        for host in swarm.rows_sent_and_learned().into_keys() {
            let node = swarm.node(host).unwrap();
            node.custody().set_parts_max(Some(node.custody().status().owned.len() as u32));
        }
        swarm.judge_steps().await.unwrap();
    });
}

#[test]
fn the_judge_of_rows_fails_a_host_that_drops_over_a_quarter_while_it_watches() {
    from_the_start(&[], async |swarm| {
        let verdict = swarm.judge_steps().await;
        let rows = swarm.rows_sent_and_learned();
        let all_learned =
            rows.values().all(|&(sent, learned)| learned as f64 >= LEARNED_SHARE_MIN * sent as f64);
        assert!(all_learned || verdict.is_err(), "the judge passes {rows:?}");
    });
}
