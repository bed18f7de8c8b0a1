//! A run from its launch to its end.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hivemesh_corpus::Token;
use hivemesh_history::View;
use hivemesh_links::Host;
use hivemesh_scenario::{Action, Nemesis, Role, Start, probe};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::lab::Lab;
use super::observer::{Observer, RunView};
use super::punctuality::fell_behind;
use super::scoring::{ModelToWrite, Scoring};
use super::supervisor::{self, Instruction};
use crate::clock::seconds;
use crate::ipc::ToMember;
use crate::limits::{FORMING_HEARTBEAT, LAST_CALLS, LATE_SHARE_MAX};
use crate::os;

/// A fault that comes later than this voids the run. A tenth of the time between two scores.
const ACTION_LATE_MAX: Duration = Duration::from_secs(2);
/// Processor time that a crowded launch leaves for each new connection. A handshake costs a sixth of it.
const CONNECTION_ALLOWANCE: Duration = Duration::from_millis(8);
/// The swarm must look formed this many times running, because a council takes about 3 s to hear of the last nodes.
const FORMED_HEARTBEATS: u32 = 4;
/// How often the lab looks at the record and redraws.
const TICK: Duration = Duration::from_millis(500);
/// After reading the record, the lab waits this many times as long as the reading took. With 1,000 nodes it takes a
/// while.
const FOLLOWER_REST: u32 = 10;
/// Time 0 is announced this long before it comes, so that 1,000 processes hear of it in time.
const BEGIN_NOTICE_S: f64 = 0.5;

/// The user pressed Ctrl-C.
pub struct Interrupted;

pub struct Runner<'a> {
    lab: Arc<Lab>,
    observer: &'a mut dyn Observer,
    nemesis: Nemesis,
    view: Arc<Mutex<View>>,
    supervisors: BTreeMap<Host, mpsc::UnboundedSender<Instruction>>,
    supervising: JoinSet<()>,
    next_tick_s: f64,
}

impl<'a> Runner<'a> {
    /// Call it inside a tokio runtime.
    pub fn new(lab: Arc<Lab>, observer: &'a mut dyn Observer) -> Self {
        let mut supervising = JoinSet::new();
        let spawn_supervisor = |host| {
            let (sender, instructions) = mpsc::unbounded_channel();
            supervising.spawn(supervisor::supervise(lab.clone(), host, instructions));
            (host, sender)
        };
        let supervisors = lab.addresses.hosts_on(lab.machine).map(spawn_supervisor).collect();
        let view = Arc::new(Mutex::new(View::new(lab.record.setup())));
        Self {
            nemesis: Nemesis::new(&lab.plan),
            lab,
            observer,
            view,
            supervisors,
            supervising,
            next_tick_s: 0.0,
        }
    }

    pub async fn run(mut self, form_s: f64, held_out: Vec<Token>) -> Result<ModelToWrite, Interrupted> {
        let lab = self.lab.clone();
        let follower = tokio::spawn(follow_record(lab.clone(), self.view.clone()));
        let phases = async {
            let zero_s = self.form(form_s).await;
            let scores = lab.machine == 0 && !lab.record.setup().hollow;
            let scoring = scores.then(|| Scoring::start(lab.clone(), held_out, zero_s));
            self.play(zero_s).await;
            self.close(zero_s, scoring.as_ref()).await;
            scoring
        };
        let scoring = tokio::select! {
            scoring = phases => Ok(scoring),
            _ = tokio::signal::ctrl_c() => Err(Interrupted),
        };
        if scoring.is_err() {
            lab.log.void("the run was interrupted");
        }
        lab.log.end();
        self.supervisors.clear();
        while self.supervising.join_next().await.is_some() {}
        follower.abort();
        let Some(scoring) = scoring? else { return Ok(None) };
        let scored = tokio::select! {
            scored = tokio::task::spawn_blocking(|| scoring.finish()) => scored.expect("scoring panicked"),
            _ = tokio::signal::ctrl_c() => return Err(Interrupted),
        };
        let scored = scored.inspect_err(|error| lab.void(format!("the model couldn't be scored: {error}")));
        self.tick();
        Ok(scored.ok().flatten())
    }

    /// Returns what the clock will show at time 0.
    async fn form(&mut self, form_s: f64) -> f64 {
        let lab = self.lab.clone();
        let mut launched_s = 0.0;
        for (at, host, start) in self.launch_order() {
            launched_s = at.as_secs_f64();
            self.wait_until(launched_s).await;
            self.send(host, Instruction::Action(Action::Start(host, start)));
        }
        // Slices send each other no commands, so time 0 must follow from the plan and the clock alone.
        let mut zero_s = launched_s + form_s;
        let (alone, parts) = (lab.addresses.machines.len() == 1, lab.record.setup().spec.parts());
        let is_formed = || !alone || lab.observed.lock().is_formed(parts, lab.councils());
        let mut heartbeats_formed = 0;
        while lab.clock.now_s() < zero_s - FORMING_HEARTBEAT.as_secs_f64() - BEGIN_NOTICE_S {
            self.wait_until(lab.clock.now_s() + FORMING_HEARTBEAT.as_secs_f64()).await;
            heartbeats_formed = if alone && is_formed() { heartbeats_formed + 1 } else { 0 };
            if heartbeats_formed == FORMED_HEARTBEATS {
                zero_s = lab.clock.now_s() + BEGIN_NOTICE_S;
            }
        }
        let unsettled = lab.observed.lock().running().filter(|(_, heartbeat)| !heartbeat.settled).count();
        if unsettled > 0 || !is_formed() {
            self.observer.warn(&format!(
                "the swarm is still forming ({unsettled} processes unsettled); starting anyway"
            ));
        }
        let late_share = std::mem::take(&mut lab.observed.lock().punctuality).late_share();
        if late_share > LATE_SHARE_MAX {
            let percent = 100.0 * late_share;
            self.observer.warn(&format!(
                "the machine fell behind while the swarm formed: {percent:.1}% of packets were late"
            ));
        }
        lab.zero_s.get_or_init(|| zero_s);
        lab.record.begin(zero_s);
        self.broadcast(&ToMember::Begin(zero_s));
        zero_s
    }

    /// A trainer or a probe connects to every host as it starts. On a crowded machine they therefore start
    /// last, and slowly enough that their handshakes don't starve everyone.
    fn launch_order(&mut self) -> Vec<(Duration, Host, Start)> {
        let (lab, launches) = (&self.lab, self.nemesis.launch());
        if !lab.crowded || lab.addresses.machines.len() > 1 {
            return launches;
        }
        let gap = CONNECTION_ALLOWANCE * launches.len() as u32 / os::cores() as u32;
        let only_hosts =
            |host: Host| host.0 == 0 || lab.plan.member(host).role == Role::Node { trains: false };
        let (mut order, callers): (Vec<_>, Vec<_>) =
            launches.into_iter().partition(|&(_, host, _)| only_hosts(host));
        let hosts_started = order.last().map_or(Duration::ZERO, |&(at, ..)| at);
        order.extend(
            (1..)
                .zip(callers)
                .map(|(turn, (at, host, start))| (at.max(hosts_started + gap * turn), host, start)),
        );
        order
    }

    async fn play(&mut self, zero_s: f64) {
        let mut latest = Duration::ZERO;
        while let Some(due) = self.nemesis.next_due() {
            self.wait_until(zero_s + due.as_secs_f64()).await;
            let run = RunView { lab: &self.lab, view: &self.view };
            let actions = self.nemesis.actions(due, &run);
            self.observer.on_actions(&actions, run);
            latest = latest.max(seconds(self.lab.clock.now_s() - zero_s).saturating_sub(due));
            for action in actions {
                match action.host() {
                    Some(host) => self.send(host, Instruction::Action(action)),
                    None => {
                        let Action::Internet(internet) = action else { continue };
                        self.lab.internet.lock().clone_from(&internet);
                        self.broadcast(&ToMember::Internet(internet));
                    }
                }
            }
        }
        if latest > ACTION_LATE_MAX {
            self.lab.void(format!("the lab carried out an action {latest:.1?} late"));
        }
    }

    /// Waits for the reachability sweep, the last checkpoints and the export, and then checks whether the lab kept
    /// up.
    async fn close(&mut self, zero_s: f64, scoring: Option<&Scoring>) {
        let lab = self.lab.clone();
        let sweep =
            probe::sweep_limit(lab.record.setup().spec.experts()).max(probe::COUNCILS_AWAITED) + LAST_CALLS;
        let end_s = zero_s + lab.plan.scenario.train_s + sweep.as_secs_f64();
        let alone = lab.addresses.machines.len() == 1;
        let is_swept = || alone && lab.observed.lock().callable_share.is_some();
        // The sweeper is the last host, and ends once it has exported.
        let caller = Host(lab.addresses.hosts - 1);
        let is_exporting = || lab.export.dir.is_some() && lab.observed.lock().process(caller).running;
        let is_needed = || lab.observed.lock().is_needed;
        while lab.clock.now_s() < end_s && !is_swept()
            || is_exporting()
            || is_needed()
            || scoring.is_some_and(|scoring| !scoring.has_gathered())
        {
            self.wait_until(lab.clock.now_s() + TICK.as_secs_f64()).await;
        }
        lab.remote_disks.close();
        if lab.machine == 0 {
            lab.log.callable(lab.observed.lock().callable_share.unwrap_or(0.0));
        }
        if let Some(why) = fell_behind(&lab) {
            lab.void(why);
        }
    }

    async fn wait_until(&mut self, time_s: f64) {
        while self.next_tick_s <= time_s && self.lab.clock.now_s() < time_s {
            self.lab.clock.sleep_until(self.next_tick_s).await;
            self.tick();
        }
        self.lab.clock.sleep_until(time_s).await;
    }

    fn tick(&mut self) {
        self.next_tick_s = self.lab.clock.now_s() + TICK.as_secs_f64();
        let warnings = std::mem::take(&mut self.lab.observed.lock().warnings);
        warnings.iter().for_each(|warning| self.observer.warn(warning));
        // Skip the display if it would block, because that would delay the actions.
        if !self.view.is_locked() {
            self.observer.on_tick(RunView { lab: &self.lab, view: &self.view });
        }
    }

    /// Hosts on other machines have their supervisors there.
    fn send(&self, host: Host, instruction: Instruction) {
        if let Some(supervisor) = self.supervisors.get(&host) {
            let _supervisors_outlast_us = supervisor.send(instruction);
        }
    }

    fn broadcast(&self, command: &ToMember) {
        self.supervisors.keys().for_each(|&host| self.send(host, Instruction::Tell(command.clone())));
    }
}

async fn follow_record(lab: Arc<Lab>, view: Arc<Mutex<View>>) {
    loop {
        let (lab, view, began) = (lab.clone(), view.clone(), tokio::time::Instant::now());
        // A record that can't be read fails the scorer and the report, which say so.
        let _ = tokio::task::spawn_blocking(move || view.lock().catch_up(&lab.record)).await;
        tokio::time::sleep(TICK.max(FOLLOWER_REST * began.elapsed())).await;
    }
}
