//! Step 4 of a [save](super::save): getting a batch's checkpoints onto other disks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hivemesh_ids::stand_in::scaled;
use hivemesh_ids::{Fingerprint, PeerId};

use super::PartOwner;
use super::delivery::{Bundle, Delivery, Hop, links};
use super::draft::Draft;
use super::due::SizeClass;
use super::setback::Hindrance;
use crate::PartState;
use crate::checkpoint::{Checkpoint, Copies, hashing};
use crate::limits::{BUNDLE_BYTES_MAX, CALL_TIME, COPIES, COPIES_MIN, TRANSFER_BYTES_PER_S_MIN};
use crate::receipt::{StorageReceipt, Voucher};
use crate::retrieve::transfer_time;
use crate::wire::{CopyOffer, Relay, ShowReceipts, StoreCopies, StoreReply};

/// A partner is asked last once it has this many marks. It gets one when a save goes ahead without it, and all of them
/// when a save fails for want of it.
const MARKS_MAX: u8 = 2;
/// How long a save that has its three copies waits for the rest, besides half the time that they took.
const STRAGGLER_WAIT: Duration = Duration::from_millis(2500);
/// How often a save that is under way looks whether its holders still answer: a round trip.
const HOLDERS_CHECKED_EVERY: Duration = Duration::from_secs(1);
/// An ordinary batch that has not got its copies in this time is broken off if a repair is waiting, unless it is cheap.
const GIVES_WAY_AFTER: Duration = Duration::from_secs(5);
/// Repairs that take this long for each further copy make only three.
const SPARING_FROM: Duration = Duration::from_secs(3);
/// Each attempt gets twice the time of the one that failed, so many times. That is enough at 0.06 Mbps.
const DOUBLINGS_MAX: u32 = 4;
/// A partner whose transfers have failed is asked last for this long.
const PARTNER_BACKOFF: Duration = Duration::from_secs(60);
/// The slowest planned link sends a smaller delta to two more holders in less than the round trips that a chain adds.
const RELAYED_BYTES_MIN: usize = 128 << 10;
/// Transfers have at least this share of an uplink.
const UPLINK_SHARE_MIN: f64 = 0.25;

/// For each partner whose last transfers have failed: its marks, and when it got the last.
#[derive(Default)]
pub struct FailedTransfers(BTreeMap<PeerId, (u8, Instant)>);

impl PartOwner {
    /// Sends each holder its share in few bundles, and notes in the drafts who has synced what. If so many fail or fall
    /// silent that a checkpoint would be short of three copies, it asks spares. Returns whether it gave way to a repair.
    pub(super) async fn replicate(
        &self,
        council: u16,
        drafts: &mut [Draft],
        may_give_way: bool,
        passed_over: &[PeerId],
    ) -> bool {
        let gave_way = self.send_to_holders(council, drafts, may_give_way, passed_over).await;
        drafts.iter().for_each(|draft| self.council(council).sources.end(draft.part(), self.world().now()));
        self.show_receipts(council, drafts);
        gave_way
    }

    async fn send_to_holders(
        &self,
        council: u16,
        drafts: &mut [Draft],
        may_give_way: bool,
        passed_over: &[PeerId],
    ) -> bool {
        let (context, world, mut candidates) = (&self.context, self.world(), self.candidate_holders(council));
        candidates.retain(|peer| !passed_over.contains(peer));
        // Where one more copy of each takes long, every part gets its third before any gets a fourth.
        let resent = drafts.iter().filter(|draft| draft.is_resent && draft.is_urgent);
        let size = drafts.first().map_or(SizeClass::Small, |draft| self.size_of(draft.part()));
        let is_large = size == SizeClass::Large;
        let is_cheap = drafts.iter().all(|draft| self.is_cheap(draft.part(), draft.payload().len()));
        let must_give_way =
            |drafts: &[Draft]| may_give_way && !is_cheap && self.is_repair_waiting(council, size, drafts);
        // It was let past the repairs because its last delta was cheap.
        if is_large && must_give_way(drafts) {
            return true;
        }
        let resent_bytes = resent.map(|draft| draft.copy.checkpoint.bytes.len()).sum::<usize>()
            + if is_large { self.large_bytes_to_repair(council, drafts) } else { 0 };
        let is_sparing =
            resent_bytes as u64 > context.directory.net.uplink_bytes_per_s() * SPARING_FROM.as_secs();
        // A collapsed link hands over by deltas alone, if those make three copies. The heir makes the rest. Its shards are
        // about to go, so their other saves make do with four, or the handover would wait behind whole checkpoints.
        let was_slow = context.link.lock().is_slow();
        let is_worth_asking = |draft: &Draft, peer| {
            let has_base = |&&peer: &&PeerId| draft.extra_bytes_for(peer) == 0;
            let is_hurried =
                was_slow && !draft.is_urgent && (!may_give_way || context.layout.is_shard(draft.part()));
            let enough = if may_give_way { COPIES } else { COPIES_MIN };
            !is_hurried || has_base(&&peer) || candidates.iter().filter(has_base).count() < enough
        };
        let bundles = plan_transfers(drafts, &candidates, is_worth_asking, |draft| {
            match is_sparing && draft.is_resent && draft.is_urgent {
                true => COPIES_MIN,
                false => context.layout.copies_wanted(draft.part()),
            }
        });
        // Every wait allows for the other batches on the same links.
        let sharing = if is_large { self.large_batches_under_way().max(1) } else { 1 };
        // A part is alone on its way if the uplink keeps up. The owner then sends it sooner than another holder would.
        // A holder that is nearly full takes the first that come, and along chains the oldest might never be first.
        let may_relay =
            (drafts.len() * sharing > 1 && drafts.iter().all(|draft| draft.refusals == 0)) || was_slow;
        let patience = self.form_chains(drafts, may_relay, sharing).await;
        let chain = drafts.first().map(|draft| links(context.id(), draft)).filter(|chain| chain.len() > 1);
        let first = chain
            .and_then(|chain| self.council(council).sources.choose(drafts[0].part(), &chain, world.now()));
        let bases = bundles
            .iter()
            .flat_map(|(peer, places)| places.iter().map(|&place| drafts[place].extra_bytes_for(*peer)));
        let upload_bytes =
            bundles.iter().map(|(_, places)| bytes_of(drafts, places)).chain(bases).sum::<usize>();
        // Each attempt begins again from nothing, so a link or a disk that is too slow for one would otherwise never save.
        let misses = drafts.iter().map(|draft| draft.misses).max().unwrap_or(0);
        let usual_timeout = transfer_time(sharing * upload_bytes);
        let (began, timeout) = (world.now(), usual_timeout * (1 << misses.min(DOUBLINGS_MAX)));
        let (mut deadline, mut has_enough) = (began + timeout, false);
        let (mut sending, mut refusers) = (FuturesUnordered::new(), BTreeSet::new());
        let (mut delivery, mut dropped_out) = (Delivery::new(context.id(), patience), Vec::new());
        delivery.add(bundles, drafts, first);
        loop {
            for begun in delivery.begin(drafts, &dropped_out, world.now()) {
                let (peer, bundle) = (begun.peer, Vec::from_iter(begun.places.iter().map(|&at| &drafts[at])));
                let relay = self.relay(peer, bundle[0], begun.hop, &candidates).filter(|_| may_relay);
                let base_bytes = drafts.iter().map(|draft| draft.extra_bytes_for(peer)).sum::<usize>();
                let times = [patience + at_least_rate(sharing * base_bytes), timeout];
                let requests = self.requests(peer, bundle);
                sending.push(async move { (begun, self.send(peer, requests, relay, times).await) });
            }
            match world.before(deadline.min(world.now() + HOLDERS_CHECKED_EVERY), sending.next()).await {
                // A holder has signed for a bundle.
                Some(Some((begun, Ok(voucher)))) => {
                    for place in begun.places {
                        let Draft { holders, vouchers, .. } = &mut drafts[place];
                        holders.push(begun.peer);
                        if begun.peer != context.id() {
                            vouchers.push(voucher.clone());
                        }
                    }
                    delivery.end(begun.number, true);
                }
                // It has refused, or the call has failed.
                Some(Some((begun, Err(why)))) => {
                    for place in begun.places {
                        drafts[place].is_refused |= why == Hindrance::Refused;
                    }
                    refusers.insert(begun.peer);
                    delivery.end(begun.number, false);
                }
                // Nobody has answered lately, so it is time to look for holders that have fallen silent.
                None if world.now() < deadline => {}
                // Nothing is left on its way, or the time is up.
                Some(None) | None => break,
            }
            // The batch was sized for a link that has since collapsed, and the handover of its shards waits behind it.
            if !was_slow && context.link.lock().is_slow() {
                return false;
            }
            let is_long = !has_enough && world.since(began) >= GIVES_WAY_AFTER;
            if is_long && must_give_way(drafts) {
                return true;
            }
            if !has_enough && drafts.iter().all(|draft| draft.holders.len() >= COPIES_MIN) {
                (deadline, has_enough) = (
                    world.now() + straggler_wait(context.id(), drafts, world.since(began), patience, sharing),
                    true,
                );
            }
            let has_dropped_out =
                |peer: &PeerId| refusers.contains(peer) || context.directory.net.is_silent(*peer);
            dropped_out = candidates.iter().copied().filter(has_dropped_out).collect();
            // The extra time is not for holders that have fallen silent, unless that may be this link's doing.
            let is_overtime = !was_slow && world.since(began) >= usual_timeout;
            if (has_enough || is_overtime) && !delivery.awaits_any(&dropped_out) {
                break;
            }
            let spares: Vec<PeerId> =
                candidates.iter().copied().filter(|peer| !dropped_out.contains(peer)).collect();
            let for_spares = plan_transfers(
                drafts,
                &spares,
                |_, _| true,
                |draft| {
                    let was_asked_in_vain =
                        |peer: &&PeerId| dropped_out.contains(peer) && !draft.holders.contains(peer);
                    COPIES_MIN + draft.asked.iter().filter(was_asked_in_vain).count()
                },
            );
            delivery.add(for_spares, drafts, None);
        }
        let FailedTransfers(failures) = &mut self.council(council).failed_transfers;
        for draft in drafts.iter().filter(|_| is_large) {
            let bases = draft.asked.iter().filter(|&&peer| draft.extra_bytes_for(peer) > 0).count();
            let (part, bytes, took_s) =
                (draft.part().0, draft.payload().len(), world.since(began).as_secs_f32());
            let (asked, signed) = (draft.asked.len(), &draft.holders);
            tracing::debug!(part, bytes, took_s, sharing, asked, ?signed, bases, "a large save was sent");
        }
        for (peer, has_signed) in delivery.outcomes() {
            let (marks, last) = failures.remove(&peer).unzip();
            // Saves that were on their way together have met one mishap.
            let new = if has_enough { u8::from(last <= Some(began)) } else { MARKS_MAX };
            if !has_signed {
                let marked = last.filter(|_| new == 0).unwrap_or(world.now());
                failures.insert(peer, (marks.unwrap_or(0).saturating_add(new), marked));
            }
        }
        false
    }

    /// Names the deltas that are to travel along chains. Returns how long a holder in a chain is waited for.
    async fn form_chains(&self, drafts: &mut [Draft], may_relay: bool, sharing: usize) -> Duration {
        let mut relayed_bytes = 0;
        for draft in drafts {
            let (part, label, bytes) = (draft.part(), draft.copy.checkpoint.label, draft.payload().clone());
            draft.relayed = None;
            if may_relay && self.may_be_fetched(draft) && bytes.len() >= scaled(RELAYED_BYTES_MIN) {
                relayed_bytes += bytes.len();
                let state = PartState { version: label.version, weights: Fingerprint::default(), bytes };
                let (length, name) =
                    (state.bytes.len(), move || Checkpoint::new(part, state, label.rollback));
                draft.relayed = Some(hashing(self.world(), length, name).await.label);
            }
        }
        let uplink_bytes_per_s = self.context.directory.net.uplink_bytes_per_s().max(1) as f64;
        let bytes_per_s = (UPLINK_SHARE_MIN * uplink_bytes_per_s).min(scaled(TRANSFER_BYTES_PER_S_MIN));
        CALL_TIME + Duration::from_secs_f64((sharing * relayed_bytes) as f64 / bytes_per_s)
    }

    /// Whether holders may be left to fetch the draft's bytes, or its base, from each other. After an attempt that reached too
    /// few, the owner relies on nobody else. On a link that has collapsed it takes two, since the first is mostly the link's doing.
    fn may_be_fetched(&self, draft: &Draft) -> bool {
        let misses_max = u32::from(self.context.link.lock().is_slow());
        self.size_of(draft.part()) == SizeClass::Large && draft.misses <= misses_max
    }

    /// What `peer` is told of the other holders. Only `candidates` that still answer are named.
    fn relay(&self, peer: PeerId, draft: &Draft, hop: Hop, candidates: &[PeerId]) -> Option<Relay> {
        let me = self.context.id();
        (peer != me && self.may_be_fetched(draft)).then_some(())?;
        let base = draft.base_copies().and_then(|Copies { label, mut holders }| {
            let is_running =
                |holder| candidates.contains(&holder) && !self.context.directory.net.is_silent(holder);
            holders.retain(|&holder| holder != peer && is_running(holder));
            if holders.len() > 2 {
                holders.retain(|&holder| holder != me);
            }
            // They take turns. With several to choose from, a holder that is slow itself would come to fetch from them all. And
            // a lone one has enough to send, as a founder has with its import.
            let first = (holders.len() > 1).then(|| draft.turn() % holders.len())?;
            holders.rotate_left(first);
            // But a part that is down to two copies must not wait for the slower of them (`journal/a-slow-holder.md`).
            holders.truncate(if draft.is_urgent { 2 } else { 1 });
            Some(Copies { label, holders })
        });
        let others = base.iter().flat_map(|base| &base.holders).chain(&hop.source);
        let others = BTreeSet::from_iter(others.copied().filter(|&other| other != me));
        Some(Relay {
            label: draft.relayed.unwrap_or(draft.copy.checkpoint.label),
            bytes: draft.payload().len() as u32,
            source: hop.source,
            is_passed_on: hop.is_passed_on,
            contacts: self.context.directory.contacts(others),
            base,
        })
    }

    /// Strikes out the `doubted` holders, and sends what that leaves short of copies to any but the `passed_over`. A
    /// draft for which too few are found stays as it was, since its holders may yet be heard from. Returns
    /// whether none did.
    pub(super) async fn replace_holders(
        &self,
        council: u16,
        drafts: &mut [Draft],
        doubted: &[PeerId],
        passed_over: &[PeerId],
    ) -> bool {
        let mut replaced = drafts.to_vec();
        replaced.iter_mut().for_each(|draft| draft.strike_out(doubted));
        let mut short = Vec::from_iter(replaced.extract_if(.., |draft| !draft.can_be_committed()));
        self.replicate(council, &mut short, false, passed_over).await;
        replaced.extend(short.into_iter().filter(Draft::can_be_committed));
        let is_complete = replaced.len() == drafts.len();
        for new in replaced {
            if let Some(draft) = drafts.iter_mut().find(|draft| draft.part() == new.part()) {
                *draft = new;
            }
        }
        is_complete
    }

    /// This node and then the partners that its leader has named. Those that have been failing come last.
    fn candidate_holders(&self, council: u16) -> Vec<PeerId> {
        let own = self.context.store.is_writable().then(|| self.context.id());
        let mut candidates: Vec<PeerId> =
            own.into_iter().chain(self.membership(council).partners()).collect();
        let FailedTransfers(failures) = &mut self.council(council).failed_transfers;
        failures.retain(|_, (_, last)| self.world().since(*last) < PARTNER_BACKOFF);
        candidates.sort_by_key(|&peer| {
            self.context.directory.net.is_silent(peer)
                || self.failed_challenges.lock().is_unreliable(peer)
                || failures.get(&peer).is_some_and(|&(marks, _)| marks >= MARKS_MAX)
        });
        candidates
    }

    /// A follower appends its leader's own save only once it has seen a receipt (`replica/validation/own_saves.rs`). This node's
    /// own replica keeps them in any case, since it may come to lead before they are committed.
    fn show_receipts(&self, council: u16, drafts: &[Draft]) {
        let (directory, me) = (&self.context.directory, self.context.id());
        let complete = drafts.iter().filter(|draft| draft.can_be_committed());
        let mut vouchers = Vec::from_iter(complete.filter_map(|draft| draft.vouchers.first().cloned()));
        vouchers.sort_by_key(|voucher| voucher.receipt.signature);
        vouchers.dedup();
        let Some(replica) = self.membership(council).replica().filter(|_| !vouchers.is_empty()) else {
            return;
        };
        replica.note_receipts(me, vouchers.clone());
        let signers = directory.with_chain(council, |chain| chain.signers().peers.clone());
        let shown = Arc::new(ShowReceipts { council, vouchers });
        for follower in signers.filter(|_| replica.leads()).into_iter().flatten().filter(|&peer| peer != me) {
            let (directory, shown) = (directory.clone(), shown.clone());
            self.world()
                .spawn(async move { directory.call(follower, &*shown, CALL_TIME).await.unwrap_or_default() });
        }
    }

    /// A bundle for `peer`, and the same with every base, in case it has lost one.
    fn requests(&self, peer: PeerId, drafts: Vec<&Draft>) -> [StoreCopies; 2] {
        let is_own = peer == self.context.id();
        let offers = [false, true].map(|has_lost_base| {
            let offer = |draft: &&Draft| match is_own {
                true => draft.unchecked_offer(),
                false => draft.offer(peer, has_lost_base),
            };
            drafts.iter().map(offer).collect::<Vec<CopyOffer>>()
        });
        let checks = drafts.iter().filter(|_| is_own).filter_map(|draft| draft.vouchers.first());
        let mut vouchers: Vec<Voucher> = checks.cloned().collect();
        vouchers.dedup();
        if !is_own {
            let entries = offers[0].iter().map(CopyOffer::receipt_entry).collect();
            vouchers.push(Voucher::sign(&self.context.directory.net, entries));
        }
        offers.map(|offers| StoreCopies { offers, vouchers: vouchers.clone(), relay: None })
    }

    /// A holder that can't fetch in time what the `relay` leaves to it is sent that after all. Either it or its source may be
    /// at fault, so that counts against neither.
    async fn send(
        &self,
        holder: PeerId,
        [mut first, mut with_bases]: [StoreCopies; 2],
        relay: Option<Relay>,
        [fetching_time, timeout]: [Duration; 2],
    ) -> Result<Voucher, Hindrance> {
        let directory = &self.context.directory;
        let omits_base = |offer: &CopyOffer| {
            offer.training.is_some() && offer.copy.base().is_some() && offer.base.is_none()
        };
        let mut fetched = None;
        if let Some(relay) = relay {
            if let Some(lean) = without_what_is_fetched(&first, &relay) {
                let reply = directory.call(holder, &lean, fetching_time).await;
                fetched = reply.ok().filter(|reply| *reply != StoreReply::NeedsBase);
                tracing::debug!(is_fetched = fetched.is_some(), "a holder was left to fetch a save");
            }
            first.relay = Some(Relay { source: None, ..relay });
            with_bases.relay.clone_from(&first.relay);
        }
        let mut reply = match fetched {
            Some(reply) => reply,
            None => directory.call(holder, &first, timeout).await.or(Err(Hindrance::Unreached))?,
        };
        if reply == StoreReply::NeedsBase && first.offers.iter().any(omits_base) {
            reply = directory.call(holder, &with_bases, timeout).await.or(Err(Hindrance::Unreached))?;
        }
        let StoreReply::Signed(signature, certificate) = reply else { return Err(Hindrance::Refused) };
        let receipt = StorageReceipt { holder, entries: first.receipt_entries(), signature };
        // One false receipt would make the leader refuse the whole batch.
        Some(Voucher { receipt, certificate: certificate.map(|boxed| *boxed) })
            .filter(|voucher| holder == self.context.id() || voucher.is_from_a_member(&directory.net))
            .ok_or(Hindrance::Unreached)
    }
}

/// `None` if the request has nothing that the holder could fetch.
fn without_what_is_fetched(request: &StoreCopies, relay: &Relay) -> Option<StoreCopies> {
    let mut lean = StoreCopies { relay: Some(relay.clone()), ..request.clone() };
    let offer = lean.offers.first_mut()?;
    let omits_base = offer.base.take_if(|_| relay.base.is_some()).is_some();
    if relay.source.is_some() {
        offer.copy.checkpoint.bytes = Bytes::new();
    }
    (omits_base || relay.source.is_some()).then_some(lean)
}

fn at_least_rate(bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / scaled(TRANSFER_BYTES_PER_S_MIN))
}

/// How long a save whose first three copies `took` this long waits for the rest. A new holder is also given time to
/// receive the bases, unless one of those three had to as well. Otherwise it would always be too late, and would never come to
/// have one. The last of a chain has time to ask its source in vain, and then to be sent the delta.
fn straggler_wait(
    owner: PeerId,
    drafts: &[Draft],
    took: Duration,
    patience: Duration,
    sharing: usize,
) -> Duration {
    let (mut base_bytes, mut in_chain) = (0, Duration::ZERO);
    for draft in drafts {
        let awaited = draft.asked.iter().filter(|&&peer| peer != owner && !draft.holders.contains(&peer));
        let awaited = Vec::from_iter(awaited.map(|&peer| draft.extra_bytes_for(peer)));
        if draft.vouchers.iter().all(|voucher| draft.extra_bytes_for(voucher.receipt.holder) == 0) {
            base_bytes += awaited.iter().max().unwrap_or(&0);
        }
        if draft.relayed.is_some() && awaited.contains(&0) {
            in_chain = 2 * patience;
        }
    }
    STRAGGLER_WAIT + took / 2 + in_chain + at_least_rate(sharing * base_bytes)
}

/// Chooses more peers for each draft, until the `wanted` number have been asked: its heir first, and then the
/// `candidates` in order. Returns the bundles to send them.
fn plan_transfers(
    drafts: &mut [Draft],
    candidates: &[PeerId],
    is_worth_asking: impl Fn(&Draft, PeerId) -> bool,
    wanted: impl Fn(&Draft) -> usize,
) -> Vec<Bundle> {
    let mut bundles = BTreeMap::<PeerId, Vec<Vec<usize>>>::new();
    for place in 0..drafts.len() {
        let wanted = wanted(&drafts[place]);
        for peer in drafts[place].heir.into_iter().chain(candidates.iter().copied()) {
            if drafts[place].asked.len() >= wanted
                || drafts[place].asked.contains(&peer)
                || !is_worth_asking(&drafts[place], peer)
            {
                continue;
            }
            drafts[place].asked.push(peer);
            let has_room = |bundle: &&mut Vec<usize>| {
                let parts_max = drafts[place].bundle_parts_max();
                bundle.len() < parts_max
                    && bundle.iter().all(|&other| drafts[other].bundle_parts_max() == parts_max)
                    && bytes_of(drafts, bundle) + bytes_of(drafts, &[place]) <= scaled(BUNDLE_BYTES_MAX)
            };
            let bundles = bundles.entry(peer).or_default();
            match bundles.last_mut().filter(has_room) {
                Some(bundle) => bundle.push(place),
                None => bundles.push(vec![place]),
            }
        }
    }
    let each = |(peer, bundles): (_, Vec<_>)| bundles.into_iter().map(move |places| (peer, places));
    bundles.into_iter().flat_map(each).collect()
}

fn bytes_of(drafts: &[Draft], places: &[usize]) -> usize {
    places.iter().map(|&place| drafts[place].copy.checkpoint.bytes.len()).sum()
}
