//! `hivemesh init`: prepares a run. A mistake leaves nothing behind, and work that is cut off is resumed.

use std::ffi::OsString;
use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Result, anyhow, ensure};
use clap::builder::PossibleValuesParser;
use hivemesh_corpus::{Digest, Mix};
use hivemesh_dataset::{BuildJob, Built, ChatTemplate, Input, StreamJob, Tokenizer, build_attachments};
use hivemesh_model::ModelSpec;
use hivemesh_model::files::{Export, FirstSaves};
use hivemesh_node::Capacity;
use hivemesh_run::{Data, Invite, Organiser, RunFile, Schedule, Validation};

use super::export::{contributors, tokenizer_file};
use super::sizes::{self, Text};
use super::{data, import, plan, run_template};
use crate::limits::MEMORY_DEFAULT_BYTES;
use crate::organiser_folder::{
    CORPUS, INVITE, KEY, OrganiserKeyFile, RECOVERY_KEY, RUN_FILE, RecoveryFile, STAGING, WEIGHTS,
};
use crate::passphrase::{self, Secret};
use crate::{address, files, words};

/// It is written first and gets its name last, so it tells an `init` that was cut off from a run that has lost its key.
const KEY_DRAFT: &str = "organiser.key.unfinished";

#[derive(clap::Args)]
pub struct Args {
    /// A new or empty folder for the run file, the key and the corpus
    dir: PathBuf,
    /// Parquet, Arrow, JSON, CSV or text (plain, gzip, xz or zstd), or a folder or a quoted glob of them.
    /// Repeat it to mix sources, by their weights or else their sizes. Without it nodes only host, for PyTorch
    #[arg(long, group = "text", value_name = "PATH[#COLUMN][:WEIGHT]")]
    data: Vec<Input>,
    /// In place of --data, a dataset that members fetch for themselves: hf://datasets/OWNER/NAME[@REVISION][/GLOB], or a
    /// text file with one shard's URL on each line
    #[arg(long, group = "text", value_name = "SOURCE")]
    stream: Option<String>,
    #[command(flatten)]
    data_flags: data::Flags,
    /// Text kept for scoring, so that all of --data can be trained on [default: its last 2%, up to 1 MB]
    #[arg(long, requires = "text")]
    held_out: Option<PathBuf>,
    /// A Hugging Face tokenizer.json, or its folder [default for `tiny`: one token a byte]
    #[arg(long, requires = "text")]
    tokenizer: Option<PathBuf>,
    /// Train a larger preset than `tiny` on one token a byte
    #[arg(long, conflicts_with = "tokenizer")]
    bytes: bool,
    /// Where volunteers reach your first node, as HOST or HOST:PORT [default: this machine's address]
    #[arg(long)]
    address: Vec<String>,
    /// A web folder to which you will copy DIR/corpus
    #[arg(long, requires = "data", conflicts_with = "stream")]
    url: Vec<String>,
    /// The run's name [default: the folder's]
    #[arg(long)]
    name: Option<String>,
    /// The model's licence, such as apache-2.0, which its exports will state
    #[arg(long, alias = "license")]
    licence: Option<String>,
    /// The model's size [default: what `hivemesh plan` recommends for --volunteers, or else tiny]
    #[arg(long, value_parser = PossibleValuesParser::new(ModelSpec::PRESETS))]
    preset: Option<String>,
    /// The most volunteers that you expect at once. It sets the number of councils, which can't be changed later
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(plan::VOLUNTEERS))]
    volunteers: Option<u32>,
    /// Changes one of the model's settings, such as grid=[4,4,4], architecture=nemotron_h or dense_params=100000
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Start from the model in a folder that `export` wrote, with its sizes and its tokenizer. --set can give it a longer
    /// context, or a larger grid, whose new experts begin as copies
    #[arg(long, value_name = "EXPORT", conflicts_with_all = ["preset", "tokenizer"])]
    from: Option<PathBuf>,
    /// The run's length in the whole swarm's tokens, such as 250B. Learning rates decay over it [default: no end]
    #[arg(long, value_parser = words::parse_count)]
    tokens: Option<u64>,
    /// Admit only personal invites, which `hivemesh invite --key` prints [default, unless every --address is a
    /// loopback or private IP address]
    #[arg(long)]
    invite_only: bool,
    /// Admit anyone who has the run's invite. One person can then be many members, and erase parts of the model
    #[arg(long, conflicts_with = "invite_only")]
    open: bool,
    /// Ask for a passphrase for the organiser's key. The recovery key has none
    #[arg(long)]
    passphrase: bool,
    /// Print the invite and the run's identity as JSON
    #[arg(long)]
    json: bool,
}

impl Args {
    fn preset(&self) -> &str {
        self.preset.as_deref().unwrap_or("tiny")
    }
}

pub fn main(mut args: Args) -> Result<()> {
    let dir = std::path::absolute(&args.dir)?;
    let _claim = Claim::new(&args.dir)?;
    if dir.join(KEY_DRAFT).exists() && dir.join(CORPUS).exists() {
        // The build goes on from what it finds there.
        hivemesh_dataset::publish(&dir.join(CORPUS), &dir.join(STAGING))?;
    }
    let [organiser, recovery] = rand::random::<[_; 2]>().map(Organiser::from_seed);
    let passphrase = if args.passphrase { passphrase::ask_for_new()? } else { String::new() };
    // It is for when the passphrase has been forgotten, too.
    let recovery_file = RecoveryFile { secret: Secret::Plain(recovery.seed()) };
    let keys = (OrganiserKeyFile::new(&organiser, &passphrase)?, recovery_file);
    let mut invite = organiser.invite(address::own());
    if !args.address.is_empty() {
        invite = address::leading_to(&invite, &args.address)?;
    }
    check_mirror_is_reachable(&args, &invite)?;
    let import = args.from.as_deref().map(|from| import::open(from, &args.set)).transpose()?;
    let export = import.as_ref().map(FirstSaves::export);
    if let Some((from, export)) = args.from.as_ref().zip(export) {
        args.tokenizer = tokenizer_file(from, export)?;
    }
    let tokenizer = read_tokenizer(&args, export)?;
    let mut run = draft_run_file(&mut args, &dir, import.as_ref(), tokenizer.as_ref())?;
    (run.invite_only, run.recovery_key) = (!is_open(&args, &invite), Some(recovery.id().to_string()));
    sizes::warn_of_cards(&run.model);
    let corpus = build_corpus(&args, &dir, &invite, export, tokenizer, &mut run)?;
    let import = import.map(|mut saves| import::write(&mut saves, &dir.join(WEIGHTS)));
    run.import = import.transpose().inspect_err(|_| undo(&dir))?;
    run.councils =
        args.volunteers.map(|volunteers| hivemesh_run::councils_for(run.model.parts(), volunteers));

    let run_text = run_template::write(&run, args.preset())?;
    write(&dir, &run_text, &keys, &invite, run.corpus().is_some()).inspect_err(|_| undo(&dir))?;

    if let Some((corpus, tokens)) = corpus.as_ref().zip(args.tokens) {
        data::warn_of_repeats(corpus, tokens);
    }
    if args.json {
        println!(
            "{}",
            serde_json::json!({ "invite": invite.to_string(), "invite_only": run.invite_only, "run": organiser.id().to_string(), "volunteers": room(&run, MEMORY_DEFAULT_BYTES).members_needed(&run), "corpus": corpus.as_ref().map(data::summary) })
        );
    } else {
        corpus
            .iter()
            .for_each(|corpus| data::explain(corpus, Mix::default(), &args.dir.join(CORPUS), &args.url));
        explain(&args.dir, &run, &invite);
    }
    Ok(())
}

/// A name, or this machine's own address, says nothing of who will be invited.
fn is_open(args: &Args, invite: &Invite) -> bool {
    let is_at_home = !args.address.is_empty()
        && args.address.iter().all(|place| address::is_literal(place))
        && invite.addresses().iter().all(is_private);
    args.open || (is_at_home && !args.invite_only)
}

/// The organiser's node would reach such a mirror, and so call the text safe, though nobody else could get it.
fn check_mirror_is_reachable(args: &Args, invite: &Invite) -> Result<()> {
    let is_local = |url: &String| {
        let url = url.parse::<ureq::http::Uri>().unwrap_or_default();
        let host = url.host().unwrap_or_default().trim_matches(['[', ']']);
        host.eq_ignore_ascii_case("localhost")
            || host.parse().is_ok_and(|ip: IpAddr| ip.is_unspecified() || is_private(&SocketAddr::new(ip, 0)))
    };
    ensure!(
        args.url.is_empty()
            || !args.url.iter().all(is_local)
            || args.address.is_empty()
            || invite.resolved().addresses().iter().all(is_private),
        "volunteers elsewhere can't reach a mirror at {}; give --url a public address or a host name",
        args.url.join(" or ")
    );
    Ok(())
}

fn is_private(address: &SocketAddr) -> bool {
    match address.ip() {
        IpAddr::V4(ip) => ip.is_private() || ip.is_loopback(),
        IpAddr::V6(ip) => ip.is_unique_local() || ip.is_loopback(),
    }
}

/// Keeps any other `init` out of a free folder. One that is only suspended looks just like one that was cut off.
struct Claim {
    dir: PathBuf,
    is_new: bool,
    _lock: fs::File,
}

impl Claim {
    const LOCK: &str = ".init.lock";

    fn new(dir: &Path) -> Result<Self> {
        let taken =
            || anyhow!("{} already exists and is not an empty folder; choose a new one", dir.display());
        let is_new = !dir.exists();
        ensure!(is_new || is_free(dir), taken());
        fs::create_dir_all(dir).map_err(|error| files::unwritable(dir, error))?;
        let lock = files::try_lock(&dir.join(Self::LOCK))?;
        let busy = || anyhow!("another `init` is using {}; wait for it, or stop it", dir.display());
        let claim = Self { dir: dir.into(), is_new, _lock: lock.ok_or_else(busy)? };
        is_free(dir).then_some(claim).ok_or_else(taken)
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        let _ = fs::remove_file(self.dir.join(Self::LOCK));
        // It removes only an empty folder, so an earlier attempt's work stays.
        if self.is_new {
            let _ = fs::remove_dir(&self.dir);
        }
    }
}

/// Empty, or holding only what an attempt that was cut off left.
fn is_free(dir: &Path) -> bool {
    let has_begun = [STAGING, Claim::LOCK].iter().any(|name| dir.join(name).exists());
    let ours: &[_] = match (dir.join(KEY_DRAFT).exists(), has_begun) {
        (true, _) => &[KEY_DRAFT, STAGING, WEIGHTS, CORPUS, RUN_FILE, INVITE, RECOVERY_KEY],
        (false, true) => &[STAGING, WEIGHTS],
        (false, false) => &[],
    };
    let is_ours = |name: OsString| {
        ours.iter().chain([&Claim::LOCK]).any(|&one| name == one)
            || (!ours.is_empty() && name.to_string_lossy().starts_with(".tmp"))
    };
    fs::read_dir(dir)
        .is_ok_and(|mut entries| entries.all(|entry| entry.is_ok_and(|entry| is_ours(entry.file_name()))))
}

/// That of the run's text, if it has any.
fn read_tokenizer(args: &Args, export: Option<&Export>) -> Result<Option<Tokenizer>> {
    if args.data.is_empty() && args.stream.is_none() {
        return Ok(None);
    }
    let tokenizer = Tokenizer::read(args.tokenizer.as_deref())?
        .ending_with(export.and_then(Export::end_of_text))
        .with_end_of_text()?;
    let vocab = tokenizer.vocab();
    ensure!(
        tokenizer.json().is_empty() || vocab != Tokenizer::Bytes.vocab(),
        "a tokenizer of exactly {vocab} tokens would be taken for bytes; add a token, or leave it out"
    );
    Ok(Some(tokenizer))
}

impl Args {
    fn chat_template(&self, tokenizer: &Tokenizer) -> Result<Option<Arc<ChatTemplate>>> {
        let folder = self.tokenizer.as_deref().or(self.from.as_deref());
        data::chat_template(self.data_flags.chat_template.as_deref(), folder, tokenizer)
    }
}

/// Also chooses the preset, if `--volunteers` is to.
fn draft_run_file(
    args: &mut Args,
    dir: &Path,
    import: Option<&FirstSaves>,
    tokenizer: Option<&Tokenizer>,
) -> Result<RunFile> {
    let name = args.name.clone().unwrap_or_else(|| dir.file_name().unwrap_or_default().display().to_string());
    let words = args.tokenizer.as_ref().and(tokenizer).map(Tokenizer::vocab);
    if let (Some(volunteers), None, None) = (args.volunteers, &args.preset, import) {
        args.preset = Some(plan::recommended_preset(volunteers, args.tokens, words, &args.set)?);
    }
    let text = match (tokenizer, words) {
        (None, _) => Text::TheirOwn,
        (_, None) => Text::Bytes,
        _ => Text::Words(words),
    };
    let run = match import {
        Some(saves) => RunFile::new(&name, saves.spec().clone()),
        None => sizes::draft(&name, args.preset(), &args.set, text, args.volunteers)?,
    };
    ensure!(
        args.preset() == "tiny" || !matches!(text, Text::Bytes) || args.bytes,
        "`{}` is made for a tokenizer, and on bytes would read a quarter as much text; give --tokenizer, or --bytes",
        args.preset()
    );
    Ok(RunFile {
        schedule: Schedule { tokens: args.tokens, ..Schedule::default() },
        licence: args.licence.clone(),
        validation: Some(Validation::default()),
        ..run
    })
}

/// Also sets the run's data, and validates the run before the long work begins.
fn build_corpus(
    args: &Args,
    dir: &Path,
    invite: &Invite,
    export: Option<&Export>,
    tokenizer: Option<Tokenizer>,
    run: &mut RunFile,
) -> Result<Option<Built>> {
    let contributors = args.from.as_deref().map(contributors::of_export).transpose()?.unwrap_or_default();
    let Some(tokenizer) = tokenizer else {
        run.validate()?;
        let end = export.and_then(Export::end_of_text);
        if !contributors.is_empty() || args.tokenizer.is_some() || end.is_some() {
            let tokenizer = Tokenizer::read(args.tokenizer.as_deref())?;
            let template = args.chat_template(&tokenizer)?;
            let manifest =
                build_attachments(&tokenizer, template.as_deref(), end, &contributors, &dir.join(STAGING))?;
            run.attachments = Some(Data { manifest, vocab: tokenizer.vocab(), urls: Vec::new() });
        }
        return Ok(None);
    };
    let vocab = tokenizer.vocab();
    let data = |manifest| Some(Data { manifest, vocab, urls: args.url.clone() });
    RunFile { data: data(Digest::of(&[])), ..run.clone() }.validate()?;
    let template = args.chat_template(&tokenizer)?;
    let job = BuildJob {
        inputs: &args.data,
        column: &args.data_flags.column,
        tokenizer: &tokenizer,
        chat_template: template.as_ref(),
        context: run.model.context,
        held_out: args.held_out.as_deref(),
        base: None,
        base_held_out: &[],
        earlier_contributors: &contributors,
        replicated_bytes: args.data_flags.replicated_bytes(&args.url),
        staging: &dir.join(STAGING),
    };
    let BuildJob { column, tokenizer, held_out, earlier_contributors, staging, .. } = job;
    let built = match &args.stream {
        Some(source) => data::stream::pin(
            source,
            invite,
            &StreamJob {
                column,
                tokenizer,
                chat_template: template.as_ref(),
                held_out,
                earlier_contributors,
                staging,
            },
        )?,
        None => data::build(&job)?,
    };
    run.data = data(built.digest);
    Ok(Some(built))
}

fn write(
    dir: &Path,
    run_text: &str,
    (key, recovery): &(OrganiserKeyFile, RecoveryFile),
    invite: &Invite,
    has_corpus: bool,
) -> Result<()> {
    fs::create_dir_all(dir).map_err(|error| files::unwritable(dir, error))?;
    files::write_json(&dir.join(KEY_DRAFT), key)?;
    files::create(&dir.join(RUN_FILE), run_text.as_bytes())?;
    files::replace(&dir.join(INVITE), format!("{invite}\n").as_bytes())?;
    files::write_json(&dir.join(RECOVERY_KEY), recovery)?;
    if has_corpus {
        hivemesh_dataset::publish(&dir.join(STAGING), &dir.join(CORPUS))?;
    }
    files::rename(&dir.join(KEY_DRAFT), &dir.join(KEY))
}

/// The folder was empty, so these are ours.
fn undo(dir: &Path) {
    // A large corpus is hours of work, and the next attempt goes on from it.
    let (corpus, staging) = (dir.join(CORPUS), dir.join(STAGING));
    match !corpus.exists() || hivemesh_dataset::publish(&corpus, &staging).is_ok() {
        true => hivemesh_dataset::put_aside(&staging),
        false => hivemesh_dataset::discard(&staging),
    }
    for name in [CORPUS, WEIGHTS] {
        let _ = fs::remove_dir_all(dir.join(name));
    }
    for name in [RUN_FILE, INVITE, RECOVERY_KEY, KEY, KEY_DRAFT] {
        let _ = fs::remove_file(dir.join(name));
    }
}

fn explain(dir: &Path, run: &RunFile, invite: &Invite) {
    let (dir, model) = (dir.display(), &run.model);
    let parameters = model.trunk_params() + model.experts() as usize * model.expert_params();
    println!(
        "Prepared \"{}\": {} experts, {} parameters.",
        run.name,
        model.experts(),
        words::count(parameters as f64)
    );
    explain_gathering(run);
    if run.import.is_some() {
        println!("It starts from that model, which its founder hands out: `status` says when that is done.");
    }
    if run.data.is_none() {
        println!(
            "It has no corpus (--data), so its nodes will only host, for trainers that bring their own."
        );
    }
    println!("Look over {dir}/{RUN_FILE}, and keep {dir}/{KEY} secret and backed up.");
    println!(
        "Move {dir}/{RECOVERY_KEY} off this computer. It has no passphrase, and replaces that key if it is stolen or lost.\n"
    );
    println!("Found the run:\n\n    hivemesh join --key {dir} --found\n");
    if run.invite_only {
        println!("Then give each volunteer one line of:\n\n    hivemesh invite --key {dir} --count 10\n");
    } else {
        println!("Then give volunteers this line:\n\n    hivemesh join {invite}\n");
    }
    let resolved = invite.resolved();
    let public = resolved.addresses().iter().filter(|address| hivemesh_net::is_public(address.ip()));
    if let Some(widest) = public.min_by_key(|address| address.is_ipv6()) {
        if widest.is_ipv6() {
            println!("The invite leads to {widest}, which only volunteers with IPv6 can reach.");
            println!("Open UDP port {} to this computer in your router's IPv6 firewall.", widest.port());
        }
    } else if let Some(first) = resolved.addresses().first() {
        let whose = if is_private(first) { "own" } else { "internet provider's" };
        println!("The invite leads to {first}, which only your {whose} network can reach.");
        let key = if run.invite_only { format!(" --key {dir}") } else { String::new() };
        println!(
            "For volunteers elsewhere, found the run and use `hivemesh invite{key} --address YOUR_PUBLIC_ADDRESS`."
        );
        if !run.invite_only {
            println!("If any are strangers, first set invite_only = true in {dir}/{RUN_FILE}.");
        }
    }
}

fn room(run: &RunFile, memory_bytes: u64) -> Capacity {
    sizes::room(run, memory_bytes, run.data.is_some())
}

fn explain_gathering(run: &RunFile) {
    if room(run, MEMORY_DEFAULT_BYTES).members_needed(run) == Some(1) {
        return println!("One machine can hold it, so it starts at once. It is saved once there are three.");
    }
    println!(
        "It starts once its volunteers have room for it, or on `hivemesh order start`. That takes about:"
    );
    for memory_bytes in [MEMORY_DEFAULT_BYTES / 2, MEMORY_DEFAULT_BYTES, 2 * MEMORY_DEFAULT_BYTES] {
        let room = room(run, memory_bytes);
        let Some(members) = room.members_needed(run) else { continue };
        println!(
            "{members:>8} who each give {} of memory{}{}",
            words::bytes(memory_bytes),
            if memory_bytes == MEMORY_DEFAULT_BYTES { ", as they do by default" } else { "" },
            if room.can_train || run.data.is_none() { "" } else { ", which is too little to train as well" }
        );
    }
}
