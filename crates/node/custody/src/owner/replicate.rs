//! Step 4 of a [save](super::save): getting a batch's checkpoints onto other disks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hivemesh_ids::PeerId;
use hivemesh_ids::stand_in::scaled;

use super::PartOwner;
use super::draft::Draft;
use super::setback::Hindrance;
use crate::limits::{BUNDLE_BYTES_MAX, CALL_TIME, COPIES, COPIES_MIN, TRANSFER_BYTES_PER_S_MIN};
use crate::receipt::{StorageReceipt, Voucher};
use crate::retrieve::transfer_time;
use crate::wire::{CopyOffer, ShowReceipts, StoreCopies, StoreReply};

/// A partner is asked last once it has this many marks. It gets one when a save goes ahead without it, and all of them
/// when a save fails for want of it.
const MARKS_MAX: u8 = 2;
/// How long a save that has its three copies waits for the rest, besides half the time that they took.
const STRAGGLER_WAIT: Duration = Duration::from_millis(2500);
/// How often a save that is under way looks whether its holders still answer: a round trip.
const HOLDERS_CHECKED_EVERY: Duration = Duration::from_secs(1);
/// An ordinary batch that has not got its copies in this time is broken off if a repair is waiting.
const GIVES_WAY_AFTER: Duration = Duration::from_secs(5);
/// Repairs that take this long for each further copy make only three.
const SPARING_FROM: Duration = Duration::from_secs(3);
/// Each attempt gets twice the time of the one that failed, so many times. That is enough at 0.06 Mbps.
const DOUBLINGS_MAX: u32 = 4;
/// A partner whose transfers have failed is asked last for this long.
const PARTNER_BACKOFF: Duration = Duration::from_secs(60);

/// For each partner whose last transfers have failed: its marks, and when it got the last.
#[derive(Default)]
pub struct FailedTransfers(BTreeMap<PeerId, (u8, Instant)>);

/// One bundle for one peer: some of the drafts, by their places in the batch.
type Transfer = (PeerId, Vec<usize>);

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
        let resent_bytes: usize = resent.map(|draft| draft.copy.checkpoint.bytes.len()).sum();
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
        let mut unsent = plan_transfers(drafts, &candidates, is_worth_asking, |draft| {
            match is_sparing && draft.is_resent && draft.is_urgent {
                true => COPIES_MIN,
                false => context.layout.copies_wanted(draft.part()),
            }
        });
        let bases = unsent
            .iter()
            .flat_map(|(peer, places)| places.iter().map(|&place| drafts[place].extra_bytes_for(*peer)));
        let upload_bytes = unsent.iter().map(|(_, places)| bytes_of(drafts, places)).chain(bases).sum();
        // Each attempt begins again from nothing, so a link or a disk that is too slow for one would otherwise never save.
        let misses = drafts.iter().map(|draft| draft.misses).max().unwrap_or(0);
        let usual_timeout = transfer_time(upload_bytes);
        let (began, timeout) = (world.now(), usual_timeout * (1 << misses.min(DOUBLINGS_MAX)));
        let (mut deadline, mut has_enough) = (began + timeout, false);
        let (mut sending, mut refusers) = (FuturesUnordered::new(), BTreeSet::new());
        let mut unanswered = BTreeMap::<PeerId, usize>::new();
        loop {
            let is_ready = |(peer, places): &mut Transfer| {
                // The owner's own copy waits for a holder's receipt, which is kept with it.
                *peer != context.id() || places.iter().all(|&place| !drafts[place].vouchers.is_empty())
            };
            for (peer, places) in unsent.extract_if(.., is_ready) {
                *unanswered.entry(peer).or_default() += 1;
                let requests = self.requests(peer, places.iter().map(|&place| &drafts[place]).collect());
                sending.push(async move { (peer, places, self.send(peer, requests, timeout).await) });
            }
            match world.before(deadline.min(world.now() + HOLDERS_CHECKED_EVERY), sending.next()).await {
                // A holder has signed for a bundle.
                Some(Some((peer, places, Ok(voucher)))) => {
                    for place in places {
                        let Draft { holders, vouchers, .. } = &mut drafts[place];
                        holders.push(peer);
                        if peer != context.id() {
                            vouchers.push(voucher.clone());
                        }
                    }
                    unanswered.entry(peer).and_modify(|bundles| *bundles -= 1);
                }
                // It has refused, or the call has failed.
                Some(Some((peer, places, Err(why)))) => {
                    places
                        .into_iter()
                        .for_each(|place| drafts[place].is_refused |= why == Hindrance::Refused);
                    refusers.insert(peer);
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
            if may_give_way && is_long && self.is_repair_waiting(council, drafts) {
                return true;
            }
            if !has_enough && drafts.iter().all(|draft| draft.holders.len() >= COPIES_MIN) {
                (deadline, has_enough) = (world.now() + straggler_wait(drafts, world.since(began)), true);
            }
            let has_dropped_out =
                |peer: &PeerId| refusers.contains(peer) || context.directory.net.is_silent(*peer);
            let dropped_out: Vec<PeerId> = candidates.iter().copied().filter(has_dropped_out).collect();
            // The extra time is not for holders that have fallen silent, unless that may be this link's doing.
            let is_overtime = !was_slow && world.since(began) >= usual_timeout;
            if (has_enough || is_overtime)
                && unanswered.iter().all(|(peer, &bundles)| bundles == 0 || dropped_out.contains(peer))
            {
                break;
            }
            let spares: Vec<PeerId> =
                candidates.iter().copied().filter(|peer| !dropped_out.contains(peer)).collect();
            unsent.extend(plan_transfers(
                drafts,
                &spares,
                |_, _| true,
                |draft| {
                    let was_asked_in_vain =
                        |peer: &&PeerId| dropped_out.contains(peer) && !draft.holders.contains(peer);
                    COPIES_MIN + draft.asked.iter().filter(was_asked_in_vain).count()
                },
            ));
        }
        let FailedTransfers(failures) = &mut self.council(council).failed_transfers;
        for (peer, bundles) in unanswered {
            let marks = failures.remove(&peer).map_or(0, |(marks, _)| marks);
            if bundles > 0 {
                failures.insert(
                    peer,
                    (marks.saturating_add(if has_enough { 1 } else { MARKS_MAX }), world.now()),
                );
            }
        }
        false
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
        offers.map(|offers| StoreCopies { offers, vouchers: vouchers.clone() })
    }

    async fn send(
        &self,
        holder: PeerId,
        [first, with_bases]: [StoreCopies; 2],
        timeout: Duration,
    ) -> Result<Voucher, Hindrance> {
        let directory = &self.context.directory;
        let omits_base = |offer: &CopyOffer| {
            offer.training.is_some() && offer.copy.base().is_some() && offer.base.is_none()
        };
        let mut reply = directory.call(holder, &first, timeout).await.or(Err(Hindrance::Unreached))?;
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

/// How long a save whose first three copies `took` this long waits for the rest. A new holder is also given time to
/// receive the bases. Otherwise it would always be too late, and would never come to have one.
fn straggler_wait(drafts: &[Draft], took: Duration) -> Duration {
    let extra_bytes = |draft: &Draft| {
        let awaited = draft.asked.iter().filter(|peer| !draft.holders.contains(peer));
        awaited.map(|&peer| draft.extra_bytes_for(peer)).max().unwrap_or(0)
    };
    let extra_s = drafts.iter().map(extra_bytes).sum::<usize>() as f64 / scaled(TRANSFER_BYTES_PER_S_MIN);
    STRAGGLER_WAIT + took / 2 + Duration::from_secs_f64(extra_s)
}

/// Chooses more peers for each draft, until the `wanted` number have been asked: its heir first, and then the
/// `candidates` in order. Returns the bundles to send them.
fn plan_transfers(
    drafts: &mut [Draft],
    candidates: &[PeerId],
    is_worth_asking: impl Fn(&Draft, PeerId) -> bool,
    wanted: impl Fn(&Draft) -> usize,
) -> Vec<Transfer> {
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
