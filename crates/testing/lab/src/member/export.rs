//! What an organiser does at a run's end: pauses it, and exports the model from a machine with a fast link.

use std::error::Error;
use std::ffi::OsString;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use futures::future::LocalBoxFuture;
use hivemesh_history::Exported;
use hivemesh_links::Access;
use hivemesh_node::Guest;
use hivemesh_run::{Invite, Order, Organiser};
use serde::{Deserialize, Serialize};

use super::{LabMachine, Outcome};
use crate::os;

/// Runs `hivemesh export` with these arguments, and returns how many parts had a save.
pub type ExportFn =
    for<'a> fn(&'a Guest, &'a Invite, &'a [OsString]) -> LocalBoxFuture<'a, Result<usize, Box<dyn Error>>>;

#[derive(Clone, clap::Args, Serialize, Deserialize)]
pub struct ExportArgs {
    /// After the run, pauses it and exports the model from the swarm into this folder, over an unshaped link
    #[arg(long = "export", id = "export", value_name = "DIR")]
    pub dir: Option<PathBuf>,
    /// The export's --download-mbps
    #[arg(long = "export-mbps", value_name = "N", requires = "export")]
    mbps: Option<NonZeroU32>,
}

impl ExportArgs {
    pub const NONE: Self = Self { dir: None, mbps: None };

    /// `None` if nothing is to be exported.
    fn arguments(&self) -> Option<Vec<OsString>> {
        let rate = self.mbps.map(|mbps| format!("--download-mbps={mbps}").into());
        Some(rate.into_iter().chain(["--".into(), self.dir.clone()?.into()]).collect())
    }
}

/// Far more than one process can receive. The holders keep their own links, and the paths their delay and loss.
const UNSHAPED_MBPS: f64 = 100_000.0;
/// Each attempt goes on from where the last one failed, as the command tells its user to.
const ATTEMPTS_MAX: u32 = 5;
/// Room that the export must leave for the record, which grows while it runs. A guess: a whole run of `loom` wrote 2 GB.
const RECORD_ROOM_BYTES: u64 = 500_000_000;

/// An export that filled the disk would stop the lab, which can't go on without its record.
fn check_room(dir: &Path, params: usize) -> Outcome {
    let needed_bytes = 2 * params as u64 + RECORD_ROOM_BYTES;
    if std::path::absolute(dir)?.ancestors().find_map(os::free_bytes).is_some_and(|free| free < needed_bytes)
    {
        return Err(
            format!("no export: {} has under {} MB free", dir.display(), needed_bytes / 1_000_000).into()
        );
    }
    Ok(())
}

pub async fn run(machine: &LabMachine, guest: &Guest, invite: &Invite, export: ExportFn) -> Outcome {
    let LabMachine { launch, socket, recorder, .. } = machine;
    let Some(arguments) = launch.export.arguments() else { return Ok(()) };
    launch.export.dir.iter().try_for_each(|dir| check_room(dir, launch.setup.spec.params()))?;
    let access = launch.start.condition.access;
    socket.set_access(Access { up_mbps: UNSHAPED_MBPS, down_mbps: UNSHAPED_MBPS, ..access });
    guest.give(&Organiser::from_seed(launch.organiser_key), Order::Pause(true)).await;

    let (began_s, mut attempts) = (launch.clock.now_s(), 1);
    let parts_saved = loop {
        match export(guest, invite, &arguments).await {
            Err(error) if attempts < ATTEMPTS_MAX => eprintln!("the export will be resumed: {error}"),
            outcome => break outcome?,
        }
        attempts += 1;
    };
    let took_s = launch.clock.now_s() - began_s;
    recorder.exported(Exported { parts_saved, attempts, took_s, peak_rss_mb: os::peak_rss_mb() });
    Ok(())
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;

    #[test]
    fn an_export_that_would_fill_the_disk_is_not_begun() {
        let dir = tempfile::tempdir().unwrap();
        let params = os::free_bytes(dir.path()).unwrap() as usize;
        let refusal = check_room(&dir.path().join("not/made/yet"), params).unwrap_err();
        assert!(refusal.to_string().contains("MB free"), "{refusal}");
    }
}
