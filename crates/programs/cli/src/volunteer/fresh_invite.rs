//! An invite that is pasted into the page of a node that can't find its swarm. Only its addresses are taken.

use std::time::Duration;

use anyhow::{Result, ensure};
use hivemesh_node::JoinError;
use hivemesh_run::Invite;

use super::{Volunteer, within};
use crate::address;
use crate::limits::TICK;

/// Joining is promised within this time.
const JOIN_TIMEOUT: Duration = Duration::from_secs(10);

impl Volunteer {
    pub async fn try_invite(&self, pasted: &str) -> Result<()> {
        let (fresh, own) = (pasted.parse::<Invite>()?, self.state.lock().invite.clone());
        ensure!(
            fresh.organiser() == own.organiser(),
            "that invite is for another run; to change runs, leave this one and remove its files"
        );
        let founding = self.state.lock().settings.invite().and_then(|known| known.founding());
        ensure!(
            founding.zip(fresh.founding()).is_none_or(|(own, other)| own == other),
            JoinError::OtherFounding
        );
        let Ok(node) = self.node() else {
            let invite = fresh.with_personal(own.personal());
            ensure!(!self.state.lock().has_folder_moved, super::records::FOLDER_MOVED);
            let (home, pending) = (self.home.clone(), invite.clone());
            tokio::task::spawn_blocking(move || home.set_pending_invite(&pending)).await??;
            self.state.lock().invite = invite;
            return Ok(());
        };
        let (fresh, world) = (address::resolved(&fresh).await?, node.net().world().clone());
        let deadline = world.now() + JOIN_TIMEOUT;
        let joined = within(&world, async move { node.dht().join(fresh.addresses(), deadline).await }).await;
        ensure!(
            matches!(joined, Some(Ok(_))),
            "no member answers at that invite's addresses; check your connection"
        );
        Ok(())
    }

    /// Ends once another invite has been pasted.
    pub(super) async fn invite_other_than(&self, used: &Invite) {
        while self.state.lock().invite == *used {
            tokio::time::sleep(TICK).await;
        }
    }
}
