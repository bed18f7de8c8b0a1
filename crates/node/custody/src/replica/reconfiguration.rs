//! How a leader changes the configuration. Each change is preceded by a signers' certificate that names the new
//! replicas.
//!
//! A learner is promoted only once a committed certificate names it. So any majority has two voters who can sign the
//! next.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hivemesh_trust::{Chain, Endorsement, Signers, SignersCertificate, Statement};

use super::leader::LeaderState;
use super::{Heard, Replica};
use crate::consensus::{ConfChange, Configuration, RaftNode, is_met_after};
use crate::limits::{CALL_TIME, MEMBER_LATE, SLOW_CALL_TIME, TICK, VOTERS_MIN};
use crate::scheduler::VoterPlan;
use crate::state_machine::{Command, CouncilState};
use crate::wire::Certify;

/// Once a certificate has enough signatures, it waits a round trip more for those with which it could replace the
/// chain's last.
const SHORTCUT_AWAITED: Duration = Duration::from_secs(1);
/// A count of the voters that hasn't found a quorum in this time begins again. It allows for several heartbeats and a
/// round trip.
const ROLL_CALL_TIME: Duration = Duration::from_secs(4);

impl Replica {
    /// Takes the next step toward the voters that the scheduler wants. It is proposed at once, without waiting for
    /// other commands.
    pub(super) fn reconfigure(
        self: &Arc<Self>,
        raft: &mut RaftNode<CouncilState>,
        leader_state: &mut LeaderState,
        heard: &Heard,
    ) {
        let roll_call = leader_state.roll_call.take();
        let Some((configuration, CouncilState { authority, era, .. })) = raft.state() else { return };
        if !(leader_state.scheduler.hears_a_majority(configuration) && raft.can_reconfigure()) {
            return;
        }
        let present = authority.chain.signers();
        let is_ready = |replica| {
            raft.is_caught_up(replica) && configuration.peer(replica).is_some_and(|peer| present.has(peer))
        };
        let planned =
            leader_state.scheduler.plan_voters(configuration, is_ready, |replica| raft.is_missing(replica));
        let conf_change = match &planned {
            Some(VoterPlan::ConfChange(conf_change)) => conf_change.clone(),
            _ => ConfChange::default(),
        };
        // The only voter stops signing alone once it has company, and nobody ever begins to.
        let voters = configuration.next_voters();
        let sole = if voters.len() < VOTERS_MIN { voters } else { Vec::new() };
        let staying =
            configuration.replicas().map(|(_, peer, _)| peer).chain(conf_change.add_learners.iter().copied());
        // A new signer must answer the others, so one that has fallen silent is left out. It would hold up the rest.
        let peers = staying.filter(|&peer| present.has(peer) || !self.directory.net.is_silent(peer));
        let peers = peers.collect::<BTreeSet<_>>().into_iter().collect();
        let wanted = Signers { number: present.number, peers, sole };
        // A council that has gone back in time must outnumber the certificates that it has forgotten.
        let is_outnumbered = self.directory.with_chain(self.council, |known| {
            let (scope, known) = (known.scope, known.signers());
            scope == self.scope
                && known != present
                && known.number >= present.number
                && known.has(self.directory.net.id())
        });
        // At most one certificate is ever unconfirmed, so a new era knows how many it must outnumber.
        let is_confirmed =
            raft.confirmed().is_some_and(|(_, state)| state.authority.chain.signers() == present);
        if (wanted != *present || is_outnumbered == Some(true) || present.number < era.signers_floor)
            && is_confirmed
            && !std::mem::replace(&mut leader_state.certifying, true)
        {
            let next = Signers { number: present.number + 1, ..wanted };
            self.world().spawn(self.clone().certify_signers(
                leader_state.leader_certificate.term,
                authority.chain.clone(),
                next,
            ));
        }
        if let Some(VoterPlan::TransferLeadership(replica)) = planned {
            return raft.transfer_leadership(replica);
        }
        // A joint configuration without a quorum can never be left, and the scheduler notices deaths only after
        // seconds. So before a vote is given up, those who remain must have answered since that was planned.
        if self.gives_up_a_vote(configuration, &conf_change, heard) {
            let began = roll_call
                .filter(|&began| self.world().since(began) < ROLL_CALL_TIME * self.directory.slowdown());
            let began = began.unwrap_or(self.world().now());
            let answered = |replica| match heard.get(&replica) {
                _ if replica == self.id => Some(raft.log_trust()),
                heard => heard.filter(|&&(when, _)| when > began).map(|&(_, log_trust)| log_trust),
            };
            if !is_met_after(configuration, &conf_change, answered) {
                leader_state.roll_call = Some(began);
                return;
            }
        }
        if conf_change != ConfChange::default() {
            tracing::debug!(council = self.council, ?conf_change, "changing the configuration");
            raft.propose_conf_change(&conf_change);
        }
    }

    /// False if it only puts learners in the places of silent voters, which must not wait.
    fn gives_up_a_vote(
        &self,
        configuration: &Configuration,
        conf_change: &ConfChange,
        heard: &Heard,
    ) -> bool {
        let removed = || configuration.voters().filter(|(replica, _)| conf_change.remove.contains(replica));
        let answers =
            |replica| heard.get(&replica).is_some_and(|&(when, _)| self.world().since(when) < MEMBER_LATE);
        removed().count() > conf_change.promote.len() || removed().any(|(replica, _)| answers(replica))
    }

    async fn certify_signers(self: Arc<Self>, term: u64, chain: Chain, signers: Signers) {
        match self.gather_signatures(&chain, &signers).await {
            Some(endorsements) => {
                let command = if chain.must_append(&endorsements) {
                    Command::CertifyAppended
                } else {
                    Command::Certify
                };
                let certify = vec![command(SignersCertificate { signers, endorsements })];
                if let Some(applied) =
                    self.with_leader_state(term, |leader_state| leader_state.submit(certify))
                {
                    applied.await.unwrap_or_default();
                }
            }
            None => self.world().sleep(TICK * 2).await,
        }
        self.with_leader_state(term, |leader_state| leader_state.certifying = false);
    }

    async fn gather_signatures(&self, chain: &Chain, signers: &Signers) -> Option<Vec<Endorsement>> {
        let (statement, world) = (Statement::Signers(signers), self.world());
        let mut given = vec![self.endorse(statement)];
        if let Some(alone) = chain.signers().choose(&given) {
            return Some(alone);
        }
        let request =
            Certify { council: self.council, generation: self.generation, signers: signers.clone() };
        let ask = async |signer| {
            let signature = self.directory.call(signer, &request, SLOW_CALL_TIME).await.ok()??;
            Some(Endorsement { signer, signature })
        };
        let others = chain.signers().peers.iter().filter(|&&peer| peer != self.directory.net.id());
        let mut replies: FuturesUnordered<_> = others.copied().map(ask).collect();
        let mut deadline = world.now() + CALL_TIME + SHORTCUT_AWAITED;
        while let Some(Some(reply)) = world.before(deadline, replies.next()).await {
            given.extend(reply.filter(|endorsement| self.scope.verify(statement, endorsement)));
            if let Some(shortcut) = chain.shortcut(&given) {
                return Some(shortcut);
            } else if chain.signers().choose(&given).is_some() {
                deadline = deadline.min(world.now() + SHORTCUT_AWAITED);
            }
        }
        chain.signers().choose(&given)
    }
}
