//! Hosts whose answers would come too late for the trainers' rounds.

use std::collections::BTreeMap;
use std::time::Duration;

use hivemesh_links::Host;
use hivemesh_scenario::{Nemesis, Overrides, Plan, Scenario};
use hivemesh_sim::{LEARNED_SHARE_MIN, Outcome, Swarm, small_text};

const FAR: &str = include_str!("../../../../../scenarios/far.toml");
const SLOW: &str = include_str!("../../../../../scenarios/slow.toml");
const HALF_RELAYED: &str = "links.nat={ open = 0.5, port_restricted = 0.0, symmetric = 0.5 }";

/// Returns each host's rows, sent and learned from, in the minute after training has had so long to settle.
fn rows_by_host(scenario: &str, sets: &[&str], settling_s: u64) -> Vec<(u64, u64)> {
    rows_counted_by(Swarm::rows_sent_and_learned, scenario, sets, settling_s)
}

fn rows_counted_by(
    count: fn(&Swarm) -> BTreeMap<Host, (u64, u64)>,
    scenario: &str,
    sets: &[&str],
    settling_s: u64,
) -> Vec<(u64, u64)> {
    let sets = sets.iter().map(|&set| set.into()).collect();
    let scenario = Scenario::parse(scenario, &Overrides { sets, ..Overrides::default() }).unwrap();
    hivemesh_testbed::run(scenario.seed, async |bed| {
        let plan = Plan::new(&scenario);
        let swarm = Swarm::new(&bed, &plan, small_text().train);
        swarm.form(&mut Nemesis::new(&plan)).await.unwrap();
        swarm.begin();
        bed.sleep(Duration::from_secs(settling_s)).await;
        let before = count(&swarm);
        bed.sleep(Duration::from_secs(60)).await;
        let after = count(&swarm);
        let outcome = Outcome::of(&swarm);
        assert!(outcome.passed(), "{outcome}");
        let rows =
            Vec::from_iter(after.iter().map(|(host, now)| (now.0 - before[host].0, now.1 - before[host].1)));
        assert!(
            rows.iter().all(|&(sent, learned)| learned as f64 >= LEARNED_SHARE_MIN * sent as f64),
            "a host's experts learn from too few of their rows: {rows:?}"
        );
        rows
    })
}

#[test]
fn a_far_hosts_experts_learn_from_their_rows_from_the_start() {
    let rows = rows_by_host(FAR, &[], 0);
    assert!(rows.iter().all(|&(sent, _)| sent > 50_000), "a host has been left out: {rows:?}");
}

#[test]
fn slow_hosts_give_up_the_experts_that_they_cannot_serve() {
    let rows = rows_by_host(SLOW, &[], 90);
    assert_eq!(rows.iter().filter(|&&(sent, _)| sent > 100_000).count(), 3, "{rows:?}");
}

/// Their experts refuse gradients while they are handed over. See `journal/bugs/neglected-hosts.md`.
#[test]
#[should_panic(expected = "learn from too few of their rows")]
fn known_bug_a_slow_hosts_experts_learn_from_their_rows_from_the_start() {
    for seed in ["seed=4", "seed=5", "seed=6", "seed=7"] {
        rows_by_host(SLOW, &[seed], 0);
    }
}

const THREE_OF_FIVE_SLOW: &str = r#"links.classes=[
    { name = "fast", share = 0.4, up_mbps = [50, 50], down_mbps = [50, 50] },
    { name = "slow", share = 0.6, up_mbps = [0.5, 0.5], down_mbps = [50, 50] },
]"#;

#[test]
fn slow_hosts_give_up_their_experts_though_most_hosts_are_slow() {
    rows_counted_by(Swarm::rows_sent_and_taken, SLOW, &[THREE_OF_FIVE_SLOW], 150);
}

/// See `journal/bugs/rows-learned-counted-discarded-rows.md`.
#[test]
fn experts_learn_from_most_of_their_rows_though_most_trainers_are_slow() {
    rows_by_host(SLOW, &[THREE_OF_FIVE_SLOW], 150);
}

/// See `journal/bugs/rows-learned-counted-discarded-rows.md`.
#[test]
fn experts_learn_from_most_of_their_rows_though_slow_trainers_train_in_fits() {
    for seed in ["seed=5", "seed=6", "seed=7"] {
        rows_by_host(SLOW, &[THREE_OF_FIVE_SLOW, seed], 150);
    }
}

/// Half of the nodes are behind relays. No one relay can carry all their calls.
#[test]
fn hosts_behind_relays_learn_from_their_rows() {
    rows_by_host(FAR, &[HALF_RELAYED], 30);
}

/// With this seed the far host is one of them, and its round trips take over a second.
#[test]
fn a_far_host_behind_a_relay_learns_from_its_rows() {
    rows_by_host(FAR, &[HALF_RELAYED, "seed=4"], 30);
}

/// With this seed three trainers take their peers' queues for their own.
#[test]
fn sound_hosts_among_busy_peers_keep_their_experts() {
    let rows = rows_by_host(FAR, &[HALF_RELAYED, "seed=9"], 30);
    assert!(rows.iter().all(|&(sent, _)| sent > 50_000), "a host has been left out: {rows:?}");
}

/// A trainer that gets no reply can't know whether the host has counted its report.
#[test]
fn a_host_counts_each_row_once_though_its_replies_are_lost() {
    let sets = vec![
        r#"links.classes=[{ name = "fast", share = 1.0, up_mbps = [50, 50], down_mbps = [50, 50] }]"#.into(),
    ];
    let scenario = Scenario::parse(SLOW, &Overrides { sets, ..Overrides::default() }).unwrap();
    hivemesh_testbed::run(scenario.seed, async |bed| {
        let plan = Plan::new(&scenario);
        let swarm = Swarm::new(&bed, &plan, small_text().train);
        swarm.form(&mut Nemesis::new(&plan)).await.unwrap();
        swarm.begin();
        bed.sleep(Duration::from_secs(30)).await;
        swarm.machine(Host(3)).set_mbps(50.0, 0.5);
        bed.sleep(Duration::from_secs(90)).await;
        let rows = swarm.rows_sent_and_learned();
        let told: u64 = rows.values().map(|&(sent, _)| sent).sum();
        let chosen: u64 =
            rows.keys().flat_map(|&host| swarm.node(host).unwrap().client().visits_by_part()).sum();
        assert!(told <= chosen, "hosts were told of {told} rows, and gates chose {chosen}");
    });
}
