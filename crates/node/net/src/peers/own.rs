//! This node's own contact, and the detection of another node that runs with the same key.
//!
//! Each contact names the incarnation that signed it. A node that hears of a newer contact under its own key signs a
//! still newer one, and names that contact's incarnation as outranked. Usually that incarnation has ended. If it has
//! not, it sees itself named, which proves without any clock that another node now has its key, and it stops.
//!
//! The one that goes on reports the other only if that is dated in its own time, or a peer has been greeted by the two in
//! turn. Otherwise the other may be an earlier life, whose wall clock was ahead of this one's.

use std::net::SocketAddr;
use std::time::{Duration, Instant, SystemTime};

use serde::{Deserialize, Serialize};

use super::Peers;
use crate::contact::{Candidates, Incarnation, Incarnations};
use crate::{Certificate, Contact, Identity, NetConfig, PublicAddress};

/// More than the contacts that an outranked incarnation can sign before it hears that it is.
const OUTRANKING_LEAD: u64 = 1000;
/// Long enough for the organiser to see it.
const DUPLICATE_REPORTED_FOR: Duration = Duration::from_secs(3600);

/// Another node that has this one's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Duplicate {
    pub address: Option<SocketAddr>,
    /// This node has left the network to the other.
    pub has_yielded: bool,
}

pub enum Contest {
    /// We have signed a contact that outranks the other.
    Outranked,
    /// The other has outranked this very incarnation.
    Lost,
}

pub struct OwnContact {
    identity: Identity,
    certificate: Option<Certificate>,
    listens: bool,
    contact: Contact,
    incarnations: Incarnations,
    started: Instant,
    first_sequence: u64,
    /// The incarnation that was last outranked, if it is at another address.
    rival: Option<Duplicate>,
    duplicate: Option<(Duplicate, Instant)>,
}

impl OwnContact {
    pub fn new(
        config: &NetConfig,
        own: Incarnation,
        local: SocketAddr,
        now: Instant,
        wall: SystemTime,
    ) -> Self {
        let mut candidates = Candidates::default();
        candidates.direct[usize::from(local.is_ipv6())] =
            (!local.ip().is_unspecified()).then_some(PublicAddress { address: local, open: false });
        // The wall clock orders incarnations without a disk. Where it is wrong, peers correct us.
        let sequence = wall.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        let incarnations = Incarnations { own, outranked: None };
        Self {
            identity: config.identity.clone(),
            certificate: config.certificate.clone(),
            listens: config.listens,
            contact: Contact::new(&config.identity, sequence, incarnations, candidates),
            incarnations,
            started: now,
            first_sequence: sequence,
            rival: None,
            duplicate: None,
        }
    }

    pub fn contact(&self) -> &Contact {
        &self.contact
    }

    /// Returns whether the candidates have changed, in which case there is a new contact.
    pub fn update(&mut self, candidates: Candidates) -> bool {
        let has_changed = candidates != *self.contact.candidates();
        if has_changed {
            self.sign(self.contact.sequence(), candidates);
        }
        has_changed
    }

    /// A peer says that another incarnation has greeted it between two greetings of this one.
    pub fn note_greeted_in_turn(&mut self, now: Instant) {
        self.duplicate = self.rival.take().map(|rival| (rival, now)).or(self.duplicate);
    }

    /// `other` is authentic, has this node's key and is newer than this node's contact.
    pub fn contest(&mut self, now: Instant, other: &Contact) -> Contest {
        let duplicate = Duplicate { address: other.address(), has_yielded: other.outranks(&self.contact) };
        let uptime = now - self.started;
        let since_start =
            self.first_sequence..=self.first_sequence + uptime.as_millis() as u64 + OUTRANKING_LEAD;
        let is_elsewhere = other.address() != self.contact.address()
            && !other.addresses().any(|address| self.contact.is_at(address));
        self.rival = (is_elsewhere && !duplicate.has_yielded).then_some(duplicate);
        if duplicate.has_yielded || (is_elsewhere && since_start.contains(&other.sequence())) {
            self.duplicate = Some((duplicate, now));
        }
        if duplicate.has_yielded {
            return Contest::Lost;
        }
        self.incarnations.outranked = Some(other.incarnation());
        self.sign(other.sequence().saturating_add(OUTRANKING_LEAD), *self.contact.candidates());
        Contest::Outranked
    }

    fn sign(&mut self, above: u64, candidates: Candidates) {
        tracing::debug!(?candidates, "new contact");
        self.contact = Contact::new(&self.identity, above.saturating_add(1), self.incarnations, candidates);
    }
}

impl Peers {
    /// False for a pure client, which nobody dials.
    pub fn listens(&self) -> bool {
        self.own.listens
    }

    pub fn own_certificate(&self) -> Option<&Certificate> {
        self.own.certificate.as_ref()
    }

    pub fn duplicate(&self, now: Instant) -> Option<Duplicate> {
        let (duplicate, seen) = self.own.duplicate?;
        (duplicate.has_yielded || now - seen < DUPLICATE_REPORTED_FOR).then_some(duplicate)
    }
}
