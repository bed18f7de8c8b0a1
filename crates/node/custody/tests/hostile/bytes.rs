//! Every decoder of network and disk bytes, on noise and on damaged real values.

use bytes::Bytes;
use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_net::{Identity, Rpc};
use hivemesh_trust::{FoundingKey, LeaderCertificate, OwnershipCertificate, TrustStore};
use proptest::prelude::*;

use crate::PartState;
use crate::checkpoint::Checkpoint;
use crate::checkpoint_store::Bundle;
use crate::codec::{decode, encode};
use crate::consensus::{PersistentState, RaftNode};
use crate::state_machine::{Command, CouncilState, Owner};
use crate::wire::*;

fn decode_call<R: Rpc>(bytes: &[u8]) {
    drop((decode::<R>(bytes), decode::<R::Reply>(bytes)));
}

/// Mostly small numbers, since lengths and tags must be small for decoding to get far.
fn noise() -> impl Strategy<Value = Vec<u8>> {
    prop::collection::vec(prop_oneof![4 => 0..4u8, 1 => any::<u8>()], 0..400)
}

fn damage() -> impl Strategy<Value = Vec<(prop::sample::Index, u8)>> {
    prop::collection::vec((any::<prop::sample::Index>(), 1..=u8::MAX), 1..4)
}

fn damaged(mut bytes: Vec<u8>, damage: &[(prop::sample::Index, u8)]) -> Vec<u8> {
    damage.iter().for_each(|(place, bits)| *place.get_mut(&mut bytes) ^= bits);
    bytes
}

fn checkpoint(part: u32) -> Checkpoint {
    let version = Version { generation: 0, epoch: 1, step: 7 };
    Checkpoint::new(
        PartId(part),
        PartState { version, weights: Default::default(), bytes: vec![part as u8; 40].into() },
        0,
    )
}

fn bundle_file() -> Bytes {
    Bundle { sender: PeerId([1; 32]), copies: Vec::new(), vouchers: Vec::new() }.to_file()
}

/// Noise must get past a file's first line to reach its decoder.
fn behind_header(file: Bytes, noise: &[u8]) -> Vec<u8> {
    [file.split_inclusive(|&byte| byte == b'\n').next().unwrap(), noise].concat()
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn noise_panics_no_decoder(bytes in noise()) {
        let calls = [
            decode_call::<RaftCall>, decode_call::<FindLeader>, decode_call::<Poll>, decode_call::<Commit>,
            decode_call::<Audit>, decode_call::<Search>, decode_call::<Survey>, decode_call::<StoreCopies>,
            decode_call::<FetchCheckpoint>, decode_call::<CreateReplica>, decode_call::<Cosign>, decode_call::<Witness>, decode_call::<Certify>,
            decode_call::<Countersign>, decode_call::<Confirm>, decode_call::<AskSaveStatus>, decode_call::<CheckReplica>,
            decode_call::<CheckSaves>, decode_call::<AskStance>, decode_call::<FetchState>, decode_call::<Promise>, decode_call::<BeginEra>,
        ];
        calls.iter().for_each(|decode| decode(&bytes));
        let organiser = PeerId([1; 32]);
        prop_assert!(decode::<LeaderCertificate>(&bytes).and_then(|leader_certificate| leader_certificate.check(&mut TrustStore::new(organiser))).is_none());
        prop_assert!(!decode::<OwnershipCertificate>(&bytes).is_some_and(|ownership_certificate| ownership_certificate.grants(&mut TrustStore::new(organiser), PartId(0), organiser, Version::default())));
        prop_assert!(PersistentState::<CouncilState>::read(&behind_header(PersistentState::<CouncilState>::blank(0, 1).to_file(), &bytes)).map(|persistent_state| RaftNode::new(persistent_state, 0)).is_none());
        prop_assert!(Bundle::read(&behind_header(bundle_file(), &bytes)).0.is_none_or(|bundle| bundle.copies.is_empty()));
    }

    #[test]
    fn a_damaged_bundle_yields_only_checkpoints_that_were_in_it(damage in damage()) {
        let originals = [checkpoint(1), checkpoint(2)];
        let copies = originals.iter().map(|checkpoint| PartCopy { checkpoint: checkpoint.clone(), serial: 1, last_save: None, since: Default::default() });
        let file = damaged(Bundle { sender: PeerId([1; 32]), copies: copies.collect(), vouchers: Vec::new() }.to_file().into(), &damage);
        for copy in Bundle::read(&file).0.into_iter().flat_map(|bundle| bundle.copies) {
            prop_assert!(originals.contains(&copy.checkpoint));
        }
    }

    #[test]
    fn no_damaged_command_saves_on_fewer_than_three_peers(damage in damage()) {
        let by = Owner { peer: PeerId([1; 32]), life: 1 };
        let holders = [1, 2, 3].map(|peer| PeerId([peer; 32])).to_vec();
        let saves = vec![Save { part: PartId(1), serial: 1, label: checkpoint(1).label, held_by: vec![0, 1, 2], origin: None }];
        let commands = vec![Command::Assign { by: by.peer, to: by, parts: vec![(PartId(1), 0)] }, Command::Save { by, batch: SaveBatch { holders, saves } }];
        let mut council_state = CouncilState::new(FoundingKey::founding(&Identity::from_seed([1; 32])).found(0, 1, by.peer), 0, (0..3).map(PartId));
        for command in decode::<Vec<Command>>(&damaged(encode(&commands), &damage)).unwrap_or_default() {
            council_state.execute(command, &mut Vec::new());
        }
        for saved in council_state.records.values().filter_map(|record| record.saved.as_ref()) {
            prop_assert!(saved.holders.len() == 3 && saved.holders.is_sorted_by(|a, b| a < b));
        }
    }
}
