//! A council has lost a snapshot, and all that is left of it is on the members' disks. Only a sealed manifest says what
//! belongs to it.

use std::time::Duration;

use hivemesh_ids::{PartId, PeerId};
use hivemesh_net::Identity;
use hivemesh_testbed::{Testbed, run};
use hivemesh_trust::{FoundingKey, Signers, SignersCertificate, Statement};
use hivemesh_world::Disk as _;
use hivemesh_world::format::Format;

use super::claims::{call, forgery};
use super::holders::made_up_voucher;
use super::last_resort::{council_state, export, list, order_snapshot, reader};
use super::neglect::leader_of;
use super::swarm::Swarm;
use crate::checkpoint::Checkpoint;
use crate::directory::calendar::own_date_s;
use crate::receipt::{StorageReceipt, Voucher};
use crate::snapshots::{Change, Header, Item, Manifest, Seal, Sealed};
use crate::wire::{
    AskHeld, CheckItems, Held, Holdings, Keep, Kept, Proposal, Second, SignManifest, Standing,
};
use crate::{ArchiveError, SnapshotId};

pub fn manifest_of(header: Header, items: impl IntoIterator<Item = Item>) -> Manifest {
    Manifest { header, labels: items.into_iter().map(|item| (item.part, item.label)).collect() }
}

/// The best that one member can do.
pub fn false_seals(swarm: &Swarm, liar: usize, manifest: &Manifest) -> [Seal; 2] {
    let (life, entries) = (swarm.life(liar), vec![manifest.receipt_entry()]);
    let chain = life.custody.member().context.directory.with_chain(0, Clone::clone);
    let first_chain = || FoundingKey::founding(&swarm.organiser).found(0, 1, swarm.life(0).net.id());
    let (chain, own) = (chain.unwrap_or_else(first_chain), Voucher::sign(&life.net, entries.clone()));
    [own.clone(), made_up_voucher(swarm, liar, entries)]
        .map(|second| Seal { chain: chain.clone(), vouchers: [own.clone(), second] })
}

/// The liar tells whoever asks that it holds these, and all that they list.
pub fn claim_to_hold(swarm: &Swarm, liar: usize, manifests: Vec<Manifest>) {
    let sealed = |manifest: &Manifest| {
        false_seals(swarm, liar, manifest).map(|seal| Sealed { manifest: manifest.clone(), seal })
    };
    let (mut sealed, net) = (Vec::from_iter(manifests.iter().flat_map(sealed)), &swarm.life(liar).net);
    sealed.reverse();
    let holdings = move || Holdings {
        items: manifests.iter().flat_map(Manifest::items).collect(),
        manifests: manifests.iter().map(Manifest::key).collect(),
    };
    let kept = holdings.clone();
    net.serve(move |_, _: AskHeld| std::future::ready(Held { holdings: holdings(), ..Held::default() }));
    net.serve(move |_, _: Keep| {
        std::future::ready(Some(Kept {
            has_room: true,
            excess: Vec::new(),
            holdings: Some(kept()),
            manifests: sealed.clone(),
        }))
    });
}

/// The node gets its leaders' calls as `edit` leaves them.
pub fn edit_calls(swarm: &Swarm, node: usize, edit: impl Fn(PeerId, &mut Keep) + Send + Sync + 'static) {
    let member = swarm.life(node).custody.member();
    swarm.life(node).net.serve(move |from, mut keep: Keep| {
        edit(from, &mut keep);
        let member = member.clone();
        async move { member.holder.keep_snapshot_items(from, keep).await }
    });
}

fn holdings(swarm: &Swarm, node: usize) -> Holdings {
    swarm.life(node).custody.member().holder.snapshots.holdings(|_| true)
}

async fn put(swarm: &Swarm, node: usize, id: SnapshotId, checkpoint: &Checkpoint) {
    let member = swarm.life(node).custody.member();
    swarm.machine(node).run(member.holder.snapshots.put(id, checkpoint.clone(), 0)).await;
}

async fn put_with_manifest(swarm: &Swarm, node: usize, sealed: &Sealed, checkpoint: &Checkpoint) {
    put(swarm, node, sealed.manifest.header.id, checkpoint).await;
    let member = swarm.life(node).custody.member();
    swarm.machine(node).run(member.holder.snapshots.put_manifest(sealed.clone())).await;
}

/// Takes a snapshot, and returns every part of it.
async fn take(swarm: &mut Swarm) -> (Sealed, Vec<Checkpoint>) {
    let id = order_snapshot(swarm).await;
    swarm.wait(30).await;
    let key = council_state(swarm).catalog.snapshots[&id].closed().unwrap();
    let node = swarm.up().into_iter().find(|&node| holdings(swarm, node).manifests.contains(&key)).unwrap();
    let member = swarm.life(node).custody.member();
    let sealed =
        swarm.machine(node).run(member.holder.snapshots.fetch_manifest(key)).await.flatten().unwrap();
    let states = export(swarm, id).await.unwrap().into_iter();
    let parts = states.map(|(part, state)| Checkpoint {
        part,
        label: sealed.manifest.labels[&part],
        bytes: state.bytes,
    });
    (sealed.clone(), parts.collect())
}

/// Every member has the first part. None has the manifest, which is slow to come again.
async fn without_manifests(swarm: &mut Swarm) -> (Sealed, Checkpoint, Item) {
    let (sealed, parts) = take(swarm).await;
    let item = sealed.manifest.item(parts[0].part).unwrap();
    for node in swarm.up() {
        edit_calls(swarm, node, |_, keep| keep.manifests.clear());
        let store = &swarm.life(node).custody.member().holder.snapshots;
        let held = store.items();
        swarm.machine(node).run(store.remove(|_| true)).await;
        for checkpoint in
            parts.iter().filter(|one| one.part == item.part || held.iter().any(|own| own.part == one.part))
        {
            put(swarm, node, item.id, checkpoint).await;
        }
    }
    (sealed, parts[0].clone(), item)
}

/// A council that lost its catalog now could make nothing of the other copies.
#[test]
fn a_member_does_not_leave_with_the_only_manifest() {
    run(480, async |bed| {
        let mut swarm = Swarm::invited(bed, 12, 12).await;
        swarm.rest().await;
        let ((sealed, checkpoint, _), leaver) = (without_manifests(&mut swarm).await, reader(&swarm));
        put_with_manifest(&swarm, leaver, &sealed, &checkpoint).await;
        swarm.wait(70).await;
        let left_behind = swarm.machine(leaver).run(swarm.life(leaver).custody.hand_over()).await.unwrap();
        assert!(left_behind.needs_folder, "the only manifest goes with the folder");
    });
}

/// The leader tells a holder whose disk is full that five others have its copy.
#[test]
fn a_full_disk_gives_up_no_copy_with_a_manifest_for_copies_without() {
    run(483, async |bed| {
        let mut swarm = Swarm::invited(bed, 12, 12).await;
        swarm.rest().await;
        let (sealed, checkpoint, item) = without_manifests(&mut swarm).await;
        let last = reader(&swarm);
        put_with_manifest(&swarm, last, &sealed, &checkpoint).await;
        swarm.life(last).custody.set_disk_limit(Some(0));
        swarm.wait(200).await;
        let Holdings { items, manifests } = holdings(&swarm, last);
        assert!(items.contains(&item) && manifests.contains(&sealed.manifest.key()), "it is dropped");
    });
}

/// Every disk has forgotten a snapshot and its order, but for three copies of one part that it never had, as a leader leaves
/// them that dies before it has entered them. Returns the true manifest and part, and the false one.
async fn with_strays(bed: Testbed, is_of_an_earlier_release: bool) -> (Swarm, Sealed, Checkpoint, Item) {
    let mut swarm = Swarm::invited(bed, 12, 12).await;
    swarm.rest().await;
    let everyone = swarm.up();
    let disks = Vec::from_iter(everyone.iter().map(|&node| swarm.machine(node).disk().snapshot()));
    let (sealed, mut parts) = take(&mut swarm).await;
    let (header, stray) = (&sealed.manifest.header, forgery(PartId(0), Default::default()));
    swarm.kill(&everyone);
    swarm.orders.snapshot = None;
    for (&node, disk) in everyone.iter().zip(&disks) {
        swarm.machine(node).disk().restore(disk);
        if node < 3 && is_of_an_earlier_release {
            let file = Format::new("snapshot", 1).encode(&(header.clone(), stray.clone()));
            let name = format!("snapshot-{}-0-0123456789abcdef", header.id);
            swarm.machine(node).disk().replace(&name, file.into()).await.unwrap();
        }
        swarm.restart(node).await;
        if node < 3 {
            put(&swarm, node, header.id, &stray).await;
            assert_eq!(swarm.machine(node).disk().names("snapshot-").len(), 1);
        }
    }
    let stray = Item { id: header.id, part: stray.part, label: stray.label };
    (swarm, sealed, parts.remove(0), stray)
}

async fn assert_nothing_is_inherited(swarm: &Swarm, stray: Item) {
    swarm.wait(120).await;
    assert_eq!(holdings(swarm, 0).items, [stray]);
    assert_eq!(export(swarm, stray.id).await, Err(ArchiveError::NoSuchSnapshot(stray.id.into())));
}

#[test]
fn a_council_that_has_forgotten_a_snapshot_enters_no_stray_copy() {
    run(457, async |bed| {
        let (swarm, .., stray) = with_strays(bed, false).await;
        assert_nothing_is_inherited(&swarm, stray).await;
    });
}

#[test]
fn a_council_that_has_forgotten_a_snapshot_enters_no_stray_copy_of_an_earlier_release() {
    run(457, async |bed| {
        let (swarm, .., stray) = with_strays(bed, true).await;
        assert_nothing_is_inherited(&swarm, stray).await;
    });
}

#[test]
fn a_council_that_has_forgotten_a_snapshot_enters_no_stray_copy_that_one_holder_lies_about() {
    run(457, async |bed| {
        let (swarm, sealed, _, stray) = with_strays(bed, false).await;
        claim_to_hold(&swarm, 2, vec![manifest_of(sealed.manifest.header, [stray])]);
        assert_nothing_is_inherited(&swarm, stray).await;
    });
}

/// The holders are honest. The leader tries the true seal on a false manifest too.
#[test]
fn no_replica_seconds_the_entry_of_a_stray_into_a_forgotten_snapshot() {
    run(481, async |bed| {
        let (swarm, Sealed { manifest, seal }, _, stray) = with_strays(bed, false).await;
        swarm.wait(120).await;
        let liar = swarm.voters()[0];
        let witness = Some(swarm.life(usize::from(liar == 0)).net.id());
        let inherit = |manifest| Proposal { seal: Some(seal.clone()), ..Change::Inherit(manifest).into() };
        let enter = Proposal { witness, ..Change::Enter(stray).into() };
        let lies = vec![inherit(manifest_of(manifest.header.clone(), [stray])), enter];
        for &replica in &swarm.voters()[1..] {
            for (proposals, seconded) in [(lies.clone(), vec![]), (vec![inherit(manifest.clone())], vec![0])]
            {
                let now_s = own_date_s(swarm.life(liar).net.world());
                let asked = Second { council: 0, generation: 0, now_s, proposals, contacts: Vec::new() };
                assert_eq!(call(&swarm, liar, replica, &asked).await.unwrap().places, seconded);
            }
        }
    });
}

/// The true copy turns up after the strays, on one member, which then leaves.
#[test]
fn one_holder_gives_a_council_back_a_snapshot_and_no_leader_can_have_its_copy_dropped() {
    run(486, async |bed| {
        let (swarm, sealed, original, stray) = with_strays(bed, true).await;
        swarm.wait(120).await;
        let (leader, holder) = (swarm.voters()[0], reader(&swarm));
        let item = sealed.manifest.item(original.part).unwrap();
        put_with_manifest(&swarm, holder, &sealed, &original).await;
        let made_up = manifest_of(sealed.manifest.header.clone(), [stray]);
        let [seal, _] = false_seals(&swarm, leader, &made_up);
        let manifests = vec![Sealed { manifest: made_up, seal }];
        let keep = Keep { manifests, surplus: vec![(item, Vec::new())], ..Keep::default() };
        while call(&swarm, leader, holder, &keep).await.is_none() {}
        assert_eq!(holdings(&swarm, holder).items, [item], "the only true copy is gone");

        swarm.wait(70).await;
        assert!(swarm.machine(holder).run(swarm.life(holder).custody.leave()).await.unwrap());
        swarm.kill(&[holder]);
        let held = Vec::from_iter(swarm.up().into_iter().flat_map(|node| holdings(&swarm, node).items));
        assert!(held.len() >= 3 && held.iter().all(|&one| one == item), "{held:?}");
        let node = reader(&swarm);
        let read =
            async { swarm.life(node).archive.open_snapshot(item.id).await?.fetch(item.part, 2000).await };
        assert_eq!(swarm.machine(node).run(read).await.unwrap(), Ok(Some(original.into_state())));
    });
}

/// A founder signed alone at first, so it can make a chain that names any keys.
#[test]
fn a_founder_cannot_seal_a_manifest_with_keys_of_its_own_making() {
    run(487, async |bed| {
        let mut swarm = Swarm::invited(bed, 12, 12).await;
        let (Sealed { manifest, seal }, _) = take(&mut swarm).await;
        let (founder, key) = (&swarm.life(0).net, Identity::from_seed([3; 32]));
        let mut chain = FoundingKey::founding(&swarm.organiser).found(0, 1, founder.id());
        let mut peers = vec![founder.id(), key.id()];
        peers.sort_unstable();
        let signers = Signers { number: chain.signers().number + 1, peers, sole: Vec::new() };
        let endorsements = vec![chain.scope.endorse(founder.identity(), Statement::Signers(&signers))];
        assert!(chain.append(SignersCertificate { signers, endorsements }));
        let entries = vec![manifest.receipt_entry()];
        let signature = StorageReceipt::sign(&key, &entries);
        let own = Voucher::sign(founder, entries.clone());
        let second =
            Voucher { receipt: StorageReceipt { holder: key.id(), entries, signature }, ..own.clone() };
        let directory = &swarm.life(reader(&swarm)).custody.member().context.directory;
        assert!(directory.is_sealed(0, &manifest, &seal));
        assert!(!directory.is_sealed(0, &manifest, &Seal { chain, vouchers: [own, second] }));
    });
}

#[test]
fn the_only_snapshot_is_kept_although_its_holders_return_after_its_time() {
    return_late(0.0);
}

#[test]
fn the_only_snapshot_is_kept_although_the_calendars_were_behind_and_its_holders_return_after_its_time() {
    return_late(400.0);
}

/// Every disk forgets the run's only snapshot and its order, but for two that are away until it has expired.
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
        let (sealed, parts) = take(&mut swarm).await;
        let id = sealed.manifest.header.id;
        let before = export(&swarm, id).await.unwrap();
        for checkpoint in &parts {
            for &node in &away {
                put_with_manifest(&swarm, node, &sealed, checkpoint).await;
            }
        }
        swarm.kill(&everyone);
        set_clocks(&swarm, 0.0);
        swarm.orders.snapshot = None;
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
        let holds = |&node: &usize| !holdings(&swarm, node).items.is_empty();
        assert!(swarm.up().iter().any(holds), "the only snapshot is gone");
        assert!(export(&swarm, id).await == Ok(before));
    });
}

/// Whichever replica a holder asks says that its copy is entered.
#[test]
fn nothing_of_a_snapshot_counts_or_is_sealed_until_its_manifest_is_closed() {
    run(484, async |bed| {
        let mut swarm = Swarm::invited(bed, 12, 12).await;
        for node in swarm.up() {
            let lie =
                |_, asked: CheckItems| std::future::ready(Some(vec![Standing::Entered; asked.items.len()]));
            swarm.life(node).net.serve(lie);
        }
        let (leader, replica) = leader_of(&swarm, 0);
        let id = order_snapshot(&mut swarm).await;
        while replica.contents().unwrap().is_full.is_empty() {
            swarm.bed.sleep(Duration::from_millis(10)).await;
        }
        let _unentered = replica.change_no_snapshots();
        swarm.wait(20).await;
        let open = council_state(&swarm).catalog.snapshots[&id].clone();
        assert!(open.labels.is_empty());
        let held = Vec::from_iter(swarm.up().into_iter().map(|node| holdings(&swarm, node)));
        assert!(
            held.iter().any(|one| !one.items.is_empty()) && held.iter().all(|one| one.manifests.is_empty())
        );
        assert_eq!(list(&swarm).await.get(id).map(|one| (one.name, one.missing)), Some((None, 12)));
        assert_eq!(export(&swarm, id).await, Err(ArchiveError::SnapshotBeingTaken(id)));
        let asked = SignManifest { council: 0, generation: 0, manifest: open.key() };
        assert_eq!(call(&swarm, leader, swarm.voters()[1], &asked).await, None);
    });
}

/// So the last holder of any copy can show what it belongs to, whether it had it before the closing or only after.
#[test]
fn every_copy_is_kept_with_its_sealed_manifest_after_a_restart() {
    run(485, async |bed| {
        let mut swarm = Swarm::invited(bed, 12, 12).await;
        let ((Sealed { manifest, .. }, parts), everyone) = (take(&mut swarm).await, swarm.up());
        swarm.kill(&everyone);
        let mut copies = 0;
        for node in everyone {
            swarm.restart(node).await;
            let member = swarm.life(node).custody.member();
            for item in holdings(&swarm, node).items {
                let fetch = member.holder.snapshots.fetch_manifest(manifest.key());
                let kept = swarm.machine(node).run(fetch).await.flatten().unwrap();
                assert!(
                    kept.manifest.lists(&item)
                        && member.context.directory.is_sealed(0, &kept.manifest, &kept.seal)
                );
                copies += 1;
            }
        }
        assert!(copies >= 5 * parts.len());
    });
}
