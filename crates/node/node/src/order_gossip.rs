//! Gossips the organiser's orders. A new one is pushed to a few peers at once, and anti-entropy brings it to the
//! rest.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::join_all;
use hivemesh_corpus::Digest;
use hivemesh_custody::Custody;
use hivemesh_dht::Dht;
use hivemesh_ids::PeerId;
use hivemesh_net::{Class, Net, Purpose, Rpc};
use hivemesh_run::{Order, OrderSet, RunFile, SignedOrder};
use hivemesh_world::Disk;
use hivemesh_world::format::Format;
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};

use crate::state_file::StateFile;
use crate::{ASK_TIMEOUT, address_book};

/// News is pushed to this many peers, which misses about e^-6, or 0.25%, of a large swarm.
pub(crate) const GOSSIP_FANOUT: usize = 6;
/// As many members must have an order as must have a save.
pub(crate) const WITNESSES: usize = 3;
/// A node counts the members that it has met up to this many.
pub(crate) const MET_MAX: usize = 64;
/// The interval of anti-entropy, which takes one small call.
const ORDERS_COMPARE_EVERY: Duration = Duration::from_secs(20);
/// The same for a pure client.
const ORDERS_FETCH_EVERY: Duration = Duration::from_secs(30);
/// How often a new one that has been given bans looks for more members to ask.
const SECOND_OPINION_EVERY: Duration = Duration::from_millis(500);
/// Less than it takes a trainer to find the trunk and fetch it.
const PEERS_AWAITED_EVERY: Duration = Duration::from_millis(100);
/// A handshake and a call, on the slowest path.
const CATCH_UP_TIME: Duration = Duration::from_millis(2500);
/// A ban is at most 108 bytes. The rest leaves room for the few other orders in a full set.
pub(crate) const ORDER_SET_BYTES_MAX: usize = hivemesh_run::ORDERS_MAX * 120;

/// Earlier versions have the same layout, and only lack some kinds of order.
const FILE: StateFile<Vec<SignedOrder>> = StateFile {
    name: "orders",
    format: Format::new("orders", 4).reading_older(|_, body| postcard::from_bytes(body).ok()),
};

/// The last [`SwarmSize::others`].
const SIZE_FILE: StateFile<u8> = StateFile::new("swarm-size", 1);

/// How large the swarm is, by a council's list. Whom a node has met, or has in its address book, may be a small corner of it.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct SwarmSize {
    /// Up to [`MET_MAX`].
    others: u8,
    /// The node has that list itself.
    is_first_hand: bool,
}

/// A stopped node's orders. Their signatures are not checked again.
pub(crate) async fn stored_orders(disk: &dyn Disk) -> Vec<SignedOrder> {
    FILE.format.decode(&disk.read(FILE.name).await.ok().flatten().unwrap_or_default()).unwrap_or_default()
}

/// The manifests that those name.
pub async fn stored_manifests(disk: &dyn Disk) -> Vec<Digest> {
    let named = |signed: SignedOrder| match signed.order() {
        Order::AddData(manifest) | Order::KeepData(manifest) => Some(manifest),
        _ => None,
    };
    stored_orders(disk).await.into_iter().filter_map(named).collect()
}

/// The caller's digest. The reply is the peer's whole set, if it differs, and the size that it knows.
#[derive(Serialize, Deserialize)]
struct CompareOrders([u8; 16]);

impl Rpc for CompareOrders {
    type Reply = (Option<Vec<SignedOrder>>, Option<SwarmSize>);
    const METHOD: u8 = 89;
    const CLASS: Class = Class::Control;
    const PURPOSE: Purpose = Purpose::Dht;
    const BYTES_MAX: usize = 16;
    const REPLY_BYTES_MAX: usize = ORDER_SET_BYTES_MAX;
}

#[derive(Serialize, Deserialize)]
struct PushOrders(Vec<SignedOrder>);

impl Rpc for PushOrders {
    type Reply = ();
    const METHOD: u8 = 90;
    const CLASS: Class = Class::Control;
    const PURPOSE: Purpose = Purpose::Dht;
    const BYTES_MAX: usize = ORDER_SET_BYTES_MAX;
    const REPLY_BYTES_MAX: usize = 8;
}

/// Does this order stand with you, and are there others to ask? The reply waits for an attempt to write it to disk.
#[derive(Serialize, Deserialize)]
struct CheckOrder(Option<SignedOrder>);

#[derive(Serialize, Deserialize)]
pub(crate) struct Checked {
    pub stands: bool,
    /// Its last attempt to write its orders has failed, so it would forget the newest if it stopped now.
    pub is_unwritten: bool,
    /// How many other members it has known, in touch or not, up to [`MET_MAX`]. Zero only if it is sure to be alone.
    pub others: u8,
    /// See [`SwarmSize`]. `None` if it has never heard of one.
    pub listed_others: Option<u8>,
}

impl Rpc for CheckOrder {
    type Reply = Checked;
    const METHOD: u8 = 160;
    const CLASS: Class = Class::Control;
    const PURPOSE: Purpose = Purpose::Dht;
    const BYTES_MAX: usize = 640;
    const REPLY_BYTES_MAX: usize = 8;
}

pub(crate) struct OrderGossip {
    net: Net,
    dht: Dht,
    set: Mutex<OrderSet>,
    news: Notify,
    /// Whether the set has changed since the last attempt to write it.
    awaits_write: watch::Sender<bool>,
    has_write_failed: AtomicBool,
    custody: OnceLock<Custody>,
    /// A few of the members that this node has been in touch with.
    met: Mutex<BTreeSet<PeerId>>,
    listed_others: Mutex<Option<u8>>,
    /// When it last compared its orders with a member's.
    compared: Mutex<Option<Instant>>,
    ignores_bans: AtomicBool,
}

impl OrderGossip {
    pub fn new(net: Net, dht: Dht, organiser: PeerId) -> Arc<Self> {
        let (set, met, compared) = (Mutex::new(OrderSet::new(organiser)), Mutex::default(), Mutex::default());
        Arc::new(Self {
            net,
            dht,
            set,
            news: Notify::new(),
            awaits_write: watch::Sender::new(false),
            has_write_failed: AtomicBool::new(false),
            custody: OnceLock::new(),
            met,
            listed_others: Mutex::default(),
            compared,
            ignores_bans: AtomicBool::new(false),
        })
    }

    pub fn read<T>(&self, reader: impl FnOnce(&OrderSet) -> T) -> T {
        reader(&self.set.lock())
    }

    /// The run file says who may replace the organiser's key, so this comes before any order.
    pub fn set_run(&self, run: &RunFile) {
        self.set.lock().set_run(run);
    }

    /// Custody remembers its councils' members across a restart.
    pub fn set_custody(&self, custody: Custody) {
        self.custody.get_or_init(|| custody);
    }

    /// Bans and admissions take effect before this returns.
    pub fn merge(&self, orders: Vec<SignedOrder>) {
        let mut set = self.set.lock();
        let has_news = !set.merge(orders).is_empty();
        let mut policy = set.membership();
        if self.ignores_bans.load(Ordering::Relaxed) {
            policy.banned.clear();
        }
        self.net.set_access_policy(policy);
        if has_news {
            self.awaits_write.send_replace(true);
            self.news.notify_one();
        }
    }

    pub fn ignore_bans(&self) {
        self.ignores_bans.store(true, Ordering::Relaxed);
        self.merge(Vec::new());
    }

    /// Loads the orders from disk, and answers peers from now on.
    pub async fn start(self: &Arc<Self>) {
        self.merge(FILE.read(self.net.world()).await.unwrap_or_default());
        *self.listed_others.lock() = SIZE_FILE.read(self.net.world()).await;
        let (gossip, mut proofs) = (self.clone(), self.net.ban_proofs());
        self.net.world().spawn(async move {
            // Members who are banned together would otherwise go on among themselves, and never learn why.
            while let Some(proof) = proofs.next().await {
                gossip.merge(postcard::from_bytes(&proof).into_iter().collect());
            }
        });
        let gossip = self.clone();
        self.net.serve::<CompareOrders, _, _>(move |_, CompareOrders(theirs)| {
            std::future::ready((
                gossip.read(|set| (set.digest() != theirs).then(|| set.signed())),
                gossip.size(),
            ))
        });
        let gossip = self.clone();
        self.net.serve::<PushOrders, _, _>(move |_, PushOrders(orders)| {
            gossip.merge(orders);
            std::future::ready(())
        });
        let (gossip, remembered) = (self.clone(), address_book::load(self.net.world()).await.len());
        self.net.serve::<CheckOrder, _, _>(move |_, CheckOrder(order)| {
            let gossip = gossip.clone();
            async move {
                let stands = order.as_ref().is_none_or(|order| gossip.read(|set| set.upholds(order)));
                if order.is_some() {
                    _ = gossip.awaits_write.subscribe().wait_for(|awaits| !awaits).await;
                }
                Checked {
                    stands,
                    listed_others: gossip.size().map(|size| size.others),
                    is_unwritten: gossip.has_write_failed.load(Ordering::Relaxed),
                    others: gossip.count_others().0.max(remembered).min(MET_MAX) as u8,
                }
            }
        });
    }

    /// Having met nobody doesn't show that a node is alone, since its disk may be empty or an old copy. Also returns
    /// whether a council's list is among what it counted.
    fn count_others(&self) -> (usize, bool) {
        let status = self.custody.get().map(Custody::status).unwrap_or_default();
        let may_have_forgotten = status.replicas.is_empty() || status.awaits_confirmation;
        let has_list = status.replicas.iter().any(|one| one.votes || !one.witnesses.is_empty());
        let on_record = status.replicas.into_iter().flat_map(|one| [one.voters, one.witnesses]).flatten();
        (self.note_met(on_record).max(usize::from(may_have_forgotten)), has_list)
    }

    fn size(&self) -> Option<SwarmSize> {
        let (counted, is_first_hand) = self.count_others();
        let heard = if is_first_hand { 0 } else { (*self.listed_others.lock())? };
        Some(SwarmSize { others: heard.max(counted as u8), is_first_hand })
    }

    /// Adds these and the DHT's members, and returns how many there are now. One that has fallen silent counts too: it may
    /// be this node that is cut off.
    fn note_met(&self, members: impl IntoIterator<Item = PeerId>) -> usize {
        let mut met = self.met.lock();
        met.retain(|&peer| !self.net.is_banned(peer));
        for peer in members.into_iter().chain(self.dht.peers()).chain(self.dht.met()) {
            if met.len() < MET_MAX && peer != self.net.id() && !self.net.is_banned(peer) {
                met.insert(peer);
            }
        }
        met.len()
    }

    /// Calls `apply_orders` whenever the set has changed.
    pub async fn gossip(&self, apply_orders: impl Fn()) {
        let world = self.net.world();
        let (mut fanout, mut stored_size) = (1, *self.listed_others.lock());
        loop {
            let exchange = async {
                self.note_met([]);
                self.exchange(fanout).await;
                if let Some(SwarmSize { others, .. }) =
                    self.size().filter(|size| Some(size.others) != stored_size)
                {
                    *self.listed_others.lock() = Some(others);
                    stored_size = SIZE_FILE.write(world, &others).await.ok().map(|()| others);
                }
                world.sleep(ORDERS_COMPARE_EVERY).await;
            };
            fanout = tokio::select! {
                biased;
                () = self.news.notified() => GOSSIP_FANOUT,
                () = exchange => 1,
            };
            if fanout == GOSSIP_FANOUT {
                apply_orders();
            }
            // A disk that was full must get them later. After a blackout, these files may be all that is left of them.
            if fanout == GOSSIP_FANOUT || self.has_write_failed.load(Ordering::Relaxed) {
                let (orders, digest) = self.read(|set| (set.signed(), set.digest()));
                let written = FILE.write(world, &orders).await;
                let written = written.inspect_err(|error| tracing::info!(%error, "can't write the orders"));
                self.has_write_failed.store(written.is_err(), Ordering::Relaxed);
                self.read(|set| self.awaits_write.send_replace(set.digest() != digest));
            }
        }
    }

    /// A node that has been off has no peers as it starts, and gossip's next round is late for one that trains or steps parts.
    pub async fn catch_up(self: Arc<Self>) {
        while self.compared.lock().is_none() {
            self.exchange(GOSSIP_FANOUT).await;
            self.net.world().sleep(PEERS_AWAITED_EVERY).await;
        }
    }

    /// For a pure client, which nobody calls: it asks for what it lacks, and passes nothing on.
    pub async fn keep_fetching(self: Arc<Self>) {
        let (world, mut rng) = (self.net.world(), self.net.world().rng());
        let mut members = || {
            let mut peers = self.dht.members();
            peers.shuffle(&mut rng);
            peers.sort_by_cached_key(|&peer| (self.net.is_silent(peer), !self.net.is_connected(peer)));
            peers.into_iter()
        };
        // The member that let it in may have missed the end of a ban, and can't know that.
        let (mut answered, mut next) = (BTreeSet::new(), world.now() + ORDERS_FETCH_EVERY);
        while self.has_bans() && answered.len() < WITNESSES && world.now() < next {
            let unasked = members().filter(|peer| !answered.contains(peer)).take(WITNESSES - answered.len());
            let fetches = join_all(unasked.map(|peer| self.fetch_from(peer)));
            answered.extend(fetches.await.into_iter().flatten());
            world.sleep(SECOND_OPINION_EVERY).await;
        }
        loop {
            world.sleep_until(next).await;
            if let Some(peer) = members().next() {
                self.fetch_from(peer).await;
            }
            next = world.now() + ORDERS_FETCH_EVERY;
        }
    }

    /// Returns the peer if it answered.
    async fn fetch_from(&self, peer: PeerId) -> Option<PeerId> {
        let question = CompareOrders(self.read(OrderSet::digest));
        let (theirs, _) = self.net.call(peer, &question, self.net.world().now() + ASK_TIMEOUT).await.ok()?;
        theirs.into_iter().for_each(|theirs| self.merge(theirs));
        Some(peer)
    }

    fn has_bans(&self) -> bool {
        self.read(|set| !set.membership().banned.is_empty())
    }

    /// Reconciles sets with up to `count` members. Returns how many now have all of ours.
    pub async fn exchange(&self, count: usize) -> usize {
        let exchanges = self.likeliest_peers().into_iter().take(count).map(|peer| self.exchange_with(peer));
        join_all(exchanges).await.into_iter().flatten().count()
    }

    /// Nobody tells a banned node that it has been admitted again. A newcomer that took its old orders would refuse it,
    /// and might know nobody else. A node that has been away may likewise have missed the end of another's ban.
    pub async fn catch_up_on_bans(&self) {
        let is_recent = |then| self.net.world().since(then) < ORDERS_COMPARE_EVERY + ASK_TIMEOUT;
        let has_been_away = !self.compared.lock().is_some_and(is_recent);
        if self.net.is_banned_itself() || (has_been_away && self.has_bans()) {
            // Those who refuse it count as silent, and the rest are banned too.
            let mut peers = self.dht.met();
            peers.shuffle(&mut self.net.world().rng());
            let exchanges = peers.into_iter().take(GOSSIP_FANOUT).map(|peer| self.exchange_with(peer));
            self.net.world().within(CATCH_UP_TIME, join_all(exchanges)).await;
        }
    }

    pub fn likeliest_peers(&self) -> Vec<PeerId> {
        let mut peers = self.dht.peers();
        peers.shuffle(&mut self.net.world().rng());
        // Cached, because a sort may panic if a key changes under it, and silence is a matter of time.
        peers.sort_by_cached_key(|&peer| (self.net.is_silent(peer), !self.net.is_connected(peer)));
        peers
    }

    pub async fn check(&self, peer: PeerId, order: Option<&SignedOrder>) -> Option<Checked> {
        self.net.call(peer, &CheckOrder(order.cloned()), self.net.world().now() + ASK_TIMEOUT).await.ok()
    }

    pub async fn push(&self, peer: PeerId, orders: Vec<SignedOrder>) -> Option<()> {
        self.net.call(peer, &PushOrders(orders), self.net.world().now() + ASK_TIMEOUT).await.ok()
    }

    pub async fn exchange_with(&self, peer: PeerId) -> Option<()> {
        let deadline = self.net.world().now() + ASK_TIMEOUT;
        let (theirs, size) =
            self.net.call(peer, &CompareOrders(self.read(OrderSet::digest)), deadline).await.ok()?;
        *self.compared.lock() = Some(self.net.world().now());
        if let Some(size) = size.filter(|size| size.is_first_hand || self.listed_others.lock().is_none()) {
            *self.listed_others.lock() = Some(size.others);
        }
        let Some(theirs) = theirs else { return Some(()) };
        self.merge(theirs);
        self.push(peer, self.read(OrderSet::signed)).await
    }
}

#[test]
fn golden() {
    hivemesh_testbed::golden::file(&FILE.format);
    hivemesh_testbed::golden::file(&SIZE_FILE.format);
    hivemesh_testbed::golden::call::<CompareOrders>();
    hivemesh_testbed::golden::call::<PushOrders>();
    hivemesh_testbed::golden::call::<CheckOrder>();
}

#[test]
fn the_largest_order_can_be_checked() {
    use hivemesh_custody::{Manifests, SnapshotId};

    let (snapshot, manifests) = (SnapshotId(u64::MAX), Manifests([u64::MAX; _]));
    let rollback = Order::RollbackFor {
        snapshot,
        manifests,
        rate_scale: 1.0,
        partial: true,
        generations: [u32::MAX; _],
    };
    for order in [rollback, Order::Message("a".repeat(400).parse().unwrap())] {
        let signed = hivemesh_run::Organiser::from_seed([1; 32]).order(order, u64::MAX);
        assert!(postcard::to_stdvec(&CheckOrder(Some(signed))).unwrap().len() <= CheckOrder::BYTES_MAX);
    }
}
