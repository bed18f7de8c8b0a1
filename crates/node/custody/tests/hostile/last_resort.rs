//! Snapshots are what undoes one member's harm, so one member must not be able to spoil them, or a rollback.
//!
//! Every swarm here admits only personal invites, and has one liar.

use std::collections::BTreeMap;

use hivemesh_ids::{PartId, Version};
use hivemesh_net::Identity;
use hivemesh_testbed::{Testbed, run};
use hivemesh_world::history::{Event, Recorder};

use super::checker::EventChecker;
use super::claims::{call, forgery, offer, store_copy};
use super::swarm::Swarm;
use crate::checkpoint::{Checkpoint, Copies, Label};
use crate::directory::calendar::own_date_s;
use crate::replica::attack::Usurper;
use crate::snapshots::{Change, Header, Item, KeptOrder, Target};
use crate::state_machine::{Command, CouncilState, Owner};
use crate::wire::{Audit, Commit, FetchCheckpoint, Keep, List, Listed, Save, SaveBatch, SaveStatus, Summary};
use crate::{ArchiveError, PartState, Rollback, SnapshotId, SnapshotList, Tier, Training};

pub type States = BTreeMap<PartId, PartState>;

pub fn spread_orders(swarm: &Swarm) {
    swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_orders(swarm.orders));
}

/// A member that the stories neither kill nor make lie.
pub fn reader(swarm: &Swarm) -> usize {
    swarm.up().into_iter().rfind(|node| !swarm.voters().contains(node)).unwrap()
}

pub async fn list(swarm: &Swarm) -> SnapshotList {
    let node = reader(swarm);
    swarm.machine(node).run(swarm.life(node).archive.snapshots()).await.unwrap().unwrap()
}

/// As `export --snapshot` does.
pub async fn export(swarm: &Swarm, id: impl Into<crate::SnapshotName>) -> Result<States, ArchiveError> {
    let node = reader(swarm);
    let read = async {
        let (reader, mut states) = (swarm.life(node).archive.open_snapshot(id).await?, States::new());
        for part in swarm.parts() {
            states.extend(reader.fetch(part, 2000).await?.map(|state| (part, state)));
        }
        Ok(states)
    };
    swarm.machine(node).run(read).await.unwrap()
}

pub async fn order_snapshot(swarm: &mut Swarm) -> SnapshotId {
    let list = list(swarm).await;
    let id = swarm.config.retention.ordered_id(list.now_s);
    swarm.orders.snapshot = Some(id);
    spread_orders(swarm);
    id
}

/// A swarm with a whole snapshot that an honest leader took, and that has saved since.
pub async fn with_snapshot(bed: Testbed) -> (Swarm, SnapshotId, States) {
    let mut swarm = Swarm::invited(bed, 16, 28).await;
    let id = order_snapshot(&mut swarm).await;
    swarm.wait(40).await;
    assert!(list(&swarm).await.get(id).is_some_and(|one| one.is_complete() && one.copies >= 5));
    let states = export(&swarm, id).await.unwrap();
    swarm.save_all(40).await;
    (swarm, id, states)
}

/// An ordinary voter takes the lead, as any can.
pub async fn usurp(swarm: &Swarm) -> (usize, Usurper) {
    let liar = swarm.voters()[1];
    let usurper = Usurper::new(&swarm.life(liar).custody.member()).unwrap();
    assert_eq!(swarm.machine(liar).run(usurper.take_the_lead()).await, Some(true));
    (liar, usurper)
}

/// It is gone for good, as after a ban, and an honest leader has had time to meet every member.
pub async fn remove(swarm: &Swarm, liar: usize) {
    swarm.kill(&[liar]);
    swarm.until("another leads", 60, Swarm::has_whole_council).await;
    swarm.wait(40).await;
}

pub fn council_state(swarm: &Swarm) -> CouncilState {
    swarm.life(swarm.voters()[0]).custody.member().memberships[0].replica().unwrap().council_state().unwrap()
}

pub fn sign_rollback(swarm: &mut Swarm, id: SnapshotId, states: &States) {
    let number = swarm.orders.rollback_number() + 1;
    swarm.orders.rollback =
        Some(Rollback { number, snapshot: id, manifests: None, partial: false, generations: None });
    for (part, history) in swarm.histories.lock().iter_mut() {
        history.ordered_back_to = Some(states[part].version);
    }
}

/// What a leader must propose before any part goes back on the first order.
pub fn first_order(snapshot: SnapshotId) -> Command {
    Command::Snapshots(Change::Order(KeptOrder {
        number: 1,
        snapshot,
        hash: None,
        signed: Default::default(),
    }))
}

/// The parts that nobody serves, or that have not gone back.
pub fn not_back(swarm: &Swarm) -> Vec<PartId> {
    let served = swarm.served();
    swarm.parts().filter(|part| !served.contains_key(part) || swarm.history(*part).rollbacks == 0).collect()
}

/// The liar has made up a checkpoint of every part, and gives it to whoever asks.
pub fn serve_forgeries(swarm: &Swarm, liar: usize) -> BTreeMap<PartId, Checkpoint> {
    let version = Version { generation: 0, epoch: 0, step: 7 };
    let forgeries: BTreeMap<_, _> = swarm.parts().map(|part| (part, forgery(part, version))).collect();
    let served = forgeries.clone();
    swarm
        .life(liar)
        .net
        .serve(move |_, fetch: FetchCheckpoint| std::future::ready(Some(served[&fetch.part].bytes.clone())));
    forgeries
}

pub fn count_forged(states: &States, forgeries: &BTreeMap<PartId, Checkpoint>) -> usize {
    states.iter().filter(|(part, state)| state.bytes == forgeries[part].bytes).count()
}

/// The owner saves sound weights, with any number of a rollback in their label and any claim of time.
async fn save_falsely(swarm: &Swarm, owner: usize, part: PartId, rollback: u64, elapsed_s: u32) -> Copies {
    let state = forgery(part, swarm.saved(part).unwrap().next()).into_state();
    let mut offer = offer(swarm, Checkpoint::new(part, state, rollback)).await;
    (offer.copy.serial, offer.training) = (1 << 20, Some(Training { elapsed_s, rate_scale: 1.0 }));
    let (label, mut holders, mut receipts) = (offer.copy.checkpoint.label, Vec::new(), Vec::new());
    let own = [crate::receipt::Voucher::sign(&swarm.life(owner).net, vec![offer.receipt_entry()])];
    for holder in swarm.holders(part) {
        let Some(voucher) = store_copy(swarm, owner, holder, &offer, &own).await else { continue };
        holders.push(voucher.receipt.holder);
        receipts.extend((holder != owner && receipts.len() < 2).then_some(voucher.receipt));
    }
    let held_by = (0..holders.len() as u16).collect();
    let saves = vec![Save { part, serial: 1 << 20, label, held_by, origin: None }];
    let batch = SaveBatch { holders: holders.clone(), saves };
    let (identity, life) = (swarm.life(owner).net.identity(), swarm.life(owner).custody.life());
    let save = Command::Save { by: Owner { peer: identity.id(), life }, batch: batch.clone() };
    let signature = save.signed(swarm.config.layout().scope(0, 0), identity).signature;
    let commit = Commit { council: 0, life, batch, receipts, signature, released: Vec::new() };
    call(swarm, owner, swarm.voters()[0], &commit).await;
    Copies { label, holders }
}

/// A leader may give itself one replica's share of the parts, and chooses a shard. It saves that honestly, and rests.
async fn take_a_shard(swarm: &Swarm, liar: usize, usurper: &Usurper) -> (PartId, Owner, u32) {
    let me = Owner { peer: swarm.life(liar).net.id(), life: swarm.life(liar).custody.life() };
    let part = PartId(swarm.config.shards_from);
    let epoch = council_state(swarm).records[&part].epoch + 1;
    let take = vec![Command::Assign { by: me.peer, to: me, parts: vec![(part, epoch - 1)] }];
    swarm.machine(liar).run(usurper.propose(take)).await;
    swarm.until("it has saved the shard", 60, |swarm| swarm.saved(part).unwrap().epoch == epoch).await;
    swarm.rest().await;
    (part, me, epoch)
}

/// Every order that the organiser has: a rollback, giving up, founding anew, and all that again. Returns the parts
/// that are still not back.
pub async fn try_every_order(swarm: &mut Swarm, id: SnapshotId, states: &States) -> Vec<PartId> {
    for attempt in 0..2 {
        sign_rollback(swarm, id, states);
        spread_orders(swarm);
        swarm.wait(120).await;
        let (organiser, stuck) = (reader(swarm), not_back(swarm));
        if stuck.is_empty() {
            break;
        }
        let give_up = swarm.life(organiser).archive.give_up(&swarm.organiser, &stuck);
        let given_up = swarm.machine(organiser).run(give_up).await.unwrap();
        println!("{stuck:?} are not back 120 s after a rollback; give-up took {given_up:?}");
        swarm.wait(60).await;
        if attempt == 0 {
            let generation = swarm.life(organiser).custody.generation(0) + 1;
            swarm.recover(organiser, &swarm.organiser, generation).await.unwrap();
            swarm.wait(120).await;
        }
    }
    not_back(swarm)
}

#[test]
fn a_voter_can_put_no_part_beyond_a_rollback() {
    run(80, async |bed| {
        let (mut swarm, id, states) = with_snapshot(bed).await;
        let (liar, usurper) = usurp(&swarm).await;
        let (identity, scope) = (swarm.life(liar).net.identity().clone(), swarm.config.layout().scope(0, 0));
        let (part, me, epoch) = take_a_shard(&swarm, liar, &usurper).await;
        let copies = save_falsely(&swarm, liar, part, u64::MAX, 0).await;

        // Followers check no receipts. So it saves that again on keys of its own making, which then report it lost.
        let keys = [1, 2, 3].map(|seed| Identity::from_seed([seed; 32]));
        let Label { version, weights, digest, .. } = copies.label;
        for key in &keys {
            EventChecker(swarm.histories.clone(), key.id()).record(Event::Stored { part, version, weights });
        }
        let serial = u32::MAX;
        let saves = vec![Save { part, serial, label: copies.label, held_by: vec![0, 1, 2], origin: None }];
        let batch = SaveBatch { holders: keys.iter().map(Identity::id).collect(), saves };
        let mut entry = vec![Command::Save { by: me, batch }.signed(scope, &identity)];
        entry.extend(keys.iter().map(|key| {
            Command::ReportLostCopies { holder: key.id(), copies: vec![(part, digest)] }.signed(scope, key)
        }));
        entry.push(Command::Resume { part, epoch, serial, from: Some(copies) }.signed(scope, &identity));
        swarm.machine(liar).run(usurper.relay(entry)).await;
        remove(&swarm, liar).await;

        assert_eq!(try_every_order(&mut swarm, id, &states).await, [], "no order brings these parts back");
    });
}

#[test]
fn an_owner_without_a_vote_can_put_no_part_beyond_a_recovery_and_a_rollback() {
    save_falsely_before_a_new_generation(false);
}

#[test]
fn an_owner_without_a_vote_can_put_no_part_beyond_a_census_and_a_rollback() {
    save_falsely_before_a_new_generation(true);
}

fn save_falsely_before_a_new_generation(is_given_up: bool) {
    run(81, async |bed| {
        let (mut swarm, id, states) = with_snapshot(bed).await;
        swarm.rest().await;
        let is_plain = |node: usize| !swarm.voters().contains(&node) && node != reader(&swarm);
        let part = swarm.parts().find(|&part| is_plain(swarm.owner(part))).unwrap();
        let liar = swarm.owner(part);
        save_falsely(&swarm, liar, part, u64::MAX, 0).await;

        // The council is founded anew, for any reason, while that is the last save.
        let organiser = reader(&swarm);
        swarm.kill(&[liar]);
        match is_given_up {
            true => swarm.give_up_council(organiser, 1).await.unwrap(),
            false => swarm.recover(organiser, &swarm.organiser, 1).await.unwrap(),
        }
        swarm.wait(120).await;

        assert_eq!(try_every_order(&mut swarm, id, &states).await, [], "no order brings these parts back");
    });
}

#[test]
fn a_leader_cannot_pass_off_its_own_weights_as_a_snapshot_that_an_honest_leader_took() {
    run(82, async |bed| {
        let (swarm, id, states) = with_snapshot(bed).await;
        let (liar, _usurper) = usurp(&swarm).await;
        let (forgeries, net) = (serve_forgeries(&swarm, liar), &swarm.life(liar).net);
        let copies =
            |one: &Checkpoint| (one.part, Some(Copies { label: one.label, holders: vec![net.id()] }));
        let located = Vec::from_iter(forgeries.values().map(copies));
        let catalog = council_state(&swarm).catalog;
        let (since_s, hash) = (catalog.since_s().unwrap(), catalog.snapshots[&id].hash);
        net.serve(move |_, _: List| {
            std::future::ready(Some(Listed {
                since_s,
                now_s: id.0,
                summaries: vec![Summary {
                    id,
                    hash,
                    rate_scale: 10.0,
                    stamps: Some(Default::default()),
                    parts: 28,
                    copies: 5,
                }],
                located: located.clone(),
                contacts: Vec::new(),
                rolled_back: Vec::new(),
            }))
        });
        swarm.wait(10).await;

        // It may refuse, but it must not be wrong. `order rollback` signs the rate that it is told here.
        let node = reader(&swarm);
        let listed = swarm.machine(node).run(swarm.life(node).archive.snapshots()).await.unwrap();
        let rate = listed.ok().and_then(|list| list.get(id)).map_or(1.0, |one| one.rate_scale);
        let forged = count_forged(&export(&swarm, id).await.unwrap_or(states), &forgeries);
        assert_eq!((forged, rate), (0, 1.0), "forged parts in the export, and the rate to roll back to");
    });
}

/// A voter leads for ten seconds, enters its own weights as snapshot `id`, and is gone. Returns how many of them an
/// export of that snapshot has, under the next leader.
async fn forge_snapshot(swarm: &Swarm, id: SnapshotId) -> usize {
    let (liar, usurper) = usurp(swarm).await;
    let forgeries = serve_forgeries(swarm, liar);
    let header = Header {
        id,
        rate_scale_bits: 10f32.to_bits(),
        unsaved: Vec::new(),
        stamps: Some(Default::default()),
    };
    let items = Vec::from_iter(forgeries.values().map(|one| Item { id, part: one.part, label: one.label }));
    let begin = Change::Begin { header, ordered: swarm.config.retention.is_ordered(id) };
    let changes = [begin].into_iter().chain(items.iter().copied().map(Change::Enter));
    swarm.machine(liar).run(usurper.propose(changes.map(Command::Snapshots).collect())).await;
    // One honest member is enough, since the next leader makes the other copies.
    let items = items.into_iter().map(|item| (item, vec![swarm.life(liar).net.id()])).collect();
    call(swarm, liar, reader(swarm), &Keep { items, ..Keep::default() }).await;
    remove(swarm, liar).await;
    swarm.wait(60).await;

    let accused = swarm.up().into_iter().flat_map(|node| swarm.life(node).net.world().take_suspicions());
    println!("an honest leader lists {:?}; {} accusations", list(swarm).await.get(id), accused.count());
    count_forged(&export(swarm, id).await.unwrap_or_default(), &forgeries)
}

#[test]
fn a_voter_cannot_forge_a_snapshot_that_seems_to_be_from_yesterday() {
    run(83, async |bed| {
        let swarm = Swarm::invited(bed, 16, 28).await;
        let id = swarm.config.retention.ordered_id(own_date_s(swarm.life(0).net.world()) - 86_400);
        assert_eq!(forge_snapshot(&swarm, id).await, 0, "forged parts");
    });
}

/// Followers take it a minute early, and an honest leader only when it is due. So the liar wins every time.
#[test]
fn a_voter_cannot_forge_the_next_automatic_snapshot() {
    run(87, async |bed| {
        let mut swarm = Swarm::new(bed, 28);
        (swarm.invite_only, swarm.config.retention.tiers) = (true, vec![Tier { every_s: 300, keep_s: 900 }]);
        let swarm = swarm.trained_by(16).await;
        let now_s = own_date_s(swarm.life(0).net.world());
        let due_s = (now_s + 60).next_multiple_of(300);
        swarm.wait(due_s - 50 - now_s).await;
        assert_eq!(forge_snapshot(&swarm, SnapshotId(due_s)).await, 0, "forged parts");
    });
}

#[test]
fn a_leader_cannot_have_every_copy_of_a_shard_deleted() {
    run(88, async |bed| {
        let swarm = Swarm::invited(bed, 16, 28).await;
        let (liar, usurper) = usurp(&swarm).await;
        let (part, me, epoch) = take_a_shard(&swarm, liar, &usurper).await;

        // Followers check no receipts, and call any save safe that lists three holders.
        let saved = swarm.saved(part).unwrap();
        let label = forgery(part, Version { epoch, step: saved.step + 1000, ..saved }).label;
        let saves = vec![Save { part, serial: u32::MAX, label, held_by: vec![0, 1, 2], origin: None }];
        let others = swarm.up().into_iter().filter(|node| !swarm.holders(part).contains(node)).take(3);
        let holders = Vec::from_iter(others.map(|node| swarm.life(node).net.id()));
        let Label { version, weights, .. } = label;
        for &holder in &holders {
            EventChecker(swarm.histories.clone(), holder).record(Event::Stored { part, version, weights });
        }
        // It tells each holder what the followers have, and ignores the reports of those whom it has listed.
        let replica = swarm.life(liar).custody.member().memberships[0].replica().unwrap();
        swarm.life(liar).net.serve(move |holder, _: Audit| {
            let statuses = |state: CouncilState| state.statuses(holder, |_| true).collect();
            let unlisted = |status| SaveStatus { listed: false, ..status };
            let statuses: Option<Vec<SaveStatus>> = replica.council_state().map(statuses);
            std::future::ready(statuses.map(|statuses| statuses.into_iter().map(unlisted).collect()))
        });
        let save = Command::Save { by: me, batch: SaveBatch { holders, saves } };
        swarm.machine(liar).run(usurper.propose(vec![save])).await;
        swarm.wait(45).await;

        let has_copy = |&node: &usize| {
            let labels = swarm.life(node).custody.member().context.store.labels();
            node != liar && labels.iter().any(|&(held, _)| held == part)
        };
        assert!(swarm.up().iter().any(has_copy), "no honest member has any save of the shard left");
    });
}

#[test]
fn a_voter_that_leads_for_a_moment_cannot_use_up_the_room_for_snapshots_for_good() {
    run(84, async |bed| {
        let mut swarm = Swarm::new(bed, 28);
        (swarm.invite_only, swarm.config.disk_bytes_max) = (true, Some(1_000_000));
        let mut swarm = swarm.trained_by(16).await;
        swarm.rest().await;
        let (liar, _usurper) = usurp(&swarm).await;

        // One call has each member copy a save of its own 256 times, under ids whose time is never up.
        let records = council_state(&swarm).records;
        let fill = async |node: usize| {
            let (&part, record) = records.iter().find(|(part, _)| swarm.holders(**part).contains(&node))?;
            let (label, ids) = (record.saved.as_ref()?.label, (0..256).map(|n| SnapshotId(u64::MAX - n)));
            let items = ids.map(|id| (Item { id, part, label }, Vec::new())).collect();
            call(&swarm, liar, node, &Keep { items, ..Keep::default() }).await
        };
        for _ in 0..2 {
            futures::future::join_all(swarm.up().into_iter().map(&fill)).await;
        }
        remove(&swarm, liar).await;
        swarm.train(true);
        swarm.wait(600).await;

        let id = order_snapshot(&mut swarm).await;
        swarm.wait(120).await;
        let listed = list(&swarm).await.get(id);
        assert!(listed.is_some_and(|one| one.is_complete()), "{listed:?}");
    });
}

#[test]
fn a_leader_cannot_turn_a_rollback_into_a_return_to_the_initial_weights() {
    run(85, async |bed| {
        let (mut swarm, id, states) = with_snapshot(bed).await;
        swarm.rest().await;
        let (liar, usurper) = usurp(&swarm).await;
        sign_rollback(&mut swarm, id, &states);
        let honest = swarm.up().into_iter().filter(|&node| node != liar);
        honest.for_each(|node| swarm.life(node).custody.set_orders(swarm.orders));

        // The checkpoint is the snapshot's, but it lists no holder. That counts as every holder's word that it is lost.
        let CouncilState { records, catalog, .. } = council_state(&swarm);
        let erase = |(&part, &label): (&PartId, &Label)| {
            let to = Target::Checkpoint(Copies { label, holders: Vec::new() });
            let resume = Command::Resume { part, epoch: records[&part].epoch + 1, serial: 0, from: None };
            [Command::Snapshots(Change::RollBack { number: 1, snapshot: id, part, to }), resume]
        };
        swarm.histories.lock().values_mut().for_each(|history| history.saved = None);
        let erased = catalog.snapshots[&id].labels.iter().flat_map(erase);
        let commands = [first_order(id)].into_iter().chain(erased).collect();
        swarm.machine(liar).run(usurper.propose(commands)).await;
        remove(&swarm, liar).await;
        swarm.serve_all(60).await;

        let from_nothing = swarm.parts().filter(|&part| swarm.history(part).restored().is_none()).count();
        println!("the organiser is told that these have gone back: {:?}", list(&swarm).await.rolled_back);
        assert_eq!(from_nothing, 0, "parts that began again from their initial weights");
    });
}

/// Seed 993531 of `41bb574`, as a story.
#[test]
fn a_new_leader_believes_no_more_training_time_than_has_passed() {
    run(86, async |bed| {
        let swarm = Swarm::invited(bed, 16, 28).await;
        swarm.rest().await;
        usurp(&swarm).await;
        let (part, owner) = swarm.ordinary_part();
        let before = swarm.saved(part).unwrap();
        save_falsely(&swarm, owner, part, 0, u32::MAX).await;
        assert_eq!(swarm.saved(part), Some(before), "a save that claims 136 years of training was recorded");
    });
}
