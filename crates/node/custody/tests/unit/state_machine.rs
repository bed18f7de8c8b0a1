use hivemesh_net::Identity;
use hivemesh_trust::{Endorsement, FoundingKey, Signers, SignersCertificate, Statement};

use super::*;
use crate::SnapshotId;
use crate::checkpoint::Digest;
use crate::wire::{GiveUp, SaveBatch};

const PART: PartId = PartId(0);
const ANN: Owner = Owner { peer: PeerId([1; 32]), life: 1 };
const BOB: Owner = Owner { peer: PeerId([2; 32]), life: 1 };

fn anns_state() -> CouncilState {
    let mut council_state = CouncilState::new(
        FoundingKey::founding(&Identity::from_seed([9; 32])).found(0, 1, ANN.peer),
        0,
        [PART].into_iter(),
    );
    council_state.execute(Command::Assign { by: ANN.peer, to: ANN, parts: vec![(PART, 0)] }, &mut Vec::new());
    council_state
}

/// Returns whether the save was accepted. Its digest is made of its serial.
fn save(
    council_state: &mut CouncilState,
    by: Owner,
    (epoch, step): (u32, u64),
    serial: u32,
    held_by: &[u16],
) -> bool {
    let version = Version { generation: 0, epoch, step };
    let label =
        Label { version, weights: Default::default(), rollback: 0, digest: Digest([serial as u8; 16]) };
    let holders = [1, 2, 3, 1].map(|peer| PeerId([peer; 32])).into();
    let batch = SaveBatch {
        holders,
        saves: vec![Save { part: PART, serial, label, held_by: held_by.into(), origin: None }],
    };
    let mut effects = Vec::new();
    council_state.execute(Command::Save { by, batch }, &mut effects);
    !effects.is_empty()
}

#[test]
fn a_save_needs_three_distinct_holders() {
    let council_state = &mut anns_state();
    for held_by in [&[0, 1][..], &[0, 1, 1], &[0, 1, 3], &[0, 1, 9]] {
        assert!(!save(council_state, ANN, (1, 5), 1, held_by));
    }
    assert!(save(council_state, ANN, (1, 5), 1, &[0, 1, 2]));
}

#[test]
fn only_the_present_life_of_the_present_owner_saves() {
    let council_state = &mut anns_state();
    assert!(!save(council_state, BOB, (1, 5), 1, &[0, 1, 2]));
    assert!(!save(council_state, Owner { life: 2, ..ANN }, (1, 5), 1, &[0, 1, 2]));

    // Ann loses the part and gets it back. Her old epoch stays closed.
    council_state.execute(Command::Assign { by: ANN.peer, to: BOB, parts: vec![(PART, 1)] }, &mut Vec::new());
    council_state.execute(Command::Assign { by: ANN.peer, to: ANN, parts: vec![(PART, 2)] }, &mut Vec::new());
    assert!(!save(council_state, ANN, (1, 5), 1, &[0, 1, 2]));
    assert!(save(council_state, ANN, (3, 5), 1, &[0, 1, 2]));
}

#[test]
fn commands_that_come_late_do_nothing() {
    let council_state = &mut anns_state();
    assert!(
        save(council_state, ANN, (1, 5), 1, &[0, 1, 2]) && save(council_state, ANN, (1, 5), 2, &[0, 1, 2])
    );
    let before = council_state.clone();

    assert!(!save(council_state, ANN, (1, 5), 1, &[0, 1, 2]));
    let late = [
        Command::Assign { by: ANN.peer, to: BOB, parts: vec![(PART, 0)] },
        Command::ReportLostCopies { holder: BOB.peer, copies: vec![(PART, Digest([1; 16]))] },
        Command::Resume { part: PART, epoch: 1, serial: 1, from: None },
    ];
    late.into_iter().for_each(|command| council_state.execute(command, &mut Vec::new()));
    assert_eq!(*council_state, before);
}

#[test]
fn a_part_goes_back_only_on_the_organisers_order_or_every_holders_word() {
    let mut saved = anns_state();
    assert!(save(&mut saved, ANN, (1, 5), 1, &[0, 1, 2]));
    let goes_back_after = |commands: Vec<Command>| {
        let (mut council_state, resume) =
            (saved.clone(), Command::Resume { part: PART, epoch: 1, serial: 1, from: None });
        commands
            .into_iter()
            .chain([resume])
            .for_each(|command| council_state.execute(command, &mut Vec::new()));
        council_state.records[&PART].saved.is_none()
    };
    let strike = |peer| Command::ReportLostCopies {
        holder: PeerId([peer; 32]),
        copies: vec![(PART, Digest([1; 16]))],
    };
    let give_up = |step| {
        let saves = vec![(PART, Some(Version { generation: 0, epoch: 1, step }))];
        Command::GiveUp { order: GiveUp::sign(&Identity::from_seed([9; 32]), 0, 0, saves.clone()), saves }
    };
    assert!(!goes_back_after(vec![strike(1), strike(2)]));
    assert!(goes_back_after(vec![strike(1), strike(2), strike(3)]));
    assert!(!goes_back_after(vec![give_up(4)]));
    assert!(goes_back_after(vec![give_up(5)]));
}

#[test]
fn a_leader_gives_itself_only_a_replicas_share_of_the_saved_parts() {
    let (founder, parts) = (Identity::from_seed([8; 32]), || (0..20).map(PartId));
    let leader = Owner { peer: founder.id(), life: 1 };
    let mut council_state =
        CouncilState::new(FoundingKey::founding(&founder).found(0, 1, leader.peer), 0, parts());
    let mut peers: Vec<_> = (1..5).map(|peer| PeerId([peer; 32])).chain([leader.peer]).collect();
    peers.sort();
    let signers = Signers { number: 2, peers, sole: Vec::new() };
    let endorsements =
        vec![council_state.authority.chain.scope.endorse(&founder, Statement::Signers(&signers))];
    assert!(council_state.authority.certify(SignersCertificate { signers, endorsements }, Chain::extend));
    let mut anns = anns_state();
    assert!(save(&mut anns, ANN, (1, 5), 1, &[0, 1, 2]));
    council_state.records.values_mut().for_each(|record| *record = anns.records[&PART].clone());

    let mut owned_after_grant = |to: Owner| {
        let parts = parts().map(|part| (part, 1)).collect();
        council_state.execute(Command::Assign { by: leader.peer, to, parts }, &mut Vec::new());
        council_state.records.values().filter(|record| record.owner == Some(to)).count()
    };
    assert_eq!([leader, leader, BOB].map(&mut owned_after_grant), [4, 4, 16]);
}

#[test]
fn no_record_takes_a_rollback_an_epoch_or_a_list_of_holders_that_is_made_up() {
    let mut council_state = anns_state();
    assert!(save(&mut council_state, ANN, (1, 5), 1, &[0, 1, 2]));
    let saved = council_state.records[&PART].saved.clone().unwrap();
    let label = Label { rollback: 1, ..saved.label };
    let next = Save { part: PART, serial: 2, label, held_by: vec![0, 1, 2], origin: None };
    assert_eq!(council_state.would_accept(ANN, &saved.holders, &next), None);
    let resume = |from| Command::Resume { part: PART, epoch: 1, serial: 1, from: Some(from) };
    let (scope, orders) = (council_state.authority.chain.scope, crate::SnapshotOrders::default());
    assert!(!resume(Copies { label, ..saved.clone() }).is_ordered(scope, ANN.peer, orders));

    council_state.records.entry(PART).and_modify(|record| record.given_up = true);
    let at = |generation, epoch| Copies {
        label: Label { version: Version { generation, epoch, step: 5 }, ..saved.label },
        ..saved.clone()
    };
    let crowd = Copies { holders: vec![BOB.peer; HOLDERS_MAX + 1], ..saved.clone() };
    for (from, is_taken) in [(at(0, 2), false), (at(1, 0), false), (crowd, false), (at(0, 1), true)] {
        council_state.execute(resume(from), &mut Vec::new());
        assert_eq!(council_state.records[&PART].epoch == 2, is_taken);
    }
}

/// Applies a change on the leader's word, as the first release did.
fn change(council_state: &mut CouncilState, change: Change) {
    council_state.execute(Command::Snapshots(change), &mut Vec::new());
}

/// Ann's save is in the snapshot, in a catalog of the first release.
fn with_snapshot(id: SnapshotId) -> (CouncilState, Copies) {
    let mut council_state = anns_state();
    assert!(save(&mut council_state, ANN, (1, 5), 1, &[0, 1, 2]));
    let saved = council_state.records[&PART].saved.clone().unwrap();
    council_state.catalog = crate::codec::decode(&[0, 0]).unwrap();
    let header = crate::snapshots::Header { id, rate_scale_bits: 0, unsaved: Vec::new(), stamps: None };
    change(&mut council_state, Change::OpenV2 { now_s: 1 });
    change(&mut council_state, Change::Begin { header, ordered: true });
    change(&mut council_state, Change::Enter(crate::snapshots::Item { id, part: PART, label: saved.label }));
    (council_state, saved)
}

#[test]
fn a_catalog_of_the_first_release_is_kept_and_then_takes_only_what_is_seconded() {
    let id = SnapshotId(7);
    let (mut council_state, saved) = with_snapshot(id);
    let endorsements = vec![Endorsement {
        signer: ANN.peer,
        signature: Identity::from_seed([1; 32]).sign("verified before it is applied", &[]),
    }];
    let changes = vec![Change::Tick];
    council_state.execute(Command::Seconded { now_s: 9, changes, endorsements }, &mut Vec::new());
    change(&mut council_state, Change::Expire(id));
    assert_eq!(council_state.catalog.snapshots[&id].labels[&PART], saved.label);
    assert_eq!(council_state.catalog.since_s(), Some(1));
    assert!(council_state.catalog.snapshots[&id].closed().is_some());
}

#[test]
fn a_part_that_has_gone_back_stays_there_though_the_holders_that_a_leader_named_lack_it() {
    let snapshot = SnapshotId(7);
    let (mut council_state, saved) = with_snapshot(snapshot);
    assert!(save(&mut council_state, ANN, (1, 9), 2, &[0, 1, 2]));
    let ruined = council_state.records[&PART].saved.clone();
    let to = crate::snapshots::Target::Checkpoint(Copies { holders: vec![BOB.peer], ..saved.clone() });
    change(&mut council_state, Change::RollBack { number: 1, snapshot, part: PART, to });
    let lost = Command::ReportLostCopies { holder: BOB.peer, copies: vec![(PART, saved.label.digest)] };
    let resume = |from| Command::Resume { part: PART, epoch: 2, serial: 0, from };
    for command in [lost, resume(None), resume(ruined), resume(Some(saved.clone()))] {
        council_state.execute(command, &mut Vec::new());
        let record = &council_state.records[&PART];
        assert_eq!((record.saved_digest(), record.rollback), (Some(saved.label.digest), 1));
    }
}

#[test]
fn no_number_of_restarts_leaves_a_rollback_without_an_epoch() {
    let snapshot = SnapshotId(7);
    let (mut council_state, saved) = with_snapshot(snapshot);
    for _ in 0..5000 {
        council_state.leap(u64::from(u32::MAX));
        let parts = vec![(PART, council_state.records[&PART].epoch)];
        council_state.execute(Command::Unassign { parts }, &mut Vec::new());
    }
    let epoch = council_state.highest_epoch();
    let to = crate::snapshots::Target::Checkpoint(saved);
    change(&mut council_state, Change::RollBack { number: 1, snapshot, part: PART, to });
    assert!(epoch >= 1 << 31 && (epoch + 1..u32::MAX / 4 * 3).contains(&council_state.highest_epoch()));
}
