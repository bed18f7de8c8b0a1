//! Where the swarm's step goes, and how far its rate is from what its members have.

use std::fmt;

use hivemesh_node::Effort;
use serde::{Deserialize, Serialize};

use crate::words::count;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pace {
    /// Of the mean step.
    pub computing_s: f32,
    pub waiting_for_experts_s: f32,
    pub waiting_for_trunk_s: f32,
    pub tokens_per_s: f32,
    /// The rate at which all members' processors would be full, at what a token now costs them; and their uploads.
    pub processor_limit_tokens_per_s: f32,
    pub upload_limit_tokens_per_s: f32,
}

impl Pace {
    /// From what each member says of itself, with its tokens a second. `None` unless some train.
    pub fn of(members: &[(Effort, f32)]) -> Option<Self> {
        let sum = |of: &dyn Fn(&Effort) -> f32| members.iter().map(|(effort, _)| of(effort)).sum::<f32>();
        let (steps, tokens_per_s) =
            (sum(&|one| one.steps_per_s), members.iter().map(|(_, rate)| rate).sum::<f32>());
        let phase = |at: usize| sum(&|one| one.step_phases[at]) / steps;
        let limit = |of: fn(&Effort) -> [f32; 2]| {
            tokens_per_s * (sum(&|one| of(one)[1]) / sum(&|one| of(one)[0])).max(1.0)
        };
        let pace = Self {
            computing_s: phase(0),
            waiting_for_experts_s: phase(1),
            waiting_for_trunk_s: phase(2),
            tokens_per_s,
            processor_limit_tokens_per_s: limit(|one| one.cores),
            upload_limit_tokens_per_s: limit(|one| one.upload_bytes_per_s),
        };
        let is_finite =
            (pace.step_s() + pace.processor_limit_tokens_per_s + pace.upload_limit_tokens_per_s).is_finite();
        (is_finite && tokens_per_s > 0.0 && members.iter().any(|(effort, _)| effort.is_training))
            .then_some(pace)
    }

    fn step_s(&self) -> f32 {
        self.computing_s + self.waiting_for_experts_s + self.waiting_for_trunk_s
    }
}

impl fmt::Display for Pace {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [computing, experts, trunk] =
            [self.computing_s, self.waiting_for_experts_s, self.waiting_for_trunk_s]
                .map(|phase| 100.0 * phase / self.step_s().max(f32::MIN_POSITIVE));
        let [rate, processors, uploads] =
            [self.tokens_per_s, self.processor_limit_tokens_per_s, self.upload_limit_tokens_per_s]
                .map(|rate| count(rate.into()));
        write!(
            f,
            "{rate} tokens/s, where processors allow {processors} and uploads {uploads}; a step takes {:.2} s: \
             {computing:.0}% computing, {experts:.0}% waiting for experts, {trunk:.0}% for the trunk",
            self.step_s()
        )
    }
}

#[test]
fn hosts_count_in_the_limits_and_only_steps_in_the_step() {
    let host = Effort { cores: [1.0, 4.0], upload_bytes_per_s: [10.0, 70.0], ..Effort::default() };
    let trainer = Effort {
        is_training: true,
        steps_per_s: 0.5,
        step_phases: [0.5, 1.25, 0.25],
        cores: [2.0, 2.0],
        ..host
    };
    assert_eq!(
        Pace::of(&[(host, 0.0), (trainer, 100.0)]).unwrap().to_string(),
        "100 tokens/s, where processors allow 200 and uploads 700; a step takes 4.00 s: 25% computing, 62% waiting for \
         experts, 12% for the trunk"
    );
    assert_eq!(Pace::of(&[(host, 0.0), (Effort { is_training: false, ..trainer }, 100.0)]), None);
    assert_eq!(Pace::of(&[(Effort { steps_per_s: 0.0, ..trainer }, 100.0)]), None);
}
