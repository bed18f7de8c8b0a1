//! Whether the run has diverged, and until when the model was at its best. No clock and no I/O.
//!
//! Every member works both out from the same signed scores, so they agree without a vote, and nothing more is stored.
//! `journal/stopping-a-diverged-run.md` has the reasons.

use super::scores::LOSS_BITS_MAX;
use super::{Point, RISE_SHARE, Rise};

/// A loss is far above the best once it is higher by both of these. Calls that fail under overload add up to 13%.
const FAR_SHARE: f32 = 0.25;
const FAR_BITS: f32 = 0.5;
/// Ruin raises the training loss about as much as the held-out one. Overfitting, or forgetting a source, doesn't raise it.
const TRAINING_RISE_SHARE: f32 = 0.5;
/// So many readings in a row must be that high, which lets a spike pass. A guess.
pub const DIVERGED_READINGS: usize = 5;

/// An interval's held-out loss, between bounds that one false score can't push inward.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub point: Point,
    /// Some honest score is at least this.
    pub at_least: f32,
    /// Some honest score is at most this.
    pub at_most: f32,
    /// Whether nearly all experts were in reach. Without them a sound model scores badly too.
    pub is_whole: bool,
    /// The scorers' loss on their own batches, unless the run had stopped.
    pub training_bits: Option<f32>,
}

/// It is not smoothed: the text is always the same, so chance can only raise a reading.
pub fn best<'a>(readings: impl Iterator<Item = &'a Reading>) -> Option<&'a Reading> {
    readings.min_by(|one, other| one.at_most.total_cmp(&other.at_most))
}

pub fn far_above(best_bits: f32) -> f32 {
    best_bits + FAR_BITS.max(FAR_SHARE * best_bits)
}

/// `readings` are oldest first, and `guess_bits` is the loss of a model that knows nothing.
pub fn divergence(readings: &[Reading], guess_bits: f32) -> Option<Rise> {
    // A high loss with experts away says nothing either way, so it must not start a stopped run again.
    let sound = best(readings.iter())?.at_most + FAR_BITS;
    let tells = |one: &&Reading| one.is_whole || one.at_least <= sound || one.at_least > guess_bits;
    let readings = Vec::from_iter(readings.iter().filter(tells).copied());
    let (earlier, last) = readings.split_last_chunk::<DIVERGED_READINGS>()?;
    let latest = last.last()?.point;
    // One with more tokens than the last few was scored before a rollback took effect.
    let standing = earlier.iter().filter(|one| last.iter().all(|late| one.point.tokens <= late.point.tokens));
    let least_training = standing.clone().filter_map(|one| one.training_bits).reduce(f32::min);
    let best = best(standing)?;
    let is_ruined = |reading: &Reading| {
        let rise = reading.at_least - best.at_most;
        let is_far = reading.at_least > guess_bits || (reading.is_whole && rise > FAR_SHARE * best.at_most);
        let training_rise = reading.training_bits.zip(least_training).map(|(now, least)| now - least);
        let still_learns = training_rise.is_some_and(|own_rise| own_rise < TRAINING_RISE_SHARE * rise);
        (rise > FAR_BITS && is_far && !still_learns) || reading.at_least >= LOSS_BITS_MAX
    };
    last.iter().all(is_ruined).then_some(Rise { best: best.point, latest })
}

/// The time of the last reading that was as good as the best, but for noise.
pub fn best_until_s(readings: &[Reading]) -> Option<u64> {
    let limit = best(readings.iter())?.at_most * (1.0 + RISE_SHARE);
    Some(readings.iter().rfind(|reading| reading.at_most <= limit)?.point.unix_s)
}

#[cfg(test)]
mod tests {
    use hivemesh_net::Identity;

    use super::super::scores::{Details, HeldOutLoss, Score, Scores};
    use super::*;

    const GUESS_BITS: f32 = 8.0;
    const RUINED: [f32; 8] = [4.0, 3.0, 3.05, 5.0, 5.0, 5.0, 5.0, 6.0];
    const HEALTHY: [f32; 8] = [4.0, 3.0, 3.05, 3.3, 3.4, 3.3, 3.2, 3.3];

    /// Scores that member 0 holds.
    #[derive(Default)]
    struct Curve(Scores);

    impl Curve {
        /// One member's losses, from the first interval on.
        fn with_edited(mut self, member: u8, losses: &[f32], edit: impl Fn(&mut Score)) -> Self {
            for (&bits, interval) in losses.iter().zip(1..) {
                let loss = Some(HeldOutLoss { bits_per_token: bits, bits_per_byte: bits });
                let details = Some(Details { is_whole: true, ..Details::default() });
                let mut score = Score { interval, tokens: 100 * interval, loss, details, rollback: Some(0) };
                edit(&mut score);
                self.0.merge([score.sign(&Identity::from_seed([member; 32]), None)], 99_999, |_, _| true);
            }
            self
        }

        fn with(self, member: u8, losses: &[f32]) -> Self {
            self.with_edited(member, losses, |_| {})
        }

        fn of_two(losses: &[f32], edit: impl Fn(&mut Score)) -> Self {
            Self::default().with_edited(1, losses, &edit).with_edited(2, losses, &edit)
        }

        fn readings(&self, baseline: Option<u64>) -> Vec<Reading> {
            self.0.readings(1, Identity::from_seed([0; 32]).id(), baseline, &[])
        }

        fn bests(&self) -> [Option<u64>; 2] {
            self.0.readings_for_best(1).map(|readings| best_until_s(&readings))
        }

        /// The best loss and the latest, if the run has diverged since the order with that stamp.
        fn verdict(&self, baseline: u64) -> Option<(f32, f32)> {
            let Rise { best, latest } = divergence(&self.readings(Some(baseline)), GUESS_BITS)?;
            best.bits_per_token.zip(latest.bits_per_token)
        }
    }

    #[test]
    fn a_loss_that_stays_far_above_its_best_stops_the_run_until_it_falls() {
        let verdict = |losses: &[f32]| Curve::of_two(losses, |_| {}).verdict(0);
        assert_eq!(verdict(&RUINED), Some((3.0, 6.0)));
        assert_eq!(verdict(&RUINED[..7]), None);
        assert_eq!(verdict(&[&RUINED[..], &[3.1]].concat()), None);
        assert_eq!(verdict(&HEALTHY), None);
        assert_eq!(verdict(&[0.2, 0.6, 0.6, 0.6, 0.6, 0.6]), None);
        assert_eq!(verdict(&[7.5, 8.5, 8.5, 8.5, 8.5, 8.5]), Some((7.5, 8.5)));
    }

    #[test]
    fn one_lucky_reading_does_not_pin_the_best_but_two_good_ones_do() {
        let best_until = |losses: &[f32]| {
            Curve::of_two(losses, |_| {}).0.steadied_for_best(1).map(|readings| best_until_s(&readings))
        };
        assert_eq!(best_until(&[1.6, 1.0, 0.9, 0.9, 0.69, 0.91, 0.92, 0.9, 0.91]), [Some(9); 2]);
        assert_eq!(best_until(&[1.6, 1.0, 0.9, 0.9, 0.69, 0.7, 0.92, 0.9, 0.91]), [Some(6); 2]);
    }

    #[test]
    fn a_crash_that_takes_experts_away_does_not_start_a_stopped_run_again() {
        let is_whole = |score: &mut Score| score.details.as_mut().unwrap().is_whole = score.interval != 9;
        let verdict = |last| Curve::of_two(&[&RUINED[..], &[last]].concat(), is_whole).verdict(0);
        assert_eq!([6.0, 3.1].map(verdict), [Some((3.0, 6.0)), None]);
    }

    #[test]
    fn one_liar_stops_no_run_however_few_others_score() {
        let false_best = [0.1, 0.1, 0.1, 99.0, 99.0, 99.0, 99.0, 99.0, 99.0, 99.0, 99.0, 99.0, 99.0];
        for honest in [&[][..], &[0], &[1], &[0, 1], &[1, 2, 3]] {
            let curve = honest.iter().fold(Curve::default(), |curve, &member| curve.with(member, &HEALTHY));
            assert_eq!(curve.with(9, &false_best).verdict(0), None, "{honest:?}");
        }
    }

    #[test]
    fn one_liar_among_three_hides_neither_the_ruin_nor_the_best() {
        let curve = Curve::of_two(&RUINED, |_| {}).with(9, &[9.0, 9.0, 9.0, 0.1, 0.1, 0.1, 0.1, 0.1, 0.1]);
        assert_eq!((curve.verdict(0), best_until_s(&curve.readings(None))), (Some((3.0, 6.0)), Some(3)));
    }

    #[test]
    fn two_liars_stop_no_run_whose_own_scores_are_healthy() {
        let curve = Curve::default().with(0, &HEALTHY).with(8, &RUINED);
        assert_eq!(curve.verdict(0), None);
        assert_eq!(curve.with(9, &RUINED).verdict(0), None, "a healthy run is stopped");
    }

    #[test]
    fn two_liars_stop_no_run_that_two_others_score_and_one_hides_no_ruin_from_three() {
        let false_best = [0.1, 0.1, 0.1, 99.0, 99.0, 99.0, 99.0, 99.0];
        // The liars have the first intervals to themselves.
        let late = |score: &mut Score| score.interval += 3;
        for honest in [&[1, 2][..], &[0, 1], &[1, 2, 3, 4, 5]] {
            let liars = Curve::default().with(8, &false_best).with(9, &false_best);
            let curve = honest.iter().fold(liars, |curve, &member| curve.with_edited(member, &HEALTHY, late));
            assert_eq!(curve.verdict(0), None, "{honest:?}");
        }
        let curve = Curve::of_two(&RUINED, |_| {}).with(3, &RUINED).with(9, &HEALTHY);
        assert_eq!(curve.verdict(0), Some((3.0, 6.0)));
    }

    #[test]
    fn the_only_trainer_believes_itself() {
        assert_eq!(Curve::default().with(0, &RUINED).verdict(0), Some((3.0, 6.0)));
    }

    #[test]
    fn scores_from_before_an_order_stop_nothing_but_still_date_the_best() {
        let after_order =
            |score: &mut Score| score.details.as_mut().unwrap().baseline = score.interval.min(4) / 4;
        let curve = Curve::of_two(&RUINED, after_order);
        assert_eq!((curve.verdict(0), curve.verdict(1)), (None, None));
        assert_eq!(best_until_s(&curve.readings(None)), Some(3));
    }

    #[test]
    fn a_rollback_that_takes_effect_late_is_no_divergence() {
        let go_back = |score: &mut Score| score.tokens += if score.interval <= 3 { 9000 } else { 0 };
        assert_eq!(Curve::of_two(&RUINED, go_back).verdict(0), None);
    }

    #[test]
    fn with_experts_away_only_a_loss_worse_than_guessing_counts() {
        let away = |score: &mut Score| score.details.as_mut().unwrap().is_whole = false;
        assert_eq!(Curve::of_two(&RUINED, away).with(9, &RUINED).verdict(0), None);
        assert_eq!(Curve::of_two(&[3.0, 9.0, 9.0, 9.0, 9.0, 9.0], away).verdict(0), Some((3.0, 9.0)));
    }

    #[test]
    fn a_loss_that_is_not_a_number_stops_a_run_that_has_no_best_but_not_on_one_members_word() {
        assert_eq!(Curve::of_two(&[LOSS_BITS_MAX; 6], |_| {}).verdict(0), Some((999.0, 999.0)));
        for honest in [&[][..], &HEALTHY] {
            assert_eq!(Curve::default().with(1, honest).with(9, &[LOSS_BITS_MAX; 20]).verdict(0), None);
        }
    }

    #[test]
    fn a_run_may_forget_a_source_that_its_mix_leaves_out() {
        let stops = |by_source: &[[f32; 8]], left_out: &[usize]| {
            let curve = Curve::of_two(&RUINED, |score| {
                let bits = by_source.iter().map(|losses| Some(losses[score.interval as usize - 1]));
                score.details.as_mut().unwrap().figures.source_bits = bits.collect();
            });
            let readings = curve.0.readings(1, Identity::from_seed([0; 32]).id(), Some(0), left_out);
            divergence(&readings, GUESS_BITS).is_some()
        };
        assert_eq!(
            [&[][..], &[0], &[1]].map(|left_out| stops(&[HEALTHY, RUINED], left_out)),
            [true, true, false]
        );
        assert!(!stops(&[], &[0]), "the held-out text may be all of that source");
        assert!(stops(&[], &[2, 3]), "places that no source has yet");
    }

    /// See `journal/stopping-a-diverged-run.md`.
    #[test]
    fn a_run_whose_training_loss_still_falls_is_not_called_diverged() {
        let curve = Curve::of_two(&RUINED, |score| {
            score.details.as_mut().unwrap().figures.training_bits = Some(4.0 / score.interval as f32);
        });
        assert_eq!(curve.verdict(0), None, "it is stopped as diverged");
    }

    #[test]
    fn a_run_whose_training_loss_rises_too_is_stopped_and_stays_so_without_one() {
        let verdict = |training: fn(u64, f32) -> Option<f32>| {
            let edit = |score: &mut Score| {
                let bits = training(score.interval, score.loss.unwrap().bits_per_token);
                score.details.as_mut().unwrap().figures.training_bits = bits;
            };
            Curve::of_two(&RUINED, edit).verdict(0)
        };
        assert_eq!(verdict(|_, held_out| Some(held_out - 0.5)), Some((3.0, 6.0)));
        assert_eq!(verdict(|interval, held_out| (interval < 7).then_some(held_out)), Some((3.0, 6.0)));
        assert_eq!(verdict(|interval, _| Some(2.0 + 0.2 * (interval % 2) as f32)), None);
    }

    #[test]
    fn a_member_that_is_left_to_score_alone_cannot_date_the_best_after_a_ruin() {
        let curve = Curve::of_two(&RUINED, |_| {}).with(9, &[2.0; 200]);
        assert_eq!(curve.bests(), [Some(3), Some(200)]);
    }

    #[test]
    fn a_lone_trainers_best_is_kept_when_a_second_scores_the_ruin() {
        let curve = Curve::default().with(1, &RUINED).with_edited(2, &[6.0], |score| score.interval = 8);
        assert_eq!(curve.bests(), [Some(8), Some(3)]);
    }

    #[test]
    fn faster_training_after_a_ruin_does_not_thin_the_best_away() {
        let losses = [&RUINED[..], &[6.0; 300]].concat();
        let curve = Curve::of_two(&losses, |score| score.tokens += 1000 * score.interval.saturating_sub(8));
        assert_eq!(curve.bests(), [Some(3); 2]);
    }

    #[test]
    fn a_long_stop_does_not_thin_the_best_away() {
        let losses = [&RUINED[..], &[6.0; 600]].concat();
        let curve = Curve::of_two(&losses, |score| score.tokens = score.tokens.min(800));
        assert_eq!((curve.verdict(0), best_until_s(&curve.readings(None))), (Some((3.0, 6.0)), Some(3)));
    }
}
