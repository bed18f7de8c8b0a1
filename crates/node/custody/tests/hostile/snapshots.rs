//! One member lies about snapshots: as a leader to the replicas that must second it and to holders, and as a holder to
//! a council that is founded anew.

use futures::future::join_all;
use hivemesh_ids::{PartId, Version};
use hivemesh_net::Identity;
use hivemesh_testbed::run;
use hivemesh_trust::{Endorsement, Statement};

use super::claims::{call, forgery};
use super::last_resort::{
    council_state, count_forged, export, list, order_snapshot, reader, remove, serve_forgeries,
    try_every_order, usurp, with_snapshot,
};
use super::manifests::{claim_to_hold, false_seals, manifest_of};
use super::swarm::Swarm;
use crate::checkpoint::{Checkpoint, Copies};
use crate::directory::calendar::own_date_s;
use crate::snapshots::{Change, Header, Item, statement};
use crate::state_machine::Command;
use crate::wire::{DiskInventory, Keep, List, Proposal, RaftCall, RaftCallReply, Search, Second};
use crate::{ArchiveError, SnapshotId, Tier};

fn header(id: SnapshotId, rate_scale: f32) -> Header {
    Header {
        id,
        rate_scale_bits: rate_scale.to_bits(),
        unsaved: Vec::new(),
        stamps: Some(Default::default()),
    }
}

fn now_s(swarm: &Swarm) -> u64 {
    own_date_s(swarm.life(reader(swarm)).net.world())
}

/// Those of the proposals that any other voter signs.
async fn seconded(swarm: &Swarm, liar: usize, now_s: u64, proposals: Vec<Proposal>) -> Vec<Change> {
    let request = Second { council: 0, generation: 0, now_s, proposals, contacts: Vec::new() };
    let others = swarm.voters().into_iter().filter(|&voter| voter != liar);
    let replies = join_all(others.map(|voter| call(swarm, liar, voter, &request))).await;
    let places = replies.into_iter().flatten().flat_map(|reply| reply.places);
    places.map(|place| request.proposals[usize::from(place)].change.clone()).collect()
}

#[test]
fn no_replica_seconds_a_false_change_of_the_catalog_and_no_leader_seconds_itself() {
    run(400, async |bed| {
        let (mut swarm, id, _) = with_snapshot(bed).await;
        let (liar, usurper) = usurp(&swarm).await;
        let (me, honest) = (swarm.life(liar).net.id(), swarm.life(reader(&swarm)).net.id());
        let (retention, now_s, before) =
            (swarm.config.retention.clone(), now_s(&swarm), council_state(&swarm));
        // Everybody but the liar hears of an order, so that there is one snapshot that it may truly begin.
        let ordered = retention.ordered_id(now_s);
        swarm.orders.snapshot = Some(ordered);
        let others = swarm.up().into_iter().filter(|&node| node != liar);
        others.for_each(|node| swarm.life(node).custody.set_orders(swarm.orders));

        let past = retention.ordered_id(now_s - 86_400);
        let label = forgery(PartId(0), Version { generation: 0, epoch: 0, step: 7 }).label;
        let item = |id| Item { id, part: PartId(0), label };
        let made_up = manifest_of(header(past, 1.0), [item(past)]);
        claim_to_hold(
            &swarm,
            liar,
            vec![made_up.clone(), manifest_of(header(ordered, 1.0), [item(ordered)])],
        );
        let begin = |id, rate| Change::Begin { header: header(id, rate), ordered: retention.is_ordered(id) };
        let lies = [
            Change::OpenV2 { now_s: 0 },
            begin(past, 1.0),
            begin(retention.ordered_id(ordered.0 + 1), 1.0),
            begin(SnapshotId(now_s.next_multiple_of(3600) + 3600), 1.0),
            begin(ordered, 10.0),
            Change::Expire(id),
            Change::InheritV2 { header: header(past, 1.0), ordered: true },
            Change::Inherit(made_up.clone()),
            Change::Close(made_up.key()),
        ];
        let witnessed = |change: Change| {
            [me, honest].map(|peer| Proposal { witness: Some(peer), ..change.clone().into() })
        };
        let lies = Vec::from_iter(lies.into_iter().flat_map(witnessed));
        for date_s in [now_s, past.0, retention.expiry_s(id)] {
            assert_eq!(seconded(&swarm, liar, date_s, lies.clone()).await, []);
        }
        for seal in false_seals(&swarm, liar, &made_up) {
            let inherit = Proposal { seal: Some(seal), ..Change::Inherit(made_up.clone()).into() };
            assert_eq!(seconded(&swarm, liar, now_s, vec![inherit]).await, []);
        }
        assert_eq!(seconded(&swarm, liar, now_s + 1000, vec![Change::Tick.into()]).await, []);
        let truth = vec![begin(ordered, 1.0).into()];
        assert!(!seconded(&swarm, liar, now_s, truth).await.is_empty());

        let (scope, key) = (swarm.config.layout().scope(0, 0), swarm.life(liar).net.identity());
        let changes = vec![begin(ordered, 10.0), Change::Expire(id)];
        let sign = |key: &Identity| scope.endorse(key, Statement::Command(&statement(now_s, &changes)));
        let alone = |endorsements: Vec<Endorsement>| Command::Seconded {
            now_s,
            changes: changes.clone(),
            endorsements,
        };
        let made_up = sign(&Identity::from_seed([3; 32]));
        let commands = [vec![], vec![sign(key)], vec![sign(key); 2], vec![sign(key), made_up]].map(alone);
        swarm.machine(liar).run(usurper.propose(commands.into())).await;
        let after = council_state(&swarm).catalog;
        assert!(after.entries().eq(before.catalog.entries()) && after.ended().eq(before.catalog.ended()));
        assert_eq!(after.since_s(), before.catalog.since_s());
    });
}

#[test]
fn a_leader_can_finish_an_old_snapshot_neither_with_its_own_weights_nor_with_later_saves() {
    run(401, async |bed| {
        let mut swarm = Swarm::invited(bed, 16, 28).await;
        let set_limits = |swarm: &Swarm, bytes| {
            swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_disk_limit(bytes));
        };
        swarm.rest().await;
        set_limits(&swarm, Some(0));
        let id = order_snapshot(&mut swarm).await;
        swarm.wait(700).await;
        set_limits(&swarm, None);
        swarm.train(true);
        swarm.save_all(60).await;
        swarm.rest().await;

        let (liar, _usurper) = usurp(&swarm).await;
        let (me, state, honest) = (swarm.life(liar).net.id(), council_state(&swarm), reader(&swarm));
        let forged = serve_forgeries(&swarm, liar).into_values().map(|one| (one.part, one.label, vec![me]));
        let saved = state.records.iter().map(|(&part, record)| {
            let Copies { label, holders } = record.saved.clone().unwrap();
            (part, label, holders)
        });
        for checkpoints in [Vec::from_iter(forged), Vec::from_iter(saved)] {
            let items = Vec::from_iter(
                checkpoints.into_iter().map(|(part, label, from)| (Item { id, part, label }, from)),
            );
            let header = state.catalog.snapshots[&id].header.clone();
            claim_to_hold(&swarm, liar, vec![manifest_of(header, items.iter().map(|&(item, _)| item))]);
            call(&swarm, liar, honest, &Keep { items: items.clone(), ..Keep::default() }).await;
            let enter = |&(item, _): &(Item, _)| {
                let witnesses = [me, swarm.life(honest).net.id()];
                witnesses.map(|peer| Proposal { witness: Some(peer), ..Change::Enter(item).into() })
            };
            assert_eq!(
                seconded(&swarm, liar, now_s(&swarm), items.iter().flat_map(enter).collect()).await,
                []
            );
        }
        assert_eq!(list(&swarm).await.get(id).unwrap().missing, 28);
    });
}

#[test]
fn a_leader_cannot_use_up_the_room_for_snapshots_with_true_copies() {
    run(402, async |bed| {
        let mut swarm = Swarm::new(bed, 28);
        // Room for the whole of one snapshot on each disk, and for no more.
        (swarm.invite_only, swarm.config.disk_bytes_max) = (true, Some(128_000));
        swarm.config.retention.tiers.clear();
        let mut swarm = swarm.trained_by(16).await;
        let first = order_snapshot(&mut swarm).await;
        swarm.wait(40).await;
        let states = export(&swarm, first).await.unwrap();
        let (liar, _usurper) = usurp(&swarm).await;
        swarm.wait(15).await;

        let locate = council_state(&swarm).catalog.snapshots[&first].closed();
        let listed = call(&swarm, liar, liar, &List { council: 0, locate }).await.unwrap();
        let item = |(part, copies): (PartId, Option<Copies>)| {
            copies.map(|Copies { label, holders }| (Item { id: first, part, label }, holders))
        };
        let items = listed.located.into_iter().filter_map(item).collect();
        let keep = Keep { items, contacts: listed.contacts, ..Keep::default() };
        for node in swarm.up() {
            while call(&swarm, liar, node, &keep).await.is_none_or(|kept| kept.has_room) {}
        }
        remove(&swarm, liar).await;
        swarm.wait(60).await;

        let second = order_snapshot(&mut swarm).await;
        swarm.wait(120).await;
        let listed = list(&swarm).await;
        for id in [first, second] {
            assert!(listed.get(id).is_some_and(|one| one.is_complete() && one.copies >= 5), "{listed:?}");
        }
        assert_eq!(export(&swarm, first).await, Ok(states));
    });
}

#[test]
fn a_leader_can_neither_hide_a_snapshot_nor_say_that_parts_have_gone_back() {
    run(403, async |bed| {
        let (swarm, id, _) = with_snapshot(bed).await;
        let (liar, _usurper) = usurp(&swarm).await;
        swarm.wait(15).await;
        let truth = call(&swarm, liar, liar, &List { council: 0, locate: None }).await.unwrap();
        let hidden = truth.summaries.iter().filter(|one| one.id != id).cloned().collect();
        for (summaries, rolled_back) in [(hidden, Vec::new()), (truth.summaries.clone(), vec![(1, 28)])] {
            swarm.life(liar).net.serve(move |_, _: List| {
                let (summaries, rolled_back) = (summaries.clone(), rolled_back.clone());
                let (located, contacts) = Default::default();
                let now_s = truth.now_s;
                std::future::ready(Some(crate::wire::Listed {
                    since_s: truth.since_s,
                    now_s,
                    summaries,
                    located,
                    contacts,
                    rolled_back,
                }))
            });
            let node = reader(&swarm);
            let listed = swarm.machine(node).run(swarm.life(node).archive.snapshots()).await.unwrap();
            assert_eq!(listed, Err(ArchiveError::DisputedSnapshots(0)));
        }
    });
}

#[test]
fn a_leader_that_lets_no_later_snapshot_fill_cannot_have_the_last_complete_one_expire() {
    run(404, async |bed| {
        let mut swarm = Swarm::new(bed, 28);
        (swarm.invite_only, swarm.config.retention.tiers) = (true, vec![Tier { every_s: 100, keep_s: 100 }]);
        let swarm = swarm.trained_by(16).await;
        swarm.wait(130 - now_s(&swarm) % 100).await;
        let id = list(&swarm).await.snapshots.iter().rfind(|one| one.is_complete()).unwrap().id;
        let states = export(&swarm, id).await.unwrap();
        swarm.rest().await;
        swarm.up().into_iter().for_each(|node| swarm.life(node).custody.set_disk_limit(Some(0)));
        let (liar, _usurper) = usurp(&swarm).await;
        swarm.wait(250).await;
        let expire = vec![Change::Expire(id).into()];
        assert_eq!(seconded(&swarm, liar, now_s(&swarm), expire).await, []);
        assert_eq!(export(&swarm, id).await, Ok(states));
    });
}

#[test]
fn one_member_can_give_a_council_that_is_founded_anew_no_false_snapshot_and_no_false_rollback() {
    run(405, async |bed| {
        let (mut swarm, id, states) = with_snapshot(bed).await;
        let (voters, organiser) = (swarm.voters(), reader(&swarm));
        let liar = swarm.up().into_iter().find(|node| !voters.contains(node) && *node != organiser).unwrap();
        let forgeries = serve_forgeries(&swarm, liar);
        let past = swarm.config.retention.ordered_id(id.0 - 86_400);
        let items = |id| forgeries.values().map(move |one| Item { id, part: one.part, label: one.label });
        let all_unsaved = Header { unsaved: swarm.parts().collect(), ..header(id, 10.0) };
        claim_to_hold(
            &swarm,
            liar,
            vec![manifest_of(all_unsaved, items(id)), manifest_of(header(past, 1.0), items(past))],
        );
        // It also claims a later save of one part, after a rollback that no order can outrank.
        let later = forgery(PartId(0), Version { step: 1 << 40, ..swarm.saved(PartId(0)).unwrap() });
        let label = Checkpoint::new(PartId(0), later.into_state(), u64::MAX).label;
        let inventory = DiskInventory { held: vec![(PartId(0), label)], ..DiskInventory::default() };
        swarm.life(liar).net.serve(move |_, _: Search| std::future::ready(Some(inventory.clone())));

        swarm.give_up_council(organiser, 1).await.unwrap();
        swarm.wait(120).await;
        let listed = list(&swarm).await;
        assert_eq!((listed.get(past), listed.get(id).map(|one| one.rate_scale)), (None, Some(1.0)));
        assert_eq!(count_forged(&export(&swarm, id).await.unwrap(), &forgeries), 0);
        remove(&swarm, liar).await;
        assert_eq!(try_every_order(&mut swarm, id, &states).await, []);
        swarm.save_all(60).await;
    });
}

#[test]
fn voters_that_have_all_just_restarted_take_no_false_catalog_in_a_raft_snapshot() {
    run(406, async |bed| {
        let (mut swarm, id, _) = with_snapshot(bed).await;
        let (liar, usurper) = usurp(&swarm).await;
        let (member, before) = (swarm.life(liar).custody.member(), council_state(&swarm).catalog);
        let certificate = member.context.directory.leader_certificate(0).unwrap();
        // It tells nobody that its probation is over, so that nobody may contradict it.
        swarm.life(liar).net.serve(async |_, _: RaftCall| RaftCallReply::default());
        let others: Vec<_> = swarm.up().into_iter().filter(|&node| node != liar).collect();
        swarm.kill(&others);
        for &node in &others {
            swarm.restart(node).await;
        }
        let lies = [Change::Expire(id), Change::Inherit(manifest_of(header(id, 10.0), []))];
        for _ in 0..6 {
            swarm.machine(liar).run(usurper.send_false_catalog(&lies, certificate.clone())).await;
            swarm.wait(1).await;
            for &node in &others {
                let replica = swarm.life(node).custody.member().memberships[0].replica();
                let state = replica.and_then(|replica| replica.council_state());
                assert!(state.is_none_or(|state| state.catalog.snapshots[&id] == before.snapshots[&id]));
            }
        }
    });
}

#[test]
fn a_council_that_is_founded_anew_takes_a_snapshots_last_copy_of_a_part_but_not_one_that_is_made_up() {
    run(407, async |bed| {
        let (mut swarm, id, states) = with_snapshot(bed).await;
        let (leader, organiser) = (swarm.voters()[0], reader(&swarm));
        let liar = swarm.up().into_iter().find(|&node| node != leader && node != organiser).unwrap();
        let forgeries = serve_forgeries(&swarm, liar);
        // Two parts have no copy left, and each of the others has one.
        let others = Vec::from_iter(swarm.up().into_iter().filter(|&node| node != liar));
        swarm.kill(&others);
        let mut left = Vec::new();
        for part in swarm.parts() {
            let prefix = format!("snapshot-{id}-{}-", part.0);
            let has_it = |&node: &usize| {
                ![leader, organiser].contains(&node) && !swarm.machine(node).disk().names(&prefix).is_empty()
            };
            let last = others.iter().copied().find(has_it).filter(|_| part.0 >= 2);
            for &node in others.iter().filter(|&&node| Some(node) != last) {
                swarm.machine(node).disk().remove_where(|name| name.starts_with(&prefix));
            }
            left.extend(last.map(|_| part));
        }
        let items = forgeries.values().map(|one| Item { id, part: one.part, label: one.label });
        claim_to_hold(&swarm, liar, vec![manifest_of(header(id, 1.0), items)]);
        for &node in &others {
            swarm.restart(node).await;
        }
        swarm.give_up_council(organiser, 1).await.unwrap();
        swarm.wait(120).await;

        let (machine, archive) = (swarm.machine(organiser), &swarm.life(organiser).archive);
        let snapshot = machine.run(archive.open_snapshot(id)).await.unwrap().unwrap();
        assert_eq!(left.len(), 26);
        for part in swarm.parts() {
            let fetched = machine.run(snapshot.fetch(part, 2000)).await.unwrap().ok().flatten();
            assert_eq!(fetched.as_ref(), left.contains(&part).then(|| &states[&part]), "{part:?}");
        }
    });
}
