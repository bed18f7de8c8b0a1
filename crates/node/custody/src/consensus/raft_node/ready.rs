//! The `Ready` loop of `raft-rs`: what to write, what to send and when, and what to apply. Writes are asynchronous.

use raft::StateRole;
use raft::prelude::{Entry as RaftEntry, Message};

use super::RaftNode;
use crate::codec::decode;
use crate::consensus::message::{Entry, LogId, MessageBody};
use crate::consensus::probation::Probation;
use crate::consensus::{RaftMessage, StateMachine};

impl<M: StateMachine> RaftNode<M> {
    /// Handles every `Ready` that there is. Call it after anything that may have changed the `RawNode`.
    pub(in crate::consensus) fn process_ready(&mut self) {
        loop {
            self.track_role();
            self.review_probation();
            let applied = self.applied_index().min(self.raw_node.raft.raft_log.persisted);
            if applied > self.raw_node.raft.raft_log.applied {
                self.raw_node.advance_apply_to(applied);
                self.raw_node.mut_store().compact(applied);
            }
            if !self.raw_node.has_ready() {
                return;
            }
            self.handle_ready();
        }
    }

    fn track_role(&mut self) {
        let leads = (self.raw_node.raft.state == StateRole::Leader).then_some(self.raw_node.raft.term);
        if leads != self.leader_term {
            (self.leader_term, self.probation) = (leads, Probation::default());
            self.disk_lag = Default::default();
            if leads.is_some() {
                let first_of_term = self.raw_node.raft.raft_log.last_index();
                self.admissions_index = first_of_term;
                self.probation.on_response(self.id(), self.life, self.log_trust(), first_of_term);
            }
        }
    }

    fn handle_ready(&mut self) {
        let mut ready = self.raw_node.ready();
        let (number, must_sync) =
            (ready.number(), ready.must_sync() || self.raw_node.store().is_rewrite_due());
        let at_once = self.address(ready.take_messages());
        let mut once_persisted = self.address(ready.take_persisted_messages());
        self.output.messages.extend(at_once);
        // A heartbeat's response promises nothing, so it doesn't wait for the disk. Otherwise slow disks would make
        // the leader fail CheckQuorum.
        self.output
            .messages
            .extend(once_persisted.extract_if(.., |message| message.body == MessageBody::HeartbeatResponse));

        let log = self.raw_node.mut_store();
        if let Some(base) = decode(&ready.snapshot().data) {
            let metadata = ready.snapshot().get_metadata();
            log.restore(LogId { index: metadata.index, term: metadata.term }, base);
        }
        log.append(ready.entries());
        if let Some(hard_state) = ready.hs() {
            log.hard_state = hard_state.clone();
        }
        if must_sync {
            self.output.writes.push(log.write(ready.entries()));
        }
        let committed = ready.take_committed_entries();
        self.raw_node.advance_append_async(ready);

        match self.unpersisted.back_mut() {
            _ if must_sync => self.unpersisted.push_back((number, once_persisted)),
            Some((last, waiting)) => {
                *last = number;
                waiting.extend(once_persisted);
            }
            None => {
                self.raw_node.on_persist_ready(number);
                self.output.messages.extend(once_persisted);
            }
        }
        committed.iter().for_each(|entry| self.apply(entry));
    }

    fn apply(&mut self, entry: &RaftEntry) {
        let log = self.raw_node.mut_store();
        log.applied = LogId { index: entry.index, term: entry.term };
        let Some(state) = &mut log.state else { return };
        let change = state.apply(&Entry::from_raft(entry), &mut self.output.effects);

        if let Some(change) = change {
            self.raw_node.apply_conf_change(&change).expect("the configuration allows only what Raft does");
            // A voter that is being removed can win an election. `raft-rs` would let it go on leading, and then
            // panic.
            if self.leader_term.is_some() && self.peer(self.id()).is_none() {
                self.raw_node.raft.become_follower(self.raw_node.raft.term, raft::INVALID_ID);
            }
        }
    }

    fn address(&self, messages: Vec<Message>) -> Vec<RaftMessage> {
        let address = |message: Message| {
            let (to, term) = (message.to, message.term);
            let mut body = MessageBody::from_raft(message)?;
            match &mut body {
                MessageBody::Heartbeat { trusted_life, .. } => {
                    *trusted_life = self.probation.trusted_life(to)
                }
                MessageBody::RequestVoteResponse { asked_by, .. } => *asked_by = self.last_sender_life,
                _ => {}
            }
            let must_tell =
                self.leader_term.is_some() && !self.probation.is_sure_of(to, self.admissions_index);
            Some(RaftMessage {
                from: self.id(),
                to,
                life: self.life,
                log_trust: self.log_trust(),
                admissions: if must_tell {
                    self.admissions.clone()
                } else {
                    self.admissions.abridged_for(to)
                },
                term,
                body,
            })
        };
        messages.into_iter().filter_map(address).collect()
    }
}
