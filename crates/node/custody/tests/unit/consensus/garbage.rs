//! Messages and files that no honest voter would make.

use hivemesh_ids::PeerId;
use proptest::prelude::*;

use super::{CommandList, Council};
use crate::codec::encode;
use crate::consensus::log_file::AppliedState;
use crate::consensus::message::{CampaignType, Entry, LogId, MessageBody};
use crate::consensus::quorum::LogTrust;
use crate::consensus::{ConfChange, Configuration, PersistentState, RaftMessage, RaftNode};

fn number() -> impl Strategy<Value = u64> {
    prop_oneof![12 => 0..14u64, 1 => Just(u64::MAX), 1 => Just((1 << 60) - 1)]
}

fn conf_change() -> impl Strategy<Value = ConfChange> {
    let replicas = || prop::collection::vec(0..7u64, 0..4);
    let add_learners = prop::collection::vec((0..8u8).prop_map(|peer| PeerId([peer; 32])), 0..3);
    (add_learners, replicas(), replicas()).prop_map(|(add_learners, promote, remove)| ConfChange {
        add_learners,
        promote,
        remove,
    })
}

fn body() -> impl Strategy<Value = MessageBody> {
    let position = || (number(), number()).prop_map(|(index, term)| LogId { index, term });
    let noise = || prop::collection::vec(any::<u8>(), 0..8);
    let payload = prop_oneof![noise(), conf_change().prop_map(|conf_change| encode(&conf_change))];
    let entry = (number(), any::<bool>(), payload).prop_map(|(term, is_conf_change, payload)| Entry {
        term,
        is_conf_change,
        payload: payload.into(),
    });
    let state = prop_oneof![
        noise(),
        conf_change().prop_map(|conf_change| {
            let founded = Configuration::of_founder(PeerId([1; 32]));
            let configuration =
                founded.enter_joint(&conf_change).map_or(founded, |(configuration, _)| configuration);
            encode(&AppliedState { configuration, machine: <CommandList>::default() })
        })
    ];
    let campaign =
        prop_oneof![Just(CampaignType::PreVote), Just(CampaignType::Election), Just(CampaignType::Transfer)];
    prop_oneof![
        (position(), number(), prop::collection::vec(entry, 0..4))
            .prop_map(|(prev_log, commit, entries)| MessageBody::AppendEntries { prev_log, commit, entries }),
        number().prop_map(|index| MessageBody::AppendAccepted { index }),
        (number(), position()).prop_map(|(index, hint)| MessageBody::AppendRejected { index, hint }),
        (number(), prop::option::of(0..2u64))
            .prop_map(|(commit, trusted_life)| MessageBody::Heartbeat { commit, trusted_life }),
        Just(MessageBody::HeartbeatResponse),
        (campaign, position(), position())
            .prop_map(|(campaign, last_log, commit)| MessageBody::RequestVote { campaign, last_log, commit }),
        (any::<bool>(), any::<bool>(), position()).prop_map(|(pre_vote, granted, commit)| {
            MessageBody::RequestVoteResponse { pre_vote, granted, asked_by: 0, commit }
        }),
        (position(), state).prop_map(|(at, state)| MessageBody::InstallSnapshot { at, state: state.into() }),
        Just(MessageBody::TimeoutNow),
    ]
}

fn message() -> impl Strategy<Value = RaftMessage> {
    let log_trust = prop_oneof![Just(LogTrust::Sure), Just(LogTrust::Unsure)];
    (0..6u64, 1..3u64, 0..2u64, log_trust, prop_oneof![3 => 2..4u64, 1 => number()], body()).prop_map(
        |(from, to, life, log_trust, term, body)| RaftMessage {
            from,
            to,
            life,
            log_trust,
            admissions: Default::default(),
            term,
            body,
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, failure_persistence: None, ..ProptestConfig::default() })]

    /// A voter that lies can spoil its council's decisions, but must not crash its fellows.
    #[test]
    fn no_message_panics_a_leader_or_a_follower(messages in prop::collection::vec((message(), 0..24usize, any::<bool>()), 1..40)) {
        let mut council = Council::of(4, 0);
        for (message, ticks, sync) in messages {
            let raft = &mut council.voters[message.to as usize - 1].raft;
            raft.receive(message);
            (16..ticks).for_each(|_| (0..8).for_each(|_| raft.tick()));
            raft.propose(&[1]);
            raft.take_output();
            (0..usize::from(sync) * 4).for_each(|_| raft.on_persisted());
        }
    }

    #[test]
    fn a_damaged_file_reads_as_an_older_one_or_as_none(cut in 0..3000usize, flip in 0..3000usize, bit in 0..8u8) {
        let mut council = Council::of(4, 0);
        for command in 0..20 {
            council.voters[0].raft.propose(&[command]);
            council.calm(1);
        }
        let mut file = council.voters[1].file.clone();
        file.truncate(cut);
        if let Some(byte) = file.get_mut(flip) {
            *byte ^= 1 << bit;
        }
        if let Some(persistent_state) = PersistentState::<CommandList>::read(&file) {
            let raft = RaftNode::new(persistent_state, 1);
            prop_assert!(raft.state().is_none_or(|(_, commands_applied)| council.decided.starts_with(&commands_applied.0)));
        }
    }
}
