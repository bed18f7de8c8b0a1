//! `hivemesh invite` and `hivemesh delegate`: the open invite, personal ones, and folders of them for delegates.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use hivemesh_net::Identity;
use hivemesh_run::{Invite, MemberKey};
use hivemesh_world::format::Format;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::local;
use crate::control::Control;
use crate::organiser_folder::OrganiserFolder;
use crate::page::Invites;
use crate::{address, files, guest, words};

const DELEGATE_FILE: &str = "delegate.key";
/// Several times the largest planned swarm.
const COUNT_MAX: i64 = 20_000;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: local::Args,
    /// Lead to this member instead, as HOST or HOST:PORT
    #[arg(long)]
    address: Vec<String>,
    /// Print personal invites, with the organiser's folder or a delegate's. Each is one member
    #[arg(long, value_name = "DIR")]
    key: Option<PathBuf>,
    /// How many
    #[arg(long, requires = "key", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=COUNT_MAX))]
    count: u16,
}

#[derive(clap::Args)]
pub struct DelegateArgs {
    /// A new folder, to give to the delegate
    out: PathBuf,
    /// The folder that `init` made
    #[arg(long, value_name = "DIR", env = "HIVEMESH_KEY")]
    key: PathBuf,
    /// How many members the delegate may invite
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=COUNT_MAX))]
    quota: u16,
    #[command(flatten)]
    node: local::Args,
}

/// A delegate's invites are all signed in advance. It holds no key that signs, so it can't exceed its quota.
#[derive(Serialize, Deserialize)]
struct DelegateFile {
    invites: Vec<String>,
    handed_out: usize,
}

impl files::Json for DelegateFile {
    const FORMAT: Format<Self> = Format::new("delegate key", 1);
}

pub fn main(args: Args) -> Result<()> {
    let lead = |invite: &Invite| match args.address.as_slice() {
        [] => Ok(invite.clone()),
        places => address::leading_to(invite, places),
    };
    let Some(dir) = &args.key else {
        let Invites { invite, invite_only, .. } = Control::find(&args.node.home)?.get("invite")?;
        let invite = lead(&invite.parse()?)?.to_string();
        if invite_only {
            eprintln!(
                "This run takes only personal invites. This one admits nobody, but `join --via` can use it."
            );
        }
        return args.node.print(&json!({ "invite": invite }), &invite);
    };
    let (run, keys) = if dir.join(DELEGATE_FILE).exists() {
        hand_out(dir, args.count.into(), |run| lead(&freshest(run, &args.node)))?
    } else {
        let folder = OrganiserFolder::open(dir)?;
        (lead(&freshest(&run_of(&folder)?, &args.node))?, issue(&folder, args.count, "the organiser")?)
    };
    let invites: Vec<_> = keys.iter().map(|key| run.with_personal(Some(key)).to_string()).collect();
    let ids: Vec<_> = keys.iter().map(|key| key.identity().id().to_string()).collect();
    args.node.print(&json!({ "invites": invites, "ids": ids }), invites.join("\n"))
}

pub fn delegate(args: DelegateArgs) -> Result<()> {
    let (folder, out) = (OrganiserFolder::open(&args.key)?, args.out.display().to_string());
    ensure!(!args.out.exists(), "{out} already exists; choose a new folder");
    let run = freshest(&run_of(&folder)?, &args.node);
    let keys = issue(&folder, args.quota, &out)?;
    let invites = keys.iter().map(|key| run.with_personal(Some(key)).to_string()).collect();
    std::fs::create_dir_all(&args.out).map_err(|error| files::unwritable(&args.out, error))?;
    files::write_json(&args.out.join(DELEGATE_FILE), &DelegateFile { invites, handed_out: 0 })?;
    let id = keys[0].certificate().issuer();
    let words = format!(
        "Give {out} to the delegate, who can then print {} with `hivemesh invite --key {out}`.\n\
         To ban all whom they let in:\n\n    hivemesh order --key {} ban {id}",
        words::plural(keys.len(), "personal invite"),
        args.key.display()
    );
    args.node.print(&json!({ "id": id.to_string() }), words)
}

fn run_of(folder: &OrganiserFolder) -> Result<Invite> {
    folder.invite().with_context(|| {
        format!("there is no invite.txt in {}; put back the one that `init` wrote", folder.dir.display())
    })
}

fn issue(folder: &OrganiserFolder, count: u16, to: &str) -> Result<Vec<MemberKey>> {
    folder.certify((0..count).map(|_| Identity::from_seed(rand::random())), to)
}

/// With the addresses of the members that the local node can reach, or last knew, if it is in this run. The founder may be long gone.
fn freshest(run: &Invite, node: &local::Args) -> Invite {
    let fresh =
        || Control::find(&node.home).ok()?.get::<Invites>("invite").ok()?.invite.parse::<Invite>().ok();
    let remembered = || guest::freshened(&node.home.settings().ok()?.invite()?, &node.home).ok();
    let Some(fresh) = fresh().or_else(remembered).filter(|fresh| fresh.organiser() == run.organiser()) else {
        return run.clone();
    };
    let addresses = run.addresses().iter().take(1).chain(fresh.addresses()).copied();
    run.or_founding_of(&fresh).with_addresses(addresses)
}

/// Takes the delegate's next invites. None is used up unless `lead` succeeds.
fn hand_out(
    dir: &Path,
    count: usize,
    lead: impl Fn(&Invite) -> Result<Invite>,
) -> Result<(Invite, Vec<MemberKey>)> {
    let (path, lock) = (dir.join(DELEGATE_FILE), files::try_lock(&dir.join("delegate.lock"))?);
    ensure!(lock.is_some(), "another command is using the delegate's folder; try again");
    let mut file: DelegateFile = files::read_json(&path)?.context("the delegate's file has gone")?;
    let unused = file.invites.get(file.handed_out..).unwrap_or_default();
    let next = unused.get(..count).with_context(|| {
        format!(
            "only {} of your {} invites are left; ask the organiser for more",
            unused.len(),
            file.invites.len()
        )
    })?;
    let invites = next.iter().map(|invite| invite.parse()).collect::<Result<Vec<Invite>, _>>()?;
    let run = lead(&invites[0])?;
    file.handed_out += count;
    files::write_json(&path, &file)?;
    Ok((run, invites.iter().filter_map(|invite| invite.personal().cloned()).collect()))
}

#[test]
fn golden() {
    files::check_golden::<DelegateFile>();
}
