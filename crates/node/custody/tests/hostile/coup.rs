//! One voter lies. The checker fails a story if a part begins from anything but its last save, or a save lacks copies.

use std::collections::BTreeSet;

use hivemesh_ids::{PeerId, Version};
use hivemesh_testbed::{Testbed, run};
use hivemesh_trust::{LeaderCertificate, Signers, SignersCertificate, Statement};
use hivemesh_world::{Attack, Attacks};

use super::claims::call;
use super::last_resort::council_state;
use super::swarm::Swarm;
use crate::directory::calendar::own_date_s;
use crate::replica::attack::Usurper;
use crate::state_machine::Command;
use crate::wire::Poll;
use crate::{ArchiveError, SnapshotOrders, read_checkpoint};

/// A swarm at rest, so that each part's last save stays its last, and a voter that isn't the leader.
async fn rested(bed: Testbed) -> (Swarm, usize) {
    let swarm = Swarm::training(bed, 14, 28).await;
    swarm.rest().await;
    let liar = swarm.voters()[1];
    (swarm, liar)
}

async fn as_usurper(swarm: &Swarm, liar: usize, lie: impl AsyncFnOnce(&Usurper)) {
    let usurper = Usurper::new(&swarm.life(liar).custody.member()).unwrap();
    swarm.machine(liar).run(lie(&usurper)).await.unwrap();
}

/// Every honest voter's council state has each last save, and every holder its copy.
async fn assert_nothing_is_lost(swarm: &Swarm, liar: usize) {
    let honest = swarm.up().into_iter().filter(|&node| node != liar);
    let replicas = honest.filter_map(|node| swarm.life(node).custody.member().memberships[0].replica());
    let council_states: Vec<_> = replicas
        .filter(|replica| replica.status().votes)
        .filter_map(|replica| replica.council_state())
        .collect();
    assert!(council_states.len() >= 8, "{} voters have their logs", council_states.len());
    for part in swarm.parts() {
        let saved = swarm.saved(part).unwrap();
        assert!(
            council_states
                .iter()
                .all(|council_state| council_state.records[&part].saved_version() == Some(saved)),
            "{part:?}"
        );
        for holder in swarm.holders(part) {
            let disk = swarm.life(holder).net.world().disk();
            assert!(read_checkpoint(disk, part, saved).await.is_some(), "{holder} has dropped {part:?}");
        }
    }
    assert_eq!(swarm.losses(), 0);
}

/// Whom the nodes have accused since the last call, and how many did.
fn accusations(swarm: &Swarm) -> (BTreeSet<PeerId>, usize) {
    let all: Vec<_> =
        swarm.up().into_iter().flat_map(|node| swarm.life(node).net.world().take_suspicions()).collect();
    (all.iter().map(|suspicion| suspicion.suspect).collect(), all.len())
}

async fn assert_is_named_and_deposed(swarm: &Swarm, liar: usize) {
    let is_out = |swarm: &Swarm| {
        let honest = swarm.leaders().into_iter().find(|&(leader, _)| leader != liar);
        honest.is_some_and(|(_, replica)| {
            replica.voters.len() == 9 && !replica.voters.contains(&swarm.life(liar).net.id())
        })
    };
    swarm.until("the liar has been removed", 30, is_out).await;
    let (accused, accusers) = accusations(swarm);
    assert_eq!(accused, [swarm.life(liar).net.id()].into());
    assert!(accusers >= 5);
}

#[test]
fn no_voter_can_sign_itself_a_term_not_even_the_founder() {
    run(63, async |bed| {
        let (swarm, liar) = rested(bed).await;
        let (voters, epochs) = (swarm.voters(), swarm.epochs());
        assert!(voters.contains(&0));
        for liar in [liar, 0] {
            as_usurper(&swarm, liar, async |usurper| usurper.claim_to_lead().await).await;
        }
        swarm.wait(40).await;
        assert_nothing_is_lost(&swarm, liar).await;
        assert_eq!((swarm.voters(), swarm.epochs()), (voters, epochs));
    });
}

#[test]
fn a_leaders_word_makes_no_holder_drop_a_copy_and_no_owner_give_one_up() {
    run(64, async |bed| {
        let (swarm, liar) = rested(bed).await;
        as_usurper(&swarm, liar, async |usurper| {
            assert!(usurper.take_the_lead().await);
            usurper.answer_falsely();
        })
        .await;
        swarm.train(true);
        swarm.wait(70).await;
        assert_nothing_is_lost(&swarm, liar).await;
        let (part, reader) = swarm.ordinary_part();
        let fetched = swarm.machine(reader).run(swarm.life(reader).archive.fetch(part, 2000)).await.unwrap();
        assert_eq!(fetched.map(drop), Err(ArchiveError::Disputed(part)));

        swarm.kill(&[liar]);
        swarm.save_all(60).await;
    });
}

/// As after most voters have come back with old disks.
#[test]
fn a_reader_is_shown_no_save_below_one_that_it_has_seen_though_the_whole_council_names_it() {
    run(64, async |bed| {
        let (swarm, _) = rested(bed).await;
        let (part, reader) = swarm.ordinary_part();
        let (machine, seen) = (swarm.machine(reader), crate::SeenSaves::new(|_, _| ()));
        let archive = swarm.life(reader).archive.clone().sharing(seen.clone());
        let saved = machine.run(archive.saved(part)).await.unwrap().unwrap().unwrap().version;
        assert!(!seen.show(part, None) && seen.show(part, Some(saved.next())));
        assert_eq!(machine.run(archive.saved(part)).await.unwrap(), Err(ArchiveError::Outdated(part)));
        let fetched = machine.run(archive.fetch(part, 2000)).await.unwrap();
        assert_eq!(fetched.map(drop), Err(ArchiveError::Outdated(part)));
    });
}

#[test]
fn a_leader_that_overstates_a_save_makes_no_reader_refuse_the_true_one() {
    run(64, async |bed| {
        let (swarm, _) = rested(bed).await;
        let (part, reader) = swarm.ordinary_part();
        let (machine, archive) = (swarm.machine(reader), &swarm.life(reader).archive);
        let liar = Usurper::new(&swarm.life(swarm.voters()[0]).custody.member()).unwrap();
        let lies: [fn(Version) -> Version; 3] = [
            |version| Version { step: u64::MAX, ..version },
            |version| Version { epoch: u32::MAX, ..version },
            |version| Version { generation: u32::MAX, ..version },
        ];
        for lie in lies {
            liar.overstate_saves(lie);
            assert_eq!(machine.run(archive.saved(part)).await.unwrap(), Err(ArchiveError::Disputed(part)));
            assert!(machine.run(archive.fetch(part, 2000)).await.unwrap().is_err());
        }
        liar.overstate_saves(|version| version);
        let saved = machine.run(archive.saved(part)).await.unwrap().unwrap().unwrap();
        let fetched = machine.run(archive.fetch(part, 2000)).await.unwrap().unwrap().unwrap();
        assert_eq!([Some(saved.version), Some(fetched.version)], [swarm.saved(part); 2]);
    });
}

#[test]
fn a_leader_that_only_records_no_saves_is_accused_and_once_named_cannot_lead() {
    run(70, async |bed| {
        let (swarm, liar) = rested(bed).await;
        let id = swarm.life(liar).net.id();
        as_usurper(&swarm, liar, async |usurper| {
            assert!(usurper.take_the_lead().await);
            usurper.answer_falsely();
        })
        .await;
        swarm.train(true);
        swarm.wait(160).await;
        let (accused, accusers) = accusations(&swarm);
        assert!(accused == [id].into() && accusers >= 2, "{accused:?} by {accusers}");

        let usurper = Usurper::new(&swarm.life(liar).custody.member()).unwrap();
        let honest = swarm.up().into_iter().filter(|&node| node != liar);
        honest.for_each(|node| swarm.life(node).custody.set_suspects(vec![id]));
        swarm.until("it is deposed", 15, |swarm| swarm.leaders().iter().all(|one| one.0 != liar)).await;
        assert_eq!(swarm.machine(liar).run(usurper.take_the_lead()).await, Some(false));
        swarm.save_all(60).await;
        assert_eq!(swarm.losses(), 0);
    });
}

/// The liar leads, and ends the epoch of every other member's part this often, for 400 s. Two must then accuse it.
async fn keep_ending_epochs(swarm: &Swarm, liar: usize, usurper: &Usurper, every_s: u64) {
    let id = swarm.life(liar).net.id();
    swarm.train(true);
    for _ in 0..400 / every_s {
        let state = swarm.life(liar).custody.member().memberships[0].replica().unwrap().council_state();
        let again = |(part, record): (_, crate::state_machine::PartRecord)| {
            let to = record.owner.filter(|owner| owner.peer != id)?;
            Some(Command::Assign { by: id, to, parts: vec![(part, record.epoch)] })
        };
        let grants = state.unwrap().records.into_iter().filter_map(again).collect();
        swarm.machine(liar).run(usurper.propose(grants)).await;
        swarm.wait(every_s).await;
    }
    let (accused, accusers) = accusations(swarm);
    assert!(accused.iter().all(|&one| one == id), "an honest member is accused: {accused:?}");
    assert!(accused == [id].into() && accusers >= 2, "the leader is not named: {accused:?} by {accusers}");
}

async fn led_by_a_liar(bed: hivemesh_testbed::Testbed) -> (Swarm, usize, Usurper) {
    let (swarm, liar) = rested(bed).await;
    let usurper = Usurper::new(&swarm.life(liar).custody.member()).unwrap();
    assert_eq!(swarm.machine(liar).run(usurper.take_the_lead()).await, Some(true));
    (swarm, liar, usurper)
}

#[test]
fn a_leader_that_records_no_saves_is_accused_though_it_keeps_ending_epochs() {
    run(71, async |bed| {
        let (swarm, liar, usurper) = led_by_a_liar(bed).await;
        swarm.life(liar).net.serve(|_, _: crate::wire::Commit| std::future::ready(None));
        keep_ending_epochs(&swarm, liar, &usurper, 80).await;
    });
}

#[test]
fn a_leader_that_records_small_parts_and_never_a_large_one_is_accused() {
    run(77, async |bed| {
        let mut swarm = Swarm::new(bed, 30);
        (swarm.config.shards_from, swarm.config.checkpoint_bytes) =
            (24, (2000, crate::limits::BUNDLE_BYTES_MAX + 1));
        swarm.grow(6).await;
        swarm.settle(60).await;
        swarm.train(true);
        swarm.save_all(200).await;
        let liar = swarm.life(swarm.voters()[0]);
        let replica = liar.custody.member().memberships[0].replica().unwrap();
        liar.net.serve(move |from, commit: crate::wire::Commit| {
            let (replica, is_small) =
                (replica.clone(), commit.batch.saves.iter().all(|save| save.part.0 < 24));
            async move { if is_small { replica.commit(from, commit).await } else { None } }
        });
        swarm.wait(240).await;
        let (accused, accusers) = accusations(&swarm);
        assert!(accused == [liar.net.id()].into() && accusers >= 2, "{accused:?} by {accusers}");
    });
}

#[test]
fn a_leader_that_confirms_no_heir_is_accused() {
    run(72, async |bed| {
        let (swarm, liar, usurper) = led_by_a_liar(bed).await;
        swarm.life(liar).net.serve(|_, _: crate::wire::ConfirmOwner| std::future::ready(None));
        keep_ending_epochs(&swarm, liar, &usurper, 80).await;
    });
}

#[test]
fn a_leader_that_lets_no_part_run_for_long_enough_to_be_saved_is_accused() {
    run(73, async |bed| {
        let (swarm, liar, usurper) = led_by_a_liar(bed).await;
        swarm.life(liar).net.serve(|_, _: crate::wire::Commit| std::future::ready(None));
        keep_ending_epochs(&swarm, liar, &usurper, 5).await;
    });
}

/// The liar stops planning, makes these commands of all parts and their epochs, and then leads for five minutes if it can.
async fn neglect(bed: Testbed, commands: impl FnOnce(PeerId, Vec<(hivemesh_ids::PartId, u32)>) -> Command) {
    let (swarm, liar) = rested(bed).await;
    // It first tries to use up the notices that voters heed.
    let notice =
        crate::wire::Unseat { council: 0, generation: 0, leader: swarm.life(swarm.voters()[0]).net.id() };
    let directory = swarm.life(liar).custody.member().context.directory.clone();
    for _ in 0..3 {
        for voter in directory.signers(0, &[]) {
            swarm.machine(liar).run(directory.call(voter, &notice, crate::limits::CALL_TIME)).await;
        }
        swarm.wait(25).await;
    }
    let usurper = Usurper::new(&swarm.life(liar).custody.member()).unwrap();
    assert_eq!(swarm.machine(liar).run(usurper.take_the_lead()).await, Some(true));
    swarm.wait(10).await;
    let _held = usurper.plan_nothing();
    let records = super::last_resort::council_state(&swarm).records;
    let parts = records.into_iter().map(|(part, record)| (part, record.epoch)).collect();
    swarm.machine(liar).run(usurper.propose(vec![commands(swarm.life(liar).net.id(), parts)])).await;
    swarm.wait(40).await;
    assert!(swarm.served().is_empty());
    swarm.serve_all(260).await;
    assert_eq!(swarm.machine(liar).run(usurper.take_the_lead()).await, Some(false));
    swarm.train(true);
    swarm.save_all(90).await;
    assert_eq!((accusations(&swarm).1, swarm.losses()), (0, 0));
}

/// To each member it looks like a leader that has found room elsewhere, so it is not accused.
#[test]
fn a_leader_that_gives_out_no_parts_is_replaced() {
    run(76, async |bed| neglect(bed, |_, parts| Command::Unassign { parts }).await);
}

#[test]
fn a_leader_that_gives_all_parts_to_a_member_that_does_not_exist_is_replaced() {
    let to = crate::state_machine::Owner { peer: PeerId([3; 32]), life: 1 };
    run(78, async |bed| neglect(bed, |by, parts| Command::Assign { by, to, parts }).await);
}

/// A voter can't tell it from an honest leader whose other members have no room either.
#[test]
#[should_panic(expected = "the neglected parts are not served")]
fn known_bug_a_leader_that_gives_out_no_parts_is_replaced_though_no_voter_has_room() {
    run(82, async |bed| {
        let (swarm, liar) = rested(bed).await;
        let usurper = Usurper::new(&swarm.life(liar).custody.member()).unwrap();
        assert_eq!(swarm.machine(liar).run(usurper.take_the_lead()).await, Some(true));
        swarm.wait(10).await;
        let _held = usurper.plan_nothing();
        let voters = swarm.voters();
        assert!(voters.len() < swarm.up().len());
        voters.iter().for_each(|&voter| swarm.life(voter).custody.set_parts_max(Some(0)));
        let records = super::last_resort::council_state(&swarm).records;
        let parts = records.into_iter().map(|(part, record)| (part, record.epoch)).collect();
        swarm.machine(liar).run(usurper.propose(vec![Command::Unassign { parts }])).await;
        swarm.wait(40).await;
        assert!(swarm.served().is_empty());
        swarm.wait(260).await;
        assert!(!swarm.served().is_empty(), "the neglected parts are not served");
    });
}

/// Each voter hears that `by` stands against the leader, which the leader itself is not told.
async fn give_notice(swarm: &Swarm, by: usize) {
    let (voters, id) = (swarm.voters(), |node: usize| swarm.life(node).net.id());
    for &voter in &voters[1..] {
        let replica = swarm.life(voter).custody.member().memberships[0].replica().unwrap();
        swarm.machine(voter).run(async { replica.hear_unseat(id(by), id(voters[0])).unwrap() }).await;
    }
}

#[test]
fn a_leader_that_gives_out_no_parts_is_barred_though_it_has_used_up_the_notices() {
    use_up_the_notices_and_neglect(|_, parts| Command::Unassign { parts });
}

/// To a voter that looks like an honest leader's grant to an owner that denies it.
#[test]
#[should_panic(expected = "the neglectful leader is not barred")]
fn known_bug_a_leader_that_names_a_false_owner_is_barred_though_it_has_used_up_the_notices() {
    let to = crate::state_machine::Owner { peer: PeerId([3; 32]), life: 1 };
    use_up_the_notices_and_neglect(|by, parts| Command::Assign { by, to, parts });
}

/// It gives one of the hour's two notices itself, and has an honest voter give the other by denying its own part.
fn use_up_the_notices_and_neglect(command: impl FnOnce(PeerId, Vec<(hivemesh_ids::PartId, u32)>) -> Command) {
    run(81, async |bed| {
        let swarm = Swarm::training(bed, 9, 11).await;
        swarm.wait(30).await;
        swarm.settle(60).await;
        let (leader, (_, liar)) = (swarm.voters()[0], swarm.ordinary_part());
        give_notice(&swarm, liar).await;
        swarm.life(liar).host.is_idle.store(true, std::sync::atomic::Ordering::Relaxed);
        swarm.life(liar).net.serve(|_, _: crate::wire::AskGiven| std::future::ready(false));
        let has_changed = |swarm: &Swarm| swarm.leaders().iter().any(|(node, _)| *node != leader);
        swarm.until("a needless election is over", 400, has_changed).await;
        swarm.rest().await;
        let usurper = Usurper::new(&swarm.life(liar).custody.member()).unwrap();
        assert_eq!(swarm.machine(liar).run(usurper.take_the_lead()).await, Some(true));
        swarm.wait(10).await;
        let _held = usurper.plan_nothing();
        let records = super::last_resort::council_state(&swarm).records;
        let parts = records.into_iter().map(|(part, record)| (part, record.epoch)).collect();
        swarm.machine(liar).run(usurper.propose(vec![command(swarm.life(liar).net.id(), parts)])).await;
        swarm.wait(40).await;
        assert!(swarm.served().is_empty());
        swarm.wait(260).await;
        let leads = swarm.machine(liar).run(usurper.take_the_lead()).await.unwrap();
        assert!(!leads, "the neglectful leader is not barred");
    });
}

/// The barred voter is needed for a majority, and may have the longest log.
#[test]
fn a_small_council_soon_elects_its_unseated_leader_if_nobody_else_can_win() {
    for (nodes, gone) in [(3, 1), (4, 1), (5, 2)] {
        run(82, async |bed| {
            let swarm = Swarm::training(bed, nodes, 8).await;
            swarm.wait(60).await;
            let voters = swarm.voters();
            give_notice(&swarm, voters[1]).await;
            let usurper = Usurper::new(&swarm.life(voters[0]).custody.member()).unwrap();
            swarm.isolate(&voters[..1]);
            swarm.kill(&voters[nodes - gone..]);
            swarm.machine(voters[0]).run(usurper.propose(Vec::new())).await;
            swarm.wait(5).await;
            swarm.bed.heal();
            swarm.until("it has a leader", 60, |swarm| !swarm.leaders().is_empty()).await;
            swarm.serve_all(60).await;
            assert_eq!(swarm.losses(), 0);
        });
    }
}

/// It neither polls the other owners nor gives their parts away.
#[test]
fn a_leader_that_hears_only_its_replicas_is_replaced() {
    run(79, async |bed| {
        let swarm = Swarm::training(bed, 20, 40).await;
        swarm.wait(30).await;
        let leader = swarm.voters()[0];
        let _held = Usurper::new(&swarm.life(leader).custody.member()).unwrap().plan_nothing();
        let has_no_replica = |&node: &usize| swarm.life(node).custody.status().replicas.is_empty();
        swarm.shun(&[leader], &Vec::from_iter(swarm.up().into_iter().filter(has_no_replica)));
        swarm.wait(20).await;
        swarm.save_all(300).await;
        assert_eq!((accusations(&swarm).1, swarm.losses()), (0, 0));
    });
}

/// Earlier releases stopped every part on this command, for as long as the leader liked.
#[test]
fn a_leader_that_begins_a_review_is_replaced() {
    run(81, async |bed| {
        let (swarm, liar, usurper) = led_by_a_liar(bed).await;
        swarm.machine(liar).run(usurper.propose(vec![Command::Doubt { epoch: 1 << 16 }])).await;
        swarm.train(true);
        swarm.save_all(600).await;
        assert_ne!(swarm.voters()[0], liar);
        assert!(super::last_resort::council_state(&swarm).highest_epoch() < 1 << 16);
    });
}

#[test]
fn an_honest_leader_stays_through_a_pause_and_while_parts_wait_for_room() {
    run(80, async |bed| {
        let (swarm, _) = rested(bed).await;
        swarm.wait(60).await;
        let rank = |swarm: &Swarm| swarm.life(0).custody.member().context.directory.rank(0);
        let before = rank(&swarm);
        swarm.wait(300).await;
        swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_room(Some(150)));
        swarm.wait(400).await;
        assert!(swarm.served().len() < 28 && rank(&swarm) == before);
    });
}

#[test]
fn a_leader_can_send_no_part_back_and_depose_no_voter() {
    run(65, async |bed| {
        let (swarm, liar) = rested(bed).await;
        as_usurper(&swarm, liar, async |usurper| {
            assert!(usurper.take_the_lead().await);
            usurper.answer_falsely();
            usurper.assign_falsely().await;
            usurper.abuse_own_signature().await;
            usurper.forge_rollback().await;
        })
        .await;
        swarm.wait(20).await;
        assert_nothing_is_lost(&swarm, liar).await;

        swarm.kill(&[liar]);
        swarm.train(true);
        swarm.save_all(60).await;
        swarm.settle(60).await;
    });
}

#[test]
fn a_leader_that_forges_an_entry_or_a_snapshot_is_named_and_loses_its_replica() {
    for (seed, forges_entry) in [(66, true), (67, false)] {
        run(seed, async move |bed| {
            let (swarm, liar) = rested(bed).await;
            as_usurper(&swarm, liar, async |usurper| {
                assert!(usurper.take_the_lead().await);
                if forges_entry { usurper.forge_saves() } else { usurper.send_false_state(None).await }
            })
            .await;
            assert_is_named_and_deposed(&swarm, liar).await;
            assert_nothing_is_lost(&swarm, liar).await;
        });
    }
}

#[test]
fn a_swarm_trains_on_after_a_coup_with_no_order_given() {
    run(68, async |bed| {
        let swarm = Swarm::training(bed, 14, 28).await;
        let liar = swarm.voters()[1];
        swarm.life(liar).net.world().set_attacks(Attacks::default().with(Attack::Coup));
        swarm.until("it leads", 60, |swarm| swarm.leaders().iter().any(|&(leader, _)| leader == liar)).await;
        swarm.wait(45).await;
        assert_is_named_and_deposed(&swarm, liar).await;
        swarm.save_all(70).await;
        assert_eq!(swarm.losses(), 0);
    });
}

#[test]
fn a_leader_can_have_no_snapshot_forgotten_before_its_time() {
    run(69, async |bed| {
        let (swarm, liar) = rested(bed).await;
        let catalog = |node| {
            swarm.life(node).custody.member().memberships[0]
                .replica()
                .unwrap()
                .council_state()
                .unwrap()
                .catalog
        };
        let now_s = own_date_s(swarm.life(liar).net.world());
        let orders =
            SnapshotOrders { snapshot: Some(swarm.config.retention.ordered_id(now_s)), ..swarm.orders };
        swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_orders(orders));
        swarm.wait(20).await;
        let (honest, before) = (swarm.voters()[2], catalog(liar));
        assert!(!before.snapshots.is_empty());
        as_usurper(&swarm, liar, async |usurper| {
            assert!(usurper.take_the_lead().await);
            usurper.expire_snapshots().await;
        })
        .await;
        swarm
            .until("another leads", 60, |swarm| swarm.leaders().iter().any(|&(leader, _)| leader != liar))
            .await;
        assert_eq!(catalog(honest), before);
    });
}

/// They sign that one of them is now the only voter, as the last two of a council that has shrunk would. That one then calls
/// every copy needless.
async fn taken_by_two(bed: Testbed) -> (Swarm, Vec<usize>) {
    let (swarm, liar) = rested(bed).await;
    let (liars, leader) = ([liar, swarm.voters()[2]], swarm.life(liar).net.id());
    let mut chain = council_state(&swarm).authority.chain;
    let (scope, term) = (chain.scope, 1 << 40);
    let endorse = |node, statement| scope.endorse(swarm.life(node).net.identity(), statement);
    let signers = Signers { number: chain.signers().number + 1, peers: vec![leader], sole: vec![leader] };
    let endorsements = liars.map(|node| endorse(node, Statement::Signers(&signers))).into();
    assert!(chain.append(SignersCertificate { signers: signers.clone(), endorsements }));
    let vote = endorse(liar, Statement::Leads { term, leader });
    let certificate = LeaderCertificate::new(&chain, term, leader, &[vote]).unwrap();
    as_usurper(&swarm, liar, async |usurper| usurper.answer_falsely()).await;

    let honest = Vec::from_iter(swarm.up().into_iter().filter(|node| !liars.contains(node)));
    let poll = Poll {
        council: 0,
        rank: certificate.rank(),
        leader_certificate: Some(certificate),
        echo: None,
        is_stalled: false,
        confirmed: None,
        assignment: None,
        contacts: Vec::new(),
    };
    futures::future::join_all(honest.iter().map(|&node| call(&swarm, liar, node, &poll))).await;
    swarm.wait(120).await;
    (swarm, honest)
}

#[test]
#[should_panic(expected = "members follow the two")]
fn known_bug_two_replicas_together_cannot_take_over_their_council() {
    run(69, async |bed| {
        let (swarm, honest) = taken_by_two(bed).await;
        let follows =
            |&node: &usize| swarm.life(node).custody.member().context.directory.rank(0) == Some((0, 1 << 40));
        assert!(!honest.iter().any(follows), "members follow the two");
    });
}

#[test]
fn two_replicas_together_cannot_erase_a_councils_parts() {
    run(69, async |bed| {
        let (swarm, honest) = taken_by_two(bed).await;
        for part in swarm.parts() {
            let read = |&node| read_checkpoint(swarm.machine(node).disk(), part, swarm.saved(part).unwrap());
            let copies = futures::future::join_all(honest.iter().map(read)).await;
            assert!(copies.iter().any(Option::is_some), "no honest member has the last save");
        }
    });
}

/// Owners accuse a leader only after two minutes on end. See `journal/bugs/unproven-claims.md`.
#[test]
#[should_panic(expected = "it has delayed saves for 90 s four times")]
fn known_bug_a_leader_that_keeps_delaying_saves_is_accused_or_replaced() {
    run(71, async |bed| {
        let (swarm, liar, _usurper) = led_by_a_liar(bed).await;
        let life = swarm.life(liar);
        let replica = life.custody.member().memberships[0].replica().unwrap();
        swarm.train(true);
        for _ in 0..4 {
            life.net.serve(|_, _: crate::wire::Commit| std::future::ready(None));
            swarm.wait(90).await;
            let replica = replica.clone();
            life.net.serve(move |from, commit: crate::wire::Commit| {
                let replica = replica.clone();
                async move { replica.commit(from, commit).await }
            });
            swarm.save_all(60).await;
        }
        let (accused, accusers) = accusations(&swarm);
        let is_named = accused == [life.net.id()].into() && accusers >= 2;
        assert!(is_named || swarm.voters()[0] != liar, "it has delayed saves for 90 s four times, and leads");
    });
}

/// No follower asks the owner whether it has gone. See `journal/bugs/unproven-claims.md`.
#[test]
#[should_panic(expected = "a sound owner has lost its part")]
fn known_bug_a_leader_cannot_take_a_part_from_a_sound_owner() {
    run(71, async |bed| {
        let (swarm, liar, usurper) = led_by_a_liar(bed).await;
        swarm.train(true);
        swarm.save_all(60).await;
        let (by, records) = (swarm.life(liar).net.id(), council_state(&swarm).records);
        let mut owned = records.iter().filter(|(_, record)| record.owner.unwrap().peer != by);
        let (&part, record) = owned.next().unwrap();
        let to = owned.find(|(_, other)| other.owner != record.owner).unwrap().1.owner.unwrap();
        let (owner, _held) = (swarm.owner(part), usurper.plan_nothing());
        let theft = Command::Assign { by, to, parts: vec![(part, record.epoch)] };
        swarm.machine(liar).run(usurper.propose(vec![theft])).await;
        swarm.wait(30).await;
        assert_eq!(swarm.owner(part), owner, "a sound owner has lost its part");
    });
}
