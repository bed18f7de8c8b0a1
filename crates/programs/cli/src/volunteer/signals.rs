//! What a node does when it is told to stop, and when its terminal closes.

use anyhow::Result;
use tokio::sync::mpsc::UnboundedReceiver;

use super::Volunteer;
use crate::front;

/// The first signal to stop starts a handover. It returns on the second.
pub async fn handle_signals(volunteer: &Volunteer) -> Result<()> {
    let mut presses = front::presses();
    let mut stop_signal = async || {
        tokio::select! {
            biased;
            is_pressed = stop_signal() => is_pressed,
            () = pressed_at_the_front(volunteer, presses.as_mut()) => Ok(true),
        }
    };
    let stop = async {
        let is_pressed = stop_signal().await?;
        eprintln!("Leaving. Press Ctrl-C again to stop at once, and lose only what is not yet saved.");
        if is_pressed {
            volunteer.leave_with_verdict().await
        } else {
            volunteer.leave()
        }
        stop_signal().await.map(drop)
    };
    tokio::select! {
        biased;
        outcome = stop => outcome,
        outcome = leave_on_hangup(volunteer) => outcome,
    }
}

/// A front that has gone is a hangup.
async fn pressed_at_the_front(volunteer: &Volunteer, presses: Option<&mut UnboundedReceiver<()>>) {
    if let Some(presses) = presses {
        match presses.recv().await {
            Some(()) => return,
            None => volunteer.leave(),
        }
    }
    std::future::pending().await
}

/// Returns whether it was Ctrl-C.
#[cfg(unix)]
pub async fn stop_signal() -> Result<bool> {
    use tokio::signal::unix::{SignalKind, signal};
    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        biased;
        pressed = tokio::signal::ctrl_c() => Ok(pressed.map(|()| true)?),
        _ = terminate.recv() => Ok(false),
    }
}

#[cfg(windows)]
pub async fn stop_signal() -> Result<bool> {
    let mut closed = tokio::signal::windows::ctrl_close()?;
    tokio::select! {
        biased;
        pressed = tokio::signal::ctrl_c() => Ok(pressed.map(|()| true)?),
        _ = closed.recv() => Ok(false),
    }
}

/// No hangup counts as a second signal: the shell and the kernel may each send one, and systemd sends one after SIGTERM.
#[cfg(unix)]
async fn leave_on_hangup(volunteer: &Volunteer) -> Result<()> {
    use tokio::signal::unix::{SignalKind, signal};
    // Listening for the signal replaces what the process inherited, so that is read first, and only once.
    static IS_UNDER_NOHUP: std::sync::LazyLock<bool> = std::sync::LazyLock::new(is_under_nohup);
    let (goes_on, mut hangups) = (*IS_UNDER_NOHUP, signal(SignalKind::hangup())?);
    loop {
        hangups.recv().await;
        if !goes_on {
            volunteer.leave();
        }
    }
}

#[cfg(windows)]
async fn leave_on_hangup(_: &Volunteer) -> Result<()> {
    std::future::pending().await
}

/// Whether the process was started with SIGHUP ignored. That is signal 1, and so the mask's lowest bit.
#[cfg(target_os = "linux")]
fn is_under_nohup() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
    mask.and_then(|mask| u128::from_str_radix(mask.trim(), 16).ok()).is_some_and(|mask| mask & 1 == 1)
}

/// Other systems tell that only to unsafe code. But `nohup` also takes the output off the terminal.
#[cfg(all(unix, not(target_os = "linux")))]
fn is_under_nohup() -> bool {
    !std::io::IsTerminal::is_terminal(&std::io::stderr())
}
