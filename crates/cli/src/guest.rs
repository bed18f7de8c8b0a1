//! A short visit to a swarm, for the commands that only ask or tell.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;

use anyhow::{Context, Result};
use hivemesh_net::Identity;
use hivemesh_node::Guest;
use hivemesh_run::Invite;
use hivemesh_world::real::{self, NoDisk, Udp};

use crate::control::Control;
use crate::home::Home;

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
    /// The one given, or else one through the local node, or else the one that it joined with.
    pub fn invite(&self) -> Result<Option<Invite>> {
        if let Some(invite) = &self.invite {
            return Ok(Some(invite.parse()?));
        }
        let through_node = Control::find(&self.home).and_then(|control| control.local_invite());
        Ok(through_node.ok().or(self.home.settings()?.invite()))
    }
}

pub fn block_on<T>(work: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(work);
    runtime.shutdown_background();
    result
}

/// Under a throwaway key.
pub async fn connect(invite: &Invite) -> Result<Guest> {
    let socket =
        Udp::bind(SocketAddr::from((Ipv4Addr::UNSPECIFIED, 0))).context("can't open a UDP socket")?;
    let world = real::world(Arc::new(NoDisk));
    Ok(hivemesh_node::connect(world, Arc::new(socket), Identity::from_seed(rand::random()), invite).await?)
}
