//! `hivemesh export` as the lab runs it, with a guest that is on an emulated network.

use std::error::Error;
use std::ffi::OsString;

use clap::{Args as _, FromArgMatches};
use futures::future::LocalBoxFuture;
use hivemesh_node::Guest;
use hivemesh_run::Invite;

use super::{Args, export_from_swarm};

/// Returns how many parts had a save.
pub fn export<'a>(
    guest: &'a Guest,
    invite: &'a Invite,
    arguments: &'a [OsString],
) -> LocalBoxFuture<'a, Result<usize, Box<dyn Error>>> {
    Box::pin(async move {
        let flags = Args::augment_args(clap::Command::new("export").no_binary_name(true));
        let args = Args::from_arg_matches(&flags.try_get_matches_from(arguments)?)?;
        args.check_out()?;
        Ok(export_from_swarm(guest, invite, &args).await?.saved)
    })
}
