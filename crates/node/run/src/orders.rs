//! The organiser's standing orders.
//!
//! An [`OrderSet`] is a last-writer-wins map, which keeps the newest order on each subject. Sets merge in any
//! sequence to the same result, so orders can spread by gossip, and the organiser needn't know the earlier ones to
//! give another.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use hivemesh_corpus::{Digest, Mix, MixChange, SOURCES_MAX};
use hivemesh_custody::{Generations, Manifests, Rollback, SnapshotId, SnapshotOrders};
use hivemesh_ids::PeerId;
use hivemesh_net::{AccessPolicy, Identity, Signature, verify};
use serde::{Deserialize, Serialize};

use crate::schedule::Finish;
use crate::{MixHistory, MixNote, Notice, RATE_SCALE_MAX, RunFile, Schedule};

/// Each ban is an order, and so is each batch of invites once the key has been replaced. This is room for 4,000 who
/// were invited one at a time, and as many bans. At about 105 bytes each, a full set crosses a slow link in a second.
pub const ORDERS_MAX: usize = 8192;

const DOMAIN: &str = "hivemesh order";

/// A stamp has a time in milliseconds in these low bits, and the number of the key that signed it above them. So a
/// new key's orders outrank whatever a stolen key has ordered.
const TIME_BITS: u32 = 48;

/// The stamp of the orders that a new key begins with. Any that is given later has a higher one.
const WITH_THE_KEY: u64 = 0;

/// A run has a manifest for each addition. This leaves room for as many again that were lost before they went out.
const EARLIER_MANIFESTS_MAX: usize = 2 * SOURCES_MAX;

/// One a day for nearly three years.
const EXTENSIONS_MAX: usize = 1024;

/// So many of the last changes to the mix are kept apart, so that one which was missed can still take its place among them.
const MIX_CHANGES_KEPT: usize = 32;
const MIX_CHANGES_MAX: usize = 3 * MIX_CHANGES_KEPT;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Order {
    /// Stops or restarts every trainer. Hosts go on keeping their parts.
    Pause(bool),
    /// Multiplies every part's learning rate.
    ScaleRate(f32),
    /// Shuts out a member, or all the members of an issuer.
    Ban(PeerId),
    /// Has a snapshot taken.
    Snapshot(SnapshotId),
    /// A `RollbackTo` as earlier releases gave it, with a bare id.
    Rollback { snapshot: SnapshotId, rate_scale: f32, partial: bool },
    /// Names a manifest that has the sources of the one before it, and more.
    AddData(Digest),
    /// The run's whole length in tokens, as earlier releases extended it.
    Extend(u64),
    /// Ends the gathering, though there may not be room for every part yet.
    Start,
    /// Two orders have this form, and the signed stamp tells them apart. With a stamp of zero, it keeps good the invites
    /// of an issuer that a replaced key certified, or all of a replaced key's. With any other, it only undoes a ban.
    Admit(PeerId),
    /// Only the run file's recovery key can give this order.
    ReplaceKey(Replacement),
    /// Names a manifest that an `AddData` adds or adds to. All stand, and a node keeps to the latest that has reached it.
    KeepData(Digest),
    /// A `Snapshot` as 1.0.0-rc.2 gave it. The numbers mean nothing now, but its signature covers them.
    SnapshotAfter(SnapshotId, [u32; 32]),
    /// Sets how often each source is trained on, whatever was ordered before.
    Mix(Mix),
    /// A `RollbackFor` as earlier releases gave it, to whichever generation heard it.
    RollbackTo {
        snapshot: SnapshotId,
        /// With the id, they make the snapshot's name.
        manifests: Manifests,
        rate_scale: f32,
        /// Whether parts that the snapshot lacks go on as they are.
        partial: bool,
    },
    /// Keeps the mix that a snapshot was taken under, for a rollback.
    NoteMix(MixNote),
    /// Ends the run sooner than planned.
    Finish(Finish),
    /// Shown to every volunteer until the next. An empty one shows nothing.
    Message(Notice),
    /// Says where the first rollback with a number above `after` goes back to: a snapshot, and the last rollback before
    /// that was taken, if the snapshot names it. All are kept, since the model's ancestry is read from them.
    NoteOrigin { after: u64, snapshot: SnapshotId, side: Option<u64> },
    /// Adds to the run's length. All that follow the last `Extend` or `Finish` add up, so none need know of the others.
    ExtendBy(u64),
    /// All that follow the last `Mix` apply in turn, so none need know of the others.
    ChangeMix(MixChange),
    /// Says which of the chains that could be signed for a council is its own. No new key takes it over.
    Anchor { council: u16, generation: u32, anchor: [u8; 16] },
    /// Takes every part back to a snapshot, and the rate with them, so that no node can hear of one without the other.
    RollbackFor {
        snapshot: SnapshotId,
        manifests: Manifests,
        rate_scale: f32,
        partial: bool,
        /// A council that has gone its own way in another generation passes the order over.
        generations: Generations,
    },
}

/// A new key for the organiser. What earlier keys ordered stands only if this one has signed it again.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Replacement {
    /// The first key's is 0, and the highest stands.
    pub number: u8,
    pub key: PeerId,
    /// The last generation of councils that earlier keys may have founded.
    pub generation: u32,
    /// It takes effect only together with this many of the new key's orders. Alone, it would void every invite.
    pub orders: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Key(u8),
    Pause,
    Rate,
    Snapshot,
    Rollback,
    Data,
    Length,
    Start,
    Peer(PeerId),
    Invites(PeerId),
    EarlierData(Digest),
    Mix,
    MixNote(u8),
    Message,
    Origin(u64),
    Extension(u64),
    MixChange(u64),
    Council(u16),
}

impl Order {
    pub fn is_rollback(&self) -> bool {
        self.subject(0) == Subject::Rollback
    }

    fn subject(&self, stamp: u64) -> Subject {
        match *self {
            Self::Pause(_) => Subject::Pause,
            Self::ScaleRate(_) => Subject::Rate,
            Self::Admit(issuer) if stamp == WITH_THE_KEY => Subject::Invites(issuer),
            Self::Ban(peer) | Self::Admit(peer) => Subject::Peer(peer),
            Self::ReplaceKey(replacement) => Subject::Key(replacement.number),
            Self::Snapshot(_) | Self::SnapshotAfter(..) => Subject::Snapshot,
            Self::Rollback { .. } | Self::RollbackTo { .. } | Self::RollbackFor { .. } => Subject::Rollback,
            Self::AddData(_) => Subject::Data,
            Self::KeepData(manifest) => Subject::EarlierData(manifest),
            Self::Extend(_) | Self::Finish(_) => Subject::Length,
            Self::ExtendBy(_) => Subject::Extension(stamp),
            Self::Anchor { council, .. } => Subject::Council(council),
            Self::Message(_) => Subject::Message,
            Self::Start => Subject::Start,
            Self::Mix(_) => Subject::Mix,
            Self::ChangeMix(_) => Subject::MixChange(stamp),
            Self::NoteMix(note) => Subject::MixNote(note.slot),
            Self::NoteOrigin { after, .. } => Subject::Origin(after),
        }
    }
}

/// What a new key takes over, beside the orders that are about the run as a whole.
#[derive(Clone, Debug, Default)]
pub struct Carry {
    /// Those whose invites stay good. With `None` all do, even those that the old key signs later.
    pub issuers: Option<Vec<PeerId>>,
    pub lift_bans: bool,
    /// The corpus to go on with and its number of sources, if not the one that was last ordered.
    pub manifest: Option<(Digest, usize)>,
    /// Earlier manifests that no node may fall back on.
    pub void_manifests: Vec<Digest>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedOrder {
    order: Order,
    stamp: u64,
    signature: Signature,
}

fn message(order: Order, stamp: u64) -> Vec<u8> {
    postcard::to_stdvec(&(stamp, order)).expect("an order is plain data")
}

impl SignedOrder {
    pub(crate) fn sign(organiser: &Identity, order: Order, stamp: u64) -> Self {
        Self { order, stamp, signature: organiser.sign(DOMAIN, &message(order, stamp)) }
    }

    pub fn order(&self) -> Order {
        self.order
    }

    pub fn stamp(&self) -> u64 {
        self.stamp
    }

    /// By the organiser's calendar.
    fn unix_s(&self) -> u64 {
        self.stamp % (1 << TIME_BITS) / 1000
    }

    fn is_from(&self, key: PeerId) -> bool {
        verify(key, DOMAIN, &message(self.order, self.stamp), &self.signature)
    }

    fn replacement(&self) -> Option<Replacement> {
        if let Order::ReplaceKey(replacement) = self.order { Some(replacement) } else { None }
    }

    /// The bytes settle a tie, so that two orders with one stamp can't split the swarm.
    fn rank(&self) -> (u64, Vec<u8>) {
        (self.stamp, message(self.order, self.stamp))
    }
}

#[derive(Clone, Debug)]
pub struct OrderSet {
    first_key: PeerId,
    recovery_key: Option<PeerId>,
    invite_only: bool,
    founder: Option<PeerId>,
    newest: BTreeMap<Subject, SignedOrder>,
}

impl OrderSet {
    pub fn new(organiser: PeerId) -> Self {
        Self {
            first_key: organiser,
            recovery_key: None,
            invite_only: false,
            founder: None,
            newest: BTreeMap::new(),
        }
    }

    /// Until this is called, the set knows of no recovery key and admits everyone who isn't banned.
    pub fn set_run(&mut self, run: &RunFile) {
        (self.recovery_key, self.invite_only) = (run.recovery_key(), run.invite_only);
        self.founder = run.founder.as_ref().and_then(|id| id.parse().ok());
    }

    /// Adds the orders that are new, and returns them. It stops at a forgery, so a liar costs one signature check.
    pub fn merge(&mut self, orders: impl IntoIterator<Item = SignedOrder>) -> Vec<Order> {
        let (replacements, orders): (Vec<_>, Vec<_>) =
            orders.into_iter().partition(|signed| signed.replacement().is_some());
        let before = self.replacement();
        let mut renewed = Self { newest: self.keys().map(|(&at, key)| (at, key.clone())).collect(), ..*self };
        let mut news = renewed.merge_each(replacements);
        let Some(replacement) = renewed.replacement().filter(|&now| Some(now) != before) else {
            self.newest.append(&mut renewed.newest);
            news.extend(self.merge_each(orders));
            return news;
        };
        news.extend(renewed.merge_each(orders));
        if renewed.newest.len() - renewed.keys().count() < replacement.orders.into() {
            return Vec::new();
        }
        *self = renewed;
        news
    }

    fn merge_each(&mut self, orders: Vec<SignedOrder>) -> Vec<Order> {
        let (mut news, (number, key)) = (Vec::new(), self.key());
        for signed in orders {
            let subject = signed.order.subject(signed.stamp);
            let wanted = match self.newest.get(&subject) {
                Some(known) => known.rank() < signed.rank(),
                // No number of bans may keep out another kind of order.
                None => match subject {
                    Subject::Peer(_) | Subject::Invites(_) => self.newest.len() < ORDERS_MAX,
                    Subject::EarlierData(_) => self.newest.len() < ORDERS_MAX + EARLIER_MANIFESTS_MAX,
                    Subject::Extension(_) => self.extensions().count() < EXTENSIONS_MAX,
                    Subject::MixChange(stamp) => {
                        stamp > self.whole_mix().1 && self.mix_changes().len() < MIX_CHANGES_MAX
                    }
                    _ => true,
                },
            };
            if !wanted {
                continue;
            }
            let is_genuine = match subject {
                Subject::Key(_) => self.recovery_key.is_some_and(|key| signed.is_from(key)),
                _ => signed.stamp >> TIME_BITS <= number.into() && signed.is_from(key),
            };
            if !is_genuine {
                break;
            }
            news.push(signed.order);
            if subject == Subject::Mix {
                self.newest
                    .retain(|&at, _| !matches!(at, Subject::MixChange(stamp) if stamp <= signed.stamp));
            }
            self.newest.insert(subject, signed);
        }
        news
    }

    fn keys(&self) -> impl DoubleEndedIterator<Item = (&Subject, &SignedOrder)> {
        self.newest.range(..=Subject::Key(u8::MAX))
    }

    /// Oldest first.
    fn replacements(&self) -> impl DoubleEndedIterator<Item = Replacement> {
        self.keys().filter_map(|(_, signed)| signed.replacement())
    }

    fn replacement(&self) -> Option<Replacement> {
        self.replacements().next_back()
    }

    /// The number of the key that gives orders now, and that key.
    pub fn key(&self) -> (u8, PeerId) {
        self.replacement().map_or((0, self.first_key), |replacement| (replacement.number, replacement.key))
    }

    /// The last generation of councils that any replaced key may have founded.
    pub fn replaced_generation(&self) -> u32 {
        self.replacements().map(|replacement| replacement.generation).max().unwrap_or(0)
    }

    /// The standing orders with their stamps, for a new key to sign again. `None` if a set has no room for them all.
    pub fn carried_over(&self, carry: &Carry) -> Option<Vec<(Order, u64)>> {
        // Only a run of personal invites asks who issued them.
        let issuers = carry.issuers.clone().unwrap_or_else(|| vec![self.key().1]);
        let admissions =
            issuers.into_iter().filter(|_| self.invite_only).map(|id| (Order::Admit(id), WITH_THE_KEY));
        let (earlier, mixes) = (self.earlier_manifests(), self.mixes());
        let standing = self.newest.values().filter(|signed| match signed.order {
            Order::ReplaceKey(_) | Order::ChangeMix(_) | Order::Anchor { .. } => false,
            Order::KeepData(manifest) => {
                earlier.contains(&manifest) && !carry.void_manifests.contains(&manifest)
            }
            Order::Admit(_) => signed.stamp == WITH_THE_KEY && carry.issuers.is_none(),
            Order::Ban(_) => !carry.lift_bans,
            _ => true,
        });
        let adapted = |order| carry.manifest.map_or(order, |(_, sources)| mixes.within(sources, order));
        let text = carry.manifest.map(|(manifest, _)| (Order::AddData(manifest), WITH_THE_KEY));
        // Of two on one subject, the later here stands.
        let standing = standing.map(|signed| (signed.order, signed.stamp)).chain(self.mix_but_for_last(0));
        let orders = admissions.chain(standing.map(|(order, stamp)| (adapted(order), stamp))).chain(text);
        let orders: BTreeMap<_, _> =
            orders.map(|(order, stamp)| (order.subject(stamp), (order, stamp))).collect();
        (orders.len() + self.keys().count() < ORDERS_MAX).then(|| orders.into_values().collect())
    }

    /// The present key's orders whose stamps are `stamp` or higher.
    pub fn given_since(&self, stamp: u64) -> Vec<(Order, u64)> {
        let later =
            self.newest.values().filter(|signed| signed.stamp >= stamp && signed.replacement().is_none());
        later.map(|signed| (signed.order, signed.stamp)).collect()
    }

    /// Whether this set has the order, and nothing that overrides it.
    pub fn upholds(&self, signed: &SignedOrder) -> bool {
        let is_later = |subject| self.newest.get(&subject).is_some_and(|other| other.stamp > signed.stamp);
        let is_overridden = match signed.order {
            Order::ScaleRate(_) => is_later(Subject::Rollback),
            order if order.is_rollback() => is_later(Subject::Rate),
            Order::ReplaceKey(replacement) => self.replacement() != Some(replacement),
            _ => false,
        };
        let known = self.newest.get(&signed.order.subject(signed.stamp));
        !is_overridden && known.is_some_and(|known| known.rank() == signed.rank())
    }

    pub fn membership(&self) -> AccessPolicy {
        let ban = |signed: &SignedOrder| match signed.order {
            Order::Ban(id) => Some((id, postcard::to_stdvec(signed).ok()?.into())),
            _ => None,
        };
        let anchor = |signed: &SignedOrder| match signed.order {
            Order::Anchor { council, generation, anchor } => Some((council, (generation, anchor))),
            _ => None,
        };
        let admitted: BTreeSet<_> = self
            .newest
            .keys()
            .filter_map(|&at| if let Subject::Invites(id) = at { Some(id) } else { None })
            .collect();
        let keys = [self.first_key].into_iter().chain(self.replacements().map(|one| one.key));
        let inviting = keys.filter(|key| *key == self.key().1 || admitted.contains(key));
        AccessPolicy {
            invite_only: self.invite_only,
            // The recovery key must be able to get in when the organiser's is lost.
            organiser_keys: inviting.chain(self.recovery_key).collect(),
            replacements: self.replacements().map(|one| (one.generation, one.key)).collect(),
            admitted,
            founder: self.founder,
            anchors: self.newest.values().filter_map(anchor).collect(),
            banned: self.newest.values().filter_map(ban).collect(),
        }
    }

    pub fn signed(&self) -> Vec<SignedOrder> {
        self.newest.values().cloned().collect()
    }

    /// Equal for equal sets.
    pub fn digest(&self) -> [u8; 16] {
        let mut hasher = blake3::Hasher::new();
        for signed in self.newest.values() {
            hasher.update(&message(signed.order, signed.stamp));
        }
        let mut digest = [0; 16];
        hasher.finalize_xof().fill(&mut digest);
        digest
    }

    /// A stamp that beats every order here, even if the organiser's calendar has gone back.
    pub fn next_stamp(&self, unix_ms: u64) -> u64 {
        let now = (u64::from(self.key().0) << TIME_BITS) + unix_ms % (1 << TIME_BITS);
        self.newest
            .values()
            .map(|signed| signed.stamp.saturating_add(1))
            .fold(now.max(WITH_THE_KEY + 1), u64::max)
    }

    pub fn paused(&self) -> bool {
        self.newest.get(&Subject::Pause).is_some_and(|signed| signed.order == Order::Pause(true))
    }

    /// The stamp of the last order after which the held-out loss may rightly be higher, or by which the organiser has
    /// accepted it as it was. Only losses since then can stop the run.
    pub fn baseline(&self) -> u64 {
        let subjects = [Subject::Pause, Subject::Rollback, Subject::Data];
        let stamps = subjects.iter().filter_map(|subject| Some(self.newest.get(subject)?.stamp));
        stamps.fold(self.mix_stamp(), u64::max)
    }

    pub fn starts(&self) -> bool {
        self.newest.contains_key(&Subject::Start)
    }

    pub fn rate_scale(&self) -> f32 {
        let orders = [Subject::Rate, Subject::Rollback].map(|subject| self.newest.get(&subject));
        match orders.into_iter().flatten().max_by_key(|signed| signed.stamp).map(SignedOrder::order) {
            Some(
                Order::ScaleRate(scale)
                | Order::Rollback { rate_scale: scale, .. }
                | Order::RollbackTo { rate_scale: scale, .. }
                | Order::RollbackFor { rate_scale: scale, .. },
            ) if (0.0..=RATE_SCALE_MAX).contains(&scale) => scale,
            _ => 1.0,
        }
    }

    /// When the last rollback was ordered, by the organiser's calendar.
    pub fn rolled_back_unix_s(&self) -> Option<u64> {
        Some(self.newest.get(&Subject::Rollback)?.unix_s())
    }

    /// Each `NoteOrigin`, oldest first.
    pub fn origins(&self) -> impl Iterator<Item = Order> {
        self.newest.range(Subject::Origin(0)..=Subject::Origin(u64::MAX)).map(|(_, signed)| signed.order)
    }

    pub fn signed_rollback(&self) -> Option<&SignedOrder> {
        self.newest.get(&Subject::Rollback)
    }

    /// A rollback's number is its order's stamp.
    pub fn snapshot_orders(&self) -> SnapshotOrders {
        let mut orders = SnapshotOrders {
            rate_scale: self.rate_scale(),
            mix_stamp: self.mix_stamp(),
            ..SnapshotOrders::default()
        };
        for signed in
            [Subject::Snapshot, Subject::Rollback].iter().filter_map(|subject| self.newest.get(subject))
        {
            let (snapshot, manifests, partial, generations) = match signed.order {
                Order::Snapshot(id) | Order::SnapshotAfter(id, _) => {
                    orders.snapshot = Some(id);
                    continue;
                }
                Order::Rollback { snapshot, partial, .. } => (snapshot, None, partial, None),
                Order::RollbackTo { snapshot, manifests, partial, .. } => {
                    (snapshot, Some(manifests), partial, None)
                }
                Order::RollbackFor { snapshot, manifests, partial, generations, .. } => {
                    (snapshot, Some(manifests), partial, Some(generations))
                }
                _ => continue,
            };
            orders.rollback =
                Some(Rollback { number: signed.stamp, snapshot, manifests, partial, generations });
        }
        orders
    }

    /// The corpus's manifest, if it is no longer the run file's.
    pub fn manifest(&self) -> Option<Digest> {
        match self.newest.get(&Subject::Data)?.order {
            Order::AddData(manifest) => Some(manifest),
            _ => None,
        }
    }

    /// When text was last added, by the organiser's calendar.
    pub fn added_data_unix_s(&self) -> Option<u64> {
        Some(self.newest.get(&Subject::Data)?.unix_s())
    }

    /// The organiser's message, and when it was signed.
    pub fn message(&self) -> Option<(String, u64)> {
        let signed = self.newest.get(&Subject::Message)?;
        let Order::Message(notice) = signed.order else { return None };
        Some((notice.text(), signed.unix_s())).filter(|(text, _)| !text.is_empty())
    }

    pub fn mix(&self) -> Mix {
        self.whole_mix().0.changed(&self.mix_changes())
    }

    /// Every change that the mix has had, unless a whole mix has replaced some, as a rollback's does.
    pub fn all_mix_changes(&self) -> Option<Vec<MixChange>> {
        (!self.newest.contains_key(&Subject::Mix)).then(|| self.mix_changes())
    }

    /// The last `Mix`, and its stamp.
    fn whole_mix(&self) -> (Mix, u64) {
        match self.newest.get(&Subject::Mix) {
            Some(&SignedOrder { order: Order::Mix(mix), stamp, .. }) => (mix, stamp),
            _ => (Mix::default(), 0),
        }
    }

    fn signed_mix_changes(&self) -> impl DoubleEndedIterator<Item = &SignedOrder> {
        self.newest.range(Subject::MixChange(0)..=Subject::MixChange(u64::MAX)).map(|(_, signed)| signed)
    }

    /// Oldest first.
    pub fn mix_changes(&self) -> Vec<MixChange> {
        let change = |signed: &SignedOrder| match signed.order {
            Order::ChangeMix(change) => Some(change),
            _ => None,
        };
        self.signed_mix_changes().filter_map(change).collect()
    }

    /// One order, with its stamp, that stands for all the changes but the last `kept`.
    fn mix_but_for_last(&self, kept: usize) -> Option<(Order, u64)> {
        let (changes, stamp) = (self.mix_changes(), self.signed_mix_changes().nth_back(kept)?.stamp);
        Some((Order::Mix(self.whole_mix().0.changed(&changes[..changes.len() - kept])), stamp))
    }

    /// The order, with its stamp, that makes room for more changes to the mix.
    pub fn oldest_mix_changes_as_one(&self) -> Option<(Order, u64)> {
        self.mix_but_for_last(MIX_CHANGES_KEPT)
    }

    fn mix_stamp(&self) -> u64 {
        self.signed_mix_changes().next_back().map_or(self.whole_mix().1, SignedOrder::stamp)
    }

    pub fn mixes(&self) -> MixHistory {
        let orders = self.newest.range(Subject::MixNote(0)..=Subject::MixNote(u8::MAX));
        let notes = orders.filter_map(|(_, signed)| match signed.order {
            Order::NoteMix(note) => Some(note),
            _ => None,
        });
        MixHistory::new(self.mix(), self.mix_stamp(), notes)
    }

    /// The manifests to fall back on while the newest can't be had, the latest first.
    pub fn earlier_manifests(&self) -> Vec<Digest> {
        let kept = self.newest.values().filter_map(|signed| match signed.order {
            Order::KeepData(manifest) => Some((Reverse(signed.stamp), manifest)),
            _ => None,
        });
        BTreeSet::from_iter(kept)
            .into_iter()
            .take(EARLIER_MANIFESTS_MAX)
            .map(|(_, manifest)| manifest)
            .collect()
    }

    /// The run file's schedule, at the length that the organiser last ordered.
    pub fn schedule(&self, planned: Schedule) -> Schedule {
        let length = self.newest.get(&Subject::Length);
        let ordered = match length.map(SignedOrder::order) {
            Some(Order::Extend(tokens)) => Schedule { tokens: Some(tokens), ..planned },
            Some(Order::Finish(finish)) => planned.with_finish(finish),
            _ => planned,
        };
        self.extensions().fold(ordered, |schedule, signed| match signed.order {
            Order::ExtendBy(more) if Some(signed.stamp) > length.map(SignedOrder::stamp) => {
                Schedule { tokens: schedule.tokens.map(|tokens| tokens.saturating_add(more)), ..planned }
            }
            _ => schedule,
        })
    }

    fn extensions(&self) -> impl Iterator<Item = &SignedOrder> {
        self.newest.range(Subject::Extension(0)..=Subject::Extension(u64::MAX)).map(|(_, signed)| signed)
    }

    pub fn bans(&self, peer: PeerId) -> bool {
        self.newest.get(&Subject::Peer(peer)).is_some_and(|signed| signed.order == Order::Ban(peer))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Organiser;

    fn organiser() -> Organiser {
        Organiser::from_seed([1; 32])
    }

    fn orders() -> Vec<SignedOrder> {
        let given = [
            (Order::Pause(true), 1),
            (Order::Ban(PeerId([5; 32])), 2),
            (Order::Pause(false), 3),
            (Order::ScaleRate(0.5), 4),
            (Order::ScaleRate(0.25), 4),
        ];
        given.map(|(order, stamp)| organiser().order(order, stamp)).into()
    }

    #[test]
    fn forged_and_replayed_orders_change_nothing() {
        let mut set = OrderSet::new(organiser().id());
        set.merge(orders());
        let by_a_member = Organiser::from_seed([2; 32]).order(Order::Pause(true), 9);
        let restamped = SignedOrder { stamp: 9, ..orders()[0].clone() };
        for signed in [by_a_member, restamped, orders()[0].clone()] {
            assert_eq!(set.merge([signed]), []);
        }
        assert!(!set.paused());
        assert_eq!(set.next_stamp(0), 5);
    }

    #[test]
    fn the_rate_is_that_of_the_last_rollback_or_of_a_later_order() {
        let rollback = Order::Rollback { snapshot: SnapshotId(7), rate_scale: 0.5, partial: false };
        let mut set = OrderSet::new(organiser().id());
        let given = [(rollback, 2), (Order::ScaleRate(10.0), 1), (Order::ScaleRate(2.0), 3)];
        let rates = given.map(|(order, stamp)| {
            set.merge([organiser().order(order, stamp)]);
            set.rate_scale()
        });
        assert_eq!(rates, [0.5, 0.5, 2.0]);
    }

    /// A set that knows the recovery key, and the orders that replace the first key with a new one.
    fn replaced() -> (OrderSet, Organiser, Vec<SignedOrder>) {
        let [recovery, new] = [3, 4].map(|seed| Organiser::from_seed([seed; 32]));
        let mut set = OrderSet::new(organiser().id());
        let run = RunFile::new("test", hivemesh_model::ModelSpec::tiny());
        set.set_run(&RunFile { recovery_key: Some(recovery.id().to_string()), invite_only: true, ..run });
        set.merge(orders());
        let carried =
            set.carried_over(&Carry { issuers: Some(vec![PeerId([6; 32])]), ..Carry::default() }).unwrap();
        let replacement =
            Replacement { number: 1, key: new.id(), generation: 0, orders: carried.len() as u16 };
        let mut signed = vec![recovery.order(Order::ReplaceKey(replacement), 1)];
        signed.extend(carried.into_iter().map(|(order, stamp)| new.order(order, stamp)));
        (set, new, signed)
    }

    #[test]
    fn a_replaced_key_orders_nothing_whatever_its_thief_does_first_or_last() {
        let (untouched, new, replacement) = replaced();
        let thief = Replacement { number: 9, key: PeerId([9; 32]), generation: 0, orders: 0 };
        let thefts = [
            organiser().order(Order::Pause(true), (1 << TIME_BITS) - 1),
            organiser().order(Order::ScaleRate(9.0), u64::MAX),
            organiser().order(Order::ReplaceKey(thief), 9),
        ];
        let (mut first, mut last) = (untouched.clone(), untouched);
        last.merge(replacement.clone());
        for set in [&mut first, &mut last] {
            thefts.iter().for_each(|theft| _ = set.merge([theft.clone()]));
        }
        assert!(first.paused() && first.rate_scale() != 9.0);
        first.merge(replacement);

        assert_eq!((first.digest(), first.key()), (last.digest(), (1, new.id())));
        assert!(!first.paused() && first.bans(PeerId([5; 32])));
        assert_eq!(first.membership().admitted, [PeerId([6; 32])].into());
        let stamp = first.next_stamp(0);
        assert!(stamp >= 1 << TIME_BITS, "a rollback's number must outrank any of the thief's");
        assert_eq!(first.merge([new.order(Order::Pause(true), stamp)]), [Order::Pause(true)]);
    }

    #[test]
    fn a_replacement_does_nothing_without_the_orders_that_keep_the_members_in() {
        let (mut set, _, replacement) = replaced();
        assert_eq!(set.merge(replacement[..2].to_vec()), []);
        assert_eq!(set.key(), (0, organiser().id()));
    }

    #[test]
    fn a_new_key_takes_over_every_ban_and_issuer_or_none() {
        let (set, ..) = replaced();
        let carried = |count: usize| {
            let issuers = (0..count).map(|n| PeerId(blake3::hash(&n.to_le_bytes()).into())).collect();
            set.carried_over(&Carry { issuers: Some(issuers), ..Carry::default() })
        };
        let orders = carried(4100).unwrap();
        assert!(orders.len() == 4103 && orders.contains(&(Order::Ban(PeerId([5; 32])), 2)));
        assert_eq!(carried(ORDERS_MAX), None);
    }

    #[test]
    fn every_manifest_that_was_added_to_stays_named_even_by_a_new_key() {
        let [a, b, c, d] = [b"a", b"b", b"c", b"d"].map(|name| Digest::of(name));
        let mut set = OrderSet::new(organiser().id());
        for (base, added) in [(a, b), (b, c), (c, d)] {
            for order in [Order::KeepData(base), Order::AddData(added)] {
                set.merge([organiser().order(order, set.next_stamp(0))]);
            }
        }
        assert_eq!((set.manifest(), set.earlier_manifests()), (Some(d), vec![c, b, a]));
        assert_eq!(carried(&set, &Carry::default()).earlier_manifests(), [c, b, a]);
        let dropped =
            carried(&set, &Carry { manifest: Some((b, 2)), void_manifests: vec![c], ..Carry::default() });
        assert_eq!((dropped.manifest(), dropped.earlier_manifests()), (Some(b), vec![b, a]));
    }

    #[test]
    fn changes_to_the_mix_apply_in_turn_however_many_there_are_and_under_a_new_key() {
        let mut manifest = hivemesh_corpus::Manifest::new(1);
        manifest.sources =
            [1.0, 3.0, 4.0].map(|weight| hivemesh_corpus::Source::new(String::new(), weight)).into();
        let (mut set, mut given) = (OrderSet::new(organiser().id()), Vec::new());
        for weight in 1..=300 {
            let change = MixChange::new(&manifest, &[None, None, Some(weight.into())], &[]);
            let change = (Order::ChangeMix(change), set.next_stamp(0));
            for (order, stamp) in set.oldest_mix_changes_as_one().into_iter().chain([change]) {
                given.push(organiser().order(order, stamp));
                assert_eq!(set.merge(given.last().cloned()), [order]);
            }
        }
        let mut backwards = OrderSet::new(organiser().id());
        backwards.merge(given.into_iter().rev());
        assert_eq!(backwards.digest(), set.digest());
        for set in [carried(&set, &Carry::default()), set] {
            let shares = set.mix().shares(&manifest).into_iter().map(|share| (share * 1204.0).round());
            assert_eq!((Vec::from_iter(shares), set.baseline()), (vec![1.0, 3.0, 1200.0], 300));
        }
    }

    fn carried(set: &OrderSet, carry: &Carry) -> OrderSet {
        let (mut new, orders) = (OrderSet::new(organiser().id()), set.carried_over(carry).unwrap());
        new.merge(orders.into_iter().map(|(order, stamp)| organiser().order(order, stamp)));
        new
    }

    proptest! {
        #[test]
        fn sets_agree_whatever_sequence_the_orders_came_in(shuffled in Just(orders()).prop_shuffle()) {
            let (mut one, mut other) = (OrderSet::new(organiser().id()), OrderSet::new(organiser().id()));
            one.merge(orders());
            prop_assert_ne!(one.digest(), other.digest());
            other.merge(shuffled);
            prop_assert_eq!((one.digest(), one.rate_scale()), (other.digest(), other.rate_scale()));
            prop_assert!(!other.paused() && other.bans(PeerId([5; 32])));
        }

        #[test]
        fn no_damaged_order_is_obeyed(which in 0..5usize, at: prop::sample::Index, flip in 1..=255u8) {
            let genuine = orders()[which].clone();
            let mut bytes = postcard::to_stdvec(&genuine).unwrap();
            *at.get_mut(&mut bytes) ^= flip;
            let news = OrderSet::new(organiser().id()).merge(postcard::from_bytes(&bytes));
            prop_assert_eq!(news, []);
        }
    }
}
