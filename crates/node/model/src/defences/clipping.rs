//! Clips experts' outputs and input gradients, so that one host's huge but finite answers can't dominate a step.
//!
//! A size is a root mean square, relative to the upper quartile of the layer's answers to the same batch. A fifth of
//! the hosts can't move that quartile far, and no one host sets it unless it gives half of the answers.
//!
//! An export has no filter, so a trainer computes from the expert's save what the filter has taken out. That is slow,
//! and honest experts should stay within it. Nothing in the loss opposes a large output, since the next norm hides its
//! size, so a penalty does (`journal/bugs/large-experts.md`).
//!
//! A sum doesn't show which of its experts is large. So an expert whose sums are large is called alone, until its own
//! answers have shown that it isn't. A sum counts toward the quartile once for each of its experts, or a host whose experts
//! are called alone would have most of the say.

use std::collections::BTreeMap;
use std::iter::repeat_n;

use hivemesh_ids::{PartId, PeerId};

use crate::kernels::matrix::{root_mean_square, scale};
use crate::{Mix, ModelSpec};

/// The largest size of an input gradient, and of the EMA of an expert's outputs. Single honest answers were seen to
/// reach 3.3.
pub(crate) const MEAN_RATIO_MAX: f32 = 4.0;
/// The largest size of a single output. It leaves room for rare tokens, because each output that is over it costs a
/// fetch of its expert's save.
const SINGLE_RATIO_MAX: f32 = 16.0;
/// Outputs up to this size have no penalty. Nearly all are, even without one.
const UNPENALIZED_RATIO_MAX: f32 = 2.0;
/// The outputs' quartile counts for at most this many medians, or hosts with over a quarter of them would set it.
const QUARTILE_MEDIANS_MAX: f32 = 3.0;
/// With fewer answers than this, a liar's may be the quartile.
const ANSWERS_MIN: usize = 4;
const SIZE_EMA_RATE: f32 = 0.1;

/// The size of one expert's answer, and the host that gave it, if hosts are told apart.
pub(crate) type Answer = (f32, Option<PeerId>);

/// The upper quartile and the upper median. A quartile that only one host's answers reach falls to the others' largest,
/// but not below the median, or a host with tiny answers would set it.
fn quantiles(answers: impl Iterator<Item = Answer>) -> Option<(f32, f32)> {
    let mut answers: Vec<Answer> = answers.filter(|(size, _)| size.is_normal()).collect();
    answers.sort_unstable_by(|one, other| one.0.total_cmp(&other.0));
    let (_, loudest) = *answers.last().filter(|_| answers.len() >= ANSWERS_MIN)?;
    let (quartile, median) = (answers[(answers.len() - 1) * 3 / 4].0, answers[answers.len() / 2].0);
    let others = answers.iter().rfind(|&&(_, host)| host != loudest);
    Some((others.map_or(quartile, |&(size, _)| size.clamp(median, quartile)), median))
}

/// What a layer's outputs are measured by.
pub(crate) fn usual_output(answers: impl Iterator<Item = Answer>) -> Option<f32> {
    quantiles(answers).map(|(quartile, median)| quartile.min(QUARTILE_MEDIANS_MAX * median))
}

/// The size of the gradient that shrinks an output of this size, as a share of a usual token's gradient. It is all of
/// that where the filter begins, so that no gain in the loss can hold an expert there.
pub(crate) fn penalty_share(ratio: f32) -> f32 {
    ((ratio - UNPENALIZED_RATIO_MAX) / (MEAN_RATIO_MAX - UNPENALIZED_RATIO_MAX)).clamp(0.0, 1.0).powi(2)
}

/// Scales down those of a layer's input gradients that are too large. Each comes with its size, its host and its
/// number of experts, and the larger an outlier is, the smaller it ends up.
pub(crate) fn clip<'a>(answers: impl Iterator<Item = (Answer, usize, &'a mut Vec<f32>)>) {
    let answers: Vec<_> = answers.collect();
    let Some((quartile, _)) =
        quantiles(answers.iter().flat_map(|&(answer, experts, _)| repeat_n(answer, experts)))
    else {
        return;
    };
    for ((size, _), _, answer) in
        answers.into_iter().filter(|&((size, _), ..)| size > MEAN_RATIO_MAX * quartile)
    {
        scale(answer, (MEAN_RATIO_MAX * quartile / size).powi(2));
    }
}

/// An EMA of the size of each expert's outputs, as one trainer has seen them.
#[derive(Default)]
pub struct OutputFilter {
    means: BTreeMap<PartId, f32>,
}

impl OutputFilter {
    /// The experts whose answers are left out for their usual size.
    pub fn too_large(&self) -> Vec<PartId> {
        self.means.iter().filter(|&(_, &mean)| mean > MEAN_RATIO_MAX).map(|(&part, _)| part).collect()
    }

    /// The experts that must have visits of their own.
    pub fn called_alone(&self) -> impl Iterator<Item = PartId> {
        self.means.iter().filter(|&(_, &mean)| mean > UNPENALIZED_RATIO_MAX).map(|(&part, _)| part)
    }

    /// Takes out huge outputs, and those of experts that are steadily too large. Returns what it took from each place,
    /// for [`Pass::shrink`].
    ///
    /// [`Pass::shrink`]: crate::Pass::shrink
    pub fn drop_outliers(
        &mut self,
        spec: &ModelSpec,
        outputs: &mut [Option<(PartId, Vec<f32>)>],
    ) -> Vec<Option<Vec<f32>>> {
        let alone = Mix::ALONE;
        self.drop_outlying_sums(spec, outputs, |_| &alone, &[])
    }

    /// The same, given the mix and the host of the visit at each place. A sum of several experts that is too large is only dropped.
    pub fn drop_outlying_sums<'a>(
        &mut self,
        spec: &ModelSpec,
        outputs: &mut [Option<(PartId, Vec<f32>)>],
        mix_at: impl Fn(usize) -> &'a Mix,
        hosts: &[Option<PeerId>],
    ) -> Vec<Option<Vec<f32>>> {
        let (mut layers, mut dropped) = (BTreeMap::<usize, Vec<_>>::new(), vec![None; outputs.len()]);
        for (place, output) in outputs.iter().enumerate() {
            if let Some((part, rows)) = output {
                layers.entry(spec.layer_of(*part)).or_default().push((*part, root_mean_square(rows), place));
            }
        }
        for layer in layers.into_values() {
            // An expert that is already left out would lift the quartile, and so give cover to noise. But if over a
            // quarter are, it may be the rest that are too small.
            let is_large = |part| self.means.get(&part).is_some_and(|&mean| mean > MEAN_RATIO_MAX);
            let experts = layer.iter().flat_map(|&(part, size, place)| {
                let answer = (size, hosts.get(place).copied().flatten());
                mix_at(place).experts(part).map(move |one| (one, answer))
            });
            let experts = Vec::from_iter(experts);
            let are_many = 4 * experts.iter().filter(|&&(part, _)| is_large(part)).count() > experts.len();
            let all_count = are_many || experts.len() == ANSWERS_MIN;
            let counted = experts.iter().filter(|&&(part, _)| all_count || !is_large(part));
            let Some(quartile) = usual_output(counted.map(|&(_, answer)| answer)) else { continue };
            for (part, size, place) in layer {
                if let Some((_, sums)) = outputs[place].as_ref().filter(|_| !mix_at(place).is_alone()) {
                    let is_outlier = size > MEAN_RATIO_MAX * quartile;
                    let sizes = sums.chunks(spec.expert_width).map(|sum| root_mean_square(sum) / quartile);
                    self.note_sums(part, mix_at(place), &Vec::from_iter(sizes), is_outlier);
                    outputs[place].take_if(|_| is_outlier);
                    continue;
                }
                let mean = self.means.entry(part).or_insert(1.0);
                *mean += SIZE_EMA_RATE * ((size / quartile).min(SINGLE_RATIO_MAX) - *mean);
                let is_outlier = *mean > MEAN_RATIO_MAX || size > SINGLE_RATIO_MAX * quartile;
                dropped[place] = outputs[place].take_if(|_| is_outlier).map(|(_, rows)| rows);
            }
        }
        dropped
    }

    /// Each expert's size is estimated as if the others in its rows were of the usual size. That can have it called alone, at
    /// once if the visit was dropped, but never left out. It must not be too low: trainers that left a large expert in its
    /// sums would give it no penalty, and those that gave one would seem to reverse their gradients.
    fn note_sums(&mut self, lowest: PartId, mix: &Mix, sizes: &[f32], is_outlier: bool) {
        let mut squares = [(0.0, 0.0); Mix::EXPERTS_MAX];
        for choice in mix.choices(sizes.len()) {
            let (total, shares) = &mut squares[choice.offset as usize];
            let own = choice.share.powi(2);
            *total += own * (sizes[choice.row].powi(2) - (1.0 - own));
            *shares += own * own;
        }
        for part in mix.experts(lowest) {
            let ((total, shares), mean) =
                (squares[(part.0 - lowest.0) as usize], self.means.entry(part).or_insert(1.0));
            let rate = if is_outlier { 1.0 } else { SIZE_EMA_RATE };
            *mean += rate * ((total / shares).max(0.0).sqrt().min(MEAN_RATIO_MAX) - *mean);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_group_whose_experts_are_called_alone_has_no_more_say_in_the_usual_size() {
        let spec = ModelSpec { expert_width: 1, ..ModelSpec::tiny_nemotron_h() };
        let (of_four, alone) = (Mix::new([(0..4).map(|offset| (offset, 1.0))].into_iter()), Mix::ALONE);
        let sums = (1..5).map(|group| (PartId(4 * group), vec![1.0]));
        let mut outputs = Vec::from_iter((0..4).map(|part| (PartId(part), vec![20.0])).chain(sums).map(Some));
        OutputFilter::default().drop_outlying_sums(
            &spec,
            &mut outputs,
            |place| if place < 4 { &alone } else { &of_four },
            &[],
        );
        assert_eq!(outputs.iter().position(Option::is_some), Some(4));
    }

    /// Each host gives a list of sizes.
    fn usual_among(hosts: &[&[f32]]) -> Option<f32> {
        let of_host = |(id, sizes): (u8, &&[f32])| {
            Vec::from_iter(sizes.iter().map(|&size| (size, Some(PeerId([id; 32])))))
        };
        usual_output((0..).zip(hosts).flat_map(of_host))
    }

    #[test]
    fn no_host_with_under_half_of_a_layer_sets_its_usual_size() {
        assert_eq!(usual_among(&[&[8.0; 4], &[1.0; 4], &[1.5; 4]]), Some(1.5));
        assert_eq!(usual_among(&[&[8.0; 5], &[1.0, 1.0, 1.0, 1.0, 1.0, 1.0, 1.25]]), Some(1.25));
        assert_eq!(usual_among(&[&[1e-3; 5], &[1.0; 7]]), Some(1.0));
    }

    #[test]
    fn a_quartile_that_two_hosts_reach_stays_as_it_is() {
        assert_eq!(usual_among(&[&[2.0, 9.0], &[1.0, 1.0, 2.5], &[1.0; 3]]), Some(2.0));
        assert_eq!(usual_among(&[&[1.0, 1.0, 1.0, 1.0, 1.0, 2.0, 2.0, 2.0]]), Some(2.0));
    }

    #[test]
    fn a_host_with_a_third_of_a_layer_has_its_huge_input_gradients_shrunk() {
        let mut answers =
            [(1.0, 0), (1.0, 1), (40.0, 2)].map(|(size, id)| (vec![size], Some(PeerId([id; 32]))));
        clip(answers.iter_mut().map(|(answer, host)| ((answer[0], *host), 4, answer)));
        assert!(answers[..2].iter().all(|(answer, _)| answer == &[1.0]) && answers[2].0[0] < 0.5);
    }

    #[test]
    fn a_large_sum_is_dropped_and_only_its_large_experts_stay_alone() {
        let spec = ModelSpec { expert_width: 1, ..ModelSpec::tiny_nemotron_h() };
        // Two rows, of which the first goes to two experts and the second to a third.
        let mix = Mix::new([vec![(0, 1.0), (1, 1.0)], vec![(2, 1.0)]].into_iter().map(Vec::into_iter));
        let usual = || (1..8).map(|group| Some((PartId(4 * group), vec![1.0, 1.0])));
        let mut filter = OutputFilter::default();
        let mut outputs = Vec::from_iter([Some((PartId(0), vec![7.0, 1.0]))].into_iter().chain(usual()));
        let left_out = filter.drop_outlying_sums(&spec, &mut outputs, |_| &mix, &[]);
        assert!(outputs[0].is_none() && outputs[1..].iter().all(Option::is_some));
        assert!(left_out.iter().all(Option::is_none) && filter.too_large().is_empty());
        assert_eq!(Vec::from_iter(filter.called_alone()), [PartId(0), PartId(1)]);

        for _ in 0..12 {
            let alone = [(PartId(0), vec![1.0]), (PartId(1), vec![10.0])].map(Some);
            filter.drop_outliers(&spec, &mut Vec::from_iter(alone.into_iter().chain(usual())));
        }
        assert_eq!(
            (Vec::from_iter(filter.called_alone()), filter.too_large()),
            (vec![PartId(1)], vec![PartId(1)])
        );
    }

    #[test]
    fn a_huge_answer_is_shrunk_to_little_and_the_rest_are_untouched() {
        let mut answers = [0.5, 1.0, 1.0, 1.0, 1.0, 1.0, 3.0, 1000.0].map(|size| vec![size]);
        clip(answers.iter_mut().map(|answer| ((answer[0], None), 1, answer)));
        assert_eq!(answers[..7].concat(), [0.5, 1.0, 1.0, 1.0, 1.0, 1.0, 3.0]);
        assert!(answers[7][0] < 0.1);
    }

    /// Its size is all that a trainer judges. See `journal/bugs/needs-recomputing.md`.
    #[test]
    #[should_panic(expected = "a reversed gradient is used")]
    fn known_bug_an_input_gradient_that_its_host_has_reversed_is_not_used() {
        let mut answers = [1.0, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0, -1.0].map(|value| vec![value]);
        clip(answers.iter_mut().map(|answer| ((root_mean_square(answer), None), 1, answer)));
        assert!(answers[7][0] > -0.1, "a reversed gradient is used");
    }

    /// The experts that are too large after twenty batches with answers of these sizes.
    fn large_after(filter: &mut OutputFilter, sizes: &[f32]) -> Vec<u32> {
        let spec = ModelSpec { grid: vec![4, 4], ..ModelSpec::tiny().with_layers(1) };
        for _ in 0..20 {
            let outputs = (0..).zip(sizes).map(|(part, &size)| Some((PartId(part), vec![size])));
            filter.drop_outliers(&spec, &mut Vec::from_iter(outputs));
        }
        filter.too_large().iter().map(|part| part.0).collect()
    }

    /// Only a spot check finds such noise.
    #[test]
    #[should_panic(expected = "the noise is used")]
    fn known_bug_noise_of_three_times_the_usual_size_is_not_used() {
        let sizes = [&[3.0][..], &[1.0; 15]].concat();
        assert_eq!(large_after(&mut OutputFilter::default(), &sizes), [0], "the noise is used");
    }

    #[test]
    fn loud_noise_from_a_host_with_over_a_quarter_of_a_layer_is_not_used() {
        let sizes = [&[1000.0; 6][..], &[1.0; 10]].concat();
        assert_eq!(
            large_after(&mut OutputFilter::default(), &sizes),
            [0, 1, 2, 3, 4, 5],
            "the noise is used"
        );
    }

    /// Its own answers are the median. Only a spot check finds it.
    #[test]
    #[should_panic(expected = "the noise is used")]
    fn known_bug_loud_noise_from_a_host_with_half_of_a_layer_is_not_used() {
        let sizes = [&[1000.0; 8][..], &[1.0; 8]].concat();
        assert_eq!(large_after(&mut OutputFilter::default(), &sizes).len(), 8, "the noise is used");
    }

    /// The sizes are from a swarm, in which the first three were one host's noise.
    #[test]
    fn a_large_expert_does_not_lift_the_limit_for_the_others() {
        let sizes = [16e3, 29.0, 22.7, 3.4, 7.5, 2.2, 4.3, 1.7, 4.3, 2.2, 3.9, 3.4, 7.8, 3.7, 3.7, 3.9];
        assert_eq!(large_after(&mut OutputFilter::default(), &sizes), [0, 1, 2]);
    }

    #[test]
    fn tiny_answers_keep_nobody_out_once_they_are_no_longer_most() {
        let mut filter = OutputFilter { means: (4..16).map(|part| (PartId(part), 16.0)).collect() };
        assert_eq!(large_after(&mut filter, &[&[1e-3; 4][..], &[1.0; 12]].concat()), [0; 0]);
    }

    #[test]
    fn an_expert_is_left_out_only_while_it_is_huge_or_steadily_too_large() {
        let (spec, mut sizes) = (ModelSpec::tiny(), OutputFilter::default());
        let mut is_kept = |size: f32| {
            let output = |part| Some((PartId(part), vec![if part == 0 { size } else { 1.0 }]));
            let mut outputs: Vec<_> = (0..8).map(output).collect();
            sizes.drop_outliers(&spec, &mut outputs);
            assert!(outputs[1..].iter().all(Option::is_some));
            outputs[0].is_some()
        };
        assert!(!is_kept(1000.0) && is_kept(1.0));
        assert_eq!([10.0; 5].map(&mut is_kept), [true, true, false, false, false]);
        assert_eq!([1.0; 5].map(&mut is_kept).last(), Some(&true));
    }
}
