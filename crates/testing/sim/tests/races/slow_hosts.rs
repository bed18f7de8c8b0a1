//! Hosts whose answers would come too late for the trainers' rounds.

use std::time::Duration;

use hivemesh_scenario::{Nemesis, Overrides, Plan, Scenario};
use hivemesh_sim::{LEARNED_SHARE_MIN, Outcome, Swarm, small_text};

/// Returns each host's rows, sent and learned from, in the minute after training has had so long to settle.
fn rows_by_host(scenario: &str, settling_s: u64) -> Vec<(u64, u64)> {
    let scenario = Scenario::parse(scenario, &Overrides::default()).unwrap();
    hivemesh_testbed::run(scenario.seed, async |bed| {
        let plan = Plan::new(&scenario);
        let swarm = Swarm::new(&bed, &plan, small_text().train);
        swarm.form(&mut Nemesis::new(&plan)).await.unwrap();
        swarm.begin();
        bed.sleep(Duration::from_secs(settling_s)).await;
        let before = swarm.rows_sent_and_learned();
        bed.sleep(Duration::from_secs(60)).await;
        let after = swarm.rows_sent_and_learned();
        let outcome = Outcome::of(&swarm);
        assert!(outcome.passed(), "{outcome}");
        let rows =
            Vec::from_iter(after.iter().map(|(host, now)| (now.0 - before[host].0, now.1 - before[host].1)));
        assert!(
            rows.iter().all(|&(sent, learned)| learned as f64 >= LEARNED_SHARE_MIN * sent as f64),
            "{rows:?}"
        );
        rows
    })
}

#[test]
fn a_far_hosts_experts_learn_from_their_rows_from_the_start() {
    let rows = rows_by_host(include_str!("../../../../../scenarios/far.toml"), 0);
    assert!(rows.iter().all(|&(sent, _)| sent > 50_000), "a host has been left out: {rows:?}");
}

#[test]
fn slow_hosts_give_up_the_experts_that_they_cannot_serve() {
    let rows = rows_by_host(include_str!("../../../../../scenarios/slow.toml"), 90);
    assert_eq!(rows.iter().filter(|&&(sent, _)| sent > 100_000).count(), 3, "{rows:?}");
}
