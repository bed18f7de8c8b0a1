//! Notices when half of the trainers that are still at work, or all, reverse their gradients.
//!
//! An owner judges a trainer only by comparing it with the others, so the model is then beyond any defence.
//! Only the harm that is done in that time is excused.

use std::collections::BTreeMap;
use std::time::Duration;

use hivemesh_links::Host;
use hivemesh_world::Attack;

use crate::Swarm;

/// Harm takes a save to show, so it is looked for in this many scores after the liar last had no majority against it.
const SCORES_EXCUSED: u32 = 3;

#[derive(Default)]
pub struct LoneLiar {
    /// Each trainer's count of steps at the last review.
    steps: BTreeMap<Host, u64>,
    scores_to_excuse: u32,
    last_bits: Option<f64>,
    excused_bits: f64,
}

impl LoneLiar {
    /// Call it every few seconds, so that each working trainer has taken a step in between.
    pub fn review(&mut self, swarm: &Swarm) {
        let lies_if_at_work = |host| {
            let node = swarm.node(host)?;
            let steps = node.trainer()?.status().steps;
            let is_at_work = self.steps.insert(host, steps).is_some_and(|before| before < steps);
            is_at_work.then(|| node.net().world().is_attacking(Attack::Flip))
        };
        let hosts = swarm.plan().members.iter().map(|member| member.host);
        let (liars, honest): (Vec<bool>, _) = hosts.filter_map(lies_if_at_work).partition(|&lies| lies);
        if !liars.is_empty() && liars.len() >= honest.len() {
            self.scores_to_excuse = SCORES_EXCUSED;
        }
    }

    /// Returns once a liar has had no majority against it.
    pub async fn until_unopposed(swarm: &Swarm, review_every: Duration) {
        let mut watch = Self::default();
        while watch.scores_to_excuse == 0 {
            swarm.bed().sleep(review_every).await;
            watch.review(swarm);
        }
    }

    /// Takes each score in turn, and returns it without the rises that a lone liar may have caused.
    pub fn discount(&mut self, bits: f64) -> f64 {
        if let Some(last) = self.last_bits.replace(bits).filter(|_| self.scores_to_excuse > 0) {
            self.excused_bits += (bits - last).max(0.0);
            self.scores_to_excuse -= 1;
        }
        bits - self.excused_bits
    }
}
