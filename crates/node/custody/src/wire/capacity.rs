//! What a member can carry, and how much its leader gives it (`docs/internals/placement.md`).

use bytes::Bytes;
use hivemesh_ids::stand_in::scaled;
use serde::{Deserialize, Serialize};

/// The most that a member gets, however fast it is or claims to be.
pub const SHARE_MAX: f32 = 3.0;
/// A member whose share would be less hosts no experts. The bursts of its own training would overflow its link, and make
/// their answers late. For `loom` on home links it is about 15 Mbps.
const EXPERTS_SHARE_MIN: f32 = 0.55;
/// The same for shards, whose pulls can wait for such a burst.
const SHARDS_SHARE_MIN: f32 = 0.4;
/// The factor on such a share. It then brings parts only if nobody else has room.
const AS_LAST_RESORT: f32 = 1e-3;
/// A link under this many times what training needs is crowded. For `loom` that is 12 Mbps.
const CROWDED_UNDER: f32 = 1.75;
/// 4.4 Mbps. On a slower link even one expert's answers wait too long behind the member's own training. The pacer's
/// estimate never falls this low on doubtful evidence, though the bursts' rate does.
const SURELY_SLOW_BYTES_PER_S: f64 = 550_000.0;
/// A holder's uplink must be at least this share of what it is sent, for receipts, heirs and readers.
const FETCHED_PER_STORED: f32 = 0.25;

/// What a member does for the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Experts,
    Shards,
    Copies,
}

impl Role {
    pub const ALL: [Self; 3] = [Self::Experts, Self::Shards, Self::Copies];
}

/// What a member has measured of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacity {
    pub up_bytes_per_s: u64,
    pub down_bytes_per_s: u64,
    /// The uplink's rate by its bursts, if that is lower. Busy processors and peers delay bursts as a slow link does.
    pub burst_bytes_per_s: Option<u64>,
    /// What a trainer needs of each direction, to follow the trunk and keep one step going.
    pub training_bytes_per_s: u64,
    /// The calls to experts that its processor could just keep up with, by what they take of each direction.
    pub processor_bytes_per_s: u64,
    pub link_test: LinkTest,
    /// Its link or its processor has much to do.
    pub is_busy: bool,
    /// Calls queue for one of them.
    pub is_full: bool,
    /// It is using only a part of its link just now, for the sake of its household.
    pub is_backing_off: bool,
    /// How many of its experts' rows training goes without, in 255ths. `None` while no trainer reports any.
    pub dropped: Option<u8>,
}

/// Whether a member has [filled its link](crate::member::link_test) in order to measure it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum LinkTest {
    #[default]
    NotBegun,
    UnderWay,
    /// With the bytes a second that it found, up and down.
    Done(u64, u64),
}

/// Member to partner, before that test: will you take part?
#[derive(Debug, Serialize, Deserialize)]
pub struct MayTestLink;

/// Member to partner, in that test: take these bytes, and send me some if I ask.
#[derive(Debug, Serialize, Deserialize)]
pub struct Filler {
    pub bytes: Bytes,
    pub is_wanted_back: bool,
}

impl Capacity {
    /// The same, if its bursts are to be believed.
    pub fn by_bursts(self) -> Self {
        Self { up_bytes_per_s: self.burst_bytes_per_s.unwrap_or(self.up_bytes_per_s), ..self }
    }

    /// The same by the test of its link, if that has ended.
    pub fn as_tested(self) -> Option<Self> {
        let LinkTest::Done(up_bytes_per_s, down_bytes_per_s) = self.link_test else { return None };
        Some(Self { up_bytes_per_s, down_bytes_per_s, ..self })
    }

    /// The narrower direction.
    pub fn link_bytes_per_s(self) -> u64 {
        self.up_bytes_per_s.min(self.down_bytes_per_s)
    }

    /// What it has to spare for a role.
    pub fn bytes_per_s(self, role: Role, has_groups: bool) -> f32 {
        let [up, down] = [self.up_bytes_per_s, self.down_bytes_per_s].map(|rate| rate as f32);
        // In a swarm of narrow links, training has to make do with less.
        let spare = |link: f32| (link - self.training_bytes_per_s as f32).max(link / 3.0);
        let bytes_per_s = match role {
            Role::Experts if self.is_surely_slow() => spare(up.min(down)) * AS_LAST_RESORT,
            // Calls and their saves take about as much of either direction.
            Role::Experts => {
                // Where training needs most of a link, its bursts make answers late, even if others lack the cores.
                let is_crowded = up.min(down) < CROWDED_UNDER * self.training_bytes_per_s as f32;
                spare(up.min(down)).min(self.processor_bytes_per_s as f32)
                    / if is_crowded { 2.0 } else { 1.0 }
            }
            // A small shard's owner mostly sends, and a large one's mostly receives, since its deltas go down trees.
            Role::Shards => spare(up.min(down)),
            // A large save's holders pass on two deltas for every three that they receive.
            Role::Copies if has_groups => spare(down).min(1.5 * spare(up)),
            // Copies only arrive, so they go where the downlink is wider than calls can use.
            Role::Copies => (down - up.min(down) / 2.0).min(up / FETCHED_PER_STORED),
        };
        bytes_per_s.max(1.0)
    }

    fn is_surely_slow(self) -> bool {
        (self.link_bytes_per_s() as f64) < scaled(SURELY_SLOW_BYTES_PER_S)
    }

    /// Whether its link has been in demand. Only then does the estimate rise to the truth.
    pub fn is_link_known(self) -> bool {
        self.is_busy || self.as_tested().is_some()
    }

    /// Whether it is known to have no more for the role. An estimate that has dipped stays low until the link is busy.
    pub fn is_upper_bound(self, role: Role) -> bool {
        let is_processor =
            role == Role::Experts && self.bytes_per_s(role, false) >= self.processor_bytes_per_s as f32;
        self.is_busy || self.is_surely_slow() || is_processor
    }

    pub fn dropped_share(self) -> Option<f32> {
        self.dropped.map(|dropped| f32::from(dropped) / 255.0)
    }
}

/// What a leader has decided of a member. The member shows it to the next leader, so that an election moves nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shares {
    /// For each role, as eighths of a doubling from the usual member's.
    steps: [i8; 3],
    /// They have been set from the test of its link.
    pub are_tested: bool,
    /// It is given more experts only if nobody else has room.
    pub experts_max: Option<u32>,
}

impl Shares {
    pub const EVEN: Self = Self { steps: [0; 3], are_tested: false, experts_max: None };

    pub fn get(self, role: Role) -> f32 {
        (f32::from(self.steps[role as usize]) / 8.0).exp2().min(SHARE_MAX)
    }

    pub fn set(&mut self, role: Role, share: f32) {
        self.steps[role as usize] = (8.0 * share.min(SHARE_MAX).log2()).round() as i8;
    }

    pub fn hosts(self, role: Role) -> bool {
        self.get(role) >= if role == Role::Experts { EXPERTS_SHARE_MIN } else { SHARDS_SHARE_MIN }
    }

    /// The share by which it is given experts, or shards.
    pub fn hosted(self, role: Role) -> f32 {
        self.get(role) * if self.hosts(role) { 1.0 } else { AS_LAST_RESORT }
    }
}
