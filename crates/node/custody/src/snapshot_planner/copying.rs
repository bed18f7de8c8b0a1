//! Which members are asked to keep which parts of a snapshot: first three holders of each save, which need send nothing,
//! and then other members, until those have three. So a snapshot outlasts the loss of all the save's holders, which is when it is needed.

use std::collections::BTreeMap;
use std::time::Duration;

use hivemesh_ids::stand_in::scaled;
use hivemesh_ids::{PartId, PeerId};

use super::{Planner, SnapshotHolder, View};
use crate::limits::{
    AUDIT_EVERY, BUNDLE_BYTES_MAX, BUNDLE_PARTS_MAX, COPIES_MIN, SAVE_BATCH_PARTS_MAX, SAVE_RETRY,
};
use crate::snapshots::Item;
use crate::wire::Keep;

/// Each offer has the other holders read their copies.
const SURPLUS_OFFERED_EVERY: Duration = Duration::from_secs(10);
/// During training, copies beyond the third are made at this rate for each of the council's members: 1% of a home link. Among 200 members,
/// `loom`'s parts all have a fourth after about ten minutes (journal/trickling-snapshots.md).
const TRICKLE_BYTES_PER_S: f64 = 25_000.0;
/// So much of that rate can be saved up, since a plan comes only now and then.
const TRICKLE_SAVED_UP: Duration = Duration::from_secs(4);

/// A call that is due.
pub struct DueCall {
    pub peer: PeerId,
    pub life: u64,
    pub keep: Keep,
}

/// The calls of one plan, as they fill up.
#[derive(Default)]
struct CallPlan {
    requests: BTreeMap<PeerId, PlannedCall>,
    /// Who has been asked for each item, in this plan or in a call that is still under way.
    expected: BTreeMap<Item, Vec<PeerId>>,
}

#[derive(Default)]
struct PlannedCall {
    items: Vec<(Item, Vec<PeerId>)>,
    fetches: usize,
    fetch_bytes: usize,
}

impl CallPlan {
    fn add(&mut self, peer: PeerId, item: Item, sources: Vec<PeerId>) -> &mut PlannedCall {
        self.expected.entry(item).or_default().push(peer);
        let request = self.requests.entry(peer).or_default();
        request.items.push((item, sources));
        request
    }

    fn may_ask(&self, peer: PeerId, holder: &SnapshotHolder) -> bool {
        let is_full =
            self.requests.get(&peer).is_some_and(|request| request.items.len() >= SAVE_BATCH_PARTS_MAX);
        holder.pending.is_none() && holder.can_take() && !is_full
    }

    /// A member fetches about a bundle at a time, so that repair never takes much of its link.
    fn may_fetch(&self, peer: PeerId) -> bool {
        let is_light =
            |asked: &PlannedCall| asked.fetches < BUNDLE_PARTS_MAX && asked.fetch_bytes < BUNDLE_BYTES_MAX;
        self.requests.get(&peer).is_none_or(is_light)
    }
}

impl Planner {
    /// Each call must be answered with [`Planner::on_reply`]. `bytes_of` is the size of a part's checkpoint.
    pub fn plan_calls(
        &mut self,
        view: &View<'_>,
        bytes_of: impl Fn(PartId) -> usize,
        manifest_bytes: usize,
    ) -> Vec<DueCall> {
        let catalog = view.catalog();
        if catalog.snapshots.is_empty() && catalog.ended().next().is_none() && !view.may_have_lost_some() {
            return Vec::new();
        }
        let mut plan = CallPlan::default();
        for (&peer, holder) in &self.members {
            holder
                .pending
                .iter()
                .flatten()
                .for_each(|&item| plan.expected.entry(item).or_default().push(peer));
        }
        self.review_squeeze(view);
        self.take(view, &mut plan);
        if view.knows_members() {
            self.repair(view, &mut plan, bytes_of);
        }
        let is_due = |holder: &SnapshotHolder| {
            let every = if holder.holdings.is_some() { AUDIT_EVERY } else { SAVE_RETRY };
            holder.answered.is_none_or(|answered| view.time_as_leader >= answered + every)
        };
        let has_rested = |answered| view.time_as_leader >= answered + SURPLUS_OFFERED_EVERY;
        let due = self
            .members
            .iter()
            .filter(|(_, one)| one.pending.is_none() && one.answered.is_some_and(has_rested));
        let mut surplus = self.plan_surplus(view, due.map(|(&peer, _)| peer));
        let (mut wanted, mut manifests) =
            (self.wanted_manifests(view), self.manifests_to_send(view, manifest_bytes));
        let call = |(&peer, holder): (&PeerId, &mut SnapshotHolder)| {
            let keep = Keep {
                items: plan.requests.remove(&peer).unwrap_or_default().items,
                manifests: manifests.remove(&peer).unwrap_or_default(),
                wanted: wanted.remove(&peer).unwrap_or_default(),
                surplus: surplus.remove(&peer).unwrap_or_default(),
                known: holder.holdings.as_ref().map(|&(_, hash)| hash),
                ..Keep::default()
            };
            let is_empty = keep.items.is_empty()
                && keep.manifests.is_empty()
                && keep.wanted.is_empty()
                && keep.surplus.is_empty();
            if holder.pending.is_some() || (is_empty && !is_due(holder)) {
                return None;
            }
            if is_due(holder) {
                holder.offered.clear();
            }
            holder.offered.extend(keep.manifests.iter().map(|sealed| sealed.manifest.key()));
            holder.wanted.clone_from(&keep.wanted);
            holder.dropping = keep.surplus.iter().map(|&(item, _)| item).collect();
            holder.pending = Some(keep.items.iter().map(|&(item, _)| item).collect());
            Some(DueCall { peer, life: holder.status.life, keep })
        };
        self.members.iter_mut().filter_map(call).collect()
    }

    /// Asks the holders of each part's last save to keep it. If they have just dropped it for a later
    /// one, they are asked for that.
    fn take(&mut self, view: &View<'_>, plan: &mut CallPlan) {
        let (records, catalog) = (&view.council_state.records, &view.council_state.catalog);
        let mut asked = std::mem::take(&mut self.asked);
        asked.retain(|&(id, part), &mut label| {
            let item = Item { id, part, label };
            view.lacks(&item) && (self.entry(view, item).is_some() || plan.expected.contains_key(&item))
        });
        self.asked = asked;
        let only_ordered = view.is_ordered_one_late();
        let taken = catalog.snapshots.iter().filter(|(_, entry)| view.is_taking(entry));
        for (&id, manifest) in taken.filter(|(_, manifest)| view.is_ordered(manifest) || !only_ordered) {
            for (&part, record) in records.iter().filter(|&(&part, _)| manifest.lacks(part)) {
                // Only the founder has an import, and its uplink is needed for the owners' fetches. The part is taken
                // once its first owner has saved it. One that is in a census may have a later save than the record's.
                let is_wanted = !self.asked.contains_key(&(id, part))
                    && !record.is_imported()
                    && !record.in_census
                    && !self.awaits_rollback(view, part, record);
                let Some(saved) = record.saved.as_ref().filter(|_| is_wanted) else { continue };
                let item = Item { id, part, label: saved.label };
                let is_free =
                    |peer: &PeerId| self.members.get(peer).is_some_and(|one| plan.may_ask(*peer, one));
                let mut holders: Vec<_> = saved.holders.iter().copied().filter(is_free).collect();
                let mut sources = Vec::new();
                // Its holders may have room for saves and none for snapshots, or may all be leaving the council.
                let could_keep = |peer: &PeerId| {
                    view.may_witness(*peer) && self.members.get(peer).is_some_and(SnapshotHolder::can_take)
                };
                if !saved.holders.iter().any(could_keep) {
                    let me = Vec::from_iter(Some(view.me).filter(|&me| !view.may_witness(me)));
                    sources.extend(saved.holders.iter().filter(|peer| self.members.contains_key(peer)));
                    holders.extend(self.choose(view, plan, &item, &me).filter(|_| !sources.is_empty()));
                }
                if !holders.iter().any(|&peer| view.may_witness(peer)) {
                    continue;
                }
                for peer in holders.into_iter().take(COPIES_MIN) {
                    plan.add(peer, item, sources.clone()).fetches += sources.len().min(1);
                    self.asked.insert((id, part), saved.label);
                }
            }
        }
    }

    /// Copies go from holder to holder, the scarcest first. Only the first three are made as fast as links allow.
    fn repair(&mut self, view: &View<'_>, plan: &mut CallPlan, bytes_of: impl Fn(PartId) -> usize) {
        let is_room_needed = view.is_ordered_one_late();
        let manifests = view.catalog().entries();
        let manifests = manifests.filter(|one| !is_room_needed || view.is_ordered(one) || view.is_full(one));
        let items = manifests.flat_map(|manifest| manifest.items());
        let mut short: Vec<(usize, Item)> = items.map(|item| (self.staying_copies(&item), item)).collect();
        short.retain(|(copies, item)| {
            (*copies < self.copies_wanted() || self.is_to_move(view, item)) && self.holders.contains_key(item)
        });
        short.sort_unstable();
        short.dedup();
        let (now, trickle_bytes_per_s) =
            (view.time_as_leader, scaled(TRICKLE_BYTES_PER_S) * self.members.len() as f64);
        self.trickled_until = self.trickled_until.max(now.saturating_sub(TRICKLE_SAVED_UP));
        // A swarm that isn't learning has nothing better to do with its links.
        let is_training = self.members.values().any(|member| member.status.has_unsaved);
        for (copies, item) in short {
            let mut sources: Vec<PeerId> = self.holders_of(&item).collect();
            let mut taken = sources.clone();
            taken.extend(plan.expected.get(&item).into_iter().flatten());
            let expected = copies + taken.len() - sources.len();
            if copies >= self.copies_wanted() {
                taken.extend(view.save_holders(item.part));
            }
            for made in expected..self.copies_wanted().max(copies + 1) {
                let is_further = made >= COPIES_MIN && is_training;
                if is_further && self.trickled_until > now {
                    break;
                }
                let Some(peer) = self.choose(view, plan, &item, &taken) else { break };
                if is_further {
                    self.trickled_until +=
                        Duration::from_secs_f64(bytes_of(item.part) as f64 / trickle_bytes_per_s);
                }
                taken.push(peer);
                // So that the holders take turns to send.
                let first = (item.part.0 as usize + taken.len()) % sources.len();
                sources.rotate_left(first);
                let request = plan.add(peer, item, sources.clone());
                request.fetches += 1;
                request.fetch_bytes += bytes_of(item.part);
            }
        }
    }

    /// For the first three copies it prefers a member that has the checkpoint as a save. Otherwise it prefers one that doesn't
    /// hold the part's last save, then one at a new address, and then whoever holds least.
    fn choose(&self, view: &View<'_>, plan: &CallPlan, item: &Item, taken: &[PeerId]) -> Option<PeerId> {
        let saved = view.council_state.records.get(&item.part)?.saved.as_ref();
        let sites: Vec<u16> =
            taken.iter().filter_map(|peer| Some(self.members.get(peer)?.status.site)).collect();
        let is_able = |&(&peer, holder): &(&PeerId, &SnapshotHolder)| {
            holder.can_take()
                && holder.is_past_backoff(view.time_as_leader)
                && holder.holdings.is_some()
                && self.is_reliable(peer)
                && !taken.contains(&peer)
        };
        let unsuitability = |peer: &PeerId| {
            let held = saved.filter(|saved| saved.holders.contains(peer));
            let is_at_hand = taken.len() < COPIES_MIN && held.is_some_and(|saved| saved.label == item.label);
            (!is_at_hand, held.is_some())
        };
        let cost = |&(peer, holder): &(&PeerId, &SnapshotHolder)| {
            let asked = plan.requests.get(peer).map_or(0, |request| request.items.len());
            (unsuitability(peer), sites.contains(&holder.status.site), holder.items().len() + asked)
        };
        let able = || self.members.iter().filter(is_able);
        let free = able().filter(|&(&peer, holder)| plan.may_ask(peer, holder) && plan.may_fetch(peer));
        let (chosen, _) = free.min_by_key(cost)?;
        // With three copies there is time to wait for a better member that is busy.
        let may_wait =
            taken.len() >= COPIES_MIN && able().any(|(peer, _)| unsuitability(peer) < unsuitability(chosen));
        (!may_wait).then_some(*chosen)
    }
}
