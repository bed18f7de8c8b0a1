//! Keeps the node's port forwarded by whichever router the computer has now, for as long as that is allowed.

use std::num::NonZeroU16;

use hivemesh_node::Node;
use tokio::task::spawn_blocking;

use super::Volunteer;
use crate::portmap::{self, Router};

/// Without a `port` it does nothing.
pub async fn forward_port(volunteer: &Volunteer, node: &Node, port: Option<NonZeroU16>) -> ! {
    let Some(port) = port else { std::future::pending().await };
    let find = async || {
        // A node with a limit on flows must not invite strangers in.
        volunteer.state.lock().settings.limits.flows.is_none().then_some(())?;
        spawn_blocking(Router::find).await.ok()?
    };
    portmap::follow_router(find, port, |public| node.net().set_forwarded(public)).await
}
