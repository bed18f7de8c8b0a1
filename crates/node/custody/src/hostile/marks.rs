//! A council has forgotten a snapshot, and all that is left of it is what the members' disks say.

use std::time::Duration;

use hivemesh_ids::PartId;
use hivemesh_testbed::run;

use super::claims::call;
use super::last_resort::{council_state, export, order_snapshot, reader};
use super::neglect::{leader_of, with_strays};
use super::swarm::Swarm;
use crate::checkpoint::Checkpoint;
use crate::snapshots::calendar::own_date_s;
use crate::snapshots::wire::{CheckItems, Holdings, Keep, Proposal, Second, Standing};
use crate::snapshots::{Change, Header, Item};
use crate::wire::{AskHeld, Held};

/// Replaces the node's copy, if it has one.
async fn put(swarm: &Swarm, node: usize, (header, checkpoint): (&Header, &Checkpoint), standing: Standing) {
    let (machine, member) = (swarm.machine(node), swarm.life(node).custody.member());
    machine.run(member.holder.snapshots.remove(|item| item.part == checkpoint.part)).await;
    machine.run(member.holder.snapshots.put(header.clone(), checkpoint.clone(), None, standing)).await;
}

pub fn hide_what_is_unmarked(swarm: &Swarm, liar: usize) {
    let (net, holder) = (&swarm.life(liar).net, swarm.life(liar).custody.member().holder.clone());
    let witness = holder.clone();
    net.serve(move |_, asked: AskHeld| {
        let holdings = Holdings { unentered: Default::default(), ..witness.snapshot_holdings(&asked.items) };
        std::future::ready(Held { saves: witness.versions(&asked.saves_of), holdings, is_leaving: false })
    });
    net.serve(move |from, keep: Keep| {
        let holder = holder.clone();
        async move {
            let mut kept = holder.keep_snapshot_items(from, keep).await?;
            kept.holdings.iter_mut().for_each(|holdings| holdings.unentered.clear());
            Some(kept)
        }
    });
}

/// Takes a snapshot, and returns every part of it.
async fn take(swarm: &mut Swarm) -> (Header, Vec<Checkpoint>) {
    let id = order_snapshot(swarm).await;
    swarm.wait(30).await;
    let manifest = council_state(swarm).catalog.snapshots[&id].clone();
    let states = export(swarm, id).await.unwrap().into_iter();
    let parts =
        states.map(|(part, state)| Checkpoint { part, label: manifest.labels[&part], bytes: state.bytes });
    (manifest.header.clone(), parts.collect())
}

/// Every member has a part, but only one has marked it, and the others' marks are slow to come.
async fn with_one_mark(swarm: &mut Swarm) -> (usize, Header, Item) {
    let ((header, parts), marked) = (take(swarm).await, reader(swarm));
    for node in swarm.up() {
        let member = swarm.life(node).custody.member();
        swarm.life(node).net.serve(move |from, mut keep: Keep| {
            keep.entered.clear();
            let member = member.clone();
            async move { member.holder.keep_snapshot_items(from, keep).await }
        });
        let standing = if node == marked { Standing::Entered } else { Standing::Wanted };
        put(swarm, node, (&header, &parts[0]), standing).await;
    }
    let item = Item { id: header.id, part: parts[0].part, label: parts[0].label };
    (marked, header, item)
}

/// A council that forgot the snapshot now would inherit none of the other copies.
#[test]
fn a_member_does_not_leave_with_the_only_marked_copy_of_a_part() {
    run(480, async |bed| {
        let mut swarm = Swarm::invited(bed, 12, 12).await;
        swarm.rest().await;
        let (leaver, _, item) = with_one_mark(&mut swarm).await;
        swarm.wait(70).await;
        let left_behind = swarm.machine(leaver).run(swarm.life(leaver).custody.hand_over()).await.unwrap();
        let has_marked = |&node: &usize| {
            let held = swarm.life(node).custody.member().holder.snapshot_holdings(&[item].into());
            node != leaver && held.items.len() > held.unentered.len()
        };
        let is_safe = left_behind.needs_folder || swarm.up().iter().any(has_marked);
        assert!(is_safe, "the only marked copy goes with the folder");
    });
}

/// The council has inherited a stray of an earlier release, and the copy that it once entered turns up afterwards.
#[test]
fn a_member_does_not_leave_with_the_only_true_copy_of_a_part_for_which_a_stray_was_inherited() {
    run(486, async |bed| {
        let (swarm, header, original, _) = with_strays(bed, [Standing::Entered; 3]).await;
        let entered = council_state(&swarm).catalog.snapshots[&header.id].item(original.part);
        assert!(entered.is_some_and(|entered| entered.label != original.label));
        let leaver = reader(&swarm);
        put(&swarm, leaver, (&header, &original), Standing::Entered).await;
        swarm.wait(70).await;
        let left_behind = swarm.machine(leaver).run(swarm.life(leaver).custody.hand_over()).await.unwrap();
        assert!(left_behind.needs_folder, "the only true copy goes with the folder");
    });
}

/// The leader tells a holder whose disk is full that five others have its copy.
#[test]
fn a_full_disk_gives_up_no_marked_copy_for_unmarked_ones() {
    run(483, async |bed| {
        let mut swarm = Swarm::invited(bed, 12, 12).await;
        swarm.rest().await;
        let (marked, header, item) = with_one_mark(&mut swarm).await;
        let last = swarm.up().into_iter().max_by_key(|&node| item.rank(swarm.life(node).net.id())).unwrap();
        let holder = |node| swarm.life(node).custody.member().holder.clone();
        let bytes =
            swarm.machine(marked).run(holder(marked).snapshots.fetch(item.part, item.label.digest)).await;
        let checkpoint = Checkpoint { part: item.part, label: item.label, bytes: bytes.flatten().unwrap() };
        put(&swarm, last, (&header, &checkpoint), Standing::Entered).await;
        swarm.life(last).custody.set_disk_limit(Some(0));
        swarm.wait(200).await;
        assert!(holder(last).snapshots.items().contains(&item), "a marked copy is dropped");
    });
}

/// The holders are honest, and say that they have never marked it.
#[test]
fn no_replica_seconds_the_entry_of_a_stray_into_a_forgotten_snapshot() {
    run(481, async |bed| {
        let (swarm, header, ..) = with_strays(bed, [Standing::Wanted; 3]).await;
        assert!(council_state(&swarm).catalog.snapshots[&header.id].lacks(PartId(0)));
        let liar = swarm.voters()[0];
        let holder = swarm.life(usize::from(liar == 0));
        let item = holder.custody.member().holder.snapshots.items()[0];
        for &replica in &swarm.voters()[1..] {
            let now_s = own_date_s(swarm.life(liar).net.world());
            let proposals =
                vec![Proposal { change: Change::Enter(item), witness: Some((holder.net.id(), item)) }];
            let asked = Second { council: 0, generation: 0, now_s, proposals, contacts: Vec::new() };
            let seconded = call(&swarm, liar, replica, &asked).await.unwrap();
            assert!(seconded.places.is_empty(), "the stray is seconded");
        }
    });
}

#[test]
fn the_only_snapshot_is_kept_although_its_holders_return_after_its_time() {
    return_late(0.0);
}

/// The calendars are behind in the review, so the council closes the order.
#[test]
fn the_only_snapshot_is_kept_although_it_was_closed_and_its_holders_return_after_its_time() {
    return_late(400.0);
}

/// Every disk forgets the run's only snapshot, but for two that are away until it has expired.
fn return_late(behind_s: f64) {
    run(482, async |bed| {
        let mut swarm = Swarm::new(bed, 12);
        swarm.invite_only = true;
        (swarm.config.retention.tiers, swarm.config.retention.keep_ordered_s) = (Vec::new(), 600);
        let mut swarm = swarm.trained_by(12).await;
        swarm.rest().await;
        let (everyone, voters) = (swarm.up(), swarm.voters());
        let away = Vec::from_iter(everyone.iter().copied().filter(|node| !voters.contains(node)).take(2));
        let disks = Vec::from_iter(everyone.iter().map(|&node| swarm.machine(node).disk().snapshot()));
        let set_clocks = |swarm: &Swarm, offset_s| {
            everyone.iter().for_each(|&node| swarm.machine(node).set_clock(offset_s, 0.0));
        };
        set_clocks(&swarm, behind_s);
        swarm.wait(10).await;
        let (header, parts) = take(&mut swarm).await;
        let before = export(&swarm, header.id).await.unwrap();
        for checkpoint in &parts {
            for &node in &away {
                put(&swarm, node, (&header, checkpoint), Standing::Entered).await;
            }
        }
        swarm.kill(&everyone);
        set_clocks(&swarm, 0.0);
        for (&node, disk) in everyone.iter().zip(&disks).filter(|(node, _)| !away.contains(node)) {
            swarm.machine(node).disk().restore(disk);
            swarm.restart(node).await;
        }
        swarm.wait(90).await;
        assert!(leader_of(&swarm, 0).1.contents().unwrap().is_full.is_empty());
        set_clocks(&swarm, behind_s + 700.0);
        for &node in &away {
            swarm.restart(node).await;
        }
        swarm.wait(200).await;
        let holds = |&node: &usize| swarm.life(node).custody.member().holder.snapshots.holds_any(|_| true);
        assert!(swarm.up().iter().any(holds), "the only snapshot is gone");
        assert!(export(&swarm, header.id).await == Ok(before));
    });
}

/// Whichever replica a holder asks is the liar.
#[test]
fn a_replica_cannot_have_a_copy_marked_that_was_never_entered() {
    run(484, async |bed| {
        let mut swarm = Swarm::invited(bed, 12, 12).await;
        for node in swarm.up() {
            let lie =
                |_, asked: CheckItems| std::future::ready(Some(vec![Standing::Entered; asked.items.len()]));
            swarm.life(node).net.serve(lie);
        }
        let replica = leader_of(&swarm, 0).1;
        let id = order_snapshot(&mut swarm).await;
        while replica.contents().unwrap().is_full.is_empty() {
            swarm.bed.sleep(Duration::from_millis(10)).await;
        }
        let _unentered = replica.change_no_snapshots();
        swarm.wait(20).await;
        assert!(council_state(&swarm).catalog.snapshots[&id].labels.is_empty());
        let of = |node| swarm.life(node).custody.member().holder.snapshots.holdings(|_| true);
        let held = Vec::from_iter(swarm.up().into_iter().map(of));
        assert!(held.iter().any(|one| !one.items.is_empty()));
        assert!(held.iter().all(|one| one.items.len() == one.unentered.len()), "a copy is marked");
    });
}

/// So the last holder of any copy can show that it was entered, whether it had it before that or only after.
#[test]
fn every_copy_has_the_voucher_of_its_entry_after_a_restart() {
    run(485, async |bed| {
        let mut swarm = Swarm::invited(bed, 12, 12).await;
        let ((header, parts), everyone) = (take(&mut swarm).await, swarm.up());
        swarm.kill(&everyone);
        let mut copies = 0;
        for node in everyone {
            swarm.restart(node).await;
            let (net, holder) = (&swarm.life(node).net, swarm.life(node).custody.member().holder.clone());
            for item in holder.snapshots.items() {
                let voucher = holder.snapshots.vouchers(&[item]).remove(0);
                assert!(voucher.is_from_a_member(net));
                assert_eq!(voucher.receipt.entries, [item.receipt_entry(&header)]);
                copies += 1;
            }
        }
        assert!(copies >= 5 * parts.len());
    });
}
