//! The DHT's four calls. Each is built so that "nothing has changed" takes only a few bytes.

use std::time::Duration;

use hivemesh_ids::PeerId;
use hivemesh_net::{Class, Contact, Purpose, Rpc};
use serde::{Deserialize, Serialize};

use crate::Key;
use crate::announcement::{AnnouncementId, SignedAnnouncement};
use crate::key::leading_bits;
use crate::limits::{
    ANNOUNCEMENT_BYTES_MAX, KEY_WRITERS_MAX, KEYS_PER_RENEWAL_MAX, LEASE, PAGE_BYTES, REPLICAS, SHORTLIST,
    TTL_UNIT,
};

/// More than the longest contact.
const CONTACT_BYTES_MAX: usize = 256;
const KNOWN_PEERS_BYTES_MAX: usize = 32 + 2 * SHORTLIST * size_of::<ShortId>();
/// A page always holds one announcement, however large.
const PAGE_BYTES_MAX: usize = PAGE_BYTES + ANNOUNCEMENT_BYTES_MAX;

/// What a node says of itself in every call and reply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum DhtRole {
    /// A pure client.
    #[default]
    Guest,
    /// A volunteer that strangers can't reach, or not yet. It writes and reads, but stores nothing for others.
    Member,
    /// A node that strangers can reach, which stores the records of the keys that it is close to.
    Server,
}

/// Enough of a peer's id to tell it from the few others near a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ShortId([u8; 3]);

impl ShortId {
    pub fn of(peer: PeerId) -> Self {
        Self([peer.0[8], peer.0[9], peer.0[10]])
    }
}

/// What the asker knows of the servers near a key, so that it is told only of others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct KnownPeers {
    pub key: Key,
    /// Servers further away than this are of no use to the asker.
    pub radius: u64,
    pub known: Vec<ShortId>,
    /// Known to the asker, but not answering it.
    pub unresponsive: Vec<ShortId>,
}

impl KnownPeers {
    pub fn lacks(&self, peer: PeerId) -> bool {
        !self.known.iter().chain(&self.unresponsive).any(|&known| known == ShortId::of(peer))
    }
}

/// What is left of a lease. It is counted from when the request was sent, so it can only shrink as it is
/// copied, and no two clocks need agree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ttl(pub u8);

impl Ttl {
    pub fn of(left: Duration) -> Self {
        Self((left.min(LEASE).as_millis() / TTL_UNIT.as_millis()) as u8)
    }

    pub fn left(self) -> Duration {
        (TTL_UNIT * u32::from(self.0)).min(LEASE)
    }
}

/// A hash of the announcements listed under a key, or `None` if there are none.
pub(crate) fn digest(ids: &[AnnouncementId]) -> Option<AnnouncementId> {
    let bytes: Vec<u8> = ids.iter().flat_map(|id| id.0.to_le_bytes()).collect();
    (!ids.is_empty()).then(|| AnnouncementId(leading_bits(blake3::hash(&bytes).as_bytes())))
}

/// Kademlia's PING, FIND_NODE and FIND_VALUE in one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Find {
    pub role: DhtRole,
    /// Whether the asker keeps keys fresh in its cache, and so can answer for them without asking further.
    pub watches: bool,
    pub known_peers: KnownPeers,
    pub want: Want,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Want {
    Peers,
    Records {
        /// The digest of what the asker lists already.
        have: Option<AnnouncementId>,
        /// How many more times the query may be forwarded by nodes that can't answer it.
        hops: u8,
        priority: ReadPriority,
    },
    /// The listing is called complete only once the answerer has heard two of the key's servers itself.
    ConfirmedRecords {
        have: Option<AnnouncementId>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ReadPriority {
    Background,
    /// A caller is waiting, so a listing that has changed brings its announcements along.
    Awaited,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FindReply {
    pub role: DhtRole,
    pub referrals: Vec<Contact>,
    pub listing: Option<KeyListing>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct KeyListing {
    /// Whether the answerer has reason to think that no writer is missing.
    pub complete: bool,
    /// It is left out when it matches the asker's digest.
    pub ids: Option<Vec<AnnouncementId>>,
    /// One for each of the ids.
    pub ttls: Vec<Ttl>,
    /// The newest announcements of writers that have lately withdrawn from the key, for an asker that
    /// may still list their older ones.
    pub departed: Vec<(AnnouncementId, Ttl)>,
    /// The first of the announcements themselves, for an asker that has none or is waiting.
    pub page: Vec<SignedAnnouncement>,
}

/// Asks for the announcements that a listing named. The reply holds as many as fit in a page.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FetchAnnouncements {
    pub ids: Vec<AnnouncementId>,
}

impl FetchAnnouncements {
    /// As many usual announcements as fill a page.
    pub const IDS_MAX: usize = 40;
}

/// Kademlia's STORE. It is believed only from the writer itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Renew {
    pub role: DhtRole,
    /// A lower bound on the time of sending by the server's clock, which its last reply showed. The lease
    /// runs from then, so a renewal that is delayed or repeated adds nothing.
    pub sent_ms: Option<u64>,
    pub target: RenewTarget,
    pub known_by_key: Vec<KnownPeers>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RenewTarget {
    /// One that the server should have already.
    Stored(AnnouncementId),
    New(SignedAnnouncement),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RenewReply {
    pub role: DhtRole,
    pub clock_ms: u64,
    /// The lease that this call won; `None` if the server lacks the announcement or disbelieves the time.
    pub granted: Option<Ttl>,
    pub referrals: Vec<Contact>,
}

/// Asks a writer whether it is still there, which renews its lease. The reply names the writer's announcement, if
/// it has one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Revalidate;

impl Rpc for Find {
    type Reply = FindReply;
    const METHOD: u8 = 16;
    const CLASS: Class = Class::Control;
    const PURPOSE: Purpose = Purpose::Dht;
    const BYTES_MAX: usize = 32 + KNOWN_PEERS_BYTES_MAX;
    const REPLY_BYTES_MAX: usize = 32
        + (SHORTLIST + 1 + REPLICAS) * CONTACT_BYTES_MAX
        + 2 * KEY_WRITERS_MAX * (size_of::<AnnouncementId>() + 1)
        + PAGE_BYTES_MAX;
}

impl Rpc for FetchAnnouncements {
    type Reply = Vec<SignedAnnouncement>;
    const METHOD: u8 = 17;
    const CLASS: Class = Class::Control;
    const PURPOSE: Purpose = Purpose::Dht;
    const BYTES_MAX: usize = 8 + Self::IDS_MAX * size_of::<AnnouncementId>();
    const REPLY_BYTES_MAX: usize = 1024 + PAGE_BYTES_MAX;
}

impl Rpc for Renew {
    type Reply = RenewReply;
    const METHOD: u8 = 18;
    const CLASS: Class = Class::Control;
    const PURPOSE: Purpose = Purpose::Dht;
    const BYTES_MAX: usize = 128 + ANNOUNCEMENT_BYTES_MAX + KEYS_PER_RENEWAL_MAX * KNOWN_PEERS_BYTES_MAX;
    const REPLY_BYTES_MAX: usize = 32 + 2 * SHORTLIST * CONTACT_BYTES_MAX;
}

impl Rpc for Revalidate {
    type Reply = Option<AnnouncementId>;
    const METHOD: u8 = 19;
    const CLASS: Class = Class::Control;
    const PURPOSE: Purpose = Purpose::Dht;
    const BYTES_MAX: usize = 8;
    const REPLY_BYTES_MAX: usize = 1 + size_of::<AnnouncementId>();
}

#[test]
fn golden() {
    hivemesh_testbed::golden::call::<Find>();
    hivemesh_testbed::golden::call::<FetchAnnouncements>();
    hivemesh_testbed::golden::call::<Renew>();
    hivemesh_testbed::golden::call::<Revalidate>();
}
