//! Now and then a trainer compares one of its own calls with the part's save, to see that the owner serves what it
//! saves. The call is an ordinary one and the save comes from another holder, so the owner can't tell when.
//!
//! Parts are drawn at random, but those that the trainer has a reason to doubt are checked at once. The save is what
//! tells a lying host from the honest heir of a large expert, which the trainer then uses as an export would.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_client::{CallSample, Client};
use hivemesh_custody::{Archive, PartState};
use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_train::Trainer;
use hivemesh_world::{Offence, Suspicion};
use rand::Rng as _;
use rand::seq::IteratorRandom as _;

use crate::suspects::Suspects;

/// The interval for a node with a whole core. Each check costs the part's council one question.
const CHECK_EVERY: Duration = Duration::from_secs(30);
/// Large checkpoints are fetched so seldom that they take this share of the downlink.
const LINK_SHARE: f64 = 0.003;
/// A trainer calls most parts in this time.
const SAMPLE_PATIENCE: Duration = Duration::from_secs(60);
/// Honest owners stay far below this (journal/checking-owners.md), and unrelated weights give 1.
const DISAGREEMENT_MAX: f32 = 0.5;
/// An honest owner that was far ahead of its save, as after an outage, has saved again by then.
const SECOND_LOOK_AFTER: Duration = Duration::from_secs(45);
/// Doubted parts are checked this many times as often as others.
const DOUBT_SPEEDUP: u32 = 10;
/// Each is checked only once in this time. A large expert is checked again sooner: one that has just grown is in its
/// next save, and one that is used for its save's sake may stop being like it.
const DOUBT_AGAIN_AFTER: Duration = Duration::from_secs(600);
/// An expert's answers from before the second look, of which one should be of about the version that gets saved.
const SAMPLES_KEPT_MAX: usize = 256;
/// An owner that never serves a version near one that it saves is accused after this many looks that all differ.
const LOOKS_MAX: usize = 6;

pub(crate) struct SpotCheck {
    pub client: Client,
    pub archive: Archive,
    pub trainer: Trainer,
    pub suspects: Arc<Suspects>,
}

impl SpotCheck {
    pub async fn run(self) {
        let (world, mut checked) = (self.client.world(), BTreeMap::<PartId, Instant>::new());
        let mut rng = world.rng();
        loop {
            let drawn = PartId(rng.random_range(0..self.client.spec().parts()));
            let due = world.now() + self.pause_for(drawn).mul_f32(rng.random_range(0.5..1.5));
            while world.now() < due {
                checked.retain(|_, again| world.now() < *again);
                let unchecked = self.doubted().into_iter().filter(|part| !checked.contains_key(part));
                let doubted = self.trainer.take_jumped_shard().or_else(|| unchecked.choose(&mut rng));
                if let Some(part) = doubted {
                    // It takes two accusers of one offence, so a shard's is the same however it came to be checked.
                    let is_expert = self.client.spec().is_expert(part);
                    let offence = if is_expert { Offence::FalseAnswers } else { Offence::FalseSave };
                    let is_accused = self.check(part, offence).await.is_some();
                    let pause = match is_expert && !is_accused {
                        true => self.pause_for(part).min(DOUBT_AGAIN_AFTER),
                        false => DOUBT_AGAIN_AFTER,
                    };
                    checked.insert(part, world.now() + pause);
                }
                world.sleep(doubted.map_or(CHECK_EVERY, |part| self.pause_for(part)) / DOUBT_SPEEDUP).await;
            }
            self.check(drawn, Offence::FalseSave).await;
        }
    }

    fn pause_for(&self, part: PartId) -> Duration {
        let link_s = self.client.spec().checkpoint_bytes(part) as f64
            / (LINK_SHARE * self.client.net().downlink_bytes_per_s().max(1) as f64);
        CHECK_EVERY.div_f32(self.client.world().cpu_share()).max(Duration::from_secs_f64(link_s))
    }

    /// An honest trainer's gradients are false only if it has been sent false weights, so one that is accused doubts every shard.
    fn doubted(&self) -> Vec<PartId> {
        let is_accused = self.suspects.is_accused_of(Offence::FalseGradients);
        let shards = self.client.spec().shard_parts().filter(|_| is_accused);
        self.trainer.large_experts().into_iter().chain(shards).collect()
    }

    /// `Some` if it has accused the owner.
    async fn check(&self, part: PartId, offence: Offence) -> Option<()> {
        let first = self.find_mismatch(part, VecDeque::new()).await?;
        let mut second = self.look_again(part, &first).await?;
        for _ in 2..LOOKS_MAX {
            if second.may_be_swung {
                second = self.look_again(part, &second).await?;
            }
        }
        let evidence = format!(
            "what it served differed from what it had saved by {:.2} and then {:.2}, where unrelated weights give 1",
            first.disagreement, second.disagreement
        );
        self.client.world().suspect(Suspicion { suspect: second.owner, offence, part: Some(part), evidence });
        Some(())
    }

    /// One of few trainers can swing an expert far between two saves, so its answers are kept meanwhile.
    async fn look_again(&self, part: PartId, before: &SaveMismatch) -> Option<SaveMismatch> {
        let (world, spec) = (self.client.world(), self.client.spec());
        let (until, mut samples) = (world.now() + SECOND_LOOK_AFTER, VecDeque::<CallSample>::new());
        while spec.is_expert(part)
            && let Some(sample) = world.before(until, self.client.sample(part)).await
        {
            if let Some(sample) =
                sample.filter(|new| samples.back().is_none_or(|old| old.version != new.version))
                && let Some(answer) = sample.answer.trimmed(spec)
            {
                samples.drain(..(samples.len() + 1).saturating_sub(SAMPLES_KEPT_MAX));
                samples.push_back(CallSample { answer, ..sample });
            }
        }
        world.sleep_until(until).await;
        self.find_mismatch(part, samples).await.filter(|found| found.confirms(before))
    }

    /// Of the next call and the `earlier` ones, it compares that which is nearest to the save.
    async fn find_mismatch(&self, part: PartId, earlier: VecDeque<CallSample>) -> Option<SaveMismatch> {
        let (world, spec) = (self.client.world(), self.client.spec().clone());
        let latest = world.within(SAMPLE_PATIENCE, self.client.sample(part)).await??;
        let (owner, epoch) = (latest.host, latest.version);
        let save = self.archive.fetch_avoiding(part, spec.checkpoint_bytes(part), Some(owner)).await;
        // A later epoch may have begun from a snapshot.
        let is_comparable = |save: &PartState| save.version <= epoch || save.version.same_epoch(epoch);
        let Some(PartState { version: saved, bytes, .. }) = save.ok().flatten().filter(is_comparable) else {
            // An earlier check says nothing of what its host answers now.
            self.trainer.set_borne_out(part, false);
            return None;
        };
        let earlier = earlier.into_iter().filter(|one| one.host == owner && one.version.same_epoch(epoch));
        let CallSample { version: served, answer, .. } =
            [latest].into_iter().chain(earlier).min_by_key(|one| one.version.step.abs_diff(saved.step))?;
        let is_large = self.trainer.large_experts().contains(&part);
        let compare = move || {
            let is_drift = |steps| spec.is_drift(part, &bytes, &answer, steps) == Some(true);
            let (steps, is_expert) = (served.step.abs_diff(saved.step), spec.is_expert(part));
            let judge = |disagreement| {
                let is_mismatch =
                    disagreement > DISAGREEMENT_MAX && !is_drift(if is_expert { 0 } else { steps });
                (disagreement, is_mismatch, is_mismatch && is_drift(steps))
            };
            let is_borne_out = is_large && spec.bears_out(part, &bytes, &answer);
            (is_borne_out, spec.disagreement(part, &bytes, &answer, !is_large).map(judge))
        };
        let (is_borne_out, judged) = world.compute(compare).await;
        self.trainer.set_borne_out(part, is_borne_out);
        let (disagreement, is_mismatch, may_be_swung) = judged?;
        world.meter().observe("served_disagreement_percent", 100.0 * f64::from(disagreement));
        is_mismatch.then_some(SaveMismatch { owner, served, saved, disagreement, may_be_swung })
    }
}

struct SaveMismatch {
    owner: PeerId,
    served: Version,
    saved: Version,
    disagreement: f32,
    /// The answer was an expert's, and so many steps from the save that gradients could have made it.
    may_be_swung: bool,
}

impl SaveMismatch {
    /// An owner that can't save, or whose leader won't let it, drifts from its save through no fault of its own.
    fn confirms(&self, first: &Self) -> bool {
        let is_recent = self.served.step.saturating_sub(self.saved.step) <= self.saved.step / 8;
        self.owner == first.owner && (self.saved != first.saved || is_recent)
    }
}
