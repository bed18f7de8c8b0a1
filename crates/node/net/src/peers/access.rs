//! Access control. A node talks to peers that are not banned and, if the run asks for that, have a certificate.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use bytes::Bytes;
use hivemesh_ids::PeerId;

use super::Peers;
use crate::wire::message::CloseCode;
use crate::{CallError, Certificate};

/// The organiser's rules. The default admits everyone who knows the run's secret.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct AccessPolicy {
    pub invite_only: bool,
    /// The keys whose signature on an issuer counts.
    pub organiser_keys: Vec<PeerId>,
    /// Each key that replaced the organiser's, oldest first, with the last generation of councils before it.
    pub replacements: Vec<(u32, PeerId)>,
    /// The node that founded the first councils, if the run file names it.
    pub founder: Option<PeerId>,
    /// By council, the generation and the anchor of the chain that the organiser's present key vouches for.
    pub anchors: BTreeMap<u16, (u32, [u8; 16])>,
    /// Issuers that count whichever key signed for them.
    pub admitted: BTreeSet<PeerId>,
    /// Members and issuers, each with the proof that is sent to a peer as it is refused. A proof must fit in a packet.
    pub banned: BTreeMap<PeerId, Bytes>,
}

/// What a peer presented in its last handshake.
#[derive(Default)]
pub(super) enum Presented {
    #[default]
    NoHandshake,
    Nothing,
    Certificate(Box<VerifiedCertificate>),
}

/// Signatures are verified only once, because all peers are judged again whenever the policy changes.
pub(super) struct VerifiedCertificate {
    certificate: Certificate,
    member: PeerId,
    signed_by: Option<PeerId>,
}

impl VerifiedCertificate {
    fn new(subject: PeerId, certificate: Certificate, policy: &AccessPolicy) -> Option<Self> {
        let mut verified = Self { member: certificate.member(subject)?, certificate, signed_by: None };
        verified.find_signer(&policy.organiser_keys);
        Some(verified)
    }

    fn is_invited(&self, policy: &AccessPolicy) -> bool {
        policy.admitted.contains(&self.certificate.issuer())
            || self.signed_by.is_some_and(|key| policy.organiser_keys.contains(&key))
    }

    fn find_signer(&mut self, keys: &[PeerId]) {
        if self.signed_by.is_none() {
            self.signed_by = keys.iter().copied().find(|&key| self.certificate.is_from(key));
        }
    }
}

impl Peers {
    pub fn policy(&self) -> &AccessPolicy {
        &self.policy
    }

    /// If the policy has changed, returns the peers that it refuses.
    pub fn set_policy(&mut self, policy: AccessPolicy) -> Vec<(PeerId, CloseCode)> {
        if policy == self.policy {
            return Vec::new();
        }
        if policy.organiser_keys != self.policy.organiser_keys {
            for peer in self.table.values_mut() {
                if let Presented::Certificate(verified) = &mut peer.presented {
                    verified.find_signer(&policy.organiser_keys);
                }
            }
        }
        self.policy = policy;
        self.table.keys().filter_map(|&id| Some((id, self.why_refused(id)?))).collect()
    }

    pub fn record_certificate(&mut self, now: Instant, id: PeerId, certificate: Option<Certificate>) {
        let verified = certificate.and_then(|shown| VerifiedCertificate::new(id, shown, &self.policy));
        self.entry(now, id).presented =
            verified.map(Box::new).map_or(Presented::Nothing, Presented::Certificate);
    }

    /// Why connections with this peer are refused, if they are. One that has not yet shaken hands is given the chance.
    pub fn why_refused(&self, id: PeerId) -> Option<CloseCode> {
        // Banned nodes go on talking to one another, so a ban of nearly everyone can still be undone by gossip.
        if self.ban_of(id).is_some() && !self.is_banned_itself() {
            return Some(CloseCode::Banned);
        }
        let is_invited = match self.get(id).map(|peer| &peer.presented) {
            None | Some(Presented::NoHandshake) => true,
            Some(Presented::Nothing) => false,
            Some(Presented::Certificate(verified)) => verified.is_invited(&self.policy),
        };
        (self.policy.invite_only && !is_invited).then_some(CloseCode::Uninvited)
    }

    /// Why this node makes no calls to the peer, if it makes none. A guest may call but is never called.
    pub fn why_not_callable(&self, id: PeerId) -> Option<CallError> {
        let is_guest = self.member_behind(id) != id;
        self.why_refused(id).map(CloseCode::error).or(is_guest.then_some(CallError::Uninvited))
    }

    /// The proof of a ban that covers this peer, its member or its issuer.
    pub fn ban_of(&self, id: PeerId) -> Option<&Bytes> {
        let banned = Some(&self.policy.banned).filter(|banned| !banned.is_empty())?;
        [id, self.member_behind(id)].into_iter().chain(self.issuer_of(id)).find_map(|id| banned.get(&id))
    }

    pub fn is_banned_itself(&self) -> bool {
        self.ban_of(self.own().id()).is_some()
    }

    pub fn is_member(&self, id: PeerId, certificate: Option<&Certificate>) -> bool {
        let is_in_good_standing = |shown: &Certificate| !self.policy.banned.contains_key(&shown.issuer());
        !self.policy.invite_only
            || certificate.is_some_and(|shown| is_in_good_standing(shown) && self.invites(id, shown))
    }

    pub fn is_outcast(&self, id: PeerId, certificate: Option<&Certificate>) -> bool {
        let is_of_a_banned_batch =
            |shown: &Certificate| self.policy.banned.contains_key(&shown.issuer()) && self.invites(id, shown);
        self.why_refused(id).is_some() || certificate.is_some_and(is_of_a_banned_batch)
    }

    /// Whether the certificate makes `id` a member, bans aside.
    fn invites(&self, id: PeerId, certificate: &Certificate) -> bool {
        VerifiedCertificate::new(id, certificate.clone(), &self.policy)
            .is_some_and(|verified| verified.member == id && verified.is_invited(&self.policy))
    }

    pub fn member_behind(&self, id: PeerId) -> PeerId {
        self.certificate_of(id).map_or(id, |verified| verified.member)
    }

    pub fn issuer_of(&self, id: PeerId) -> Option<PeerId> {
        let own = self.own_certificate().filter(|_| id == self.own().id());
        own.or_else(|| Some(&self.certificate_of(id)?.certificate)).map(Certificate::issuer)
    }

    pub fn signer_of(&self, id: PeerId) -> Option<PeerId> {
        self.certificate_of(id)?.signed_by
    }

    fn certificate_of(&self, id: PeerId) -> Option<&VerifiedCertificate> {
        match &self.get(id)?.presented {
            Presented::Certificate(verified) => Some(verified),
            _ => None,
        }
    }
}
