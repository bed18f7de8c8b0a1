//! The question that `join` asks when its node has restarted as the run's only voter.

use std::io::{IsTerminal, stderr, stdin};

use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::limits::TICK;
use crate::volunteer::Volunteer;

/// No flag answers it, since a script would repeat the flag on the day that the folder is an old copy.
pub async fn ask_at_a_terminal(volunteer: &Volunteer) -> ! {
    let is_due = || volunteer.node().is_ok_and(|node| node.custody().awaits_confirmation());
    if stdin().is_terminal() && stderr().is_terminal() {
        while !is_due() {
            sleep(TICK).await;
        }
        eprintln!(
            "This node was the run's only voter. Is this the folder that it last ran with, and not an older copy? [y/N]"
        );
        if is_answered_yes().await {
            volunteer.node().inspect(|node| node.custody().confirm_alone()).ok();
        } else {
            eprintln!("Waiting for the run's other members.");
        }
    }
    std::future::pending().await
}

/// It reads on a thread of its own, so that the process can end with no answer.
async fn is_answered_yes() -> bool {
    let (sender, answer) = oneshot::channel();
    std::thread::spawn(move || sender.send(read_line()));
    let line = answer.await.ok().flatten().and_then(Result::ok).unwrap_or_default();
    ["y", "yes"].contains(&line.trim().to_lowercase().as_str())
}

/// A job in the background that reads its terminal is stopped, with all its threads. With that signal blocked the read
/// only fails, until the job is brought to the foreground.
#[cfg(unix)]
fn read_line() -> Option<std::io::Result<String>> {
    use nix::sys::signal::{SigSet, Signal};
    SigSet::from(Signal::SIGTTIN).thread_block().ok()?;
    loop {
        match stdin().lines().next()? {
            Err(error) if error.raw_os_error() == Some(nix::libc::EIO) => std::thread::sleep(TICK),
            line => return Some(line),
        }
    }
}

#[cfg(windows)]
fn read_line() -> Option<std::io::Result<String>> {
    stdin().lines().next()
}
