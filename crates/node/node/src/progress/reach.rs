//! Whether a score was of the whole model, or of what an outage had left of it. No clock and no I/O.

/// A model counts as whole with this share of its experts. In a large swarm some are always between owners.
pub const WHOLE_SHARE: f32 = 0.9;
/// Experts that have not come back by then may never do so, and the rest is the model that is being trained.
const OUTAGE_S_MAX: u64 = 600;

/// The shares of the experts that have lately been in reach, each with its time.
#[derive(Default)]
pub struct Reach(Vec<(u64, f32)>);

impl Reach {
    /// A member that has just started can't know how long any expert has been away.
    pub fn new(now_s: u64) -> Self {
        Self(vec![(now_s, 1.0)])
    }

    pub fn note(&mut self, now_s: u64, share: f32) {
        // The last reading stays, however old: this member may have slept since.
        let newest = self.0.last().map_or(now_s, |&(then_s, _)| then_s);
        self.0.retain(|&(then_s, _)| then_s + OUTAGE_S_MAX > newest);
        self.0.push((now_s, share));
    }

    pub fn is_outage(&self, share: f32) -> bool {
        self.0.iter().any(|&(_, earlier)| share < WHOLE_SHARE * earlier)
    }
}

#[test]
fn experts_that_stay_away_cease_to_be_an_outage() {
    let mut reach = Reach::new(0);
    let unscored = Vec::from_iter((0..2000).step_by(100).filter(|&now_s| {
        let share = if now_s < 500 { 0.95 } else { 0.7 };
        reach.note(now_s, share);
        reach.is_outage(share)
    }));
    assert_eq!(unscored, [500, 600, 700, 800, 900, 1000]);
    reach.note(90_000, 0.1);
    assert!(reach.is_outage(0.1), "a member that has just woken scores the few experts that it has found");
}
