//! A trainer's dealings with one shard of the trunk. No clock and no I/O.
//!
//! A pull's ticket takes one gradient, so all the steps that used those weights are summed under it,
//! and every gradient names the version that it was really computed from. A shard that is pulled for
//! every step is pushed as the step ends. A larger one is pushed once newer weights have come.
//!
//! Most pulls of a large one bring only the change since the last, so each must be loaded, and in order.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use hivemesh_client::{Answer, Gradient, Ticket};
use hivemesh_ids::{CallId, Version};
use hivemesh_model::{Bits, Feedback, Packed};

use crate::limits::CHANGES_IN_A_ROW;

/// The weights of one pull, and the gradient owed for them.
struct Basis {
    ticket: Ticket,
    steps_open: usize,
    sum: Vec<f32>,
    tokens: u32,
}

#[derive(Default)]
pub struct Shard {
    /// Oldest first; no more than there are steps in flight, and one.
    bases: VecDeque<Basis>,
    /// Pulled, and waiting since then for the next step to begin.
    arrived: Option<(Answer<Packed>, Instant)>,
    /// The version that the trunk has.
    loaded: Option<Version>,
    /// Pulls that may still be changes, before the whole weights are fetched to clear their rounding errors.
    changes_left: u8,
    pub pulling: bool,
    pub pull_due: Option<Instant>,
    /// After a pull that failed.
    pub resting_until: Option<Instant>,
}

impl Shard {
    /// Shards that differ in `place` fetch their whole weights in different rounds.
    pub fn new(place: usize) -> Self {
        Self { changes_left: (place % usize::from(CHANGES_IN_A_ROW + 1)) as u8, ..Self::default() }
    }

    pub fn has_weights(&self) -> bool {
        self.arrived.is_some() || self.loaded.is_some()
    }

    /// Whether steps are taking its pulls as they come.
    pub fn is_in_use(&self) -> bool {
        self.arrived.is_none() && self.loaded.is_some()
    }

    /// The version from which the next pull may be a change. A trunk begins with the initial weights,
    /// which is worth saying while the run `is_untrained`. The owner in a later `epoch` remembers nothing.
    pub fn held(&self, is_untrained: bool, epoch: Option<Version>) -> Option<Version> {
        let held = match self.loaded {
            Some(loaded) => (self.changes_left > 0 && epoch <= Some(loaded)).then_some(loaded),
            None => is_untrained.then(Version::default),
        };
        held.filter(|_| self.arrived.is_none())
    }

    /// Its owner has changed if `epoch` is later than that of its weights. Their ticket is then void,
    /// so all that steps teach it is lost until it has been pulled again.
    fn is_outlived_by(&self, epoch: Version) -> bool {
        let newest = self.arrived.as_ref().map(|(answer, _)| answer.version).or(self.loaded);
        newest.is_some_and(|version| version < epoch)
    }

    /// Weights that have lain unused for `unused_max` are fetched again. `epoch` is the newest known.
    pub fn wants_pull(&self, now: Instant, unused_max: Duration, epoch: Option<Version>) -> bool {
        let waiting = self.arrived.as_ref().is_some_and(|&(_, at)| now < at + unused_max);
        let is_due = !waiting && self.pull_due.is_none_or(|due| due <= now);
        let is_void = epoch.is_some_and(|epoch| self.is_outlived_by(epoch));
        !self.pulling && self.resting_until.is_none_or(|until| until <= now) && (is_due || is_void)
    }

    /// The next pull is due at `next_due`. But a new owner has had nothing from this trainer, and a second
    /// pull as soon as these weights are in use sends it their first step's gradient.
    pub fn receive(&mut self, answer: Answer<Packed>, now: Instant, next_due: Instant) {
        let has_moved = self.is_outlived_by(Version { step: 0, ..answer.version });
        if has_moved {
            self.bases.clear();
        }
        self.pull_due = (!has_moved).then_some(next_due);
        self.changes_left = self.changes_left.checked_sub(1).unwrap_or(CHANGES_IN_A_ROW);
        self.arrived = Some((answer, now));
    }

    /// Names the pull that a step beginning now uses, and gives its weights if the trunk lacks them.
    /// There is no name if the last ticket is spent and the next is late: that step teaches this shard nothing.
    pub fn begin_step(&mut self, now: Instant) -> (Option<CallId>, Option<Packed>) {
        let fresh = self.arrived.take().map(|(Answer { output, ticket, .. }, at)| {
            let ticket = Ticket { unused: now.saturating_duration_since(at), ..ticket };
            self.loaded = Some(ticket.version);
            self.bases.push_back(Basis { ticket, steps_open: 0, sum: Vec::new(), tokens: 0 });
            output
        });
        let basis = self.bases.back_mut().map(|basis| {
            basis.steps_open += 1;
            basis.ticket.id
        });
        (basis, fresh)
    }

    /// `gradient` is `None` for a step that was abandoned.
    pub fn end_step(&mut self, basis: CallId, gradient: Option<(Vec<f32>, u32)>) {
        let Some(basis) = self.bases.iter_mut().find(|candidate| candidate.ticket.id == basis) else {
            return;
        };
        basis.steps_open -= 1;
        let Some((gradient, tokens)) = gradient else { return };
        if basis.sum.is_empty() {
            basis.sum = gradient;
        } else {
            basis.sum.iter_mut().zip(gradient).for_each(|(sum, value)| *sum += value);
        }
        basis.tokens = basis.tokens.saturating_add(tokens);
    }

    /// Whether it has a gradient that nothing more will be added to.
    pub fn has_complete(&self, pulled_every_step: bool) -> bool {
        let superseded = pulled_every_step || self.bases.len() > 1 || self.arrived.is_some();
        superseded && self.bases.front().is_some_and(|basis| basis.steps_open == 0)
    }

    pub fn take_complete(&mut self, pulled_every_step: bool) -> Option<Complete> {
        let is_complete = self.has_complete(pulled_every_step);
        let Basis { ticket, sum, tokens, .. } = self.bases.pop_front_if(|_| is_complete)?;
        Some(Complete { ticket, sum, tokens })
    }
}

pub struct Complete {
    pub ticket: Ticket,
    sum: Vec<f32>,
    tokens: u32,
}

impl Complete {
    /// `None` if no step with these weights was finished.
    pub fn pack(self, feedback: &mut Feedback, bits: Bits) -> Option<Gradient> {
        if self.tokens == 0 {
            return None;
        }
        feedback.add(&self.sum, self.tokens);
        feedback.take(bits).map(|(rows, tokens)| Gradient { ticket: self.ticket, rows, tokens })
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
mod tests {
    use hivemesh_ids::{ClientId, Fingerprint, PartId, PeerId, Version};

    use super::*;

    fn pulled(number: u64) -> Answer<Packed> {
        let (id, version) = (CallId { client: ClientId(1), number }, Version::default());
        let ticket = Ticket {
            part: PartId(0),
            id,
            version,
            host: PeerId([0; 32]),
            number,
            len: 1,
            unused: Duration::ZERO,
        };
        Answer {
            output: Packed::pack(&[0.0], 1, Bits::Eight),
            version,
            weights: Fingerprint::default(),
            ticket,
        }
    }

    #[test]
    fn overlapping_steps_are_pushed_under_the_weights_that_each_used() {
        let (mut shard, now) = (Shard::default(), Instant::now());
        shard.receive(pulled(1), now, now);
        let (first, _) = shard.begin_step(now);
        let (second, reloaded) = shard.begin_step(now);
        assert!(first == second && reloaded.is_none());
        shard.end_step(first.unwrap(), Some((vec![1.0], 10)));

        shard.receive(pulled(2), now, now);
        let (third, _) = shard.begin_step(now);
        shard.end_step(third.unwrap(), Some((vec![100.0], 10)));
        assert!(shard.take_complete(false).is_none(), "a step with the old weights is still open");

        shard.end_step(second.unwrap(), Some((vec![2.0], 10)));
        let complete = shard.take_complete(false).unwrap();
        assert_eq!((complete.ticket.number, complete.sum, complete.tokens), (1, vec![3.0], 20));
        assert!(shard.take_complete(false).is_none(), "later steps still need the newest ticket");
    }

    #[test]
    fn a_small_shard_is_pushed_at_once_and_its_ticket_is_not_used_again() {
        let (mut shard, now) = (Shard::default(), Instant::now());
        shard.receive(pulled(1), now, now);
        let (basis, _) = shard.begin_step(now);
        shard.end_step(basis.unwrap(), Some((vec![1.0], 10)));
        assert_eq!(shard.take_complete(true).unwrap().ticket.number, 1);
        assert!(shard.has_weights());
        assert_eq!(shard.begin_step(now), (None, None));
    }

    #[test]
    fn a_new_owner_is_pulled_at_once_and_gets_the_first_steps_gradient() {
        let (mut shard, now, long) = (Shard::default(), Instant::now(), Duration::from_secs(100));
        let (old, new) = (Version::default(), Version { epoch: 1, ..Version::default() });
        shard.receive(pulled(1), now, now + long);
        let (void, _) = shard.begin_step(now);
        assert!(!shard.wants_pull(now, long, Some(old)) && shard.wants_pull(now, long, Some(new)));

        let from_heir = |number| {
            let answer = pulled(number);
            Answer { version: new, ticket: Ticket { version: new, ..answer.ticket }, ..answer }
        };
        shard.receive(from_heir(2), now, now + long);
        shard.end_step(void.unwrap(), Some((vec![1.0], 10)));
        let (first, _) = shard.begin_step(now);
        assert!(shard.wants_pull(now, long, Some(new)));
        shard.receive(from_heir(3), now, now + long);
        shard.end_step(first.unwrap(), Some((vec![2.0], 10)));
        let complete = shard.take_complete(false).unwrap();
        assert_eq!((complete.ticket.number, complete.sum), (2, vec![2.0]));

        shard.begin_step(now);
        assert!(!shard.wants_pull(now, long, Some(new)), "from then on it keeps to its period");
    }

    #[test]
    fn the_initial_weights_are_named_only_at_first_and_nothing_is_named_to_a_new_owner() {
        let (mut shard, now, initial) = (Shard::new(3), Instant::now(), Version::default());
        assert_eq!((shard.held(true, None), shard.held(false, None)), (Some(initial), None));

        let (answer, version) = (pulled(1), Version { epoch: 1, step: 5, ..initial });
        shard.receive(Answer { version, ticket: Ticket { version, ..answer.ticket }, ..answer }, now, now);
        assert_eq!(shard.held(true, None), None);
        shard.begin_step(now);
        let held_in = |epoch| shard.held(true, Some(Version { epoch, ..initial }));
        assert_eq!((held_in(1), held_in(2)), (Some(version), None));
    }

    #[test]
    fn changes_are_asked_for_only_from_loaded_weights_and_not_for_ever() {
        let (mut shard, now) = (Shard::default(), Instant::now());
        let mut whole = 0;
        for number in 0..3 * u64::from(CHANGES_IN_A_ROW + 1) {
            whole += usize::from(shard.held(false, None).is_none());
            shard.receive(pulled(number), now, now);
            assert_eq!(
                shard.held(false, None),
                None,
                "a second change would replace one that was never loaded"
            );
            shard.begin_step(now);
        }
        assert_eq!(whole, 3);
    }
}
