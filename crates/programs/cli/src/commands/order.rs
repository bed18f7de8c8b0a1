//! `hivemesh order`: what only the organiser's key can do.

mod reclaim;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use hivemesh_custody::SnapshotName;
use hivemesh_ids::PeerId;
use hivemesh_net::{DialError, Identity};
use hivemesh_node::{Guest, JoinError, OrderError};
use hivemesh_run::RATE_SCALE_MAX;
use hivemesh_run::{Invite, Notice, Order, Organiser};

use super::{add_data, give_up, key, length, mix, recover, snapshots, standing};
use crate::control::Control;
use crate::guest::{self, Target};
use crate::organiser_folder::OrganiserFolder;
use crate::words;

/// Time for a lookup of several slow round trips.
const MEMBER_SEARCH: Duration = Duration::from_secs(15);

const EARLIER_KEY: &str = "an earlier key, as after a restore from backups, and obey that again; void it with \
                           `order replace-key --force`, and then repeat the orders that you have given since";

#[derive(clap::Args)]
pub struct Args {
    /// The folder that `init` made
    #[arg(long, value_name = "DIR", env = "HIVEMESH_KEY", global = true)]
    key: Option<PathBuf>,
    #[command(flatten)]
    target: Target,
    #[command(subcommand)]
    command: OrderCommand,
}

#[derive(clap::Subcommand)]
enum OrderCommand {
    /// Stop gathering volunteers, and train now. Parts that nobody has room for wait until somebody has
    Start,
    /// Stop all training. Nodes go on keeping the model
    Pause,
    /// Train again, after a pause or after the run has stopped itself
    Resume,
    /// Multiply the learning rate by this factor; 1 is the run's own
    Rate { scale: f32 },
    /// Lengthen the run, even one that has ended. Its decay is stretched to the new end
    Extend {
        /// How many more, such as 10B
        #[arg(long, value_parser = words::parse_count)]
        tokens: u64,
    },
    /// End the run sooner than planned. The learning rate decays from now until then
    Finish {
        /// How many more to train on, such as 1B
        #[arg(long, value_parser = words::parse_count)]
        tokens: u64,
    },
    /// Show a few sentences of plain text to every volunteer, in place of the last. "" removes them
    Message { text: String },
    /// Shut out a member, or all whom a delegate let in. `hivemesh members` lists the ids
    Ban {
        peer: String,
        /// Even if the swarm knows no such member, as when it is offline or only a client
        #[arg(long)]
        force: bool,
    },
    /// Undo a ban
    Unban { peer: String },
    /// Make a new organiser's key and void the old one, with the recovery key
    ReplaceKey(key::ReplaceArgs),
    /// Keep each part's last save, which may be a minute or two behind training, to export or roll back to. Prints the snapshot's id and name
    Snapshot,
    /// Take the weights, the rate, the mix and the schedule back to a snapshot. `hivemesh snapshots` lists them
    Rollback {
        /// Its name, or its bare id if no other snapshot has that
        snapshot: SnapshotName,
        /// Accept an incomplete snapshot. The parts that it lacks stay as they are
        #[arg(long)]
        partial: bool,
    },
    /// Stop waiting for these parts' holders, and go on from an older copy or from initial weights.
    /// With no part named, list those that wait
    GiveUp {
        /// As `hivemesh status` names them: 3.0.15 or trunk.7
        #[arg(value_name = "PART")]
        parts: Vec<String>,
        /// Every part that waits, and every council that has stopped. Give that where your own node runs
        #[arg(long, conflicts_with = "parts")]
        all: bool,
    },
    /// Go back to the saves that these parts went on without. What they have saved since is kept in turn
    Reclaim {
        /// As `hivemesh status` names them: 3.0.15 or trunk.7
        #[arg(value_name = "PART", required_unless_present = "all")]
        parts: Vec<String>,
        /// Every part of which such a save has turned up
        #[arg(long, conflicts_with = "parts")]
        all: bool,
        /// Pass over such saves that are later than this, as `hivemesh status` writes versions: 0.2.6
        #[arg(long, value_name = "VERSION", value_parser = reclaim::parse_version)]
        up_to: Option<hivemesh_ids::Version>,
    },
    /// Let holders delete the saves that these parts went on without, for good, and end the warning about them
    Discard {
        /// As `hivemesh status` names them: 3.0.15 or trunk.7
        #[arg(value_name = "PART", required_unless_present = "all")]
        parts: Vec<String>,
        /// Every part
        #[arg(long, conflicts_with = "parts")]
        all: bool,
    },
    /// Add text to train on
    AddData(add_data::Args),
    /// Change how often each source is trained on, down to never
    Mix(mix::Args),
    /// Let the local node go on after it has restarted as the run's only voter, or stand in for a council's missing
    /// signer. It passes over no save
    Recover {
        /// The council to restart on the local node, as `status` names it
        council: Option<u16>,
        /// After a council has split, keep the newer half, which the local node is in. That abandons the older half's later saves
        #[arg(long, requires = "council")]
        keep_newer: bool,
    },
}

pub fn main(args: Args) -> Result<()> {
    // A node's keeper knows best whether its folder is an old copy, so that takes no key.
    if let OrderCommand::Recover { .. } = args.command
        && Control::find(&args.target.home)?.post("confirm-alone", &())?
    {
        println!("The node goes on as the run's only voter.");
        return Ok(());
    }
    // Clap can't require an option that may stand on either side of the subcommand.
    let key = args
        .key
        .clone()
        .context("an order needs the organiser's key; give the folder that `init` made with --key")?;
    if let OrderCommand::ReplaceKey(replace) = &args.command {
        return key::replace(&key, &args.target, replace);
    }
    let (folder, _lock) = key::settled(&key, &args.target)?;
    let is_forced = matches!(args.command, OrderCommand::Ban { force: true, .. });
    let order = match args.command {
        OrderCommand::Start => Order::Start,
        OrderCommand::Pause => Order::Pause(true),
        OrderCommand::Resume => Order::Pause(false),
        OrderCommand::Rate { scale } => {
            ensure!(
                (0.0..=RATE_SCALE_MAX).contains(&scale),
                "the factor must be between 0 and {RATE_SCALE_MAX}"
            );
            Order::ScaleRate(scale)
        }
        OrderCommand::Extend { tokens } => {
            return visit(&folder, &args.target, async |guest| length::extend(guest, &folder, tokens).await);
        }
        OrderCommand::Finish { tokens } => {
            return visit(&folder, &args.target, async |guest| length::finish(guest, &folder, tokens).await);
        }
        OrderCommand::Message { ref text } => Order::Message(
            text.parse::<Notice>().map_err(|error| anyhow!("the message is too long: {error}"))?,
        ),
        OrderCommand::Ban { ref peer, .. } => Order::Ban(parse_peer(peer)?),
        OrderCommand::Unban { ref peer } => Order::Admit(parse_peer(peer)?),
        OrderCommand::ReplaceKey(_) => unreachable!("it needs no key, and was given above"),
        OrderCommand::Snapshot => {
            return visit(&folder, &args.target, async |guest| snapshots::take(guest, &folder).await);
        }
        OrderCommand::Rollback { snapshot, partial } => {
            return visit(&folder, &args.target, async |guest| {
                snapshots::roll_back(guest, &folder, snapshot, partial).await
            });
        }
        OrderCommand::GiveUp { ref parts, all } => {
            return visit(&folder, &args.target, async |guest| {
                if all && recover::give_up_stopped_councils(guest, &folder, &args.target).await? {
                    return Ok(());
                }
                give_up::give_up(guest, folder.organiser()?, parts, all).await
            });
        }
        OrderCommand::Reclaim { ref parts, all, up_to } => {
            return visit(&folder, &args.target, async |guest| {
                reclaim::reclaim(guest, folder.organiser()?, parts, all, up_to).await
            });
        }
        OrderCommand::Discard { ref parts, all } => {
            return visit(&folder, &args.target, async |guest| {
                give_up::discard(guest, folder.organiser()?, parts, all).await
            });
        }
        OrderCommand::AddData(ref data) => return add_data::main(&folder, &args.target, data),
        OrderCommand::Mix(ref weights) => {
            return visit(&folder, &args.target, async |guest| mix::main(guest, &folder, weights).await);
        }
        OrderCommand::Recover { council, keep_newer } => {
            let council =
                council.context("this node needs no confirmation; to recover a council, give its number")?;
            let order = if keep_newer { recover::keep_newer } else { recover::recover };
            return order(&folder, &args.target, council);
        }
    };
    visit(&folder, &args.target, async |guest| {
        if let Order::Ban(peer) = order
            && !is_forced
            && !folder.issuers()?.contains(&peer)
        {
            ensure!(
                guest.dht.find_peer(peer, guest.net.world().now() + MEMBER_SEARCH).await,
                "no member in touch has that id; check it against `hivemesh members`, or add --force"
            );
        }
        if let Order::Admit(peer) = order
            && !(folder.issuers()?.contains(&peer) && guest.keep_invites_of(folder.organiser()?, peer))
            && !guest.orders(|book| book.bans(peer))
        {
            guest.catch_up().await?;
            ensure!(
                guest.orders(|book| book.bans(peer)),
                "that id is not banned; if its delegate is, unban the delegate"
            );
        }
        send_order(guest, &folder, order).await?;
        if let Order::Ban(peer) = order {
            anchor_councils(guest, folder.organiser()?, Some(peer)).await;
        }
        // Only the member's own certificate names its delegate.
        let is_ban = |signed: &hivemesh_run::SignedOrder| matches!(signed.order(), Order::Ban(_));
        if matches!(order, Order::Admit(_)) && guest.orders(|book| book.signed().iter().any(is_ban)) {
            println!(
                "Other bans stand. If one is of this member's delegate, it stays out until you unban that too."
            );
        }
        Ok(())
    })
}

pub(super) fn parse_peer(id: &str) -> Result<PeerId> {
    id.parse().ok().context("that is not a peer's whole id; `hivemesh members` lists them")
}

pub(super) async fn send_order(guest: &Guest, folder: &OrganiserFolder, order: Order) -> Result<()> {
    let confirmations = guest.try_give(folder.organiser()?, order).await?;
    println!("Handed to {}, who will pass it on.", words::plural(confirmations, "member"));
    Ok(())
}

/// After the ban of a member that may have founded councils, or else after a replacement of the key.
pub(super) async fn anchor_councils(guest: &Guest, organiser: &Organiser, banned: Option<PeerId>) {
    let left = guest.anchor_councils(organiser, banned).await;
    let rival = match banned {
        None => "the old key",
        Some(peer) if guest.run.founder == Some(peer.to_string()) => "its founder",
        Some(_) => return,
    };
    for council in left {
        eprintln!(
            "Warning: too few members confirm council {council}, so {rival} can still pose as it; give this order again \
             once it saves."
        );
    }
}

pub(super) fn visit<T>(
    folder: &OrganiserFolder,
    target: &Target,
    act: impl AsyncFnOnce(&Guest) -> Result<T>,
) -> Result<T> {
    let organiser = folder.organiser()?;
    let number = standing::number_of_key(folder, organiser.id());
    visit_as(organiser, folder, target, async |guest| {
        ensure!(number <= Some(guest.orders(|book| book.key().0)), "the members have gone back to {EARLIER_KEY}");
        ensure!(guest.orders(|book| book.key().1) == organiser.id(), OrderError::NotOrganiser);
        act(guest).await
    })
    .map_err(|error| match error.downcast_ref() {
        // They tell a key that they refuse nothing more.
        Some(JoinError::Refused(_, DialError::Uninvited)) if number.is_some() => anyhow!(
            "the members don't know this key. If it has been replaced, use the new one. If not, they have gone back to {EARLIER_KEY}"
        ),
        Some(JoinError::Refused(_, DialError::Uninvited)) => OrderError::NotOrganiser.into(),
        _ => error,
    })
}

/// Connects with a personal invite that `signer` makes for this one connection.
pub(super) fn visit_as<T>(
    signer: &Organiser,
    folder: &OrganiserFolder,
    target: &Target,
    act: impl AsyncFnOnce(&Guest) -> Result<T>,
) -> Result<T> {
    let [issuer, member] = rand::random::<[_; 2]>().map(Identity::from_seed);
    let invite = invite(folder, target)?.with_personal(Some(&signer.certify(&issuer, &member)));
    guest::block_on(async {
        let guest = guest::connect(&invite).await?;
        let outcome = act(&guest).await;
        // The folder may be one that can't be written.
        if outcome.is_ok()
            && let Err(error) = standing::record(&guest, folder)
        {
            tracing::info!("{error:#}");
        }
        guest.net.close();
        outcome
    })
}

fn invite(folder: &OrganiserFolder, target: &Target) -> Result<Invite> {
    let invite = target.invite()?.or(folder.invite()).context("give the run's invite with --invite")?;
    folder.check(&invite)?;
    Ok(invite)
}
