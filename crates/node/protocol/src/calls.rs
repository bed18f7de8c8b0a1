//! One message carries all of a caller's rows for one host, however many parts they visit.
//!
//! Each item stands alone, with its own ticket. It is a [`Visit`]: rows for neighbouring experts, each of which comes back as
//! one weighted sum. A visit to one expert has a shorter form, without what only several need.
//!
//! A trunk shard is called as an expert is. Its forward call (a pull) takes nothing and returns the
//! weights; its backward call (a push) takes their gradient and returns nothing.

use hivemesh_ids::{ClientId, Fingerprint, PartId, Version};
use hivemesh_model::{Bits, Mix, OutputDots, Quantized, ShardDelta, ShardGradient, Visit};
use hivemesh_net::{Class, Purpose, Rpc, at_most};
use hivemesh_trust::{Bookmark, OwnershipCertificate};
use serde::{Deserialize, Serialize};

/// More than this could not cross a fast home link within the deadline.
pub const MESSAGE_BYTES_MAX: usize = 4 << 20;
/// The most that the rows of one call, or of its answer, may take. The rest of a message is for what goes with them, such as
/// certificates.
pub const CALL_BYTES_MAX: usize = MESSAGE_BYTES_MAX / 16 * 15;
pub const ITEMS_MAX: usize = 1024;
/// A host with more experts than this reports their biases in turn.
pub const BIASES_MAX: usize = 128;
/// The most that a model may have.
pub const LAYERS_MAX: usize = 256;
/// Half an hour of a shard's steps in Open Loom's run.
pub const DELTAS_MAX: usize = 1024;
/// Checking this many takes a caller about 15 to 30 ms.
pub const CERTIFICATES_MAX: usize = 128;
/// One for each council.
pub const BOOKMARKS_MAX: usize = 32;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Forward {
    pub client: ClientId,
    /// The first call's number; the others follow on. An item is one call to each of its parts.
    pub first_number: u64,
    /// For each layer in which this host has experts, the rows that an idle host's expert would have had from this
    /// trainer since its last message to this host, had the gate gone by appetites alone. Summed over trainers, it
    /// tells a host which experts are in demand. Empty from a caller that has no gate.
    #[serde(deserialize_with = "at_most::<LAYERS_MAX, _, _>")]
    pub fair_rows: Vec<(u8, f32)>,
    /// What became of the rows that this trainer's steps have had for this host.
    pub outcomes: Option<OutcomeTotals>,
    /// From a trainer that is training.
    pub pace: Option<TrainerPace>,
    /// The tokens that the swarm has trained on, if the caller follows enough experts to know.
    pub swarm_tokens: Option<TokenCount>,
    /// Experts answer at this precision, or at that of the rows that they were sent if it is lower.
    pub reply_bits: Bits,
    /// With no items, the message only asks for a [`HostNotice`].
    #[serde(deserialize_with = "at_most::<ITEMS_MAX, _, _>")]
    pub items: Vec<ForwardItem>,
    /// Parts that the caller wants proof of. It asks once an epoch.
    #[serde(deserialize_with = "at_most::<CERTIFICATES_MAX, _, _>")]
    pub certificates_wanted: Vec<PartId>,
    /// Which councils' certificates it has already, so that those are not sent again with the proofs.
    #[serde(deserialize_with = "at_most::<BOOKMARKS_MAX, _, _>")]
    pub bookmarks: Vec<Bookmark>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TokenCount {
    /// The last rollback that the experts which were counted had been through.
    pub rollback: u64,
    pub tokens: f32,
}

/// In tokens a second.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TrainerPace {
    pub made: f32,
    /// What it would make if hosts set no limit.
    pub wanted: f32,
    /// Hosts may leave their training to it: it hosts no group of experts, and its rows need no relays.
    pub relieves_hosts: bool,
}

/// The most that a host lets any one trainer make.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Allowance {
    pub tokens_per_s: f32,
    pub limit: HostLimit,
    /// What the fastest quarter of the trainers want, and at least four of them. It is zero where there are fewer.
    pub usual_tokens_per_s: f32,
    /// How full the host would be if only the members that relieve hosts trained, as fast as they want. It is zero where they
    /// are too few to be left alone with the model.
    pub filled_by_others: f32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HostLimit {
    Link,
    Processor,
    /// Its experts would discard a faster trainer's rows, by the bound on a member's influence.
    Influence,
}

/// Only a trainer knows whether its step used an answer, and of the calls that never reached their host. It sends
/// running totals, since it can't tell a lost message from a lost reply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutcomeTotals {
    /// Higher each time that the client counts from zero again, having forgotten the host.
    pub series: u64,
    pub used: u64,
    /// Refused, lost or too late.
    pub dropped: u64,
}

/// The difference between two [`OutcomeTotals`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RowOutcomes {
    pub used: u32,
    pub dropped: u32,
}

impl RowOutcomes {
    pub fn sent(self) -> u64 {
        u64::from(self.used) + u64::from(self.dropped)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForwardItem {
    /// The lowest, if there are several. It stands for them all when the ticket is spent.
    pub part: PartId,
    pub input: ForwardInput,
}

impl ForwardItem {
    pub fn parts(&self) -> impl Iterator<Item = PartId> + Clone + use<> {
        self.input.mix().experts(self.part)
    }
}

impl From<Visit<Quantized>> for ForwardItem {
    fn from(Visit { part, mix, rows }: Visit<Quantized>) -> Self {
        Self {
            part,
            input: if mix.is_alone() { ForwardInput::Rows(rows) } else { ForwardInput::Mixed(rows, mix) },
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ForwardInput {
    /// For one expert.
    Rows(Quantized),
    /// For several.
    Mixed(Quantized, Mix),
    /// For a shard. A caller that names the hash of the weights that it has may be sent only the deltas since.
    Pull { held: Option<Fingerprint> },
}

impl ForwardInput {
    pub fn rows(&self) -> Option<&Quantized> {
        match self {
            Self::Rows(rows) | Self::Mixed(rows, _) => Some(rows),
            Self::Pull { .. } => None,
        }
    }

    pub fn mix(&self) -> &Mix {
        static ALONE: Mix = Mix::ALONE;
        if let Self::Mixed(_, mix) = self { mix } else { &ALONE }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForwardReply {
    #[serde(deserialize_with = "at_most::<ITEMS_MAX, _, _>")]
    pub results: Vec<Result<ForwardOutput, Refusal>>,
    pub notice: HostNotice,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ForwardOutput {
    pub version: Version,
    pub weights: Fingerprint,
    /// Good for one backward call, from this caller, in this epoch.
    pub ticket: u64,
    pub body: OutputBody,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum OutputBody {
    /// One expert's output, or a shard's weights.
    Whole(Quantized),
    /// Several experts' weighted sums, with the versions and hashes of those after the lowest.
    Sums(
        Quantized,
        #[serde(deserialize_with = "at_most::<{ Mix::EXPERTS_MAX }, _, _>")] Vec<(Version, Fingerprint)>,
    ),
    /// What turns the caller's weights into exactly those of the version, oldest first.
    Deltas(#[serde(deserialize_with = "at_most::<DELTAS_MAX, _, _>")] Vec<ShardDelta>),
}

/// What a host says of itself: how the gates should weigh its experts, how fast trainers may go, and its proofs of ownership.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct HostNotice {
    /// Each expert's selection bias, unrounded. Balancing brings experts near to ties, which trainers must break as an
    /// export does.
    #[serde(deserialize_with = "at_most::<BIASES_MAX, _, _>")]
    pub biases: Vec<(PartId, f32)>,
    /// How many rows those experts have learned from since they were made, in the same order. Those that have yet
    /// to go through `rollback` come last, and have no figure.
    #[serde(deserialize_with = "at_most::<BIASES_MAX, _, _>")]
    pub rows_learned: Vec<f32>,
    /// The last rollback that any of them has been through.
    pub rollback: u64,
    /// The last that all of its parts have been through, if it has any.
    pub rollback_of_all: Option<u64>,
    /// From 0 (idle) to 255 (refusing work).
    pub pressure: u8,
    /// How many of its rows trainers' steps have lately gone without, from 0 (none) to 255 (all).
    pub dropped: u8,
    /// `None` sets no limit.
    pub allowance: Option<Allowance>,
    /// Those of the ownership certificates wanted that it holds, each with a version of its epoch.
    #[serde(deserialize_with = "at_most::<CERTIFICATES_MAX, _, _>")]
    pub certificates: Vec<(PartId, Version, OwnershipCertificate)>,
}

impl HostNotice {
    /// A host that is refusing work wants this much less of it. It is below 1, so that its experts still learn.
    const PRESSURE_RELIEF: f32 = 0.9;
    /// Rounds go without up to this share of their rows by design, so a host that drops no more wants no fewer.
    const DROPPED_SHARE_USUAL: f32 = 0.1;
    /// What is left of the appetite of a host whose answers are all dropped. Those rows show when it is in time again.
    const TIMELINESS_MIN: f32 = 0.02;

    /// How many rows the host wants, relative to one that is idle and in time.
    pub fn appetite(&self) -> f32 {
        let [pressure, dropped] = [self.pressure, self.dropped].map(|level| f32::from(level) / 255.0);
        let timeliness = ((1.0 - dropped) / (1.0 - Self::DROPPED_SHARE_USUAL)).powi(2);
        (1.0 - Self::PRESSURE_RELIEF * pressure) * timeliness.clamp(Self::TIMELINESS_MIN, 1.0)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Backward {
    /// As in [`Forward`].
    pub reply_bits: Bits,
    #[serde(deserialize_with = "at_most::<ITEMS_MAX, _, _>")]
    pub items: Vec<BackwardItem>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackwardItem {
    pub part: PartId,
    /// The forward call's, so that a host can say `Stale` of a ticket that it no longer keeps.
    pub version: Version,
    pub ticket: u64,
    /// The ticket's calls that must be skipped, because the caller has seen later epochs of their experts.
    pub void: Skipped,
    pub gradient: Payload,
}

/// A gradient, as it travels.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Payload {
    /// The gradient of a visit's sums.
    Rows(Quantized),
    /// The gradient of a shard's weights.
    Shard(ShardGradient),
}

impl Payload {
    pub fn rows(&self) -> Option<&Quantized> {
        match self {
            Self::Rows(rows) => Some(rows),
            Self::Shard(_) => None,
        }
    }

    pub fn wire_bytes(&self) -> usize {
        match self {
            Self::Rows(rows) => rows.wire_bytes(),
            Self::Shard(gradient) => gradient.wire_bytes(),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Accepted {
    /// How many versions the part had moved since the forward call. Of several, the most.
    pub staleness: u8,
    /// How much of it the bound on a member's influence has let through, from 0 (nothing) to 255 (all).
    pub counted: u8,
    pub input_gradient: InputGradient,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum InputGradient {
    /// The answer to a push, since a shard has no input.
    Push,
    /// Of one expert's input.
    Rows(Quantized),
    /// Of several experts' input, with what the gate needs to tell them apart.
    Mixed(Quantized, OutputDots),
    /// Of the input of only some of them. The others have moved, or are moving, and didn't take the gradient.
    Partial(Quantized, Skipped),
}

/// A bit for each of a ticket's calls, in their order, that its gradient did not reach.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Skipped(pub u32);

impl Skipped {
    pub fn has(self, place: usize) -> bool {
        self.0.checked_shr(place as u32).is_some_and(|rest| rest & 1 == 1)
    }
}

impl InputGradient {
    pub fn skipped(&self) -> Skipped {
        if let Self::Partial(_, skipped) = self { *skipped } else { Skipped::default() }
    }

    pub fn rows(&self) -> Option<&Quantized> {
        match self {
            Self::Rows(rows) | Self::Mixed(rows, _) | Self::Partial(rows, _) => Some(rows),
            Self::Push => None,
        }
    }
}

/// Why a host did not take an item. Nothing of a refused item reaches the weights.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// Its processor or uplink could not finish in time. A ticket is left unspent.
    Busy,
    /// It doesn't serve the part now, or not in the ticket's epoch.
    Moved,
    Stale,
    /// The ticket's gradient was taken before. A host says this in place of any other refusal.
    Duplicate,
    /// The ticket was dropped.
    Expired,
    /// Wrongly shaped, non-finite or enormous numbers.
    Invalid,
    /// It has no deltas from the caller's weights, and has lately sent the whole shard to others. Ask another trainer.
    Rationed,
    /// As `Moved`, but the ticket is from an earlier life of the host, which may have taken its gradient.
    Forgotten,
    /// It serves only some of a visit's experts. Each that it doesn't has a bit here, from the lowest up.
    PartlyMoved(u32),
    /// As `Duplicate`, but some of the ticket's experts were skipped then.
    PartlyTaken(Skipped),
}

impl Refusal {
    pub fn skipped(self) -> Skipped {
        if let Self::PartlyTaken(skipped) = self { skipped } else { Skipped::default() }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Busy => "busy",
            Self::Moved | Self::PartlyMoved(_) => "moved",
            Self::Stale => "stale",
            Self::Duplicate | Self::PartlyTaken(_) => "duplicate",
            Self::Expired => "expired",
            Self::Invalid => "invalid",
            Self::Rationed => "rationed",
            Self::Forgotten => "forgotten",
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BackwardReply {
    #[serde(deserialize_with = "at_most::<ITEMS_MAX, _, _>")]
    pub results: Vec<Result<Accepted, Refusal>>,
}

/// A [`Backward`] to shards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Push(pub Backward);

/// Tells a host that the certificates which it showed for these parts proved nothing, so that it fetches others.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CertificatesRefused(
    #[serde(deserialize_with = "at_most::<CERTIFICATES_MAX, _, _>")] pub Vec<PartId>,
);

impl Rpc for CertificatesRefused {
    type Reply = ();
    const METHOD: u8 = 200;
    const CLASS: Class = Class::Call;
    const PURPOSE: Purpose = Purpose::Custody;
    const BYTES_MAX: usize = 8 * CERTIFICATES_MAX;
    const REPLY_BYTES_MAX: usize = 0;
}

/// Asks a host that no longer owns these parts which of their tickets' gradients it took. For each it says `Duplicate`,
/// `Moved` or `Forgotten`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WereTaken(
    #[serde(deserialize_with = "at_most::<ITEMS_MAX, _, _>")] pub Vec<(PartId, Version, u64)>,
);

impl Rpc for WereTaken {
    type Reply = Vec<Refusal>;
    const METHOD: u8 = 69;
    const CLASS: Class = Class::Call;
    const PURPOSE: Purpose = Purpose::Calls;
    const BYTES_MAX: usize = 40 * ITEMS_MAX;
    const REPLY_BYTES_MAX: usize = 8 * ITEMS_MAX;
}

/// From an heir to an earlier owner of its part, which may be cut off from their council.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Succeeded {
    pub part: PartId,
    pub version: Version,
    pub certificate: OwnershipCertificate,
}

impl Rpc for Succeeded {
    type Reply = ();
    const METHOD: u8 = 70;
    const CLASS: Class = Class::Call;
    const PURPOSE: Purpose = Purpose::Custody;
    const BYTES_MAX: usize = MESSAGE_BYTES_MAX - CALL_BYTES_MAX;
    const REPLY_BYTES_MAX: usize = 0;
}

/// From an owner that may have been deposed, to one that claims a later epoch of its part.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskSuccession(pub PartId);

impl Rpc for AskSuccession {
    type Reply = Option<Succeeded>;
    const METHOD: u8 = 73;
    const CLASS: Class = Class::Call;
    const PURPOSE: Purpose = Purpose::Custody;
    const BYTES_MAX: usize = 8;
    const REPLY_BYTES_MAX: usize = Succeeded::BYTES_MAX;
}

macro_rules! rpc {
    ($request:ty => $reply:ty, $method:literal, $purpose:ident) => {
        impl Rpc for $request {
            type Reply = $reply;
            const METHOD: u8 = $method;
            const CLASS: Class = Class::Call;
            const PURPOSE: Purpose = Purpose::$purpose;
            const IS_TRAINING: bool = true;
            const BYTES_MAX: usize = MESSAGE_BYTES_MAX;
            const REPLY_BYTES_MAX: usize = MESSAGE_BYTES_MAX;
        }
    };
}

rpc!(Forward => ForwardReply, 64, Calls);
rpc!(Backward => BackwardReply, 65, Calls);
rpc!(Push => BackwardReply, 67, Trunk);

#[test]
fn golden() {
    hivemesh_testbed::golden::call::<Forward>();
    hivemesh_testbed::golden::call::<Backward>();
    hivemesh_testbed::golden::call::<Push>();
    hivemesh_testbed::golden::call::<Succeeded>();
    hivemesh_testbed::golden::call::<AskSuccession>();
    hivemesh_testbed::golden::call::<WereTaken>();
    hivemesh_testbed::golden::call::<CertificatesRefused>();
}

#[test]
fn a_message_of_too_many_items_is_not_read() {
    let is_read = |items| {
        let reply = ForwardReply { results: vec![Err(Refusal::Busy); items], notice: HostNotice::default() };
        postcard::from_bytes::<ForwardReply>(&postcard::to_stdvec(&reply).unwrap()).is_ok()
    };
    assert!(is_read(ITEMS_MAX) && !is_read(ITEMS_MAX + 1));
}
