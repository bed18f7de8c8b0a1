//! Giving the organiser's orders. The member who lets a guest in may be stale or cut off, so its word is never enough.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::pin::pin;
use std::time::{Duration, UNIX_EPOCH};

use futures::StreamExt;
use futures::future::{join, join_all, select};
use futures::stream::FuturesUnordered;
use hivemesh_ids::PeerId;
use hivemesh_run::{ORDERS_MAX, Order, OrderSet, Organiser, Replacement, SignedOrder};
use rand::Rng as _;

use crate::issuers::{ListIssuers, MEMBERS_NAMED, Met};
use crate::order_gossip::{GOSSIP_FANOUT, MET_MAX, WITNESSES};
use crate::{ASK_TIMEOUT, Guest};

/// Time for a node that has just started to find the others, over slow links.
const PATIENCE: Duration = Duration::from_secs(15);
const SEARCH_TIME: Duration = Duration::from_secs(3);
const ASKED_EVERY: Duration = Duration::from_millis(300);
/// How often an order is signed, each time after finding one with a later stamp.
const STAMPS_MAX: usize = 3;
/// Members that only others have named are asked for no longer than this, since a thief's can name any number.
const NAMED_MEMBERS_TIME: Duration = Duration::from_secs(300);
const MEMBERS_ASKED_AT_ONCE: usize = 64;
/// So many of those whom a new key shuts out are told of it. Each gets all the orders.
const OUTCASTS_TOLD_MAX: usize = 48;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum OrderError {
    #[error(
        "too few members answer to tell which orders stand; check your connection and `hivemesh status`, or start another member, and try again"
    )]
    OutOfTouch,
    #[error(
        "too few members confirmed the order, so it may or may not take effect; check your connection and `hivemesh status`, or start another member, and give it again"
    )]
    Unconfirmed,
    #[error(
        "members obey the order, but too few could write it down, so a power cut may undo it; they will write it once their disks have room"
    )]
    Unwritten,
    #[error(
        "the members in touch obey the order, but they are few of those they knew and no council answers, so they may be cut off; the others will get it when they are back, which `hivemesh members` shows"
    )]
    CutOff,
    #[error(
        "the swarm has another order that overrides this one; look at `hivemesh status`, and give it again"
    )]
    Overridden,
    #[error("this key has been replaced; use the new one, or make another with `order replace-key`")]
    NotOrganiser,
    #[error(
        "the swarm has no room for the order, as it has {ORDERS_MAX} or one from the far future; `order replace-key --lift-bans` clears both"
    )]
    NoRoom,
}

/// A member that has just come knows few, so the first answer can't decide.
fn is_most(answered: usize, known: usize) -> bool {
    2 * answered > known && answered >= known.min(WITNESSES)
}

impl Guest {
    /// Learns the orders that several members have, and hands them those known here. Returns how many answered.
    pub async fn catch_up(&self) -> Result<usize, OrderError> {
        self.witnesses(None).await.map_err(|_| OrderError::OutOfTouch)
    }

    /// As [`Guest::catch_up`], with zero for a failure.
    pub async fn repeat_orders(&self) -> usize {
        self.catch_up().await.unwrap_or(0)
    }

    /// Signs an order, and returns how many members it stands with. They pass it on.
    pub async fn try_give(&self, organiser: &Organiser, order: Order) -> Result<usize, OrderError> {
        let witnesses = self.hand_out(organiser, order).await?;
        if self.reaches_the_run().await { Ok(witnesses) } else { Err(OrderError::CutOff) }
    }

    /// Whether the members in touch are the run, and not a few that are cut off together. They are if they are most of
    /// those that they have known, and of those on a council's list, of which one must have heard.
    /// A swarm may also have shrunk, and then a council that can commit shows it.
    pub async fn reaches_the_run(&self) -> bool {
        self.members_or_a_council_answer(is_most).await
    }

    /// Learns the orders of every member in touch, and returns whether one of them was there at any earlier call that
    /// returned true. Most of the members aren't enough for that, since a council can go on among the rest.
    pub async fn meets_every_council_quorum(&self) -> bool {
        // Every order stands with two members.
        let are_enough = self.members_or_a_council_answer(|answered, known| answered + 1 >= known).await;
        self.orders.exchange(MET_MAX).await;
        are_enough
    }

    /// The same for any earlier order that succeeded, whether most members or a council had answered.
    pub async fn meets_every_order(&self) -> bool {
        let most_answer = self.net.world().within(PATIENCE, self.until_members_answer(is_most));
        let (most_answer, meets_councils) = join(most_answer, self.meets_every_council_quorum()).await;
        most_answer.is_some() && meets_councils
    }

    async fn members_or_a_council_answer(&self, are_enough: fn(usize, usize) -> bool) -> bool {
        let (members, council) =
            (pin!(self.until_members_answer(are_enough)), pin!(self.archive.until_a_council_answers()));
        self.net.world().within(PATIENCE, select(members, council)).await.is_some()
    }

    /// Reconciles orders with them. `are_enough` is given how many have answered, and how many they have known.
    async fn until_members_answer(&self, are_enough: fn(usize, usize) -> bool) {
        let (mut answered, mut known, mut is_on_record) = (BTreeSet::new(), 0, false);
        loop {
            let unasked = self.orders.likeliest_peers().into_iter().filter(|peer| !answered.contains(peer));
            let ask = async |peer| {
                self.orders.exchange_with(peer).await?;
                Some((peer, self.orders.check(peer, None).await?))
            };
            let mut answers = FuturesUnordered::from_iter(unasked.take(MET_MAX).map(ask));
            while let Some(answer) = answers.next().await {
                let Some((peer, checked)) = answer else { continue };
                answered.insert(peer);
                let others = checked.others.max(checked.listed_others.unwrap_or(0));
                known = known.max(usize::from(others).min(MET_MAX) + 1);
                is_on_record |= checked.listed_others.is_some();
                if is_on_record && are_enough(answered.len(), known) {
                    return;
                }
            }
            join(self.search(), self.net.world().sleep(ASKED_EVERY)).await;
        }
    }

    /// Returns how many members the order stands with, wherever they are.
    pub(crate) async fn hand_out(&self, organiser: &Organiser, order: Order) -> Result<usize, OrderError> {
        for _ in 0..STAMPS_MAX {
            let signed = organiser.order(order, self.orders.read(|set| set.next_stamp(self.unix_ms())));
            self.orders.merge(vec![signed.clone()]);
            if !self.orders.read(|set| set.upholds(&signed)) {
                let is_organiser = self.orders.read(|set| set.key().1) == organiser.id();
                return Err(if is_organiser { OrderError::NoRoom } else { OrderError::NotOrganiser });
            }
            match self.witnesses(Some(&signed)).await {
                // An earlier order has a later stamp, since a clock was wrong. These kinds build on the last of
                // their kind, so they would undo it.
                Err(OrderError::Overridden)
                    if !matches!(
                        order,
                        Order::AddData(_) | Order::Extend(_) | Order::Mix(_) | Order::ChangeMix(_)
                    ) => {}
                outcome => return outcome,
            }
        }
        Err(OrderError::Overridden)
    }

    /// How many members the order stands with, even if they are cut off. Zero for any other failure.
    pub async fn give(&self, organiser: &Organiser, order: Order) -> usize {
        self.hand_out(organiser, order).await.unwrap_or(0)
    }

    /// Under earlier releases, an issuer's ban erased the order that kept its invites good after a replacement of the
    /// key. If that is missing, this signs it, to go out with the next order, and returns true.
    pub fn keep_invites_of(&self, organiser: &Organiser, issuer: PeerId) -> bool {
        let policy = self.orders.read(OrderSet::membership);
        let is_missing =
            policy.invite_only && !policy.replacements.is_empty() && !policy.admitted.contains(&issuer);
        if is_missing {
            self.orders.merge(vec![organiser.order(Order::Admit(issuer), 0)]);
        }
        is_missing
    }

    /// Takes orders that were kept elsewhere. They go out with the next order.
    pub fn recall_orders(&self, orders: Vec<SignedOrder>) {
        self.orders.merge(orders);
    }

    /// From now on this guest talks to banned members too. A thief may have banned them all.
    pub fn ignore_bans(&self) {
        self.orders.ignore_bans();
    }

    /// The members that answer, by their issuers. It asks all of `others`, this guest's peers, and whomever those name in
    /// turn. An issuer that they only remember has no members.
    pub async fn members_by_issuer(&self, others: BTreeSet<PeerId>) -> BTreeMap<PeerId, Vec<PeerId>> {
        self.search().await;
        let world = self.net.world();
        let mut known =
            BTreeSet::from_iter(others.into_iter().chain(self.dht.peers()).chain(self.dht.members()));
        let (mut unasked, mut named) = (Vec::from_iter(known.clone()), VecDeque::new());
        let ask = async |member| {
            if self.net.contact_of(member).is_none() {
                self.dht.find_peer(member, world.now() + ASK_TIMEOUT).await;
            }
            let met = self.net.call(member, &ListIssuers, world.now() + ASK_TIMEOUT).await;
            Some((self.net.issuer_of(member)?, met.is_ok().then_some(member), met.unwrap_or_default()))
        };
        let (mut answers, mut by_issuer) = (FuturesUnordered::new(), BTreeMap::<_, Vec<_>>::new());
        let deadline = world.now() + NAMED_MEMBERS_TIME;
        loop {
            while answers.len() < MEMBERS_ASKED_AT_ONCE
                && let Some(member) =
                    unasked.pop().or_else(|| named.pop_front().filter(|_| world.now() < deadline))
            {
                answers.push(ask(member));
            }
            let Some(answer) = answers.next().await else { return by_issuer };
            let Some((issuer, member, Met { issuers, members })) = answer else { continue };
            issuers.into_iter().for_each(|issuer| _ = by_issuer.entry(issuer).or_default());
            by_issuer.entry(issuer).or_default().extend(member);
            named.extend(members.into_iter().take(MEMBERS_NAMED).filter(|&one| known.insert(one)));
        }
    }

    /// The orders that make `new` the organiser's key, and by which it takes those `carried_over` with their stamps.
    pub fn sign_replacement(
        &self,
        recovery: &Organiser,
        new: &Organiser,
        (number, generation): (u8, u32),
        carried_over: &[(Order, u64)],
    ) -> Vec<SignedOrder> {
        let replacement =
            Replacement { number, key: new.id(), generation, orders: carried_over.len() as u16 };
        let mut signed = vec![recovery.order(Order::ReplaceKey(replacement), self.unix_ms())];
        signed.extend(carried_over.iter().map(|&(order, stamp)| new.order(order, stamp)));
        signed
    }

    /// Takes what [`Guest::sign_replacement`] gave. Returns how many members that stay in the run have taken it.
    pub async fn replace_key(
        &self,
        signed: &[SignedOrder],
        outcasts: &[PeerId],
    ) -> Result<usize, OrderError> {
        self.tell_outcasts(signed, outcasts).await;
        self.orders.merge(signed.to_vec());
        self.witnesses(signed.first()).await
    }

    /// The same from a guest whom the old key has invited. Those who take it will tell that guest nothing more.
    pub async fn pass_on_replacement(&self, signed: &[SignedOrder], outcasts: &[PeerId]) {
        self.tell_outcasts(signed, outcasts).await;
        let peers = self.orders.likeliest_peers().into_iter().filter(|peer| !outcasts.contains(peer));
        join_all(peers.take(GOSSIP_FANOUT).map(|peer| self.orders.push(peer, signed.to_vec()))).await;
    }

    /// Nobody who has the new key will talk to them, not even this guest, so they would go on obeying the old one.
    async fn tell_outcasts(&self, signed: &[SignedOrder], outcasts: &[PeerId]) {
        for some in outcasts[..outcasts.len().min(OUTCASTS_TOLD_MAX)].chunks(GOSSIP_FANOUT) {
            join_all(some.iter().map(|&outcast| self.orders.push(outcast, signed.to_vec()))).await;
        }
    }

    /// Reconciles orders until three members, or all that there have ever been, have done so and have `order` on disk.
    /// Two will do if no third is found, since neither of them is then alone.
    async fn witnesses(&self, order: Option<&SignedOrder>) -> Result<usize, OrderError> {
        let world = self.net.world();
        let (deadline, mut witnesses, mut wanted) = (world.now() + PATIENCE, BTreeSet::new(), 1);
        let mut unwritten = BTreeSet::new();
        let ask = async |peer| {
            self.orders.exchange_with(peer).await?;
            Some((peer, self.orders.check(peer, order).await?))
        };
        loop {
            let peers = self.orders.likeliest_peers().into_iter().filter(|peer| !witnesses.contains(peer));
            for (peer, checked) in join_all(peers.take(GOSSIP_FANOUT).map(ask)).await.into_iter().flatten() {
                wanted = (usize::from(checked.others) + 1).clamp(wanted, WITNESSES);
                let group =
                    if checked.is_unwritten && order.is_some() { &mut unwritten } else { &mut witnesses };
                group.extend(checked.stands.then_some(peer));
            }
            if order.is_some_and(|order| !self.orders.read(|set| set.upholds(order))) {
                return Err(OrderError::Overridden);
            }
            let is_late = world.now() >= deadline;
            let are_enough = |count| count >= wanted || (is_late && count > 1);
            if are_enough(witnesses.len()) {
                return Ok(witnesses.len());
            } else if is_late && are_enough(witnesses.union(&unwritten).count()) {
                return Err(OrderError::Unwritten);
            } else if is_late {
                return Err(OrderError::Unconfirmed);
            }
            // The members nearest to this guest may be the ones whose disks are full.
            let near = if unwritten.is_empty() { self.net.id() } else { PeerId(world.rng().random()) };
            let search = self.dht.find_peer(near, world.now() + SEARCH_TIME);
            join(search, world.sleep(ASKED_EVERY)).await;
        }
    }

    async fn search(&self) {
        self.dht.find_peer(self.net.id(), self.net.world().now() + SEARCH_TIME).await;
    }

    pub(crate) fn unix_ms(&self) -> u64 {
        self.net.world().wall().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
    }
}
