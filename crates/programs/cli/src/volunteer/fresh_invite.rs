//! An invite that is pasted into the page. If the node can't find its swarm, the addresses are taken. If it was started
//! with the wrong invite, a node with this one takes its place.

use std::time::Duration;

use anyhow::{Result, ensure};
use hivemesh_node::JoinError;
use hivemesh_run::Invite;

use super::{Volunteer, VolunteerState, within};
use crate::address;
use crate::limits::TICK;

/// Joining is promised within this time.
const JOIN_TIMEOUT: Duration = Duration::from_secs(10);

/// After so long in a run, another's invite is the likelier mistake. It is a guess.
const NEW_FOR_S: f64 = 600.0;

impl VolunteerState {
    pub(super) fn may_change_invite(&self) -> bool {
        let is_new = self.settings.invite().is_none() || self.usage.totals().online_s < NEW_FOR_S;
        is_new && self.settings.organiser_folder.is_none() && !self.has_folder_moved
    }
}

impl Volunteer {
    /// One that is told to leave meanwhile leaves.
    pub fn next_invite(&self) -> Option<Invite> {
        let state = self.state.lock();
        state.next_invite.clone().filter(|_| !state.leaving && state.removal.is_none())
    }

    pub async fn try_invite(&self, pasted: &str) -> Result<()> {
        let (fresh, own) = (pasted.parse::<Invite>()?, self.state.lock().invite.clone());
        let founding = self.state.lock().settings.invite().and_then(|known| known.founding());
        let is_same_run = fresh.organiser() == own.organiser();
        let is_same_founding = founding.zip(fresh.founding()).is_none_or(|(own, other)| own == other);
        let is_same_member = fresh.personal().is_none_or(|key| key.identity().id() == self.id);
        // Changing sides between two foundings of one run is refused below, as `join` refuses it.
        let is_for_another = !is_same_run || (is_same_founding && !is_same_member);
        if is_for_another && self.state.lock().may_change_invite() {
            self.state.lock().next_invite = Some(fresh);
            return Ok(());
        }
        ensure!(
            is_same_run,
            "that invite is for another run; to change runs, leave this one and remove its files"
        );
        ensure!(is_same_founding, JoinError::OtherFounding);
        let Ok(node) = self.node() else {
            let invite = fresh.with_personal(own.personal());
            ensure!(!self.state.lock().has_folder_moved, super::records::FOLDER_MOVED);
            let (home, pending) = (self.home.clone(), invite.clone());
            if !self.state.lock().is_folder_held {
                tokio::task::spawn_blocking(move || home.set_pending_invite(&pending)).await??;
            }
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
