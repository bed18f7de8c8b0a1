//! Filters the messages that `raft-rs` is given, so that it counts only votes and acknowledgements that are safe to
//! count.

use raft::{ProgressState, StateRole};

use super::RaftNode;
use crate::codec::decode;
use crate::consensus::log_file::{AppliedState, Base};
use crate::consensus::message::{CampaignType, MessageBody};
use crate::consensus::quorum::LogTrust;
use crate::consensus::{Admissions, RaftMessage, ReplicaId, StateMachine, era_of};

/// A replica whose disk is this many writes behind drops messages.
const WRITES_PENDING_MAX: usize = 256;
/// One message raises a replica's term by no more than this, so that a liar can't use up the terms.
const TERM_LEAP_MAX: u64 = 1 << 20;
/// A follower takes no more entries while so many are not confirmed, so that a liar can't fill its memory.
const UNCONFIRMED_HELD_MAX: u64 = 4096;

impl<M: StateMachine> RaftNode<M> {
    /// The caller must have checked that the sender runs the replica `message.from`.
    pub fn receive(&mut self, message: RaftMessage) {
        let is_backlogged = self.unpersisted.len() >= WRITES_PENDING_MAX
            || self.unpersisted.back().is_some_and(|(_, waiting)| waiting.len() >= WRITES_PENDING_MAX);
        if message.to == self.id()
            && message.is_sound()
            && !is_backlogged
            && era_of(message.term) == era_of(self.id())
        {
            self.turnout.hear(message.from);
            self.last_sender_life = message.life;
            self.filter_and_step(message);
            self.process_ready();
        }
    }

    fn filter_and_step(&mut self, message: RaftMessage) {
        let is_from_leader = message.is_from_leader();
        let RaftMessage { from, life, log_trust, admissions, term, body, .. } = message;
        if is_from_leader && (self.term()..=self.term() + TERM_LEAP_MAX).contains(&term) {
            self.learn_admissions(&admissions, term);
        }
        let (claimed, log_trust) = (log_trust, self.admissions.trust(from, &admissions, log_trust));
        let raft = &self.raw_node.raft;
        match body {
            _ if self.state().is_some() && term.saturating_sub(raft.term) > TERM_LEAP_MAX => {
                let term = raft.term + TERM_LEAP_MAX;
                self.raw_node.raft.become_follower(term, raft::INVALID_ID);
            }
            MessageBody::AppendEntries { .. } if self.unconfirmed_entries() >= UNCONFIRMED_HELD_MAX => {}
            MessageBody::AppendAccepted { .. }
            | MessageBody::AppendRejected { .. }
            | MessageBody::HeartbeatResponse
                if self.leader_term == Some(term) =>
            {
                if log_trust == claimed {
                    self.on_follower_response(from, life, log_trust, body);
                } else {
                    // It has been replaced. It is sent the admissions again, and then answers as a new life.
                    self.probation.doubt(from);
                }
            }
            MessageBody::RequestVoteResponse { granted: true, asked_by, .. } if asked_by != self.life => {}
            MessageBody::RequestVoteResponse { pre_vote, granted: true, .. } => {
                self.count_vote((from, log_trust), term, pre_vote)
            }
            // Raft would grant the same vote again. But a candidate that has forgotten its term could then win it
            // twice, with different logs.
            MessageBody::RequestVote { campaign, .. }
                if campaign != CampaignType::PreVote && term == raft.term && raft.vote == from => {}
            // `raft-rs` may campaign only when all of its log is on disk.
            MessageBody::TimeoutNow if !self.sure || !self.unpersisted.is_empty() => {}
            MessageBody::Heartbeat { commit, trusted_life } => {
                if !self.sure && term >= raft.term && trusted_life == Some(self.life) {
                    self.admissions.end_own(raft.id, &admissions);
                    self.sure = !self.admissions.has_replaced(raft.id, &self.admissions);
                }
                // Until this replica is sure, the leader's commit index may rest on what an earlier life
                // acknowledged, so it is ignored.
                let commit = if self.sure { commit.min(raft.raft_log.last_index()) } else { 0 };
                self.step(from, term, MessageBody::Heartbeat { commit, trusted_life });
            }
            MessageBody::InstallSnapshot { ref state, .. } => {
                if let Some(Base { state, .. }) =
                    decode::<Base<M>>(state).filter(|base| base.state.configuration.is_sound())
                {
                    let mut message = body.into_raft(from, self.id(), term);
                    message.mut_snapshot().mut_metadata().set_conf_state(state.configuration.to_raft());
                    self.raw_node.step(message).unwrap_or_default();
                }
            }
            body => self.step(from, term, body),
        }
    }

    /// A life that learns that it has been replaced goes on as a new one, so that no word meant for the old can make it sure.
    fn learn_admissions(&mut self, told: &Admissions, term: u64) {
        self.admissions.learn(told, term);
        self.admissions
            .forget_removed(self.raw_node.store().state.as_ref().map(|state| &state.configuration));
        if self.sure && self.admissions.has_replaced(self.id(), &self.admissions) {
            (self.sure, self.life) = (false, self.life.wrapping_add(1));
        }
    }

    /// `raft-rs` returns an error only for responses from replicas that it doesn't know, and those can be dropped.
    pub(super) fn step(&mut self, from: ReplicaId, term: u64, body: MessageBody) {
        self.raw_node.step(body.into_raft(from, self.id(), term)).unwrap_or_default();
    }

    fn count_vote(&mut self, voter: (ReplicaId, LogTrust), term: u64, pre_vote: bool) {
        let raft = &self.raw_node.raft;
        let expected = if pre_vote {
            (StateRole::PreCandidate, raft.term + 1)
        } else {
            (StateRole::Candidate, raft.term)
        };
        let candidate = (self.id(), self.log_trust());
        let Some(AppliedState { configuration, .. }) = &self.raw_node.store().state else { return };
        if (raft.state, term) != expected || configuration.peer(voter.0).is_none() {
            return;
        }
        self.tally.grant((term, pre_vote), [voter, candidate]);
        if self.tally.is_quorum(configuration) {
            let own = self.id();
            for replica in self.tally.take().into_iter().filter(|&replica| replica != own) {
                self.step(replica, term, MessageBody::grant(pre_vote, self.life));
            }
        }
    }

    fn on_follower_response(
        &mut self,
        replica: ReplicaId,
        life: u64,
        log_trust: LogTrust,
        body: MessageBody,
    ) {
        let (term, last_index) = (self.raw_node.raft.term, self.raw_node.raft.raft_log.last_index());
        let Some(progress) = self.raw_node.raft.mut_prs().get_mut(replica) else { return };
        if log_trust == LogTrust::Unsure && !self.probation.has_met(replica, life) {
            self.admissions.begin(replica, term);
            self.admissions_index = last_index + 1;
        }
        if self.probation.on_response(replica, life, log_trust, last_index + 1) {
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = last_index + 1;
        }
        let MessageBody::AppendAccepted { index } = body else { return self.step(replica, term, body) };
        if index > last_index {
            return;
        }
        self.probation.acknowledge(replica, index);
        if self.probation.trusted_life(replica).is_some() {
            return self.step(replica, term, body);
        }
        // The replica is on probation, so its matchIndex must not move. We move its nextIndex by hand, so that
        // replication goes on.
        progress.recent_active = true;
        if progress.state == ProgressState::Snapshot && index >= progress.pending_snapshot {
            progress.become_probe();
        }
        progress.next_idx = progress.next_idx.max(index + 1);
        progress.resume();
        if progress.next_idx <= last_index {
            self.raw_node.raft.send_append(replica);
        }
    }

    /// Ends probations, and gives `raft-rs` the acknowledgements that were held back.
    pub(super) fn review_probation(&mut self) {
        let (Some(term), Some(AppliedState { configuration, .. })) =
            (self.leader_term, &self.raw_node.store().state)
        else {
            return;
        };
        let own = self.id();
        self.admissions.forget_removed(Some(configuration));
        self.probation.acknowledge(own, self.raw_node.raft.raft_log.persisted);
        if !self.probation.review(configuration) {
            return;
        }

        for (replica, index) in self.probation.trusted() {
            if replica != own {
                self.step(replica, term, MessageBody::AppendAccepted { index });
            }
        }
        // Heartbeats tell the replicas that their probation is over.
        self.raw_node.ping();
    }
}
