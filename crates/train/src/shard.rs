//! A trainer's dealings with one shard of the trunk. No clock and no I/O.
//!
//! A pull's ticket takes one gradient, so all the steps that used those weights are summed under it,
//! and every gradient names the version that it was really computed from. A shard that is pulled for
//! every step is pushed as the step ends. A larger one is pushed once newer weights have come.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use hivemesh_client::{Answer, Gradient, Ticket};
use hivemesh_ids::CallId;
use hivemesh_model::{Feedback, Packed};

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
    /// Whether the trunk has had any pull of it.
    loaded: bool,
    pub pulling: bool,
    pub pull_due: Option<Instant>,
}

impl Shard {
    pub fn has_weights(&self) -> bool {
        self.arrived.is_some() || self.loaded
    }

    /// Whether steps are taking its pulls as they come.
    pub fn is_in_use(&self) -> bool {
        self.arrived.is_none() && self.loaded
    }

    /// Weights that have lain unused for `unused_max` are fetched again.
    pub fn wants_pull(&self, now: Instant, unused_max: Duration) -> bool {
        let waiting = self.arrived.as_ref().is_some_and(|&(_, at)| now < at + unused_max);
        !self.pulling && !waiting && self.pull_due.is_none_or(|due| due <= now)
    }

    pub fn receive(&mut self, answer: Answer<Packed>, now: Instant) {
        self.arrived = Some((answer, now));
    }

    /// Names the pull that a step beginning now uses, and gives its weights if the trunk lacks them.
    /// There is no name if the last ticket is spent and the next is late: that step teaches this shard nothing.
    pub fn begin_step(&mut self, now: Instant) -> (Option<CallId>, Option<Packed>) {
        let fresh = self.arrived.take().map(|(Answer { output, ticket, .. }, at)| {
            let ticket = Ticket { unused: now.saturating_duration_since(at), ..ticket };
            self.bases.push_back(Basis { ticket, steps_open: 0, sum: Vec::new(), tokens: 0 });
            self.loaded = true;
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

    /// A gradient that nothing more will be added to.
    pub fn take_complete(&mut self, pulled_every_step: bool) -> Option<Complete> {
        let superseded = pulled_every_step || self.bases.len() > 1 || self.arrived.is_some();
        let Basis { ticket, sum, tokens, .. } =
            self.bases.pop_front_if(|basis| superseded && basis.steps_open == 0)?;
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
    pub fn pack(self, feedback: &mut Feedback) -> Option<Gradient> {
        if self.tokens == 0 {
            return None;
        }
        feedback.add(&self.sum, self.tokens);
        feedback.take().map(|(rows, tokens)| Gradient { ticket: self.ticket, rows, tokens })
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
mod tests {
    use hivemesh_ids::{ClientId, Fingerprint, PartId, PeerId, Version};
    use hivemesh_model::Bits;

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
        shard.receive(pulled(1), now);
        let (first, _) = shard.begin_step(now);
        let (second, reloaded) = shard.begin_step(now);
        assert!(first == second && reloaded.is_none());
        shard.end_step(first.unwrap(), Some((vec![1.0], 10)));

        shard.receive(pulled(2), now);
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
        shard.receive(pulled(1), now);
        let (basis, _) = shard.begin_step(now);
        shard.end_step(basis.unwrap(), Some((vec![1.0], 10)));
        assert_eq!(shard.take_complete(true).unwrap().ticket.number, 1);
        assert!(shard.has_weights());
        assert_eq!(shard.begin_step(now), (None, None));
    }
}
