//! What `join` prints while it runs: one live line on a terminal, and a line now and then in a log.

use std::io::{Write, stderr};
use std::time::{Duration, Instant};

use indicatif::ProgressBar;

use super::Volunteer;
use crate::console;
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
        let is_fresh =
            |trouble: &&String| status.troubles.len() > troubles.len() && !troubles.contains(*trouble);
        let warn = |trouble| format!("Warning: {trouble}\n");
        let warnings: String = status.troubles.iter().filter(is_fresh).map(warn).collect();
        troubles = status.troubles;
        if !line.is_hidden() {
            let line = line.clone();
            // A terminal may block for as long as it likes.
            let draw = tokio::task::spawn_blocking(move || {
                if !warnings.is_empty() {
                    let _ = line.suspend(|| stderr().write_all(warnings.as_bytes()));
                }
                line.set_message(status.summary);
                line.tick();
            });
            let _ = draw.await;
            continue;
        }
        if !warnings.is_empty() {
            console::print(stderr, warnings.into());
        }
        if state.replace(status.state) != Some(status.state) || printed_at.elapsed() >= PROGRESS_EVERY {
            eprintln!("{}", status.summary);
            printed_at = Instant::now();
        }
    }
}
