//! A run's length, its learning rate along the way, and how often its held-out loss is measured.

use serde::{Deserialize, Serialize};

/// A typing mistake in the learning rate shouldn't be able to destroy a month's training. A guess.
pub const RATE_SCALE_MAX: f32 = 10.0;

/// Warm-up begins here and not at zero, where a part's steps would be lost in rounding.
const WARM_UP_FROM: f64 = 0.01;
/// Decay ends here, as it does for a run whose length is in seconds.
const DECAY_TO: f64 = 0.05;

/// A warm-up, stable, decay (WSD) schedule with linear ramps, counted in the swarm's tokens.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Schedule {
    /// The run's length. Without one it never decays and never ends.
    pub tokens: Option<u64>,
    /// A factor on all learning rates.
    pub rate: f64,
    pub warm_up_tokens: u64,
    /// The last share of the run, over which the rate decays.
    pub decay_share: f64,
    /// Where the decay begins. It is below 1 only after an order to finish a run that had begun to decay.
    #[serde(skip)]
    pub decay_from: f64,
    /// The count at which an order to finish was given. The warm-up goes no further.
    #[serde(skip)]
    pub finish_began: Option<u64>,
}

/// A decay that takes the place of the planned one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Finish {
    /// The run's new length.
    pub tokens: u64,
    decay_share: f64,
    decay_from: f64,
}

impl Default for Schedule {
    fn default() -> Self {
        Self {
            tokens: None,
            rate: 1.0,
            warm_up_tokens: 0,
            decay_share: 1.0,
            decay_from: 1.0,
            finish_began: None,
        }
    }
}

impl Schedule {
    /// The factor on the learning rates once the swarm has trained on `done` tokens.
    pub fn factor(&self, done: u64) -> f32 {
        (self.rate * self.warm_up(done) * self.decay(done)) as f32
    }

    fn warm_up(&self, done: u64) -> f64 {
        let done = self.finish_began.map_or(done, |began| done.min(began));
        if done < self.warm_up_tokens {
            WARM_UP_FROM.max(done as f64 / self.warm_up_tokens as f64)
        } else {
            1.0
        }
    }

    fn decay(&self, done: u64) -> f64 {
        let left =
            |tokens: u64| tokens.saturating_sub(done) as f64 / (tokens as f64 * self.decay_share).max(1.0);
        (self.decay_from * self.tokens.map_or(1.0, left).min(1.0)).max(DECAY_TO.min(self.decay_from))
    }

    /// Ends the run after `more` tokens, over which the rate falls from where it is.
    pub fn finish(&self, done: u64, more: u64) -> Finish {
        let tokens = done.saturating_add(more);
        // This order takes an earlier one's place, so its decay makes up for the warm-up which that one held back.
        let held_back = self.warm_up(done) / Self { finish_began: None, ..*self }.warm_up(done);
        Finish { tokens, decay_share: more as f64 / tokens as f64, decay_from: held_back * self.decay(done) }
    }

    pub(crate) fn with_finish(self, Finish { tokens, decay_share, decay_from }: Finish) -> Self {
        let finish_began = Some(tokens.saturating_sub((tokens as f64 * decay_share).round() as u64));
        Self { tokens: Some(tokens), decay_share, decay_from: decay_from.min(1.0), finish_began, ..self }
    }

    /// For a node that doesn't know the count yet. A step that is too small does no harm.
    pub fn least_factor(&self) -> f32 {
        self.factor(0).min(self.factor(u64::MAX))
    }

    pub fn has_ended(&self, done: u64) -> bool {
        self.tokens.is_some_and(|tokens| done >= tokens)
    }

    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }

    pub(crate) fn validate(&self) -> Result<(), String> {
        if self.tokens.is_some_and(|tokens| tokens <= self.warm_up_tokens) {
            Err("tokens must be more than warm_up_tokens and than zero, or left out".into())
        } else if !(self.rate > 0.0 && self.rate <= RATE_SCALE_MAX.into()) {
            Err(format!("rate must be above 0 and at most {RATE_SCALE_MAX}"))
        } else if !(0.0..=1.0).contains(&self.decay_share) {
            Err("decay_share must be between 0 and 1".into())
        } else {
            Ok(())
        }
    }
}

/// Each point of the curve costs seven forward passes over `tokens`, whatever the swarm's size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Validation {
    pub every_s: u64,
    /// How much of the held-out text is scored. It is the same text each time.
    pub tokens: usize,
}

impl Default for Validation {
    fn default() -> Self {
        Self { every_s: 120, tokens: 4096 }
    }
}

impl Validation {
    /// A score needs some seconds to be made and to spread.
    const EVERY_S: std::ops::RangeInclusive<u64> = 10..=86_400;

    pub(crate) fn validate(&self) -> Result<(), String> {
        if !Self::EVERY_S.contains(&self.every_s) {
            Err(format!("every_s must be between {} and {}", Self::EVERY_S.start(), Self::EVERY_S.end()))
        } else if self.tokens == 0 {
            Err("tokens must be at least 1".into())
        } else {
            Ok(())
        }
    }
}

#[test]
fn the_rate_warms_up_holds_and_decays() {
    let schedule = Schedule {
        tokens: Some(1000),
        rate: 2.0,
        warm_up_tokens: 100,
        decay_share: 0.2,
        ..Schedule::default()
    };
    let factors = [0, 50, 100, 800, 900, 1000, 5000].map(|done| schedule.factor(done));
    assert_eq!(factors, [0.02, 1.0, 2.0, 2.0, 1.0, 0.1, 0.1]);
    assert_eq!(Schedule { decay_share: 0.0, ..schedule }.factor(999), 2.0);
    assert_eq!([schedule, Schedule::default()].map(|schedule| schedule.least_factor()), [0.02, 1.0]);
}

#[test]
fn a_finish_decays_from_the_present_rate_and_never_raises_it() {
    let planned = Schedule { tokens: Some(1000), ..Schedule::default() };
    let once = planned.with_finish(planned.finish(500, 100));
    assert_eq!([400, 500, 550, 600].map(|done| once.factor(done)), [0.5, 0.5, 0.25, 0.05]);
    assert!(once.has_ended(600) && !once.has_ended(599));
    let twice = planned.with_finish(once.finish(550, 10));
    assert_eq!([550, 555].map(|done| twice.factor(done)), [0.25, 0.125]);
    let endless = Schedule::default();
    assert_eq!([500, 550].map(|done| endless.with_finish(endless.finish(500, 100)).factor(done)), [1.0, 0.5]);
}

#[test]
fn a_finish_during_the_warm_up_decays_from_the_present_rate_too() {
    let planned = Schedule { warm_up_tokens: 1000, ..Schedule::default() };
    let once = planned.with_finish(planned.finish(200, 400));
    assert_eq!([100, 200, 400, 600].map(|done| once.factor(done)), [0.1, 0.2, 0.1, 0.01]);
    for (first, second) in [(0, 900), (5, 6), (200, 400), (200, 1500), (1200, 1300)] {
        let once = planned.with_finish(planned.finish(first, 2000));
        let twice = planned.with_finish(once.finish(second, 100));
        assert_eq!(once.factor(first), planned.factor(first));
        assert!((twice.factor(second) - once.factor(second)).abs() < 1e-7);
        assert!((first..3000).all(|done| once.factor(done + 1) <= once.factor(done)));
        assert!((second..3000).all(|done| twice.factor(done + 1) <= twice.factor(done)));
    }
}
