//! One process of a run: a node or a probe, on a machine that the lab can mistreat.
//!
//! The node is the same code that volunteers run. It is handed a socket, a disk and a runtime from this
//! module, and can't tell them from real ones.

mod disk;
mod export;
mod hollow;
mod lateness;
mod processor;
mod roles;
mod runtime;
mod socket;

use std::error::Error;
use std::io::{self, Write};
use std::process::ExitCode;
use std::sync::Arc;

use hivemesh_history::{NodeRecorder, RunRecord, Usage};
use hivemesh_scenario::{Condition, Storm};
use hivemesh_world::{Rng, World};
use rand::SeedableRng;
use tokio::sync::{Notify, SetOnce};

use crate::ipc::{self, FromMember, Launch, ToMember};
use crate::limits::PAUSE_NOTICE_MAX;
use crate::os;
use crate::unsynced::Unsynced;
use disk::LabDisk;
pub use export::{ExportArgs, ExportFn};
use processor::LabProcessor;
use runtime::LabRuntime;
use socket::ShapedSocket;

/// On a crowded machine members run at a lower priority than the lab, whose one thread must keep time for a thousand.
const MEMBER_NICENESS: i32 = 10;
/// A node's arithmetic gives way to the threads that deliver packets, since at home it would delay no other node's.
pub const HEAVY_JOB_NICENESS: i32 = 5;

type Outcome = Result<(), Box<dyn Error>>;

struct LabMachine {
    launch: Launch,
    record: RunRecord,
    recorder: Arc<NodeRecorder>,
    world: World,
    socket: Arc<ShapedSocket>,
    runtime: Arc<LabRuntime>,
    processor: Arc<LabProcessor>,
    disk: Arc<LabDisk>,
    zero_s: SetOnce<f64>,
    storm: SetOnce<Storm>,
    leave: Notify,
}

pub fn main(export: ExportFn, favour_speed: fn(Option<u64>)) -> ExitCode {
    os::die_with_parent();
    os::take_own_name();
    let Err(error) = live(export, favour_speed) else { return ExitCode::SUCCESS };
    eprintln!("{error}");
    ExitCode::FAILURE
}

fn live(export: ExportFn, favour_speed: fn(Option<u64>)) -> Outcome {
    let first_line = io::stdin().lines().next().transpose()?.unwrap_or_default();
    let launch: Launch =
        serde_json::from_str(&first_line).map_err(|_| "only `hivemesh lab run` starts this command")?;
    if launch.member.is_node() && !launch.setup.hollow && launch.setup.spec.has_large_buffers() {
        favour_speed(launch.swarm.memory_mb.map(|mb| (mb * 1e6) as u64));
    }
    if launch.crowded {
        os::be_nicer(MEMBER_NICENESS);
    }
    let mut tokio = tokio::runtime::Builder::new_current_thread();
    let tokio = tokio.enable_all().on_thread_start(|| os::be_nicer(HEAVY_JOB_NICENESS)).build()?;
    let outcome = tokio.block_on(async {
        let machine = Arc::new(LabMachine::assemble(launch)?);
        let listener = machine.clone();
        std::thread::spawn(move || listener.listen());
        tokio::spawn(machine.processor.clone().enforce_cap());
        roles::play(&machine, export).await
    });
    tokio.shutdown_background();
    outcome
}

impl LabMachine {
    fn assemble(launch: Launch) -> Result<Self, Box<dyn Error>> {
        let Launch { member, folder, clock, .. } = &launch;
        let (host, condition) = (member.host, launch.start.condition);
        let record = RunRecord::on_disk(folder.root(), &launch.setup, clock.for_record());
        let recorder = record.recorder(ipc::identity(member).id())?;
        let cores_max = launch.swarm.cores_per_node.filter(|_| member.is_node());
        let processor = match launch.setup.hollow {
            true => LabProcessor::hollow(cores_max, clock.slowdown, &launch.setup.spec),
            false => LabProcessor::new(cores_max),
        };
        let runtime = Arc::new(LabRuntime::new(processor.clone(), *clock));
        let unsynced =
            launch.power_may_fail.then(|| Unsynced { disk: folder.disk(host), notes: folder.unsynced(host) });
        let disk = Arc::new(LabDisk::open(&folder.disk(host), launch.disk_bytes(), unsynced)?);
        let (internet, addresses) = (launch.internet.clone(), launch.addresses.clone());
        let socket =
            ShapedSocket::bind(host, condition.access, internet, addresses, *clock, processor.clone())?;
        let machine = Self {
            world: World::new(runtime.clone(), disk.clone(), recorder.clone(), Rng::from_os_rng()),
            socket: Arc::new(socket),
            zero_s: SetOnce::new(),
            storm: SetOnce::new(),
            leave: Notify::new(),
            launch,
            record,
            recorder,
            runtime,
            processor,
            disk,
        };
        machine.set(condition);
        machine.launch.zero_s.into_iter().for_each(|zero_s| machine.handle(ToMember::Begin(zero_s)));
        Ok(machine)
    }

    /// On a thread of its own, so that the process ends with its lab even if the node is stuck.
    fn listen(&self) -> ! {
        for line in io::stdin().lines().map_while(Result::ok) {
            serde_json::from_str(&line).into_iter().for_each(|command| self.handle(command));
        }
        std::process::exit(0)
    }

    fn handle(&self, command: ToMember) {
        match command {
            ToMember::Begin(zero_s) => {
                self.record.begin(zero_s);
                self.socket.take_punctuality();
                let _only_once = self.zero_s.set(zero_s);
            }
            ToMember::Internet(internet) => self.socket.set_internet(internet),
            ToMember::Set(condition) => self.set(condition),
            ToMember::Pause { freeze_clock } => {
                self.socket.excuse_until(std::time::Duration::MAX);
                self.runtime.set_frozen(freeze_clock);
                report(&FromMember::Ready);
            }
            ToMember::Resume => {
                self.runtime.set_frozen(false);
                self.socket.excuse_until(self.launch.clock.now() + PAUSE_NOTICE_MAX);
            }
            ToMember::Leave => self.leave.notify_one(),
            ToMember::Storm(storm) => drop(self.storm.set(storm)),
        }
    }

    fn set(&self, condition: Condition) {
        self.socket.set_access(condition.access);
        self.runtime.set_clock(condition.clock_offset_s, condition.clock_drift_ppm);
        self.processor.set_factor(condition.cpu_factor);
        self.disk.set_health(self.launch.clock.real(condition.fsync), condition.disk_full);
        self.world.set_attacks(condition.attacks);
    }

    /// Waits for this many seconds after time 0.
    async fn until(&self, run_s: f64) {
        self.launch.clock.sleep_until(self.zero_s.wait().await + run_s).await;
    }

    fn sample(&self) {
        let rss_mb = memory_stats::memory_stats().map_or(0.0, |memory| memory.physical_mem as f64 / 1e6);
        let peak_rss_mb = os::peak_rss_mb().unwrap_or(rss_mb);
        let usage = Usage { rss_mb, peak_rss_mb, cpu_s: self.processor.process_time().as_secs_f64() };
        self.world.meter().count("router_overflows", "", self.socket.take_overflows());
        for (direction, bytes) in self.socket.take_dropped_bytes() {
            self.world.meter().count("bytes_dropped", direction, bytes);
        }
        self.world.meter().count(
            "disk_us",
            "",
            self.disk.take_busy().div_f64(self.launch.clock.slowdown).as_micros() as u64,
        );
        self.recorder.sample(&self.world.meter().readings(), Some(usage));
    }
}

fn report(report: &FromMember) {
    // If the lab is gone, the listening thread is about to end the process.
    let _ = io::stdout().write_all(ipc::line(report).as_bytes());
}
