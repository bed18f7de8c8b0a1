//! A plan's machines on the testbed, and the actions that can be applied to them.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hivemesh_history::{FaultEvent, LabLog, RunRecord, View};
use hivemesh_ids::PeerId;
use hivemesh_links::Host;
use hivemesh_net::{Identity, Net};
use hivemesh_node::{Guest, Node};
use hivemesh_run::Organiser;
use hivemesh_scenario::{Action, Condition, DiskLeft, Ending, Plan, Start};
use hivemesh_testbed::{DiskSnapshot, Machine, Testbed};
use parking_lot::{Mutex, MutexGuard};

use crate::life::{Life, RunContext};

const OWN_RECORD: &str = "the simulator's own record can be written and read";

/// Cheap to clone.
#[derive(Clone)]
pub struct Swarm(Arc<Shared>);

struct Shared {
    bed: Testbed,
    plan: Plan,
    context: Arc<RunContext>,
    log: LabLog,
    view: Mutex<View>,
    slots: Vec<Slot>,
    sound_changes: Mutex<BTreeMap<u16, Vec<PeerId>>>,
}

struct Slot {
    machine: Machine,
    id: PeerId,
    state: Mutex<SlotState>,
}

#[derive(Default)]
struct SlotState {
    life: Option<Arc<Life>>,
    /// What is to become of the disk once the node has finished leaving.
    leaving: Option<DiskLeft>,
    copies: BTreeMap<u32, DiskSnapshot>,
}

impl Swarm {
    /// With every machine still switched off. Trainers learn from `text`.
    pub fn new(bed: &Testbed, plan: &Plan, text: Bytes) -> Self {
        Self::recorded_in(None, bed, plan, text)
    }

    /// Given a folder, it writes its record there and keeps none of it in memory.
    pub fn recorded_in(dir: Option<&Path>, bed: &Testbed, plan: &Plan, text: Bytes) -> Self {
        let (scenario, clock) = (plan.scenario.clone(), bed.clone());
        let setup = scenario.setup(plan.members.iter().filter(|member| member.trains()).count());
        let clock = Arc::new(move || clock.now().as_secs_f64());
        let record = match dir {
            Some(dir) => RunRecord::on_disk(dir, &setup, clock),
            None => RunRecord::in_memory(&setup, clock),
        };
        let (log, view) = (record.log(0).expect(OWN_RECORD), Mutex::new(View::new(&setup)));
        let organiser = Organiser::generate(&mut bed.rng());
        let context = Arc::new(RunContext { scenario, organiser, record, text, working: Default::default() });
        let slot =
            |key| Slot { machine: bed.machine(), id: Identity::from_seed(key).id(), state: Mutex::default() };
        let slots = plan.members.iter().map(|member| slot(member.key)).collect();
        bed.set_internet(plan.internet.clone());
        let sound_changes = Mutex::default();
        Self(Arc::new(Shared {
            bed: bed.clone(),
            plan: plan.clone(),
            context,
            log,
            view,
            slots,
            sound_changes,
        }))
    }

    /// Time 0: training and probing start.
    pub fn begin(&self) {
        tracing::info!("time 0");
        self.record().begin(self.bed().now().as_secs_f64());
        self.set_working(true);
    }

    /// Starts or stops all training and all steady probes. Nothing else stops with them.
    pub fn set_working(&self, working: bool) {
        self.0.context.working.set(working);
    }

    pub fn apply(&self, action: Action) {
        tracing::info!("{action:?}");
        match action {
            Action::Start(host, start) => self.start(host, start),
            Action::Stop(host, Ending::Leave, disk) => self.ask_to_leave(host, disk),
            Action::Stop(host, ending, disk) => self.stop(host, ending, disk),
            Action::Pause { host, freeze_clock } => {
                self.note(host, FaultEvent::Paused);
                self.machine(host).pause(freeze_clock);
            }
            Action::Resume(host) => {
                self.machine(host).resume();
                self.note(host, FaultEvent::Resumed);
            }
            Action::Set(host, condition) => self.set(host, condition),
            Action::CopyDisk(host, copy) => {
                _ = self.state(host).copies.insert(copy, self.machine(host).disk().snapshot())
            }
            Action::CorruptDisk(host, _) => {
                self.note(host, FaultEvent::DiskCorrupt);
                self.machine(host).disk().corrupt();
            }
            Action::Storm(host, storm) => _ = self.life(host).map(|life| life.mailbox.storm.set(storm)),
            Action::Internet(internet) => self.bed().set_internet(internet),
            Action::Announce { host, kind, lasts } => {
                self.log().fault_for(self.id(host), kind, lasts.as_secs_f64())
            }
        }
    }

    fn start(&self, host: Host, start: Start) {
        self.finish_leaving(host);
        let (context, member) = (self.0.context.clone(), *self.plan().member(host));
        if start.life == 0 {
            self.log().member(self.id(host), member.info());
        }
        self.note(host, FaultEvent::Up);
        self.machine(host).set_cpu_cap(context.scenario.swarm.cores_per_node.filter(|_| member.is_node()));
        let recorder = context.record.recorder(self.id(host)).expect(OWN_RECORD);
        let (world, socket) = self.machine(host).boot_with(recorder.clone());
        let life = Arc::new(Life {
            founds: host == Host(0) && start.life == 0,
            invite: context.organiser.invite(start.invited_by.iter().map(|&(_, address)| address)),
            bootstrap: start.invited_by.first().map(|&(inviter, _)| self.id(inviter)),
            machine: self.machine(host).clone(),
            world: world.clone(),
            mailbox: Default::default(),
            context,
            member,
            socket,
            recorder,
        });
        self.state(host).life = Some(life.clone());
        self.set(host, start.condition);
        let swarm = self.clone();
        world.spawn(async move {
            match life.play().await {
                Err(why) => swarm.log().unplanned_exit(swarm.id(host), &why),
                Ok(()) => life.sample(),
            }
            let disk = swarm.state(host).leaving.unwrap_or(DiskLeft::Own);
            swarm.stop(host, Ending::Kill, disk);
        });
    }

    fn ask_to_leave(&self, host: Host, disk: DiskLeft) {
        let Some(life) = self.life(host) else { return };
        if self.machine(host).is_paused() {
            self.apply(Action::Resume(host));
        }
        self.state(host).leaving = Some(disk);
        let _only_once = life.mailbox.leave.set(());
    }

    fn finish_leaving(&self, host: Host) {
        let leaving = self.state(host).leaving;
        leaving.into_iter().for_each(|disk| self.stop(host, Ending::Kill, disk));
    }

    fn stop(&self, host: Host, ending: Ending, disk: DiskLeft) {
        let machine = self.machine(host);
        self.note(host, FaultEvent::Down);
        machine.kill();
        if ending == Ending::PowerLoss {
            self.note(host, FaultEvent::PowerLoss);
            machine.power_loss();
        }
        let mut state = self.state(host);
        (state.life, state.leaving) = (None, None);
        match disk {
            DiskLeft::Own => {}
            DiskLeft::Stale(copy) => {
                self.note(host, FaultEvent::DiskStale);
                machine.disk().restore(&state.copies.remove(&copy).unwrap_or_default());
            }
            DiskLeft::Empty => {
                self.note(host, FaultEvent::DiskLost);
                machine.disk().wipe();
            }
        }
    }

    fn set(&self, host: Host, condition: Condition) {
        let machine = self.machine(host);
        machine.set_access(condition.access);
        machine.set_clock(condition.clock_offset_s, condition.clock_drift_ppm);
        machine.set_cpu(condition.cpu_factor);
        machine.disk().set_fsync((condition.fsync > Duration::ZERO).then_some(condition.fsync));
        machine.disk().set_full(condition.disk_full);
        if let Some(life) = self.life(host) {
            life.world.set_attacks(condition.attacks);
        }
    }

    /// Kills every machine, and drops every life.
    pub fn end(&self) {
        self.log().end();
        for slot in &self.0.slots {
            slot.machine.kill();
            slot.state.lock().life = None;
        }
    }

    fn note(&self, host: Host, fault: FaultEvent) {
        self.log().fault(self.id(host), fault);
    }

    fn state(&self, host: Host) -> MutexGuard<'_, SlotState> {
        self.0.slots[host.index()].state.lock()
    }

    pub(crate) fn life(&self, host: Host) -> Option<Arc<Life>> {
        self.state(host).life.clone()
    }

    pub(crate) fn lives(&self) -> impl Iterator<Item = Arc<Life>> {
        self.plan().members.iter().filter_map(|member| self.life(member.host))
    }

    /// `None` unless it is up and has joined.
    pub fn node(&self, host: Host) -> Option<Node> {
        self.life(host)?.mailbox.node.get().cloned()
    }

    /// The same of a probe, from which the organiser may give orders.
    pub fn guest(&self, host: Host) -> Option<Guest> {
        self.life(host)?.mailbox.guest.get().cloned()
    }

    /// Of a node or a probe, once it has got in.
    pub fn net(&self, host: Host) -> Option<Net> {
        Some(self.life(host)?.client()?.net().clone())
    }

    pub fn machine(&self, host: Host) -> &Machine {
        &self.0.slots[host.index()].machine
    }

    pub fn id(&self, host: Host) -> PeerId {
        self.0.slots[host.index()].id
    }

    pub fn host(&self, id: PeerId) -> Host {
        let slot = self.0.slots.iter().find(|slot| slot.id == id);
        slot.expect("the record names only the plan's members").machine.host()
    }

    /// The record as it stands.
    pub fn view(&self) -> MutexGuard<'_, View> {
        let mut view = self.0.view.lock();
        view.catch_up(self.record()).expect(OWN_RECORD);
        view
    }

    /// For each council that is changing its voters: the new ones, if they had a quorum after that was proposed.
    pub(crate) fn sound_changes(&self) -> MutexGuard<'_, BTreeMap<u16, Vec<PeerId>>> {
        self.0.sound_changes.lock()
    }

    pub fn bed(&self) -> &Testbed {
        &self.0.bed
    }

    pub fn plan(&self) -> &Plan {
        &self.0.plan
    }

    pub fn record(&self) -> &RunRecord {
        &self.0.context.record
    }

    pub fn organiser(&self) -> &Organiser {
        &self.0.context.organiser
    }

    pub fn log(&self) -> &LabLog {
        &self.0.log
    }
}
