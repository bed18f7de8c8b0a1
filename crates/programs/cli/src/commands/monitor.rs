//! `hivemesh monitor`: follows a run from any machine, and writes its curve as TensorBoard events and CSV.

use std::fs::{self, OpenOptions};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use hivemesh_node::{Guest, Point, Progress};

use crate::guest::{self, Target};
use crate::progress::{loss_in_words, loss_warning, tokens_in_words};
use crate::{files, tensorboard};

const CSV_FILE: &str = "progress.csv";
const CSV_HEADER: &str =
    "unix_s,tokens,held_out_bits_per_token,held_out_bits_per_byte,scorers,tokens_per_s\n";

/// Until it is this many intervals old, a point may still gain scores. A row is written only once.
const SETTLED_INTERVALS: u64 = 2;
/// The first member that is asked may be a newcomer with no history.
const FIRST_ASKS: usize = 3;
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Args {
    /// The folder to write to, for `tensorboard --logdir`. An earlier monitor's files are carried on
    out: PathBuf,
    /// Write what there is so far, and stop
    #[arg(long)]
    once: bool,
    #[command(flatten)]
    target: Target,
}

pub fn main(args: Args) -> Result<()> {
    let invite = args.target.invite()?.context("no node runs here; give the run's invite with --invite")?;
    guest::block_on(async {
        let guest = guest::connect(&invite).await?;
        let outcome = follow(&guest, &args).await;
        guest.net.close();
        outcome
    })
}

async fn follow(guest: &Guest, args: &Args) -> Result<()> {
    let every_s =
        guest.run.validation().context("this run has no [validation], so it keeps no curve")?.every_s;
    let mut log = CurveLog::open(&args.out)?;
    let mut progress = None;
    for _ in 0..FIRST_ASKS {
        tokio::time::sleep(ASK_AGAIN_AFTER).await;
        progress = guest.progress().await.or(progress);
    }
    let mut said = Progress::default();
    loop {
        match progress {
            Some(progress) => {
                log.extend(&progress.curve, now_s().saturating_sub(SETTLED_INTERVALS * every_s))?;
                say_news(&said, &progress);
                said = progress;
            }
            None => {
                ensure!(!args.once, "no member gave its curve; check your connection and try again");
                eprintln!("Warning: no member gave its curve just now; still trying");
            }
        }
        if args.once {
            return Ok(());
        }
        tokio::time::sleep(Duration::from_secs(every_s)).await;
        progress = guest.progress().await;
    }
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

fn now_s() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}

/// Both files only grow, so their rows outlast the swarm's thinning of its curve, and rollbacks.
struct CurveLog {
    csv: PathBuf,
    events: PathBuf,
    /// The time and the tokens of the last row.
    last: Option<(u64, u64)>,
}

impl CurveLog {
    fn open(dir: &Path) -> Result<Self> {
        fs::create_dir_all(dir).map_err(|error| files::unwritable(dir, error))?;
        let (csv, events) =
            (dir.join(CSV_FILE), dir.join(format!("events.out.tfevents.{}.hivemesh", now_s())));
        if !csv.exists() {
            append(&csv, CSV_HEADER.as_bytes())?;
        }
        let rows = fs::read_to_string(&csv).ok().filter(|rows| rows.starts_with(CSV_HEADER));
        let rows =
            rows.with_context(|| format!("{} is not a monitor's; choose another folder", csv.display()))?;
        let last = rows.lines().rev().find_map(|row| {
            let mut numbers = row.split(',').map(|number| number.parse().ok());
            numbers.next()?.zip(numbers.next()?)
        });
        Ok(Self { csv, events, last })
    }

    /// Writes the points that are newer than the last row, and no newer than `until_s`.
    fn extend(&mut self, curve: &[Point], until_s: u64) -> Result<()> {
        for &Point { unix_s, tokens, bits_per_token, bits_per_byte, scorers } in curve {
            if unix_s > until_s || self.last.is_some_and(|(last_s, _)| unix_s <= last_s) {
                continue;
            }
            let speed = |(last_s, before): (u64, u64)| {
                Some(tokens.checked_sub(before)? as f32 / (unix_s - last_s) as f32)
            };
            let speed = self.last.replace((unix_s, tokens)).and_then(speed);
            let scalars = [
                ("held_out/bits_per_token", bits_per_token),
                ("held_out/bits_per_byte", bits_per_byte),
                ("swarm/tokens_per_s", speed),
            ];
            if !self.events.exists() {
                append(&self.events, &tensorboard::header(unix_s))?;
            }
            let known = scalars.into_iter().filter_map(|(tag, value)| Some((tag, value?)));
            append(&self.events, &tensorboard::scalars(unix_s, tokens, known))?;
            let [per_token, per_byte, speed] =
                scalars.map(|(_, value)| value.map_or(String::new(), |value| value.to_string()));
            append(
                &self.csv,
                format!("{unix_s},{tokens},{per_token},{per_byte},{scorers},{speed}\n").as_bytes(),
            )?;
        }
        Ok(())
    }
}

fn append(path: &Path, bytes: &[u8]) -> Result<()> {
    let file = OpenOptions::new().create(true).append(true).open(path);
    file.and_then(|mut file| file.write_all(bytes)).map_err(|error| files::unwritable(path, error))
}

#[test]
fn a_second_monitor_carries_on_where_the_first_stopped() {
    let dir = tempfile::tempdir().unwrap();
    let point = |unix_s, bits| Point {
        unix_s,
        tokens: 5 * unix_s,
        bits_per_token: bits,
        bits_per_byte: bits,
        scorers: 3,
    };
    let curve = [point(10, Some(2.5)), point(20, None), point(30, Some(2.0)), point(40, Some(1.0))];
    for until_s in [25, 35] {
        CurveLog::open(dir.path()).unwrap().extend(&curve, until_s).unwrap();
    }
    let rows = fs::read_to_string(dir.path().join(CSV_FILE)).unwrap();
    assert_eq!(rows, format!("{CSV_HEADER}10,50,2.5,2.5,3,\n20,100,,,3,5\n30,150,2,2,3,5\n"));
}
