//! What a council's leader does about snapshots. Nothing here does I/O, and none of it is replicated:
//! the next leader asks the members again what they hold.

mod challenges;
mod changes;
mod copying;
mod expiry;
mod inheriting;
mod listing;
mod rules;
mod sealing;
mod thinning;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Deref;
use std::time::Duration;

use hivemesh_ids::{PartId, PeerId};

pub use rules::Rules;

use crate::checkpoint::Label;
use crate::limits::{COPIES_MIN, LEADER_MISSED, MEMBER_AWAITED};
use crate::snapshots::{Change, Elsewhere, Item, ManifestId, SNAPSHOT_COPIES, Seal, Sealed, SnapshotId};
use crate::state_machine::CouncilState;
use crate::wire::{Holdings, Kept, Proposal};

/// By then every running member has missed the last leader, found this one and said what it holds.
const MEMBERS_KNOWN_AFTER: Duration = LEADER_MISSED.saturating_add(MEMBER_AWAITED);
/// By then a new generation's census has begun, and what the survivors hold has been inherited.
const SURVIVORS_KNOWN_AFTER: Duration = Duration::from_secs(35);
/// A member that failed to fetch is passed over for this long, so that another is tried.
const FETCHER_BACKOFF: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Planner {
    members: BTreeMap<PeerId, SnapshotHolder>,
    /// The same holdings, by item.
    holders: BTreeMap<Item, BTreeSet<PeerId>>,
    /// Saves that their holders have been asked to keep, and that the catalog doesn't have yet.
    asked: BTreeMap<(SnapshotId, PartId), Label>,
    /// For the catalog's manifests, as members have needed them.
    seals: BTreeMap<ManifestId, Seal>,
    /// Those that members have shown, and the catalog lacks.
    found: BTreeMap<ManifestId, Sealed>,
    /// It outlasts a member's restart.
    failures: BTreeMap<PeerId, challenges::Failures>,
    /// Snapshots make do with three copies, to leave room for the next.
    is_squeezed: bool,
    /// The time as leader until which the further copies that have been asked for use up their rate.
    trickled_until: Duration,
    /// Another council has taken an automatic snapshot, which needs this one's share.
    pub has_begun_elsewhere: bool,
}

/// What the leader's polls say of a running member.
#[derive(Clone, Copy)]
pub struct MemberStatus {
    pub life: u64,
    pub leaving: bool,
    pub site: u16,
    pub has_unsaved: bool,
    pub has_room_for_saves: bool,
}

/// The inputs of a plan.
pub struct View<'a> {
    pub rules: Rules<'a>,
    pub time_as_leader: Duration,
    pub me: PeerId,
    pub councils: u16,
    /// `None` in a run of one council, and until the others have answered.
    pub elsewhere: Option<&'a Elsewhere>,
}

impl<'a> Deref for View<'a> {
    type Target = Rules<'a>;

    fn deref(&self) -> &Rules<'a> {
        &self.rules
    }
}

impl View<'_> {
    /// Whether every member has had time to report. Until then, a copy that seems to be missing may only be unreported.
    fn knows_members(&self) -> bool {
        self.time_as_leader >= MEMBERS_KNOWN_AFTER
    }

    fn has_waited_for_survivors(&self) -> bool {
        self.time_as_leader >= SURVIVORS_KNOWN_AFTER
    }

    /// Whether its snapshot is being taken, and has yet to take the part.
    fn lacks(&self, item: &Item) -> bool {
        let entry = self.catalog().snapshots.get(&item.id);
        entry.is_some_and(|entry| self.is_taking(entry) && entry.lacks(item.part))
    }

    fn save_holders(&self, part: PartId) -> &[PeerId] {
        let saved = self.council_state.records.get(&part).and_then(|record| record.saved.as_ref());
        saved.map_or(&[], |saved| &saved.holders)
    }

    /// Whether another replica would take this member's word that it has a copy. The leader's own would be no second.
    fn may_witness(&self, peer: PeerId) -> bool {
        peer != self.me || self.council_state.authority.chain.signers().sole.contains(&peer)
    }

    /// Witnesses take turns, since one may say to a replica that it lacks what it told the leader it has.
    fn turn(&self, witnesses: usize) -> usize {
        // A hash, since the plans may come at a fixed interval.
        let hash = blake3::hash(&self.time_as_leader.as_millis().to_le_bytes());
        usize::from(hash.as_bytes()[0]) % witnesses.max(1)
    }
}

struct SnapshotHolder {
    status: MemberStatus,
    /// With their hash. `None` until this life has reported.
    holdings: Option<(Holdings, [u8; 16])>,
    has_room: bool,
    /// See [`Kept::excess`].
    excess: BTreeSet<Item>,
    /// While a call is under way: what it asks for.
    pending: Option<Vec<Item>>,
    /// The copies that this call lets it give up.
    dropping: Vec<Item>,
    /// The manifests that this call asks for, and those for which it has answered before.
    wanted: Vec<ManifestId>,
    shown: BTreeSet<ManifestId>,
    /// Those that it has been sent since its last audit.
    offered: BTreeSet<ManifestId>,
    /// When a call last ended, and when one last ended without all that it asked for.
    answered: Option<Duration>,
    failed: Option<Duration>,
}

impl SnapshotHolder {
    fn items(&self) -> &[Item] {
        self.holdings.as_ref().map_or(&[], |(holdings, _)| &holdings.items)
    }

    fn manifests(&self) -> impl Iterator<Item = ManifestId> {
        self.holdings.iter().flat_map(|(holdings, _)| &holdings.manifests).copied()
    }

    fn keeps(&self, key: ManifestId) -> bool {
        self.holdings.as_ref().is_some_and(|(holdings, _)| holdings.manifests.contains(&key))
    }

    fn can_take(&self) -> bool {
        self.has_room && !self.status.leaving
    }

    fn is_past_backoff(&self, now: Duration) -> bool {
        self.failed.is_none_or(|failed| now >= failed + FETCHER_BACKOFF)
    }
}

impl Planner {
    /// Takes the running members, and forgets what any other held. Call it before planning.
    pub fn observe(&mut self, running: &BTreeMap<PeerId, MemberStatus>) {
        let has_ended = |(peer, holder): &(&PeerId, &SnapshotHolder)| {
            running.get(peer).is_none_or(|status| status.life != holder.status.life)
        };
        for peer in self.members.iter().filter(has_ended).map(|(&peer, _)| peer).collect::<Vec<_>>() {
            self.replace_holdings(peer, Holdings::default());
            self.members.remove(&peer);
        }
        for (&peer, &status) in running {
            let unknown = SnapshotHolder {
                status,
                holdings: None,
                has_room: true,
                excess: BTreeSet::new(),
                pending: None,
                dropping: Vec::new(),
                wanted: Vec::new(),
                shown: BTreeSet::new(),
                offered: BTreeSet::new(),
                answered: None,
                failed: None,
            };
            self.members.entry(peer).or_insert(unknown).status = status;
        }
    }

    /// Takes the result of a call that [`Planner::plan_calls`] asked for. The seals in it must have been checked.
    pub fn on_reply(&mut self, peer: PeerId, life: u64, reply: Option<Kept>, now: Duration) {
        let Some(holder) = self.members.get_mut(&peer).filter(|holder| holder.status.life == life) else {
            return;
        };
        let asked = holder.pending.take().unwrap_or_default();
        holder.answered = Some(now);
        holder.dropping.clear();
        holder.shown.extend(std::mem::take(&mut holder.wanted));
        if reply.is_none() {
            (holder.shown, holder.offered) = Default::default();
        }
        if let Some(Kept { has_room, excess, holdings, manifests }) = reply {
            self.found.extend(manifests.into_iter().map(|sealed| (sealed.manifest.key(), sealed)));
            (holder.has_room, holder.excess) = (has_room, excess.into_iter().collect());
            if let Some(holdings) = holdings {
                self.forgive_reported(peer, &holdings.items.iter().collect());
                self.replace_holdings(peer, holdings);
            }
        }
        if !asked.iter().all(|item| self.holders_of(item).any(|holder| holder == peer)) {
            self.members.entry(peer).and_modify(|holder| holder.failed = Some(now));
        }
    }

    /// Members that want to leave, and are known to hold nothing that is not on three others, or on all that have room.
    pub fn dispensable(&self, council_state: &CouncilState) -> BTreeSet<PeerId> {
        let able = self.members.values().filter(|holder| holder.can_take()).count();
        let is_short = |item: &Item| {
            council_state.catalog.lists(item) && self.staying_copies(item) < COPIES_MIN.min(able)
        };
        let leaving =
            self.members.iter().filter(|(_, holder)| holder.status.leaving && holder.holdings.is_some());
        leaving.filter(|(_, holder)| !holder.items().iter().any(is_short)).map(|(&peer, _)| peer).collect()
    }

    /// The proposal to enter the item, if it has a holder that another replica would believe.
    fn entry(&self, view: &View<'_>, item: Item) -> Option<Proposal> {
        let witnesses: Vec<_> = self.holders_of(&item).filter(|&peer| view.may_witness(peer)).collect();
        let &witness = witnesses.get(view.turn(witnesses.len()))?;
        Some(Proposal { change: Change::Enter(item), witness: Some(witness), seal: None })
    }

    fn holders_of(&self, item: &Item) -> impl Iterator<Item = PeerId> {
        self.holders.get(item).into_iter().flatten().copied()
    }

    /// As many as a reader or an owner is told of.
    fn likeliest_holders(&self, item: &Item) -> Vec<PeerId> {
        let mut holders: Vec<_> = self.holders_of(item).collect();
        holders.sort_by_key(|&peer| !self.counts(peer, item));
        holders.truncate(SNAPSHOT_COPIES);
        holders
    }

    /// The holders that are not leaving, and have failed no challenge.
    pub fn stayers(&self, item: &Item) -> impl Iterator<Item = PeerId> {
        let stays = |peer: &PeerId| self.members.get(peer).is_some_and(|holder| !holder.status.leaving);
        self.holders_of(item).filter(move |peer| stays(peer) && self.counts(*peer, item))
    }

    /// Not counting those that their holders want to be rid of.
    fn staying_copies(&self, item: &Item) -> usize {
        let has_room = |peer: &PeerId| self.members.get(peer).is_some_and(|one| !one.excess.contains(item));
        self.stayers(item).filter(has_room).count()
    }

    fn replace_holdings(&mut self, peer: PeerId, holdings: Holdings) {
        let Some(holder) = self.members.get_mut(&peer) else { return };
        for item in holder.items() {
            if self.holders.get_mut(item).is_some_and(|peers| peers.remove(&peer) && peers.is_empty()) {
                self.holders.remove(item);
            }
        }
        for &item in &holdings.items {
            self.holders.entry(item).or_default().insert(peer);
        }
        holder.shown.retain(|key| holdings.manifests.contains(key));
        let hash = holdings.hash();
        holder.holdings = Some((holdings, hash));
    }
}
