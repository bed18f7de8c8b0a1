//! What all parts of the conductor share.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use bytes::Bytes;
use hivemesh_custody::read_checkpoint;
use hivemesh_history::{LabLog, RunRecord, Setup};
use hivemesh_ids::PeerId;
use hivemesh_links::{Host, Internet};
use hivemesh_scenario::file::FaultKind;
use hivemesh_scenario::{Plan, Start};
use parking_lot::Mutex;
use rand::Rng;

use super::disks::ReadOnlyFolder;
use super::observed::Observed;
use super::remote_disks::{CopyId, RemoteDisks};
use crate::addresses::AddressTable;
use crate::clock::LabClock;
use crate::error::LabError;
use crate::folder::RunFolder;
use crate::ipc::{self, Launch};
use crate::member::ExportArgs;
use crate::os;

/// A machine with more processes than this for each core is crowded.
const PROCESSES_PER_CORE_MAX: usize = 8;

pub struct Lab {
    pub plan: Plan,
    pub folder: RunFolder,
    pub addresses: AddressTable,
    /// This machine's index in the address table.
    pub machine: usize,
    pub clock: LabClock,
    pub record: RunRecord,
    pub log: LabLog,
    pub observed: Mutex<Observed>,
    pub internet: Mutex<Internet>,
    /// What `clock` shows at time 0.
    pub zero_s: OnceLock<f64>,
    /// Whether this machine has far more processes than cores.
    pub crowded: bool,
    pub export: ExportArgs,
    pub remote_disks: RemoteDisks,
    peers: Vec<PeerId>,
    hosts: BTreeMap<PeerId, Host>,
}

impl Lab {
    pub fn new(
        plan: Plan,
        folder: RunFolder,
        addresses: AddressTable,
        machine: usize,
        clock: LabClock,
        export: ExportArgs,
    ) -> Result<Self, LabError> {
        let trainers = plan.members.iter().filter(|member| member.trains()).count();
        let mut setup = Setup { slices: addresses.machines.len(), ..plan.scenario.setup(trainers) };
        let nodes = plan.members.iter().filter(|member| member.is_node()).count();
        if !setup.hollow {
            setup.cores_per_node.get_or_insert((setup.slices * os::cores()) as f64 / nodes as f64);
        }
        setup.write(folder.root())?;
        let record = RunRecord::on_disk(folder.root(), &setup, clock.for_record());
        let peers: Vec<_> = plan.members.iter().map(|member| ipc::identity(member).id()).collect();
        let nodes_here = addresses.hosts_on(machine).filter(|&host| plan.member(host).is_node()).count();
        Ok(Self {
            crowded: nodes_here > PROCESSES_PER_CORE_MAX * os::cores(),
            log: record.log(machine)?,
            observed: Mutex::new(Observed::new(plan.members.len(), addresses.machines.len())),
            internet: Mutex::new(plan.internet.clone()),
            zero_s: OnceLock::new(),
            hosts: peers.iter().copied().zip((0..).map(Host)).collect(),
            plan,
            folder,
            addresses,
            machine,
            clock,
            record,
            export,
            remote_disks: RemoteDisks::default(),
            peers,
        })
    }

    pub fn peer(&self, host: Host) -> PeerId {
        self.peers[host.index()]
    }

    pub fn host(&self, peer: PeerId) -> Option<Host> {
        self.hosts.get(&peer).copied()
    }

    pub fn councils(&self) -> u16 {
        let default = || hivemesh_run::default_councils(self.record.setup().spec.parts());
        self.plan.scenario.swarm.councils.unwrap_or_else(default)
    }

    pub fn is_local(&self, host: Host) -> bool {
        self.addresses.machine_of(host) == self.machine
    }

    /// The verified checkpoint from the folder of a running host, on whichever machine.
    pub async fn read(&self, copy @ CopyId { host, part, version }: CopyId) -> Option<Bytes> {
        if !self.is_local(host) {
            return self.remote_disks.read(self.addresses.machine_of(host), copy).await;
        }
        let running = self.observed.lock().processes.get(host.index())?.running;
        let disk = running.then(|| ReadOnlyFolder(self.folder.disk(host)))?;
        Some(read_checkpoint(&disk, part, version).await?.bytes)
    }

    /// Records that the run can't be trusted.
    pub fn void(&self, why: String) {
        self.log.void(&why);
        self.observed.lock().warnings.push(why);
    }

    pub fn launch(&self, host: Host, start: Start) -> Launch {
        let scenario = &self.plan.scenario;
        Launch {
            member: *self.plan.member(host),
            bootstrap: start.invited_by.first().map(|&(inviter, _)| self.peer(inviter)),
            start,
            organiser_key: self.plan.organiser_rng().random(),
            setup: self.record.setup().clone(),
            swarm: scenario.swarm.clone(),
            probes: scenario.traffic.probes,
            validate_every_s: scenario.record.validate_every_s,
            power_may_fail: scenario.faults.iter().any(|fault| matches!(fault.kind, FaultKind::PowerLoss(_))),
            crowded: self.crowded,
            internet: self.internet.lock().clone(),
            addresses: self.addresses.clone(),
            folder: self.folder.clone(),
            export: self.export.clone(),
            clock: self.clock,
            spawned_s: self.clock.now_s(),
            zero_s: self.zero_s.get().copied(),
        }
    }
}
