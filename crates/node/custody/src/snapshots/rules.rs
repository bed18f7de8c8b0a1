//! When a snapshot may begin, and when it may go. A leader plans by these rules, and another replica checks them
//! against its own state, its own orders and its own reading of the date.

use super::calendar::DATE_SLACK_S;
use super::catalog::Manifest;
use super::{Elsewhere, Header, Retention, SNAPSHOTS_MAX, SnapshotId, SnapshotOrders, TAKING_S};
use crate::state_machine::CouncilState;

/// The run's last snapshot waits this long for steps that are not saved. An owner may claim to have some for ever.
const LAST_SAVES_AWAITED_S: u64 = 24 * 3600;

/// What one replica knows.
#[derive(Clone, Copy)]
pub struct Rules<'a> {
    pub council_state: &'a CouncilState,
    pub retention: &'a Retention,
    pub orders: SnapshotOrders,
    /// By the swarm's calendar.
    pub now_s: u64,
}

impl CouncilState {
    /// Nothing more is taken for ids up to this, since a review or a recovery came after them. Zero if there has been none.
    pub fn reviewed_s(&self) -> u64 {
        let recovered_s = self.catalog.since_s().filter(|_| self.generation() > 0);
        self.catalog.reviewed_s().max(recovered_s.map(|date_s| date_s.saturating_sub(1))).unwrap_or(0)
    }
}

impl Rules<'_> {
    /// Whether it bears a date that is yet to come. It was then taken while most calendars were wrong, or they are now.
    pub fn is_future(&self, id: SnapshotId) -> bool {
        id.0 > self.now_s.saturating_add(DATE_SLACK_S)
    }

    pub fn has_expired(&self, id: SnapshotId) -> bool {
        // An earlier release let the organiser have the ids that are now kept for stand-ins.
        let is_ordered = self.council_state.catalog.snapshots.get(&id).is_some_and(|one| one.ordered);
        self.retention.expiry_s(id) <= self.now_s
            && !self.orders.needs(id)
            && !(is_ordered && self.now_s < id.0.saturating_add(self.retention.keep_ordered_s))
    }

    /// Whether its time is over, so that it may go if a later one can take its place. A stand-in gives up its room no sooner
    /// than the snapshot that it stands in for would.
    pub fn is_over(&self, id: SnapshotId, elsewhere: Option<&Elsewhere>, is_room_needed: bool) -> bool {
        let stands_in = || self.stands_in(id, None) || self.stands_in(id, elsewhere);
        self.has_expired(id)
            && (self.is_crowded_out(id) || ((self.is_outlived(id) || is_room_needed) && !stands_in()))
    }

    /// Whether the swarm has run for as long as the snapshot was to be kept.
    ///
    /// A date that has jumped looks just like a swarm that was off. Both leave a gap among the ids of the automatic
    /// snapshots, so the time in such gaps doesn't count. A gap is forgotten with the snapshots around it. In a run that
    /// takes none, a gap is a whole lifetime in which none was ordered.
    fn is_outlived(&self, id: SnapshotId) -> bool {
        let (catalog, tiers) = (&self.council_state.catalog, self.retention.tiers.iter());
        let every_s = tiers.map(|tier| tier.every_s).min().unwrap_or(self.retention.keep_ordered_s);
        let known = catalog.ended().chain(catalog.snapshots.keys().copied()).map(|other| other.0);
        let mut dates_s: Vec<u64> = known.filter(|date_s| (id.0..=self.now_s).contains(date_s)).collect();
        dates_s.push(self.now_s);
        dates_s.sort_unstable();
        // Those with longer lives expire out of turn, so the catalog knows of all only from the first of the shortest.
        let past = catalog.ended().filter(|ended| catalog.has_forgotten() && ended.0 <= self.now_s);
        let first_s = past.min_by_key(|&one| self.retention.expiry_s(one) - one.0).map_or(0, |first| first.0);
        // A snapshot that is taken late bears a date from before the gap ended.
        let gap_s = |pair: &[u64]| match pair[1] - pair[0] {
            length_s if length_s > every_s && pair[0] >= first_s => length_s.saturating_add(every_s),
            _ => 0,
        };
        let gaps_s = dates_s.windows(2).map(gap_s).fold(0, u64::saturating_add);
        self.retention.expiry_s(id).saturating_add(gaps_s) <= self.now_s
    }

    /// Whether it is the first full snapshot since one that was to be kept for longer, and that was skipped or has holes.
    /// With `elsewhere`, only those count that the other councils have filled too, and a doubt keeps this one.
    fn stands_in(&self, id: SnapshotId, elsewhere: Option<&Elsewhere>) -> bool {
        let catalog = &self.council_state.catalog;
        let is_filled = |&(&other, one): &(&SnapshotId, &Manifest)| {
            let is_in =
                |all: &Elsewhere| if other == id { &all.maybe_full } else { &all.full }.contains(&other);
            self.is_full(one) && elsewhere.is_none_or(is_in)
        };
        self.retention.tiers.iter().any(|tier| {
            let due_s = id.0 - id.0 % tier.every_s;
            let mut since = catalog.snapshots.range(SnapshotId(due_s)..);
            catalog.since_s() <= Some(due_s)
                && self.now_s < due_s.saturating_add(tier.keep_s)
                && since.find(is_filled).is_some_and(|(&first, _)| first == id)
        })
    }

    /// The id under which a stand-in is to be taken, if a review has left one wanting and the tiers give none soon.
    fn stand_in_due(&self) -> Option<SnapshotId> {
        let (catalog, spare) = (&self.council_state.catalog, self.retention.spare_id(self.now_s)?);
        let is_wanting = |due: SnapshotId| {
            catalog.since_s() <= Some(due.0)
                && !catalog.snapshots.range(due..).any(|(&id, one)| self.is_full(one) && !self.is_future(id))
        };
        (catalog.reviewed_s().is_some() && self.retention.due(self.now_s).any(is_wanting)).then_some(spare)
    }

    /// Whether the catalog needs the date before anything else can be done with it.
    pub fn needs_dating(&self) -> bool {
        let (catalog, is_future) = (&self.council_state.catalog, |date_s| self.is_future(SnapshotId(date_s)));
        catalog.since_s().is_none_or(is_future)
            || catalog.reviewed_s().is_some_and(is_future)
            || catalog.awaits_reopening()
    }

    /// Whether the organiser's snapshot was ordered before this council's last review or recovery, whatever their dates.
    fn is_order_outdated(&self) -> bool {
        let council = usize::from(self.council_state.authority.chain.scope.council);
        self.orders.follows.0.get(council) != Some(&(self.council_state.reviewed_s() as u32))
    }

    /// An order from before a review whose id is later than that review's date. Most calendars were then behind, so the date
    /// doesn't cover it, though it may have been taken and forgotten. Voters with old disks may hear of it only afterwards.
    pub fn order_to_close(&self) -> Option<SnapshotId> {
        let (catalog, id) = (&self.council_state.catalog, self.orders.snapshot?);
        let is_recent = |date_s: u64| self.now_s < date_s.saturating_add(TAKING_S);
        let is_ahead = (self.needs_dating() && id.0 > self.now_s)
            || (catalog.reviewed_s().is_some_and(is_recent) && self.is_future(id))
            || (!self.needs_dating() && self.is_order_outdated() && id.0 > self.council_state.reviewed_s());
        (is_ahead && !catalog.is_spent(id)).then_some(id)
    }

    /// Whether a review has ended the taking of it. The run's last snapshot has no other id to move to, and nothing is
    /// learned after it is due.
    fn is_closed(&self, id: SnapshotId) -> bool {
        self.orders.last != Some(id) && self.council_state.catalog.may_have_forgotten(id)
    }

    pub fn may_await_saves(&self, id: SnapshotId) -> bool {
        self.orders.last == Some(id) && self.now_s < id.0.saturating_add(LAST_SAVES_AWAITED_S)
    }

    pub fn is_taking(&self, id: SnapshotId) -> bool {
        let catalog = &self.council_state.catalog;
        catalog.is_taking(id, self.now_s) && !catalog.awaits_reopening() && !self.is_closed(id)
    }

    /// Whether a copy may be entered although its holder has not marked it. Otherwise the council may have entered another
    /// checkpoint, and forgotten that.
    pub fn may_enter_unmarked(&self, id: SnapshotId) -> bool {
        self.council_state.catalog.has_witnessed(id) || self.is_taking(id)
    }

    /// Whether one of the organiser's has had half of its time, and is still being taken. Room is then made for it, which
    /// automatic ones must leave alone.
    pub fn is_ordered_one_late(&self) -> bool {
        let (catalog, soon_s) = (&self.council_state.catalog, self.now_s.saturating_add(TAKING_S / 2));
        self.later(SnapshotId(0)).any(|one| {
            let id = one.header.id;
            one.ordered && self.is_taking(id) && !catalog.is_taking(id, soon_s) && !self.is_full(one)
        })
    }

    /// Whether keeping it could keep later ones from being taken, for want of places in the catalog.
    fn is_crowded_out(&self, id: SnapshotId) -> bool {
        let all = self.council_state.catalog.snapshots.keys();
        let is_rival = |&&other: &&SnapshotId| {
            other > id && self.retention.is_ordered(other) == self.retention.is_ordered(id)
        };
        all.filter(is_rival).count() >= SNAPSHOTS_MAX + SNAPSHOTS_MAX / 4
    }

    /// Whether the last snapshot that has had half of its time is the organiser's and lacks parts, as it does when the disks
    /// are full. An automatic one is not worth an older one that only a wrong date may have expired.
    pub fn is_last_one_short(&self) -> bool {
        let (catalog, soon_s) = (&self.council_state.catalog, self.now_s.saturating_add(TAKING_S / 2));
        let advanced = self.later(SnapshotId(0)).filter(|one| !catalog.is_taking(one.header.id, soon_s));
        advanced.last().is_some_and(|manifest| manifest.ordered && !self.is_full(manifest))
            || self.is_ordered_one_late()
    }

    /// The snapshots that came after this one.
    pub fn later(&self, id: SnapshotId) -> impl Iterator<Item = &Manifest> {
        let all = self.council_state.catalog.snapshots.values();
        all.filter(move |manifest| manifest.header.id > id && !self.is_future(manifest.header.id))
    }

    /// Whether every part of the council has been entered.
    pub fn is_full(&self, manifest: &Manifest) -> bool {
        manifest.parts() >= self.council_state.records.len()
    }

    pub fn is_newest_full(&self, id: SnapshotId) -> bool {
        self.council_state.catalog.snapshots.get(&id).is_some_and(|manifest| self.is_full(manifest))
            && !self.later(id).any(|manifest| self.is_full(manifest))
    }

    /// Whether it is the newest that every council has filled. A doubt keeps it, since one replica elsewhere may lie.
    pub fn is_newest_full_with(&self, id: SnapshotId, elsewhere: &Elsewhere) -> bool {
        self.council_state.catalog.snapshots.get(&id).is_some_and(|manifest| self.is_full(manifest))
            && elsewhere.maybe_full.contains(&id)
            && !self.later(id).any(|later| self.is_full(later) && elsewhere.full.contains(&later.header.id))
    }

    /// The snapshots that are due and may begin, oldest first.
    ///
    /// One that was missed while the council was down is taken late, unless a later snapshot shows that it was not down.
    /// A council that has had a review takes none late, since its calendars may have been behind then. The run's last one
    /// may wait for its saves.
    pub fn due(&self) -> Vec<SnapshotId> {
        let (catalog, orders) = (&self.council_state.catalog, self.orders);
        let has_room = |id| {
            let counts = |&&other: &&SnapshotId| {
                self.retention.is_ordered(other) == self.retention.is_ordered(id)
                    && !self.has_expired(other)
                    && !self.is_future(other)
            };
            catalog.snapshots.keys().filter(counts).count() < SNAPSHOTS_MAX
        };
        let is_missed = |id: SnapshotId| {
            let late = SnapshotId(id.0.saturating_add(TAKING_S));
            self.later(late).next().is_some() || (catalog.reviewed_s().is_some() && self.now_s >= late.0)
        };
        let automatic = self.retention.due(self.now_s).chain(self.stand_in_due());
        let ordered = orders.snapshot.filter(|_| !self.is_order_outdated());
        let mut ids: Vec<_> = ordered.into_iter().chain(automatic).collect();
        ids.retain(|&id| has_room(id) && !is_missed(id));
        ids.extend(orders.last);
        ids.retain(|&id| {
            catalog.may_begin(id, self.retention.is_ordered(id))
                && !self.is_closed(id)
                && id.0 <= self.now_s.saturating_add(DATE_SLACK_S / 2)
                && self.now_s < self.retention.expiry_s(id)
        });
        ids.sort_unstable();
        ids.dedup();
        ids
    }

    pub fn may_begin(&self, header: &Header, ordered: bool) -> bool {
        header.rate_scale_bits == self.orders.rate_scale.to_bits()
            && ordered == self.retention.is_ordered(header.id)
            && self.due().contains(&header.id)
    }
}

#[cfg(test)]
mod tests {
    use hivemesh_ids::PeerId;
    use hivemesh_net::Identity;
    use hivemesh_trust::FoundingKey;

    use super::*;
    use crate::snapshots::Change;

    #[test]
    fn a_swarm_that_never_stops_keeps_no_snapshot_past_its_time() {
        let founding = FoundingKey::founding(&Identity::from_seed([9; 32])).found(0, 1, PeerId([1; 32]));
        let (mut state, retention) = (CouncilState::new(founding, 0, [].into_iter()), Retention::default());
        state.catalog.apply_seconded(Change::Open { now_s: 0 }, 0, &mut state.records);
        for now_s in (0..120 * 86_400).step_by(3600) {
            // The organiser asks for one every ten days.
            let snapshot = (now_s % 864_000 == 0).then(|| retention.ordered_id(now_s));
            let orders = SnapshotOrders { snapshot, ..SnapshotOrders::default() };
            let rules = Rules { council_state: &state, retention: &retention, orders, now_s };
            let expired = state.catalog.snapshots.keys().copied().filter(|&id| rules.has_expired(id));
            let expire = |id| {
                assert!(rules.is_over(id, None, false), "{id} is kept on day {}", now_s / 86_400);
                Change::Expire(id)
            };
            let begin = |id| Change::Begin {
                header: Header { id, rate_scale_bits: 0, unsaved: Default::default() },
                ordered: retention.is_ordered(id),
            };
            for change in Vec::from_iter(expired.map(expire).chain(rules.due().into_iter().map(begin))) {
                state.catalog.apply_seconded(change, now_s, &mut state.records);
            }
        }
        assert!(state.catalog.has_forgotten());
    }
}
