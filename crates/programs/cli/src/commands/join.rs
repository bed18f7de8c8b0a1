//! `hivemesh join`: runs a node until it is told to leave.

use std::io::IsTerminal;
use std::net::{IpAddr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use hivemesh_net::{DialError, Identity};
use hivemesh_node::{JoinError, NodeConfig};
use hivemesh_run::Invite;
use hivemesh_world::real::Folder;

use super::confirm;
use crate::control::Control;
use crate::home::{FolderLock, Home, Settings};
use crate::limits::DEFAULT_PORT;
use crate::organiser_folder::{CORPUS, KEY, OrganiserFolder, WEIGHTS};
use crate::page::welcome::{self, Choice};
use crate::volunteer::{self, LimitFlags, NodePlan, Volunteer};
use crate::{autostart, compatibility, console, front, guest, in_one_line, mirror, page};

#[derive(clap::Args)]
pub struct Args {
    /// From any member of the run [default: the run that this node was in last time]
    #[arg(env = "HIVEMESH_INVITE", hide_env_values = true)]
    invite: Option<String>,
    /// If nobody answers at your personal invite's addresses: any member's `hivemesh invite`
    #[arg(long, value_name = "INVITE")]
    via: Option<String>,
    /// Your name on the board of contributors
    #[arg(long, env = "HIVEMESH_NAME")]
    name: Option<String>,
    #[command(flatten)]
    home: Home,
    /// For the organiser: the folder that `init` made
    #[arg(long, value_name = "DIR")]
    key: Option<PathBuf>,
    /// Found the run, unless it is known to have been founded. Nothing else founds one
    #[arg(long, requires = "key")]
    found: bool,
    /// Host experts and keep saves, but don't train (remembered; =false undoes it)
    #[arg(long, num_args = 0..=1, require_equals = true, default_missing_value = "true", value_name = "BOOL")]
    host_only: Option<bool>,
    /// The UDP port for peers [default: last time's, or 7423, or any that is free]
    #[arg(long)]
    port: Option<u16>,
    /// The local address for peers; :: is all of IPv4 and IPv6, and 0.0.0.0 all of IPv4
    #[arg(long, default_value_t = hivemesh_world::real::Udp::EVERYWHERE)]
    bind: IpAddr,
    /// The web page's port on 127.0.0.1 [default: 7423, or any that is free]
    #[arg(long)]
    page_port: Option<u16>,
    /// Don't ask the router to forward a port (UPnP, NAT-PMP or PCP; remembered; =false undoes it)
    #[arg(long, num_args = 0..=1, require_equals = true, default_missing_value = "true", value_name = "BOOL")]
    #[arg(env = "HIVEMESH_NO_PORT_MAPPING", value_parser = clap::builder::FalseyValueParser::new())]
    no_port_mapping: Option<bool>,
    /// When to give way to games, calls and downloads (remembered) [default: auto]
    #[arg(long, env = "HIVEMESH_BACK_OFF", value_name = "WHEN")]
    back_off: Option<volunteer::BackOffPolicy>,
    #[command(flatten)]
    limits: LimitFlags,
    /// Do as at a console of Windows
    #[arg(long, hide = true)]
    with_a_front: bool,
}

/// The organiser's node has none, since it may have to ask for a passphrase or a confirmation.
pub fn needs_a_front(args: &Args) -> bool {
    (args.with_a_front || cfg!(windows) && std::io::stderr().is_terminal())
        && !front::is_behind()
        && choose(args).is_ok_and(|choices| choices.folder.is_none())
}

pub fn main(mut args: Args) -> Result<()> {
    // What is wrong with the command is said before a folder is made.
    if let Some(conflict) = choose(&args)?.passed_over.filter(|_| args.home.is_locked()) {
        return Err(conflict);
    }
    let (lock, listener) = (args.home.lock()?, page::listen(args.page_port)?);
    run_until_it_leaves(&mut args, &lock, &listener)
}

/// The process that `hivemesh open` starts. It has no terminal, so it asks and complains on its page.
pub fn in_background(mut args: Args) -> Result<()> {
    let lock = args.home.lock()?;
    let listener = page::listen(args.page_port)?;
    // The program may have been moved since, or replaced by a newer one in another folder.
    if autostart::is_on(&args.home)
        && let Err(error) = autostart::set(&args.home, true)
    {
        tracing::warn!("{error:#}");
    }
    let (mut may_start, mut failure) =
        (args.home.settings()?.invite().or(args.home.pending_invite()).is_some(), None);
    loop {
        if !may_start {
            match guest::block_on(welcome::ask(&listener, &args.home, &lock, failure))? {
                Choice::Start(invite) => args.invite = invite,
                Choice::Quit => return Ok(()),
            }
        }
        let Err(error) = run_until_it_leaves(&mut args, &lock, &listener) else {
            return Ok(());
        };
        eprintln!("The node has stopped: {error:#}");
        (may_start, failure) = (false, Some(in_one_line(&error)));
    }
}

/// An invite to another run that is pasted into the page ends one node, and begins the next.
fn run_until_it_leaves(args: &mut Args, lock: &FolderLock, listener: &TcpListener) -> Result<()> {
    loop {
        if choose(args)?.passed_over.is_some() {
            begin_anew(&args.home)?;
        }
        let Some(invite) = run(args, lock, choose(args)?, listener)? else { return Ok(()) };
        begin_anew(&args.home)?;
        // The other arguments are in the settings by now, and may have been changed there.
        (args.invite, args.via, args.name, args.limits) =
            (Some(invite.to_string()), None, None, LimitFlags::default());
    }
}

fn begin_anew(home: &Home) -> Result<()> {
    if let Some(earlier) = home.begin_anew()? {
        tell!("The files that this node had for its earlier invite are kept in {}.", earlier.display());
    }
    Ok(())
}

/// The command's arguments, merged with the settings that earlier runs left in the folder.
struct Choices {
    settings: Settings,
    folder: Option<OrganiserFolder>,
    invite: Invite,
    /// Why the invite doesn't fit the folder, if that is to begin anew since no run needs it.
    passed_over: Option<anyhow::Error>,
}

fn choose(args: &Args) -> Result<Choices> {
    let given = args.invite.as_deref().map(str::parse::<Invite>).transpose()?;
    let given = match args.via.as_deref().map(str::parse::<Invite>).transpose()? {
        Some(via) => Some(via.with_personal(None).or_personal(given.as_ref())),
        None => given,
    };
    let mut settings = args.home.settings()?;
    let folder = organiser_folder(args, &settings)?;
    let is_free = folder.is_none()
        && settings.organiser_folder.is_none()
        && !(settings.folder_needed && args.home.has_taken_part(&settings));
    let (invite, passed_over) = match choose_invite(given.clone(), &settings, folder.as_ref(), &args.home) {
        Ok(invite) => (invite, None),
        // A second founding is the organiser's mistake, which nobody would notice if nodes changed sides.
        Err(conflict) if matches!(conflict.downcast_ref(), Some(JoinError::OtherFounding)) => {
            return Err(conflict);
        }
        Err(conflict) => match given.filter(|_| is_free) {
            Some(given) => (given, Some(conflict)),
            None => return Err(conflict),
        },
    };
    settings.limits = settings.limits.with(&args.limits.changes())?;
    settings.name = args.name.clone().unwrap_or(settings.name);
    settings.host_only = args.host_only.unwrap_or(settings.host_only);
    settings.no_port_mapping = args.no_port_mapping.unwrap_or(settings.no_port_mapping);
    settings.back_off = args.back_off.unwrap_or(settings.back_off);
    // The key may have been taken out of its folder for a while.
    let without_key = settings.organiser_folder.take().filter(|dir| dir.is_dir());
    settings.organiser_folder = folder.as_ref().map(|folder| folder.dir.clone()).or(without_key);
    Ok(Choices { settings, folder, invite, passed_over })
}

/// Returns the invite with which the folder is to begin anew, if one was pasted.
fn run(args: &Args, lock: &FolderLock, choices: Choices, listener: &TcpListener) -> Result<Option<Invite>> {
    let Choices { settings, folder, invite, .. } = choices;
    let (identity, invite) = choose_identity(invite, folder.as_ref(), &args.home)?;
    let is_remembered = !args.home.is_another_releases()
        && remember(&settings, &invite, &args.home).inspect_err(|error| tracing::warn!("{error:#}")).is_ok();
    let outcome = guest::block_on(async {
        let is_unfounded =
            folder.as_ref().map_or(Ok(false), |folder| folder.may_found(&invite, identity.id()))?;
        if is_unfounded && !args.found {
            tell!("This key has no record of founding its run, so this node only looks for members.");
            tell!("If the run is new, stop it and add --found.");
        }
        // The passphrase is asked for before the node begins to print.
        folder
            .iter()
            .filter(|_| is_unfounded && args.found)
            .try_for_each(|folder| folder.organiser().map(drop))?;
        console::never_block();
        // Nobody can find a founder anywhere but where the invite says.
        let promised = invite.port().filter(|_| is_unfounded && args.found);
        let port = args.port.or(promised).filter(|&port| port != 0);
        let wished = args.port.or(port).or(settings.port).unwrap_or(DEFAULT_PORT);
        let mut config = NodeConfig::new(identity.clone(), invite.clone());
        config.train = !settings.host_only;
        config.mirror = Some(mirror::on_the_web);
        config.streamer = Some(mirror::streamer(&invite));
        // A backup may have only the keys, and `add-data` may fill this while the node runs.
        folder.iter().for_each(|folder| _ = std::fs::create_dir(folder.dir.join(CORPUS)));
        config.corpus_originals = subfolder(folder.as_ref(), CORPUS)?;
        config.machine = volunteer::machine_id(invite.organiser());
        config.import = subfolder(folder.as_ref(), WEIGHTS)?;
        let mut plan = NodePlan {
            config,
            address: SocketAddr::new(args.bind, wished),
            any_port_will_do: port.is_none(),
            map_port: !settings.no_port_mapping,
            folder,
            found: args.found,
            led_alone: false,
        };

        let control = Control::publish(listener, &args.home)?;
        let volunteer = Volunteer::new(
            args.home.clone(),
            lock.clone(),
            settings,
            invite,
            identity.id(),
            page::caller::address(&control.url()),
        );
        if !is_remembered {
            volunteer.save_settings_later();
        }
        plan.config.accelerator = Some(Arc::new(volunteer.card.clone()));
        tokio::select! {
            biased;
            outcome = volunteer::supervise(&volunteer, plan) => outcome,
            outcome = page::serve(listener, control, volunteer.clone()) => outcome,
            never = confirm::ask_at_a_terminal(&volunteer) => never,
            outcome = volunteer::handle_signals(&volunteer) => outcome,
            never = volunteer::keep_records(&volunteer) => never,
            never = volunteer::watch_input(&volunteer) => never,
            never = volunteer::watch_card(&volunteer) => never,
            never = volunteer::check_date(&volunteer) => never,
            never = volunteer::show_progress(&volunteer) => never,
        }?;
        Ok(volunteer.next_invite())
    });
    if let Err(Some(JoinError::Refused(..) | JoinError::OtherRun | JoinError::OtherFounding)) =
        outcome.as_ref().map_err(anyhow::Error::downcast_ref)
    {
        args.home.forget_pending_invite();
    }
    outcome.map_err(|error| match error.downcast_ref() {
        Some(&JoinError::Refused(_, DialError::WrongVersion { theirs, .. })) => {
            error.context(compatibility::releases(theirs))
        }
        _ => error,
    })
}

/// The node may rest for days before it joins, and be restarted meanwhile.
fn remember(settings: &Settings, invite: &Invite, home: &Home) -> Result<()> {
    home.save(settings)?;
    if settings.invite().as_ref() == Some(invite) {
        home.forget_pending_invite();
        return Ok(());
    }
    home.set_pending_invite(invite)
}

/// The one given, or the node's own folder if the key is there, or last time's if it still exists.
fn organiser_folder(args: &Args, settings: &Settings) -> Result<Option<OrganiserFolder>> {
    let known = [Some(&args.home.dir), settings.organiser_folder.as_ref()];
    let known = known.into_iter().flatten().find(|dir| dir.join(KEY).exists());
    args.key.as_ref().or(known).map(|path| OrganiserFolder::open(path)).transpose()
}

fn choose_invite(
    given: Option<Invite>,
    settings: &Settings,
    folder: Option<&OrganiserFolder>,
    home: &Home,
) -> Result<Invite> {
    let invite = given.or_else(|| folder?.invite()).or(home.pending_invite()).or(settings.invite());
    let invite =
        invite.context("this node has never been in a run; give the invite: hivemesh join INVITE")?;
    ensure!(
        settings.invite().is_none_or(|known| known.organiser() == invite.organiser()),
        "{} holds the saves of another run; give this one a folder of its own with --dir",
        home.dir.display()
    );
    let founding = settings.invite().and_then(|known| known.founding());
    ensure!(
        founding.zip(invite.founding()).is_none_or(|(own, other)| own == other),
        JoinError::OtherFounding
    );
    folder.map_or(Ok(()), |folder| folder.check(&invite))?;
    let pending = home.pending_invite().filter(|pending| pending.organiser() == invite.organiser());
    let invite = invite.or_personal(settings.invite().or(pending).as_ref());
    let member = |invite: &Invite| invite.personal().map(|key| key.identity().id());
    ensure!(
        settings.invite().is_none_or(|known| member(&known) == member(&invite)),
        "{} is another member's folder; give this invite one of its own with --dir",
        home.dir.display()
    );
    Ok(invite.or_founding(founding))
}

/// A personal invite's key, or else the folder's own. The organiser's node gets its personal invite here.
fn choose_identity(
    invite: Invite,
    folder: Option<&OrganiserFolder>,
    home: &Home,
) -> Result<(Identity, Invite)> {
    if let Some(key) = invite.personal() {
        return Ok((key.identity(), invite));
    }
    let identity = home.identity()?;
    let keys = match folder.filter(|folder| folder.is_invite_only()) {
        Some(folder) => folder.certify([identity.clone()], "the organiser's node")?,
        None => Vec::new(),
    };
    Ok((identity, invite.with_personal(keys.first())))
}

fn subfolder(folder: Option<&OrganiserFolder>, name: &str) -> Result<Option<Arc<dyn hivemesh_world::Disk>>> {
    let path = folder.map(|folder| folder.dir.join(name)).filter(|path| path.is_dir());
    Ok(path.map(Folder::open).transpose()?.map(|disk| Arc::new(disk) as _))
}
