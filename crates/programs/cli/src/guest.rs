//! A short-lived connection to a swarm, for commands that only read from it or send it an order.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use hivemesh_corpus::{Digest, fetch_piece};
use hivemesh_net::Identity;
use hivemesh_node::{Guest, remembered_members};
use hivemesh_run::Invite;
use hivemesh_world::real::{self, Folder, NoDisk, Udp};
use serde_json::Value;

use crate::control::Control;
use crate::home::Home;
use crate::{address, files, mirror};

/// The time allowed for each piece of the tokenizer and the held-out text.
const PIECE_TIMEOUT: Duration = Duration::from_secs(45);

/// Which swarm to visit.
#[derive(clap::Args)]
pub struct Target {
    /// The run's invite [default: ask the local node]
    #[arg(long, env = "HIVEMESH_INVITE", hide_env_values = true, global = true)]
    invite: Option<String>,
    #[command(flatten)]
    pub home: Home,
}

impl Target {
    /// The one given, or else one through the local node, or else through the members that it last knew.
    pub fn invite(&self) -> Result<Option<Invite>> {
        if let Some(invite) = &self.invite {
            return Ok(Some(invite.parse()?));
        }
        if let Ok(control) = Control::find(&self.home)
            && let Ok(invite) = control.local_invite()
        {
            // The page never shows the member's key.
            let invite = invite.or_personal(self.home.settings()?.invite().as_ref());
            let is_banned =
                control.get::<Value>("status").is_ok_and(|status| status["node"]["banned"] == true);
            return Ok(Some(if is_banned { freshened(&invite, &self.home)? } else { invite }));
        }
        self.home.settings()?.invite().map(|invite| freshened(&invite, &self.home)).transpose()
    }
}

/// Adds the addresses of the members that the node last knew, since those in its invite may be long gone. The
/// invite's first address stays first, because it is often the organiser's.
pub fn freshened(invite: &Invite, home: &Home) -> Result<Invite> {
    block_on(with_remembered_members(invite, home))
}

pub async fn with_remembered_members(invite: &Invite, home: &Home) -> Result<Invite> {
    let store = Folder::open(home.store()).map_err(|error| files::unwritable(&home.dir, error))?;
    let known = remembered_members(&real::world(Arc::new(store))).await;
    let invited = invite.addresses();
    Ok(invite.with_addresses(invited.iter().take(1).chain(&known).chain(invited).copied()))
}

pub fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(work);
    runtime.shutdown_background();
    result
}

/// Joins the swarm as a guest, under a throwaway key.
pub async fn connect(invite: &Invite) -> Result<Guest> {
    let socket = Udp::bind(SocketAddr::from((Udp::EVERYWHERE, 0))).context("can't open a UDP socket")?;
    let world = real::world(Arc::new(NoDisk));
    let invite = address::resolved(invite).await?;
    Ok(hivemesh_node::connect(world, Arc::new(socket), Identity::from_seed(rand::random()), &invite).await?)
}

/// A replicated piece of the run's corpus, from its mirrors or its members.
pub async fn piece(guest: &Guest, digest: Digest) -> Option<Bytes> {
    let mirror = mirror::on_the_web(&guest.run.corpus()?.urls);
    tokio::time::timeout(PIECE_TIMEOUT, fetch_piece(&guest.net, &guest.dht, Some(&*mirror), digest))
        .await
        .ok()
}
