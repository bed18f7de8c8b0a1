//! Writes the settings and the ledger, and tries again until they are on the disk.
//!
//! A disk may hang, so nothing here runs on the supervisor's thread, or holds its state while it writes.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::{Volunteer, VolunteerState};
use crate::home::Settings;
use crate::limits::TICK;

/// Nobody waits longer for the disk. The write goes on all the same.
const DISK_AWAITED: Duration = Duration::from_secs(20);

pub const FOLDER_MOVED: &str = "this node's folder has been moved or removed; put it back, or stop the node and start it \
                                with its new --dir";

const FOLDER_HELD: &str = "this node's folder is left as it is until the swarm runs this release";

/// A change that is in force, though a restart would undo it.
#[derive(Debug, thiserror::Error)]
#[error(
    "{0}. The new settings are in force, and are saved as soon as they can be, but a restart before then undoes them"
)]
pub struct Unsaved(pub(super) String);

impl Volunteer {
    /// The change holds even if the disk is full: that is just when a volunteer needs to make one.
    pub(super) async fn change_settings(self: &Arc<Self>, change: impl FnOnce(&mut Settings)) -> Result<()> {
        let revision = {
            let state = &mut *self.state.lock();
            change(&mut state.settings);
            state.revisions.wanted += 1;
            state.revisions.wanted
        };
        self.save_records().await;
        let VolunteerState { revisions, is_folder_held, .. } = &*self.state.lock();
        let usual = if *is_folder_held { FOLDER_HELD } else { "the disk doesn't answer" };
        let why = || revisions.failure.clone().unwrap_or(usual.into());
        if revisions.saved >= revision { Ok(()) } else { Err(Unsaved(why()).into()) }
    }

    /// For settings that could not be saved before the volunteer was made.
    pub fn save_settings_later(&self) {
        self.state.lock().revisions.wanted += 1;
    }

    pub(super) async fn save_records(self: &Arc<Self>) {
        let volunteer = self.clone();
        let _ = timeout(DISK_AWAITED, spawn_blocking(move || volunteer.write_records())).await;
    }

    pub(super) fn write_records(&self) {
        let _one_at_a_time = self.folder_in_use.lock();
        let is_in_place = self.lock.is_in_place();
        let (settings, ledger) = {
            let state = &mut *self.state.lock();
            state.has_folder_moved = !is_in_place;
            let Revisions { wanted, saved, .. } = state.revisions;
            ((wanted > saved).then(|| (wanted, state.settings.clone())), state.usage.unwritten())
        };
        let is_going = {
            let state = self.state.lock();
            state.leaving || state.removal.is_some()
        };
        if is_in_place && is_going != self.home.was_leaving() {
            self.home.note_leaving(is_going);
        }
        if self.state.lock().is_folder_held {
            return;
        }
        // Whatever is at the folder's old path now is not this node's.
        let write = |job: &dyn Fn() -> Result<()>| match is_in_place {
            true => job().map_err(|error| error.to_string()),
            false => Err(FOLDER_MOVED.into()),
        };
        if let Some((revision, settings)) = settings {
            let outcome = write(&|| self.home.save(&settings));
            let revisions = &mut self.state.lock().revisions;
            revisions.failure = outcome.map(|()| revisions.saved = revision).err();
        }
        if let Some(ledger) = ledger {
            let outcome = write(&|| ledger.write());
            self.state.lock().usage.note_written(&ledger, outcome);
        }
    }
}

/// Counts the changes to the settings.
#[derive(Default)]
pub struct Revisions {
    wanted: u64,
    saved: u64,
    /// Why the last write failed.
    pub failure: Option<String>,
}

pub async fn keep_records(volunteer: &Arc<Volunteer>) -> ! {
    loop {
        volunteer.save_records().await;
        sleep(TICK).await;
    }
}
