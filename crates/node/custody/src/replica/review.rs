//! A replica's share in a review of the council's record (`state_machine/review.rs`), and what it does when it is the
//! one that remembers what the council has forgotten.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use hivemesh_ids::{PartId, PeerId};
use hivemesh_trust::LeaderCertificate;
use rand::Rng as _;

use super::leader::LeaderState;
use super::{Replica, ReplicaState};
use crate::limits::{CALL_TIME, POLL_EVERY, REPLICAS_MAX};
use crate::opinions::Opinion;
use crate::scheduler::Memory;
use crate::state_machine::{Command, CouncilState, EPOCH_LEAP_MAX, PartRecord, SignedCommand};
use crate::wire::CompareSnapshot;

/// A follower takes this many leaps at once from each leader, and then one in this time. A lying leader then needs weeks
/// to use up the epochs, in which nothing is saved, and can't use up the leaps of the next.
const LEAPS_AT_ONCE: u64 = 16;
const LEAP_EVERY: Duration = Duration::from_secs(600);

/// A leader leaps past another history this often in a term at most. Each time, its parts lose their unsaved work.
const LEAPS_PER_TERM_MAX: u32 = 3;

/// What a leader has yet to review.
pub struct OpenReview {
    pub certificate: LeaderCertificate,
    pub voters: Vec<PeerId>,
    /// Those that are running.
    pub members: Vec<PeerId>,
    pub records: Vec<(PartId, PartRecord)>,
    /// The parts that the organiser has ordered back to a snapshot which has them, each with the order's number.
    pub ordered_back: BTreeMap<PartId, u64>,
}

impl OpenReview {
    /// The term and the epoch.
    pub fn id(&self) -> (u64, Option<u32>) {
        (self.certificate.term, self.records.first().map(|(_, record)| record.epoch))
    }
}

impl Replica {
    pub fn open_review(&self) -> Option<OpenReview> {
        let state = self.state.lock();
        let (leader_state, (configuration, council_state)) =
            (state.leader_state.as_ref()?, state.raft.state()?);
        let records = council_state.records.iter().filter(|(_, record)| record.is_in_review());
        let records: Vec<_> = records.map(|(&part, record)| (part, record.clone())).collect();
        let ordered_back = |(part, record): &(PartId, PartRecord)| {
            let order = leader_state.snapshots.orders.rollback?;
            let is_in_it =
                !council_state.catalog.find(order.snapshot, order.hash_for(self.council))?.lacks(*part);
            (is_in_it && record.rollback < order.number).then_some((*part, order.number))
        };
        (!records.is_empty()).then(|| OpenReview {
            ordered_back: records.iter().filter_map(ordered_back).collect(),
            certificate: leader_state.leader_certificate.clone(),
            voters: configuration.voters().map(|(_, peer)| peer).collect(),
            members: leader_state.scheduler.live_members(),
            records,
        })
    }

    pub fn set_awaited(&self, saves: BTreeMap<PartId, Memory>) {
        if let Some(leader_state) = &mut self.state.lock().leader_state {
            leader_state.scheduler.set_awaited(saves);
        }
    }

    /// Returns once the commands have been applied, or the lead is lost.
    pub async fn propose(self: &Arc<Self>, commands: Vec<Command>) {
        self.propose_and_answer(|_, _| commands, |_, _| ()).await;
    }

    /// Members that have had later epochs than any on record come from a history that the council has gone on without.
    /// Its clients refuse lower versions, so every part moves past those, from its own last save. It takes the word of
    /// two members, or of one that has signed alone, and so may have had such a history to itself.
    pub(super) fn outrun_other_history(
        &self,
        council_state: &CouncilState,
        leader_state: &mut LeaderState,
    ) -> Option<Vec<Command>> {
        let ahead = leader_state.scheduler.members_ahead_of(council_state.highest_epoch());
        let is_believed = |&(place, &(_, peer)): &(usize, &(u32, PeerId))| {
            place > 0 || council_state.authority.chain.has_signed_alone(peer)
        };
        let (_, &(seen, _)) = ahead.iter().enumerate().find(is_believed)?;
        if leader_state.leaps >= LEAPS_PER_TERM_MAX || council_state.records.values().any(|one| one.in_census)
        {
            return None;
        }
        leader_state.leaps += 1;
        let epoch = council_state.epoch_after_leap(seen, self.world().rng().random());
        let go_on = council_state.records.keys().map(|&part| Command::Reviewed { part, epoch, later: None });
        Some([Command::Doubt { epoch }].into_iter().chain(go_on).collect())
    }

    /// Whether a follower may append these. A voucher that it doubts may be a newcomer's, so the leader is not accused.
    pub(super) fn admits_review(&self, leader: PeerId, commands: &[SignedCommand]) -> bool {
        commands.iter().all(|signed| match &signed.command {
            Command::Reviewed { later: Some(later), .. } => {
                later.vouchers.iter().all(|voucher| voucher.is_from_a_member(&self.directory.net))
            }
            &Command::Doubt { epoch } => {
                let ReplicaState { raft, first_leaps, .. } = &mut *self.state.lock();
                let Some((_, council_state)) = raft.state() else { return true };
                if first_leaps.len() >= REPLICAS_MAX && !first_leaps.contains_key(&leader) {
                    first_leaps.pop_first();
                }
                let (from, when) = *first_leaps.entry(leader).or_insert_with(|| {
                    // The last leader's leaps may be in the log, and not yet applied.
                    let logged = raft.replay().iter().map(CouncilState::highest_epoch).max();
                    (logged.unwrap_or(0).max(council_state.highest_epoch()), self.world().now())
                });
                let leaps = LEAPS_AT_ONCE + self.world().since(when).as_secs() / LEAP_EVERY.as_secs();
                u64::from(epoch.saturating_sub(from)) <= leaps * u64::from(EPOCH_LEAP_MAX)
            }
            _ => true,
        })
    }

    /// Whether this replica has stopped because the council has gone on without entries that it has as committed.
    pub fn is_outlived(&self) -> bool {
        self.outlived.load(Ordering::Relaxed)
    }

    /// A log can't be taken back past its commit index, so such a replica must begin again blank. A leader's word is
    /// not enough for that, or a liar could wipe its followers.
    pub(super) async fn watch_for_divergence(self: Arc<Self>) {
        let (directory, council) = (&self.directory, self.council);
        loop {
            self.world().sleep(POLL_EVERY).await;
            let Some((at, digest)) = self.state.lock().raft.divergence() else { continue };
            let question =
                CompareSnapshot { council, generation: self.generation, at, digest, is_partial: false };
            let others = directory.signers(council, &[directory.net.id()]);
            let opinions =
                join_all(others.iter().map(|&peer| directory.call(peer, &question, CALL_TIME))).await;
            let count =
                |wanted: &[Opinion]| opinions.iter().flatten().filter(|one| wanted.contains(one)).count();
            let is_small = others.iter().any(|&peer| directory.signs_alone(council, peer));
            let enough = count(&[Opinion::Agrees]).max(usize::from(!is_small)) + 1;
            if count(&[Opinion::Doubts, Opinion::Denies]) >= enough {
                tracing::warn!(council, "the council has gone back in time, so this replica begins again");
                self.outlived.store(true, Ordering::Relaxed);
                return self.stop();
            }
        }
    }
}
