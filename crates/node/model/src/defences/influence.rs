//! Robust aggregation: bounds what any one member's gradients can do to a part, by norm clipping against the median
//! member and by cosine similarity with the others.
//!
//! A member may contribute only a few times what the median member offers, in norm and in tokens. That allowance
//! shrinks to nothing as its gradients keep pointing against everybody else's. If two members alone keep opposing
//! each other, there is no telling which of them lies, so neither counts. A lone member can't be judged at all.
//! Where members bring their own data, honest ones oppose each other too, so only sizes are bounded.
//! `journal/bounded-influence.md` has the runs behind the numbers.

use std::collections::BTreeMap;

use hivemesh_ids::PeerId;

use crate::ModelSpec;
use crate::kernels::matrix::{add_scaled, dot, scale};

/// The fastest home links carry under twice the median's tokens. A fifth of the members, all at this bound,
/// still weigh less than the rest.
const MEDIANS_MAX: f32 = 3.0;
/// With fewer, there is no majority to compare a member with.
pub(crate) const MEMBERS_MIN: usize = 3;
/// The tokens that a push claims raise the learning rate, and the first member to reach a shard that has just been loaded
/// has nobody to be compared with. So its claim is believed only gradually.
const TOKENS_BELIEVED_FIRST: f32 = 128.0;
/// At 1, a liar that came a few seconds before the others still ruined a young model.
const PERIODS_PER_DOUBLING: f32 = 2.0;
/// Twice the planned swarm. The gradients of any more are not counted.
pub(crate) const MEMBERS_MAX: usize = 8192;
/// The share of a member's totals that is left after a period.
const TOTALS_DECAY: f32 = 0.8;
/// A member that has been silent for this many periods is left out of the medians.
const ACTIVE_PERIODS: u32 = 4;
/// After this many it is forgotten.
const REMEMBERED_PERIODS: u32 = 64;
/// A period ends after this many of the part's steps, even if most members have left.
const PERIOD_STEPS_MAX: u32 = 32;
/// A period is overdue once it has lasted this many usual ones.
const OVERDUE_PERIODS: f32 = 2.0;
/// The share of the reference that is left after a period. Gradients turn quickly, so only recent ones agree.
const REFERENCE_DECAY: f32 = 0.3;
/// The reference is dropped once nobody has added to it for this many steps, as happens when most members vanish. The
/// part has moved on along it, so honest gradients would come to oppose it.
const REFERENCE_STEPS_MAX: u32 = 4;
/// The weight of the newest cosine in a member's agreement.
const AGREEMENT_EMA_RATE: f32 = 0.1;
/// A member's allowance shrinks by how many standard errors its agreement is below the median's, or below this if
/// that is less. So one whose gradients are merely unlike the others' keeps about one median.
const AGREEMENT_EXPECTED_MAX: f32 = 2.0;
/// At this shortfall it counts for nothing.
const SHORTFALL_MAX: f32 = 3.0;
/// Where members have nothing in common, chance alone leaves an honest one this far short a fortieth of the time, and
/// so much is forgiven. None is once the median's agreement is `AGREEMENT_CLEAR`, since chance then leaves nobody short.
const SHORTFALL_BY_CHANCE: f32 = 2.0;
const AGREEMENT_CLEAR: f32 = 4.0;
/// The agreement of what counted is the noisier, so this many standard errors of its shortfall are forgiven.
const COUNTED_AGREEMENT_SLACK: f32 = 1.0;
/// A member that counts for nothing is still judged, once in a period, as if it had contributed this share of the
/// median member's norm. Otherwise an honest one could never recover.
const JUDGED_SHARE_MIN: f32 = 0.3;
/// A member is reported once its agreement and the median's are each this far from zero, on opposite sides.
const Z_SCORE_MIN: f32 = 3.0;

impl ModelSpec {
    /// No member's gradients count for more than so many median members'.
    pub const INFLUENCE_MEDIANS_MAX: f32 = MEDIANS_MAX;
}

/// Time is counted in periods. One ends when half of the active members have been heard from. If most have vanished,
/// allowances go on being renewed at their usual pace, by the part's steps, which follow its owner's clock.
#[derive(Default)]
pub(crate) struct Influence {
    ignores_directions: bool,
    members: BTreeMap<PeerId, Contributor>,
    /// A decaying sum of directions, to which each member adds one of length 1 in a period.
    /// While there are too few members for that, it is only the last gradient's direction.
    reference: Vec<f32>,
    steps_since_added: u32,
    last_member: Option<PeerId>,
    period: u32,
    period_steps: u32,
    /// A moving average, over the periods that ended because enough members were heard from.
    usual_period_steps: f32,
    heard: usize,
    active: usize,
    /// `None` while there are too few members.
    medians: Option<Medians>,
}

struct Medians {
    norm: f32,
    tokens: f32,
    agreement: f32,
    counted_agreement: f32,
}

#[derive(Default)]
struct Contributor {
    norm: DecayingTotals,
    tokens: DecayingTotals,
    /// Each of its gradients has an equal say in this, which shows a plain liar soonest.
    agreement: Agreement,
    /// Each has a say by how much of it counted, and only time makes it fade. So no flood of gradients that agree,
    /// but are tiny or beyond the allowance, can hide one that doesn't.
    counted_agreement: Agreement,
    last_period: Option<u32>,
}

/// Sums that decay from period to period.
#[derive(Default)]
struct DecayingTotals {
    offered: f32,
    counted: f32,
}

/// Decaying sums of the cosines between a member's gradients and the reference, and of their squares.
#[derive(Default)]
struct Agreement {
    sum: f32,
    squares: f32,
}

/// One gradient, as the part's owner sees it.
pub(crate) struct Contribution<'a> {
    pub norm: f32,
    pub tokens: f32,
    /// The gradient, or a linear function of it.
    pub direction: &'a [f32],
}

/// How much of a contribution counts.
#[derive(Debug, PartialEq)]
pub(crate) struct Counted {
    /// The factor on the gradient, from 0 to 1.
    pub weight: f32,
    pub tokens: f32,
}

impl Influence {
    /// In a run for Python each trainer has data of its own. Near an optimum the gradients add up to zero, so a minority's
    /// must oppose the rest.
    pub fn of(spec: &ModelSpec) -> Self {
        Self { ignores_directions: spec.dense_params.is_some(), ..Self::default() }
    }

    pub fn weigh(&mut self, id: PeerId, mut contribution: Contribution) -> Counted {
        const NOTHING: Counted = Counted { weight: 0.0, tokens: 0.0 };
        if self.ignores_directions {
            contribution.direction = &[];
        }
        let has_room = self.members.len() < MEMBERS_MAX || self.members.contains_key(&id);
        if !(has_room && contribution.norm.is_normal() && contribution.tokens.is_normal()) {
            return NOTHING;
        }
        let member = self.members.entry(id).or_default();
        let is_first = member.last_period.replace(self.period) != Some(self.period);
        self.heard += usize::from(is_first);
        member.norm.offered += contribution.norm;
        member.tokens.offered += contribution.tokens;
        self.reference.resize(contribution.direction.len(), 0.0);
        let length = |vector| dot(vector, vector).sqrt();
        let unit = length(contribution.direction).recip();
        let follows_another = self.last_member.replace(id) != Some(id);
        let cosine = unit * dot(contribution.direction, &self.reference) / length(&self.reference);
        if self.medians.is_some() || follows_another {
            member.agreement.add(cosine, true);
        }

        let share = match self.medians.as_ref() {
            None if self.active > 1 && member.agreement.z_score() < -Z_SCORE_MIN => NOTHING,
            None => Counted { weight: 1.0, tokens: contribution.tokens },
            Some(medians) => {
                let per_period = (1.0 - TOTALS_DECAY) * medians.norm;
                let least = if is_first { JUDGED_SHARE_MIN * per_period } else { 0.0 };
                let allowed = member.medians_allowed(medians);
                let judged = member.norm.room(allowed * medians.norm).max(least).min(contribution.norm);
                member.counted_agreement.add(cosine * judged / per_period, is_first);
                let allowed = member.medians_allowed(medians).min(allowed);
                let weight = (member.norm.room(allowed * medians.norm) / contribution.norm).min(1.0);
                Counted {
                    weight,
                    tokens: member.tokens.room(allowed * medians.tokens).min(weight * contribution.tokens),
                }
            }
        };
        if self.medians.is_none() {
            self.reference.fill(0.0);
        }
        if (self.medians.is_none() || (is_first && share.weight > 0.0)) && unit.is_normal() {
            add_scaled(&mut self.reference, unit, contribution.direction);
            self.steps_since_added = 0;
        }
        member.norm.counted += share.weight * contribution.norm;
        member.tokens.counted += share.tokens;
        if 2 * self.heard > self.active {
            self.usual_period_steps +=
                (1.0 - TOTALS_DECAY) * (self.period_steps as f32 - self.usual_period_steps);
            self.end_period();
        }
        share
    }

    /// The most tokens for which the next push to a shard may count. It is a slow start, as in TCP.
    pub fn tokens_believed(&self) -> f32 {
        match self.medians {
            Some(_) => f32::INFINITY,
            None => TOKENS_BELIEVED_FIRST * (self.period as f32 / PERIODS_PER_DOUBLING).exp2(),
        }
    }

    pub fn note_step(&mut self) {
        self.steps_since_added = self.steps_since_added.saturating_add(1);
        if self.steps_since_added == REFERENCE_STEPS_MAX {
            self.reference.fill(0.0);
        }
        self.period_steps += 1;
        if self.period_steps >= PERIOD_STEPS_MAX {
            self.end_period();
        } else if self.period_steps as f32 > OVERDUE_PERIODS * self.usual_period_steps.max(1.0) {
            // The medians stay as they were, so nobody gains by the others' silence.
            let kept = TOTALS_DECAY.powf(self.usual_period_steps.recip());
            for member in self.members.values_mut() {
                member.norm.counted *= kept;
                member.tokens.counted *= kept;
            }
        }
    }

    /// Whether the member's gradients oppose the others' so steadily that chance is no explanation.
    pub fn is_reversing(&self, id: PeerId) -> bool {
        self.medians.as_ref().is_some_and(|medians| medians.agreement > Z_SCORE_MIN)
            && self.members.get(&id).is_some_and(|member| {
                member.agreement.z_score().min(member.counted_agreement.z_score()) < -Z_SCORE_MIN
            })
    }

    fn end_period(&mut self) {
        let period = self.period;
        let silent_periods = |member: &Contributor| period.wrapping_sub(member.last_period.unwrap_or(period));
        self.members.retain(|_, member| silent_periods(member) < REMEMBERED_PERIODS);
        let active: Vec<_> =
            self.members.values().filter(|one| silent_periods(one) < ACTIVE_PERIODS).collect();
        let median = |of: fn(&Contributor) -> f32| {
            let mut values: Vec<f32> = active.iter().map(|member| of(member)).collect();
            *values.select_nth_unstable_by(active.len() / 2, f32::total_cmp).1
        };
        self.medians = (active.len() >= MEMBERS_MIN).then(|| Medians {
            norm: median(|member| member.norm.offered),
            tokens: median(|member| member.tokens.offered),
            agreement: median(|member| member.agreement.z_score()),
            counted_agreement: median(|member| member.counted_agreement.z_score()),
        });
        (self.period, self.period_steps, self.heard, self.active) =
            (period.wrapping_add(1), 0, 0, active.len());
        scale(&mut self.reference, REFERENCE_DECAY);
        for totals in self.members.values_mut().flat_map(|member| [&mut member.norm, &mut member.tokens]) {
            totals.offered *= TOTALS_DECAY;
            totals.counted *= TOTALS_DECAY;
        }
    }
}

impl Contributor {
    fn medians_allowed(&self, medians: &Medians) -> f32 {
        let shortfall = |median: f32, own: &Agreement| median.min(AGREEMENT_EXPECTED_MAX) - own.z_score();
        let counted = shortfall(medians.counted_agreement, &self.counted_agreement) - COUNTED_AGREEMENT_SLACK;
        let shortfall = shortfall(medians.agreement, &self.agreement).max(counted);
        let forgiven = SHORTFALL_BY_CHANCE * (1.0 - medians.agreement / AGREEMENT_CLEAR).clamp(0.0, 1.0);
        MEDIANS_MAX * ((SHORTFALL_MAX - shortfall) / (SHORTFALL_MAX - forgiven)).clamp(0.0, 1.0)
    }
}

impl DecayingTotals {
    fn room(&self, allowance: f32) -> f32 {
        (allowance - self.counted).max(0.0)
    }
}

impl Agreement {
    fn add(&mut self, cosine: f32, fades: bool) {
        if (cosine * cosine).is_normal() {
            let kept = if fades { 1.0 - AGREEMENT_EMA_RATE } else { 1.0 };
            self.sum = kept * self.sum + cosine;
            self.squares = kept * kept * self.squares + cosine * cosine;
        }
    }

    /// In standard errors from zero. Cosines that are pure noise give about ±1, whatever their size.
    fn z_score(&self) -> f32 {
        self.sum / self.squares.sqrt().max(f32::MIN_POSITIVE)
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    const HONEST: u8 = 16;
    const LIARS: u8 = 4;

    /// Each member's gradient is a common `signal` and noise of its own, times what a liar makes of it. Returns the
    /// mean norm and tokens that were counted, of an honest member and of a liar, in units of one honest gradient.
    fn counted(signal: f32, factor: f32, claimed: f32, pushes: usize) -> (Influence, [(f32, f32); 2]) {
        let (mut influence, mut rng, mut sums) =
            (Influence::default(), ChaCha8Rng::seed_from_u64(1), [(0.0, 0.0); 2]);
        for turn in 0..200 {
            for id in 0..HONEST + LIARS {
                let lies = id >= HONEST;
                let (factor, tokens, pushes) = if lies { (factor, claimed, pushes) } else { (1.0, 1.0, 1) };
                for _ in 0..pushes {
                    let direction: Vec<f32> =
                        (0..64).map(|_| factor * (signal + rng.random_range(-1.0..1.0))).collect();
                    let contribution = Contribution { norm: factor.abs(), tokens, direction: &direction };
                    let share = influence.weigh(PeerId([id; 32]), contribution);
                    if turn >= 100 {
                        let (sum, count) = (
                            &mut sums[usize::from(lies)],
                            100.0 * f32::from(if lies { LIARS } else { HONEST }),
                        );
                        *sum = (sum.0 + share.weight * factor.abs() / count, sum.1 + share.tokens / count);
                    }
                }
            }
        }
        (influence, sums)
    }

    #[test]
    fn honest_members_count_almost_in_full_whether_or_not_they_have_a_signal_in_common() {
        for signal in [0.0, 0.3] {
            let (influence, [usual, faster]) = counted(signal, 1.0, 1.0, 2);
            assert!(usual.0 > 0.99 && faster.0 > 1.98, "{usual:?} {faster:?}");
            assert!((0..HONEST + LIARS).all(|id| !influence.is_reversing(PeerId([id; 32]))));
        }
    }

    #[test]
    fn a_weak_signal_is_enough_to_tell_liars_from_honest_members() {
        let (_, [honest, liar]) = counted(0.08, -3.0, 1.0, 1);
        assert!(honest.0 > 0.99 && liar.0 < 0.4, "{honest:?} {liar:?}");
    }

    #[test]
    fn neither_of_two_members_counts_while_they_oppose_each_other() {
        let (mut influence, mut rng) = (Influence::default(), ChaCha8Rng::seed_from_u64(1));
        // The mean weight of the gradients in the second half of 400 turns.
        let mut counted = |signals: &[f32]| {
            let mut sum = 0.0;
            for turn in 0..400 {
                for (id, signal) in (0..).zip(signals) {
                    let direction: Vec<f32> = (0..64).map(|_| signal + rng.random_range(-1.0..1.0)).collect();
                    let contribution = Contribution { norm: 1.0, tokens: 1.0, direction: &direction };
                    sum += influence.weigh(PeerId([id; 32]), contribution).weight * f32::from(turn >= 200);
                }
                influence.note_step();
            }
            sum / (200 * signals.len()) as f32
        };
        assert!(counted(&[0.3, 0.3]) == 1.0 && counted(&[0.0, 0.0]) > 0.98);
        assert!(counted(&[0.3, -0.3]) < 0.05);
        assert_eq!(counted(&[0.3]), 1.0, "the one who is left goes on");
    }

    #[test]
    fn those_who_are_left_when_most_have_gone_are_not_judged_against_the_absent() {
        for left in 1..HONEST / 2 {
            let (mut influence, _) = counted(0.3, 1.0, 1.0, 1);
            let mut rng = ChaCha8Rng::seed_from_u64(2);
            for step in 0..200 {
                // The part goes on along the old direction, until it has gone too far and the gradient turns.
                let signal = if step < 6 { 0.3 } else { -0.3 };
                for id in (0..left).map(|id| PeerId([id; 32])) {
                    let direction: Vec<f32> = (0..64).map(|_| signal + rng.random_range(-1.0..1.0)).collect();
                    influence.weigh(id, Contribution { norm: 1.0, tokens: 1.0, direction: &direction });
                    assert!(!influence.is_reversing(id), "{left} were left, at step {step}");
                }
                influence.note_step();
            }
        }
    }

    /// Each member sends a gradient in each of the part's steps, and a flooder sends fifty.
    #[test]
    fn those_who_outlast_most_others_go_on_counting_in_full_and_a_flood_still_does_not() {
        let mut influence = Influence::default();
        let mut step = |members: u8, floods: usize| {
            let mut counted = [0.0; 2];
            for id in (0..members).chain(vec![u8::MAX; floods]) {
                let contribution = Contribution { norm: 1.0, tokens: 1.0, direction: &[] };
                counted[usize::from(id == u8::MAX)] += influence.weigh(PeerId([id; 32]), contribution).tokens;
            }
            influence.note_step();
            counted
        };
        (0..50).for_each(|_| _ = step(14, 0));
        let steps = Vec::from_iter((0..100).map(|_| step(4, 50)));
        let [honest, flood] = [0, 1].map(|who| steps.iter().map(|counted| counted[who]).sum::<f32>() / 100.0);
        assert!(honest > 0.95 * 4.0 && flood < 1.1 * MEDIANS_MAX, "{honest}, and {flood} of the flood");
    }

    #[test]
    fn no_size_claim_or_flood_buys_more_than_the_bound() {
        for (factor, claimed, pushes) in [(200.0, 200.0, 1), (1.0, 1e6, 1), (1.0, 1.0, 50)] {
            let (_, [honest, liar]) = counted(0.3, factor, claimed, pushes);
            assert!(honest.0 > 0.99 && liar.0.max(liar.1) < 1.1 * MEDIANS_MAX, "{honest:?} {liar:?}");
        }
    }

    #[test]
    fn no_flood_of_gradients_that_agree_hides_a_reversed_one() {
        // The size of those that agree, and how many come before the reversed one and after it.
        for (size, before, after) in [(1e-4, 50, 0), (1e-4, 1, 50), (1.0, 0, 50), (0.02, 10, 10)] {
            let (mut influence, _) = counted(0.3, 1.0, 1.0, 1);
            let (mut rng, mut along) = (ChaCha8Rng::seed_from_u64(3), 0.0);
            let mut push = |id: u8, factor: f32| {
                let direction = Vec::from_iter((0..64).map(|_| factor * (0.3 + rng.random_range(-1.0..1.0))));
                let contribution =
                    Contribution { norm: factor.abs(), tokens: factor.abs(), direction: &direction };
                factor * influence.weigh(PeerId([id; 32]), contribution).weight
            };
            for _ in 0..200 {
                (0..HONEST).for_each(|id| _ = push(id, 1.0));
                let lies = [vec![size; before], vec![-3.0], vec![size; after]].concat();
                along += lies.into_iter().map(|factor| push(HONEST, factor)).sum::<f32>() / 200.0;
            }
            assert!(
                along > -0.3,
                "with {before} and {after} of {size}, it counted as {along} honest members"
            );
        }
    }

    #[test]
    fn reversed_gradients_of_the_usual_size_count_for_nothing_and_are_noticed() {
        let (influence, [honest, liar]) = counted(0.3, -1.0, 1.0, 1);
        assert!(honest.0 > 0.99 && liar == (0.0, 0.0), "{honest:?} {liar:?}");
        let noticed: Vec<_> =
            (0..HONEST + LIARS).filter(|&id| influence.is_reversing(PeerId([id; 32]))).collect();
        assert_eq!(noticed, Vec::from_iter(HONEST..HONEST + LIARS));
    }
}
