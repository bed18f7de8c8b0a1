use std::collections::BTreeMap;

use hivemesh_ids::PartId;
use hivemesh_model::Footprint;
use hivemesh_node::Capacity;
use hivemesh_run::{Order, Validation};
use hivemesh_testbed::run;

use super::*;

const EXPERTS: usize = 48;
/// A report to the leader, and then a handover.
const DISPLACING_S_MAX: u32 = 20;

fn run_file() -> RunFile {
    let model = ModelSpec { grid: vec![2, 24], expert_hidden: 128, ..Swarm::small_model() };
    RunFile { councils: Some(3), ..RunFile::new("test", model) }
}

fn small_steps() -> TrainConfig {
    TrainConfig { step_tokens_max: Some(64) }
}

/// The least memory with which a node trains, and has room for so many experts.
fn allowance(experts: u64) -> Allowance {
    let run = run_file();
    let bytes = experts * Footprint::of(&run.model).expert;
    let allowances =
        (0..).map(|step| Allowance { memory_bytes: Some(step * 20_000), ..Allowance::default() });
    let suffices = |room: Capacity| room.can_train && room.parts_bytes >= bytes;
    allowances.into_iter().find(|allowance| suffices(Capacity::of(&run, allowance, true))).unwrap()
}

impl Swarm {
    /// Watches that no node ever runs more than it has room for, but for an expert that is being displaced.
    async fn watch(&self, time_s: u64) {
        let (run, footprint) = (run_file(), Footprint::of(&run_file().model));
        let room = Capacity::of(&run, &self.allowance, true);
        let mut over_for_s = vec![0; self.members.len()];
        for _ in 0..time_s {
            self.bed.sleep(seconds(1)).await;
            for (member, over_for_s) in self.members.iter().zip(&mut over_for_s) {
                let parts = member.node.host().status().parts;
                let bytes: u64 = parts.iter().map(|held| footprint.part(&run.model, held.part)).sum();
                assert!(bytes <= room.parts_bytes + footprint.expert, "{bytes} of {}", room.parts_bytes);
                *over_for_s = if bytes > room.parts_bytes { *over_for_s + 1 } else { 0 };
                assert!(*over_for_s <= DISPLACING_S_MAX, "a node stays over its room");
            }
        }
    }

    /// The epoch of each expert that runs, and how many shards do.
    fn running(&self) -> (BTreeMap<PartId, u32>, u32) {
        let parts = self.members.iter().flat_map(|member| member.node.host().status().parts);
        let epochs = parts.map(|held| (held.part, held.version.epoch));
        let (experts, shards): (BTreeMap<_, _>, _) =
            epochs.partition(|(part, _)| (part.0 as usize) < EXPERTS);
        (experts, shards.len() as u32)
    }

    async fn grow_to(&mut self, count: usize) {
        while self.members.len() < count {
            self.add().await;
        }
    }

    fn trained_tokens(&self) -> u64 {
        self.members.iter().map(Member::tokens).sum()
    }
}

#[test]
fn a_run_starts_by_itself_once_as_many_have_come_as_it_asked_for() {
    run(1, |bed| async move {
        let mut swarm = Swarm::found(&bed, run_file(), allowance(8), small_steps()).await;
        swarm.grow_to(4).await;
        swarm.watch(40).await;
        let missing = |member: &Member| member.node.status().custody.gathering?.members_missing();
        let needed = Capacity::of(&run_file(), &swarm.allowance, true).members_needed(&run_file()).unwrap();
        assert!(swarm.members.iter().all(|member| missing(member) == Some(needed - 4)));

        swarm.grow_to(needed as usize - 1).await;
        swarm.watch(30).await;
        assert_eq!(swarm.running(), (BTreeMap::new(), 0));

        swarm.add().await;
        swarm.members[0].node.set_training(true);
        swarm.watch(60).await;
        assert_eq!((swarm.running().0.len(), swarm.running().1), (EXPERTS, run_file().model.shards()));
        assert!(swarm.members.iter().all(|member| missing(member).is_none()) && swarm.trained_tokens() > 0);
    });
}

/// See `journal/gathering.md`.
#[test]
#[should_panic(expected = "the run has started")]
fn known_bug_a_member_that_overstates_its_room_starts_no_run() {
    run(2, |bed| async move {
        let mut swarm = Swarm::found(&bed, run_file(), allowance(8), small_steps()).await;
        swarm.grow_to(4).await;
        bed.sleep(seconds(30)).await;
        assert!(swarm.running().0.is_empty());
        swarm.members[3].node.custody().set_room(Some(1 << 40));
        bed.sleep(seconds(90)).await;
        assert!(swarm.running().0.is_empty(), "the run has started");
    });
}

#[test]
fn the_organiser_can_start_a_run_that_has_too_little_room() {
    run(2, |bed| async move {
        let mut swarm = Swarm::found(&bed, run_file(), allowance(8), small_steps()).await;
        swarm.grow_to(4).await;
        swarm.members[0].node.set_training(true);
        swarm.watch(30).await;
        let (machine, guest) = swarm.guest().await;
        machine.run(guest.give(&swarm.organiser, Order::Start)).await;
        swarm.watch(90).await;
        let (experts, shards) = swarm.running();
        let unplaced = swarm.members[1].node.status().custody.unplaced as usize;
        assert_eq!((experts.len() + unplaced, shards), (EXPERTS, run_file().model.shards()));
        assert!(experts.len() >= 4 * 6 && swarm.trained_tokens() > 0, "{}", experts.len());
    });
}

#[test]
fn experts_that_wait_for_room_are_not_in_the_count_of_tokens() {
    for members in [3, 5] {
        run(2, move |bed| async move {
            let mut swarm = Swarm::found(&bed, run_file(), allowance(8), small_steps()).await;
            swarm.grow_to(members).await;
            swarm.watch(30).await;
            let (machine, guest) = swarm.guest().await;
            machine.run(guest.give(&swarm.organiser, Order::Start)).await;
            swarm.members[0].node.set_training(true);
            swarm.watch(120).await;
            swarm.members[0].node.set_training(false);
            swarm.watch(45).await;
            let (running, trained) = (swarm.running().0.len(), swarm.trained_tokens());
            let counted = swarm.members[0].node.progress().tokens;
            assert!(
                running < EXPERTS
                    && counted.is_some_and(|counted| trained / 2 < counted && counted <= trained),
                "{running} experts run, and {counted:?} of {trained} tokens are counted"
            );

            // As a Python trainer does, which has no curve.
            guest.follow_experts();
            swarm.watch(30).await;
            let counted = guest.client.swarm_tokens();
            assert!(
                counted.is_some_and(|counted| trained / 2 < counted && counted <= trained),
                "a guest counts {counted:?} of {trained} tokens"
            );
        });
    }
}

#[test]
fn after_a_mass_departure_parts_wait_on_disk_in_three_copies_and_come_back_with_newcomers() {
    run(3, |bed| async move {
        let mut swarm = Swarm::found(&bed, run_file(), allowance(6), small_steps()).await;
        swarm.grow_to(13).await;
        swarm.members[0].node.set_training(true);
        swarm.watch(120).await;
        let (machine, guest) = swarm.guest().await;
        let survey = async || machine.run(guest.archive.survey()).await.unwrap().unwrap();
        let before = survey().await;
        assert!(before.iter().all(|part| part.saved.is_some()));

        // In two waves, since councils must keep their majorities and saves a holder.
        for _ in 0..2 {
            swarm.members.drain(1..4).for_each(|member| member.machine.kill());
            swarm.watch(120).await;
        }
        let (settled, tokens) = (swarm.running(), swarm.trained_tokens());
        assert!((7 * 4..EXPERTS).contains(&settled.0.len()) && settled.1 == run_file().model.shards());
        swarm.watch(60).await;
        assert_eq!(swarm.running(), settled, "survivors are still passing parts round");
        assert!(swarm.trained_tokens() > tokens);
        for (part, before) in survey().await.into_iter().zip(before) {
            let saved = part.saved.as_ref().unwrap();
            let holders =
                swarm.members.iter().filter(|one| saved.holders.contains(&one.node.net().id())).count();
            assert!(holders >= 3 && saved.version >= before.saved.unwrap().version, "{holders}: {part:?}");
        }

        swarm.grow_to(11).await;
        swarm.watch(60).await;
        assert_eq!(swarm.running().0.len(), EXPERTS);
    });
}

#[test]
fn a_snapshot_of_a_run_that_still_gathers_claims_no_more_copies_than_there_are_members() {
    run(1, |bed| async move {
        let mut swarm = Swarm::found(&bed, run_file(), allowance(8), small_steps()).await;
        swarm.grow_to(4).await;
        bed.sleep(seconds(60)).await;
        let (machine, guest) = swarm.guest().await;
        let copies = machine.run(guest.take_snapshot(&swarm.organiser)).await.unwrap().unwrap().copies;
        assert!(copies <= 4, "it is said to be on more peers than there are: {copies}");
    });
}

/// Its reports are those of a member that overstates its room. See `journal/gathering.md`.
#[test]
fn one_large_member_among_small_ones_starts_the_run() {
    run(2, |bed| async move {
        let mut swarm = Swarm::found(&bed, run_file(), allowance(8), small_steps()).await;
        swarm.grow_to(3).await;
        swarm.allowance = allowance(2 * EXPERTS as u64);
        swarm.add().await;
        bed.sleep(seconds(120)).await;
        assert_eq!(swarm.running().0.len(), EXPERTS);
    });
}

#[test]
fn a_run_that_begins_with_too_little_room_has_a_held_out_loss_from_the_start() {
    run(6, |bed| async move {
        let scored = RunFile { validation: Some(Validation { every_s: 10, tokens: 64 }), ..run_file() };
        let mut swarm = Swarm::found(&bed, scored, allowance(8), small_steps()).await;
        swarm.grow_to(4).await;
        bed.sleep(seconds(30)).await;
        swarm.order(&swarm.organiser, Order::Start).await;
        swarm.members.iter().for_each(|member| member.node.set_training(true));
        bed.sleep(seconds(120)).await;
        assert!(swarm.running().0.len() < EXPERTS * 4 / 5);
        let curve = swarm.progress().curve;
        assert!(curve.iter().filter(|point| point.bits_per_token.is_some()).count() >= 5, "{curve:#?}");
    });
}
