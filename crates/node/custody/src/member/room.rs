//! How a node's room for parts is offered to its councils, and what it knows of a run that is still gathering.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use super::{Member, Preferences};
use crate::Gathering;
use crate::gathering::ROOM_SLACK;
use crate::limits::MEMBER_TICK;
use crate::other_councils::{CouncilNews, LOST_NAMED_MAX};
use crate::wire::{Notices, Room};

/// When what is free is too little to share, each council is offered it for this long: three polls.
const TURN: Duration = Duration::from_secs(6);
/// A council takes this long to give out its parts. Until then, how much of its share it will leave is not known.
const PLACING: Duration = Duration::from_secs(30);
/// How often a node asks the DHT about other councils, until the run has started.
const GATHERING_SOUGHT_EVERY: Duration = Duration::from_secs(8);
/// The same for [news](crate::other_councils) of them. 4,000 members then make 200 lookups a second.
const NEWS_SHARED_EVERY: Duration = Duration::from_secs(20);
/// A member lends its room to other councils if what is free would hold one in this many of a council's parts. With less, so
/// many would come that the council's list had no place for them.
const LENT_FROM_ONE_IN: u64 = 4;

/// What a council that is gathering can count on, times the councils that the node serves. At first each has an
/// even share. Those that have started take what they need and their slack, and the rest is for those that have not.
/// Otherwise a council whose members all serve many would wait, while the room that it needs stood empty.
fn expected_bytes(total_bytes: u64, councils: u64, used_by_others: impl Iterator<Item = u64>) -> u64 {
    let started: Vec<u64> = used_by_others.filter(|&bytes| bytes > 0).collect();
    let left = total_bytes.saturating_sub((started.iter().sum::<u64>() as f64 * ROOM_SLACK) as u64);
    (left / councils.saturating_sub(started.len() as u64).max(1)).saturating_mul(councils).max(total_bytes)
}

impl Member {
    /// Councils decide without each other, so each is offered only its share of what is free. Where that is too little
    /// for an expert they take turns. A group is too large to wait for a turn, so each is offered room for one, and seldom
    /// do two take it. If the node has more than fits, only one council is asked to take some away: the one
    /// whose group has yet to start, or else the one with most experts here.
    pub(super) fn room_for(&self, council: u16) -> Option<Room> {
        let (total_bytes, councils) = {
            let preferences = self.preferences.lock();
            (preferences.room_bytes?, u64::from(preferences.councils.unwrap_or(1)))
        };
        let layout = self.context.layout;
        let experts_and_bytes = |council| {
            let parts = self.owner.parts(council);
            let experts = parts.iter().filter(|&&part| !layout.is_shard(part)).count();
            (experts, parts.iter().map(|&part| layout.memory_bytes_of(part)).sum::<u64>())
        };
        let used: Vec<_> = (0..layout.councils()).map(experts_and_bytes).collect();
        let (here, all) = (used[usize::from(council)].1, used.iter().map(|(_, bytes)| bytes).sum::<u64>());
        let has_placed = |other: u16| {
            other != council
                && self.owner.first_given(other).is_some_and(|since| self.world().since(since) >= PLACING)
        };
        let placed = (0..).zip(&used).filter(|&(other, _)| has_placed(other));
        let expected_bytes = expected_bytes(total_bytes, councils, placed.map(|(_, &(_, bytes))| bytes));
        let Some(free) = total_bytes.checked_sub(all) else {
            let unstarted = |other: u16| {
                let running =
                    self.owner.running(other).into_iter().filter(|&(part, _)| !layout.is_shard(part));
                if layout.has_groups() {
                    used[usize::from(other)].0.saturating_sub(running.count())
                } else {
                    0
                }
            };
            // A single one may have been given in order to displace another.
            let claim = |&other: &u16| (unstarted(other).max(1), used[usize::from(other)]);
            let must_shed = (0..layout.councils()).max_by_key(claim) == Some(council);
            let offered_bytes = here.saturating_sub(if must_shed { all - total_bytes } else { 0 });
            return Some(Room { expected_bytes, offered_bytes, must_shed, can_displace: false });
        };
        let turn = self.context.uptime().as_secs() / TURN.as_secs() % councils;
        let has_turn = turn == u64::from(layout.preference(self.context.id(), council));
        let group_bytes = layout.memory_bytes.0 * u64::from(layout.councils.group_size);
        let for_a_group = if layout.has_groups() && free >= group_bytes { group_bytes } else { 0 };
        let share = (for_a_group + (free - for_a_group) / councils).max(if has_turn {
            free.min(layout.memory_bytes.0)
        } else {
            0
        });
        let can_displace = used.iter().any(|&(experts, _)| experts > 0);
        Some(Room { expected_bytes, offered_bytes: here + share, must_shed: false, can_displace })
    }

    /// The memory for one more part that this node offers the council, at least when it is that council's turn. `None` if
    /// it would take no part.
    pub(super) fn free_bytes(&self, council: u16) -> Option<u64> {
        let Preferences { parts_max, room_bytes, councils, .. } = *self.preferences.lock();
        let layout = self.context.layout;
        let parts = Vec::from_iter((0..layout.councils()).flat_map(|council| self.owner.parts(council)));
        let used_bytes = parts.iter().map(|&part| layout.memory_bytes_of(part)).sum();
        let free = room_bytes.unwrap_or(u64::MAX).saturating_sub(used_bytes);
        let is_willing = self.wants_to_serve(council) == Some(true)
            && parts_max.is_none_or(|most| parts.len() < most as usize);
        is_willing.then(|| (free / u64::from(councils.unwrap_or(1))).max(free.min(layout.memory_bytes.0)))
    }

    /// The progress of the council that is furthest from starting.
    pub fn gathering(&self) -> Option<Gathering> {
        let served = self.memberships.iter().filter_map(|membership| membership.gathering());
        Gathering::furthest(served.chain(*self.gathering_elsewhere.lock()))
    }

    /// Tells of the councils that this node signs for, and hears of those that it doesn't serve.
    pub async fn share_news_of_councils(self: Arc<Self>) {
        let (other_councils, mut was_short) = (&self.context.other_councils, Vec::new());
        while self.memberships.len() > 1 {
            self.world().sleep(NEWS_SHARED_EVERY).await;
            let (mut own, mut short) = (BTreeMap::new(), Vec::new());
            for membership in self.memberships.iter() {
                let (council, Some(replica)) = (membership.council, membership.replica()) else {
                    let stop = || CouncilNews { has_stopped: true, ..Default::default() };
                    own.extend(membership.hears_no_signer().then(|| (membership.council, stop())));
                    continue;
                };
                let has_stopped = membership.outage().is_some() || membership.hears_no_signer();
                let Notices { lost_count, mut lost, unplaced, gathering, .. } = membership.notices();
                lost.truncate(LOST_NAMED_MAX);
                short.extend((unplaced > 0 || gathering.is_some()).then_some(council));
                let lacks_room = short.contains(&council) && was_short.contains(&council);
                if has_stopped || replica.leads() {
                    own.insert(council, CouncilNews { lost_count, lost, has_stopped, lacks_room });
                }
            }
            was_short = short;
            other_councils.announce(own);
            other_councils.read(&self.context.directory, &self.unserved()).await;
            self.lend_room();
        }
    }

    /// A member with much room that its own councils don't need serves as many as it takes to reach one that lacks room.
    fn lend_room(&self) {
        let (layout, other_councils, now) =
            (self.context.layout, &self.context.other_councils, self.world().now());
        let served = || self.memberships.iter().filter(|one| one.is_active());
        let is_needed = served().any(|one| one.gathering().is_some() || one.notices().unplaced > 0);
        let used: u64 = served()
            .flat_map(|one| self.owner.parts(one.council))
            .map(|part| layout.memory_bytes_of(part))
            .sum();
        let council_bytes: u64 = layout.parts_of(0).map(|part| layout.memory_bytes_of(part)).sum();
        let short = other_councils.news().into_iter().filter(|(_, news)| news.lacks_room);
        let nearest = short.map(|(council, _)| layout.preference(self.context.id(), council)).min();
        let preferences = &mut *self.preferences.lock();
        let free = preferences.room_bytes.unwrap_or(0).saturating_sub(used);
        let is_willing =
            !is_needed && preferences.parts_max.is_none() && free >= council_bytes / LENT_FROM_ONE_IN;
        if let Some(place) = nearest.filter(|_| is_willing) {
            other_councils.lend(preferences.councils.unwrap_or(0).max(place + 1), now);
        }
        preferences.councils = other_councils.councils_served(now);
    }

    fn unserved(&self) -> Vec<u16> {
        self.memberships.iter().filter(|one| !one.is_active()).map(|one| one.council).collect()
    }

    /// Asks the DHT about the councils that this node doesn't serve, until all have started. They mostly start within seconds of
    /// its own, and its trainer waits for the last. So it then asks often, and less so the longer they take.
    pub(super) async fn watch_gathering(self: Arc<Self>) {
        let (world, mut own_gathered) = (self.world(), self.world().now());
        let is_own_gathering = || self.memberships.iter().any(|one| one.gathering().is_some());
        while self.memberships.len() > 1 {
            let is_awaited = || !is_own_gathering() && self.gathering().is_some();
            let (began, pause) = (world.now(), world.since(own_gathered) / 4);
            while world.since(began) < GATHERING_SOUGHT_EVERY
                && !(is_awaited() && world.since(began) >= pause)
            {
                own_gathered = if is_own_gathering() { world.now() } else { own_gathered };
                world.sleep(MEMBER_TICK).await;
            }
            let unserved = self.unserved();
            let seen = match unserved.is_empty() {
                true => None,
                false => self.context.directory.gathering(&unserved).await,
            };
            *self.gathering_elsewhere.lock() = seen;
            if unserved.len() < self.memberships.len() && self.gathering().is_none() {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_council_to_start_counts_on_the_room_that_the_others_have_left() {
        let share = |used: [u64; 3]| expected_bytes(1200, 4, used.into_iter()) / 4;
        assert_eq!(share([0, 0, 0]), 300);
        assert_eq!(share([250, 0, 0]), 300, "one that took its whole share leaves no more");
        assert_eq!(share([150, 150, 150]), 660);
    }
}
