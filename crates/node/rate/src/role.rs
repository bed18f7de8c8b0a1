//! Whether a member trains at all.
//!
//! A trainer takes in all of the trunk's deltas, and the shards' owners must send them, however little it trains. So one
//! that would send less than that only hosts, if enough others train much faster. So does a host whose tokens would
//! only take the place of others', since the members that host nothing can fill the hosts between them.

use std::time::Duration;

/// A member stops once that has been due for so much longer than not. A dip in its link is over sooner.
const STOPS_AFTER: Duration = Duration::from_secs(60);
/// Coming back takes longer, since it then fetches the whole trunk.
const RETURNS_AFTER: Duration = Duration::from_secs(600);
/// A member stops at half of the usual rate. It comes back if it could do this much better than it must to stay.
const MARGIN: f64 = 1.5;

/// What a member could do as a trainer.
#[derive(Clone, Copy, Debug)]
pub struct Worth {
    /// The bytes of its own training, over those of the trunk's deltas.
    pub of_deltas: f64,
    /// Its rate, over that of the usual fast trainer. It is infinite where few train.
    pub of_usual: f64,
    /// What hosts can carry, over what the members that host nothing want. It is infinite for one of those.
    pub need: f64,
}

#[derive(Default)]
pub struct Role {
    only_hosts: bool,
    due_for: Duration,
}

impl Role {
    /// Returns whether the member only hosts.
    pub fn review(&mut self, Worth { of_deltas, of_usual, need }: Worth, elapsed: Duration) -> bool {
        let is_poor = of_deltas.max(2.0 * of_usual).min(need) < if self.only_hosts { MARGIN } else { 1.0 };
        self.due_for = if is_poor == self.only_hosts {
            self.due_for.saturating_sub(elapsed)
        } else {
            self.due_for + elapsed
        };
        if self.due_for >= if self.only_hosts { RETURNS_AFTER } else { STOPS_AFTER } || of_usual.is_infinite()
        {
            *self = Self { only_hosts: is_poor, due_for: Duration::ZERO };
        }
        self.only_hosts
    }
}

#[test]
fn a_role_changes_slowly_and_not_back_for_a_small_gain_but_at_once_when_few_train() {
    let mut role = Role::default();
    let mut after = |(seconds, of_deltas, of_usual)| {
        (0..seconds)
            .fold(false, |_, _| role.review(Worth { of_deltas, of_usual, need: 2.0 }, Duration::from_secs(1)))
    };
    let story = [(59, 0.9, 0.1), (1, 0.9, 0.1), (900, 1.2, 0.1), (600, 2.0, 0.1), (60, 0.1, 0.1)];
    assert_eq!(story.map(&mut after), [false, true, true, false, true]);
    assert!(!after((1, 0.1, f64::INFINITY)));
}
