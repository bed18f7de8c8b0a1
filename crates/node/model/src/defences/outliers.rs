//! Adaptive gradient clipping, so that one caller's huge but finite gradient can't dominate a step.
//!
//! What is usual is the median member's, so however many gradients one member sends, it can neither make room for its
//! own nor make everybody else's seem huge.

use std::collections::BTreeMap;

use hivemesh_ids::PeerId;

use crate::defences::influence::{MEMBERS_MAX, MEMBERS_MIN};

/// A gradient counts in full up to this many times the usual one. A guess, with room for the rare
/// token that surprises the model.
const OUTLIER_RATIO_MAX: f32 = 16.0;
/// Above any honest token's gradient, and low enough to clip even the first caller's outliers.
const USUAL_GRADIENT_FIRST: f32 = 1.0;
/// The usual size never rises above this, whatever is sent. An expert's gradient grows as the cube of the numbers
/// sent, and at 1e18 the optimizer's second moments overflow and turn the weights to NaN.
const USUAL_GRADIENT_MAX: f32 = 1e6;
/// Each of several members sends only its share of the gradients, so its estimate takes as much larger steps, up to
/// this. The median evens out their noise.
const SPEED_UP_MAX: usize = 4;
/// A member is forgotten after so many of the part's steps without a gradient from it.
const REMEMBERED_STEPS: u32 = 64;

#[derive(Clone, Debug)]
pub(crate) struct OutlierWeights {
    members: BTreeMap<PeerId, Sizes>,
    /// The median of the members' quartiles. Of two in the middle, the higher.
    usual: f32,
}

#[derive(Clone, Debug)]
struct Sizes {
    /// A streaming estimate of the upper quartile of one member's. Unlike a mean, a few huge ones can't drag it up.
    quartile: f32,
    silent_steps: u32,
}

impl Default for OutlierWeights {
    fn default() -> Self {
        Self { members: BTreeMap::new(), usual: USUAL_GRADIENT_FIRST }
    }
}

impl OutlierWeights {
    /// The weight of a gradient of this size, from 0 to 1. The larger an outlier is, the smaller it ends up.
    pub fn weight(&mut self, member: PeerId, size: f32) -> f32 {
        const FALL: f32 = 1.05;
        if !size.is_normal() {
            return 0.0;
        }
        if self.members.len() < MEMBERS_MAX && !self.members.contains_key(&member) {
            // What was usual until now may be the doing of a member that was alone.
            let quartile = self.usual.max(size.min(USUAL_GRADIENT_FIRST));
            self.members.insert(member, Sizes { quartile, silent_steps: 0 });
            self.find_usual();
        }
        let weight = (OUTLIER_RATIO_MAX * self.usual / size).min(1.0).powi(2);
        let fall = FALL.powi(self.members.len().min(SPEED_UP_MAX) as i32);
        if let Some(own) = self.members.get_mut(&member) {
            let factor = if size > own.quartile { fall.powi(3) } else { fall.recip() };
            *own = Sizes { quartile: (own.quartile * factor).min(USUAL_GRADIENT_MAX), silent_steps: 0 };
        }
        // Among more, no one gradient moves the median far, and it is found again at each step.
        if self.members.len() < MEMBERS_MIN {
            self.find_usual();
        }
        if weight < 1e-6 { 0.0 } else { weight }
    }

    pub fn note_step(&mut self) {
        self.members.values_mut().for_each(|member| member.silent_steps += 1);
        self.members.retain(|_, member| member.silent_steps <= REMEMBERED_STEPS);
        self.find_usual();
    }

    fn find_usual(&mut self) {
        let mut quartiles = Vec::from_iter(self.members.values().map(|member| member.quartile));
        if !quartiles.is_empty() {
            self.usual = *quartiles.select_nth_unstable_by(self.members.len() / 2, f32::total_cmp).1;
        }
    }
}
