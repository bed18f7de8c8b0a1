//! A note, kept outside the node's own folder, that its councils have had other voters.
//!
//! A disk that has gone back to when its node was the only voter looks just like that of a node which has been alone all
//! along, and neither hears from anybody who knows better. Only something that did not go back can tell them apart, so
//! a founder that lacks it waits.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join;
use hivemesh_ids::PeerId;
use hivemesh_world::Disk;
use hivemesh_world::format::Format;

use super::Member;
use crate::limits::{MEMBER_TICK, MEMBERS_MAX};
use crate::replica::FirstMembers;

/// For each council, the generation and the revision of the last configuration that had another voter, or was about to.
type Note = BTreeMap<u16, (u32, u64)>;

const NOTE: Format<Note> = Format::new("growth note", 1);
/// The members that may hold saves from before a council grew. Those can come a second or so before it does.
const MET: Format<BTreeSet<PeerId>> = Format::new("first members", 1);
/// The folder may be on a drive that is unplugged now and then.
const RETRY: Duration = Duration::from_secs(10);

impl Member {
    pub fn keep_growth_note(self: &Arc<Self>, disk: Arc<dyn Disk>) {
        self.world().spawn(self.clone().keep_noting(disk));
    }

    /// Whether a write that saves and new voters wait for takes long, or keeps failing.
    pub fn is_stuck_noting(&self) -> bool {
        let mut replicas = self.memberships.iter().filter_map(|membership| membership.replica());
        let since = *self.noting_since.lock();
        since.is_some_and(|since| self.world().since(since) >= RETRY)
            && replicas.any(|one| !one.possible_holders().is_empty() || one.growing_configuration().is_some())
    }

    /// Only the note makes that safe. The members that this node meets may all be out of date.
    async fn make_up_for_a_lost_log(self: Arc<Self>, council: u16, met: BTreeSet<PeerId>) {
        let membership = &self.memberships[usize::from(council)];
        while membership.replica().is_none() && membership.last_poll().is_none() {
            membership.begin_again_if_only_voter(&met).await;
            self.world().sleep(MEMBER_TICK).await;
        }
    }

    async fn keep_noting(self: Arc<Self>, disk: Arc<dyn Disk>) {
        let name = format!("grown-{:.16}", self.context.id());
        let met_name = format!("met-{:.16}", self.context.id());
        let (mut note, mut met) = loop {
            match try_join(disk.load(&name, &NOTE), disk.load(&met_name, &MET)).await {
                Ok((note, met)) => break (note.unwrap_or_default(), met.unwrap_or_default()),
                Err(error) => tracing::info!(name, %error, "can't read the note in the organiser's folder"),
            }
            self.noting_since.lock().get_or_insert(self.world().now());
            self.memberships.iter().filter_map(|one| one.replica()).for_each(|one| one.await_note());
            self.world().sleep(RETRY).await;
        };
        for membership in self.memberships.iter().filter(|one| !note.contains_key(&one.council)) {
            self.world().spawn(self.clone().make_up_for_a_lost_log(membership.council, met.clone()));
        }
        let (mut written, mut met_written) = (note.clone(), met.clone());
        // A later growth doesn't wait for a folder that fails. By then its drive may have been put away for good.
        let mut is_failing = false;
        loop {
            // Passing visitors must not keep a founder that is alone again from resuming.
            let that_matter = self.memberships.iter().map(|one| one.replica()?.members_that_matter());
            if !met.is_empty()
                && let Some(councils) = that_matter.collect::<Option<Vec<_>>>()
            {
                met.retain(|peer| councils.iter().any(|members| members.contains(peer)));
            }
            let lasting = Arc::new(&met & &met_written);
            for replica in self.memberships.iter().filter_map(|membership| membership.replica()) {
                let noted = note.get(&replica.council).copied();
                let is_kept_up = met.len() < MEMBERS_MAX;
                let configuration = if is_failing {
                    FirstMembers::EVERY_CONFIGURATION
                } else {
                    written.get(&replica.council).copied()
                };
                replica.compare_with_note(
                    noted,
                    FirstMembers { noted: lasting.clone(), is_kept_up, configuration },
                );
                let newest = noted.max(replica.shared_configuration()).max(replica.growing_configuration());
                note.extend(newest.map(|newest| (replica.council, newest)));
                met.extend(
                    replica.possible_holders().into_iter().take(MEMBERS_MAX.saturating_sub(met.len())),
                );
            }
            let mut pause = MEMBER_TICK;
            if met == met_written && (note == written || is_failing) {
                *self.noting_since.lock() = None;
            } else {
                self.noting_since.lock().get_or_insert(self.world().now());
            }
            if met != met_written {
                match disk.replace(&met_name, MET.encode(&met).into()).await {
                    Ok(()) => {
                        met_written.clone_from(&met);
                        // Saves and promotions are waiting for this news.
                        continue;
                    }
                    Err(error) => {
                        tracing::info!(met_name, %error, "can't write the note in the organiser's folder");
                        pause = RETRY;
                    }
                }
            }
            if note != written {
                match disk.replace(&name, NOTE.encode(&note).into()).await {
                    Ok(()) => (written, is_failing) = (note.clone(), false),
                    Err(error) => {
                        tracing::info!(name, %error, "can't write the note in the organiser's folder");
                        pause = if std::mem::replace(&mut is_failing, true) { RETRY } else { pause };
                    }
                }
            }
            self.world().sleep(pause).await;
        }
    }
}

#[test]
fn golden() {
    hivemesh_testbed::golden::file(&NOTE);
    hivemesh_testbed::golden::file(&MET);
}
