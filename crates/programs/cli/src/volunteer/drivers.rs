//! What the processes of the graphics card's driver take. It counts against the node's limits.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// Their time is charged in lumps, and a large one would turn calls away.
const READ_EVERY: Duration = Duration::from_millis(100);

/// Cheap to clone.
#[derive(Clone, Default)]
pub struct Drivers(Arc<Mutex<Used>>);

#[derive(Default)]
struct Used {
    memory_bytes: u64,
    /// Of all that there have been.
    time: Duration,
    /// The milliseconds of each running one that are in `time`.
    counted: Vec<(Pid, u64)>,
}

impl Drivers {
    pub fn memory_bytes(&self) -> u64 {
        self.0.lock().memory_bytes
    }

    pub fn time(&self) -> Duration {
        self.0.lock().time
    }

    /// Finds this process's children, and follows their use for a while. It blocks meanwhile.
    pub fn watch_for(&self, time: Duration) {
        let (mut system, kind) = (System::new(), ProcessRefreshKind::nothing().without_tasks());
        system.refresh_processes_specifics(ProcessesToUpdate::All, true, kind);
        let own = Some(Pid::from_u32(std::process::id()));
        let children = system.processes().values().filter(|process| process.parent() == own);
        let children = Vec::from_iter(children.map(|child| child.pid()));
        for _ in 0..time.as_millis() / READ_EVERY.as_millis() {
            std::thread::sleep(READ_EVERY);
            system.refresh_processes_specifics(
                ProcessesToUpdate::Some(&children),
                true,
                kind.with_cpu().with_memory(),
            );
            let (running, used) =
                (children.iter().filter_map(|&pid| system.process(pid)), &mut *self.0.lock());
            used.memory_bytes = running.clone().map(|child| child.memory()).sum();
            let times = Vec::from_iter(running.map(|child| (child.pid(), child.accumulated_cpu_time())));
            for &(pid, ms) in &times {
                let counted_ms =
                    used.counted.iter().find(|counted| counted.0 == pid).map_or(0, |counted| counted.1);
                used.time += Duration::from_millis(ms.saturating_sub(counted_ms));
            }
            used.counted = times;
        }
    }
}
