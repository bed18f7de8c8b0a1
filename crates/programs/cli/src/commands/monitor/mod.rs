//! `hivemesh monitor`: follows a run from any machine, logs its curve, and tells of its troubles.

mod alarms;
mod curve_log;
mod public;
mod webhook;

use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::join;
use hivemesh_corpus::Manifest;
use hivemesh_custody::{PartSurvey, WaitingPart};
use hivemesh_node::{Guest, Progress};
use hivemesh_run::Invite;

use crate::guest::{self, Target};
use crate::progress::{loss_in_words, loss_warning, tokens_in_words};
use alarms::{Alarms, Look};
use curve_log::CurveLog;
use public::PublicPage;
use webhook::Webhook;

/// The first member that is asked may be a newcomer with no history, or may just have left.
const ASKS: usize = 3;
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// The folder to write to, for `tensorboard --logdir`. An earlier monitor's files are carried on
    #[arg(required_unless_present = "html")]
    out: Option<PathBuf>,
    /// Keep DIR/index.html up to date: a static page for the public, with no secret and no address
    #[arg(long, value_name = "DIR")]
    html: Option<PathBuf>,
    /// Write what there is so far, and stop
    #[arg(long)]
    once: bool,
    /// Post here when the run diverges, idles, stops saving, has parts that wait, can't be reached or ends, and when
    /// that is over. It is JSON, with the fields that Slack and Discord read
    #[arg(long, value_name = "URL", env = "HIVEMESH_WEBHOOK", hide_env_values = true)]
    webhook: Option<String>,
    #[command(flatten)]
    target: Target,
}

/// What the councils say of the parts.
struct Survey {
    parts: Vec<PartSurvey>,
    waiting: Vec<WaitingPart>,
}

impl Survey {
    async fn of(guest: &Guest) -> Option<Self> {
        let (parts, waiting) = join(guest.archive.survey(), guest.archive.waiting()).await;
        Some(Self { parts: parts.ok()?, waiting: waiting.ok()? })
    }
}

pub fn main(args: Args) -> Result<()> {
    ensure!(
        !args.once || args.webhook.is_none(),
        "troubles show only over time, so a webhook can't go with --once"
    );
    let webhook = args.webhook.as_deref().map(Webhook::new).transpose()?;
    let invite = args.target.invite()?.context("no node runs here; give the run's invite with --invite")?;
    args.html.as_deref().map(public::check_folder).transpose()?;
    guest::block_on(async {
        let mut guest = guest::connect(&invite).await?;
        let outcome = follow(&mut guest, &invite, &args, webhook).await;
        guest.net.close();
        outcome
    })
}

async fn follow(guest: &mut Guest, invite: &Invite, args: &Args, mut webhook: Option<Webhook>) -> Result<()> {
    let validation = guest.run.validation().context("this run has no [validation], so it keeps no curve")?;
    let mut log = args.out.as_deref().map(CurveLog::open).transpose()?;
    let mut page = args.html.as_deref().map(|dir| PublicPage::new(dir, &guest.run, validation.every_s));
    if let Some(webhook) = &mut webhook {
        webhook.greet(&guest.run.name).await?;
    }
    let (mut alarms, mut said, mut names) = (Alarms::new(validation), Progress::default(), Vec::new());
    let mut is_behind = false;
    loop {
        let progress = ask_for_progress(guest, said.curve.is_empty()).await;
        let wants_survey = progress.is_some() && (page.is_some() || !args.once);
        let survey = if wants_survey { Survey::of(guest).await } else { None };
        let mut written = Ok(());
        if let Some((log, _)) = log.as_mut().zip(progress.as_ref()) {
            let history = guest.history();
            if names.is_empty()
                && history.iter().flat_map(|(_, figures)| figures).any(|one| !one.source_bits.is_empty())
            {
                names = source_names(guest).await.unwrap_or_default();
            }
            written = log.update(&history, guest.orders(hivemesh_node::ancestry), &names);
        }
        if let Some(page) = &mut page {
            written = written.and(page.update(guest, progress.as_ref(), survey.as_ref()).await);
        }
        // The alarms must outlast a full disk, or a spreadsheet that has the file open.
        match written {
            Err(error) if args.once => return Err(error),
            Err(error) if !is_behind => {
                is_behind = true;
                let _if_it_can =
                    writeln!(std::io::stderr(), "Warning: {error:#}. The monitor will try again.");
            }
            written => is_behind = written.is_err(),
        }
        if let Some(progress) = &progress {
            say_news(&said, progress);
            said = progress.clone();
        }
        if args.once {
            return progress
                .map(drop)
                .context("no member gave its curve; check your connection and try again");
        }
        let is_cut_off = progress.is_none();
        let news = alarms.review(Instant::now(), Look::at(guest, progress, survey.as_ref()));
        news.iter().for_each(|alert| alert.print());
        if let Some(webhook) = &mut webhook {
            webhook.tell(&guest.run.name, news).await;
        }
        tokio::time::sleep(Duration::from_secs(validation.every_s)).await;
        // After a long outage it knows no member.
        if is_cut_off && let Ok(fresh) = guest::connect(invite).await {
            std::mem::replace(guest, fresh).net.close();
        }
    }
}

async fn ask_for_progress(guest: &Guest, wants_history: bool) -> Option<Progress> {
    let mut progress = None;
    for _ in 0..ASKS {
        if wants_history || progress.is_none() {
            tokio::time::sleep(ASK_AGAIN_AFTER).await;
            progress = guest.progress().await.or(progress);
        }
    }
    progress
}

async fn source_names(guest: &Guest) -> Option<Vec<String>> {
    let manifest = Manifest::decode(&guest::piece(guest, guest.manifest()?).await?).ok()?;
    Some(manifest.sources.into_iter().map(|source| source.name).collect())
}

fn say_news(said: &Progress, progress: &Progress) {
    if progress.tokens != said.tokens {
        let loss = progress.latest().and_then(loss_in_words).unwrap_or("not scored yet".into());
        println!("{}. Held out: {loss}.", tokens_in_words(progress).unwrap_or_default());
    }
    if let Some(rise) = loss_warning(progress).filter(|words| Some(words) != loss_warning(said).as_ref()) {
        eprintln!("Warning: {rise}");
    }
    if progress.has_ended && !said.has_ended {
        println!("The run has reached its end. `hivemesh snapshots` will list its last snapshot.");
    }
}
