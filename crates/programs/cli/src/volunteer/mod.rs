//! A real volunteer's node, with what the swarm needn't know about: limits, usage, and when to rest.
//!
//! Resting is leaving. The node hands everything over and its thread ends, so a paused volunteer gives
//! nothing at all; only this supervisor and the page stay, ready to start the node's next life.

mod bottleneck;
mod card;
mod contention;
mod control_group;
mod date;
mod departure;
mod drivers;
mod forwarding;
mod fresh_invite;
mod handover;
mod hours;
mod life;
mod limits;
mod machine;
mod memory;
mod pace;
mod progress;
mod records;
mod roll_call;
mod signals;
mod slowness;
mod socket;
mod supervisor;
mod swarm_view;
mod together;
mod traffic;
mod upgrade;
mod usage;
mod writing;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hivemesh_card::Card;
use hivemesh_ids::PeerId;
use hivemesh_net::{DialError, Duplicate};
use hivemesh_node::{Allowance, Node, NodeStatus, sanitize_name};
use hivemesh_run::{Invite, OrderSet, plain_text};
use parking_lot::Mutex;
use time::OffsetDateTime;
use tokio::sync::watch;

pub use card::watch_card;
pub use contention::BackOffPolicy;
pub use date::check_date;
pub use departure::{Departure, Removal, remove_files};
pub use hours::{Hours, watch_input};
pub use life::within;
pub use limits::{LimitChanges, LimitFlags, Limits};
pub use machine::machine_id;
pub use progress::show_progress;
pub use records::{Unsaved, keep_records};
pub use roll_call::RollCall;
pub use signals::{handle_signals, stop_signal};
pub use supervisor::{NodePlan, supervise};
pub use swarm_view::SwarmView;
pub use usage::{UsageTotals, forget_work};
pub use writing::Writing;

use bottleneck::{RecentUse, Room};
use card::CardDemand;
use contention::Contention;
use drivers::Drivers;
use memory::MemoryGuard;
#[cfg(feature = "demo")]
pub use memory::favour_speed;
use records::{FOLDER_MOVED, Revisions};
use slowness::RecentService;
use swarm_view::SwarmWatcher;
use traffic::Calendar;
use usage::UsageTracker;

use crate::compatibility;
use crate::home::{FolderLock, Home, Settings};
use crate::stall::{Stall, idle_warning};
use crate::status::{Message, Phase, Rest, Status};
use crate::waiting::{Abandoned, Lost, Waiting};

pub struct Volunteer {
    pub home: Home,
    pub card: Card,
    lock: FolderLock,
    /// Held while a record is written, or the files are removed.
    folder_in_use: Mutex<()>,
    id: PeerId,
    page_url: String,
    state: Mutex<VolunteerState>,
    watcher: Arc<SwarmWatcher>,
    departures: watch::Sender<Option<Departure>>,
}

struct VolunteerState {
    settings: Settings,
    revisions: Revisions,
    has_folder_moved: bool,
    /// Another release last used the folder, and nothing is written there until the swarm speaks this one's protocol.
    is_folder_held: bool,
    /// What it speaks meanwhile, if any member has said.
    swarm_protocol: Option<u8>,
    /// That of the last life, which may not be the usual one in the settings.
    port: Option<u16>,
    /// Why the last life could not have that port, or could not begin at all.
    port_trouble: Option<String>,
    /// What the next life joins with.
    invite: Invite,
    /// To another run, or for another member. This node hands over, and one with that invite takes its place.
    next_invite: Option<Invite>,
    usage: UsageTracker,
    memory: MemoryGuard,
    contention: Contention,
    card_demand: CardDemand,
    drivers: Drivers,
    recent_use: RecentUse,
    recent_service: RecentService,
    phase: Phase,
    /// Of the whole swarm's count of tokens.
    stall: Stall,
    /// From when a life has joined until it ends.
    node: Option<Node>,
    refusal: Option<DialError>,
    /// From when a life has yielded to another node with its key, until the volunteer resumes.
    yielded_to: Option<Duplicate>,
    run_name: String,
    id: PeerId,
    /// Since the keyboard or the mouse was last used. `None` if the system doesn't say.
    idle: Option<Duration>,
    leaving: bool,
    /// See [`hivemesh_node::Profile::is_stopping`].
    is_stopping: bool,
    removal: Option<Removal>,
    /// From when somebody asks whether the folder is needed, until the swarm has been asked.
    wants_confirmation: bool,
    /// What the last handover left undone, in words.
    shortfalls: Vec<String>,
}

impl VolunteerState {
    fn allowance(&self) -> Allowance {
        let allowance =
            Allowance { memory_bytes: Some(self.memory.allowed_bytes()), ..self.settings.limits.allowance() };
        self.contention.applied_to(allowance, self.settings.back_off)
    }

    fn is_at_traffic_cap(&self) -> bool {
        let is_at = |cap| self.usage.traffic().is_at_cap(cap, self.usage.totals().bytes_per_s);
        self.settings.limits.monthly_bytes().is_some_and(is_at)
    }

    /// Under the monthly cap, if there is one.
    fn bytes_left(&self) -> Option<u64> {
        Some(self.usage.traffic().bytes_left(self.settings.limits.monthly_bytes()?))
    }

    fn traffic_in_doubt(&self) -> Option<Rest> {
        self.settings.limits.monthly_gb?;
        let unrecorded =
            (self.usage.is_unrecorded() && !self.is_folder_held).then_some(Rest::TrafficUnrecorded);
        self.usage.is_count_lost().then_some(Rest::TrafficUnknown).or(unrecorded)
    }

    fn troubles(&self) -> Vec<String> {
        if self.has_folder_moved {
            return vec![FOLDER_MOVED.into()];
        }
        let unsaved = self.revisions.failure.clone().map(|why| Unsaved(why).to_string());
        self.usage.troubles().into_iter().chain(unsaved).chain(self.port_trouble.clone()).collect()
    }

    fn reason_to_rest(&self) -> Option<Rest> {
        let cap_bytes = self.settings.limits.monthly_bytes();
        let reasons = [
            (self.leaving || self.next_invite.is_some(), Rest::Leaving),
            (self.settings.paused || self.removal.is_some(), Rest::Paused),
            (self.has_folder_moved, Rest::CannotStart),
            (self.yielded_to.is_some(), Rest::Duplicate(self.yielded_to.and_then(|other| other.address))),
            (
                cap_bytes.is_some_and(|cap| self.usage.traffic().is_used_up_for_the_month(cap)),
                Rest::MonthsTraffic,
            ),
            (cap_bytes.is_some_and(|cap| self.usage.traffic().is_used_up_for_today(cap)), Rest::Traffic),
            (self.is_at_traffic_cap(), Rest::Traffic),
            (self.memory.must_rest(), Rest::Memory),
        ];
        reasons
            .into_iter()
            .find_map(|(holds, reason)| holds.then_some(reason))
            .or_else(|| self.traffic_in_doubt())
            .or_else(|| self.reason_to_wait())
    }

    /// A run without a corpus waits for others' trainers as a matter of course.
    fn idle_warning(&mut self, status: Option<&NodeStatus>) -> Option<String> {
        let should_train = |node: &NodeStatus| {
            !node.run_paused && !node.progress.has_stopped() && node.custody.gathering.is_none()
        };
        let tokens = status.and_then(|node| node.progress.tokens).unwrap_or(0);
        let stalled = self.stall.note(Instant::now(), tokens, !status.is_some_and(should_train));
        let run = Some(self.node.as_ref()?.run()).filter(|run| run.data.is_some())?;
        idle_warning(stalled, run.validation()?)
    }

    fn reason_to_wait(&self) -> Option<Rest> {
        let Limits { hours, idle_minutes, .. } = self.settings.limits;
        if let Some(hours) = hours.filter(|hours| !hours.allow_now(self.id)) {
            return Some(Rest::OutsideHours(hours));
        }
        let wanted_s = 60.0 * idle_minutes?;
        self.idle
            .map_or(Some(Rest::IdleUnknown), |idle| (idle.as_secs_f64() < wanted_s).then_some(Rest::InUse))
    }
}

fn calendar(settings: &Settings, id: PeerId) -> Calendar {
    let day_begins_s = u32::from_le_bytes([id.0[0], id.0[1], id.0[2], id.0[3]]);
    Calendar { billing_day: settings.limits.billing_day.unwrap_or(1), day_begins_s }
}

impl Volunteer {
    pub fn new(
        home: Home,
        lock: FolderLock,
        settings: Settings,
        invite: Invite,
        id: PeerId,
        page_url: String,
    ) -> Arc<Self> {
        let state = VolunteerState {
            memory: MemoryGuard::new(Instant::now(), settings.limits.memory_bytes()),
            contention: Contention::default(),
            card_demand: CardDemand::default(),
            drivers: Drivers::default(),
            recent_use: RecentUse::default(),
            recent_service: RecentService::default(),
            usage: UsageTracker::open(home.usage_file(), calendar(&settings, id)),
            port: settings.port,
            port_trouble: None,
            revisions: Revisions::default(),
            has_folder_moved: false,
            is_folder_held: home.is_another_releases(),
            swarm_protocol: None,
            next_invite: None,
            settings,
            invite,
            phase: Phase::Joining { since: Instant::now() },
            stall: Stall::default(),
            node: None,
            refusal: None,
            yielded_to: None,
            run_name: String::new(),
            id,
            idle: Some(Duration::ZERO),
            leaving: false,
            is_stopping: false,
            removal: None,
            wants_confirmation: false,
            shortfalls: Vec::new(),
        };
        Arc::new(Self {
            home,
            lock,
            folder_in_use: Mutex::default(),
            card: card::new(state.settings.back_off),
            id,
            page_url,
            state: Mutex::new(state),
            watcher: Arc::default(),
            departures: watch::Sender::new(None),
        })
    }

    pub async fn set_paused(self: &Arc<Self>, paused: bool) -> Result<()> {
        {
            let mut state = self.state.lock();
            (state.yielded_to, state.removal) = (None, None);
            if paused {
                state.doubt_last_handover(Rest::Paused);
            }
        }
        self.change_settings(|settings| settings.paused = paused).await
    }

    pub async fn set_name(self: &Arc<Self>, name: &str) -> Result<()> {
        self.change_settings(|settings| settings.name = sanitize_name(name.trim())).await
    }

    pub async fn change_limits(self: &Arc<Self>, changes: &LimitChanges) -> Result<()> {
        let limits = self.state.lock().settings.limits.with(changes)?;
        // The page sends no changes when its form is applied as it stands.
        if changes.is_empty() || changes.contains_key("monthly_gb") {
            self.state.lock().usage.accept_count(OffsetDateTime::now_utc());
        }
        self.change_settings(|settings| settings.limits = limits).await
    }

    pub fn node(&self) -> Result<Node> {
        self.state.lock().node.clone().context("the node is not in the swarm just now; see `hivemesh status`")
    }

    pub fn status(&self) -> Status {
        let mut state = self.state.lock();
        let mut status = Status {
            version: env!("CARGO_PKG_VERSION").into(),
            run: state.run_name.clone(),
            name: state.settings.name.clone(),
            id: self.id.to_string(),
            page: self.page_url.clone(),
            port: state.port,
            paused: state.settings.paused || state.removal.is_some(),
            is_leaving: state.leaving,
            may_change_invite: state.may_change_invite(),
            swarm_protocol: state.swarm_protocol,
            shortfalls: state.shortfalls.clone(),
            folder: self.home.dir.display().to_string(),
            folder_needed: state.settings.folder_needed || state.has_folder_moved,
            limits: state.settings.limits,
            totals: state.usage.totals(),
            memory_bytes: memory::used_bytes() + state.drivers.memory_bytes(),
            memory_limit_bytes: state.settings.limits.memory_bytes(),
            next_share_in_s: state
                .usage
                .until_next_share_s(OffsetDateTime::now_utc(), state.settings.limits.monthly_bytes()),
            arithmetic: state.node.as_ref().map(|_| state.arithmetic_in_words(&self.card)),
            limited_by: state.node.as_ref().map(|node| state.recent_use.bottleneck_in_words(Room::of(node))),
            troubles: state.troubles(),
            members: state.node.as_ref().and_then(|_| self.watcher.roll_call()),
            node: state.node.as_ref().map(Node::status),
            ..Status::default()
        };
        // A node that is turned away hears nothing of the run, and must not take that for the run's troubles.
        if status.explain_refusal(state.phase, state.refusal) {
            status
                .troubles
                .extend(status.node.iter().flat_map(|node| compatibility::troubles(&node.compatibility)));
            return status;
        }
        if let Some((node, NodeStatus { custody, .. })) = state.node.as_ref().zip(status.node.as_ref()) {
            status.waiting = Waiting::list(&node.run().model, &custody.waiting);
            status.lost = Lost::list(&node.run().model, custody);
            status.abandoned = Abandoned::list(&node.run().model, &custody.abandoned);
        }
        if let Some(node) = &state.node {
            status.purpose = node.run().purpose.as_deref().map(plain_text);
            status.message = node.orders(OrderSet::message).map(|(text, unix_s)| Message { text, unix_s });
            status
                .notes
                .extend(state.contention.in_words(state.settings.back_off, node.net().is_backing_off()));
        }
        status.explain(state.phase);
        status.troubles.extend(state.idle_warning(status.node.as_ref()));
        status
            .troubles
            .extend(status.node.iter().flat_map(|node| compatibility::troubles(&node.compatibility)));
        status.troubles.extend(crate::mirror::trouble());
        if let Some(node) = state.node.as_ref().filter(|_| state.settings.organiser_folder.is_some()) {
            status.troubles.extend(compatibility::too_old(&self.watcher.too_old(node)));
        }
        status
    }

    /// A new one is drawn only while somebody keeps calling this.
    pub fn writing(&self) -> Option<Writing> {
        self.watcher.writing()
    }

    /// The view is refreshed only while somebody keeps calling this.
    pub fn swarm(&self) -> SwarmView {
        self.watcher.view(self.state.lock().node.as_ref())
    }
}
