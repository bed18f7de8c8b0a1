//! `hivemesh` with no arguments: a node in the background, and its page in the browser.

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};

use crate::control::Control;
use crate::files;
use crate::home::Home;
use crate::page::caller;

const LOOK_EVERY: Duration = Duration::from_millis(50);
/// The pauses before a node that has crashed is started again. After so many crashes in a row it stays down, since
/// its comings and goings would only burden the swarm.
const RESTART_AFTER_S: [u64; 5] = [1, 2, 4, 8, 16];
/// A crash after so long begins a new row.
const STEADY_AFTER: Duration = Duration::from_secs(600);
/// About three weeks of a node's reports.
const LOG_BYTES_MAX: u64 = 10_000_000;
const LOG_CHECKED_EVERY: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    home: Home,
    /// Only print the page's address
    #[arg(long)]
    no_browser: bool,
}

pub fn main(args: Args) -> Result<()> {
    let control = find_or_start(&args.home)?;
    // Where other users can read a browser's arguments, the link's key is not needed.
    let link: String = control.get("link")?;
    let url = if caller::IS_KNOWN { control.url() } else { link.clone() };
    println!("Hivemesh is running. Its page is {url}, and `hivemesh leave` stops it.");
    if args.no_browser && url != link {
        println!("Another user of this computer would need {link}");
    }
    if !args.no_browser {
        webbrowser::open(&url).with_context(|| format!("no browser could be started; go to {url}"))?;
    }
    Ok(())
}

fn find_or_start(home: &Home) -> Result<Control> {
    if let Ok(control) = Control::find(home)
        && control.get::<serde_json::Value>("status").is_ok_and(|status| status["is_leaving"] == true)
    {
        println!("Hivemesh is still handing its work over, and starts again once that is done.");
        while control.runs_in(home) {
            sleep(LOOK_EVERY);
        }
    }
    let mut child = if home.is_locked() { None } else { Some(start(home)?) };
    loop {
        // An earlier process's `control.json` may still be there, and its token is refused.
        if let Ok(control) = Control::find(home)
            && control.answers()
        {
            return Ok(control);
        }
        let has_ended = child.as_mut().map_or(Ok(true), |child| child.try_wait().map(|end| end.is_some()))?;
        if has_ended && !home.is_locked() {
            let log = std::fs::read_to_string(home.log()).unwrap_or_default();
            let why = log.lines().last().unwrap_or("it gave no reason");
            bail!("the node has stopped: {}", why.trim_start_matches("hivemesh: "));
        }
        sleep(LOOK_EVERY);
    }
}

fn start(home: &Home) -> Result<Child> {
    drop(home.lock()?);
    // Lines are appended, so that they begin at the top again once the watcher has emptied the file.
    let log = File::create(home.log()).and_then(|_| File::options().append(true).open(home.log()));
    let log = log.map_err(|error| files::unwritable(&home.log(), error))?;
    files::make_private(&home.log());
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("watch").arg("--dir").arg(&home.dir);
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    detach(&mut command).spawn().context("can't start the node's process")
}

/// The parent of a node in the background, which does nothing but start it again if it crashes.
pub fn watch(home: &Home) -> Result<()> {
    let (program, mut crashes) = (std::env::current_exe()?, 0);
    let log = home.log();
    std::thread::spawn(move || keep_short(&log));
    loop {
        let began = Instant::now();
        let end = Command::new(&program).arg("background").arg("--dir").arg(&home.dir).status();
        let end = end.context("can't start the node's process")?;
        // It has left, or has said why it can't run. Windows' task manager also ends a process with 1.
        if matches!(end.code(), Some(0..=2)) || home.was_leaving() {
            return Ok(());
        }
        crashes = if began.elapsed() < STEADY_AFTER { crashes } else { 0 };
        let pause_s = *RESTART_AFTER_S.get(crashes).with_context(|| format!("it keeps crashing ({end})"))?;
        crashes += 1;
        // The log may be on a full disk, which must not end this process.
        let _ = writeln!(std::io::stderr(), "The node has crashed ({end}), and starts again in {pause_s} s.");
        sleep(Duration::from_secs(pause_s));
        if home.is_removed() {
            return Ok(());
        }
    }
}

fn keep_short(log: &Path) -> ! {
    loop {
        sleep(LOG_CHECKED_EVERY);
        if log.metadata().is_ok_and(|log| log.len() > LOG_BYTES_MAX) {
            let _or_next_time = File::options().write(true).truncate(true).open(log);
        }
    }
}

/// Signals for the terminal's programs don't reach another process group.
#[cfg(unix)]
pub fn detach(command: &mut Command) -> &mut Command {
    std::os::unix::process::CommandExt::process_group(command, 0)
}

/// The child gets a hidden console of its own, so this process's window closes when it exits.
#[cfg(windows)]
pub fn detach(command: &mut Command) -> &mut Command {
    const CREATE_NO_WINDOW: u32 = 0x0800_0000;
    std::os::windows::process::CommandExt::creation_flags(command, CREATE_NO_WINDOW)
}
