//! Starts the node, records its usage, enforces its limits, and ends its life when there is a reason to rest.

use std::net::SocketAddr;
use std::num::NonZeroU16;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use hivemesh_corpus::limits::{COPIES_TO_LEAVE, COPIES_WANTED};
use hivemesh_custody::LeftBehind;
use hivemesh_node::{JoinError, Node, NodeConfig, follow_names, stored_run_file};
use hivemesh_run::Invite;
use hivemesh_world::real::Folder;
use hivemesh_world::{Readings, Socket};
use time::OffsetDateTime;
use tokio::time::sleep;

use super::contention::{BackOffPolicy, LoadSampler};
use super::life::{self, Life};
use super::{Volunteer, calendar, memory};
use crate::limits::TICK;
use crate::organiser_folder::OrganiserFolder;
use crate::portmap::Router;
use crate::status::{Phase, Rest};
use crate::{address, mirror, words};

/// How often a node that has found nobody yet looks up its invite's host names again.
const RESOLVE_EVERY: Duration = Duration::from_secs(30);
/// How often a node without peers asks whether it is being turned away.
const REFUSAL_CHECK_EVERY: Duration = Duration::from_secs(10);
/// A handover that takes longer is given up; the swarm then goes on from the last saves.
const HAND_OVER_TIMEOUT: Duration = Duration::from_secs(180);
/// How long the organiser's node waits, when it leaves, for one more piece of its corpus to be copied.
const CORPUS_COPY_WAIT_MAX: Duration = Duration::from_secs(60);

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

/// Returns when the volunteer has left.
pub async fn supervise(volunteer: &Volunteer, mut plan: NodePlan) -> Result<()> {
    loop {
        volunteer.account(Duration::ZERO, &Readings::default());
        let reason = volunteer.state.lock().reason_to_rest();
        match reason {
            Some(reason) => {
                volunteer.state.lock().phase = Phase::Resting(reason);
                if volunteer.depart_if_asked(reason).await? {
                    return Ok(());
                }
                memory::give_back();
                sleep(TICK).await;
            }
            None => {
                let policy = volunteer.state.lock().settings.back_off;
                let life = Life::begin(&volunteer.home.store(), plan.address, plan.any_port_will_do, policy)?;
                plan.config.invite = volunteer.state.lock().invite.clone();
                plan.address = life.socket.local_addr();
                let outcome = tokio::select! {
                    biased;
                    () = track_usage(volunteer, &life) => Ok(()),
                    outcome = live(volunteer, &life, &plan) => outcome,
                };
                let mut state = volunteer.state.lock();
                plan.led_alone =
                    state.node.take().map_or(plan.led_alone, |node| node.custody().may_lead_alone());
                state.usage.save();
                outcome?;
            }
        }
    }
}

async fn live(volunteer: &Volunteer, life: &Life, plan: &NodePlan) -> Result<()> {
    let mut config = plan.config.clone();
    let founding = volunteer.state.lock().settings.invite().and_then(|known| known.founding());
    config.invite = address::resolved(&config.invite.or_founding(founding)).await?;
    let addresses = config.invite.addresses().to_vec();
    config.allowance = volunteer.state.lock().allowance();
    volunteer.state.lock().phase = Phase::Joining { since: Instant::now() };
    // Found only once the port is bound. If it were taken, the key would be tied to this folder for nothing.
    if let Some(folder) = plan.folder.as_ref().filter(|_| plan.found) {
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
                return Ok(());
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
        _ = reason_to_rest(volunteer) => return Ok(()),
        () = volunteer.invite_other_than(&plan.config.invite), if !founds => return Ok(()),
        () = new_address(&plan.config.invite, &addresses), if !founds => return Ok(()),
    };
    if plan.led_alone {
        node.custody().confirm_alone();
    }
    if let Some(Err(error)) = plan.folder.as_ref().map(|folder| folder.note_founded(node.net().founding())) {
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
    volunteer.change_settings(|settings| {
        settings.invite = plan.config.invite.or_founding(node.net().founding()).to_string();
        settings.port = Some(plan.address.port());
        settings.folder_needed = true;
    });
    // On a full disk the settings may not have been saved.
    if volunteer.home.settings().is_ok_and(|saved| saved.invite == volunteer.state.lock().settings.invite) {
        volunteer.home.forget_pending_invite();
    }
    // A node with a limit on flows must not invite strangers in.
    let may_map = plan.map_port && volunteer.state.lock().settings.limits.flows.is_none();
    if may_map && !plan.address.ip().is_loopback() {
        life.world.spawn(map_port(node.clone(), plan.address.port()));
    }
    let invite = plan.config.invite.clone();
    life.world.spawn(follow_names(node.net().clone(), node.dht().clone(), addresses, move || {
        let invite = invite.clone();
        async move { address::resolved(&invite).await.map(|now| now.addresses().to_vec()).unwrap_or_default() }
    }));
    life.world.spawn(volunteer.watcher.clone().watch(
        node.clone(),
        founds,
        volunteer.state.lock().settings.organiser_folder.is_some(),
    ));
    {
        let mut state = volunteer.state.lock();
        (state.node, state.run_name, state.phase) =
            (Some(node.clone()), node.run().name.clone(), Phase::Running);
        state.shortfalls.clear();
    }

    let reason = tokio::select! {
        biased;
        reason = reason_to_rest(volunteer) => reason,
        never = notice_refusals(volunteer, life, &node) => never,
    };
    if matches!(reason, Rest::Duplicate(_)) {
        return Ok(());
    }
    volunteer.state.lock().phase = Phase::HandingOver(reason);
    // Nobody would take anything from a node that is turned away, and asking takes a minute.
    let is_turned_away = volunteer.state.lock().refusal.is_some() && node.dht().peers().is_empty();
    if !node.status().banned && !is_turned_away {
        let shortfalls = hand_over(life, node, plan.config.corpus_originals.is_some(), reason).await;
        volunteer.change_settings(|settings| settings.folder_needed = !shortfalls.is_empty());
        volunteer.state.lock().shortfalls = shortfalls;
    }
    Ok(())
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

async fn map_port(node: Node, port: u16) {
    let router = node.net().world().compute(Router::find).await;
    if let (Some(router), Some(port)) = (router, NonZeroU16::new(port)) {
        router.keep_mapped(port, |public| node.net().set_forwarded(public)).await
    }
}

async fn reason_to_rest(volunteer: &Volunteer) -> Rest {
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
        let node = node.clone();
        let check = async move { if node.dht().peers().is_empty() { node.refusal().await } else { None } };
        let refusal = life::within(&life.world, check).await.flatten();
        volunteer.state.lock().refusal = refusal;
        sleep(REFUSAL_CHECK_EVERY).await;
    }
}

/// Returns what others have not taken over, in words.
async fn hand_over(life: &Life, node: Node, has_originals: bool, reason: Rest) -> Vec<String> {
    let mut shortfalls = Vec::new();
    let mut report = |words: String| {
        eprintln!("{words}");
        shortfalls.push(words);
    };
    node.set_training(false);
    if has_originals && !hand_over_originals(life, &node, reason).await {
        report(format!(
            "Not all of the corpus is on {COPIES_WANTED} other disks. Keep its folder, and join again."
        ));
    } else if !hand_over_text(life, &node, reason).await {
        report(format!(
            "Some of the text in this node's folder is on fewer than {COPIES_TO_LEAVE} other members."
        ));
    }
    let leaving = node.clone();
    let left_behind = tokio::select! {
        biased;
        left_behind = life::within(&life.world, async move { leaving.hand_over().await }) => left_behind,
        () = run_out_of_time(|| node.is_holding_back(), reason) => None,
    };
    let LeftBehind { needs_folder, unsaved_parts } = left_behind
        .unwrap_or(LeftBehind { needs_folder: true, unsaved_parts: usize::from(node.is_holding_back()) });
    if needs_folder {
        report(
            "Others could not take over everything. What was saved is still in this node's folder.".into(),
        );
    }
    if unsaved_parts > 0 {
        let parts = words::plural(unsaved_parts, "part");
        report(format!(
            "The last steps of {parts} could not be saved, so the run goes on from the saves before."
        ));
    }
    // Let the last packets, which close the connections, get out.
    sleep(TICK).await;
    shortfalls
}

/// Steps that are being held back are waited for only by a node that was told to stop. The volunteer's limits come first.
async fn run_out_of_time(is_holding_back: impl Fn() -> bool, reason: Rest) {
    let (mut left, mut has_said) = (HAND_OVER_TIMEOUT, false);
    while !left.is_zero() {
        sleep(TICK).await;
        left = left.saturating_sub(TICK);
        if matches!(reason, Rest::Leaving | Rest::Paused) && is_holding_back() {
            left = HAND_OVER_TIMEOUT;
            if !std::mem::replace(&mut has_said, true) {
                eprintln!(
                    "Some steps can't be saved until other nodes believe them, which may take many minutes. Waiting."
                );
            }
        }
    }
}

/// Returns whether the text in the node's own folder is on enough other members.
async fn hand_over_text(life: &Life, node: &Node, reason: Rest) -> bool {
    let node = node.clone();
    let hand_over = async move {
        let Some(corpus) = node.corpus() else { return true };
        corpus.hand_over(reason == Rest::Leaving).await
    };
    life::within(&life.world, hand_over).await == Some(true)
}

/// Waits for the organiser's text to be copied, and returns whether it is safe. One who leaves waits for as
/// long as copies are being made; one who only rests has other uses for the machine, and will be back.
async fn hand_over_originals(life: &Life, node: &Node, reason: Rest) -> bool {
    let (mut fewest, mut since) = (usize::MAX, Instant::now());
    loop {
        let node = node.clone();
        let confirm = async move { node.corpus()?.confirm_replication().await };
        let Some(count) = life::within(&life.world, confirm).await.flatten() else { return false };
        if count.copies_awaited < fewest && reason == Rest::Leaving {
            (fewest, since) = (count.copies_awaited, Instant::now());
        }
        if count.copies_awaited == 0 || since.elapsed() > CORPUS_COPY_WAIT_MAX {
            return count.safe_to_leave;
        }
        sleep(4 * TICK).await;
    }
}

/// Returns if the month's traffic leaves no room even to hand over.
async fn track_usage(volunteer: &Volunteer, life: &Life) {
    let (mut before, mut then) = (Readings::default(), Instant::now());
    let mut sampler =
        (volunteer.state.lock().settings.back_off != BackOffPolicy::Never).then(|| LoadSampler::new(then));
    while !volunteer.state.lock().is_at_traffic_cap() {
        sleep(TICK).await;
        let sample = |sampler: &mut LoadSampler| {
            sampler.sample(Instant::now(), life.socket.packets_sent_out(), mirror::is_fetching())
        };
        if let Some(others) = sampler.as_mut().and_then(sample) {
            volunteer.state.lock().contention.note(Instant::now(), others);
        }
        let (readings, now) = (life.world.meter().readings(), Instant::now());
        volunteer.account(now - then, &readings.since(&before));
        (before, then) = (readings, now);
    }
}

impl Volunteer {
    /// Records what the node has used, and holds the node to its limits.
    pub(super) fn account(&self, online: Duration, change: &Readings) {
        let (state, wall) = (&mut *self.state.lock(), OffsetDateTime::now_utc());
        let limits = state.settings.limits;
        state.usage.watch_clock(Instant::now(), wall, limits.monthly_gb.is_some());
        state.usage.record(
            (wall, calendar(&state.settings, self.id)),
            online,
            change,
            mirror::take_fetched_bytes(),
        );
        if let Some(cap_bytes) = limits.monthly_bytes() {
            state.usage.keep_room_to_hand_over(cap_bytes);
        }
        if state.memory.check_usage(Instant::now(), memory::used_bytes(), limits.memory_bytes()) {
            memory::give_back();
        }

        let Some(node) = &state.node else { return };
        state.yielded_to = node.net().duplicate().filter(|other| other.has_yielded);
        state.recent_use.note(online, node.net().world().process_time(), change);
        state.usage.save_if_due();
        node.set_profile(state.usage.profile(&state.settings.name, wall));
        if state.phase == Phase::Running {
            node.set_allowance(state.allowance());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_node_that_was_told_to_stop_waits_for_steps_that_are_held_back() {
        const HELD_BACK: Duration = Duration::from_secs(1500);
        for (reason, extra) in
            [(Rest::Leaving, HELD_BACK), (Rest::Paused, HELD_BACK), (Rest::InUse, Duration::ZERO)]
        {
            let began = tokio::time::Instant::now();
            run_out_of_time(|| began.elapsed() <= HELD_BACK, reason).await;
            assert!(began.elapsed().abs_diff(HAND_OVER_TIMEOUT + extra) <= TICK, "{:?}", began.elapsed());
        }
    }
}
