//! Now and then a trainer compares one of its own calls with the part's save, to see that the owner serves what it
//! saves. The call is an ordinary one and the save comes from another holder, so the owner can't tell when.
//!
//! Parts are drawn at random, but those that the trainer has a reason to doubt are checked at once. The save is what
//! tells a lying host from the honest heir of a large expert.

use std::collections::BTreeMap;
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
/// Each is checked only once in this time.
const DOUBT_AGAIN_AFTER: Duration = Duration::from_secs(600);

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
                checked.retain(|_, when| world.since(*when) < DOUBT_AGAIN_AFTER);
                let unchecked = self.doubted().into_iter().filter(|part| !checked.contains_key(part));
                let doubted = self.trainer.take_jumped_shard().or_else(|| unchecked.choose(&mut rng));
                if let Some(part) = doubted {
                    checked.insert(part, world.now());
                    // It takes two accusers of one offence, so a shard's is the same however it came to be checked.
                    let is_expert = self.client.spec().is_expert(part);
                    self.check(part, if is_expert { Offence::FalseAnswers } else { Offence::FalseSave })
                        .await;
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
        self.trainer.experts_left_out().into_iter().chain(shards).collect()
    }

    async fn check(&self, part: PartId, offence: Offence) {
        let world = self.client.world();
        let Some(first) = self.find_mismatch(part).await else { return };
        world.sleep(SECOND_LOOK_AFTER).await;
        let Some(second) = self.find_mismatch(part).await else { return };
        if second.confirms(&first) {
            let evidence = format!(
                "what it served differed from what it had saved by {:.2} and then {:.2}, where unrelated weights give 1",
                first.disagreement, second.disagreement
            );
            world.suspect(Suspicion { suspect: second.owner, offence, part: Some(part), evidence });
        }
    }

    async fn find_mismatch(&self, part: PartId) -> Option<SaveMismatch> {
        let (world, spec) = (self.client.world(), self.client.spec().clone());
        let CallSample { host: owner, version: served, answer } =
            world.within(SAMPLE_PATIENCE, self.client.sample(part)).await??;
        let PartState { version: saved, bytes, .. } =
            self.archive.fetch_avoiding(part, spec.checkpoint_bytes(part), Some(owner)).await.ok()??;
        // A later epoch may have begun from a snapshot.
        if saved > served && !saved.same_epoch(served) {
            return None;
        }
        let is_learning = !self.trainer.experts_left_out().contains(&part);
        let compare = move || {
            let disagreement = spec.disagreement(part, &bytes, &answer, is_learning)?;
            let is_drift =
                || spec.is_drift(part, &bytes, &answer, served.step.abs_diff(saved.step)) == Some(true);
            Some((disagreement, disagreement > DISAGREEMENT_MAX && !is_drift()))
        };
        let (disagreement, is_mismatch) = world.compute(compare).await?;
        world.meter().observe("served_disagreement_percent", 100.0 * f64::from(disagreement));
        is_mismatch.then_some(SaveMismatch { owner, served, saved, disagreement })
    }
}

struct SaveMismatch {
    owner: PeerId,
    served: Version,
    saved: Version,
    disagreement: f32,
}

impl SaveMismatch {
    /// An owner that can't save, or whose leader won't let it, drifts from its save through no fault of its own.
    fn confirms(&self, first: &Self) -> bool {
        let is_recent = self.served.step.saturating_sub(self.saved.step) <= self.saved.step / 8;
        self.owner == first.owner && (self.saved != first.saved || is_recent)
    }
}
