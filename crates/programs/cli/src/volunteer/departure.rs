//! Leaving by the page, which must learn how the handover ended before the process exits.
//!
//! The node goes through with it by itself, so it doesn't matter if the page is closed meanwhile.

use std::time::Duration;

use anyhow::Result;
use serde::Serialize;
use tokio::time::timeout;

use super::Volunteer;
use crate::autostart;
use crate::home::{Home, Settings};
use crate::status::Rest;

/// Browsers give up a request after some minutes, and a handover may take an hour.
const ANSWER_WITHIN: Duration = Duration::from_secs(60);

/// How a handover ended.
#[derive(Clone, Serialize)]
pub struct Departure {
    folder: String,
    folder_needed: bool,
    is_removed: bool,
    /// The node will be paused when it is next started.
    paused: bool,
    shortfalls: Vec<String>,
}

impl Departure {
    pub fn of(home: &Home, settings: &Settings) -> Self {
        Self {
            folder: home.dir.display().to_string(),
            folder_needed: settings.folder_needed,
            is_removed: false,
            paused: settings.paused,
            shortfalls: Vec::new(),
        }
    }
}

/// Removes the node's files, and its entry for starting at login.
pub fn remove_files(home: &Home) -> Result<()> {
    autostart::set(home, false)?;
    home.remove()
}

impl Volunteer {
    /// The node hands over, and removes its files unless they are needed. Then it rests as if paused, but only until it is
    /// resumed or restarted.
    pub fn set_removing(&self, is_removing: bool) {
        self.state.lock().is_removing = is_removing;
    }

    /// `None` if the handover goes on, and the caller is to ask again.
    pub async fn departure(&self) -> Option<Departure> {
        let mut departures = self.departures.subscribe();
        timeout(ANSWER_WITHIN, departures.changed()).await.ok()?.ok()?;
        departures.borrow().clone()
    }

    /// For the supervisor to call while the node rests. Returns whether the process is to exit.
    pub(super) async fn depart_if_asked(&self, reason: Rest) -> Result<bool> {
        let departure = {
            let state = self.state.lock();
            if reason != Rest::Leaving && !state.is_removing {
                return Ok(false);
            }
            let is_removed = reason != Rest::Leaving && !state.settings.folder_needed;
            let shortfalls = state.shortfalls.clone();
            Departure { is_removed, shortfalls, ..Departure::of(&self.home, &state.settings) }
        };
        if departure.is_removed {
            remove_files(&self.home)?;
        }
        let has_left = reason == Rest::Leaving || departure.is_removed;
        self.departures.send_replace(Some(departure));
        // Each request that waits is answered on this thread, in the turn in which it stops listening.
        self.departures.closed().await;
        Ok(has_left)
    }
}
