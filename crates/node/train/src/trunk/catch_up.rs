//! Getting whole shards: on joining, and whenever an owner has no delta from our copy.
//!
//! After a failover every trainer needs the heir's weights at once, which no home uplink could send. So
//! the heir sends a few, and the others borrow from any trainer that has them, as in gossip. A borrowed copy
//! is trusted once the owner has answered a pull from it. While an owner is away or too slow, newcomers train on the
//! shard's last save, or, if that can't be had, on a copy whose hash its last owner has signed. An owner's first answer is
//! trusted once it is like a borrowed copy or the save.
//!
//! A shard may be too large for a call, or for what a link carries by the deadline. Its save has no such bounds, so a
//! trainer then fetches that, and pulls the deltas since.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::future::join_all;
use hivemesh_client::{Backpressure, CachedShard, CallError, ShardPull};
use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_model::Quantized;
use hivemesh_net::Class;
use hivemesh_protocol::trunk::{AskProof, Borrow, delta_bytes_per_s, is_sent_whole};
use hivemesh_world::Task;
use parking_lot::Mutex;
use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::copies::Published;
use super::reference::{DISTANCE_MOVED, Reference};
use super::{ShardState, TrunkExchange};
use crate::SavedParts;

/// The pause between checks of the copies, and between attempts to fetch one.
const RETRY_PAUSE: Duration = Duration::from_millis(500);
/// Until some shard has been seen trained, lenders are asked only this often for one that has no owner, and for only so
/// many in that time: while a swarm forms, none has anything.
const UNTRAINED_PAUSE: Duration = Duration::from_secs(5);
const UNTRAINED_BORROWS_MAX: usize = 64;
/// A trainer takes some seconds to meet all the owners. So it takes none for absent until it has met no new one for this long:
/// a loan or a save is the whole shard, where its owner may need to send nothing.
const OWNERS_AWAITED: Duration = Duration::from_secs(4);
/// An owner that would not send a shard is asked again after this many lenders have been.
const LENDERS_PER_OWNER: u32 = 12;
/// So many pulls in a row that can't be served in time suggest that none can.
const UNSERVED_PULLS_MAX: u32 = 2;
/// Enough shards of the largest size to fill 50 Mbps at a round trip of a second.
const TRANSFERS_MAX: usize = 48;
/// An owner sends a young shard as a few deltas from the initial weights, so up to this many pulls count as one transfer.
const PULLS_PER_TRANSFER: usize = 8;
/// For each answer.
const SHARE_SENT_EMA_RATE: f64 = 0.25;
/// While answers are under half of a shard, a pull that fails is made again so many times before lenders are asked for all of it.
const CHEAP_RETRIES: u32 = 4;
const BORROW_TIMEOUT: Duration = Duration::from_secs(4);
/// So many peers are asked at once who has an absent shard. A proof takes a few kilobytes.
const PROOFS_ASKED: usize = 32;
/// Each attempt to fetch a save costs its council a question.
const SAVE_ASKED_EVERY: Duration = Duration::from_secs(10);
/// Saves that only renew a reference take this much of the link, and a question to a council at most so often.
const REFERENCE_SHARE_OF_DELTAS: f64 = 0.05;
const REFERENCE_PAUSE_MIN: Duration = Duration::from_secs(5);
/// An owner could keep sending the weights that it once had. So while none has moved, shards are renewed in turn, this often.
const UNMOVED_RENEWED_EVERY: Duration = Duration::from_secs(60);
/// Training goes on without a council. So if a save doesn't come in this time, first answers are believed for as long
/// again, and compared with their saves later.
const REFERENCE_PATIENCE: Duration = Duration::from_secs(20);
/// A trainer lends only while its link has less than this queued.
const LENDING_BACKLOG_MAX: Duration = Duration::from_millis(300);

struct CatchUp {
    exchange: Arc<TrunkExchange>,
    transfers: Semaphore,
    backpressure: Backpressure,
    /// An EMA of an answer's size, as a share of its whole shard's. A pull reserves that much of the link.
    share_sent: Mutex<f64>,
    is_trained: AtomicBool,
    /// When a shard that it has no copy of last turned out to have an owner.
    met_owner_at: Mutex<Instant>,
    /// The last peer that lent a shard promptly. Until it fails, it is asked every other time, since few peers may be trainers.
    lender: Mutex<Option<PeerId>>,
    save_failed_at: Mutex<Option<Instant>>,
    /// Pulls also go unserved because a link is full, which many saves at once would make worse.
    fetching_save: tokio::sync::Mutex<()>,
}

/// Where the weights that a pull goes on from have come from.
#[derive(Clone, Copy, PartialEq)]
enum Source {
    Own,
    Lender(PeerId),
    Save,
}

/// Another trainer's copy of a shard.
struct Loan {
    lender: PeerId,
    copy: CachedShard,
}

/// Lends our copies to others, and fetches again those that fall behind, for as long as it is polled.
pub async fn run(exchange: Arc<TrunkExchange>) {
    lend(&exchange);
    let (backpressure, transfers) =
        (Backpressure::new(exchange.client.clone()), Semaphore::new(TRANSFERS_MAX * PULLS_PER_TRANSFER));
    let catch_up = Arc::new(CatchUp {
        met_owner_at: Mutex::new(exchange.client.world().now()),
        exchange,
        transfers,
        backpressure,
        share_sent: Mutex::new(1.0),
        is_trained: false.into(),
        lender: Mutex::default(),
        save_failed_at: Mutex::default(),
        fetching_save: Default::default(),
    });
    let (client, mut resyncs) = (&catch_up.exchange.client, BTreeMap::<PartId, Task>::new());
    let _renewing = client.world().spawn_owned(catch_up.clone().renew_references());
    loop {
        for (&part, shard) in &catch_up.exchange.shards {
            let is_behind = shard.copy.lock().is_behind(client.epoch(part));
            if is_behind || shard.copy.lock().is_in_doubt {
                resyncs
                    .entry(part)
                    .or_insert_with(|| client.world().spawn_owned(catch_up.clone().resync(part)));
            } else {
                resyncs.remove(&part);
            }
        }
        client.world().sleep(RETRY_PAUSE).await;
    }
}

fn lend(exchange: &Arc<TrunkExchange>) {
    let weak = Arc::downgrade(exchange);
    let prove = move |part| {
        let exchange = weak.upgrade()?;
        let copy = exchange.shards.get(&part)?.copy.lock();
        let held = Some((copy.confirmed()?, copy.held.fingerprint));
        exchange.client.prove_shard(part, copy.served.as_ref().filter(|served| served.of(part) == held)?)
    };
    exchange.client.net().serve(move |_, AskProof(part)| std::future::ready(prove(part)));
    let weak = Arc::downgrade(exchange);
    exchange.client.net().serve(move |_, Borrow { part, at_least }| {
        let weak = weak.clone();
        async move {
            let has_room = |exchange: &Arc<TrunkExchange>| {
                exchange.client.net().backlog(Class::Call) < LENDING_BACKLOG_MAX
            };
            let exchange = weak.upgrade().filter(has_room)?;
            let copy = exchange.shards.get(&part)?.copy.lock();
            Some((copy.confirmed().filter(|&version| version >= at_least)?, copy.held.weights.clone()))
        }
    });
}

impl CatchUp {
    /// Goes on until it is dropped.
    async fn resync(self: Arc<Self>, part: PartId) {
        let (client, shard) = (&self.exchange.client, &self.exchange.shards[&part]);
        let (mut lenders_left, mut borrowed_at) = (0, client.world().now());
        let (mut was_lent, mut save_due) = (false, client.world().now());
        let began = client.world().now();
        let (mut unserved_pulls, mut cheap_retries, mut was_met) = (0, 0, false);
        let is_asked_early =
            (part.0 as usize).is_multiple_of(self.exchange.shards.len().div_ceil(UNTRAINED_BORROWS_MAX));
        loop {
            let (is_behind, held) = {
                let mut copy = shard.copy.lock();
                if copy.is_behind(client.epoch(part)) {
                    copy.note_missed(client.world().now());
                }
                (copy.is_behind(client.epoch(part)), copy.held.clone())
            };
            let has_owner = client.round_trip(part).is_some();
            if has_owner && !std::mem::replace(&mut was_met, true) && shard.copy.lock().version().is_none() {
                *self.met_owner_at.lock() = client.world().now();
            }
            if !was_met && client.world().since(*self.met_owner_at.lock()) < OWNERS_AWAITED {
                client.world().sleep(RETRY_PAUSE).await;
                continue;
            }
            let may_be_lent = self.is_trained.load(Ordering::Relaxed)
                || (is_asked_early && client.world().since(borrowed_at) >= UNTRAINED_PAUSE);
            if is_behind && has_owner && lenders_left == 0 {
                lenders_left = LENDERS_PER_OWNER;
                if let Err(error) = self.pull(part, shard, held, Source::Own).await {
                    if error != CallError::Rationed
                        && *self.share_sent.lock() < 0.5
                        && cheap_retries < CHEAP_RETRIES
                    {
                        (lenders_left, cheap_retries) = (0, cheap_retries + 1);
                        client.world().sleep(RETRY_PAUSE).await;
                        continue;
                    }
                    let is_unserved =
                        matches!(error, CallError::Busy | CallError::Congested | CallError::Timeout);
                    unserved_pulls += u32::from(is_unserved);
                    if unserved_pulls >= UNSERVED_PULLS_MAX {
                        unserved_pulls = 0;
                        self.pull_since_save(part, shard).await;
                    }
                    continue;
                }
            } else if is_behind && (has_owner || may_be_lent) {
                (lenders_left, borrowed_at) = (lenders_left.saturating_sub(1), client.world().now());
                if let Some(loan) = self.borrow(part, shard, has_owner).await {
                    if has_owner {
                        let _tried_again_if_need_be =
                            self.pull(part, shard, loan.copy, Source::Lender(loan.lender)).await;
                    }
                    was_lent = true;
                }
            }
            // That somebody has the shard shows that the run has begun. So does another that has been trained.
            let is_absent = !has_owner
                && self.is_trained.load(Ordering::Relaxed)
                && client.world().since(began) >= SAVE_ASKED_EVERY;
            let is_lacking = (was_lent || is_absent) && shard.copy.lock().version().is_none();
            if (is_lacking || shard.copy.lock().is_in_doubt) && client.world().now() >= save_due {
                if self.take_saved(part, shard).await.is_none() && is_lacking {
                    self.take_proven(part, shard).await;
                }
                save_due = client.world().now() + SAVE_ASKED_EVERY;
            }
            client.world().sleep(RETRY_PAUSE).await;
        }
    }

    async fn pull(
        &self,
        part: PartId,
        shard: &ShardState,
        held: CachedShard,
        source: Source,
    ) -> Result<(), CallError> {
        let (client, is_borrowed) = (&self.exchange.client, source != Source::Own);
        let lent =
            if let Source::Lender(lender) = source { Some((lender, held.weights.clone())) } else { None };
        let mut turn = self.take_turn().await;
        let share = *self.share_sent.lock();
        let unneeded = ((1.0 - share) * PULLS_PER_TRANSFER as f64) as usize;
        drop(turn.as_mut().and_then(|turn| turn.split(unneeded.min(PULLS_PER_TRANSFER - 1))));
        let expected_bytes = if is_borrowed { 0 } else { (share * shard.whole_bytes() as f64) as usize };
        let pull = ShardPull { part, held: Some(held), expected_bytes };
        let asked = client.world().now();
        let answer = client.pull_streamed(vec![pull]).all().await.pop().unwrap_or(Err(CallError::Timeout));
        self.exchange.note_pull(answer.as_ref().err());
        let (owner, answer) = answer.map(|answer| (answer.ticket.host, Published::from(answer)))?;
        self.is_trained.fetch_or(answer.version.step > 0, Ordering::Relaxed);
        // A small shard always comes whole, which says nothing of the others, unless it has yet to change.
        if !is_borrowed && (!is_sent_whole(shard.len) || answer.version.step == 0) {
            let sent = if is_sent_whole(shard.len) { 0 } else { client.bytes_pulled(part) };
            let mean = &mut *self.share_sent.lock();
            *mean += SHARE_SENT_EMA_RATE * ((sent as f64 / shard.whole_bytes() as f64).min(1.0) - *mean);
        }
        if self.exchange.saves.is_some() && shard.copy.lock().lacks_reference(&answer) {
            let is_another = |&(lender, _): &(PeerId, _)| {
                client.net().member_behind(lender) != client.net().member_behind(owner)
            };
            self.find_reference(part, shard, &answer, lent.filter(is_another).map(|(_, lent)| lent)).await;
        }
        let copy = &mut *shard.copy.lock();
        if !self.exchange.doubts(part, copy, &answer) {
            copy.take_answer(answer, asked, client.world().now());
        }
        Ok(())
    }

    /// For a first answer: the copy that another member has `lent` if that agrees with it, or else the save.
    async fn find_reference(
        &self,
        part: PartId,
        shard: &ShardState,
        answer: &Published,
        lent: Option<Arc<Quantized>>,
    ) {
        let (client, draw) = (&self.exchange.client, self.exchange.draw());
        if let Some(lent) = lent
            && Reference::new(&lent, 0, draw).distance(&answer.output, 0.0) <= DISTANCE_MOVED
        {
            return shard.copy.lock().set_reference(&lent, answer.version, draw);
        }
        if self.save_failed_at.lock().is_none_or(|then| client.world().since(then) > REFERENCE_PATIENCE) {
            if self.fetch_reference(part, shard, REFERENCE_PATIENCE).await.is_some() {
                return;
            }
            *self.save_failed_at.lock() = Some(client.world().now());
        }
        shard.copy.lock().believe_for_now(&answer.output, draw, client.world().now());
    }

    /// So that an honest shard seldom gets so far from its reference that it is doubted.
    async fn renew_references(self: Arc<Self>) {
        let (world, shards) = (self.exchange.client.world(), &self.exchange.shards);
        let mut in_turn = shards.iter().cycle().skip(self.exchange.draw() % shards.len().max(1));
        let mut turn_came = world.now();
        loop {
            let moved =
                shards.iter().filter_map(|(&part, shard)| Some((shard.copy.lock().moved_since?, part)));
            let mut pause = REFERENCE_PAUSE_MIN;
            let mut due = moved.min().map(|(_, part)| part);
            if due.is_none() && world.since(turn_came) >= UNMOVED_RENEWED_EVERY {
                let is_in_use = |(_, shard): &(_, &ShardState)| shard.copy.lock().heard > turn_came;
                due = in_turn.next().filter(is_in_use).map(|(&part, _)| part);
                turn_came = world.now();
            }
            if let Some(part) = due {
                let shard = &shards[&part];
                // One that can't be had goes to the back of the line.
                shard.copy.lock().moved_since.iter_mut().for_each(|since| *since = world.now());
                self.fetch_reference(part, shard, REFERENCE_PATIENCE).await;
                pause = pause.max(Duration::from_secs_f64(
                    shard.whole_bytes() as f64 / (REFERENCE_SHARE_OF_DELTAS * delta_bytes_per_s()),
                ));
            }
            world.sleep(pause).await;
        }
    }

    /// Asks one peer for a copy that is newer than ours, and from the owner's present epoch if we have one at all.
    async fn borrow(&self, part: PartId, shard: &ShardState, had_owner: bool) -> Option<Loan> {
        let client = &self.exchange.client;
        let _turn = self.take_turn().await;
        // An owner that has appeared meanwhile is asked first. At a run's start it need send nothing, while a
        // thousand requests to lenders, each booking the link for a whole shard, would take minutes.
        if !had_owner && client.round_trip(part).is_some() {
            return None;
        }
        let ours = shard.copy.lock().version();
        let at_least =
            ours.map_or(Version::default(), |ours| ours.next().max(client.epoch(part).unwrap_or(ours)));
        let mut rng = client.world().rng();
        let last = self.lender.lock().filter(|_| rng.random());
        let lender = last.or_else(|| client.net().peers().choose(&mut rng).copied())?;
        let deadline = client.world().now() + BORROW_TIMEOUT;
        // Before any owner is known, most likely nobody has anything to lend.
        let expected_bytes = client.epoch(part).map_or(0, |_| shard.whole_bytes());
        let lent =
            client.net().call_expecting(lender, &Borrow { part, at_least }, expected_bytes, deadline).await;
        // A lender that was barely in time would be swamped if it were asked every other time.
        let was_prompt = client.world().now() + BORROW_TIMEOUT / 2 < deadline;
        if lent.is_err() || !was_prompt {
            self.lender.lock().take_if(|last| *last == lender);
        }
        let (version, weights) =
            lent.ok()?.filter(|(_, weights)| weights.check_weights(shard.len).is_ok())?;
        if was_prompt {
            *self.lender.lock() = Some(lender);
        }
        self.is_trained.fetch_or(version.step > 0, Ordering::Relaxed);
        let held = CachedShard::new(weights);
        if self.exchange.saves.is_none() {
            shard.copy.lock().take_lent(version, &held, client.world().now());
        }
        Some(Loan { lender, copy: held })
    }

    /// Trains on a copy whose hash the shard's owner has signed, in the latest epoch that any peer can prove. A past owner can
    /// sign anything, so the lender must be another member.
    async fn take_proven(&self, part: PartId, shard: &ShardState) -> Option<()> {
        let (client, _turn) = (&self.exchange.client, self.take_turn().await);
        let (net, world) = (client.net(), client.world());
        let peers = Vec::from_iter(net.peers().choose_multiple(&mut world.rng(), PROOFS_ASKED).copied());
        let ask = |peer| async move {
            let proof =
                net.call_expecting(peer, &AskProof(part), 0, world.now() + BORROW_TIMEOUT).await.ok()??;
            let lender = Some(peer).filter(|&peer| net.member_behind(peer) != proof.served.host);
            Some((client.check_shard(part, &proof)?, lender))
        };
        let mut offers = Vec::from_iter(join_all(peers.into_iter().map(ask)).await.into_iter().flatten());
        offers.sort_by_key(|&((version, _), _)| Reverse(version));
        let ((newest, _), _) = *offers.first()?;
        offers.retain(|&((version, _), _)| version.same_epoch(newest));
        for ((version, hash), lender) in offers {
            let Some(lender) = lender else { continue };
            let (borrow, deadline) = (Borrow { part, at_least: version }, world.now() + BORROW_TIMEOUT);
            if let Ok(Some((_, weights))) =
                net.call_expecting(lender, &borrow, shard.whole_bytes(), deadline).await
                && weights.check_weights(shard.len).is_ok()
                && weights.fingerprint() == hash
            {
                let mut copy = shard.copy.lock();
                if copy.version().is_none() {
                    copy.set_reference(&weights, version, self.exchange.draw());
                    copy.take_lent(version, &CachedShard { weights, fingerprint: hash }, world.now());
                }
                return Some(());
            }
        }
        None
    }

    async fn pull_since_save(&self, part: PartId, shard: &ShardState) -> Option<()> {
        let _turn = self.fetching_save.lock().await;
        let patience =
            REFERENCE_PATIENCE + Duration::from_secs_f64(shard.whole_bytes() as f64 / delta_bytes_per_s());
        let (version, weights) = self.fetch_reference(part, shard, patience).await?;
        let saved = CachedShard::new(weights.into());
        shard.copy.lock().take_saved(version, &saved, self.exchange.client.world().now());
        self.pull(part, shard, saved, Source::Save).await.ok()
    }

    async fn take_saved(&self, part: PartId, shard: &ShardState) -> Option<()> {
        let (version, weights) = self.fetch_reference(part, shard, SAVE_ASKED_EVERY).await?;
        let now = self.exchange.client.world().now();
        shard.copy.lock().take_saved(version, &CachedShard::new(weights.into()), now);
        Some(())
    }

    /// Returns the shard's last save, with which its answers are now compared.
    async fn fetch_reference(
        &self,
        part: PartId,
        shard: &ShardState,
        patience: Duration,
    ) -> Option<(Version, Quantized)> {
        let (world, SavedParts(fetch)) = (self.exchange.client.world(), self.exchange.saves.as_ref()?);
        let Some((version, weights)) = world.within(patience, fetch(part)).await.flatten() else {
            shard.copy.lock().follow_own_copy(self.exchange.draw(), world.now());
            return None;
        };
        world.meter().count("shard_saves_fetched", "", 1);
        shard.copy.lock().set_save_as_reference(&weights, version, self.exchange.draw());
        Some((version, weights))
    }

    async fn take_turn(&self) -> Option<SemaphorePermit<'_>> {
        let turn = self.transfers.acquire_many(PULLS_PER_TRANSFER as u32).await.ok();
        while self.exchange.is_congested() {
            self.exchange.client.world().sleep(RETRY_PAUSE).await;
        }
        self.backpressure.wait_for_room().await;
        turn
    }
}
