//! Telling a trainer whose gradients are stale from one whose gradients are false.

use std::time::Duration;

use hivemesh_links::Host;
use hivemesh_scenario::{Action, Condition, Nemesis, Overrides, Plan, Scenario};
use hivemesh_sim::{Swarm, small_text};
use hivemesh_world::{Attack, Attacks};

const SLOW: &str = include_str!("../../../../../scenarios/slow.toml");
const ALL_FAST: &str =
    r#"links.classes=[{ name = "fast", share = 1.0, up_mbps = [50, 50], down_mbps = [50, 50] }]"#;

/// Plays `story` once five trainers on fast links have trained for half a minute.
fn play(story: impl AsyncFn(&Swarm)) {
    let seed = std::env::var("HIVEMESH_STORY_SEED").map_or(5, |seed| seed.parse().unwrap());
    let overrides = Overrides { sets: vec![ALL_FAST.into()], seed: Some(seed), ..Overrides::default() };
    let scenario = Scenario::parse(SLOW, &overrides).unwrap();
    hivemesh_testbed::run(scenario.seed, async |bed| {
        let plan = Plan::new(&scenario);
        let swarm = Swarm::new(&bed, &plan, small_text().train);
        swarm.form(&mut Nemesis::new(&plan)).await.unwrap();
        swarm.begin();
        bed.sleep(Duration::from_secs(30)).await;
        story(&swarm).await;
    });
}

#[test]
fn a_trainer_whose_downlink_collapses_is_not_accused() {
    play(async |swarm| {
        swarm.machine(Host(3)).set_mbps(50.0, 0.5);
        swarm.bed().sleep(Duration::from_secs(300)).await;
        assert_eq!(swarm.node(Host(1)).unwrap().status().suspects, [], "an honest member is accused");
    });
}

#[test]
fn a_trainer_that_reverses_its_gradients_is_named() {
    play(async |swarm| {
        let healthy = Condition::healthy(swarm.plan().member(Host(3)).access);
        swarm.apply(Action::Set(
            Host(3),
            Condition { attacks: Attacks::default().with(Attack::Flip), ..healthy },
        ));
        swarm.bed().sleep(Duration::from_secs(120)).await;
        let suspects = swarm.node(Host(1)).unwrap().status().suspects;
        let named = Vec::from_iter(suspects.into_iter().filter(|one| one.named).map(|one| one.id));
        assert_eq!(named, [swarm.id(Host(3)).to_string()]);
    });
}
