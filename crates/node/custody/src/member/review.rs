//! The calls of a [review](crate::scheduler::Review): a leader asks its members what they have that is later than its
//! record, and each says so.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use hivemesh_ids::{PartId, PeerId, Version};
use parking_lot::Mutex;

use super::Member;
use crate::checkpoint::Label;
use crate::checkpoint_store::Bundle;
use crate::limits::{COPIES_PER_SENDER_AND_PART_MAX, MEMBER_TICK, SLOW_CALL_TIME};
use crate::membership::CouncilMembership;
use crate::receipt::{ReceiptEntry, Voucher};
use crate::replica::{OpenReview, Replica};
use crate::scheduler::{KnownMembers, Review, STRANGERS_AWAITED, Verdict};
use crate::state_machine::{Command, Copies};
use crate::wire::{AskLaterSaves, PartCopy, Testimony};

/// A member tells of this many checkpoints of each part, the newest first.
const TESTIMONIES_PER_PART_MAX: usize = COPIES_PER_SENDER_AND_PART_MAX;
/// A verdict with its vouchers takes up to 2 KB, so this many fit in one entry with room to spare.
const VERDICTS_AT_ONCE: usize = 128;
const COPIES_AT_ONCE: usize = 3;
/// Besides its members, a leader asks this many of its peers, which may be members that have yet to find it.
const PEERS_ASKED_MAX: usize = 64;
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

impl Member {
    pub(super) async fn keep_reviewing(self: Arc<Self>, membership: Arc<CouncilMembership>) {
        loop {
            self.world().sleep(MEMBER_TICK).await;
            if let Some(replica) = membership.replica() {
                self.review(&replica).await;
            }
        }
    }

    /// Returns when no part is in review, or the lead is lost, or another review has begun.
    async fn review(self: &Arc<Self>, replica: &Arc<Replica>) -> Option<()> {
        let (net, began, first) = (&self.context.directory.net, self.world().now(), replica.open_review()?);
        let review = Review::new(first.voters.clone(), KnownMembers::of(&replica.council_state()?));
        let (review, mut asking) = (Arc::new(Mutex::new(review)), BTreeMap::new());
        replica.set_awaited(BTreeMap::new());
        loop {
            let open = replica.open_review().filter(|open| open.id() == first.id())?;
            let saves = open.records.iter().map(|(part, record)| (*part, record.saved_version())).collect();
            let question = Arc::new(AskLaterSaves { leader_certificate: open.certificate.clone(), saves });
            let peers = net.peers().into_iter().filter(|&peer| net.member_behind(peer) == peer);
            let unheard =
                review.lock().unheard(open.members.iter().copied().chain(peers.take(PEERS_ASKED_MAX)));
            asking.retain(|member, _| unheard.contains(member));
            for member in unheard {
                let ask = || self.clone().ask_until_answered(member, question.clone(), review.clone());
                asking.entry(member).or_insert_with(|| self.world().spawn_owned(ask()));
            }
            self.world().sleep(MEMBER_TICK).await;
            let waited = self.world().since(began);
            // A lone voter has already looked for others before it campaigned.
            if waited >= STRANGERS_AWAITED || (net.peers().is_empty() && open.voters.len() == 1) {
                self.decide(replica, &review, &open, waited).await;
            }
        }
    }

    async fn ask_until_answered(
        self: Arc<Self>,
        member: PeerId,
        question: Arc<AskLaterSaves>,
        review: Arc<Mutex<Review>>,
    ) {
        let directory = &self.context.directory;
        let mut testimonies = loop {
            match directory.call(member, &*question, SLOW_CALL_TIME).await {
                Ok(Some(testimonies)) => break testimonies,
                _ => self.world().sleep(ASK_AGAIN_AFTER).await,
            }
        };
        // Pure clients are not heard, or a member could make its own witnesses.
        let is_member = directory.net.member_behind(member) == member;
        testimonies.truncate(if is_member { TESTIMONIES_PER_PART_MAX * question.saves.len() } else { 0 });
        for Testimony { vouchers, .. } in &mut testimonies {
            vouchers.truncate(2);
            vouchers.retain(|voucher| voucher.is_from_a_member(&directory.net));
        }
        review.lock().add(member, testimonies);
    }

    async fn decide(
        &self,
        replica: &Arc<Replica>,
        review: &Mutex<Review>,
        open: &OpenReview,
        waited: Duration,
    ) {
        review.lock().disbelieve(|member| self.context.directory.net.is_banned(member));
        review.lock().note_replicas(self.context.directory.signers(open.certificate.council(), &[]));
        let has_heard_all = review.lock().unheard(open.members.iter().copied()).is_empty();
        let (mut commands, mut to_copy, mut awaited) = (Vec::new(), Vec::new(), BTreeMap::new());
        for &(part, ref record) in &open.records {
            let is_moot =
                open.ordered_back.get(&part).is_some_and(|&number| review.lock().is_moot(number, waited));
            let lost = review.lock().lost_save(part, record);
            match review.lock().verdict((part, record), (has_heard_all, waited), self.context.id()) {
                Verdict::Wait | Verdict::Await(_) if is_moot => {
                    commands.push(vec![Command::Reviewed { part, epoch: record.epoch, later: None }])
                }
                Verdict::Wait => {}
                Verdict::Await(memory) => _ = awaited.insert(part, memory),
                Verdict::GoOn(later) => {
                    let report = lost.map(|lost| Command::ReportMissedSaves { saves: vec![(part, lost)] });
                    let go_on = Command::Reviewed { part, epoch: record.epoch, later };
                    commands.push([go_on].into_iter().chain(report).collect());
                }
                Verdict::Copy(holder, label) => to_copy.push((holder, part, label)),
            }
        }
        replica.set_awaited(awaited);
        for batch in commands.chunks(VERDICTS_AT_ONCE) {
            replica.propose(batch.concat()).await;
        }
        to_copy.truncate(4 * COPIES_AT_ONCE);
        let copy = |(holder, part, label)| async move {
            if review.lock().withholds(holder) {
                return;
            }
            match self.take_copy(holder, part, label).await {
                Some(()) => review.lock().note_copied(part, label, self.context.id()),
                None => review.lock().note_failed_fetch(holder),
            }
        };
        futures::stream::iter(to_copy).for_each_concurrent(COPIES_AT_ONCE, copy).await;
    }

    /// `None` if the holder doesn't send it. If only this node's disk refuses it, the next audit says so.
    async fn take_copy(&self, holder: PeerId, part: PartId, label: Label) -> Option<()> {
        let (context, copies) = (&self.context, Copies { label, holders: vec![holder] });
        let bytes_max = context.config.checkpoint_bytes_of(part);
        let checkpoint = context.retriever.retrieve(part, &copies, bytes_max).await.ok()?;
        // With a branch of its own, it supersedes nothing.
        let copy = PartCopy { checkpoint, serial: 0, last_save: None, since: label.version };
        context.store.put(Bundle { sender: holder, copies: vec![copy], vouchers: Vec::new() }).await;
        Some(())
    }

    pub(super) fn highest_epoch(&self, council: u16, generation: u32) -> u32 {
        let held = self.context.store.labels().into_iter();
        let held = held.filter(|&(part, _)| self.context.layout.council_of(part) == council);
        let versions = held.map(|(_, label)| label.version).chain(self.owner.latest_begun(council));
        versions
            .filter(|version| version.generation == generation)
            .map(|version| version.epoch)
            .max()
            .unwrap_or(0)
    }

    /// What this node holds, or remembers as a replica or from an audit, each with its holders.
    fn known_checkpoints(&self, membership: &CouncilMembership) -> BTreeMap<(PartId, Label), Vec<PeerId>> {
        let (context, council) = (&self.context, membership.council);
        let state = membership.logged_state();
        let records = state.into_iter().flat_map(|state| state.records);
        let logged = records.filter_map(|(part, record)| Some((part, record.saved?)));
        let heard = self.holder.later_saves(council).into_iter();
        let remembered = heard.chain(membership.remembered_saves()).chain(logged);
        let held = context
            .store
            .labels()
            .into_iter()
            .filter(|&(part, _)| context.layout.council_of(part) == council);
        (remembered.map(|(part, Copies { label, holders })| ((part, label), holders)))
            .chain(held.map(|copy| (copy, vec![context.id()])))
            .collect()
    }

    /// What this node knows of that is later than the `saves`, and its spare copies of those themselves.
    pub(super) fn testify(
        &self,
        membership: &Arc<CouncilMembership>,
        saves: Vec<(PartId, Option<Version>)>,
    ) -> Vec<Testimony> {
        let (context, saves) = (&self.context, saves.into_iter().collect::<BTreeMap<_, _>>());
        let is_later =
            |part, label: Label| saves.get(&part).is_some_and(|&saved| saved < Some(label.version));
        let mut known = self.known_checkpoints(membership);
        let spares = BTreeSet::from_iter(self.holder.spares());
        let is_spare = |part, label: Label| {
            saves.get(&part) == Some(&Some(label.version)) && spares.contains(&(part, label.digest))
        };
        known.retain(|&(part, label), _| is_later(part, label) || is_spare(part, label));

        let parts: BTreeSet<PartId> = known.keys().map(|&(part, _)| part).collect();
        let of_part = |part: PartId| {
            let kept = context.store.vouchers(|wanted| wanted == part);
            let newest_first = known.iter().rev().filter(|((other, _), _)| *other == part);
            let testimony = |(&(_, label), holders): (&(PartId, Label), &Vec<PeerId>)| {
                // No save has the serial zero, so this can't serve as a receipt.
                let entry = ReceiptEntry { digest: label.hash(part), serial: 0, base: None, elapsed_s: None };
                let other =
                    kept.iter().find(|one| one.receipt.holder != context.id() && one.names(part, label));
                let own = Voucher::sign(&context.directory.net, vec![entry]);
                Testimony {
                    part,
                    copies: Copies { label, holders: holders.clone() },
                    since: context.store.branch_of(part, label),
                    vouchers: [own].into_iter().chain(other.cloned()).collect(),
                }
            };
            newest_first.take(TESTIMONIES_PER_PART_MAX).map(testimony).collect::<Vec<_>>()
        };
        parts.into_iter().flat_map(of_part).collect()
    }
}
