//! `hivemesh init`: prepares a run. Nothing is written until every input has been checked.

use std::fs;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use hivemesh_corpus::limits::VOLUME_BYTES;
use hivemesh_corpus::{Attachment, Manifest, Piece, Source, Text, Token, Tokens};
use hivemesh_dataset::{TOKENIZER_FILE, Tokenized, Tokenizer};
use hivemesh_model::files::Export;
use hivemesh_run::{Data, Invite, Organiser, RunFile};

use super::{import, run_template};
use crate::limits::DEFAULT_PORT;
use crate::organiser_folder::{CORPUS, INVITE, KEY, KeyFile, RUN_FILE, WEIGHTS};
use crate::{files, words};

#[derive(clap::Args)]
pub struct Args {
    /// A new or empty folder for the run file, the key and the corpus
    dir: PathBuf,
    /// A text file, gzipped or not, or a folder of them. Without it nodes only host, for PyTorch trainers
    #[arg(long)]
    data: Option<PathBuf>,
    /// Text kept for scoring, so that all of --data can be trained on [default: its last 2%]
    #[arg(long, requires = "data")]
    held_out: Option<PathBuf>,
    /// A Hugging Face tokenizer.json [default: one token a byte]
    #[arg(long, requires = "data")]
    tokenizer: Option<PathBuf>,
    /// Where volunteers reach your first node, as HOST or HOST:PORT [default: this machine's address]
    #[arg(long)]
    address: Vec<String>,
    /// A web folder to which you will copy DIR/corpus
    #[arg(long, requires = "data")]
    url: Vec<String>,
    /// The run's name [default: the folder's]
    #[arg(long)]
    name: Option<String>,
    #[arg(long, default_value = "tiny", value_parser = ["tiny", "loom"])]
    preset: String,
    /// Changes one of the model's sizes, such as grid=[4,4,4] or dense_params=100000
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Start from the model in a folder that `export` wrote, with its sizes and its tokenizer
    #[arg(long, value_name = "EXPORT", conflicts_with_all = ["preset", "set", "tokenizer"])]
    from: Option<PathBuf>,
    /// The planned seconds of training, over which learning rates decay
    #[arg(long)]
    train_s: Option<f64>,
    /// Print the invite and the run's identity as JSON
    #[arg(long)]
    json: bool,
}

pub fn main(mut args: Args) -> Result<()> {
    let dir = std::path::absolute(&args.dir)?;
    ensure!(
        !dir.exists() || fs::read_dir(&dir).is_ok_and(|mut entries| entries.next().is_none()),
        "{} already exists and is not an empty folder; choose a new one",
        args.dir.display()
    );
    let mut addresses = args.address.iter().map(|address| resolve(address)).collect::<Result<Vec<_>>>()?;
    if addresses.is_empty() {
        addresses.push(SocketAddr::new(own_address(), DEFAULT_PORT));
    }
    let export = args.from.as_deref().map(Export::open).transpose()?;
    if let Some(from) = &args.from {
        args.tokenizer = Some(from.join(TOKENIZER_FILE)).filter(|path| path.exists());
    }
    let mut run = draft(&args, &dir)?;
    if let Some(export) = &export {
        run.model = export.spec().clone();
    }
    let corpus = args.data.as_deref().map(|data| cut(data, &args, &mut run)).transpose()?;
    run.validate()?;
    let import = export.map(|export| import::write(&export, &dir.join(WEIGHTS)));
    run.import = import.transpose().inspect_err(|_| undo(&dir))?;

    let organiser = Organiser::from_seed(rand::random());
    let invite = organiser.invite(addresses);
    let run_text = run_template::write(&run, &args.preset)?;
    write(&dir, &run_text, &organiser, &invite, corpus).inspect_err(|_| undo(&dir))?;

    if args.json {
        println!(
            "{}",
            serde_json::json!({ "invite": invite.to_string(), "run": organiser.id().to_string() })
        );
    } else {
        explain(&args.dir, &run, &invite);
    }
    Ok(())
}

pub fn resolve(address: &str) -> Result<SocketAddr> {
    let found = address.to_socket_addrs().or_else(|_| (address, DEFAULT_PORT).to_socket_addrs());
    let usable = |found: &SocketAddr| found.is_ipv4() && found.port() != 0 && !found.ip().is_unspecified();
    found.ok().and_then(|mut found| found.find(usable)).with_context(|| {
        format!("{address:?} is not an address that volunteers can reach; give an IPv4 HOST or HOST:PORT")
    })
}

/// Connecting a UDP socket sends nothing. It only makes the system choose a route, here to a reserved address.
fn own_address() -> IpAddr {
    let routed = UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0))
        .and_then(|socket| socket.connect(("192.0.2.1", 9)).and_then(|()| socket.local_addr()));
    routed.map_or(Ipv4Addr::LOCALHOST.into(), |address| address.ip())
}

fn draft(args: &Args, dir: &Path) -> Result<RunFile> {
    let mut model = toml::Table::from_iter([("preset".into(), args.preset.as_str().into())]);
    for setting in &args.set {
        let parsed = setting.trim_start_matches("model.").parse::<toml::Table>();
        model.extend(parsed.map_err(|_| anyhow!("--set {setting} is not KEY=VALUE, such as grid=[4,4,4]"))?);
    }
    let name = args.name.clone().unwrap_or_else(|| dir.file_name().unwrap_or_default().display().to_string());
    let mut file = toml::Table::from_iter([("name".into(), name.into()), ("model".into(), model.into())]);
    file.extend(args.train_s.map(|seconds| ("train_s".into(), seconds.into())));
    Ok(RunFile::from_toml(&file.to_string())?)
}

/// Also fits the run to the corpus.
fn cut(data: &Path, args: &Args, run: &mut RunFile) -> Result<Vec<Piece>> {
    let tokenizer = Tokenizer::read(args.tokenizer.as_deref())?;
    let json = tokenizer.json();
    let text = Text::load(data, args.held_out.as_deref())?;
    let vocab = tokenizer.vocab();
    ensure!(
        json.is_empty() || vocab != Tokenizer::Bytes.vocab(),
        "a tokenizer of exactly {vocab} tokens would be taken for bytes; add a token, or leave it out"
    );
    let Tokenized { train: tokens, held_out } = tokenizer.tokenize(&text)?;
    ensure!(
        tokens.count() > run.model.context,
        "the corpus is shorter than the model's context; give more text"
    );

    let mut manifest = Manifest::new(Tokens::width_for(vocab));
    manifest.sources.push(Source::new("text".into(), 1.0));
    let mut pieces: Vec<_> =
        tokens.bytes().chunks(VOLUME_BYTES).flat_map(|volume| manifest.add_volume(0, volume, true)).collect();
    pieces.extend(manifest.attach(Attachment::Tokenizer, json));
    pieces.extend(manifest.attach(Attachment::HeldOutText, &text.held_out));
    pieces.extend(manifest.attach(Attachment::HeldOutTokens, &Token::FORMAT.encode(&held_out)));
    let manifest = manifest.encode()?;
    if args.from.is_none()
        && !args.set.iter().any(|setting| setting.trim_start_matches("model.").starts_with("vocab"))
    {
        run.model.vocab = vocab;
    }
    run.data = Some(Data { manifest: manifest.digest, vocab, urls: args.url.clone() });
    pieces.push(manifest);
    Ok(pieces)
}

fn write(
    dir: &Path,
    run_text: &str,
    organiser: &Organiser,
    invite: &Invite,
    corpus: Option<Vec<Piece>>,
) -> Result<()> {
    let make = |folder: &Path| fs::create_dir_all(folder).map_err(|error| files::unwritable(folder, error));
    make(dir)?;
    if let Some(corpus) = corpus {
        make(&dir.join(CORPUS))?;
        for piece in corpus {
            files::create(&dir.join(CORPUS).join(piece.path), &piece.bytes)?;
        }
    }
    files::create(&dir.join(RUN_FILE), run_text.as_bytes())?;
    files::replace(&dir.join(INVITE), format!("{invite}\n").as_bytes())?;
    files::write_json(&dir.join(KEY), &KeyFile::new(organiser))
}

/// The folder was empty, so these are ours.
fn undo(dir: &Path) {
    let _ = fs::remove_dir_all(dir.join(CORPUS));
    let _ = fs::remove_dir_all(dir.join(WEIGHTS));
    for name in [RUN_FILE, INVITE, KEY] {
        let _ = fs::remove_file(dir.join(name));
    }
    let _ = fs::remove_dir(dir);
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
    if run.import.is_some() {
        println!("It starts from that model, which its founder hands out: `status` says when that is done.");
    }
    if run.data.is_none() {
        println!(
            "It has no corpus (--data), so its nodes will only host, for trainers that bring their own."
        );
    }
    println!("Look over {dir}/{RUN_FILE}, and keep {dir}/{KEY} secret and backed up.\n");
    println!("Found the run:\n\n    hivemesh join --key {dir} --found\n");
    println!("Then give volunteers this line:\n\n    hivemesh join {invite}\n");
    let private =
        |address: &SocketAddr| matches!(address.ip(), IpAddr::V4(ip) if ip.is_private() || ip.is_loopback());
    if invite.addresses().iter().all(private) {
        println!("The invite leads to {}, which only your own network can reach.", invite.addresses()[0]);
        println!(
            "For volunteers elsewhere, delete {dir} and run `init` again with --address YOUR_PUBLIC_ADDRESS."
        );
    }
}
