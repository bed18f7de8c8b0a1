//! This node as the owner of parts. Start with [`save`], which is the path from an applied gradient to a committed save.

#[cfg(feature = "hostile")]
mod attack;
mod certificate;
mod challenges;
mod commit;
mod delivery;
mod departure;
mod draft;
mod due;
mod ignored_save;
mod interval;
mod lease;
mod part;
mod replicate;
mod roll_call;
mod save;
mod setback;
mod sources;
mod start;
mod wasted_work;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_ids::stand_in::scaled;
use hivemesh_ids::{PartId, Version};
use hivemesh_world::World;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Semaphore;

use crate::context::Context;
use crate::limits::FETCH_BYTES_AT_ONCE;
use crate::membership::{CouncilMembership, Memberships};
use challenges::FailedChallenges;
use departure::Departure;
use due::{Lane, SaveQueue, SizeClass};
use ignored_save::IgnoredSave;
use lease::Lease;
use part::OwnedPart;
use replicate::FailedTransfers;
use sources::Sources;
use wasted_work::WastedWork;

pub struct PartOwner {
    context: Arc<Context>,
    memberships: Memberships,
    /// By the council's number.
    councils: Vec<Mutex<CouncilParts>>,
    /// Bounds the bytes that are being fetched and loaded at once. With more, on a busy link none would arrive in time.
    loads: Semaphore,
    failed_challenges: Mutex<FailedChallenges>,
    /// `None` unless this node is leaving.
    departure: Mutex<Option<Departure>>,
}

/// The parts that one council has given to this node.
#[derive(Default)]
struct CouncilParts {
    parts: BTreeMap<PartId, OwnedPart>,
    begun: BTreeMap<PartId, start::BegunEpochs>,
    /// When the council first gave this node a part.
    first_given: Option<Instant>,
    lease: Lease,
    /// One for each [`SizeClass`].
    queues: [SaveQueue; SizeClass::ALL.len()],
    failed_transfers: FailedTransfers,
    sources: Sources,
    /// The leader's rank, for how long it has polled this node, and when that was last added to.
    led: Option<((u32, u64), Duration, Instant)>,
    ignored_saves: BTreeMap<Lane, IgnoredSave>,
    ignored_starts: IgnoredSave,
    wasted_work: WastedWork,
    /// When each of these parts was last given back with steps that could not be saved.
    given_back_unsaved: BTreeMap<PartId, Instant>,
}

impl PartOwner {
    pub fn new(context: Arc<Context>, memberships: Memberships) -> Arc<Self> {
        Arc::new(Self {
            councils: memberships.iter().map(|_| Mutex::default()).collect(),
            loads: Semaphore::new(scaled(FETCH_BYTES_AT_ONCE)),
            failed_challenges: Mutex::default(),
            departure: Mutex::default(),
            context,
            memberships,
        })
    }

    /// The parts that the council has given to this node, whether or not they have loaded.
    pub fn parts(&self, council: u16) -> Vec<PartId> {
        self.council(council).parts.keys().copied().collect()
    }

    /// Those that have loaded, with their epochs.
    pub fn running(&self, council: u16) -> Vec<(PartId, u32)> {
        let parts = &self.council(council).parts;
        let running = parts.iter().filter(|(_, owned)| owned.has_loaded());
        running.map(|(&part, owned)| (part, owned.epoch_start.epoch)).collect()
    }

    pub fn all_running(&self) -> impl Iterator<Item = PartId> {
        (0..self.context.layout.councils()).flat_map(|council| self.running(council)).map(|(part, _)| part)
    }

    pub fn first_given(&self, council: u16) -> Option<Instant> {
        self.council(council).first_given
    }

    /// The share of this node's capacity that serving all its parts takes.
    pub fn load(&self) -> f32 {
        self.all_running().map(|part| self.context.host.load(part)).sum()
    }

    /// When the oldest update that is not saved was made.
    pub fn unsaved_since(&self) -> Option<Instant> {
        let oldest = |council: &Mutex<CouncilParts>| {
            council.lock().parts.values().filter_map(|owned| owned.unsaved_since).min()
        };
        self.councils.iter().filter_map(oldest).min()
    }

    /// How many of this node's parts have steps that are not saved.
    pub fn unsaved_parts(&self) -> usize {
        let of_council = |council: &Mutex<CouncilParts>| {
            council.lock().parts.iter().filter(|&(&part, owned)| self.would_lose_steps(part, owned)).count()
        };
        self.councils.iter().map(of_council).sum()
    }

    /// Whether any of them only waits for its holders to believe how far it has moved.
    pub fn is_holding_back(&self) -> bool {
        let is_held_back = |owned: &OwnedPart| owned.hindrance() == Some(setback::Hindrance::HeldBack);
        self.councils.iter().any(|council| council.lock().parts.values().any(is_held_back))
    }

    fn has_submitted_all_steps(&self, part: PartId, owned: &OwnedPart) -> bool {
        self.context.host.version(part) == owned.submitted_version()
    }

    fn would_lose_steps(&self, part: PartId, owned: &OwnedPart) -> bool {
        let version = self.context.host.version(part).filter(|_| owned.has_loaded());
        version.is_some_and(|version| owned.is_unsaved(version))
    }

    /// How long the council's present leader has been polling this node. Its clock may have stood still at other times.
    fn led_for(&self, council: u16) -> Duration {
        let rank = self.context.directory.rank(council);
        let led = self.council(council).led.filter(|&(known, ..)| Some(known) == rank);
        led.map_or(Duration::ZERO, |(_, time, _)| time)
    }

    fn world(&self) -> &World {
        self.context.world()
    }

    fn membership(&self, council: u16) -> &CouncilMembership {
        &self.memberships[usize::from(council)]
    }

    fn council(&self, council: u16) -> MutexGuard<'_, CouncilParts> {
        self.councils[usize::from(council)].lock()
    }

    /// Runs `act` if this node still owns the part in `version`'s epoch.
    fn with_part<T>(
        &self,
        part: PartId,
        version: Version,
        act: impl FnOnce(&mut OwnedPart) -> T,
    ) -> Option<T> {
        let parts = &mut self.council(self.context.layout.council_of(part)).parts;
        parts.get_mut(&part).filter(|owned| owned.epoch_start.same_epoch(version)).map(act)
    }

    fn owns(&self, part: PartId, version: Version) -> bool {
        self.with_part(part, version, |_| ()).is_some()
    }
}
