//! Step 3 of a [save](super::save): taking a checkpoint, and making its delta.

use std::time::{Duration, Instant};

use bytes::Bytes;
use hivemesh_ids::{PartId, PeerId, Version};

use super::PartOwner;
use super::due::SaveJob;
use super::part::{OwnedPart, PartPhase, SavedCheckpoint, Submission, version_in};
use super::setback::Hindrance;
use crate::checkpoint::{Checkpoint, Copies, Label, hashing};
use crate::limits::{BUNDLE_PARTS_MAX, COPIES_MIN};
use crate::receipt::Voucher;
use crate::wire::{CopyOffer, LastSave, PartCopy};
use crate::{PartHost, PartState, Training};

/// A checkpoint's movement is its distance from the last save, as a share of the most that training could have moved it
/// (`docs/internals/suspects.md`). Holders refuse over 1. An owner holds back over this, so that no difference in rounding
/// between machines can get it accused. What it may claim grows with time (`allowance.rs`), so it passes later.
const MOVEMENT_SENT_MAX: f32 = 0.9;

/// A checkpoint on its way to being saved.
#[derive(Clone)]
pub struct Draft {
    pub copy: PartCopy,
    /// From the last save, if that is smaller than the whole checkpoint.
    delta: Option<Bytes>,
    /// The last save. Before the first there is none, since anyone can make the initial weights.
    base: Option<SavedCheckpoint>,
    training: Training,
    pub cost: SaveCost,
    pub taken: Instant,
    /// It is an earlier attempt or the last save, and the part has stepped since.
    pub is_behind: bool,
    /// It is the last save, which is being sent to more holders.
    pub is_resent: bool,
    /// It is from the way to work that is held back.
    pub is_waypoint: bool,
    /// Its part's save has fewer than three live copies.
    pub is_urgent: bool,
    /// It claims a rate that holders who have only just joined don't believe yet.
    pub is_stretched: bool,
    /// How many earlier attempts running were refused, and whether a holder has refused this one.
    pub refusals: u32,
    pub is_refused: bool,
    /// See [`Setback::misses`](super::setback::Setback).
    pub misses: u32,
    pub heir: Option<PeerId>,
    /// If it travels along a chain: the name by which one holder asks another for it.
    pub relayed: Option<Label>,
    /// Those who were chosen to hold it, and those of them who have synced it.
    pub asked: Vec<PeerId>,
    pub holders: Vec<PeerId>,
    /// From the holders other than this node, each in the form in which it is kept beside a copy.
    pub vouchers: Vec<Voucher>,
}

/// What one copy of a part's checkpoint costs its owner.
#[derive(Clone, Copy)]
pub struct SaveCost {
    /// To a holder that has the last save.
    pub sent_bytes: usize,
    /// It is measured by the clock, so that it grows under a cap on the processor. A holder does about as much work.
    pub work: Duration,
}

impl PartOwner {
    /// What there is to send for the job, if anything, and why the part's newest work can't be sent, if it can't.
    pub(super) async fn draft(&self, job: &SaveJob) -> (Option<Draft>, Option<Hindrance>) {
        if job.resends_first
            && let Some(draft) = self.draft_saved(job).await
        {
            return (Some(draft), None);
        }
        let newest = self.draft_newest(job).await.transpose();
        if matches!(newest, Err(Hindrance::HeldBack))
            && !job.is_repair
            && let Some(draft) = self.draft_waypoint(job).await
        {
            return (Some(draft), Some(Hindrance::HeldBack));
        }
        match newest {
            Ok(draft) => (draft, None),
            Err(why) if job.may_resend => (self.draft_saved(job).await, Some(why)),
            Err(why) => (None, Some(why)),
        }
    }

    /// The latest of the host's waypoints that holders will believe with the least claim. A greater one would use up the
    /// time for which the newest work has waited.
    async fn draft_waypoint(&self, job: &SaveJob) -> Option<Draft> {
        let (part, epoch, taken) = (job.part, job.epoch_start, self.world().now());
        let (base, base_taken, submitted, rollback) = self.with_part(part, epoch, |owned| {
            let base = owned.saved.as_ref().map(|saved| saved.checkpoint.bytes.clone());
            let base_taken = owned.saved_taken.filter(|_| owned.to_repeat.is_none())?;
            Some((base, base_taken, owned.submitted_version(), owned.last_rollback()))
        })??;
        let (host, rollback) = (self.context.host.clone(), self.ordered(rollback));
        let mut waypoints = host.waypoints(part);
        waypoints.retain(|state| epoch.same_epoch(state.version) && Some(state.version) > submitted);
        let bytes = waypoints.last()?.bytes.len();
        let training = self.claims(part, taken.saturating_duration_since(base_taken))[0];
        let encode = move || {
            let base = base.as_deref();
            let is_near =
                |state: &PartState| host.movement(part, base, &state.bytes, training) <= MOVEMENT_SENT_MAX;
            let state = waypoints.into_iter().rfind(is_near)?;
            let checkpoint =
                Some(Checkpoint::new(part, state, rollback)).filter(|one| one.is_sound(&*host))?;
            let delta = host.diff(part, base, &checkpoint.bytes).filter(|delta| delta.len() < bytes);
            Some((checkpoint, delta.map(Bytes::from)))
        };
        let (checkpoint, delta) = hashing(self.world(), bytes, encode).await?;
        let cost = SaveCost {
            sent_bytes: delta.as_ref().map_or(bytes, Bytes::len),
            work: self.world().since(taken),
        };
        let draft =
            self.with_part(part, epoch, |owned| Draft::next(owned, job, checkpoint, delta, cost, taken))?;
        Some(Draft { training, is_behind: true, is_waypoint: true, ..draft })
    }

    /// The last save again, under the next serial. It needs nothing of the host, and holders that have it are sent
    /// no weights.
    async fn draft_saved(&self, job: &SaveJob) -> Option<Draft> {
        let (part, epoch, taken) = (job.part, job.epoch_start, self.world().now());
        let saved = self.intact_save(job).await?;
        let rollback = self.ordered(self.with_part(part, epoch, |owned| owned.last_rollback())?);
        // A council accepts only versions of the present epoch, so an heir names the weights as it first served them.
        let state = saved.checkpoint.clone().into_state();
        let state = PartState { version: version_in(epoch, Some(state.version)), ..state };
        let is_behind = self.context.host.version(part)? != state.version;
        let checkpoint =
            hashing(self.world(), state.bytes.len(), move || Checkpoint::new(part, state, rollback)).await;
        let cost = SaveCost { sent_bytes: 0, work: self.world().since(taken) };
        let draft = self.with_part(part, epoch, |owned| {
            Draft::next(owned, job, checkpoint, Some(Bytes::new()), cost, taken)
        })?;
        Some(Draft { is_behind, is_resent: true, ..draft })
    }

    /// A part's rollback number is the leader's word. This node vouches for its own checkpoints, so it puts none in them
    /// that the organiser has not ordered: a census would believe it, and no order could outrank it.
    fn ordered(&self, rollback: u64) -> u64 {
        rollback.min(self.context.orders.lock().rollback_number())
    }

    /// The last save. If this node's memory has damaged it, it is fetched again from a holder.
    async fn intact_save(&self, job: &SaveJob) -> Option<SavedCheckpoint> {
        let mut saved = self.with_part(job.part, job.epoch_start, |owned| owned.saved.clone())??;
        let checkpoint = saved.checkpoint.clone();
        if !hashing(self.world(), checkpoint.bytes.len(), move || checkpoint.is_intact()).await {
            let copies = Copies { label: saved.checkpoint.label, holders: saved.holders.clone() };
            let bytes_max = self.context.config.checkpoint_bytes_of(job.part);
            saved.checkpoint = self.context.retriever.retrieve(job.part, &copies, bytes_max).await.ok()?;
            self.with_part(job.part, job.epoch_start, |owned| owned.saved = Some(saved.clone()))?;
        }
        Some(saved)
    }

    /// `None` if the part has gone, or has nothing new to save.
    async fn draft_newest(&self, job: &SaveJob) -> Option<Result<Draft, Hindrance>> {
        let (part, epoch, host, taken) = (job.part, job.epoch_start, &self.context.host, self.world().now());
        let has_failed = self.with_part(part, epoch, |owned| {
            if job.is_handover && matches!(owned.phase, PartPhase::Running) {
                owned.phase = PartPhase::Frozen(taken);
            }
            owned.setback.is_some()
        })?;
        let state = if job.is_handover { host.freeze(part).await } else { host.checkpoint(part).await }?;
        // No holder can rebuild a checkpoint from the delta to a damaged base.
        if has_failed {
            self.intact_save(job).await;
        }

        let (repeated, base, base_taken, rollback) = self.with_part(part, epoch, |owned| {
            let is_wanted =
                epoch.same_epoch(state.version) && (job.is_repair || owned.is_unsaved(state.version));
            let base = owned.saved.as_ref().map(|saved| saved.checkpoint.bytes.clone());
            let repeated = owned.to_repeat.as_ref().map(|draft| (draft.copy.checkpoint.clone(), draft.taken));
            Some((repeated, base, owned.saved_taken.filter(|_| is_wanted)?, owned.last_rollback()))
        })??;
        let rollback = self.ordered(rollback);
        let mut claims = self.claims(part, taken.saturating_duration_since(base_taken));
        // The time since an attempt was taken is left for the next save to claim.
        if let Some((_, taken)) = repeated {
            claims.insert(0, self.claims(part, taken.saturating_duration_since(base_taken))[0]);
        }
        let (least, newest, movement_max) = (claims[0], state.version, MOVEMENT_SENT_MAX);
        #[cfg(feature = "hostile")]
        let (state, movement_max) = (self.wreck(part, &state, base.as_deref(), least))
            .map_or((state, movement_max), |wrecked| (wrecked, f32::INFINITY));

        let (host, bytes, began) = (host.clone(), state.bytes.len(), self.world().now());
        let encode = move || {
            let checkpoint =
                repeated.map_or_else(|| Checkpoint::new(part, state, rollback), |(earlier, _)| earlier);
            let (checkpoint, base) = (Some(checkpoint).filter(|one| one.is_sound(&*host))?, base.as_deref());
            let delta = host.diff(part, base, &checkpoint.bytes).filter(|delta| delta.len() < bytes);
            let claim = least_claim(&*host, base, &checkpoint, &claims, movement_max);
            let is_out_of_reach = claim.1 == f32::INFINITY && host.is_younger(part, base, &checkpoint.bytes);
            Some((checkpoint, delta.map(Bytes::from), claim, is_out_of_reach))
        };
        let Some((checkpoint, delta, (training, movement), is_out_of_reach)) =
            hashing(self.world(), bytes, encode).await
        else {
            tracing::error!(
                part = part.0,
                "a checkpoint was damaged in memory, and is not saved; test this machine's memory"
            );
            self.with_part(part, epoch, |owned| owned.to_repeat = None)?;
            return Some(Err(Hindrance::Damaged));
        };
        let sent_bytes = delta.as_ref().map_or(bytes, Bytes::len);
        tracing::debug!(part = part.0, bytes, sent_bytes, movement, "saving");
        self.world().meter().observe("save_movement_percent", 100.0 * f64::from(movement.min(1e3)));
        let why = if is_out_of_reach { Hindrance::Damaged } else { Hindrance::HeldBack };
        let Some(training) = training else { return Some(Err(why)) };

        let cost = SaveCost { sent_bytes, work: self.world().since(began) };
        let draft = self.with_part(part, epoch, |owned| match owned.to_repeat.take() {
            Some(earlier) => {
                Draft { taken: earlier.taken, ..Draft::of(owned, job, earlier.copy, delta, cost, taken) }
            }
            None => Draft::next(owned, job, checkpoint, delta, cost, taken),
        })?;
        let (is_behind, is_stretched) = (draft.version() != newest, training.rate_scale > least.rate_scale);
        Some(Ok(Draft { training, is_behind, is_stretched, ..draft }))
    }

    /// What this node may claim for a part whose base was taken so long ago, least first. There is always one.
    fn claims(&self, part: PartId, unsaved: Duration) -> Vec<Training> {
        let (context, now) = (&self.context, self.world().now());
        let council = context.layout.council_of(part);
        let before_s = self.council(council).parts.get(&part).map_or(0, |owned| owned.unsaved_s);
        let watched = self.led_for(council) + Duration::from_secs(before_s.into());
        let rate = context.orders.lock().rate_scale;
        context.past_rates.lock().claims(rate, unsaved, watched, now)
    }
}

/// The first of the claims by which the checkpoint's movement is small enough, and the last movement that was measured.
fn least_claim(
    host: &dyn PartHost,
    base: Option<&[u8]>,
    checkpoint: &Checkpoint,
    claims: &[Training],
    movement_max: f32,
) -> (Option<Training>, f32) {
    let mut movement = f32::INFINITY;
    let claim = claims.iter().copied().find(|&claim| {
        movement = host.movement(checkpoint.part, base, &checkpoint.bytes, claim);
        movement <= movement_max
    });
    (claim, movement)
}

impl Draft {
    /// The part's next attempt to save.
    fn next(
        owned: &mut OwnedPart,
        job: &SaveJob,
        checkpoint: Checkpoint,
        delta: Option<Bytes>,
        cost: SaveCost,
        taken: Instant,
    ) -> Self {
        owned.last_serial += 1;
        let last_save =
            LastSave::of(owned.saved.as_ref().map(|saved| saved.checkpoint.label), owned.saved_serial);
        let copy = PartCopy { checkpoint, serial: owned.last_serial, last_save, since: owned.branch_start };
        Self::of(owned, job, copy, delta, cost, taken)
    }

    fn of(
        owned: &OwnedPart,
        job: &SaveJob,
        copy: PartCopy,
        delta: Option<Bytes>,
        cost: SaveCost,
        taken: Instant,
    ) -> Self {
        Self {
            copy,
            delta,
            base: owned.saved.clone(),
            training: Training { elapsed_s: 0, rate_scale: 1.0 },
            cost,
            taken,
            is_behind: false,
            is_resent: false,
            is_waypoint: false,
            is_urgent: job.is_urgent,
            is_stretched: false,
            refusals: owned.refusals(),
            is_refused: false,
            misses: owned.misses(),
            heir: job.heir,
            relayed: None,
            asked: Vec::new(),
            holders: Vec::new(),
            vouchers: Vec::new(),
        }
    }

    /// A holder refuses a whole bundle for one of its checkpoints. So one that keeps being refused travels with
    /// ever fewer others, and in the end alone.
    pub fn bundle_parts_max(&self) -> usize {
        match self.refusals {
            0 | 1 => BUNDLE_PARTS_MAX,
            2 => BUNDLE_PARTS_MAX / 4,
            _ => 1,
        }
    }

    pub fn claimed(&self) -> Duration {
        Duration::from_secs(self.training.elapsed_s.into())
    }

    pub fn part(&self) -> PartId {
        self.copy.checkpoint.part
    }

    pub fn version(&self) -> Version {
        self.copy.checkpoint.label.version
    }

    pub fn submission(&self) -> Submission {
        Submission { label: self.copy.checkpoint.label, serial: self.copy.serial }
    }

    pub fn can_be_committed(&self) -> bool {
        self.holders.len() >= COPIES_MIN
    }

    /// Forgets these holders, and all who were asked in vain, so that others may be asked.
    pub fn strike_out(&mut self, peers: &[PeerId]) {
        self.heir.take_if(|heir| peers.contains(heir));
        self.holders.retain(|holder| !peers.contains(holder));
        self.vouchers.retain(|voucher| !peers.contains(&voucher.receipt.holder));
        self.asked.clone_from(&self.holders);
    }

    /// An offer for `peer` to check, with the base if it never had that or has lost it.
    pub fn offer(&self, peer: PeerId, has_lost_base: bool) -> CopyOffer {
        let base =
            if has_lost_base { self.base.as_ref().map(|base| &base.checkpoint) } else { self.base_for(peer) };
        let mut offer = CopyOffer {
            training: Some(self.training),
            is_delta: self.delta.is_some(),
            base: base.cloned(),
            ..self.unchecked_offer()
        };
        self.delta.iter().for_each(|delta| offer.copy.checkpoint.bytes = delta.clone());
        offer
    }

    /// A number that differs from one part to the next, and from one save to the next.
    pub fn turn(&self) -> usize {
        self.part().0 as usize + self.copy.serial as usize
    }

    /// What a holder that has the base is sent.
    pub fn payload(&self) -> &Bytes {
        self.delta.as_ref().unwrap_or(&self.copy.checkpoint.bytes)
    }

    /// The last save, and who was known to have it.
    pub fn base_copies(&self) -> Option<Copies> {
        self.base.as_ref().map(|base| Copies { label: base.checkpoint.label, holders: base.holders.clone() })
    }

    /// The whole checkpoint, for this node's own disk.
    pub fn unchecked_offer(&self) -> CopyOffer {
        CopyOffer { copy: self.copy.clone(), is_delta: false, base: None, training: None }
    }

    /// How many bytes more `peer` must be sent than those who have the base.
    pub fn extra_bytes_for(&self, peer: PeerId) -> usize {
        self.base_for(peer).map_or(0, |base| base.bytes.len())
    }

    /// The base, if `peer` lacks it.
    fn base_for(&self, peer: PeerId) -> Option<&Checkpoint> {
        self.base.as_ref().filter(|base| !base.holders.contains(&peer)).map(|base| &base.checkpoint)
    }
}
