//! Leaving. A node that says it has handed over may have its folder deleted, so it takes no leader's word for that. It
//! goes through its own disk, and asks the other holders themselves.
//!
//! A member that is leaving vouches for nothing. So of several that leave at once, none counts on another, and one that
//! leaves later must pass on whatever was left with it.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use hivemesh_ids::{PartId, PeerId};

use super::Member;
use super::other_copies::{Confirmed, OtherCopies};
use crate::directory::calendar::own_date_s;
use crate::limits::{CALL_TIME, COPIES_MIN, LEADER_MISSED, MEMBER_TICK, MEMBERS_MAX};
use crate::membership::CouncilMembership;
use crate::wire::{AskRecorded, AskToVouch, HeldCopies, Recorded};

/// A node that leaves goes after this long, whatever is left, unless steps are being held back.
const LEAVE_TIME: Duration = Duration::from_secs(60);
/// It waits this long for those. Holders believe the highest rate that an organiser can order after 24 minutes.
const HELD_BACK_AWAITED: Duration = Duration::from_secs(3600);
/// Once its leaders have let it go, it looks for the other copies for this long. A leader needs less to notice that a
/// holder has died, and to take its word back.
const CONFIRM_TIME: Duration = Duration::from_secs(12);
const CONFIRM_EVERY: Duration = Duration::from_secs(1);
/// While holders keep confirming more copies, as they read their disks, it stays for up to this much longer.
const READERS_AWAITED: Duration = Duration::from_secs(90);

/// Why a node that has left can't say that it has handed over.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LeftBehind {
    /// The run may need this node's folder, for a copy or for a council's log.
    pub needs_folder: bool,
    /// The parts whose last steps were not saved. They go on from their last saves.
    pub unsaved_parts: usize,
}

/// Tells holders that are still reading from holders that have no more to show.
#[derive(Default)]
struct Progress {
    confirmed: BTreeSet<Confirmed>,
    /// How often the holders have been asked.
    rounds: u32,
    /// When they last confirmed something new, other than in the first round.
    last: Option<Instant>,
}

/// A node that has ever signed for a council may still be on its list, until a leader that can act says otherwise.
fn may_be_witness(membership: &CouncilMembership) -> bool {
    let has_been_told = membership.is_released() || membership.is_working();
    membership.is_witness() || (!has_been_told && !membership.last_marks().is_empty())
}

impl Member {
    pub async fn leave(&self) -> LeftBehind {
        self.preferences.lock().is_leaving = true;
        self.owner.begin_departure();
        let progress = &mut Progress::default();
        let is_confirmed = tokio::select! {
                    biased;
                    is_confirmed = self.hand_over(progress) => Some(is_confirmed),
                    () = self.run_out_of_time() => None,
        never = self.have_holders_read() => never,
                };
        let is_confirmed = match is_confirmed {
            Some(is_confirmed) => is_confirmed,
            // Its leaders may be keeping it for the sake of a part of which it has nothing.
            None => self.confirm_at_last(progress).await,
        };
        LeftBehind { needs_folder: !is_confirmed, unsaved_parts: self.owner.end_departure().await }
    }

    /// Whether this node is leaving, and must find the council's leader to learn whether it is a witness.
    pub(super) fn awaits_word_as_witness(&self, membership: &CouncilMembership) -> bool {
        self.preferences.lock().is_leaving && membership.last_poll().is_none() && may_be_witness(membership)
    }

    /// Asks the holders once at the start, so that they read their disks while this node's parts and duties are handed over.
    async fn have_holders_read<T>(&self) -> T {
        join_all((0..self.context.layout.councils()).map(|council| self.find_other_copies(council))).await;
        std::future::pending().await
    }

    async fn run_out_of_time(&self) {
        let (world, began) = (self.world(), self.world().now());
        let mut deadline = began + LEAVE_TIME;
        while world.now() < deadline {
            if self.owner.is_holding_back() && world.since(began) < HELD_BACK_AWAITED {
                deadline = world.now() + LEAVE_TIME;
            }
            world.sleep(CONFIRM_EVERY).await;
        }
    }

    async fn confirm_at_last(&self, progress: &mut Progress) -> bool {
        let began = self.world().now();
        loop {
            let rounds = progress.rounds;
            if self.is_all_elsewhere(progress).await {
                return true;
            }
            // It takes a second round to see whether they are reading.
            let may_help = progress.rounds > rounds && (rounds == 0 || self.are_holders_reading(progress));
            if !may_help || self.world().since(began) >= READERS_AWAITED {
                return false;
            }
            self.world().sleep(CONFIRM_EVERY).await;
        }
    }

    fn are_holders_reading(&self, progress: &Progress) -> bool {
        progress.last.is_some_and(|last| self.world().since(last) < CONFIRM_TIME)
    }

    /// Returns true once all is confirmed, and false once waiting can't help.
    async fn hand_over(&self, progress: &mut Progress) -> bool {
        let mut released = None;
        // The very last has no leader to release it.
        let is_last = |one: &CouncilMembership| one.is_among_last_voters() && one.silence() >= LEADER_MISSED;
        let is_awaited = |one: &CouncilMembership| self.is_needed(one) || self.awaits_word_as_witness(one);
        loop {
            if self.memberships.iter().any(|membership| is_awaited(membership) && !is_last(membership)) {
                (released, *progress) = (None, Progress::default());
                self.world().sleep(MEMBER_TICK).await;
                continue;
            }
            if self.memberships.iter().any(|membership| membership.is_among_last_voters()) {
                return false;
            }
            let since = *released.get_or_insert(self.world().now());
            if self.is_all_elsewhere(progress).await {
                return true;
            }
            let has_no_takers = self.memberships.iter().any(|membership| {
                self.holder.holds_anything(membership.council) && membership.partners().len() < COPIES_MIN
            });
            let waited = self.world().since(since);
            if (has_no_takers && waited >= CONFIRM_TIME / 4)
                || (waited >= CONFIRM_TIME && !self.are_holders_reading(progress))
            {
                return false;
            }
            self.world().sleep(CONFIRM_EVERY).await;
        }
    }

    /// Whether, just now, the run needs nothing that is on this node's disk.
    async fn is_all_elsewhere(&self, progress: &mut Progress) -> bool {
        let has_duties = |membership: &CouncilMembership| {
            membership.has_replica()
                || may_be_witness(membership)
                || !self.owner.parts(membership.council).is_empty()
        };
        let has_unknown_files = !self.context.store.read_failures.uncounted().is_empty();
        if has_unknown_files || self.memberships.iter().any(|membership| has_duties(membership)) {
            return false;
        }
        let councils = || 0..self.context.layout.councils();
        let found = join_all(councils().map(|council| self.find_other_copies(council))).await;
        let before = progress.confirmed.len();
        progress.confirmed.extend(found.iter().flat_map(OtherCopies::confirmed));
        if progress.rounds > 0 && progress.confirmed.len() > before {
            progress.last = Some(self.world().now());
        }
        progress.rounds += 1;
        // The disk is looked at again, since an owner that has yet to hear of the leaving may have sent more.
        councils().zip(found).all(|(council, others)| self.are_enough(&others, council))
    }

    fn are_enough(&self, others: &OtherCopies, council: u16) -> bool {
        let today_s = own_date_s(self.world());
        others.cover(&self.own_copies(council), |id| self.context.config.retention.expiry_s(id) <= today_s)
    }

    fn own_copies(&self, council: u16) -> HeldCopies {
        self.holder.copies(|part| self.context.layout.council_of(part) == council)
    }

    async fn find_other_copies(&self, council: u16) -> OtherCopies {
        let (directory, parts) = (&self.context.directory, self.own_copies(council).parts());
        let records = if parts.is_empty() { None } else { self.ask_what_is_recorded(council, &parts).await };
        let Some(mut records) = records else { return OtherCopies::default() };
        for contact in records.iter_mut().flat_map(|recorded| recorded.contacts.drain(..).take(MEMBERS_MAX)) {
            directory.net.learn(contact);
        }
        let mut others = OtherCopies::of(records);
        let suspects = self.suspects.lock().clone();
        let may_vouch = |(peer, _): &(PeerId, _)| *peer != self.context.id() && !suspects.contains(peer);
        let ask = async |(peer, parts)| (peer, directory.call(peer, &AskToVouch { parts }, CALL_TIME).await);
        let named = others.named_holders().into_iter().filter(may_vouch).take(MEMBERS_MAX);
        let mut replies: FuturesUnordered<_> = named.map(ask).collect();
        // Holders that have died are not waited for, if the others are enough.
        while !self.are_enough(&others, council)
            && let Some((peer, reply)) = replies.next().await
        {
            if let Ok(Some(copies)) = reply
                && directory.net.member_behind(peer) == peer
            {
                others.add(peer, copies);
            }
        }
        others
    }

    /// The word of the leader, which alone knows where the snapshots are, and that of another replica.
    async fn ask_what_is_recorded(&self, council: u16, parts: &BTreeSet<PartId>) -> Option<Vec<Recorded>> {
        let directory = &self.context.directory;
        let leader = directory.leader(council)?;
        let question =
            AskRecorded { council, generation: directory.generation(council), parts: parts.clone() };
        let ask = |replicas| directory.ask_any(replicas, 1, &question, |_, recorded| recorded);
        if directory.signs_alone(council, leader) {
            return Some(vec![ask(vec![leader]).await?]);
        }
        let others = directory.signers(council, &[leader, self.context.id()]);
        let (first, second) = join(ask(vec![leader]), ask(others)).await;
        Some(vec![first?, second?])
    }

    /// `None` if this node is leaving too, or its disk is failing to read.
    pub(super) async fn vouch(&self, from: PeerId, AskToVouch { parts }: AskToVouch) -> Option<HeldCopies> {
        let may_vouch =
            || !self.preferences.lock().is_leaving && !self.context.store.read_failures.is_in_doubt();
        may_vouch().then_some(())?;
        let copies = self.holder.checked_copies(from, parts).await;
        may_vouch().then_some(copies)
    }
}
