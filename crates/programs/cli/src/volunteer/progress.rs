//! What `join` prints while it runs: one live line on a terminal, and a line now and then in a log.

use std::time::{Duration, Instant};

use indicatif::ProgressBar;

use super::Volunteer;
use crate::limits::TICK;

/// The time between progress lines, when the output is a log and not a terminal.
const PROGRESS_EVERY: Duration = Duration::from_secs(30);

pub async fn show_progress(volunteer: &Volunteer) -> ! {
    // By then a node that can't have its port or its folder has said so, and stopped.
    tokio::time::sleep(TICK).await;
    tell!("Watch it at {}. Ctrl-C hands its work over and stops it.", volunteer.page_url);
    let line = ProgressBar::new_spinner();
    let (mut state, mut troubles, mut printed_at) = (None, Vec::new(), Instant::now());
    loop {
        tokio::time::sleep(TICK).await;
        let status = volunteer.status();
        // Troubles carry numbers that change, so only their count says that there is a new one.
        if status.troubles.len() > troubles.len() {
            let fresh = status.troubles.iter().filter(|trouble| !troubles.contains(*trouble));
            fresh.for_each(|trouble| line.suspend(|| eprintln!("Warning: {trouble}")));
        }
        troubles = status.troubles;
        if !line.is_hidden() {
            line.set_message(status.summary);
            line.tick();
        } else if state.replace(status.state) != Some(status.state) || printed_at.elapsed() >= PROGRESS_EVERY
        {
            eprintln!("{}", status.summary);
            printed_at = Instant::now();
        }
    }
}
