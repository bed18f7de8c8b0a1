//! Now and then a trainer compares one of its own calls with the part's save, to see that the owner serves what it
//! saves. The call is an ordinary one and the save comes from another holder, so the owner can't tell when.
//!
//! Parts are drawn at random, and an expert has a backward call checked as well as a forward one. But those that the trainer has a reason to doubt are checked at once. The save is what
//! tells a lying host from the honest heir of a large expert.
//!
//! In a model with groups the call is one row's sum, which is compared with the saves of all the experts in it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use hivemesh_client::{Answer, CallSample, Client};
use hivemesh_custody::{Archive, PartState};
use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_model::{Bits, Quantized, Served};
use hivemesh_train::Trainer;
use hivemesh_world::history::Op;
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
/// next save, and its host may turn to noise.
const DOUBT_AGAIN_AFTER: Duration = Duration::from_secs(600);
/// An expert's answers from before the second look, of which one should be of about the version that gets saved.
const SAMPLES_KEPT_MAX: usize = 256;
/// An owner that never serves a version near one that it saves is accused after this many looks that all differ.
const LOOKS_MAX: usize = 6;
/// From the third look on, the trainer itself calls an expert once in so many of its steps, so that one answer is near
/// the save. An owner takes at least 50 ms for a step.
const STEPS_PER_CALL: f64 = 3.0;
const CALLED_EVERY_MIN: Duration = Duration::from_millis(200);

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
                    let is_accused = self.check(part, Op::Forward, offence).await.is_some();
                    let pause = match is_expert && !is_accused {
                        true => self.pause_for(part).min(DOUBT_AGAIN_AFTER),
                        false => DOUBT_AGAIN_AFTER,
                    };
                    checked.insert(part, world.now() + pause);
                }
                world.sleep(doubted.map_or(CHECK_EVERY, |part| self.pause_for(part)) / DOUBT_SPEEDUP).await;
            }
            self.check(drawn, Op::Forward, Offence::FalseSave).await;
            if self.client.spec().is_expert(drawn) {
                self.check(drawn, Op::Backward, Offence::FalseAnswers).await;
            }
        }
    }

    fn pause_for(&self, part: PartId) -> Duration {
        let spec = self.client.spec();
        let groups = spec.groups().filter(|_| spec.is_expert(part));
        let saves = groups.map_or(1, |groups| spec.top_k.div_ceil(groups.per_token));
        let link_s = (saves * spec.checkpoint_bytes(part)) as f64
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
    async fn check(&self, part: PartId, op: Op, offence: Offence) -> Option<()> {
        let first = self.find_mismatch(part, op, VecDeque::new(), false).await?;
        let mut second = self.look_again(part, &first, None).await?;
        for _ in 2..LOOKS_MAX {
            if second.may_be_swung {
                second = self.look_again(part, &second, Some(second.call_interval(&first))).await?;
            }
        }
        // A backward call of the trainer's own making would teach the expert, so an honest one may never be met near its save.
        if second.may_be_swung && op == Op::Backward {
            return None;
        }
        let evidence = format!(
            "what it served differed from what it had saved by {:.2} and then {:.2}, where unrelated weights give 1",
            first.disagreement, second.disagreement
        );
        self.client.world().suspect(Suspicion { suspect: second.owner, offence, part: Some(part), evidence });
        Some(())
    }

    /// One of few trainers can swing an expert far between two saves, so its answers are kept meanwhile.
    async fn look_again(
        &self,
        part: PartId,
        before: &SaveMismatch,
        call_every: Option<Duration>,
    ) -> Option<SaveMismatch> {
        let until = self.client.world().now() + SECOND_LOOK_AFTER;
        let (mut samples, own) = tokio::join!(biased; self.keep_answers(part, before.op, until), self.call_often(part, before, call_every));
        // A sum is near its saves only if all of its experts are at once, which an honest host's may never be.
        let is_alone = !own.is_empty();
        samples.extend(own);
        self.find_mismatch(part, before.op, samples, is_alone).await.filter(|found| found.confirms(before))
    }

    /// Training may call an expert too seldom to meet a version that is near a save.
    async fn call_often(
        &self,
        part: PartId,
        before: &SaveMismatch,
        every: Option<Duration>,
    ) -> Vec<CallSample> {
        let (world, spec) = (self.client.world(), self.client.spec());
        let (
            Some(every),
            Some(Served::Expert { input, gradient: None, .. } | Served::Sum { input, gradient: None, .. }),
        ) = (every, &before.answer)
        else {
            return Vec::new();
        };
        let rows = &input.dequantize(spec.expert_width).unwrap_or_default();
        let call = async |turn| {
            world.sleep(every * turn).await;
            let Answer { output, version, ticket, .. } = self.client.forward(part, rows).await.ok()?;
            let output = Quantized::new(&output, spec.expert_width, Bits::Eight);
            Some(CallSample {
                host: ticket.host,
                version,
                answer: Served::Expert { input: input.clone(), gradient: None, output },
                others: Vec::new(),
            })
        };
        let turns = (0..).take_while(|&turn| every * turn < SECOND_LOOK_AFTER);
        join_all(Vec::from_iter(turns.map(call))).await.into_iter().flatten().collect()
    }

    async fn sample(&self, part: PartId, op: Op) -> Option<CallSample> {
        match op {
            Op::Forward => self.client.sample(part).await,
            Op::Backward => self.client.sample_backward(part).await,
        }
    }

    async fn keep_answers(&self, part: PartId, op: Op, until: Instant) -> VecDeque<CallSample> {
        let (world, spec) = (self.client.world(), self.client.spec());
        let mut samples = VecDeque::<CallSample>::new();
        while spec.is_expert(part)
            && let Some(sample) = world.before(until, self.sample(part, op)).await
        {
            if let Some(sample) =
                sample.filter(|new| samples.back().is_none_or(|old| old.version != new.version))
                && let Some(answer) = sample.answer.trimmed(spec, world.rng().random())
            {
                samples.drain(..(samples.len() + 1).saturating_sub(SAMPLES_KEPT_MAX));
                samples.push_back(CallSample { answer, ..sample });
            }
        }
        world.sleep_until(until).await;
        samples
    }

    /// From another holder than the `owner`, if it can be compared with what that has `served`.
    async fn save_of(&self, part: PartId, served: Version, owner: PeerId) -> Option<PartState> {
        let bytes = self.client.spec().checkpoint_bytes(part);
        let save = self.archive.fetch_avoiding(part, bytes, Some(owner)).await.ok()??;
        // A later epoch may have begun from a snapshot.
        (save.version <= served || save.version.same_epoch(served)).then_some(save)
    }

    /// Of the next call and the `earlier` ones, it compares that which is nearest to the save. If it must be `alone`, no sum will do.
    async fn find_mismatch(
        &self,
        part: PartId,
        op: Op,
        earlier: VecDeque<CallSample>,
        alone: bool,
    ) -> Option<SaveMismatch> {
        let (world, spec) = (self.client.world(), self.client.spec().clone());
        let latest = world.within(SAMPLE_PATIENCE, self.sample(part, op)).await??;
        let (owner, epoch) = (latest.host, latest.version);
        let looked = (world.now(), latest.version.step);
        let PartState { version: saved, bytes, .. } = self.save_of(part, epoch, owner).await?;
        let earlier = earlier.into_iter().filter(|one| one.host == owner && one.version.same_epoch(epoch));
        let samples = [latest].into_iter().chain(earlier).filter(|one| !alone || one.others.is_empty());
        let CallSample { version: served, mut answer, others, .. } =
            samples.min_by_key(|one| one.version.step.abs_diff(saved.step))?;
        let (is_large, mut steps) =
            (self.trainer.large_experts().contains(&part), served.step.abs_diff(saved.step));
        for (other, version, share) in others {
            let (save, spec) = (self.save_of(other, version, owner).await?, spec.clone());
            steps = steps.max(version.step.abs_diff(save.version.step));
            let add =
                move || answer.add_other(&spec, (other, share), &save.bytes, !is_large).map(|()| answer);
            answer = world.compute(add).await?;
        }
        let draw = world.rng().random();
        let (kept, answer) = (answer.trimmed(&spec, draw), answer.trimmed(&spec, draw).unwrap_or(answer));
        let compare = move || {
            let is_drift = |steps| spec.is_drift(part, &bytes, &answer, steps) == Some(true);
            let is_expert = spec.is_expert(part);
            let judge = |disagreement| {
                let is_mismatch =
                    disagreement > DISAGREEMENT_MAX && !is_drift(if is_expert { 0 } else { steps });
                (disagreement, is_mismatch, is_mismatch && is_drift(steps))
            };
            spec.disagreement(part, &bytes, &answer, !is_large).map(judge)
        };
        let (disagreement, is_mismatch, may_be_swung) = world.compute(compare).await?;
        world.meter().observe("served_disagreement_percent", 100.0 * f64::from(disagreement));
        is_mismatch.then_some(SaveMismatch {
            owner,
            op,
            served,
            saved,
            disagreement,
            may_be_swung,
            looked,
            answer: kept,
        })
    }
}

struct SaveMismatch {
    owner: PeerId,
    op: Op,
    served: Version,
    saved: Version,
    disagreement: f32,
    /// The answer was an expert's, and so many steps from the save that gradients could have made it.
    may_be_swung: bool,
    /// When that was, and the step that the owner had reached.
    looked: (Instant, u64),
    /// An expert's.
    answer: Option<Served>,
}

impl SaveMismatch {
    /// How long the expert has taken for [`STEPS_PER_CALL`] since the `first` look.
    fn call_interval(&self, first: &Self) -> Duration {
        let (time, steps) = (self.looked.0 - first.looked.0, self.looked.1.saturating_sub(first.looked.1));
        time.mul_f64(STEPS_PER_CALL / steps.max(1) as f64).max(CALLED_EVERY_MIN)
    }

    /// An owner that can't save, or whose leader won't let it, drifts from its save through no fault of its own.
    fn confirms(&self, first: &Self) -> bool {
        let is_recent = self.served.step.saturating_sub(self.saved.step) <= self.saved.step / 8;
        self.owner == first.owner && (self.saved != first.saved || is_recent)
    }
}
