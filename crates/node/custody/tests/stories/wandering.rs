//! Random stories in which every node keeps its own disk and comes back in the end, so the swarm must work again with
//! no order. `CUSTODY_SEEDS=0..200` runs more of them.

use std::collections::VecDeque;
use std::time::Duration;

use hivemesh_testbed::{Nat, Testbed, run};
use hivemesh_world::Rng;
use rand::Rng as _;
use rand::seq::IndexedRandom;

use crate::swarm::Swarm;

fn over_seeds(usual: &str, story: impl AsyncFn(Testbed)) {
    let seeds = std::env::var("CUSTODY_SEEDS").unwrap_or(usual.into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        println!("seed {seed}");
        run(seed, async |bed| story(bed).await);
    }
}

impl Swarm {
    fn tell(&self, what: std::fmt::Arguments<'_>) {
        println!("{:9.3} {what}", self.bed.now().as_secs_f64());
    }

    async fn wait_one_of(&self, rng: &mut Rng, choices_ms: &[u64]) {
        self.bed.sleep(Duration::from_millis(*choices_ms.choose(rng).unwrap())).await;
        self.note_leaders();
    }

    fn down(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&node| !self.machine(node).is_up()).collect()
    }

    async fn bring_back(&mut self, node: usize) {
        self.restart(node).await;
        self.tell(format_args!("{node} is back"));
    }

    async fn wake(&mut self, node: usize) {
        if self.machine(node).is_up() { self.machine(node).resume() } else { self.bring_back(node).await }
    }

    async fn assert_all_is_well(&self, limit_s: u64) {
        self.settle_with(limit_s, true).await;
        self.save_all(100).await;
        assert_eq!(self.losses(), 0);
    }
}

async fn comings_and_goings(bed: Testbed) {
    let mut rng = bed.rng();
    let size = rng.random_range(3..=8usize);
    let mut swarm = Swarm::training(bed, size, 10).await;
    let has_crashes = rng.random_bool(0.6);
    for _ in 0..3 {
        let staying = rng.random_range(1..size);
        while swarm.up().len() > staying {
            let node = *swarm.up().choose(&mut rng).unwrap();
            if has_crashes && rng.random_bool(0.35) {
                swarm.kill(&[node]);
                swarm.tell(format_args!("{node} dies"));
            } else {
                let has_handed_over = swarm.machine(node).run(swarm.life(node).custody.leave()).await;
                swarm.machine(node).kill();
                swarm.tell(format_args!("{node} has left: {has_handed_over:?}"));
            }
            swarm.wait_one_of(&mut rng, &[0, 500, 2000, 8000, 50_000]).await;
        }
        while let Some(&node) = swarm.down().choose(&mut rng) {
            swarm.bring_back(node).await;
            swarm.wait_one_of(&mut rng, &[0, 500, 2000, 8000, 20_000]).await;
        }
        swarm.assert_all_is_well(300).await;
    }
}

async fn upset(swarm: &mut Swarm, rng: &mut Rng) {
    let size = swarm.nodes.len();
    let leader = swarm.leaders().first().map_or(0, |&(leader, _)| leader);
    let node = if rng.random_bool(0.25) { leader } else { rng.random_range(0..size) };
    match rng.random_range(0..20) {
        _ if !swarm.machine(node).is_up() => swarm.bring_back(node).await,
        0..5 => {
            swarm.kill(&[node]);
            swarm.tell(format_args!("{node} dies"));
        }
        5..9 => {
            let (custody, machine) = (swarm.life(node).custody.clone(), swarm.machine(node).clone());
            drop(swarm.bed.spawn(async move {
                if machine.run(custody.leave()).await.is_some() {
                    machine.kill();
                }
            }));
            swarm.tell(format_args!("{node} begins to leave"));
        }
        9..11 => {
            let side: Vec<_> = (0..size).filter(|_| rng.random_bool(0.3)).collect();
            swarm.bed.heal();
            swarm.isolate(&side);
            swarm.tell(format_args!("{side:?} are cut off"));
        }
        11..14 => {
            swarm.bed.heal();
            swarm.tell(format_args!("the network heals"));
        }
        14 => {
            swarm.machine(node).disk().set_fsync(Duration::from_millis(rng.random_range(100..3000)));
            swarm.tell(format_args!("{node}'s disk is slow"));
        }
        15 => {
            swarm.kill(&swarm.up());
            swarm.tell(format_args!("the power fails"));
            for node in 0..size {
                swarm.restart(node).await;
            }
        }
        _ => {
            for node in swarm.down() {
                if rng.random_bool(0.7) {
                    swarm.bring_back(node).await;
                }
            }
        }
    }
}

async fn turmoil(bed: Testbed) {
    let mut rng = bed.rng();
    let size = rng.random_range(4..=16usize);
    let mut swarm = Swarm::new(bed, 10);
    for node in 0..size {
        swarm
            .grow_behind(if node < 3 || rng.random_bool(0.7) { Nat::Open } else { Nat::PortRestricted })
            .await;
    }
    swarm.settle(120).await;
    swarm.train(true);
    for _ in 0..60 {
        upset(&mut swarm, &mut rng).await;
        swarm.wait_one_of(&mut rng, &[0, 300, 1000, 2500, 6000, 15_000, 30_000]).await;
    }
    swarm.bed.heal();
    (0..size).for_each(|node| swarm.machine(node).disk().set_fsync(None));
    // By then everyone who was leaving has gone.
    swarm.wait(65).await;
    for node in swarm.down() {
        swarm.bring_back(node).await;
    }
    swarm.assert_all_is_well(400).await;
}

async fn recovery_race(bed: Testbed) {
    let mut rng = bed.rng();
    let mut swarm = Swarm::training(bed, rng.random_range(9..=20), 24).await;
    swarm.wait(30).await;
    let (away, is_cut_off) = (swarm.voters()[..5].to_vec(), rng.random_bool(0.5));
    if is_cut_off {
        swarm.isolate(&away);
    } else {
        swarm.kill(&away);
    }
    swarm.wait(rng.random_range(20..60)).await;
    swarm.note_leaders();
    let here: Vec<_> = swarm.up().into_iter().filter(|node| !away.contains(node)).collect();
    let (node, lead_s) = (*here.choose(&mut rng).unwrap(), rng.random_range(-12..45i64));
    swarm.tell(format_args!("{away:?} return {lead_s} s after the order on {node}; cut off: {is_cut_off}"));
    if lead_s >= 0 {
        order_recovery(&swarm, node).await;
        swarm.wait(lead_s.unsigned_abs()).await;
    }
    swarm.bed.heal();
    for node in swarm.down() {
        swarm.bring_back(node).await;
    }
    if lead_s < 0 {
        swarm.wait(lead_s.unsigned_abs()).await;
        order_recovery(&swarm, node).await;
    }
    swarm.wait(30).await;
    swarm.settle_with(300, true).await;
    swarm.save_all(100).await;
    swarm.wait(70).await;
    assert_eq!(swarm.losses(), 0);
    let silent: Vec<_> =
        swarm.parts().filter(|&part| !swarm.history(part).accounts_for_every_save()).collect();
    assert!(silent.is_empty(), "saves of {silent:?} were lost without a word");
    assert!(is_cut_off || swarm.losses() == 0, "{} saves were lost", swarm.losses());
}

/// The order lapses if too few witnesses are there.
async fn order_recovery(swarm: &Swarm, node: usize) {
    let outcome = swarm.recover(node, &swarm.organiser, 1).await;
    assert!(matches!(outcome, Ok(()) | Err(hivemesh_custody::RecoverError::Waiting(_))), "{outcome:?}");
}

/// Each comes back a few terms later, when a successor may give it little time to answer.
async fn short_terms(bed: Testbed) {
    let mut rng = bed.rng();
    let mut swarm = Swarm::training(bed, rng.random_range(14..=18), 16).await;
    let mut away = VecDeque::new();
    for _ in 0..10 {
        swarm.until("one leads", 120, |swarm| !swarm.leaders().is_empty()).await;
        let leader = swarm.voters()[0];
        match rng.random_range(0..3) {
            0 => swarm.kill(&[leader]),
            kind => swarm.machine(leader).pause(kind == 1),
        }
        swarm.tell(format_args!("the leader {leader} is gone"));
        away.push_back(leader);
        swarm.wait_one_of(&mut rng, &[5000, 7000, 9000, 12_000]).await;
        for node in Vec::from_iter(away.drain(..away.len().saturating_sub(rng.random_range(1..3)))) {
            swarm.wake(node).await;
        }
    }
    for node in away {
        swarm.wake(node).await;
    }
    swarm.assert_all_is_well(300).await;
}

#[test]
fn a_swarm_outlasts_leaders_that_go_one_after_another_and_come_back() {
    over_seeds("0..2", short_terms);
}

#[test]
fn a_small_swarm_outlasts_any_comings_and_goings() {
    over_seeds("0..10", comings_and_goings);
}

#[test]
fn a_swarm_outlasts_restarts_leaves_and_partitions_in_quick_succession() {
    over_seeds("0..4", turmoil);
}

#[test]
fn a_recovered_council_goes_on_whenever_the_old_majority_returns() {
    over_seeds("0..5", recovery_race);
}
