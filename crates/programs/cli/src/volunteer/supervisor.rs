//! Starts the node, records its usage, enforces its limits, and ends its life when there is a reason to rest.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU16;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hivemesh_net::DialError;
use hivemesh_node::{JoinError, Node, NodeConfig, Profile, follow_names, stored_run_file};
use hivemesh_run::{Invite, plain_text};
use hivemesh_world::real::{self, Folder, NoDisk, Udp};
use hivemesh_world::{Readings, Socket};
use time::OffsetDateTime;
use tokio::time::{sleep, timeout};

use super::contention::{BackOffPolicy, LoadSampler};
use super::forwarding::forward_port;
use super::handover::Handover;
use super::life::{self, LastJobs, Life};
use super::socket::IdlePort;
use super::together::{ALL_HAVE_STOPPED, until_all_stop};
use super::upgrade::await_the_swarm;
use super::{Volunteer, calendar};
use crate::limits::TICK;
use crate::organiser_folder::OrganiserFolder;
use crate::status::{Phase, Rest};
use crate::{address, allocator, mirror};

/// How often a node that has found nobody yet looks up its invite's host names again.
const RESOLVE_EVERY: Duration = Duration::from_secs(30);
/// How often a node without peers asks whether it is being turned away.
const REFUSAL_CHECK_EVERY: Duration = Duration::from_secs(10);
/// How long a node that only wants to hand over may take to start. One that has lost its run file waits for a member.
const START_AWAITED: Duration = Duration::from_secs(120);
/// Between two tries at a port or a folder that can't be had.
const BEGIN_AGAIN_AFTER: Duration = Duration::from_secs(2);

/// How each life starts.
pub struct NodePlan {
    pub config: NodeConfig,
    pub address: SocketAddr,
    pub any_port_will_do: bool,
    pub map_port: bool,
    pub folder: Option<OrganiserFolder>,
    pub found: bool,
    /// An earlier life of this process ended as the run's only voter. Its folder is then no old copy.
    pub led_alone: bool,
}

/// Returns when the volunteer has left, or has a [next invite](Volunteer::next_invite).
pub async fn supervise(volunteer: &Arc<Volunteer>, mut plan: NodePlan) -> Result<()> {
    let (mut last_jobs, mut idle_port) = (LastJobs::default(), IdlePort::default());
    // Whether a handover that has just ended left nothing behind.
    let mut is_confirmed = false;
    let mut is_first_turn = true;
    loop {
        volunteer.account(Duration::ZERO, &Readings::default(), idle_port.take_bytes());
        if volunteer.next_invite().is_some() {
            volunteer.state.lock().usage.save();
            volunteer.save_records().await;
            last_jobs.finish().await;
            return Ok(());
        }
        let (reason, must_ask_again, has_cap) = {
            let state = volunteer.state.lock();
            (state.reason_to_rest(), state.must_ask_again(), state.bytes_left().is_some())
        };
        let is_first_turn = std::mem::take(&mut is_first_turn);
        let was_confirmed = std::mem::take(&mut is_confirmed);
        if let Some(reason) = reason.filter(|_| !must_ask_again) {
            volunteer.state.lock().phase = Phase::Resting(reason);
            if volunteer.depart_if_asked(was_confirmed, &mut last_jobs).await? {
                let _unless_they_hang = timeout(4 * TICK, last_jobs.finish()).await;
                return Ok(());
            }
            allocator::give_back();
            // Nobody dials a node that has never joined, and a port that it wasn't given may be another node's.
            let is_own_port = !plan.any_port_will_do || volunteer.state.lock().usage.totals().online_s > 0.0;
            idle_port.count_for_a_tick(Some(plan.address).filter(|_| has_cap && is_own_port)).await;
            continue;
        }
        idle_port.close();
        volunteer.state.lock().phase =
            reason.map_or(Phase::Joining { since: Instant::now() }, Phase::HandingOver);
        last_jobs.finish().await;
        let life = match begin_life(volunteer, &mut plan).await {
            Ok(life) => life,
            // Whoever has just started the program is there to read why.
            Err(error) if is_first_turn => return Err(error),
            Err(error) => {
                {
                    let state = &mut *volunteer.state.lock();
                    (state.port_trouble, state.wants_confirmation) = (Some(error.to_string()), false);
                    state.phase = Phase::Resting(Rest::CannotStart);
                }
                sleep(BEGIN_AGAIN_AFTER).await;
                continue;
            }
        };
        let was_held = volunteer.state.lock().is_folder_held;
        let outcome = tokio::select! {
            biased;
            () = track_usage(volunteer, &life) => Ok(false),
            outcome = await_the_swarm(volunteer, &life, &plan, reason.is_none()), if was_held => outcome.map(|()| false),
            outcome = live(volunteer, &life, &plan, reason), if !was_held => outcome,
        };
        let (node, is_for_good) = {
            let state = volunteer.state.lock();
            (state.node.clone(), state.leaving || state.removal.is_some() || state.next_invite.is_some())
        };
        if let Some(node) = node {
            plan.led_alone = node.custody().may_lead_alone();
            life.say_goodbye(node.net().clone(), is_for_good).await;
        }
        volunteer.account(Duration::ZERO, &Readings::default(), life.socket.take_bytes());
        last_jobs = life.end();
        {
            let state = &mut *volunteer.state.lock();
            (state.node, state.recent_service, state.is_stopping) = Default::default();
            // A life that has only found the swarm upgraded has asked it nothing yet.
            state.wants_confirmation &= was_held && !state.is_folder_held;
            state.usage.save();
        }
        volunteer.save_records().await;
        volunteer.release_folder_if_unused(&mut last_jobs).await;
        if outcome.is_err() {
            last_jobs.finish().await;
        }
        is_confirmed = outcome?;
    }
}

/// Invites and routers lead to the node's usual port. So another one stands in only for a life in which that is taken.
async fn begin_life(volunteer: &Volunteer, plan: &mut NodePlan) -> Result<Life> {
    let (home, policy) = (volunteer.home.clone(), volunteer.state.lock().settings.back_off);
    let (wished, any_port_will_do, lock) = (plan.address, plan.any_port_will_do, volunteer.lock.clone());
    let drivers = volunteer.state.lock().drivers.clone();
    let begin = move || {
        anyhow::ensure!(lock.is_in_place(), super::records::FOLDER_MOVED);
        Life::begin(home.open_store()?, wished, any_port_will_do, policy, drivers)
    };
    let life = tokio::task::spawn_blocking(begin).await??;
    let (state, usual, port) = (&mut *volunteer.state.lock(), wished.port(), life.socket.local_addr().port());
    state.port = Some(port);
    state.port_trouble = (state.settings.port == Some(usual) && port != usual).then(|| {
        format!(
            "UDP port {usual} is taken, so this node uses {port} for now, and invites that name the first don't lead to \
             it; free that port and start the node again, or choose another for good with --port"
        )
    });
    if state.port_trouble.is_none() {
        plan.address = life.socket.local_addr();
    }
    Ok(life)
}

/// A node that has a `reason` to rest from the start only hands over. Returns whether others have taken over everything.
async fn live(
    volunteer: &Arc<Volunteer>,
    life: &Life,
    plan: &NodePlan,
    reason: Option<Rest>,
) -> Result<bool> {
    let node = match join(volunteer, life, plan, reason.is_none()).await {
        Ok(Some(node)) => node,
        Err(error) if reason.is_none() => return Err(error),
        Ok(None) | Err(_) => return Ok(false),
    };
    let may_map = plan.map_port && !plan.address.ip().is_loopback();
    let port = NonZeroU16::new(life.socket.local_addr().port()).filter(|_| may_map);
    let has_originals = plan.config.corpus_originals.is_some();
    let handover = |reason| Handover { life, node: &node, has_originals, reason };
    let work_and_hand_over = async {
        if let Some(reason) = reason {
            return Some(handover(reason).after_rest().await);
        }
        volunteer.state.lock().phase = Phase::Running;
        let reason = tokio::select! {
            biased;
            reason = reason_to_rest(volunteer) => reason,
            never = notice_refusals(volunteer, life, &node) => never,
        };
        if matches!(reason, Rest::Duplicate(_)) {
            return None;
        }
        volunteer.state.lock().phase = Phase::HandingOver(reason);
        // Nobody would take anything from a node that is turned away, and asking takes a minute.
        let is_turned_away = volunteer.state.lock().refusal.is_some() && node.dht().peers().is_empty();
        if node.status().banned || is_turned_away {
            return None;
        }
        let handover = handover(reason);
        tokio::select! {
            biased;
            shortfalls = handover.after_work() => Some(shortfalls),
            () = until_all_stop(volunteer, &node) => Some(vec![ALL_HAVE_STOPPED.into()]),
        }
    };
    let shortfalls = tokio::select! {
        biased;
        shortfalls = work_and_hand_over => shortfalls,
        never = forward_port(volunteer, &node, port) => never,
    };
    let Some(shortfalls) = shortfalls else { return Ok(false) };
    shortfalls.iter().for_each(|words| eprintln!("{words}"));
    let is_confirmed = shortfalls.is_empty();
    volunteer.state.lock().shortfalls = shortfalls;
    let _or_later = volunteer.change_settings(|settings| settings.folder_needed = !is_confirmed).await;
    Ok(is_confirmed)
}

/// `None` if this life is to end before it has joined.
async fn join(volunteer: &Arc<Volunteer>, life: &Life, plan: &NodePlan, works: bool) -> Result<Option<Node>> {
    let mut config = plan.config.clone();
    config.train &= works;
    let invite = volunteer.state.lock().invite.clone();
    let founding = volunteer.state.lock().settings.invite().and_then(|known| known.founding());
    config.invite = address::resolved(&invite.or_founding(founding)).await?;
    let addresses = config.invite.addresses().to_vec();
    config.allowance = volunteer.state.lock().allowance();
    // Found only once the port is bound. If it were taken, the key would be tied to this folder for nothing.
    if let Some(folder) = plan.folder.as_ref().filter(|_| plan.found && works) {
        config.founding = folder.founding(&config.invite, volunteer.id).await?;
        if config.founding.is_none() && volunteer.state.lock().settings.invite().is_none() {
            tell!("This key has founded its run already, so this node joins as any other does.");
        }
    }
    let founds = config.founding.is_some();
    let start = life::within(&life.world, Node::start(life.world.clone(), life.socket.clone(), config));
    let node = tokio::select! {
        biased;
        started = start => match started.context("the node's thread ended")? {
            Err(JoinError::Duplicate(other)) => {
                volunteer.state.lock().yielded_to = Some(other);
                return Ok(None);
            }
            Ok(node) => node,
            Err(error) => {
                // A founder lets nobody in until its run file is on its disk.
                if let Some(folder) = plan.folder.as_ref().filter(|_| founds)
                    && stored_run_file(&Folder::open(volunteer.home.store())?).await.is_none()
                {
                    folder.release_founding(volunteer.id)?;
                }
                return Err(error.into());
            }
        },
        _ = reason_to_rest(volunteer), if works => return Ok(None),
        () = sleep(START_AWAITED), if !works => return Ok(None),
        () = volunteer.invite_other_than(&invite), if !founds => return Ok(None),
        () = new_address(&invite, &addresses), if !founds => return Ok(None),
    };
    if plan.led_alone {
        node.custody().confirm_alone();
    }
    if let Some(Err(error)) = plan.folder.as_ref().map(|folder| folder.note_founded(&node.fresh_invite())) {
        tracing::warn!("the organiser's folder has no note of the founding: {error:#}");
    }
    if let Some(warning) = plan.folder.as_ref().and_then(|folder| folder.ignored_edits(node.run())) {
        eprintln!("Warning: {warning}");
    }
    if founds {
        let until = match (&node.run().data, &node.run().import) {
            (Some(_), _) => "`hivemesh status` says that it is safe for you to leave",
            (None, Some(_)) => "`hivemesh status` has stopped warning of imported parts",
            (None, None) => "a few volunteers have joined",
        };
        tell!("Founded the run. It no longer needs this machine once {until}.");
    }
    // Save the invite only after joining, so that one that leads nowhere doesn't tie the folder to its run.
    let saved = volunteer.change_settings(|settings| {
        settings.invite = invite.or_founding_of(&node.fresh_invite()).to_string();
        settings.port = Some(plan.address.port());
        settings.folder_needed = true;
    });
    if saved.await.is_ok() {
        let home = volunteer.home.clone();
        tokio::task::spawn_blocking(move || home.forget_pending_invite());
    }
    life.world.spawn(follow_names(node.net().clone(), node.dht().clone(), addresses, move || {
        let invite = invite.clone();
        async move { address::resolved(&invite).await.map(|now| now.addresses().to_vec()).unwrap_or_default() }
    }));
    life.world.spawn(volunteer.watcher.clone().watch(
        node.clone(),
        founds,
        volunteer.state.lock().settings.organiser_folder.is_some(),
    ));
    let state = &mut *volunteer.state.lock();
    (state.node, state.run_name) = (Some(node.clone()), plain_text(&node.run().name));
    state.shortfalls.clear();
    Ok(Some(node))
}

/// Ends when one of the invite's host names has come to lead somewhere new, as a home's does.
async fn new_address(invite: &Invite, known: &[SocketAddr]) {
    loop {
        sleep(RESOLVE_EVERY).await;
        if address::resolved(invite)
            .await
            .is_ok_and(|now| now.addresses().iter().any(|address| !known.contains(address)))
        {
            return;
        }
    }
}

pub(super) async fn reason_to_rest(volunteer: &Volunteer) -> Rest {
    loop {
        if let Some(reason) = volunteer.state.lock().reason_to_rest() {
            return reason;
        }
        sleep(TICK).await;
    }
}

/// A node that is banned, or too old for its swarm, would otherwise only seem to have no peers.
async fn notice_refusals(volunteer: &Volunteer, life: &Life, node: &Node) -> ! {
    loop {
        let own = node.clone();
        let check = async move { if own.dht().peers().is_empty() { own.refusal().await } else { None } };
        let refusal = life::within(&life.world, check).await.flatten();
        volunteer.state.lock().refusal = refusal;
        if refusal == Some(DialError::Uninvited) {
            let (ip, invite) = (life.socket.local_addr().ip(), volunteer.state.lock().invite.clone());
            life::within(&life.world, fetch_orders(node.clone(), ip, invite)).await;
        }
        sleep(REFUSAL_CHECK_EVERY).await;
    }
}

/// A node that has missed a change of the organiser's key refuses every member whom the new key has invited.
async fn fetch_orders(node: Node, ip: IpAddr, invite: Invite) {
    if let Ok(socket) = Udp::bind(SocketAddr::new(ip, 0)) {
        node.fetch_orders_as_guest(real::world(Arc::new(NoDisk)), Arc::new(socket), &invite).await;
    }
}

/// Returns if the month's traffic leaves no room even to hand over.
async fn track_usage(volunteer: &Volunteer, life: &Life) {
    let (mut before, mut then) = (Readings::default(), Instant::now());
    let mut sampler =
        (volunteer.state.lock().settings.back_off != BackOffPolicy::Never).then(|| LoadSampler::new(then));
    loop {
        let bytes_left = volunteer.state.lock().bytes_left();
        life.socket.allow(bytes_left);
        if bytes_left == Some(0) {
            return;
        }
        sleep(TICK).await;
        let sample = |sampler: &mut LoadSampler| {
            sampler.sample(Instant::now(), life.socket.packets_sent_out(), mirror::is_fetching())
        };
        if let Some(others) = sampler.as_mut().and_then(sample) {
            volunteer.state.lock().contention.note(Instant::now(), others);
        }
        let (readings, now) = (life.world.meter().readings(), Instant::now());
        volunteer.account(now - then, &readings.since(&before), life.socket.take_bytes());
        (before, then) = (readings, now);
    }
}

impl Volunteer {
    /// A node that has yielded to another with its key makes no handover, and may have been given nothing.
    async fn release_folder_if_unused(self: &Arc<Self>, last_jobs: &mut LastJobs) {
        let (settings, has_yielded) = {
            let state = self.state.lock();
            (state.settings.clone(), state.yielded_to.is_some())
        };
        if has_yielded && settings.folder_needed {
            last_jobs.finish().await;
            let home = self.home.clone();
            if let Ok(false) = tokio::task::spawn_blocking(move || home.has_taken_part(&settings)).await {
                let _or_later = self.change_settings(|settings| settings.folder_needed = false).await;
            }
        }
    }

    /// Records what the node has used, and holds the node to its limits.
    pub(super) fn account(&self, online: Duration, change: &Readings, bytes: u64) {
        let (state, wall) = (&mut *self.state.lock(), OffsetDateTime::now_utc());
        let limits = state.settings.limits;
        state.usage.watch_clock(Instant::now(), wall, limits.monthly_gb.is_some());
        state.usage.record(
            (wall, calendar(&state.settings, self.id)),
            online,
            change,
            bytes + mirror::take_fetched_bytes(),
        );
        if let Some(cap_bytes) = limits.monthly_bytes() {
            state.usage.keep_room_to_hand_over(cap_bytes);
        }
        state.usage.save_if_due();
        let used_bytes = state.memory.measure(limits.memory_bytes());
        if state.memory.check_usage(Instant::now(), used_bytes, limits.memory_bytes()) {
            allocator::give_back();
        }
        state.memory.check_drivers(used_bytes, state.drivers.memory_bytes());
        let has_large_buffers = state.node.as_ref().is_some_and(|node| node.run().model.has_large_buffers());
        allocator::set(state.memory.keeping(has_large_buffers));

        let backing_off = state.node.as_ref().map(Node::net).filter(|net| net.is_backing_off());
        mirror::set_pace(backing_off.map(|net| net.downlink_bytes_per_s()));
        let Some(node) = &state.node else { return };
        state.yielded_to = node.net().duplicate().filter(|other| other.has_yielded);
        state.recent_use.note(online, node.net().world().process_time(), change);
        state.recent_service.sample(Instant::now(), || node.service());
        let (at_best, is_stopping) = (state.recent_service.at_best(), state.is_stopping);
        let effort = Some(state.recent_use.effort(super::Room::of(node)));
        node.set_profile(Profile {
            at_best,
            effort,
            is_stopping,
            ..state.usage.profile(&state.settings.name, wall)
        });
        node.set_allowance(state.allowance());
    }
}
