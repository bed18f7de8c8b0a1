//! Runs one machine's share of a scenario: launches the swarm, waits for it to form, plays the faults, and
//! leaves nothing behind but the record.

mod disks;
mod lab;
mod observed;
mod observer;
mod punctuality;
mod remote_disks;
mod runner;
mod scoring;
mod supervisor;

use std::path::PathBuf;
use std::sync::Arc;

use hivemesh_corpus::Token;
use hivemesh_dataset::Tokenized;
use hivemesh_scenario::file::FaultKind;
use hivemesh_scenario::{Plan, Scenario};

pub use lab::Lab;
pub use observer::{Observer, RunView};
pub use remote_disks::CopyId;
pub use scoring::scorer;

use crate::addresses::AddressTable;
use crate::clock::LabClock;
use crate::ending::EndedRun;
use crate::error::LabError;
use crate::folder::RunFolder;
use crate::member::ExportArgs;
use crate::os;
use crate::slices::Slice;
use runner::Runner;

/// After the last launch, the longest that the lab waits for the swarm to form.
const FORMING_MAX_S: f64 = 120.0;
/// The wait for the swarm to form on several machines, where it is never cut short.
const SLICE_FORMING_S: f64 = 60.0;

pub struct Experiment {
    pub scenario: Scenario,
    pub text: Tokenized,
    pub out: PathBuf,
    pub slice: Option<Slice>,
    pub form_s: Option<f64>,
    pub export: ExportArgs,
    pub keep_disks: bool,
}

/// On return no process runs, and the record in `out` is ready to be judged.
pub fn conduct(experiment: Experiment, observer: &mut dyn Observer) -> Result<EndedRun, LabError> {
    let Experiment { scenario, text, out, slice, form_s, export, keep_disks } = experiment;
    if !os::CAN_PAUSE && scenario.faults.iter().any(|fault| matches!(fault.kind, FaultKind::Pause { .. })) {
        return Err(LabError::Usage("this system can't pause a process; remove the pause faults".into()));
    }
    os::allow_many_files();
    let plan = Plan::new(&scenario);
    let hosts = plan.members.len() as u16;
    let (addresses, _reservation) = match &slice {
        Some(slice) => (slice.addresses(hosts)?, None),
        None => AddressTable::local(hosts)
            .map(|(addresses, reservation)| (addresses, Some(reservation)))
            .map_err(LabError::system("find free ports"))?,
    };
    let (folder, _lock) = RunFolder::claim(&out)?;
    folder.write("scenario.toml".as_ref(), scenario.to_toml().as_bytes())?;
    let link = slice.as_ref().map(Slice::connect).transpose()?;
    let Tokenized { train, held_out } = text;
    folder.write(&folder.corpus(), train.bytes())?;
    folder.write(&folder.held_out(), &Token::FORMAT.encode(&held_out))?;
    drop(train);

    let clock = link.as_ref().map_or_else(|| LabClock::showing(0.0), |link| link.clock);
    let clock = clock.slowed(scenario.swarm.slowdown.unwrap_or(1.0));
    let machine = slice.as_ref().map_or(0, |slice| slice.index);
    let lab = Lab::new(plan, folder.clone(), addresses, machine, clock, export)?;
    let lab = Arc::new(lab);
    let stream = link.map(|link| link.stream(lab.clone()));
    let form_s = form_s.or(scenario.swarm.form_s).unwrap_or(if stream.is_some() {
        SLICE_FORMING_S
    } else {
        FORMING_MAX_S
    });

    // Children are started from this thread, which outlives them all: Linux kills them when it ends.
    let tokio = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runner = async { Runner::new(lab, observer).run(form_s, held_out).await };
    let outcome = tokio.map_err(LabError::system("start"))?.block_on(runner);
    let was_interrupted = outcome.is_err();
    if let Some(stream) = stream.filter(|_| !was_interrupted) {
        stream.finish();
    }
    Ok(EndedRun { folder, _lock, keep_disks, was_interrupted, model: outcome.ok().flatten() })
}
