//! Whether a rollback is over, so that the model can be scored again. No clock and no I/O.

use hivemesh_ids::Version;

/// Even a toy's parts take up to 17 s to go back.
const ROLLBACK_TAKES_MIN_S: u64 = 20;
/// A part that has not gone back by then probably never will, as when the snapshot lacks it.
pub const ROLLBACK_TAKES_S: u64 = 600;

/// Each part's newest known epoch. A part that goes back begins a new one.
type Epochs = Vec<Option<Version>>;

pub struct Settling {
    rollback: u64,
    /// At the last two looks, the older first. Some parts may go back before a member hears of the order.
    seen: [Epochs; 2],
    /// When the rollback was first noticed, and the epochs from before it.
    under_way: Option<(u64, Epochs)>,
}

impl Settling {
    pub fn new(rollback: u64) -> Self {
        Self { rollback, seen: Default::default(), under_way: None }
    }

    /// Takes a look at the start of an interval, and returns whether the rollback with that number is over.
    pub fn observe(&mut self, now_s: u64, rollback: u64, epochs: Epochs) -> bool {
        if std::mem::replace(&mut self.rollback, rollback) != rollback {
            self.under_way = Some((now_s, self.seen[0].clone()));
        }
        self.under_way.take_if(|(since_s, before)| {
            let are_all_back = before.iter().zip(&epochs).all(|(then, now)| then.is_none() || now > then);
            now_s >= *since_s + if are_all_back { ROLLBACK_TAKES_MIN_S } else { ROLLBACK_TAKES_S }
        });
        self.seen = [std::mem::take(&mut self.seen[1]), epochs];
        self.under_way.is_none()
    }
}

#[test]
fn a_rollback_is_over_once_its_last_part_has_gone_back() {
    let unscored = |back_at_s: [u64; 2]| {
        let mut settling = Settling::new(0);
        let times = Vec::from_iter((0..1000).step_by(10).filter(|&now_s| {
            let epoch = |at_s| Some(Version { generation: 0, epoch: (now_s >= at_s).into(), step: 0 });
            !settling.observe(now_s, (now_s >= 100).into(), back_at_s.map(epoch).into())
        }));
        times[0]..=times[times.len() - 1]
    };
    assert_eq!(unscored([88, 105]), 100..=110);
    assert_eq!(unscored([105, 195]), 100..=190);
    assert_eq!(unscored([105, u64::MAX]), 100..=690);
}

/// It has no epochs from before the order. See `journal/stopping-a-diverged-run.md`.
#[test]
#[should_panic(expected = "it scores a model that is half rolled back")]
fn known_bug_a_member_that_has_just_started_waits_for_the_end_of_a_rollback() {
    let (mut settling, epochs) = (Settling::new(0), vec![Some(Version::default())]);
    settling.observe(0, 1, epochs.clone());
    assert!(!settling.observe(30, 1, epochs), "it scores a model that is half rolled back");
}
