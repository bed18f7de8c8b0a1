//! `order recover` is a restart like any other, whatever cuts it off or follows it.

use std::time::Duration;

use hivemesh_testbed::{Testbed, run};
use hivemesh_trust::FoundingKey;

use super::splits::without_a_second_signer;
use crate::forks::black_out;
use crate::stale::last_saves;
use crate::swarm::{Swarm, seconds};

/// Holders have attempts that the outage cut short. The owners have gone too, so their parts go on from their last saves.
#[test]
fn attempts_that_a_recovery_cut_short_are_never_reported_as_lost_saves() {
    run(693, async |bed| {
        let (mut swarm, left, dead) = without_a_second_signer(bed).await;
        let has_attempt = |part| {
            swarm.up().into_iter().any(|node| swarm.history(part).has_unsaved_copy(swarm.life(node).net.id()))
        };
        assert!(swarm.parts().any(has_attempt));
        swarm.train(false);
        let (saves, running) = (last_saves(&swarm), swarm.up());
        swarm.kill(&running);
        for node in running {
            swarm.restart(node).await;
        }
        swarm.recover(left, &swarm.organiser, 1).await.unwrap();
        for node in dead {
            swarm.restart(node).await;
        }
        for _ in 0..2 {
            swarm.wait(60).await;
            black_out(&mut swarm).await;
            swarm.serve_all(120).await;
            swarm.wait(70).await;
            let listed = swarm.up().into_iter().flat_map(|node| swarm.life(node).custody.status().abandoned);
            assert_eq!((listed.count(), swarm.losses()), (0, 0));
        }
        for (part, save) in swarm.parts().zip(saves) {
            assert!(swarm.history(part).descends(Some(swarm.served()[&part].0), save.unwrap()), "{part:?}");
        }
    });
}

/// The delays span the write of the new log, the election and the first mark.
#[test]
fn a_recovery_is_finished_whenever_its_node_loses_power_after_the_promises() {
    for delay_ms in (0..=8000).step_by(500) {
        println!("{delay_ms} ms");
        run(692, async |bed| {
            let mut swarm = Swarm::training(bed, 7, 12).await;
            let left = swarm.voters()[1];
            swarm.machine(left).disk().set_fsync(Duration::from_millis(500));
            let order = swarm.life(left).custody.recover(FoundingKey::recovery(&swarm.organiser, 0, 1));
            let cut_off = async {
                swarm
                    .until("it has the promises", 60, |swarm| swarm.life(left).custody.generation(0) == 1)
                    .await;
                swarm.bed.sleep(Duration::from_millis(delay_ms)).await;
                swarm.kill(&[left]);
            };
            futures::future::join(swarm.machine(left).run(order), cut_off).await;
            swarm.machine(left).disk().set_fsync(None);
            swarm.restart(left).await;
            let are_saved =
                |swarm: &Swarm| last_saves(swarm).iter().flatten().all(|save| save.generation == 1);
            swarm.until("the new generation has saved every part", 180, are_saved).await;
            assert_eq!((swarm.leaders()[0].1.generation, swarm.losses()), (1, 0));
        });
    }
}

#[test]
fn an_order_that_has_bound_no_witness_lapses_with_its_node() {
    run(692, async |bed| {
        let (mut swarm, left, dead) = without_a_second_signer(bed).await;
        swarm.machine(left).disk().set_fsync(seconds(2));
        let draft = format!("{}recovery-", hivemesh_world::DRAFT_PREFIX);
        let order = swarm.life(left).custody.recover(FoundingKey::recovery(&swarm.organiser, 0, 1));
        let cut_off = async {
            let has_file = |prefix: &str| !swarm.machine(left).disk().names(prefix).is_empty();
            swarm.until("it writes the order", 60, |_| has_file(&draft)).await;
            swarm.isolate(&[left]);
            swarm.until("it has kept the order", 60, |_| has_file("recovery-")).await;
            swarm.kill(&[left]);
        };
        futures::future::join(swarm.machine(left).run(order), cut_off).await;
        swarm.bed.heal();
        swarm.machine(left).disk().set_fsync(None);
        swarm.restart(left).await;
        swarm.wait(120).await;
        assert!(swarm.leaders().is_empty() && !swarm.machine(left).disk().names("recovery-").is_empty());
        for node in dead {
            swarm.restart(node).await;
        }
        swarm.save_all(120).await;
        assert_eq!(swarm.leaders()[0].1.generation, 0);
    });
}

/// Its node is still off.
async fn after_a_recovery_that_was_cut_off(bed: Testbed) -> (Swarm, usize, Vec<usize>) {
    let (swarm, left, dead) = without_a_second_signer(bed).await;
    swarm.machine(left).disk().set_fsync(seconds(3));
    let order = swarm.life(left).custody.recover(FoundingKey::recovery(&swarm.organiser, 0, 1));
    let has_begun =
        |swarm: &Swarm| swarm.life(left).custody.status().replicas.iter().all(|one| one.generation == 1);
    let cut_off = async {
        swarm.until("it has the promises", 60, has_begun).await;
        swarm.kill(&[left]);
    };
    futures::future::join(swarm.machine(left).run(order), cut_off).await;
    swarm.machine(left).disk().set_fsync(None);
    (swarm, left, dead)
}

#[test]
fn members_say_that_a_recovery_was_cut_off_and_a_second_loses_no_save() {
    run(692, async |bed| {
        let (mut swarm, left, dead) = after_a_recovery_that_was_cut_off(bed).await;
        for &node in &dead {
            swarm.restart(node).await;
        }
        swarm.wait(150).await;
        assert!(
            swarm.up().into_iter().all(|node| swarm.has_trouble(node, "`order recover` that was cut off"))
        );
        swarm.recover(dead[0], &swarm.organiser, 2).await.unwrap();
        swarm.restart(left).await;
        swarm.save_all(120).await;
        swarm.wait(60).await;
        assert!(matches!(&swarm.leaders()[..], [(_, replica)] if replica.generation == 2));
        assert_eq!(swarm.losses(), 0);
    });
}

#[test]
fn a_second_order_through_the_node_that_was_cut_off_loses_no_save() {
    for back_for_s in [0, 150] {
        run(692, async |bed| {
            let (mut swarm, left, dead) = after_a_recovery_that_was_cut_off(bed).await;
            for node in dead.into_iter().chain([left]) {
                swarm.restart(node).await;
            }
            swarm.wait(back_for_s).await;
            swarm.recover(left, &swarm.organiser, 2).await.unwrap();
            swarm.save_all(120).await;
            assert_eq!((swarm.leaders()[0].1.generation, swarm.losses()), (2, 0));
        });
    }
}

#[test]
fn a_council_restarts_by_itself_after_a_recovery_that_was_cut_off() {
    run(692, async |bed| {
        let (mut swarm, left, dead) = after_a_recovery_that_was_cut_off(bed).await;
        for node in dead.into_iter().chain([left]) {
            swarm.restart(node).await;
        }
        swarm.wait(150).await;
        assert!(!swarm.leaders().is_empty(), "it needs a second order");
    });
}
