//! A trainer's copy of each shard, and what is known of it. No clock and no I/O.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_client::{Answer, CachedShard};
use hivemesh_ids::{Fingerprint, Version};
use hivemesh_model::Quantized;
use hivemesh_net::Signature;
use hivemesh_protocol::feed::{Change, NEWS_AWAITED};
use hivemesh_protocol::provenance::Served;

use super::VERSION_TIME_MAX;
use super::reference::{DISTANCE_MOVED, Reference, YOUNG_STEPS};

/// A version's weights as its owner has given them, by a pull or down a tree.
#[derive(Clone)]
pub struct Published {
    pub output: Arc<Quantized>,
    pub version: Version,
    pub weights: Fingerprint,
}

impl From<Answer<Quantized>> for Published {
    fn from(Answer { output, version, weights, .. }: Answer<Quantized>) -> Self {
        Self { output: output.into(), version, weights }
    }
}

pub struct ShardCopy {
    pub held: CachedShard,
    provenance: Provenance,
    /// The owner's word for the last answer that was kept.
    pub served: Option<Arc<Served>>,
    /// Its latest deltas, if this trainer relays it.
    pub relayed: Option<Box<(Change, Signature)>>,
    /// When it was last known to be the newest version, by its owner's word or a relay's.
    pub heard: Instant,
    /// It is known to be out of date.
    gap: Option<Gap>,
    /// A version that its owner is known to have reached, and since when.
    awaited: Option<(Version, Instant)>,
    /// The last of those did not come in time.
    pub was_late: bool,
    /// The owner knows no delta from these weights, and would not send the whole.
    pub needs_whole: bool,
    /// When its owner last answered a pull.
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
/// A source has answered twice in this time.
const CURRENT_FOR: Duration = NEWS_AWAITED.saturating_mul(2);
/// A version has come down a tree by then: each of two hops may take a pause of a second, and a round trip.
const LATE_AFTER: Duration = Duration::from_secs(4);
/// An owner that has answered no pull in this time is complained of. It is longer than a failover.
const UNANSWERED_MAX: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Gap {
    /// A version has not come yet.
    Late,
    /// Following can't bring it up to date.
    Broken,
}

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
            relayed: None,
            heard: now,
            gap: None,
            awaited: None,
            was_late: false,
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

    /// Whether following keeps it up to date.
    pub fn is_current(&self, now: Instant) -> bool {
        self.confirmed().is_some()
            && self.gap.is_none()
            && !self.is_in_doubt
            && now < self.heard + CURRENT_FOR
    }

    /// Why it must be pulled, if it must. A copy that is only late waits for its tree. Most often it is the owner that is
    /// behind, and pulls would bring it sixteen times as many callers.
    pub fn reason_to_pull(&self, now: Instant) -> Option<&'static str> {
        match () {
            () if self.confirmed().is_none() || self.is_in_doubt => Some("unconfirmed"),
            () if self.gap == Some(Gap::Broken) => Some("broken"),
            () => (now >= self.heard + VERSION_TIME_MAX).then_some("overdue"),
        }
    }

    pub fn note_broken(&mut self) {
        self.gap = Some(Gap::Broken);
    }

    pub fn note_unchanged(&mut self, now: Instant) {
        if self.gap.is_none() {
            (self.heard, self.missed) = (now, None);
        }
    }

    /// The copy should soon be no more than `lag_allowed` behind that version.
    pub fn note_owner_reached(&mut self, version: Version, lag_allowed: u64, now: Instant) {
        self.awaited
            .get_or_insert((Version { step: version.step.saturating_sub(lag_allowed), ..version }, now));
    }

    pub fn check_lateness(&mut self, now: Instant) {
        let Some((version, since)) = self.awaited else { return };
        let has_come = self.version() >= Some(version);
        if has_come || now >= since + LATE_AFTER {
            (self.awaited, self.was_late) = (None, !has_come);
            self.gap = self.gap.max((!has_come).then_some(Gap::Late));
        }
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
    pub fn lacks_reference(&mut self, answer: &Published) -> bool {
        let distance = || self.reference.distance(&answer.output, self.initial_size);
        let is_new_epoch = |ours: Version| ours < answer.version && !ours.same_epoch(answer.version);
        if self.confirmed().is_some_and(is_new_epoch) && distance() > self.reference.distance_max {
            (self.provenance, self.is_unknown) = (Provenance::Seed, true);
            return true;
        }
        self.is_unknown && distance() > DISTANCE_MOVED
    }

    /// Whether the answer has jumped from the copy, or is far from the reference, as a slow drift leaves it. A new epoch
    /// may begin from a snapshot, and weights near zero change at any step.
    pub fn doubts(&mut self, answer: &Published, draw: usize, now: Instant) -> bool {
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

    /// Keeps the owner's answer to a pull that was `asked` then, unless a newer version has overtaken it.
    pub fn take_answer(&mut self, answer: Published, asked: Instant, now: Instant) {
        if self.confirmed() <= Some(answer.version) {
            self.take(answer, now);
            (self.needs_whole, self.is_in_doubt, self.asked) = (false, false, now);
        }
        (self.heard, self.updated, self.gap, self.missed) = (self.heard.max(asked), now, None, None);
    }

    /// Keeps a newer version that has come down a tree.
    pub fn take_change(&mut self, published: Published, served: Served, now: Instant) {
        self.take(published, now);
        (self.served, self.gap) = (Some(served.into()), None);
        self.note_unchanged(now);
    }

    fn take(&mut self, Published { output, version, weights }: Published, now: Instant) {
        if self.held.fingerprint != weights {
            self.changed = now;
        }
        (self.held, self.provenance) =
            (CachedShard { weights: output, fingerprint: weights }, Provenance::Owner(version));
        self.has_save_left = false;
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
        }
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
mod tests {
    use hivemesh_model::Bits;

    use super::*;

    fn weights(step: u64) -> Quantized {
        Quantized::new(&[step as f32], 1, Bits::Eight)
    }

    fn answer(step: u64) -> Published {
        let version = Version { generation: 0, epoch: 1, step };
        Published { weights: weights(step).fingerprint(), output: weights(step).into(), version }
    }

    #[test]
    fn a_copy_keeps_the_newest_version_with_its_own_weights() {
        let now = Instant::now();
        let mut copy = ShardCopy::initial(weights(0).into(), now, 0);
        [5, 4, 3].into_iter().for_each(|step| copy.take_answer(answer(step), now, now));
        assert_eq!((copy.confirmed(), &*copy.held.weights), (Some(answer(5).version), &weights(5)));
    }

    #[test]
    fn a_source_that_says_nothing_has_changed_is_not_believed_once_the_owner_has_moved_on() {
        let (now, mut copy) = (Instant::now(), ShardCopy::initial(weights(0).into(), Instant::now(), 0));
        copy.take_answer(answer(5), now, now);
        copy.note_owner_reached(answer(6).version, 0, now);
        let is_current_after = |waited: Duration| {
            copy.check_lateness(now + waited);
            copy.note_unchanged(now + waited);
            copy.is_current(now + waited)
        };
        assert_eq!([LATE_AFTER / 2, LATE_AFTER].map(is_current_after), [true, false]);
    }

    #[test]
    fn a_late_copy_is_pulled_only_once_its_tree_has_had_time_to_bring_it() {
        let now = Instant::now();
        let mut copy = ShardCopy::initial(weights(0).into(), now, 0);
        copy.take_answer(answer(5), now, now);
        copy.note_owner_reached(answer(6).version, 0, now);
        let reason_after = |waited: Duration| {
            copy.check_lateness(now + waited);
            copy.note_unchanged(now + waited);
            copy.reason_to_pull(now + waited)
        };
        assert_eq!(
            [LATE_AFTER, CURRENT_FOR, VERSION_TIME_MAX].map(reason_after),
            [None, None, Some("overdue")]
        );
    }

    #[test]
    fn an_owner_cannot_turn_a_shard_round_slowly_or_by_skipping_versions() {
        let (now, mut saved) = (Instant::now(), answer(100));
        saved.output = weights(1).into();
        for (steps, turn) in [(1, 0.01), (1000, 2.0)] {
            let mut copy = ShardCopy::initial(weights(1).into(), now, 0);
            copy.set_reference(&saved.output, saved.version, 0);
            copy.take_answer(saved.clone(), now, now);
            for call in 1..200_u8 {
                let weight = 1.0 - turn * f32::from(call);
                let output = Quantized::new(&[weight], 1, Bits::Eight);
                let lie = Published { output: Arc::new(output), ..answer(100 + steps * u64::from(call)) };
                if !copy.doubts(&lie, 0, now) {
                    assert!(weight > 0.0, "it trains on {weight} where 1 is saved");
                    copy.take_answer(lie, now, now);
                }
            }
            copy.take_saved(saved.version, &CachedShard::new(weights(1).into()), now);
            assert_eq!(*copy.held.weights, weights(1));
        }
    }

    #[test]
    fn a_trainer_keeps_its_copy_if_it_is_the_saves_that_turn_round() {
        let (now, opposite) = (Instant::now(), Quantized::new(&[-1.0], 1, Bits::Eight));
        let served = |step, output| Published { output: Arc::new(output), ..answer(step) };
        let mut copy = ShardCopy::initial(weights(1).into(), now, 0);
        copy.set_reference(&weights(1), answer(100).version, 0);
        copy.take_answer(served(100, weights(1)), now, now);
        for step in 101..104 {
            copy.set_reference(&opposite, answer(step).version, 0);
            assert!(copy.doubts(&served(step, weights(1)), 0, now));
            copy.take_saved(answer(step).version, &CachedShard::new(opposite.clone().into()), now);
            assert_eq!(*copy.held.weights, weights(1), "its gradients would be unlike the others'");
        }
        assert!(!copy.doubts(&served(104, opposite), 0, now), "the owner serves what it has saved");
    }

    /// An owner that saves true weights and serves false ones looks the same. See `journal/bugs/shard-owners.md`.
    #[test]
    #[should_panic(expected = "it trains on the false save")]
    fn known_bug_a_newcomer_does_not_train_on_a_false_save() {
        let (now, opposite) = (Instant::now(), Quantized::new(&[-1.0], 1, Bits::Eight));
        let served = Published { output: weights(1).into(), ..answer(100) };
        let mut copy = ShardCopy::initial(weights(0).into(), now, 0);
        copy.set_reference(&opposite, served.version, 0);
        assert!(copy.doubts(&served, 0, now));
        copy.take_saved(served.version, &CachedShard::new(opposite.clone().into()), now);
        assert!(copy.version().is_none() || *copy.held.weights != opposite, "it trains on the false save");
    }

    /// An honest shard must be believed then, and moves in the same way. See `journal/bugs/shard-owners.md`.
    #[test]
    #[should_panic(expected = "it trains on false weights")]
    fn known_bug_an_owner_cannot_turn_a_shard_round_slowly_while_no_save_can_be_had() {
        let (began, mut copy) = (Instant::now(), ShardCopy::initial(weights(1).into(), Instant::now(), 0));
        copy.set_reference(&weights(1), answer(100).version, 0);
        for call in 1..200_u8 {
            let (weight, now) = (1.0 - 0.01 * f32::from(call), began + Duration::from_secs(call.into()));
            let lie = Published {
                output: Quantized::new(&[weight], 1, Bits::Eight).into(),
                ..answer(100 + u64::from(call))
            };
            if !copy.doubts(&lie, 0, now) {
                assert!(weight > 0.0, "it trains on false weights");
                copy.take_answer(lie, now, now);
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
        assert_eq!((copy.version(), copy.confirmed()), (Some(boast), None));
        copy.take_answer(answer(1), now, now);
        copy.take_lent(boast, &lent, now);
        assert_eq!(*copy.held.weights, weights(1));
    }
}
