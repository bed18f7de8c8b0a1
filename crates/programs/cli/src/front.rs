//! Windows ends every process of a console a few seconds after it is closed, and a handover takes longer. So there the
//! console's process is only a front. It shows what the node prints and passes on Ctrl-C, and the node leaves once it has gone.

use std::io::{self, Read, Write};
use std::process::{Command, ExitCode, Stdio};

use anyhow::{Context, Result};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::task::spawn_blocking;

use crate::commands::open::detach;
use crate::guest;

/// Set for the node's process.
const BEHIND: &str = "HIVEMESH_BEHIND_A_FRONT";

pub fn is_behind() -> bool {
    std::env::var_os(BEHIND).is_some()
}

/// Runs this same command apart from the console, and ends as that does.
pub fn run() -> Result<ExitCode> {
    let mut command = Command::new(std::env::current_exe()?);
    command.args(std::env::args_os().skip(1)).env(BEHIND, "1");
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut node = detach(&mut command).spawn().context("can't start the node's process")?;
    let (Some(mut presses), Some(mut out), Some(mut errors)) =
        (node.stdin.take(), node.stdout.take(), node.stderr.take())
    else {
        unreachable!("all three are pipes")
    };
    guest::block_on(async {
        let shown = [
            spawn_blocking(move || io::copy(&mut out, &mut io::stdout())),
            spawn_blocking(move || io::copy(&mut errors, &mut io::stderr())),
        ];
        let mut ended = spawn_blocking(move || node.wait());
        let end = loop {
            tokio::select! {
                biased;
                end = &mut ended => break end??,
                pressed = tokio::signal::ctrl_c() => drop(pressed.and_then(|()| presses.write_all(b"c"))),
            }
        };
        futures::future::join_all(shown).await;
        Ok(end.code().and_then(|code| u8::try_from(code).ok()).map_or(ExitCode::FAILURE, ExitCode::from))
    })
}

/// Each Ctrl-C at this node's front, if it has one. They end when the front does.
pub fn presses() -> Option<UnboundedReceiver<()>> {
    is_behind().then(|| {
        let (press, presses) = unbounded_channel();
        std::thread::spawn(
            move || {
                while io::stdin().read_exact(&mut [0]).is_ok() && press.send(()).is_ok() {}
            },
        );
        presses
    })
}
