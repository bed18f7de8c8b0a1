//! When a snapshot may begin, close and go. A leader plans by these rules, and another replica checks them against its
//! own state, its own orders and its own reading of the date.

use crate::snapshots::{
    Best, DATE_SLACK_S, Elsewhere, Header, Manifest, ManifestId, Retention, SNAPSHOTS_MAX, SnapshotId,
    SnapshotOrders, Stamps, TAKING_S, Tier,
};
use crate::state_machine::catalog::{Entry, PLACES};
use crate::state_machine::{Catalog, CouncilState};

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

impl<'a> Rules<'a> {
    pub fn catalog(&self) -> &'a Catalog {
        &self.council_state.catalog
    }

    pub fn council(&self) -> u16 {
        self.council_state.authority.chain.scope.council
    }

    /// The last rollback's number, by this node's orders or by the catalog, and whether the council has its snapshot.
    pub fn last_rollback(&self) -> (u64, bool) {
        let ordered =
            self.orders.rollback.map(|one| (one.number, one.snapshot, one.hash_for(self.council())));
        let kept = self.catalog().order.as_ref().map(|kept| (kept.number, kept.snapshot, kept.hash));
        ordered
            .max(kept)
            .map_or((0, true), |(number, id, hash)| (number, self.catalog().find(id, hash).is_some()))
    }

    /// The side that the council's parts are on, or are going to. Without the rollback's snapshot they stay where they are.
    pub fn side(&self) -> u64 {
        match self.last_rollback() {
            (number, true) => number,
            _ => self.council_state.records.values().map(|record| record.rollback).max().unwrap_or(0),
        }
    }

    /// Those of a snapshot that begins now.
    pub fn stamps(&self) -> Option<Stamps> {
        Some(Stamps { rollback: self.side(), mix: self.orders.mix_stamp })
    }

    pub fn age_s(&self, id: SnapshotId) -> u64 {
        self.catalog().age_s(id, self.now_s)
    }

    pub fn is_ordered(&self, manifest: &Manifest) -> bool {
        self.retention.is_ordered(manifest.header.id)
    }

    /// Whether it bears a date that is yet to come. It was then taken while most calendars were wrong, or they are now.
    pub fn is_future(&self, id: SnapshotId) -> bool {
        id.0 > self.now_s.saturating_add(DATE_SLACK_S)
    }

    /// Whether its date has passed, which may only mean that the swarm was off, or that most calendars are wrong.
    pub fn has_expired(&self, id: SnapshotId) -> bool {
        self.retention.expiry_s(id) <= self.now_s && !self.orders.needs(id)
    }

    /// Whether the swarm has run for as long as it was to be kept, so that it may go if a later one can take its place.
    /// If room is needed, the date alone decides.
    pub fn is_over(&self, id: SnapshotId, elsewhere: Option<&Elsewhere>, is_room_needed: bool) -> bool {
        let has_lived = |keep_s| is_room_needed || self.age_s(id) >= keep_s;
        let has_served = |tier: &Tier| {
            (tier.due(id.0).0.saturating_add(tier.keep_s) <= self.now_s && has_lived(tier.keep_s))
                || !(self.stands_in(id, tier, None) || self.stands_in(id, tier, elsewhere))
        };
        self.has_expired(id)
            && !self.is_best(id, elsewhere)
            && (self.is_crowded_out(id)
                || (has_lived(self.retention.keep_s(id)) && self.retention.tiers.iter().all(has_served)))
    }

    /// Whether the model that was last at its best came from it, and no later such one is full in every council.
    fn may_be_best(&self, id: SnapshotId, elsewhere: Option<&Elsewhere>) -> bool {
        let is_full =
            |one: &Entry| self.is_full(one) && elsewhere.is_none_or(|all| all.full.contains(&one.header.id));
        let outcasts =
            self.orders.outcasts_best_until_s.map(|until_s| Best { until_s, ancestry: Default::default() });
        self.orders.bests().into_iter().flatten().chain(outcasts).any(|best| {
            let is_in_time = |one: &Entry| best.came_from(one.header.id, one.header.stamps);
            // Of one that is yet to be inherited, only the date is known.
            let may_be_in_time = match self.catalog().snapshots.contains_key(&id) {
                true => self.catalog().entries_of(id).any(is_in_time),
                false => id.0 <= best.until_s,
            };
            may_be_in_time && !self.later(id).any(|later| is_in_time(later) && is_full(later))
        })
    }

    /// The best snapshot stays until there is a better one.
    fn is_best(&self, id: SnapshotId, elsewhere: Option<&Elsewhere>) -> bool {
        self.has_full(id)
            && elsewhere.is_none_or(|all| all.maybe_full.contains(&id))
            && self.may_be_best(id, elsewhere)
    }

    /// Whether it is the first full snapshot since this tier's was due, as it is if that was skipped or has holes.
    /// With `elsewhere`, only those count that the other councils have filled too, and a doubt keeps this one.
    fn stands_in(&self, id: SnapshotId, tier: &Tier, elsewhere: Option<&Elsewhere>) -> bool {
        let (catalog, due) = (self.catalog(), tier.due(id.0));
        let is_filled = |&other: &SnapshotId| {
            let is_in =
                |all: &Elsewhere| if other == id { &all.maybe_full } else { &all.full }.contains(&other);
            self.has_full(other) && elsewhere.is_none_or(is_in)
        };
        catalog.since_s() <= Some(due.0)
            && !catalog.has_ended(due)
            && catalog.snapshots.range(due..).map(|(&other, _)| other).find(is_filled) == Some(id)
    }

    /// Whether the catalog needs the date before anything else can be done with it.
    pub fn needs_dating(&self) -> bool {
        self.catalog().since_s().is_none_or(|since_s| self.is_future(SnapshotId(since_s)))
    }

    pub fn may_await_saves(&self, id: SnapshotId) -> bool {
        self.orders.last == Some(id) && self.now_s < id.0.saturating_add(LAST_SAVES_AWAITED_S)
    }

    /// Whether it still takes saves. Later ones would be of another time than its other parts, or of another side.
    pub fn is_taking(&self, entry: &Entry) -> bool {
        entry.hash.is_none()
            && entry.side().unwrap_or(0) >= self.side()
            && self.age_s(entry.header.id) < TAKING_S
            && !self.is_full(entry)
    }

    /// The manifests that are open, and take nothing more.
    pub fn finished(&self) -> impl Iterator<Item = ManifestId> {
        self.catalog().open().filter(|entry| !self.is_taking(entry)).map(|entry| entry.key())
    }

    fn has_had_half_its_time(&self, entry: &Entry) -> bool {
        self.age_s(entry.header.id) >= TAKING_S / 2
    }

    /// Whether one of the organiser's has had half of its time, and is still being taken. Room is then made for it, which
    /// automatic ones must leave alone.
    pub fn is_ordered_one_late(&self) -> bool {
        let mut all = self.later(SnapshotId(0));
        all.any(|one| self.is_ordered(one) && self.is_taking(one) && self.has_had_half_its_time(one))
    }

    /// Whether the last snapshot that has had half of its time is the organiser's and lacks parts, as it does when the disks
    /// are full. An automatic one is not worth an older one that only a wrong date may have expired.
    pub fn is_last_one_short(&self) -> bool {
        let advanced = self.later(SnapshotId(0)).filter(|one| self.has_had_half_its_time(one));
        advanced.max_by_key(|one| one.header.id).is_some_and(|one| self.is_ordered(one) && !self.is_full(one))
            || self.is_ordered_one_late()
    }

    /// The snapshots that are of the same kind: ordered, or automatic. Each kind has places of its own, so that no number of
    /// orders can stop the automatic ones.
    fn of_its_kind(&self, id: SnapshotId) -> impl Iterator<Item = SnapshotId> {
        let ids = self.catalog().entries().map(|entry| entry.header.id);
        ids.filter(move |&other| self.retention.is_ordered(other) == self.retention.is_ordered(id))
    }

    /// Whether keeping it could keep later ones from being taken, for want of places in the catalog.
    fn is_crowded_out(&self, id: SnapshotId) -> bool {
        self.of_its_kind(id).filter(|&other| other > id).count() >= SNAPSHOTS_MAX + SNAPSHOTS_MAX / 4
    }

    /// The snapshots that came after this one.
    pub fn later(&self, id: SnapshotId) -> impl Iterator<Item = &'a Entry> {
        self.catalog().entries().filter(move |one| one.header.id > id && !self.is_future(one.header.id))
    }

    /// Whether every part of the council has been entered.
    pub fn is_full(&self, manifest: &Manifest) -> bool {
        manifest.parts() >= self.council_state.records.len()
    }

    fn has_full(&self, id: SnapshotId) -> bool {
        self.catalog().entries_of(id).any(|entry| self.is_full(entry))
    }

    pub fn is_newest_full(&self, id: SnapshotId) -> bool {
        self.has_full(id) && !self.later(id).any(|later| self.is_full(later))
    }

    /// Whether it is the newest that every council has filled. A doubt keeps it, since one replica elsewhere may lie.
    pub fn is_newest_full_with(&self, id: SnapshotId, elsewhere: &Elsewhere) -> bool {
        self.has_full(id)
            && elsewhere.maybe_full.contains(&id)
            && !self.later(id).any(|later| self.is_full(later) && elsewhere.full.contains(&later.header.id))
    }

    /// The snapshots that are due and may begin, oldest first.
    ///
    /// One that was missed while the council was down is taken late, unless a later snapshot shows that it was not down.
    /// The run's last one may wait for its saves.
    pub fn due(&self) -> Vec<SnapshotId> {
        let has_room = |id| {
            self.of_its_kind(id)
                .filter(|&one| {
                    !self.has_expired(one) && !self.is_future(one) && Some(one) != self.orders.last
                })
                .count()
                < SnapshotOrders::places(self.orders.is_key_replaced)
        };
        let is_missed =
            |id: SnapshotId| self.later(SnapshotId(id.0.saturating_add(TAKING_S))).next().is_some();
        let mut ids: Vec<_> =
            self.orders.snapshot.into_iter().chain(self.retention.due(self.now_s)).collect();
        ids.retain(|&id| has_room(id) && !is_missed(id));
        ids.extend(self.orders.last);
        ids.retain(|&id| {
            self.catalog().may_begin(id)
                && self.of_its_kind(id).count() < PLACES
                && id.0 <= self.now_s.saturating_add(DATE_SLACK_S / 2)
                && self.now_s < self.retention.expiry_s(id)
        });
        ids.sort_unstable();
        ids.dedup();
        ids
    }

    pub fn may_begin(&self, header: &Header, ordered: bool) -> bool {
        header.rate_scale_bits == self.orders.rate_scale.to_bits()
            && header.stamps == self.stamps()
            && ordered == self.retention.is_ordered(header.id)
            && self.due().contains(&header.id)
    }

    /// Whether the catalog lacks the manifest, and wants it. It doesn't want one that the holders have only yet to drop.
    pub fn may_inherit(&self, key: ManifestId) -> bool {
        let is_replaced = self.has_expired(key.id)
            && self.later(key.id).any(|later| self.is_full(later))
            && !self.may_be_best(key.id, None);
        !(self.catalog().has(key) || self.catalog().has_ended(key.id) || is_replaced)
            && self.of_its_kind(key.id).count() < PLACES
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
        for now_s in (0..120 * 86_400).step_by(60) {
            state.catalog.apply_seconded(Change::Tick, now_s, &mut state.records);
            if now_s % 3600 > 0 {
                continue;
            }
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
                header: Header { id, rate_scale_bits: 0, unsaved: Default::default(), stamps: None },
                ordered: retention.is_ordered(id),
            };
            for change in Vec::from_iter(expired.map(expire).chain(rules.due().into_iter().map(begin))) {
                state.catalog.apply_seconded(change, now_s, &mut state.records);
            }
        }
        assert_eq!(state.catalog.ended().count(), 256);
    }
}
