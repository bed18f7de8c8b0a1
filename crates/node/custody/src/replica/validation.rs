//! Checks each message from another replica. Raft believes whatever it is told, so nothing reaches it before its
//! sender, its credential and the signatures in its entries have been verified.

mod own_saves;
mod unsaved;

use std::collections::BTreeSet;
use std::sync::Arc;

use hivemesh_ids::PeerId;
use hivemesh_trust::{Chain, Endorsement, LeaderCertificate, Statement};
use hivemesh_world::{Offence, Suspicion};

use super::{Replica, ReplicaState};
use crate::consensus::{RaftMessage, ReplicaId};
use crate::directory::calendar::has_come;
use crate::limits::REPLICAS_MAX;
use crate::state_machine::SignedCommand;
use crate::wire::{Credential, RaftCall, RaftCallReply};
use crate::{Retention, SnapshotOrders};
pub use own_saves::OwnSaves;

/// The signed votes that a replica has collected as the candidate or the leader of one term.
#[derive(Default)]
pub struct Candidacy {
    term: u64,
    /// Its own comes first, and then one from each replica that has voted for it or follows it.
    votes: Vec<Endorsement>,
    pub leader_certificate: Option<LeaderCertificate>,
    /// The replicas that have accepted the leader certificate, and needn't be shown it again.
    followers: BTreeSet<ReplicaId>,
}

impl Replica {
    /// Checks a message, and gives it to Raft if it passes.
    pub async fn receive(
        self: &Arc<Self>,
        from: PeerId,
        request: RaftCall,
        rules: (&Retention, SnapshotOrders),
    ) -> RaftCallReply {
        let RaftCall { credential, message, .. } = request;
        let has_certificate = matches!(credential, Some(Credential::LeaderCertificate(_)));
        let (blank, is_authorized, follows) = {
            let state = &mut *self.state.lock();
            let is_authorized = self.is_authorized(state, from, &message, credential);
            if is_authorized && message.is_from_leader() && message.term() >= state.raft.term() {
                state.suspects.hear_leader(from, self.world().now());
            }
            (
                state.raft.state().is_none(),
                is_authorized,
                is_authorized && state.leader == Some((message.term(), from)),
            )
        };
        if follows && !std::mem::replace(&mut self.state.lock().last_saves.has_begun_to_inherit, true) {
            self.world().spawn(self.clone().inherit_unsaved());
        }
        let leads = Statement::Leads { term: message.term(), leader: from };
        let vote = (follows && has_certificate).then(|| self.endorse(leads));
        if is_authorized
            && self.verify_entries(from, &message, rules).await
            && self.verify_snapshot(from, &message)
        {
            self.with(|state| {
                if state.raft.peer(message.from).is_none() {
                    state.unknown_sender = Some((message.from, from));
                }
                state.receive(message, self.world().now());
            });
        }
        RaftCallReply { blank, follows, vote }
    }

    fn is_authorized(
        &self,
        state: &mut ReplicaState,
        from: PeerId,
        message: &RaftMessage,
        credential: Option<Credential>,
    ) -> bool {
        let (term, known_peer) = (message.term(), state.raft.peer(message.from));
        if self.has_stopped()
            || state.liars.contains(&from)
            || known_peer.is_some_and(|known_peer| known_peer != from)
        {
            return false;
        }
        if state.suspects.bars(from, self.world().now())
            && (message.is_from_leader() || message.is_request_vote())
        {
            return false;
        }
        if message.is_request_vote() && state.suspects.refuses_vote(from, self.world().now()) {
            return false;
        }
        let is_signer = || self.directory.is_signer(self.council, from);
        match credential {
            Some(Credential::LeaderCertificate(leader_certificate)) if message.is_from_leader() => {
                let is_its =
                    (leader_certificate.council(), leader_certificate.rank(), leader_certificate.leader)
                        == (self.council, (self.generation, term), from);
                let is_later = state.leader.is_none_or(|(known, _)| known < term);
                if is_its && is_later && self.directory.is_genuine(leader_certificate) && is_signer() {
                    let former = state.leader.replace((term, from));
                    former
                        .into_iter()
                        .for_each(|(_, peer)| state.former_leaders.note(peer, self.world().now()));
                }
                self.is_authorized(state, from, message, None)
            }
            // A leader of an earlier term needs no certificate. Raft takes nothing from it, and tells it that it is
            // deposed.
            _ if message.is_from_leader() => {
                (state.leader == Some((term, from)) && is_signer())
                    || (known_peer.is_some() && term < state.raft.term())
            }
            Some(Credential::Vote(vote)) if message.is_vote() => {
                known_peer.is_some() && vote.signer == from && self.add_vote(state, term, vote)
            }
            // A candidate that this replica's configuration lacks may have been added since. Its chain shows whether
            // it has.
            Some(Credential::Chain(chain)) if message.is_request_vote() && known_peer.is_none() => {
                let is_ours =
                    (chain.scope.council, chain.scope.generation) == (self.council, self.generation);
                state.raft.state().is_some() && is_ours && self.directory.learn_chain(&chain) && is_signer()
            }
            _ => known_peer.is_some() && !message.is_vote(),
        }
    }

    /// Whether every command in `message` is genuine. A forged one marks the leader as a liar. One that needs an
    /// order which this node lacks, whose date has not come or that nobody vouches for, is only dropped, and Raft sends it again.
    async fn verify_entries(
        &self,
        leader: PeerId,
        message: &RaftMessage,
        (retention, orders): (&Retention, SnapshotOrders),
    ) -> bool {
        let commands: Vec<SignedCommand> = message.commands();
        if let Some(forged) = commands.iter().find(|signed| !signed.is_genuine(self.scope)) {
            let what = forged.command.name();
            self.reject_liar(
                leader,
                format!("as leader in term {}, it sent a log entry with a forged {what}", message.term()),
            );
            return false;
        }
        // A leader accepts orders only from the organiser's present key, but the log may hold some from a key that
        // has been replaced.
        let is_ordered = |signed: &SignedCommand| {
            self.directory.organiser.all().any(|key| signed.command.is_ordered(self.scope, key, orders))
        };
        let due_s =
            commands.iter().try_fold(0, |latest, signed| Some(signed.command.due_s(retention)?.max(latest)));
        match due_s.filter(|_| commands.iter().all(is_ordered)) {
            Some(due_s) => {
                has_come(&self.directory, due_s).await
                    && self.are_own_saves_vouched_for(leader, &commands).await
            }
            None => false,
        }
    }

    /// Ignores a replica that has lied to this one from now on, and accuses it. If it leads, the council soon elects
    /// another.
    pub(super) fn reject_liar(&self, liar: PeerId, evidence: String) {
        let liars = &mut self.state.lock().liars;
        if liars.len() < REPLICAS_MAX && liars.insert(liar) {
            tracing::warn!(council = self.council, %liar, evidence, "a voter has lied");
            let evidence = format!("in council {}, {evidence}", self.council);
            let offence = Offence::FalseVote;
            self.world().suspect(Suspicion { suspect: liar, offence, part: None, evidence });
        }
    }

    /// The credential that must go with `message`.
    pub(super) fn credential(
        &self,
        state: &ReplicaState,
        message: &RaftMessage,
        to: PeerId,
    ) -> Option<Credential> {
        let Candidacy { leader_certificate, followers, .. } = &state.candidacy;
        if message.is_vote() {
            Some(Credential::Vote(self.endorse(Statement::Leads { term: message.term(), leader: to })))
        } else if message.is_request_vote() {
            Some(Credential::Chain(state.raft.state()?.1.authority.chain.clone()))
        } else if message.is_from_leader() && !followers.contains(&message.to) {
            leader_certificate.clone().map(Credential::LeaderCertificate)
        } else {
            None
        }
    }

    pub(super) fn take_reply(
        &self,
        state: &mut ReplicaState,
        from: PeerId,
        sent: &RaftMessage,
        heard: &RaftCallReply,
    ) {
        if !sent.is_from_leader() || state.raft.term_elected() != Some(sent.term()) {
            return;
        }
        if let Some(vote) = heard.vote.filter(|vote| vote.signer == from) {
            self.add_vote(state, sent.term(), vote);
        }
        let ReplicaState { candidacy: Candidacy { followers, .. }, raft, .. } = state;
        followers.insert(sent.to);
        followers.retain(|&replica| raft.peer(replica).is_some() && (replica != sent.to || heard.follows));
    }

    /// Keeps a signed vote. Returns whether it is genuine, and for the current term.
    fn add_vote(&self, state: &mut ReplicaState, term: u64, vote: Endorsement) -> bool {
        if term != state.raft.term() {
            return false;
        }
        let leads = self.start_candidacy(&mut state.candidacy, term);
        let ReplicaState { candidacy: Candidacy { votes, .. }, raft, .. } = state;
        if votes.contains(&vote) {
            return true;
        }
        let is_genuine = self.scope.verify(leads, &vote);
        if is_genuine {
            let has_replica = |peer| {
                raft.state().is_some_and(|(configuration, _)| configuration.replica_of(peer).is_some())
            };
            votes.retain(|other| other.signer != vote.signer && has_replica(other.signer));
            votes.push(vote);
        }
        is_genuine
    }

    fn start_candidacy(&self, candidacy: &mut Candidacy, term: u64) -> Statement<'static> {
        let leads = Statement::Leads { term, leader: self.directory.net.id() };
        if candidacy.term != term {
            *candidacy = Candidacy { term, votes: vec![self.endorse(leads)], ..Candidacy::default() };
        }
        leads
    }

    /// Makes a leader certificate from the votes once the election is won, and a new one whenever the signers change.
    pub(super) fn renew_leader_certificate(&self, state: &mut ReplicaState) {
        let ReplicaState { raft, candidacy, chain_shared, chain_growth, .. } = state;
        let Some((_, council_state)) = raft.state() else { return };
        let own = &council_state.authority.chain;
        if std::mem::replace(chain_shared, own.signers().number) != own.signers().number {
            self.directory.learn_chain(own);
            chain_growth.note(own.length(), self.world().now());
        }
        let Some(term) = raft.term_elected() else { return candidacy.leader_certificate = None };
        self.start_candidacy(candidacy, term);
        let Candidacy { votes, leader_certificate, .. } = candidacy;
        let renew = |chain: &Chain| {
            let has_it = |known: &LeaderCertificate| known.chain.signers().number >= chain.signers().number;
            let is_due = !leader_certificate.as_ref().is_some_and(has_it) && chain.scope == self.scope;
            is_due.then(|| LeaderCertificate::new(chain, term, self.directory.net.id(), votes))?
        };
        // The last leader may have shown a newer chain than this replica has yet applied. Otherwise its own is
        // better, since that skips no certificate.
        let if_newer =
            |chain: &Chain| (chain.signers().number > own.signers().number).then(|| renew(chain))?;
        if let Some(renewed) =
            self.directory.with_chain(self.council, if_newer).flatten().or_else(|| renew(own))
        {
            *leader_certificate = Some(renewed);
        }
    }
}
