//! What a voter with a changed binary can make Raft say. Only the lab and the simulator are built with it.

use raft::prelude::{Message, MessageType};

use super::log_file::{AppliedState, Base};
use super::message::{LogId, MessageBody};
use super::{ConfChange, Configuration, LogTrust, RaftMessage, RaftNode, ReplicaId, StateMachine};
use crate::codec::encode;

impl<M: StateMachine> RaftNode<M> {
    /// Campaigns as if the leader had sent TimeoutNow. Other voters can't check that, so they vote although they have
    /// a leader.
    pub fn usurp(&mut self) {
        let (to, term) = (self.id(), self.term());
        let message = Message { msg_type: MessageType::MsgTimeoutNow, to, term, ..Message::default() };
        self.raw_node.step(message).unwrap_or_default();
        self.process_ready();
    }

    /// An answer that bears a later term, which makes the leader step down.
    pub fn unseat_leader(&self) -> Option<RaftMessage> {
        let (from, to, term) = (self.id(), self.raw_node.raft.leader_id, self.term() + 1);
        let body = MessageBody::HeartbeatResponse;
        (![raft::INVALID_ID, from].contains(&to)).then_some(RaftMessage {
            from,
            to,
            life: 0,
            log_trust: LogTrust::Sure,
            admissions: Default::default(),
            term,
            body,
        })
    }

    /// Proposes a change of configuration without asking whether it is allowed.
    pub fn depose_all_others(&mut self) {
        let voters = self.state().into_iter().flat_map(|(configuration, _)| configuration.voters());
        let remove = voters.map(|(replica, _)| replica).filter(|&replica| replica != self.id()).collect();
        self.propose_conf_change(&ConfChange { remove, ..ConfChange::default() });
    }

    /// A Raft snapshot of any state at all, with an index far ahead of the log.
    pub fn false_snapshot(
        &self,
        to: ReplicaId,
        term: u64,
        configuration: Configuration,
        machine: M,
    ) -> RaftMessage {
        let at = LogId { index: self.applied_index() + 1000, term };
        let basis = self.base().map(|(_, base)| base.basis.clone()).unwrap_or_default();
        let base = Base { state: AppliedState { configuration, machine }, basis };
        let body = MessageBody::InstallSnapshot { at, state: encode(&base).into() };
        RaftMessage {
            from: self.id(),
            to,
            life: 0,
            log_trust: LogTrust::Sure,
            admissions: Default::default(),
            term,
            body,
        }
    }
}
