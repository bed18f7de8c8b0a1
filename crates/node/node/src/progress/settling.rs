//! Whether a rollback is over, so that the model can be scored again. No clock and no I/O.

/// Trainers' copies of the trunk follow a rollback a little after its parts do.
const ROLLBACK_TAKES_MIN_S: u64 = 20;
/// A part that has not gone back by then may never do so, and the mixture is the model that is being trained.
const ROLLBACK_TAKES_S: u64 = 600;

pub struct Settling {
    rollback: u64,
    /// It is over no sooner than the first of these times, and no later than the second.
    between_s: (u64, u64),
    are_all_back: bool,
}

impl Settling {
    /// For a member that has just started, and can't know how old the rollback is.
    pub fn new(now_s: u64, rollback: u64) -> Self {
        Self { rollback, between_s: (now_s, now_s + ROLLBACK_TAKES_S), are_all_back: rollback == 0 }
    }

    pub fn observe(&mut self, now_s: u64, rollback: u64) {
        if rollback != self.rollback {
            *self = Self::new(now_s, rollback);
            self.between_s.0 += ROLLBACK_TAKES_MIN_S;
        }
    }

    pub fn awaits_parts(&self, now_s: u64) -> bool {
        !self.are_all_back && now_s < self.between_s.1
    }

    pub fn note_all_back(&mut self) {
        self.are_all_back = true;
    }

    pub fn is_over(&self, now_s: u64) -> bool {
        now_s >= self.between_s.0 && !self.awaits_parts(now_s)
    }
}

#[test]
fn a_rollback_is_over_once_its_last_part_has_gone_back() {
    let unscored = |back_at_s: u64| {
        let mut settling = Settling::new(0, 0);
        let times = Vec::from_iter((0..1000).step_by(10).filter(|&now_s| {
            settling.observe(now_s, (now_s >= 100).into());
            if now_s >= back_at_s {
                settling.note_all_back();
            }
            !settling.is_over(now_s)
        }));
        times[0]..=times[times.len() - 1]
    };
    assert_eq!([105, 195, u64::MAX].map(unscored), [100..=110, 100..=190, 100..=690]);
}

#[test]
fn a_member_that_has_just_started_waits_for_the_end_of_a_rollback() {
    for known_at_start in [0, 1] {
        let mut settling = Settling::new(0, known_at_start);
        settling.observe(0, 1);
        assert!(!settling.is_over(30), "it scores a model that is half rolled back");
    }
}
