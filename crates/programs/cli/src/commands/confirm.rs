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
    std::thread::spawn(move || sender.send(stdin().lines().next()));
    let line = answer.await.ok().flatten().and_then(Result::ok).unwrap_or_default();
    ["y", "yes"].contains(&line.trim().to_lowercase().as_str())
}
