//! Leaving, and removing the node's files. Whoever asked must learn how the handover ended before the process exits.
//!
//! A folder is called needless only on a handover that has just ended. What others confirmed before a rest may have been
//! lost since, so a resting node goes back to ask them again. The node goes through with all this by itself, so it doesn't
//! matter if the page is closed meanwhile.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::life::LastJobs;
use super::records::FOLDER_MOVED;
use super::{Volunteer, VolunteerState};
use crate::autostart;
use crate::home::{FolderLock, Home, Settings};
use crate::limits::TICK;
use crate::status::{Phase, Rest};

/// Browsers give up a request after some minutes, and a handover may take an hour.
const ANSWER_WITHIN: Duration = Duration::from_secs(60);

/// How a handover ended.
#[derive(Clone, Serialize, Deserialize)]
pub struct Departure {
    folder: String,
    pub folder_needed: bool,
    is_removed: bool,
    /// The node will be paused when it is next started.
    paused: bool,
    pub shortfalls: Vec<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub struct Removal {
    pub even_if_needed: bool,
}

impl Departure {
    /// With nobody to ask, only what the folder holds can decide.
    pub fn unconfirmed(home: &Home, settings: &Settings) -> Self {
        Self {
            folder: home.dir.display().to_string(),
            folder_needed: home.has_taken_part(settings),
            is_removed: false,
            paused: settings.paused,
            shortfalls: Vec::new(),
        }
    }
}

impl Removal {
    /// For a removal that no handover comes before.
    pub fn check(self, home: &Home, settings: &Settings) -> Result<()> {
        ensure!(
            self.even_if_needed || !home.has_taken_part(settings),
            "the run may still need what this node's folder holds"
        );
        Ok(())
    }
}

/// Removes the node's files, and its entry for starting at login.
pub fn remove_files(home: &Home, lock: &FolderLock) -> Result<()> {
    ensure!(lock.is_in_place(), FOLDER_MOVED);
    autostart::set(home, false)?;
    home.remove()
}

impl VolunteerState {
    /// Whether a resting node is to join the swarm, only to hand over again.
    pub(super) fn must_ask_again(&self) -> bool {
        let is_cap_spent = self.bytes_left() == Some(0) || self.traffic_in_doubt().is_some();
        self.wants_confirmation
            && (self.leaving || self.removal.is_some() || self.settings.paused)
            && self.settings.invite().is_some()
            && self.yielded_to.is_none()
            && !self.has_folder_moved
            && !is_cap_spent
    }

    /// For a resting node whose keeper is about to hear whether its folder is needed. It is, until others confirm again.
    pub(super) fn doubt_last_handover(&mut self, reason: Rest) {
        if matches!(self.phase, Phase::Resting(_))
            && self.settings.invite().is_some()
            && !self.settings.folder_needed
        {
            (self.settings.folder_needed, self.wants_confirmation) = (true, true);
            self.phase = Phase::HandingOver(reason);
        }
    }
}

impl Volunteer {
    /// For a signal from the system, which won't wait for a resting node to ask the others again.
    pub fn leave(&self) {
        self.state.lock().leaving = true;
    }

    /// A node that was last told to keep its folder only says so again.
    pub async fn leave_with_verdict(&self) {
        let (home, lock) = (self.home.clone(), self.lock.clone());
        let note = spawn_blocking(move || lock.is_in_place().then(|| home.note_leaving(true)));
        let _unless_the_disk_hangs = timeout(4 * TICK, note).await;
        let state = &mut *self.state.lock();
        if !std::mem::replace(&mut state.leaving, true) {
            state.wants_confirmation = !state.settings.folder_needed;
        }
    }

    /// The node hands over, and removes its files unless they are needed. Then it rests as if paused, but only until it is
    /// resumed or restarted.
    pub fn begin_removal(self: &Arc<Self>) {
        let state = &mut *self.state.lock();
        self.note_removal();
        if state.removal.is_none() {
            (state.removal, state.wants_confirmation) = (Some(Removal { even_if_needed: false }), true);
        }
    }

    pub fn cancel_removal(self: &Arc<Self>) {
        self.state.lock().removal = None;
        self.note_removal();
    }

    fn note_removal(self: &Arc<Self>) {
        let volunteer = self.clone();
        spawn_blocking(move || volunteer.write_records());
    }

    /// Removes a paused node's files without asking the swarm.
    pub fn remove_unconfirmed(&self, removal: Removal) -> Result<()> {
        let settings = self.state.lock().settings.clone();
        let verdict = removal.check(&self.home, &settings);
        let state = &mut *self.state.lock();
        ensure!(
            state.phase == Phase::Resting(Rest::Paused) && state.reason_to_rest() == Some(Rest::Paused),
            "pause the node first, so that it hands its work over"
        );
        verdict?;
        (state.removal, state.wants_confirmation) = (Some(Removal { even_if_needed: true }), false);
        Ok(())
    }

    /// `None` if the handover goes on, and the caller is to ask again.
    pub async fn departure(&self) -> Option<Departure> {
        let mut departures = self.departures.subscribe();
        timeout(ANSWER_WITHIN, departures.changed()).await.ok()?.ok()?;
        departures.borrow().clone()
    }

    /// The same for a removal, which anybody may call off meanwhile.
    pub async fn end_of_removal(&self) -> Result<Option<Departure>> {
        let is_on = || self.state.lock().removal.is_some();
        let called_off = async {
            while is_on() {
                sleep(TICK).await;
            }
        };
        tokio::select! {
            biased;
            departure = self.departure() => Ok(departure),
            () = called_off => anyhow::bail!("The removal was called off. Nothing has been removed."),
        }
    }

    /// For the supervisor to call while the node rests. `is_confirmed` says that others have just taken over everything.
    /// Returns whether the process is to exit.
    pub(super) async fn depart_if_asked(
        self: &Arc<Self>,
        is_confirmed: bool,
        jobs: &mut LastJobs,
    ) -> Result<bool> {
        let wish = || {
            let state = self.state.lock();
            (state.leaving, state.removal)
        };
        let (is_leaving, removal) = wish();
        if !is_leaving && removal.is_none() {
            return Ok(false);
        }
        if is_leaving {
            self.state.lock().usage.save();
        } else {
            jobs.finish().await;
        }
        self.save_records().await;
        let (home, settings) = (self.home.clone(), self.state.lock().settings.clone());
        let mut departure = spawn_blocking(move || Departure::unconfirmed(&home, &settings)).await?;
        if wish() != (is_leaving, removal) {
            return Ok(false);
        }
        {
            let state = &mut *self.state.lock();
            departure.shortfalls = state.shortfalls.clone();
            departure.folder_needed = (departure.folder_needed && !is_confirmed) || state.has_folder_moved;
            departure.is_removed = !is_leaving
                && removal.is_some_and(|removal| removal.even_if_needed || !departure.folder_needed);
            // The answer stands. A removal that has stopped to ask must not go on by itself some day.
            state.wants_confirmation = false;
        }
        if departure.is_removed {
            let volunteer = self.clone();
            spawn_blocking(move || volunteer.remove_own_files()).await??;
        }
        let has_left = is_leaving || departure.is_removed;
        if is_leaving && departure.folder_needed {
            eprintln!("Keep this node's folder: it may hold the only copy of some of the model or the text.");
        }
        self.departures.send_replace(Some(departure));
        // Each request that waits is answered on this thread, in the turn in which it stops listening.
        self.departures.closed().await;
        Ok(has_left)
    }

    /// The lock goes too, so no record is written afterwards.
    fn remove_own_files(&self) -> Result<()> {
        let _no_writes = self.folder_in_use.lock();
        remove_files(&self.home, &self.lock)
    }
}
