//! A holder's side of a save (`owner/save.rs`). It takes a checkpoint only from the part's owner, and only if honest
//! training could have made it from the last save.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use hivemesh_ids::{PartId, PeerId};
use hivemesh_world::{Offence, Suspicion};

use super::CopyHolder;
use crate::checkpoint::{Checkpoint, Digest, hashing};
use crate::checkpoint_store::Bundle;
use crate::limits::{BUNDLE_BYTES_MAX, BUNDLE_PARTS_MAX, CHECKPOINT_SLACK_BYTES, HOLDERS_MAX};
use crate::receipt::{CLOCK_SLACK, FIRST_CREDIT, StorageReceipt};
use crate::wire::{
    AskSaveStatus, AskUnsaved, CopyOffer, PartCopy, SaveStatus, StoreCopies, StoreReply, Unsaved,
};
use crate::{IMPORTED, PartHost};

/// The nearest replica may be behind, and the next may be dead. Asking all would make each refusal cost a dozen calls.
const REPLICAS_ASKED_MAX: usize = 3;

enum BadOffer {
    /// Its base isn't here, or it is damaged.
    Unusable,
    /// No training could have made it. This has the evidence, in words.
    Implausible(PartId, String),
}

impl CopyHolder {
    pub async fn store(&self, from: PeerId, mut request: StoreCopies) -> StoreReply {
        let (net, entries) = (&self.context.directory.net, request.receipt_entries());
        let signed = || {
            StoreReply::Signed(
                StorageReceipt::sign(net.identity(), &entries),
                net.certificate().map(Box::new),
            )
        };
        #[cfg(feature = "hostile")]
        if self.keeps_nothing() {
            return signed();
        }
        let copies: Vec<PartCopy> = request.offers.iter().map(|offer| offer.copy.clone()).collect();
        let keep = async |copies: Vec<PartCopy>, vouchers| {
            let are_current = || copies.iter().all(|copy| self.is_current(copy));
            let bundle = Bundle { sender: from, copies: copies.clone(), vouchers };
            // It checks again after the write, since a new generation's census may have missed a file that was being written.
            if are_current() && self.context.store.put(bundle).await && are_current() {
                signed()
            } else {
                StoreReply::Refused
            }
        };
        if from == self.context.id() {
            return keep(copies, request.vouchers).await;
        }
        // The council is asked first, so that nothing large is held while a peer is waited for.
        if !self.is_well_formed(from, &request)
            || !self.council_confirms(from, &copies).await
            || !self.has_time_passed(from, &request.offers).await
        {
            return StoreReply::Refused;
        }
        let (mut passed_on, mut _fetched) = (None, None);
        if let (Some(relay), [offer]) = (&request.relay, &mut request.offers[..]) {
            _fetched = self.complete(from, offer, relay).await;
            if _fetched.is_none() {
                return StoreReply::NeedsBase;
            }
            // The owner can send it sooner than a collapsed link can.
            let Checkpoint { part, bytes, .. } = &offer.copy.checkpoint;
            let is_kept = relay.is_passed_on && !self.context.link.lock().is_slow();
            passed_on = is_kept.then(|| Checkpoint { part: *part, label: relay.label, bytes: bytes.clone() });
        }
        let rebuild_and_keep = async {
            match self.rebuild_all(from, request.offers).await {
                Ok(whole) => keep(whole, request.vouchers).await,
                Err(BadOffer::Unusable) => StoreReply::NeedsBase,
                Err(_) => StoreReply::Refused,
            }
        };
        let reply = self.storing.take(from, rebuild_and_keep).await.unwrap_or_default();
        if let (StoreReply::Signed(..), Some(delta)) = (&reply, passed_on) {
            self.pass_on(delta).await;
        }
        reply
    }

    /// Whether it could be a checkpoint of this run, in the council's present generation.
    fn is_current(&self, copy: &PartCopy) -> bool {
        let (context, Checkpoint { part, label, bytes }) = (&self.context, &copy.checkpoint);
        part.0 < context.layout.parts
            && label.version != IMPORTED
            && bytes.len() <= 2 * context.config.checkpoint_bytes_of(*part) + CHECKPOINT_SLACK_BYTES
            && label.version.generation == context.directory.generation(context.layout.council_of(*part))
    }

    /// Checks all that can be checked without the disk and without the council.
    fn is_well_formed(&self, from: PeerId, StoreCopies { offers, vouchers, relay }: &StoreCopies) -> bool {
        let net = &self.context.directory.net;
        // An owner may have heard of a higher rate first, so that is no reason to accuse it.
        let (rate, now) = (self.context.orders.lock().rate_scale, self.world().now());
        let is_checkable = |offer: &CopyOffer| {
            offer
                .training
                .is_some_and(|training| self.context.past_rates.lock().believes(rate, training, now))
        };
        // A few bytes of deltas must not cause more work than an honest bundle does.
        let is_within_limits = offers.len() == 1
            || ((2..=BUNDLE_PARTS_MAX).contains(&offers.len())
                && self.whole_bytes(offers) <= 2 * BUNDLE_BYTES_MAX);
        is_within_limits
            && relay.as_ref().is_none_or(|relay| {
                offers.len() == 1 && relay.base.iter().all(|base| base.holders.len() <= HOLDERS_MAX)
            })
            && vouchers.len() <= offers.len() + 1
            && vouchers.iter().all(|voucher| voucher.receipt.entries.len() <= BUNDLE_PARTS_MAX)
            // Each sender has a quota, and a member can make any number of keys for its pure clients.
            && net.member_behind(from) == from
            && offers.iter().all(|offer| self.is_current(&offer.copy) && is_checkable(offer))
    }

    fn whole_bytes(&self, offers: &[CopyOffer]) -> usize {
        offers.iter().map(|offer| self.context.config.checkpoint_bytes_of(offer.copy.checkpoint.part)).sum()
    }

    /// Whether a replica other than the sender's says that the sender owns these parts, and that their last saves are
    /// as it says. With one liar in a council, one of the two tells the truth.
    async fn council_confirms(&self, from: PeerId, copies: &[PartCopy]) -> bool {
        let (directory, layout) = (&self.context.directory, self.context.layout);
        let parts = || copies.iter().map(|copy| copy.checkpoint.part);
        let Some(council) = parts().next().map(|part| layout.council_of(part)) else { return false };
        if directory.signs_alone(council, from) {
            return parts().all(|part| layout.council_of(part) == council);
        }
        let (mut replicas, leader) = (directory.signers(council, &[from]), directory.leader(council));
        // The leader is never behind, but it has most to do, so it is asked second.
        if let Some(others) = replicas.get_mut(1..) {
            others.sort_by_key(|&replica| Some(replica) != leader);
        }
        replicas.truncate(REPLICAS_ASKED_MAX);
        let question =
            AskSaveStatus { council, generation: directory.generation(council), parts: parts().collect() };
        let confirms_all = |statuses: &Vec<SaveStatus>| {
            copies.iter().all(|copy| statuses.iter().any(|status| status.confirms(from, copy)))
        };
        directory.ask_any(replicas, 1, &question, |_, statuses| statuses.filter(confirms_all)).await.is_some()
    }

    /// Whether a replica other than the sender's bears out the times that it claims, since they lift the bound on movement. The
    /// leader's check is not enough: the sender may lead, or leave the copies for a census to find.
    async fn has_time_passed(&self, from: PeerId, offers: &[CopyOffer]) -> bool {
        let is_within = |offer: &CopyOffer, unsaved_s: u32| {
            let believed_s = FIRST_CREDIT.as_secs() + u64::from(CLOCK_SLACK) * u64::from(unsaved_s);
            offer.training.is_none_or(|training| u64::from(training.elapsed_s) <= believed_s)
        };
        let long = Vec::from_iter(offers.iter().filter(|offer| !is_within(offer, 0)));
        let parts: BTreeSet<_> = long.iter().map(|offer| offer.copy.checkpoint.part).collect();
        let Some(council) = parts.first().map(|&part| self.context.layout.council_of(part)) else {
            return true;
        };
        let directory = &self.context.directory;
        let replicas = if directory.signs_alone(council, from) {
            vec![from]
        } else {
            directory.signers(council, &[from])
        };
        let bears_out = |_, times: Vec<Unsaved>| {
            let is_borne_out = |offer: &&CopyOffer| {
                let PartCopy { checkpoint, .. } = &offer.copy;
                let is_its = |one: &&Unsaved| (one.part, one.saved) == (checkpoint.part, offer.copy.base());
                times.iter().find(is_its).is_some_and(|one| is_within(offer, one.time_s))
            };
            long.iter().all(is_borne_out).then_some(())
        };
        let question = AskUnsaved { council, generation: directory.generation(council), parts };
        directory.ask_any(replicas, 1, &question, bears_out).await.is_some()
    }

    /// Rebuilds the offers as whole checkpoints, and accuses the sender if one is implausible.
    async fn rebuild_all(&self, from: PeerId, offers: Vec<CopyOffer>) -> Result<Vec<PartCopy>, BadOffer> {
        let needs_base = offers.iter().filter(|offer| offer.base.is_none() && offer.training.is_some());
        let wanted: Vec<_> = needs_base
            .filter_map(|CopyOffer { copy, .. }| Some((copy.checkpoint.part, copy.base()?)))
            .collect();
        let (bases, host) = (self.context.store.fetch_all(&wanted).await, self.context.host.clone());
        let bytes = self.whole_bytes(&offers);
        let rebuild_all = move || offers.into_iter().map(|offer| rebuild(&*host, &bases, offer)).collect();
        let rebuilt = hashing(self.world(), bytes, rebuild_all).await;
        if let Err(BadOffer::Implausible(part, evidence)) = &rebuilt {
            let (offence, part, evidence) = (Offence::FalseSave, Some(*part), evidence.clone());
            self.world().suspect(Suspicion { suspect: from, offence, part, evidence });
        }
        rebuilt
    }
}

/// Applies the offer's delta to its base, and checks the result against its digest and against the bound on movement.
fn rebuild(
    host: &dyn PartHost,
    on_disk: &BTreeMap<Digest, Bytes>,
    offer: CopyOffer,
) -> Result<PartCopy, BadOffer> {
    let CopyOffer { mut copy, is_delta, base: sent, training } = offer;
    let Some(training) = training else {
        return Some(copy).filter(|copy| copy.checkpoint.is_sound(host)).ok_or(BadOffer::Unusable);
    };
    let find = |digest| match &sent {
        Some(base) => (base.label.digest == digest && base.is_intact()).then_some(&base.bytes[..]),
        None => on_disk.get(&digest).map(|bytes| &bytes[..]),
    };
    let base = copy.base().map(|digest| find(digest).ok_or(BadOffer::Unusable)).transpose()?;
    if is_delta {
        let Checkpoint { part, bytes, .. } = &mut copy.checkpoint;
        let whole = if bytes.is_empty() { base.map(<[u8]>::to_vec) } else { host.patch(*part, base, bytes) };
        *bytes = whole.ok_or(BadOffer::Unusable)?.into();
    }
    if !copy.checkpoint.is_sound(host) {
        return Err(BadOffer::Unusable);
    }
    let Checkpoint { part, label, bytes } = &copy.checkpoint;
    let movement = host.movement(*part, base, bytes, training);
    if movement <= 1.0 {
        return Ok(copy);
    }
    let (version, elapsed_s) = (label.version, training.elapsed_s);
    let evidence =
        format!("version {version} moved {movement:.1} times as far as {elapsed_s} s of training can");
    Err(BadOffer::Implausible(*part, evidence))
}
