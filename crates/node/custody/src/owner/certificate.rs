//! An heir collects the two signatures of its own ownership certificate: the leader's, and another replica's.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_trust::{Endorsement, OwnershipCertificate, Signers, Statement};
use hivemesh_world::history::Event;

use super::PartOwner;
use super::draft::Draft;
use super::part::{OwnedPart, OwnershipProof};
use crate::limits::{CALL_TIME, CONFIRMATION_AWAITED, MEMBER_TICK, RESTORE_RETRY};
use crate::wire::{ConfirmOwner, Confirmed, Countersign};

/// A replica's signature that an epoch is this node's, and where it says that the part's present branch begins.
type Confirmation = (Endorsement, Version);

/// Anyone can say that it refuses a certificate, and that costs the council two signatures this often at most.
const REPLACE_EVERY: Duration = Duration::from_secs(30);

impl OwnershipProof {
    /// Whether a caller's refusal may have the certificate replaced now. If so, the next must wait.
    pub fn begin_replacing(&mut self, now: Instant) -> bool {
        let may = self.replaced_at.is_none_or(|then| now >= then + REPLACE_EVERY);
        self.replaced_at = if may { Some(now) } else { self.replaced_at };
        may
    }

    /// What one voter signed alone is void once the signers have changed. And a certificate that is still to be shown
    /// with a save must be from signers whom the council still knows.
    pub fn needs_renewal(&self, signers: &Signers) -> bool {
        self.sole_signers_number.is_some_and(|number| number != signers.number)
            || (self.must_show_origin
                && !self.endorsements.is_empty()
                && !signers.are_met_by(&self.endorsements))
    }

    pub fn note_certificate(&mut self, OwnershipCertificate { endorsements, chain }: &OwnershipCertificate) {
        let Signers { number, sole, .. } = chain.signers();
        self.endorsements.clone_from(endorsements);
        self.sole_signers_number = (!sole.is_empty()).then_some(*number);
    }
}

impl PartOwner {
    pub(super) fn ownership_question(&self, part: PartId, owned: &OwnedPart) -> ConfirmOwner {
        let Version { generation, epoch, .. } = owned.epoch_start;
        ConfirmOwner { life: self.context.life, part, generation, epoch, from: owned.proof.origin }
    }

    /// Any time may pass while an heir loads, and its part may go to another meanwhile. The leader answers through the
    /// Raft log, so a yes shows that no successor had been named when the question was asked, and none can have saved.
    /// After a no, it asks until the next assignment ends this task.
    pub(super) async fn confirm_with_leader(&self, question: &ConfirmOwner) -> Confirmation {
        let (directory, council) = (&self.context.directory, self.context.layout.council_of(question.part));
        loop {
            self.world().record(Event::Loaded { part: question.part });
            let (rank, leader) = (directory.rank(council), directory.leader(council));
            if let Some((leader, reply)) =
                leader.zip(self.context.ask_leader_within(council, question, CONFIRMATION_AWAITED).await)
                && let Some(confirmation) = self.verify_confirmation(question, leader, reply)
            {
                return confirmation;
            }
            if directory.rank(council) == rank {
                self.world().sleep(RESTORE_RETRY).await;
            }
        }
    }

    /// Makes one attempt, at replicas other than the leader's. None is needed if the leader signs alone.
    pub(super) async fn seek_countersignature(&self, question: &ConfirmOwner) -> Option<Confirmation> {
        let (directory, council) = (&self.context.directory, self.context.layout.council_of(question.part));
        let leader = directory.leader(council).filter(|&leader| !directory.signs_alone(council, leader))?;
        self.ask_replicas(question, &[leader]).await
    }

    /// Asks more replicas until it has enough signatures. If they disagree on where the branch begins, the latest
    /// counts, because that only makes holders keep more.
    pub(super) async fn complete_certificate(
        &self,
        question: &ConfirmOwner,
        mut confirmations: Vec<Confirmation>,
    ) -> (OwnershipCertificate, Version) {
        let (directory, council) = (&self.context.directory, self.context.layout.council_of(question.part));
        loop {
            let (endorsements, branch_starts): (Vec<_>, Vec<_>) = confirmations.iter().copied().unzip();
            // A council may be founded anew on the last leader, whose signature must not then count by itself.
            if let Some(Some(certificate)) =
                directory.with_chain(council, |chain| OwnershipCertificate::new(chain, &endorsements))
                && certificate.chain.scope.generation == question.generation
            {
                return (certificate, branch_starts.into_iter().max().unwrap_or_default());
            }
            let signed: Vec<PeerId> = endorsements.iter().map(|one| one.signer).collect();
            match self.ask_replicas(question, &signed).await {
                Some(confirmation) => confirmations.push(confirmation),
                None => self.world().sleep(MEMBER_TICK).await,
            }
        }
    }

    /// If a caller has refused the last one, none of its signatures is kept, since we don't know which was at fault.
    pub(super) async fn renew_certificate(self: Arc<Self>, part: PartId, epoch: Version, is_refused: bool) {
        let Some((question, confirmations)) = self.with_part(part, epoch, |owned| {
            let kept = owned.proof.endorsements.iter().filter(|_| !is_refused);
            let confirmations = kept.map(|&one| (one, owned.branch_start));
            (self.ownership_question(part, owned), confirmations.collect())
        }) else {
            return;
        };
        let (certificate, _) = self.complete_certificate(&question, confirmations).await;
        let note = |owned: &mut OwnedPart| {
            owned.proof.note_certificate(&certificate);
            owned.proof.renewal = None;
        };
        if self.with_part(part, epoch, note).is_some() {
            self.context.host.entitle(part, certificate);
        }
    }

    /// The questions of those whose certificates are being renewed.
    pub(super) fn renewals_among(&self, drafts: &[Draft]) -> Vec<ConfirmOwner> {
        let renewal = |draft: &Draft| {
            self.with_part(draft.part(), draft.version(), |owned| {
                owned.proof.renewal.is_some().then(|| self.ownership_question(draft.part(), owned))
            })?
        };
        drafts.iter().filter_map(renewal).collect()
    }

    /// Whether any of them may only be waiting to reach a second signer. One that the leader won't sign waits in vain.
    pub(super) async fn may_renew_any(&self, leader: PeerId, renewals: Vec<ConfirmOwner>) -> bool {
        for question in renewals {
            let reply = self.context.directory.call(leader, &Countersign(question), CALL_TIME).await;
            if !matches!(reply, Ok(None)) {
                return true;
            }
        }
        false
    }

    /// It asks two at once, so that one that has just died costs no time.
    async fn ask_replicas(&self, question: &ConfirmOwner, except: &[PeerId]) -> Option<Confirmation> {
        let directory = &self.context.directory;
        let replicas = directory.signers(self.context.layout.council_of(question.part), except);
        let accept = |signer, reply: Option<Confirmed>| self.verify_confirmation(question, signer, reply?);
        directory.ask_any(replicas, 2, &Countersign(*question), accept).await
    }

    fn verify_confirmation(
        &self,
        question: &ConfirmOwner,
        signer: PeerId,
        reply: Confirmed,
    ) -> Option<Confirmation> {
        let (&ConfirmOwner { part, generation, epoch, .. }, layout) = (question, self.context.layout);
        let owns = Statement::Owns { part, owner: self.context.id(), epoch };
        let endorsement = Endorsement { signer, signature: reply.signature };
        layout
            .scope(layout.council_of(part), generation)
            .verify(owns, &endorsement)
            .then_some((endorsement, reply.since))
    }
}

#[cfg(test)]
impl PartOwner {
    /// Leaves the part as it is once its council has forgotten those who signed, which takes 48 more changes of signers.
    pub(crate) fn outdate_certificate(&self, part: PartId, version: Version) {
        let layout = self.context.layout;
        let scope = layout.scope(layout.council_of(part), version.generation);
        let owns = Statement::Owns { part, owner: self.context.id(), epoch: version.epoch };
        let endorse = |seed| scope.endorse(&hivemesh_net::Identity::from_seed([seed; 32]), owns);
        self.with_part(part, version, |owned| owned.proof.endorsements = vec![endorse(1), endorse(2)]);
    }

    /// Goes through a start again, for a part that runs. `meanwhile` comes between the leader's signature and the rest.
    pub(crate) async fn certify_again(&self, part: PartId, meanwhile: impl Future) -> OwnershipCertificate {
        let council = self.context.layout.council_of(part);
        let question = self.ownership_question(part, &self.council(council).parts[&part]);
        let confirmation = self.confirm_with_leader(&question).await;
        meanwhile.await;
        self.complete_certificate(&question, vec![confirmation]).await.0
    }
}
