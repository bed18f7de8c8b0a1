//! All of one writer's records under one signature.
//!
//! An announcement says what a writer offers and nothing about when. It is signed and checked once,
//! and leases, which cost a few bytes, keep it alive.

use std::collections::BTreeMap;

use bytes::Bytes;
use hivemesh_ids::PeerId;
use hivemesh_net::{Contact, Identity, Signature, verify};
use serde::{Deserialize, Serialize};

use crate::Key;
use crate::key::leading_bits;
use crate::limits::{ANNOUNCEMENT_BYTES_MAX, VALUE_BYTES_MAX};

const DOMAIN: &str = "hivemesh announcement";
/// Enough for the founder of a run, which at first hosts every prefix of a large grid.
pub(crate) const WRITER_KEYS_MAX: usize = 2048;

/// The leading bytes of an announcement's hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct AnnouncementId(#[serde(with = "postcard::fixint::le")] pub u64);

/// Orders the announcements of one incarnation of a writer. `store.rs` says how incarnations are ordered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SequenceNumber {
    pub incarnation: u32,
    pub number: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Content {
    pub contact: Contact,
    pub sequence: SequenceNumber,
    /// In order of key.
    pub records: Vec<(Key, Bytes)>,
}

/// An announcement as it travels. Nothing in it is believed until it has been verified.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SignedAnnouncement {
    pub content: Bytes,
    pub signature: Signature,
}

/// An announcement that is within bounds and signed by its writer.
#[derive(Clone, Debug)]
pub(crate) struct Announcement {
    pub id: AnnouncementId,
    pub writer: PeerId,
    pub sequence: SequenceNumber,
    /// That of the contact in it.
    pub contact_sequence: u64,
    pub signed: SignedAnnouncement,
    records: Vec<(Key, Bytes)>,
}

impl Announcement {
    /// Leaves out what exceeds the limits, since servers would refuse the whole.
    pub fn sign(
        identity: &Identity,
        contact: Contact,
        sequence: SequenceNumber,
        all: &BTreeMap<Key, Bytes>,
    ) -> Self {
        // Room for the contact, and for each record's key and length.
        let mut bytes = 512;
        let records: Vec<_> = all
            .iter()
            .filter(|(_, value)| value.len() <= VALUE_BYTES_MAX)
            .take(WRITER_KEYS_MAX)
            .take_while(|(_, value)| {
                bytes += 10 + value.len();
                bytes <= ANNOUNCEMENT_BYTES_MAX
            })
            .map(|(key, value)| (*key, value.clone()))
            .collect();
        if records.len() < all.len() {
            tracing::warn!("{} records are too large or too many to announce", all.len() - records.len());
        }
        let contact_sequence = contact.sequence();
        let content = Content { contact, sequence, records };
        let signed = SignedAnnouncement::new(identity, &content);
        Self {
            id: signed.id(),
            writer: identity.id(),
            sequence,
            contact_sequence,
            signed,
            records: content.records,
        }
    }

    pub fn keys(&self) -> impl Iterator<Item = Key> {
        self.records.iter().map(|(key, _)| *key)
    }

    pub fn value(&self, key: Key) -> Option<&Bytes> {
        let index = self.records.binary_search_by_key(&key, |(key, _)| *key).ok()?;
        Some(&self.records[index].1)
    }

    /// Roughly the memory that it takes in a store: its signed and decoded forms, and an index entry for each key.
    pub fn footprint_bytes(&self) -> usize {
        256 + 2 * self.signed.content.len() + 96 * self.records.len()
    }
}

impl SignedAnnouncement {
    pub fn new(identity: &Identity, content: &Content) -> Self {
        let content = postcard::to_stdvec(content).expect("plain data always encodes");
        Self { signature: identity.sign(DOMAIN, &content), content: content.into() }
    }

    pub fn id(&self) -> AnnouncementId {
        AnnouncementId(leading_bits(blake3::hash(&self.content).as_bytes()))
    }

    pub fn wire_bytes(&self) -> usize {
        self.content.len() + size_of::<Signature>()
    }

    /// `None` for anything forged, malformed or too large.
    pub fn verify(self) -> Option<(Announcement, Contact)> {
        if self.content.len() > ANNOUNCEMENT_BYTES_MAX {
            return None;
        }
        let Content { contact, sequence, records } = postcard::from_bytes(&self.content).ok()?;
        let (writer, contact_sequence) = (contact.id(), contact.sequence());
        let is_valid = records.len() <= WRITER_KEYS_MAX
            && records.is_sorted_by(|earlier, later| earlier.0 < later.0)
            && records.iter().all(|(_, value)| value.len() <= VALUE_BYTES_MAX)
            && verify(writer, DOMAIN, &self.content, &self.signature);
        is_valid.then(|| {
            (
                Announcement { id: self.id(), writer, sequence, contact_sequence, signed: self, records },
                contact,
            )
        })
    }
}

#[test]
fn golden() {
    hivemesh_testbed::golden::value::<Content>("announcement");
}
