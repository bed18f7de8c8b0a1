//! The commands that talk to the local node.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::Serialize;
use serde_json::json;

use crate::control::Control;
use crate::home::Home;
use crate::limits::TICK;
use crate::status::{self, State, Status};
use crate::volunteer::{Departure, LimitFlags, SwarmView};
use crate::{compatibility, suspects, words};

/// In a large swarm `members` prints what it has by then.
const MEMBERS_WAIT_MAX: Duration = Duration::from_secs(8);
/// A process that has handed over exits at once, unless its terminal is blocked.
const EXIT_WAIT_MAX: Duration = Duration::from_secs(30);
const HANDING_OVER: &str = "Saving and handing over, which can take a minute or two...";

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub home: Home,
    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

#[derive(clap::Args)]
pub struct LimitsArgs {
    #[command(flatten)]
    node: Args,
    #[command(flatten)]
    limits: LimitFlags,
}

impl Args {
    pub fn print(&self, value: &impl Serialize, words: impl std::fmt::Display) -> Result<()> {
        let text = if self.json { serde_json::to_string_pretty(value)? } else { words.to_string() };
        println!("{}", text.trim_end());
        Ok(())
    }

    fn say(&self, words: &str) {
        if !self.json {
            println!("{words}");
        }
    }
}

pub fn status(args: Args) -> Result<()> {
    let status: Status = Control::find(&args.home)?.get("status")?;
    args.print(&status, &status)
}

pub fn pause(args: Args) -> Result<()> {
    let control = Control::find(&args.home)?;
    let mut status: Status = control.post("pause", &())?;
    args.say(HANDING_OVER);
    while status.paused && status.state != State::Paused {
        sleep(TICK);
        status = control.get("status")?;
    }
    args.print(&status, &status.summary)
}

pub fn resume(args: Args) -> Result<()> {
    let control = Control::find(&args.home)?;
    let mut status: Status = control.post("resume", &())?;
    while !status.paused && status.state == State::Paused {
        sleep(TICK);
        status = control.get("status")?;
    }
    args.print(&status, &status.summary)
}

pub fn leave(args: Args) -> Result<()> {
    let control = Control::find(&args.home)?;
    args.say(HANDING_OVER);
    // Only the node knows how its handover ended. It answers with nothing while that goes on.
    let Departure { folder_needed: needed, shortfalls, .. } = loop {
        match control.post::<Option<Departure>>("stop", &()) {
            Ok(Some(departure)) => break departure,
            Ok(None) => {}
            Err(error) => {
                return Err(
                    error.context("the node has not said that it has handed over, so keep its folder")
                );
            }
        }
    };
    let ended = Instant::now();
    while control.runs_in(&args.home) && ended.elapsed() < EXIT_WAIT_MAX {
        sleep(TICK);
    }
    let caveat = if needed { format!(" {}", status::KEEP_FOLDER) } else { String::new() };
    let reasons = String::from_iter(shortfalls.iter().map(|words| format!(" {words}")));
    let words = format!("The node has left.{reasons}{caveat} `hivemesh join` brings it back.");
    let mut said = json!({ "state": "left", "handed_over": !needed });
    if !shortfalls.is_empty() {
        said["shortfalls"] = json!(shortfalls);
    }
    args.print(&said, &words)
}

pub fn limits(LimitsArgs { node: args, limits: flags }: LimitsArgs) -> Result<()> {
    let control = Control::find(&args.home)?;
    let changes = flags.changes();
    let Status { limits, .. } =
        if changes.is_empty() { control.get("status") } else { control.post("limits", &changes) }?;
    args.print(&limits, limits)
}

pub fn members(args: Args) -> Result<()> {
    let (control, began) = (Control::find(&args.home)?, Instant::now());
    let status: Status = control.get("status")?;
    ensure!(status.node.is_some(), "only a node that is in the swarm knows its members. {}", status.summary);
    let mut view: SwarmView = control.get("swarm")?;
    while view.unheard + view.outdated > 0 && began.elapsed() < MEMBERS_WAIT_MAX {
        sleep(TICK);
        view = control.get("swarm")?;
    }
    let mut table = format!(
        "{:<64}  {:>7} {:>8} {:>5}  protocol  tokens/s  role     slowed by       state     name\n",
        "id", "tokens", "answers", "parts"
    );
    for member in &view.members {
        let (tokens, answers) = (words::count(member.tokens as f64), words::count(member.answers as f64));
        let speed = words::count(member.tokens_per_s.into());
        let state = match member.online {
            true if member.too_slow => "too-slow",
            true => "online",
            false if member.has_left => "left",
            false if member.is_resting => "resting",
            false if member.unasked => "unasked",
            false => "offline",
        };
        let [role, slowed_by] = [json!(member.role), json!(member.bottleneck)];
        let [role, slowed_by] = [&role, &slowed_by].map(|word| word.as_str().unwrap_or("-"));
        table += &format!(
            "{}  {tokens:>7} {answers:>8} {:>5}  {:>8}  {speed:>8}  {role:<7}  {slowed_by:<14}  {state:<8}  {}\n",
            member.id, member.parts, member.protocol, member.name
        );
    }
    let mut by_issuer = BTreeMap::<_, Vec<_>>::new();
    for member in &view.members {
        member.issuer.iter().for_each(|issuer| by_issuer.entry(issuer).or_default().push(&member.id[..8]));
    }
    table
        .extend(by_issuer.iter().map(|(issuer, ids)| format!("Issuer {issuer} invited {}\n", ids.join(" "))));
    for member in view.members.iter().filter(|member| member.has_duplicate) {
        table += &format!(
            "Warning: the key of {} {} has lately run in two places\n",
            &member.id[..8],
            member.name
        );
    }
    table.extend(compatibility::too_old(&view.too_old).map(|words| format!("Warning: {words}\n")));
    let accused = status.node.map(|node| node.suspects).unwrap_or_default();
    table.extend(suspects::in_words(&accused, true).iter().map(|words| format!("Warning: {words}\n")));
    if view.unheard > 0 {
        table += &format!("{} more have not answered yet.\n", view.unheard);
    }
    if view.outdated > 0 {
        table +=
            &format!("The figures of {} are from an earlier look.", words::plural(view.outdated, "member"));
    }
    let mut members = serde_json::to_value(&view.members)?;
    for member in members.as_array_mut().into_iter().flatten() {
        member["accused"] =
            json!(Vec::from_iter(accused.iter().filter(|suspect| member["id"] == suspect.id)));
    }
    args.print(&members, table)
}
