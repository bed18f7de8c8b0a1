//! A trainer's copy of each shard, and what is known of it. No clock and no I/O.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_client::{Answer, CachedShard, Ticket};
use hivemesh_ids::{Fingerprint, Version};
use hivemesh_model::Quantized;
use hivemesh_protocol::provenance::Served;

use super::reference::{DISTANCE_MOVED, Reference, YOUNG_STEPS};

pub struct ShardCopy {
    pub held: CachedShard,
    provenance: Provenance,
    /// The owner's word for the last answer that was kept.
    pub served: Option<Arc<Served>>,
    /// From a pull that no step was waiting for. It is for exactly these weights.
    spare_ticket: Option<Ticket>,
    /// The owner knows no delta from these weights, and would not send the whole.
    pub needs_whole: bool,
    pub updated: Instant,
    /// When its owner last sent other weights than it had.
    pub changed: Instant,
    /// When it was last pulled, whatever came of that.
    pub asked: Instant,
    /// When it was first and last wanted in vain, since its owner last answered.
    missed: Option<(Instant, Instant)>,
    /// The owner's last answer was not believed. The shard's saves are followed instead while they are like the copy,
    /// until an answer is like them.
    pub is_in_doubt: bool,
    /// The root mean square of the initial weights.
    initial_size: f32,
    /// The initial weights, and then a save or another trainer's copy.
    reference: Reference,
    /// The version and the hash of the last save that was fetched.
    saved: Option<(Version, Fingerprint)>,
    /// Nothing says yet where the shard has got to, as for a newcomer or after a rollback.
    is_unknown: bool,
    /// Since when the answers have been far enough from the reference to want a newer one.
    pub moved_since: Option<Instant>,
    /// For want of a save, the reference is only what the owner has sent.
    rests_on_owner: bool,
    /// The saves have gone far from a copy that an earlier one bore out. It may be they that are false.
    has_save_left: bool,
    /// A doubt has long waited for a save in vain, so the next answer is believed as a newcomer's would be.
    is_doubt_given_up: bool,
    /// When the copy itself last became the reference.
    followed_at: Option<Instant>,
    steps_per_version: u64,
}

/// An answer has jumped if it differs from the copy by this many times the copy's size. Unrelated weights give 1.4.
const JUMP_MIN: f32 = 1.2;
/// Honest weights can change so between versions that are more of the optimizer's steps apart.
const JUMP_WITHIN_STEPS: u64 = 128;
/// While there are no saves to go by, the reference follows the copy no more often than this.
const FOLLOWED_EVERY: Duration = Duration::from_secs(30);
/// An owner that has answered no pull in this time is complained of. It is longer than a failover.
const UNANSWERED_MAX: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq)]
enum Provenance {
    /// The run's initial weights. No step uses them unconfirmed, but an untrained owner confirms them with no bytes.
    Seed,
    /// From the shard's last save, or from another trainer where there are no saves to go by. It is used only until the
    /// owner answers, and is lent to nobody.
    Lender(Version),
    Owner(Version),
}

impl ShardCopy {
    pub fn initial(weights: Arc<Quantized>, now: Instant, draw: usize) -> Self {
        Self {
            is_in_doubt: false,
            initial_size: weights.sample_beside(&weights.sample(0), 0).0,
            reference: Reference::new(&weights, 0, draw),
            saved: None,
            is_unknown: true,
            moved_since: None,
            rests_on_owner: false,
            has_save_left: false,
            is_doubt_given_up: false,
            followed_at: None,
            steps_per_version: 1,
            held: CachedShard::new(weights),
            provenance: Provenance::Seed,
            served: None,
            spare_ticket: None,
            needs_whole: false,
            updated: now,
            changed: now,
            asked: now,
            missed: None,
        }
    }

    pub fn with_steps_per_version(self, steps_per_version: u64) -> Self {
        Self { steps_per_version, ..self }
    }

    /// About how many steps the optimizer had taken by `version`.
    fn steps(&self, version: Version) -> u64 {
        version.step.saturating_mul(self.steps_per_version)
    }

    /// `None` until there are weights to train on.
    pub fn version(&self) -> Option<Version> {
        match self.provenance {
            Provenance::Seed => None,
            Provenance::Lender(version) | Provenance::Owner(version) => Some(version),
        }
    }

    /// The version that its owner has confirmed.
    pub fn confirmed(&self) -> Option<Version> {
        if let Provenance::Owner(version) = self.provenance { Some(version) } else { None }
    }

    /// A trainer that has wanted nothing for a while, as in a pause, begins to count afresh.
    pub fn note_missed(&mut self, now: Instant) {
        let first =
            self.missed.filter(|&(_, last)| now < last + UNANSWERED_MAX).map_or(now, |(first, _)| first);
        self.missed = Some((first, now));
    }

    pub fn is_unanswered(&self, now: Instant) -> bool {
        self.missed.is_some_and(|(first, last)| last >= first + UNANSWERED_MAX && now < last + UNANSWERED_MAX)
    }

    /// Whether the owner, whose newest known epoch is given, will probably have no delta from these weights.
    pub fn is_behind(&self, epoch: Option<Version>) -> bool {
        self.needs_whole || self.version().is_none() || self.version() < epoch
    }

    pub fn set_reference(&mut self, weights: &Quantized, version: Version, draw: usize) {
        (self.reference, self.is_unknown, self.moved_since) =
            (Reference::new(weights, self.steps(version), draw), false, None);
        self.is_doubt_given_up = false;
        self.has_save_left = !std::mem::take(&mut self.rests_on_owner)
            && self.version().is_some()
            && self.reference.distance(&self.held.weights, self.initial_size) > self.reference.distance_max;
    }

    pub fn set_save_as_reference(&mut self, weights: &Quantized, version: Version, draw: usize) {
        self.set_reference(weights, version, draw);
        self.saved = Some((version, weights.fingerprint()));
    }

    /// For a first answer whose save can't be had. They are compared later.
    pub fn believe_for_now(&mut self, weights: &Quantized, draw: usize, now: Instant) {
        self.set_reference(weights, Version::default(), draw);
        (self.moved_since, self.rests_on_owner) = (Some(now), true);
    }

    /// For when no save can be had. Training goes on then, and an honest shard would leave any old reference behind. It gets
    /// a young shard's leeway, since no save will come to end a doubt.
    pub fn follow_own_copy(&mut self, draw: usize, now: Instant) {
        if self.version().is_some() && self.followed_at.is_none_or(|then| now >= then + FOLLOWED_EVERY) {
            (self.reference, self.followed_at) = (Reference::new(&self.held.weights, 0, draw), Some(now));
            self.is_doubt_given_up = self.is_in_doubt && self.rests_on_owner;
            (self.rests_on_owner, self.has_save_left) = (true, false);
        }
    }

    /// Whether the answer can't be judged without a newer reference. If it begins an epoch, the copy is given up, since
    /// a rollback has thrown those weights away.
    pub fn lacks_reference(&mut self, answer: &Answer<Quantized>) -> bool {
        let distance = || self.reference.distance(&answer.output, self.initial_size);
        let is_new_epoch = |ours: Version| ours < answer.version && !ours.same_epoch(answer.version);
        if self.confirmed().is_some_and(is_new_epoch) && distance() > self.reference.distance_max {
            (self.provenance, self.spare_ticket, self.is_unknown) = (Provenance::Seed, None, true);
            return true;
        }
        self.is_unknown && distance() > DISTANCE_MOVED
    }

    /// Whether the answer has jumped from the copy, or is far from the reference, as a slow drift leaves it. A new epoch
    /// may begin from a snapshot, and weights near zero change at any step.
    pub fn doubts(&mut self, answer: &Answer<Quantized>, draw: usize, now: Instant) -> bool {
        if self.is_doubt_given_up {
            self.believe_for_now(&answer.output, draw, now);
            return false;
        }
        let is_comparable = |ours: Version| {
            let (steps, answered) = (self.steps(ours), self.steps(answer.version));
            let is_near = steps >= YOUNG_STEPS && steps.abs_diff(answered) <= JUMP_WITHIN_STEPS;
            ours.same_epoch(answer.version) && (is_near || self.is_in_doubt)
        };
        let has_jumped = !self.has_save_left && self.version().is_some_and(is_comparable) && {
            let (size, difference) = self.held.weights.sample_beside(&answer.output.sample(draw), draw);
            difference > JUMP_MIN * size.max(self.initial_size)
        };
        let distance = self.reference.distance(&answer.output, self.initial_size);
        self.moved_since = self.moved_since.or((distance > DISTANCE_MOVED).then_some(now));
        // However slight the difference, one version with two hashes is a lie.
        let belies_save =
            self.saved.is_some_and(|(version, hash)| version == answer.version && hash != answer.weights);
        let is_doubted = belies_save || has_jumped || distance > self.reference.distance_max;
        self.is_in_doubt |= is_doubted;
        self.is_unknown &= is_doubted;
        is_doubted
    }

    /// Keeps the owner's answer unless a newer one has overtaken it, and returns its weights.
    pub fn take_answer(&mut self, answer: Answer<Quantized>, now: Instant) -> (Arc<Quantized>, Ticket) {
        let weights = Arc::new(answer.output);
        if !matches!(self.provenance, Provenance::Owner(version) if version > answer.version) {
            if self.held.fingerprint != answer.weights {
                self.changed = now;
            }
            let held = CachedShard { weights: weights.clone(), fingerprint: answer.weights };
            (self.held, self.provenance, self.spare_ticket) = (held, Provenance::Owner(answer.version), None);
            (self.needs_whole, self.is_in_doubt, self.updated, self.asked) = (false, false, now, now);
            self.has_save_left = false;
        }
        self.missed = None;
        (weights, answer.ticket)
    }

    /// The same, and keeps the ticket for the next step whose own pull fails.
    pub fn take_late_answer(&mut self, answer: Answer<Quantized>, now: Instant) {
        let (_, ticket) = self.take_answer(answer, now);
        if self.provenance == Provenance::Owner(ticket.version) {
            self.spare_ticket = Some(ticket);
        }
    }

    pub fn take_lent(&mut self, version: Version, held: &CachedShard, now: Instant) {
        if self.provenance == Provenance::Seed {
            (self.held, self.provenance, self.updated) = (held.clone(), Provenance::Lender(version), now);
        }
    }

    pub fn take_saved(&mut self, version: Version, held: &CachedShard, now: Instant) {
        // An owner that is doubted may have claimed any version.
        let is_better = self.confirmed().is_some() || self.version() < Some(version);
        if self.provenance == Provenance::Seed || (self.is_in_doubt && is_better && !self.has_save_left) {
            (self.held, self.provenance, self.updated) = (held.clone(), Provenance::Lender(version), now);
            self.spare_ticket = None;
        }
    }

    /// For a step whose pull failed. Without a ticket, that step pushes no gradient to this shard.
    pub fn fall_back(&mut self) -> (Arc<Quantized>, Option<Ticket>) {
        (self.held.weights.clone(), self.spare_ticket.take())
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
mod tests {
    use hivemesh_ids::{CallId, ClientId, PartId, PeerId};
    use hivemesh_model::Bits;

    use super::*;

    fn weights(step: u64) -> Quantized {
        Quantized::new(&[step as f32], 1, Bits::Eight)
    }

    fn answer(step: u64) -> Answer<Quantized> {
        let (id, version) =
            (CallId { client: ClientId(1), number: step }, Version { generation: 0, epoch: 1, step });
        let ticket = Ticket {
            part: PartId(0),
            id,
            version,
            host: PeerId([0; 32]),
            number: step,
            len: 1,
            visited: Vec::new(),
        };
        Answer { weights: weights(step).fingerprint(), output: weights(step), version, ticket }
    }

    #[test]
    fn a_ticket_goes_with_the_weights_that_it_was_issued_for_and_to_one_step_only() {
        let now = Instant::now();
        let mut copy = ShardCopy::initial(weights(0).into(), now, 0);
        let used = |(weights, ticket): (Arc<Quantized>, Option<Ticket>)| {
            ((*weights).clone(), ticket.map(|it| it.number))
        };
        copy.take_late_answer(answer(5), now);
        copy.take_late_answer(answer(4), now);
        let (overtaken, ticket) = copy.take_answer(answer(3), now);
        assert_eq!(used((overtaken, Some(ticket))), (weights(3), Some(3)));
        assert_eq!(
            [copy.fall_back(), copy.fall_back()].map(used),
            [(weights(5), Some(5)), (weights(5), None)]
        );

        copy.take_late_answer(answer(6), now);
        copy.take_answer(answer(7), now);
        assert_eq!(used(copy.fall_back()), (weights(7), None));
    }

    #[test]
    fn an_owner_cannot_turn_a_shard_round_slowly_or_by_skipping_versions() {
        let (now, mut saved) = (Instant::now(), answer(100));
        saved.output = weights(1);
        for (steps, turn) in [(1, 0.01), (1000, 2.0)] {
            let mut copy = ShardCopy::initial(weights(1).into(), now, 0);
            copy.set_reference(&saved.output, saved.version, 0);
            copy.take_answer(saved.clone(), now);
            for call in 1..200_u8 {
                let weight = 1.0 - turn * f32::from(call);
                let output = Quantized::new(&[weight], 1, Bits::Eight);
                let lie = Answer { output, ..answer(100 + steps * u64::from(call)) };
                if !copy.doubts(&lie, 0, now) {
                    assert!(weight > 0.0, "it trains on {weight} where 1 is saved");
                    copy.take_answer(lie, now);
                }
            }
            copy.take_saved(saved.version, &CachedShard::new(weights(1).into()), now);
            assert_eq!(*copy.fall_back().0, weights(1));
        }
    }

    #[test]
    fn a_trainer_keeps_its_copy_if_it_is_the_saves_that_turn_round() {
        let (now, opposite) = (Instant::now(), Quantized::new(&[-1.0], 1, Bits::Eight));
        let served = |step, output| Answer { output, ..answer(step) };
        let mut copy = ShardCopy::initial(weights(1).into(), now, 0);
        copy.set_reference(&weights(1), answer(100).version, 0);
        copy.take_answer(served(100, weights(1)), now);
        for step in 101..104 {
            copy.set_reference(&opposite, answer(step).version, 0);
            assert!(copy.doubts(&served(step, weights(1)), 0, now));
            copy.take_saved(answer(step).version, &CachedShard::new(opposite.clone().into()), now);
            assert_eq!(*copy.fall_back().0, weights(1), "its gradients would be unlike the others'");
        }
        assert!(!copy.doubts(&served(104, opposite), 0, now), "the owner serves what it has saved");
    }

    /// An owner that saves true weights and serves false ones looks the same. See `journal/bug-shard-owners.md`.
    #[test]
    #[should_panic(expected = "it trains on the false save")]
    fn known_bug_a_newcomer_does_not_train_on_a_false_save() {
        let (now, opposite) = (Instant::now(), Quantized::new(&[-1.0], 1, Bits::Eight));
        let served = Answer { output: weights(1), ..answer(100) };
        let mut copy = ShardCopy::initial(weights(0).into(), now, 0);
        copy.set_reference(&opposite, served.version, 0);
        assert!(copy.doubts(&served, 0, now));
        copy.take_saved(served.version, &CachedShard::new(opposite.clone().into()), now);
        assert!(copy.version().is_none() || *copy.fall_back().0 != opposite, "it trains on the false save");
    }

    /// An honest shard must be believed then, and moves in the same way. See `journal/bug-shard-owners.md`.
    #[test]
    #[should_panic(expected = "it trains on false weights")]
    fn known_bug_an_owner_cannot_turn_a_shard_round_slowly_while_no_save_can_be_had() {
        let (began, mut copy) = (Instant::now(), ShardCopy::initial(weights(1).into(), Instant::now(), 0));
        copy.set_reference(&weights(1), answer(100).version, 0);
        for call in 1..200_u8 {
            let (weight, now) = (1.0 - 0.01 * f32::from(call), began + Duration::from_secs(call.into()));
            let lie =
                Answer { output: Quantized::new(&[weight], 1, Bits::Eight), ..answer(100 + u64::from(call)) };
            if !copy.doubts(&lie, 0, now) {
                assert!(weight > 0.0, "it trains on false weights");
                copy.take_answer(lie, now);
            }
            copy.follow_own_copy(0, now);
        }
    }

    #[test]
    fn a_borrowed_copy_counts_only_until_the_owner_answers() {
        let (now, boast) = (Instant::now(), Version { generation: 9, epoch: 9, step: 9 });
        let (mut copy, lent) =
            (ShardCopy::initial(weights(0).into(), now, 0), CachedShard::new(weights(9).into()));
        assert!(copy.is_behind(None));
        copy.take_lent(boast, &lent, now);
        assert_eq!((copy.version(), copy.fall_back().1), (Some(boast), None));
        copy.take_answer(answer(1), now);
        copy.take_lent(boast, &lent, now);
        assert_eq!(*copy.held.weights, weights(1));
    }
}
