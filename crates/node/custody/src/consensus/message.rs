//! Raft's messages as they are sent.
//!
//! They mirror those of `raft-rs`, which are never sent: its protobuf decoder can be made to crash, and its messages
//! can express things that no voter should say, such as a local tick. Ours add the sender's life and [`LogTrust`].

use bytes::Bytes;
use raft::prelude::{Entry as RaftEntry, EntryType, Message, MessageType, Snapshot};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::log_file::Base;
use super::quorum::LogTrust;
use super::{Admissions, ReplicaId, StateMachine};
use crate::codec::decode;

/// The bound on terms and indexes. It is far more than a council will reach, and far from overflow.
const NUMBER_MAX: u64 = 1 << 60;
/// How `raft-rs` marks a RequestVote that follows a leadership transfer.
const TRANSFER: &[u8] = b"CampaignTransfer";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RaftMessage {
    pub from: ReplicaId,
    pub to: ReplicaId,
    /// The sender's incarnation number. It is drawn anew each time that its replica is loaded from disk.
    pub(super) life: u64,
    pub log_trust: LogTrust,
    pub(super) admissions: Admissions,
    pub(super) term: u64,
    pub(super) body: MessageBody,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MessageBody {
    AppendEntries {
        prev_log: LogId,
        commit: u64,
        entries: Vec<Entry>,
    },
    AppendAccepted {
        index: u64,
    },
    AppendRejected {
        index: u64,
        hint: LogId,
    },
    /// `trusted_life` tells the receiver that the probation of that life of it is over.
    Heartbeat {
        commit: u64,
        trusted_life: Option<u64>,
    },
    HeartbeatResponse,
    RequestVote {
        campaign: CampaignType,
        last_log: LogId,
        commit: LogId,
    },
    /// `asked_by` is the life of the candidate that asked. After a restart with a stale disk, it may campaign in the
    /// same term with a shorter log, and must not count this vote.
    RequestVoteResponse {
        pre_vote: bool,
        granted: bool,
        asked_by: u64,
        commit: LogId,
    },
    InstallSnapshot {
        at: LogId,
        state: Bytes,
    },
    TimeoutNow,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CampaignType {
    /// It asks whether the candidate could win, and changes nobody's term or vote.
    PreVote,
    Election,
    Transfer,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogId {
    pub index: u64,
    pub term: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub term: u64,
    pub is_conf_change: bool,
    /// A batch of commands, or a `ConfChange`. It is empty in a new leader's no-op, and in the entry that leaves a
    /// joint configuration.
    pub payload: Bytes,
}

/// The hash of a configuration and a state machine, as they are encoded.
pub type StateDigest = [u8; 32];

impl LogId {
    fn is_bounded(self) -> bool {
        self.index < NUMBER_MAX && self.term < NUMBER_MAX
    }

    /// Whether an entry could have this id. `raft-rs` would take term 0 to match any index that it doesn't have.
    pub fn is_real(self) -> bool {
        self.is_bounded() && self.index > 0 && self.term > 0
    }
}

impl Entry {
    /// We keep the payload in the entry's `context`, because the library would parse the `data` of a configuration
    /// change.
    pub fn from_raft(entry: &RaftEntry) -> Self {
        let is_conf_change = entry.entry_type != EntryType::EntryNormal;
        Self { term: entry.term, is_conf_change, payload: entry.context.clone() }
    }

    pub fn commands<C: DeserializeOwned>(&self) -> Vec<C> {
        decode(&self.payload).unwrap_or_default()
    }

    pub fn into_raft(self, index: u64) -> RaftEntry {
        let entry_type =
            if self.is_conf_change { EntryType::EntryConfChangeV2 } else { EntryType::EntryNormal };
        RaftEntry { entry_type, term: self.term, index, context: self.payload, ..RaftEntry::default() }
    }
}

impl RaftMessage {
    pub fn is_snapshot(&self) -> bool {
        matches!(self.body, MessageBody::InstallSnapshot { .. })
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    /// Whether only a leader sends such a message.
    pub fn is_from_leader(&self) -> bool {
        matches!(
            self.body,
            MessageBody::AppendEntries { .. }
                | MessageBody::Heartbeat { .. }
                | MessageBody::InstallSnapshot { .. }
                | MessageBody::TimeoutNow
        )
    }

    pub fn is_request_vote(&self) -> bool {
        matches!(self.body, MessageBody::RequestVote { .. })
    }

    /// Whether it grants a real vote, as opposed to a pre-vote.
    pub fn is_vote(&self) -> bool {
        matches!(self.body, MessageBody::RequestVoteResponse { pre_vote: false, granted: true, .. })
    }

    /// What an InstallSnapshot has, if that can be read.
    pub fn snapshot<M: StateMachine>(&self) -> Option<(LogId, Base<M>)> {
        let MessageBody::InstallSnapshot { at, state } = &self.body else { return None };
        Some((*at, decode(state)?))
    }

    /// The commands in its entries.
    pub fn commands<C: DeserializeOwned>(&self) -> Vec<C> {
        let MessageBody::AppendEntries { entries, .. } = &self.body else { return Vec::new() };
        entries.iter().filter(|entry| !entry.is_conf_change).flat_map(Entry::commands).collect()
    }

    pub(super) fn is_sound(&self) -> bool {
        let in_term = |term| (1..=self.term).contains(&term);
        (1..NUMBER_MAX).contains(&self.term)
            && self.from != 0
            && self.from != self.to
            && match &self.body {
                MessageBody::AppendEntries { prev_log, entries, .. } => {
                    prev_log.is_real() && entries.iter().all(|entry| in_term(entry.term))
                }
                MessageBody::AppendRejected { index, hint } => *index < NUMBER_MAX && hint.is_bounded(),
                MessageBody::InstallSnapshot { at, .. } => at.is_real() && in_term(at.term),
                _ => true,
            }
    }
}

impl MessageBody {
    pub fn grant(pre_vote: bool, asked_by: u64) -> Self {
        Self::RequestVoteResponse { pre_vote, granted: true, asked_by, commit: LogId::default() }
    }

    pub fn from_raft(mut message: Message) -> Option<Self> {
        let position = LogId { index: message.index, term: message.log_term };
        let commit = LogId { index: message.commit, term: message.commit_term };
        let request_vote = |campaign| Self::RequestVote { campaign, last_log: position, commit };
        let vote =
            |pre_vote| Self::RequestVoteResponse { pre_vote, granted: !message.reject, asked_by: 0, commit };
        Some(match message.msg_type {
            MessageType::MsgAppend => {
                let entries = message.entries.iter().map(Entry::from_raft).collect();
                Self::AppendEntries { prev_log: position, commit: commit.index, entries }
            }
            MessageType::MsgAppendResponse if message.reject => Self::AppendRejected {
                index: message.index,
                hint: LogId { index: message.reject_hint, ..position },
            },
            MessageType::MsgAppendResponse => Self::AppendAccepted { index: message.index },
            MessageType::MsgHeartbeat => Self::Heartbeat { commit: commit.index, trusted_life: None },
            MessageType::MsgHeartbeatResponse => Self::HeartbeatResponse,
            MessageType::MsgRequestPreVote => request_vote(CampaignType::PreVote),
            MessageType::MsgRequestVote if message.context == TRANSFER => {
                request_vote(CampaignType::Transfer)
            }
            MessageType::MsgRequestVote => request_vote(CampaignType::Election),
            MessageType::MsgRequestPreVoteResponse => vote(true),
            MessageType::MsgRequestVoteResponse => vote(false),
            MessageType::MsgSnapshot => {
                let snapshot = message.take_snapshot();
                let at = LogId { index: snapshot.get_metadata().index, term: snapshot.get_metadata().term };
                Self::InstallSnapshot { at, state: snapshot.data }
            }
            MessageType::MsgTimeoutNow => Self::TimeoutNow,
            _ => return None,
        })
    }

    /// The caller must fill in a Raft snapshot's configuration, from its state.
    pub fn into_raft(self, from: ReplicaId, to: ReplicaId, term: u64) -> Message {
        let of = |msg_type| Message { msg_type, from, to, term, ..Message::default() };
        match self {
            Self::AppendEntries { prev_log, commit, entries } => Message {
                index: prev_log.index,
                log_term: prev_log.term,
                commit,
                entries: entries
                    .into_iter()
                    .zip(prev_log.index + 1..)
                    .map(|(e, index)| e.into_raft(index))
                    .collect(),
                ..of(MessageType::MsgAppend)
            },
            Self::AppendAccepted { index } => Message { index, ..of(MessageType::MsgAppendResponse) },
            Self::AppendRejected { index, hint } => Message {
                index,
                reject: true,
                reject_hint: hint.index,
                log_term: hint.term,
                ..of(MessageType::MsgAppendResponse)
            },
            Self::Heartbeat { commit, .. } => Message { commit, ..of(MessageType::MsgHeartbeat) },
            Self::HeartbeatResponse => of(MessageType::MsgHeartbeatResponse),
            Self::RequestVote { campaign, last_log, commit } => Message {
                index: last_log.index,
                log_term: last_log.term,
                commit: commit.index,
                commit_term: commit.term,
                context: if campaign == CampaignType::Transfer { TRANSFER.into() } else { Bytes::new() },
                ..of(if campaign == CampaignType::PreVote {
                    MessageType::MsgRequestPreVote
                } else {
                    MessageType::MsgRequestVote
                })
            },
            Self::RequestVoteResponse { pre_vote, granted, commit, .. } => Message {
                reject: !granted,
                commit: commit.index,
                commit_term: commit.term,
                ..of(if pre_vote {
                    MessageType::MsgRequestPreVoteResponse
                } else {
                    MessageType::MsgRequestVoteResponse
                })
            },
            Self::InstallSnapshot { at, state } => {
                let mut message = of(MessageType::MsgSnapshot);
                message.set_snapshot(snapshot(at, state));
                message
            }
            Self::TimeoutNow => of(MessageType::MsgTimeoutNow),
        }
    }
}

pub fn snapshot(at: LogId, state: Bytes) -> Snapshot {
    let mut snapshot = Snapshot { data: state, ..Snapshot::default() };
    snapshot.mut_metadata().index = at.index;
    snapshot.mut_metadata().term = at.term;
    snapshot
}
