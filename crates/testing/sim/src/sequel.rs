//! What some seeds go on to, once their faults have healed: things that ordinary use brings, and a scenario file
//! can't say. None of them may lose a save, and each ends with the demand for progress again.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use hivemesh_ids::PartId;
use hivemesh_links::{Host, Nat};
use hivemesh_run::Order;
use hivemesh_scenario::{Action, Condition, DiskLeft, Ending, Role, Start};
use rand::Rng as _;
use rand::seq::SliceRandom;

use crate::Swarm;
use crate::growth::WITNESSES_ENOUGH;
use crate::history::events;
use crate::limits::{FORGETFUL_MAX, HEALING_MAX, POLL_EVERY};

/// The nemesis numbers its own copies of disks from 0.
const FIRST_DISK: u32 = u32::MAX;
const OLD_DISK: u32 = u32::MAX - 1;
const FOUNDER: Host = Host(0);
/// The project's targets are 30 s for a failover and 60 s for a repair.
const REPAIRED_WITHIN: Duration = Duration::from_secs(90);
/// More than a save has holders.
const DISKS_DESTROYED: usize = 5;
/// As many addresses as the nemesis puts into an invite.
const INVITE_ADDRESSES: usize = 4;

#[derive(Clone, Debug)]
pub enum Sequel {
    /// All but `stay` nodes leave, `gap` apart, and delete their folders if they are told that they may. Then all return.
    Exodus { stay: usize, gap: Duration, away: Duration },
    /// Up to `count` nodes crash together, and return with the disks that they had `age` before.
    OldDisks { count: usize, age: Duration, away: Duration },
    /// The founder returns with the disk that it had at `age`, and for a while meets nobody but one newcomer.
    FirstDisk { age: Duration, apart: Duration },
    /// The rate is raised and lowered again, and the run is paused. Then disks are destroyed, one at a time.
    Attrition { rate: f32, trained: Duration },
    /// The first council's leader is cut off with a bare majority of its voters, or of its witnesses. That side then crashes.
    /// As many of it as may forget return to the other side with their disks from before, and the rest `away` later.
    Schism { has_most_witnesses: bool, apart: Duration, away: Duration },
}

impl Sequel {
    /// To be run beside the swarm's forming.
    pub async fn prepare(&self, swarm: &Swarm) {
        if let Self::FirstDisk { age, .. } = *self {
            swarm.bed().sleep(age).await;
            swarm.apply(Action::CopyDisk(FOUNDER, FIRST_DISK));
        }
    }

    pub async fn play(&self, swarm: &Swarm) -> Result<(), String> {
        tracing::info!("the sequel: {self:?}");
        let nodes = swarm.plan().members.iter().filter(|member| member.is_node());
        let mut running: Vec<_> =
            nodes.map(|member| member.host).filter(|&host| swarm.node(host).is_some()).collect();
        running.shuffle(&mut swarm.bed().rng());
        match *self {
            Self::Exodus { stay, gap, away } => exodus(swarm, &running[stay..], gap, away).await?,
            Self::OldDisks { count, age, away } => old_disks(swarm, &running, count, [age, away]).await,
            Self::FirstDisk { apart, .. } => first_disk(swarm, &running, apart).await,
            Self::Attrition { rate, trained } => attrition(swarm, &running, rate, trained).await?,
            Self::Schism { has_most_witnesses, apart, away } => {
                schism(swarm, &running, has_most_witnesses, [apart, away]).await;
            }
        }
        Ok(())
    }
}

impl Swarm {
    /// How many saves the swarm has reported lost. Each replica reports a loss, and one with an old disk does so again.
    pub(crate) fn losses(&self) -> usize {
        let reports = events(self.record(), "lost");
        let saves = reports.iter().map(|report| (report["part"].to_string(), report["lost"].to_string()));
        saves.collect::<BTreeSet<_>>().len()
    }
}

async fn exodus(swarm: &Swarm, leavers: &[Host], gap: Duration, away: Duration) -> Result<(), String> {
    let leave = async |(turn, &host): (u32, &Host)| {
        swarm.bed().sleep(gap * turn).await;
        let Some(life) = swarm.life(host) else { return Ok(()) };
        swarm.apply(Action::Stop(host, Ending::Leave, DiskLeft::Own));
        let is_leaving = async || swarm.life(host).map(|_| format!("{host:?} never finished leaving"));
        swarm.wait_until_clear(HEALING_MAX, is_leaving).await?;
        // No fault is noted, since a loss that follows from this has no excuse.
        if life.mailbox.handed_over.load(Relaxed) {
            swarm.machine(host).disk().wipe();
        }
        Ok(())
    };
    join_all((0..).zip(leavers).map(leave)).await.into_iter().collect::<Result<(), String>>()?;
    swarm.bed().sleep(away).await;
    restart(swarm, leavers);
    Ok(())
}

async fn old_disks(swarm: &Swarm, running: &[Host], count: usize, [age, away]: [Duration; 2]) {
    running.iter().for_each(|&host| swarm.apply(Action::CopyDisk(host, OLD_DISK)));
    swarm.bed().sleep(age).await;
    // No design keeps a save of which every copy has gone back in time.
    let parts = (0..swarm.record().setup().spec.parts()).map(PartId);
    let holders: Vec<_> = parts.filter_map(|part| Some(swarm.view().saved(part)?.holders.clone())).collect();
    let mut stale = Vec::new();
    for &host in running {
        stale.push(host);
        let is_gone = |holder| stale.contains(&swarm.host(holder)) || !running.contains(&swarm.host(holder));
        if stale.len() > count || holders.iter().any(|holders| holders.iter().copied().all(is_gone)) {
            stale.pop();
        }
    }
    for &host in &stale {
        swarm.apply(Action::Stop(host, Ending::PowerLoss, DiskLeft::Stale(OLD_DISK)));
    }
    swarm.bed().sleep(away).await;
    restart(swarm, &stale);
}

async fn first_disk(swarm: &Swarm, running: &[Host], apart: Duration) {
    let Some(&newcomer) = running.iter().find(|&&host| host != FOUNDER) else { return };
    swarm.apply(Action::Stop(FOUNDER, Ending::Kill, DiskLeft::Stale(FIRST_DISK)));
    swarm.apply(Action::Stop(newcomer, Ending::Kill, DiskLeft::Empty));
    cut_off(swarm, &[FOUNDER, newcomer], apart);
    restart(swarm, &[FOUNDER]);
    start(swarm, newcomer, vec![(FOUNDER, swarm.machine(FOUNDER).address())]);
    swarm.bed().sleep(apart).await;
    swarm.bed().heal();
}

/// Only the size of the two quorums keeps what the leader's side has saved from being undone by the other.
async fn schism(swarm: &Swarm, running: &[Host], has_most_witnesses: bool, [apart, away]: [Duration; 2]) {
    let Some((leader, council)) = swarm.leader(0).filter(|(_, it)| it.witnesses.len() >= WITNESSES_ENOUGH)
    else {
        return;
    };
    let trains = |host| swarm.plan().member(host).trains();
    let mut side = running.to_vec();
    side.sort_by_key(|&host| (host != leader, !council.voters.contains(&swarm.id(host)), !trains(host)));
    side.truncate(if has_most_witnesses { council.witnesses.len() } else { council.voters.len() } / 2 + 1);
    let (late, stale) = side.split_at(side.len().saturating_sub(FORGETFUL_MAX));

    stale.iter().for_each(|&host| swarm.apply(Action::CopyDisk(host, OLD_DISK)));
    cut_off(swarm, &side, apart);
    swarm.bed().sleep(apart).await;
    for &host in &side {
        let disk = if stale.contains(&host) { DiskLeft::Stale(OLD_DISK) } else { DiskLeft::Own };
        swarm.apply(Action::Stop(host, Ending::PowerLoss, disk));
    }
    swarm.bed().heal();
    restart(swarm, stale);
    swarm.bed().sleep(away).await;
    restart(swarm, late);
}

/// From everyone else, probes included, until the testbed is healed.
fn cut_off(swarm: &Swarm, hosts: &[Host], lasts: Duration) {
    let everyone = swarm.plan().members.iter().map(|member| swarm.machine(member.host));
    let (inside, outside): (Vec<_>, Vec<_>) = everyone.partition(|machine| hosts.contains(&machine.host()));
    swarm.bed().partition(&inside, &outside);
    hosts.iter().for_each(|&host| swarm.apply(Action::Announce { host, kind: "partition", lasts }));
}

async fn attrition(swarm: &Swarm, running: &[Host], rate: f32, trained: Duration) -> Result<(), String> {
    order(swarm, Order::ScaleRate(rate)).await?;
    swarm.bed().sleep(trained).await;
    order(swarm, Order::ScaleRate(1.0)).await?;
    order(swarm, Order::Pause(true)).await?;
    for &host in running.iter().take(DISKS_DESTROYED) {
        swarm.apply(Action::Stop(host, Ending::Kill, DiskLeft::Empty));
        let away = REPAIRED_WITHIN.mul_f64(swarm.bed().rng().random_range(0.0..0.5));
        swarm.bed().sleep(away).await;
        restart(swarm, &[host]);
        swarm.bed().sleep(REPAIRED_WITHIN).await;
    }
    order(swarm, Order::Pause(false)).await
}

/// An order that nobody took is given again, as a person would.
pub(crate) async fn order(swarm: &Swarm, order: Order) -> Result<(), String> {
    let probe = swarm.plan().members.iter().find(|member| member.role == Role::Probe);
    let (host, guest) =
        probe.and_then(|probe| Some((probe.host, swarm.guest(probe.host)?))).ok_or("no probe")?;
    let is_refused = async || {
        let (guest, organiser) = (guest.clone(), swarm.organiser().clone());
        let taken = swarm.machine(host).run(async move { guest.give(&organiser, order).await }).await;
        taken.is_none_or(|members| members == 0).then(|| format!("nobody took {order:?}"))
    };
    swarm.wait_until_clear(HEALING_MAX, is_refused).await?;
    swarm.bed().sleep(POLL_EVERY).await;
    Ok(())
}

/// Each is given the addresses of some open members, first of those that run.
fn restart(swarm: &Swarm, hosts: &[Host]) {
    let nodes = swarm.plan().members.iter().filter(|member| member.is_node()).map(|member| member.host);
    let mut open: Vec<_> = nodes.filter(|&host| swarm.machine(host).access().nat == Nat::Open).collect();
    open.retain(|host| hosts.contains(host) || swarm.node(*host).is_some());
    // Whoever has kept its folder knows the run, and can let the others in.
    open.sort_by_key(|&host| (swarm.node(host).is_none(), swarm.machine(host).disk().used_bytes() == 0));
    for &host in hosts {
        let others = open.iter().filter(|&&other| other != host).take(INVITE_ADDRESSES);
        start(swarm, host, others.map(|&other| (other, swarm.machine(other).address())).collect());
    }
}

fn start(swarm: &Swarm, host: Host, invited_by: Vec<(Host, SocketAddr)>) {
    let condition = Condition::healthy(swarm.machine(host).access());
    swarm.apply(Action::Start(host, Start { life: 1, condition, invited_by }));
}
