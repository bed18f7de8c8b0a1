//! What a replica does when more voters may have forgotten than the quorum rule allows for.
//!
//! A quorum is *firm* if its sure voters meet every majority. Any other may consist of old disks alone, and the leader
//! that it elects may lack committed entries. Nothing in the log can show that. So such an election waits for a voter
//! that knows better, leaps over the terms that may have been used, and begins its term with
//! [`StateMachine::doubt`]. A replica that returns with the lost entries finds that it has diverged.

use raft::StateRole;

use super::RaftNode;
use crate::codec::encode;
use crate::consensus::message::MessageBody;
use crate::consensus::{LogId, RaftMessage, StateDigest, StateMachine};

/// A leap is at least the first, which is more terms than a forgotten while can have used. Up to the second is added
/// at random, so that two elections from the same old disks differ too.
const TERM_LEAP: (u64, u64) = (1 << 10, 1 << 19);
/// How long a quorum that isn't firm waits for the other voters: the longest round trip, and a tick.
const FIRM_AWAITED_TICKS: usize = 5;
/// For this long a candidate gives way to a voter that refuses it. Each of 13 voters has then campaigned once. It must
/// end, or one liar could keep a council from starting.
const DEFERENCE_TICKS: usize = 64;
/// A leader whose followers make a quorum, but for this long no firm one, steps down.
const INFIRM_TICKS_MAX: usize = 12;

#[derive(Default)]
pub struct Doubt {
    /// This replica has founded its council in this life, so there was nothing to forget.
    is_founder: bool,
    /// The organiser has said that this replica's disk is no old copy.
    is_confirmed: bool,
    /// The term to which this replica has leapt as a candidate.
    leapt_to: Option<u64>,
    /// For how many ticks it has had pre-votes that make a quorum, but no firm one.
    held_ticks: usize,
    /// The ticks since it first gave way to a voter that refused it, unless it has had a leader since.
    deferred_ticks: Option<usize>,
    /// On the leader: until this index is committed, a quorum needn't be firm to end probations.
    first_entry: u64,
    infirm_ticks: usize,
    has_diverged: bool,
}

impl<M: StateMachine> RaftNode<M> {
    pub fn note_founded(&mut self) {
        self.doubt.is_founder = true;
        self.note_newest_revision(0);
    }

    /// If a leader has shown a log that lacks an entry which this replica has as committed: this replica's state, for
    /// the others to judge.
    pub fn divergence(&self) -> Option<(LogId, StateDigest)> {
        let log = self.raw_node.store();
        let state = log.state.as_ref().filter(|_| self.doubt.has_diverged)?;
        Some((log.applied, blake3::hash(&encode(state)).into()))
    }

    /// Whether it began its present term without a firm quorum.
    pub fn has_leapt(&self) -> bool {
        self.doubt.leapt_to == Some(self.term())
    }

    /// Steps down, and goes on to a term that another leader is known to have had.
    pub fn note_term(&mut self, term: u64) {
        if term > self.term() {
            self.raw_node.raft.become_follower(term.min(self.term() + TERM_LEAP.1), raft::INVALID_ID);
            self.process_ready();
        }
    }

    /// Whether a leader's message contradicts what is committed here. Terms only rise along a log.
    pub(super) fn contradicts_commit(&mut self, message: &RaftMessage) -> bool {
        let log = &self.raw_node.raft.raft_log;
        let (index, term) = (log.committed, log.term(log.committed).unwrap_or(0));
        if !M::DOUBTS || message.term < self.term() || term == 0 {
            return false;
        }
        let clashes =
            |id: LogId| (id.index <= index && id.term > term) || (id.index >= index && id.term < term);
        self.doubt.has_diverged = match &message.body {
            MessageBody::AppendEntries { prev_log, entries, .. } => {
                let ids = entries.iter().zip(prev_log.index + 1..);
                clashes(*prev_log) || ids.map(|(entry, index)| LogId { index, term: entry.term }).any(clashes)
            }
            MessageBody::InstallSnapshot { at, .. } => clashes(*at),
            _ => return false,
        };
        self.doubt.has_diverged
    }

    /// Gives `raft-rs` the votes that were held back, if it may count them now.
    pub(super) fn release_votes(&mut self) {
        let (raft, own) = (&self.raw_node.raft, self.id());
        let pre_vote = raft.state == StateRole::PreCandidate;
        let campaign = (raft.term + u64::from(pre_vote), pre_vote);
        let Some((configuration, _)) =
            self.state().filter(|_| pre_vote || raft.state == StateRole::Candidate)
        else {
            return;
        };
        let Some(count) = self.tally.quorum(configuration, campaign) else { return };
        if M::DOUBTS && !count.is_firm && self.doubt.leapt_to != Some(campaign.0) {
            // Votes in a term that may have been used before are not counted. The next pre-vote leaps.
            if !pre_vote || !(count.is_complete || self.doubt.held_ticks >= FIRM_AWAITED_TICKS) {
                return;
            }
            if count.is_refused && *self.doubt.deferred_ticks.get_or_insert(0) < DEFERENCE_TICKS {
                return self.tally.clear();
            }
            self.leap();
        }
        let term = self.term() + u64::from(pre_vote);
        for replica in self.tally.take().into_iter().filter(|&replica| replica != own) {
            self.step(replica, term, MessageBody::grant(pre_vote, self.life));
        }
    }

    pub fn confirm_alone(&mut self) {
        self.doubt.is_confirmed = true;
    }

    /// The only voter needs no votes, so nothing would tell it that its disk is from before the council grew.
    pub fn may_campaign_alone(&self) -> bool {
        let Doubt { is_founder, is_confirmed, .. } = self.doubt;
        !M::DOUBTS || self.sure || is_founder || is_confirmed || self.leader_term.is_some()
    }

    /// One that has been confirmed may still have forgotten like any other.
    pub(super) fn campaign_alone(&mut self) {
        if !self.may_campaign_alone() {
            return;
        }
        if M::DOUBTS && !self.sure && !self.doubt.is_founder {
            self.leap();
        }
        self.raw_node.campaign().unwrap_or_default();
    }

    fn leap(&mut self) {
        self.raw_node.raft.term += TERM_LEAP.0 + self.draw() % TERM_LEAP.1;
        self.doubt.leapt_to = Some(self.term() + 1);
    }

    fn draw(&self) -> u64 {
        let hash = blake3::hash(&encode(&(self.life, self.term())));
        u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
    }

    /// Call it when this replica has just been elected, before it sets any barrier. Whoever becomes sure under it then
    /// has the command, so a later leader can't be without it.
    pub(super) fn declare_doubt(&mut self) {
        let has_leapt = self.has_leapt();
        if let Some(command) = has_leapt.then(|| self.replay()?.doubt(self.draw())).flatten() {
            self.raw_node.propose(encode(&[command].as_slice()), Vec::new()).unwrap_or_default();
        }
        let is_new = std::mem::take(&mut self.doubt.is_founder);
        self.doubt.first_entry =
            if has_leapt || is_new { self.raw_node.raft.raft_log.last_index() } else { 0 };
    }

    /// Otherwise a deposed leader could go on with followers that have all forgotten its successor.
    pub(super) fn needs_firm_quorum(&self) -> bool {
        let is_past = self.raw_node.raft.raft_log.committed >= self.doubt.first_entry;
        M::DOUBTS && (self.doubt.first_entry == 0 || (is_past && self.sure))
    }

    pub(super) fn tick_doubt(&mut self) {
        let raft = &self.raw_node.raft;
        let Some((configuration, _)) = self.state().filter(|_| M::DOUBTS) else { return };
        let is_held = self.tally.quorum(configuration, (raft.term + 1, true)).is_some();
        let is_infirm = self.leader_term.is_some() && self.probation.lacks_only_firmness(configuration);
        let doubt = &mut self.doubt;
        doubt.held_ticks = if is_held { doubt.held_ticks + 1 } else { 0 };
        doubt.infirm_ticks = if is_infirm { doubt.infirm_ticks + 1 } else { 0 };
        doubt.deferred_ticks =
            doubt.deferred_ticks.filter(|_| raft.leader_id == raft::INVALID_ID).map(|ticks| ticks + 1);
        if raft.state != StateRole::PreCandidate && is_held {
            self.tally.clear();
        }
        if self.doubt.infirm_ticks >= INFIRM_TICKS_MAX {
            self.raw_node.raft.become_follower(self.term(), raft::INVALID_ID);
        }
        self.release_votes();
        self.process_ready();
    }
}
