//! Finds parts and calls them. Trainers, probes and Python all use this one client.
//!
//! Every call returns within the promised deadline, and no client is shown a part's version fall.

mod backpressure;
mod backward;
mod bias_discount;
mod directory;
mod error;
mod find_owner;
mod forward;
mod hedge;
mod impostors;
mod inquiry;
mod lookup;
mod message;
mod owner_cache;
mod programs;
mod provenance;
mod pull;
mod replies;
mod retry;
mod rows;
mod sampler;
mod throttle;
mod ticket;
mod token_count;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use hivemesh_dht::Dht;
use hivemesh_ids::{CallId, ClientId, PartId, PeerId, Version};
use hivemesh_model::{Bits, ModelSpec, Quantized, Routes};
use hivemesh_net::{Net, OrganiserKeys};
use hivemesh_protocol::RecentNumbers;
use hivemesh_protocol::calls::{Allowance, TrainerPace};
use hivemesh_trust::TrustStore;
use hivemesh_world::{Task, World};
use parking_lot::Mutex;
use rand::Rng;
use tokio::sync::Semaphore;

pub use backpressure::Backpressure;
pub use error::CallError;
pub use hivemesh_protocol::calls::{CALL_BYTES_MAX, InputGradient, Payload};
pub use hivemesh_protocol::programs::Start;
pub use pull::*;
pub use replies::{Arrival, Replies, ReplyRelay};
pub use sampler::CallSample;
pub use ticket::{Answer, Gradient, GradientAck, Ticket, Visited};

use owner_cache::OwnerCache;

/// Cheap to clone; clones share what they have seen.
#[derive(Clone)]
pub struct Client {
    shared: Arc<Shared>,
    bits: CallBits,
    is_probe: bool,
    is_program: bool,
    is_in_rounds: bool,
    asked: Option<Instant>,
    retries_until: Option<Instant>,
}

#[derive(Clone, Copy)]
struct CallBits {
    /// Of plain numbers that the client quantizes itself.
    sent: Bits,
    /// The most that experts are asked to answer at.
    replies: Bits,
}

struct Shared {
    id: ClientId,
    trust: Mutex<TrustStore>,
    net: Net,
    dht: Dht,
    spec: Arc<ModelSpec>,
    owners: Mutex<OwnerCache>,
    provenances: Mutex<provenance::Provenances>,
    pace: Mutex<Option<TrainerPace>>,
    throttle: throttle::Throttle,
    sampler: sampler::CallSampler,
    next_number: AtomicU64,
    /// The calls whose gradients have been sent.
    gradients_sent: Mutex<RecentNumbers>,
    watching: OnceLock<Task>,
    councils: OnceLock<inquiry::Councils>,
    hedging: Semaphore,
    /// Slow to make and quick to copy.
    no_routes: OnceLock<Routes>,
}

impl Client {
    /// Owners' ownership certificates are checked against `organiser`'s key.
    pub fn start(net: Net, dht: Dht, spec: Arc<ModelSpec>, organiser: PeerId) -> Self {
        let shared = Shared {
            id: ClientId(net.world().rng().random()),
            owners: Mutex::new(OwnerCache::new(spec.parts())),
            provenances: Mutex::default(),
            pace: Mutex::default(),
            throttle: Default::default(),
            sampler: Default::default(),
            next_number: AtomicU64::new(0),
            gradients_sent: Mutex::default(),
            watching: OnceLock::new(),
            councils: OnceLock::new(),
            hedging: Semaphore::new(hedge::HEDGING_MAX),
            no_routes: OnceLock::new(),
            trust: Mutex::new(TrustStore::new(OrganiserKeys::new(organiser, &net))),
            net,
            dht,
            spec,
        };
        Self {
            shared: Arc::new(shared),
            bits: CallBits { sent: Bits::Eight, replies: Bits::Full },
            is_probe: false,
            is_program: false,
            is_in_rounds: false,
            asked: None,
            retries_until: None,
        }
    }

    /// The same client, sending plain numbers at another precision. Hosts answer in kind.
    pub fn with_bits(&self, bits: Bits) -> Self {
        Self { bits: CallBits { sent: bits, ..self.bits }, ..self.clone() }
    }

    /// The same client, asking experts to answer at no more than this precision.
    pub fn with_reply_bits(&self, bits: Bits) -> Self {
        Self { bits: CallBits { replies: bits, ..self.bits }, ..self.clone() }
    }

    /// The same client, for calls that only look at the model. Hosts don't balance their experts' biases by them.
    pub fn probing(&self) -> Self {
        Self { is_probe: true, ..self.clone() }
    }

    /// The same client, for a caller with several large batches in flight, each of which it uses only as a whole.
    pub fn in_rounds(&self) -> Self {
        Self { is_in_rounds: true, ..self.clone() }
    }

    /// The same client, for calls that its user asked for at this earlier time. Their deadline runs from then.
    pub fn asked_at(&self, asked: Instant) -> Self {
        Self { asked: Some(asked), ..self.clone() }
    }

    /// The same client, sending a refused message again while its reply could still come by this time.
    pub fn retrying_until(&self, time: Instant) -> Self {
        Self { retries_until: Some(time), ..self.clone() }
    }

    fn asked(&self) -> Instant {
        self.asked.unwrap_or_else(|| self.world().now())
    }

    fn reply_bytes(&self, rows: &Quantized) -> usize {
        let width = self.spec().expert_width;
        Quantized::bytes_for(rows.rows(width), width, rows.bits().min(self.bits.replies))
    }

    /// No call that returns from now on is answered below this version, which the client's user has learnt of in
    /// another way, as by a download. It must have been checked: a false one would make the client refuse the part.
    pub fn note_seen(&self, part: PartId, version: Version) {
        self.shared.owners.lock().note_seen(part, version);
    }

    /// Hosts are told of it with each forward message.
    pub fn set_pace(&self, pace: Option<TrainerPace>) {
        *self.shared.pace.lock() = pace;
    }

    /// By the host's last notice.
    pub fn allowance(&self, host: PeerId) -> Option<Allowance> {
        self.shared.owners.lock().allowance(host)
    }

    pub fn id(&self) -> ClientId {
        self.shared.id
    }

    pub fn spec(&self) -> &Arc<ModelSpec> {
        &self.shared.spec
    }

    pub fn net(&self) -> &Net {
        &self.shared.net
    }

    pub fn world(&self) -> &World {
        self.shared.net.world()
    }

    /// The first of `count` unused call numbers.
    fn take_numbers(&self, count: usize) -> u64 {
        self.shared.next_number.fetch_add(count as u64, Ordering::Relaxed)
    }

    fn call_id(&self, number: u64) -> CallId {
        CallId { client: self.id(), number }
    }
}
