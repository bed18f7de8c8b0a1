//! `hivemesh passphrase` and `hivemesh order replace-key`: looking after the organiser's key.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use hivemesh_corpus::{Digest, SOURCES_MAX};
use hivemesh_ids::PeerId;
use hivemesh_node::{Guest, OrderError};
use hivemesh_run::{Carry, ORDERS_MAX, Order, Organiser, SignedOrder};

use super::add_data::manifest_of;
use super::manifests::manifests_in;
use super::{order, run_template, standing};
use crate::guest::Target;
use crate::organiser_folder::{CORPUS, KEY, NextKeyFile, OrganiserFolder, RECOVERY_KEY, RecoveryFile};
use crate::passphrase::Secret;
use crate::{files, passphrase, words};

/// How often a replacement that was cut off is passed on before the organiser is asked to repeat it.
const PASSES_MAX: usize = 3;

#[derive(clap::Args)]
pub struct PassphraseArgs {
    /// The folder that `init` made
    #[arg(long, value_name = "DIR", env = "HIVEMESH_KEY")]
    key: PathBuf,
}

#[derive(clap::Args)]
pub struct ReplaceArgs {
    /// The recovery key that `init` made [default: in the folder of --key]
    #[arg(long, value_name = "FILE")]
    recovery: Option<PathBuf>,
    /// Undo every ban, and drop text that this folder has no record of, in case a thief gave them
    #[arg(long)]
    lift_bans: bool,
    /// Keep this issuer's invites good, though this folder has no record of it
    #[arg(long, value_name = "ID", value_parser = order::parse_peer)]
    keep_issuer: Vec<PeerId>,
    /// Keep every invite of the old key good, even those that it signs later. For a key that is lost, not stolen
    #[arg(long, conflicts_with_all = ["keep_issuer", "void_unknown"])]
    keep_all_invites: bool,
    /// Keep added text, though this folder has no record of it
    #[arg(long)]
    keep_text: bool,
    /// Void the other invites, and drop the added text, that this folder has no record of
    #[arg(long)]
    void_unknown: bool,
    /// Even if the members in touch may have missed orders or a council's recovery, which are then void
    #[arg(long)]
    force: bool,
}

pub fn set_passphrase(args: PassphraseArgs) -> Result<()> {
    let folder = OrganiserFolder::open(&args.key)?;
    let _lock = folder.hold_settled_key()?;
    let (organiser, passphrase) = (folder.organiser()?, passphrase::ask_for_new()?);
    files::remove_drafts(&folder.dir)?;
    folder.store(organiser, &passphrase)?;
    let has = if passphrase.is_empty() { "no passphrase" } else { "the new passphrase" };
    println!("{KEY} now has {has}. Earlier copies of it are as they were.");
    Ok(())
}

/// It needs neither the old key nor its passphrase. Wherever it is cut off, the folder has the key that members obey,
/// and it can be repeated.
pub fn replace(key: &Path, target: &Target, args: &ReplaceArgs) -> Result<()> {
    let invite = target.invite()?;
    let folder = OrganiserFolder::open_for_recovery(key, invite.clone())?;
    let recovery = read_recovery_key(&args.recovery.clone().unwrap_or(folder.dir.join(RECOVERY_KEY)))?;
    fs::create_dir_all(&folder.dir).map_err(|error| files::unwritable(&folder.dir, error))?;
    let _lock = folder.lock_for_replacement()?;
    let is_lost = folder.is_key_lost();
    let passphrase = match is_lost {
        true => passphrase::given_new().unwrap_or_default(),
        false if folder.has_passphrase()? => passphrase::ask_for_new()?,
        false => String::new(),
    };
    // Never that of an earlier attempt, which may have been stolen since.
    let new = Organiser::from_seed(rand::random());
    let secret = Secret::new(new.seed(), &passphrase)?;
    order::visit_as(&recovery, &folder, target, async |guest: &Guest| {
        ensure!(guest.run.recovery_key() == Some(recovery.id()), "that is not this run's recovery key");
        if args.lift_bans {
            guest.ignore_bans();
        }
        // A council that doesn't answer must not stop this: a thief may have seen to that.
        let parts = guest.archive.survey().await.unwrap_or_default();
        guest.catch_up().await?;
        let has_heard_all = guest.meets_every_order().await;
        ensure!(
            standing::recall(guest, &folder) && has_heard_all || args.force,
            "nothing was changed, because the members in touch may have missed orders, which a new key would void; try \
             again when more are on, or add --force if the others have gone for good, or a thief keeps them away"
        );
        let saves = || parts.iter().flat_map(|part| &part.saved);
        let known = [if is_lost { Vec::new() } else { folder.issuers()? }, args.keep_issuer.clone()].concat();
        let mut outcasts = Ok(Vec::new());
        if guest.run.invite_only && !args.keep_all_invites {
            let holders = saves().flat_map(|saved| saved.holders.iter().copied());
            let members = holders.chain(parts.iter().filter_map(|part| part.owner)).collect();
            let mut members = guest.members_by_issuer(members).await;
            // That takes minutes in a large swarm.
            guest.catch_up().await?;
            members.retain(|&issuer, _| args.lift_bans || !guest.orders(|book| book.bans(issuer)));
            outcasts = args.outcasts(members, &known);
        }
        // `--void-unknown` answers both questions, so whoever gives it must have seen both.
        let (outcasts, manifest) = match (outcasts, args.text_to_go_back_to(guest, &folder).await) {
            (Err(issuers), Err(text)) => bail!("nothing was changed, because {issuers}; and {text}"),
            (Err(why), _) | (_, Err(why)) => bail!("nothing was changed, because {why}"),
            (Ok(outcasts), Ok(manifest)) => (outcasts, manifest),
        };
        let mut void_manifests = guest.orders(|book| book.earlier_manifests());
        void_manifests.retain(|&earlier| !args.keep_text && !folder.has_piece(earlier));
        let carry = |issuers| {
            let issuers = Some(issuers).filter(|_| !args.keep_all_invites);
            let carry = Carry {
                issuers,
                lift_bans: args.lift_bans,
                manifest,
                void_manifests: void_manifests.clone(),
            };
            guest.orders(|book| book.carried_over(&carry)).with_context(|| {
                format!("a key takes over at most {ORDERS_MAX} bans and issuers; add --lift-bans or --keep-all-invites")
            })
        };
        carry(known)?;
        let attempted = folder.next_key().ok().flatten().map_or(0, |next| next.number);
        let number = guest.orders(|book| book.key().0).max(attempted).checked_add(1);
        let number = number.context("the key has been replaced 255 times")?;

        // Nothing has been changed so far.
        if is_lost {
            let invite = invite.or(folder.invite()).context("give the run's invite with --invite")?;
            folder.restore(&new, &passphrase, &invite)?;
        }
        folder.restore_run_file(&run_template::write(&guest.run, "tiny")?)?;
        // This folder may be a backup from before a council was recovered.
        let generations = [guest.archive.generation(), guest.orders(|book| book.replaced_generation())];
        let generation = saves().map(|saved| saved.version.generation).chain(generations).max();
        let generation = folder.last_generation(generation.unwrap_or(0))?;
        let mut signed = Vec::new();
        let next = folder.begin_replacement(&args.keep_issuer, |issuers| {
            let next_stamp = guest.orders(|book| book.next_stamp(0));
            signed = guest.sign_replacement(&recovery, &new, (number, generation), &carry(issuers)?);
            Ok(NextKeyFile {
                number,
                secret,
                replacement: postcard::to_stdvec(&(&signed, &outcasts, next_stamp))?,
            })
        })?;
        let confirmations = guest.replace_key(&signed, &outcasts).await?;
        folder.finish_replacement(next)?;
        order::anchor_councils(guest, &new, None).await;

        let bans = signed.iter().filter(|signed| matches!(signed.order(), Order::Ban(_))).count();
        let void = match args.keep_all_invites {
            true => "The old one gives no more orders, but its invites stay good",
            false => "The old one, and personal invites that this folder has no record of, are void",
        };
        println!("Handed to {}, who will pass it on.", words::plural(confirmations, "member"));
        println!(
            "{KEY} holds the new key, so back it up again. {void}. The standing orders go on, with {}.",
            words::plural(bans, "ban")
        );
        if manifest.is_some() {
            println!(
                "Added text that this folder has no record of is dropped. Keep `join --key` running for a while."
            );
        }
        if is_lost && passphrase.is_empty() {
            println!("The new key has no passphrase; `hivemesh passphrase` sets one.");
        }
        // Those whom it shuts out may have been most of the members, and of the councils.
        ensure!(!outcasts.is_empty() || guest.reaches_the_run().await, OrderError::CutOff);
        Ok(())
    })
}

/// Opens the organiser's folder, with a lock that keeps its key from being replaced meanwhile.
///
/// A replacement that was cut off is finished first. A member that is off may have it, and would bring it back to void
/// whatever the old key has ordered since.
pub fn settled(key: &Path, target: &Target) -> Result<(OrganiserFolder, Option<File>)> {
    let folder = OrganiserFolder::open(key)?;
    let lock = folder.hold_key()?;
    let unfinished =
        "a replacement of the key was cut off, and can't be finished; run `order replace-key` again";
    let Some(next) = folder.next_key().context(unfinished)? else { return Ok((folder, lock)) };
    spread(&next, &folder, target).context(unfinished)?;
    folder.finish_replacement(next)?;
    println!(
        "A replacement that was cut off has taken effect. {KEY} holds the new key, so back it up again."
    );
    Ok((OrganiserFolder::open(key)?, lock))
}

/// Succeeds once several members have the new key. Those who lack it let in only the old one's guests.
fn spread(next: &NextKeyFile, folder: &OrganiserFolder, target: &Target) -> Result<()> {
    if next.secret.is_encrypted() {
        eprintln!(
            "Finishing a replacement of the key. It takes the new passphrase, and then perhaps the old."
        );
    }
    let new = Organiser::from_seed(next.secret.open()?);
    let confirm = || {
        order::visit_as(&new, folder, target, async |guest| {
            guest.catch_up().await?;
            ensure!(guest.orders(|book| book.key().1) == new.id(), "members have another key");
            Ok(())
        })
    };
    let replacement = postcard::take_from_bytes::<(Vec<SignedOrder>, Vec<PeerId>)>(&next.replacement);
    let Ok(((signed, outcasts), rest)) = replacement else { return confirm() };
    // Earlier releases didn't note it. The first order is the recovery key's, and the rest were standing.
    let after_the_last = signed.iter().skip(1).map(|one| one.stamp().saturating_add(1)).max();
    let next_stamp = postcard::from_bytes(rest).unwrap_or(after_the_last.unwrap_or(1));
    for _ in 0..PASSES_MAX {
        if confirm().is_ok() {
            return Ok(());
        }
        // If the old key is refused, the new one has just arrived.
        let is_passed_on = order::visit(folder, target, async |guest| {
            guest.catch_up().await?;
            if guest.orders(|book| book.key().1) == new.id() {
                return Ok(true);
            }
            ensure!(guest.reaches_the_run().await, OrderError::OutOfTouch);
            let later = guest.orders(|book| book.given_since(next_stamp));
            if later.iter().any(|&(order, _)| needs_a_choice(order, &signed, guest)) {
                return Ok(false);
            }
            let later = later.into_iter().map(|(order, stamp)| new.order(order, stamp));
            guest.pass_on_replacement(&Vec::from_iter(signed.iter().cloned().chain(later)), &outcasts).await;
            Ok(true)
        });
        ensure!(is_passed_on.unwrap_or(true), "another copy of the old key has ordered bans or text since");
    }
    confirm()
}

/// Whether only the options of `replace-key` can say what becomes of an order that is later than the `signed` ones.
fn needs_a_choice(later: Order, signed: &[SignedOrder], guest: &Guest) -> bool {
    let drops_text =
        |one: &SignedOrder| matches!(one.order(), Order::AddData(to) if Some(to) != guest.manifest());
    match later {
        Order::Ban(_) | Order::AddData(_) | Order::KeepData(_) => true,
        Order::Mix(_) | Order::ChangeMix(_) | Order::NoteMix(_) => signed.iter().any(drops_text),
        _ => false,
    }
}

fn read_recovery_key(path: &Path) -> Result<Organiser> {
    let file = files::read_json::<RecoveryFile>(path)?.with_context(|| {
        format!("there is no {}; give the recovery key that `init` made with --recovery", path.display())
    })?;
    let seed = file.secret.open().ok();
    seed.map(Organiser::from_seed).context(
        "an earlier release sealed this recovery key with the passphrase that `init` was given; give that one, \
         at a terminal or in HIVEMESH_PASSPHRASE",
    )
}

impl ReplaceArgs {
    /// The members whose issuers are not `known`. Only the organiser can tell a thief's from those that were invited
    /// after a backup was made.
    fn outcasts(&self, mut members: BTreeMap<PeerId, Vec<PeerId>>, known: &[PeerId]) -> Result<Vec<PeerId>> {
        let keeps_nobody =
            members.iter().all(|(issuer, members)| members.is_empty() || !known.contains(issuer));
        members.retain(|issuer, _| !known.contains(issuer));
        if keeps_nobody || !(members.is_empty() || self.void_unknown) {
            let describe = |(issuer, members): (_, &Vec<_>)| match members.len() {
                0 => format!("{issuer} (its members are off)"),
                count => format!("{issuer} ({})", words::plural(count, "member")),
            };
            bail!(
                "this folder has no record of these issuers, whose members would be shut \
                 out with their saves: {}; give --keep-issuer ID for each of your own, at least one, and --void-unknown \
                 for a thief's, or --keep-all-invites if the key was not stolen",
                Vec::from_iter(members.iter().map(describe)).join(", ")
            );
        }
        Ok(members.into_values().flatten().collect())
    }

    /// With its number of sources. `None` if the run goes on with the text that it has.
    async fn text_to_go_back_to(
        &self,
        guest: &Guest,
        folder: &OrganiserFolder,
    ) -> Result<Option<(Digest, usize)>> {
        let (Some(data), Some(current)) = (&guest.run.data, guest.manifest()) else { return Ok(None) };
        if self.keep_text || current == data.manifest || folder.has_piece(current) {
            return Ok(None);
        }
        ensure!(
            self.void_unknown || self.lift_bans,
            "the run has added text that this folder has no record of; give \
             --keep-text if you added it, or --void-unknown to drop it"
        );
        if let Some(newest) = manifests_in(&folder.dir.join(CORPUS)).last() {
            return Ok(Some((newest.digest, newest.sources)));
        }
        // Text that can't be had must not stop this either.
        let first = manifest_of(guest, folder, data.manifest).await;
        Ok(Some((data.manifest, first.map_or(SOURCES_MAX, |first| first.sources.len()))))
    }
}
