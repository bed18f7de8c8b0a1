//! A visit: rows on their way to neighbouring experts that one host has, which answers each row with one weighted sum.

use std::ops::Range;

use half::bf16;
use hivemesh_ids::PartId;
use serde::{Deserialize, Serialize};

use crate::kernels::matrix::add_scaled;
use crate::{Bits, ModelSpec, Quantized};

/// The most neighbours that a visit can reach. A larger group is visited in several.
const NEIGHBOURS_MAX: u32 = u32::BITS;

#[derive(Clone, Debug, PartialEq)]
pub struct Visit<Rows = Vec<f32>> {
    /// The lowest of its experts.
    pub part: PartId,
    pub mix: Mix,
    /// Whole rows of `expert_width`.
    pub rows: Rows,
}

/// Which of a visit's experts each row goes to, and their shares of its sum. [`Mix::ALONE`] sends every row to the
/// lowest, and the sum is then that expert's output.
///
/// For each row it has a mask, with a bit for each expert from the lowest up, and then a byte for each bit that is set.
/// One that was deserialized is unchecked until [`Mix::fits`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mix {
    mask_bytes: u8,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

/// One row, for one expert.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Choice {
    pub row: usize,
    /// How far the expert is above the visit's lowest.
    pub offset: u32,
    /// The squares of a row's shares add up to 1. So a sum is about as large as one expert's output, however many it has.
    pub share: f32,
}

/// For each of a mix's choices, the dot product of the sum's gradient and the expert's output. The gate learns by these.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutputDots(#[serde(with = "serde_bytes")] Vec<u8>);

impl ModelSpec {
    /// The experts that may be in one visit with this one, which is only itself in a model without groups.
    pub fn neighbours(&self, PartId(expert): PartId) -> Range<u32> {
        let size = self.groups().map_or(1, |groups| groups.size as u32);
        let group = expert - expert % size;
        let first = expert - (expert - group) % NEIGHBOURS_MAX;
        first..first.saturating_add(NEIGHBOURS_MAX).min(group.saturating_add(size))
    }
}

impl<Rows> Visit<Rows> {
    pub fn alone(part: PartId, rows: Rows) -> Self {
        Self { part, mix: Mix::ALONE, rows }
    }
}

impl Visit<Quantized> {
    pub fn wire_bytes(&self) -> usize {
        self.rows.wire_bytes() + self.mix.wire_bytes()
    }
}

impl Visit {
    pub fn quantize(self, width: usize, bits: Bits) -> Visit<Quantized> {
        Visit { part: self.part, mix: self.mix, rows: Quantized::new(&self.rows, width, bits) }
    }
}

impl Mix {
    pub const ALONE: Self = Self { mask_bytes: 0, bytes: Vec::new() };
    pub const EXPERTS_MAX: usize = NEIGHBOURS_MAX as usize;

    /// Takes, for each row, its experts' offsets in rising order, with their weights. Only the weights' ratios matter.
    pub fn new<Row: Iterator<Item = (u32, f32)> + Clone>(rows: impl Iterator<Item = Row> + Clone) -> Self {
        let highest = rows.clone().flatten().map(|(offset, _)| offset).max().unwrap_or(0);
        if highest == 0 {
            return Self::ALONE;
        }
        let (mask_bytes, mut bytes) = (highest as usize / 8 + 1, Vec::new());
        for row in rows {
            let (mask, largest) = (row.clone())
                .fold((0u32, 0f32), |(mask, most), (offset, weight)| (mask | 1 << offset, most.max(weight)));
            bytes.extend(&mask.to_le_bytes()[..mask_bytes]);
            bytes.extend(row.map(|(_, weight)| ((255.0 * weight / largest).round() as u8).max(1)));
        }
        Self { mask_bytes: mask_bytes as u8, bytes }
    }

    pub fn is_alone(&self) -> bool {
        self.mask_bytes == 0
    }

    pub fn wire_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Whether it is for exactly so many rows, each of which has some expert, and all are among the lowest's neighbours.
    pub fn fits(&self, spec: &ModelSpec, lowest: PartId, rows: usize) -> bool {
        let (mut counted, mut bytes, mut all) = (0, 0, 0);
        for (mask, shares) in self.rows().take_while(|(mask, shares)| *mask != 0 && !shares.contains(&0)) {
            (counted, bytes, all) =
                (counted + 1, bytes + usize::from(self.mask_bytes) + shares.len(), all | mask);
        }
        let is_near = || all.ilog2() < spec.neighbours(lowest).end - lowest.0;
        spec.is_expert(lowest)
            && bytes == self.bytes.len()
            && (self.is_alone() || (counted == rows && all & 1 == 1 && all > 1 && is_near()))
    }

    /// Its experts, from the `lowest` up.
    pub fn experts(&self, lowest: PartId) -> impl Iterator<Item = PartId> + Clone + use<> {
        let all = self.rows().fold(1, |all, (mask, _)| all | mask);
        offsets(all).map(move |offset| PartId(lowest.0.saturating_add(offset)))
    }

    /// The same, with how many of the visit's `rows` each gets.
    pub fn expert_rows(&self, lowest: PartId, rows: usize) -> impl Iterator<Item = (PartId, usize)> + use<> {
        let mut counts = [0; Self::EXPERTS_MAX];
        counts[0] = if self.is_alone() { rows as u32 } else { 0 };
        self.rows().flat_map(|(mask, _)| offsets(mask)).for_each(|offset| counts[offset as usize] += 1);
        self.experts(lowest).map(move |part| (part, counts[(part.0 - lowest.0) as usize] as usize))
    }

    /// How many choices a visit of so many `rows` has. That is the experts' work, and what training is counted in.
    pub fn count(&self, rows: usize) -> usize {
        match self.is_alone() {
            true => rows,
            false => self.bytes.len().saturating_sub(rows * usize::from(self.mask_bytes)),
        }
    }

    /// Row by row, for a visit of so many.
    pub fn choices(&self, rows: usize) -> Vec<Choice> {
        if self.is_alone() {
            return (0..rows).map(|row| Choice { row, offset: 0, share: 1.0 }).collect();
        }
        let mut choices = Vec::with_capacity(self.bytes.len());
        for (row, (mask, shares)) in (0..rows).zip(self.rows()) {
            let norm = shares.iter().map(|&share| f32::from(share).powi(2)).sum::<f32>().sqrt();
            let choice = |(offset, &share)| Choice { row, offset, share: f32::from(share) / norm };
            choices.extend(offsets(mask).zip(shares).map(choice));
        }
        choices
    }

    /// Each row's mask and shares, as far as they can be read.
    fn rows(&self) -> impl Iterator<Item = (u32, &[u8])> {
        let (mut rest, mask_bytes) = (&self.bytes[..], usize::from(self.mask_bytes));
        std::iter::from_fn(move || {
            let (mut mask, bytes) = ([0; 4], rest.split_off(..mask_bytes).filter(|bytes| !bytes.is_empty())?);
            mask.get_mut(..mask_bytes)?.copy_from_slice(bytes);
            let mask = u32::from_le_bytes(mask);
            Some((mask, rest.split_off(..mask.count_ones() as usize)?))
        })
    }
}

fn offsets(mut mask: u32) -> impl Iterator<Item = u32> + Clone {
    std::iter::from_fn(move || {
        let lowest = (mask != 0).then(|| mask.trailing_zeros())?;
        mask &= mask - 1;
        Some(lowest)
    })
}

/// The choices of one expert of a visit, which take its rows out of the visit's and put its results back.
pub struct ChosenRows<'a> {
    pub choices: &'a [Choice],
    pub offset: u32,
    pub spec: &'a ModelSpec,
}

impl ChosenRows<'_> {
    /// Each with its place among the visit's choices.
    fn own(&self) -> impl Iterator<Item = (usize, &Choice)> {
        self.choices.iter().enumerate().filter(|(_, choice)| choice.offset == self.offset)
    }

    /// The expert's inputs.
    pub fn inputs(&self, x: &[f32]) -> Vec<f32> {
        self.gather(x, |_| 1.0)
    }

    /// The gradients of its outputs, from those of the sums.
    pub fn output_gradients(&self, dy: &[f32]) -> Vec<f32> {
        self.gather(dy, |choice| choice.share)
    }

    pub fn add_outputs(&self, outputs: &[f32], sums: &mut [f32]) {
        self.scatter(outputs, sums, |choice| choice.share);
    }

    /// Adds the gradients of its inputs to those of the visit's.
    pub fn add_input_gradients(&self, own: &[f32], dx: &mut [f32]) {
        self.scatter(own, dx, |_| 1.0);
    }

    /// Sets its own among the visit's [`OutputDots`], from its inputs and their gradients.
    pub fn set_dots(&self, x: &[f32], dx: &[f32], dots: &mut [f32]) {
        let own = self.spec.output_dots(x, dx);
        self.own().zip(own).for_each(|((place, choice), dot)| dots[place] = dot / choice.share);
    }

    fn gather(&self, all: &[f32], factor: impl Fn(&Choice) -> f32) -> Vec<f32> {
        let width = self.spec.expert_width;
        let mut rows = Vec::with_capacity(self.own().count() * width);
        for (_, choice) in self.own() {
            let factor = factor(choice);
            rows.extend(all[choice.row * width..][..width].iter().map(|value| factor * value));
        }
        rows
    }

    fn scatter(&self, rows: &[f32], all: &mut [f32], factor: impl Fn(&Choice) -> f32) {
        let width = self.spec.expert_width;
        for ((_, choice), row) in self.own().zip(rows.chunks(width)) {
            add_scaled(&mut all[choice.row * width..][..width], factor(choice), row);
        }
    }
}

impl OutputDots {
    pub fn new(dots: &[f32]) -> Self {
        Self(dots.iter().flat_map(|&dot| bf16::from_f32(dot).to_le_bytes()).collect())
    }

    pub fn bytes_for(choices: usize) -> usize {
        size_of::<bf16>() * choices
    }

    /// `None` unless there are `count` of them, all finite.
    pub fn values(&self, count: usize) -> Option<Vec<f32>> {
        let values =
            Vec::from_iter(self.0.as_chunks().0.iter().map(|&dot| bf16::from_le_bytes(dot).to_f32()));
        (self.0.len() == Self::bytes_for(count) && values.iter().all(|dot| dot.is_finite())).then_some(values)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::Groups;

    fn spec() -> ModelSpec {
        ModelSpec::loom_nemotron_h().with_groups(Some(Groups { size: 16, per_token: 2 }))
    }

    #[test]
    fn a_row_takes_two_bytes_and_one_for_each_of_its_experts() {
        let rows = [vec![(0, 0.3), (9, 0.4)], vec![(2, 0.01)]];
        let mix = Mix::new(rows.iter().map(|row| row.iter().copied()));
        assert_eq!((mix.wire_bytes(), mix.count(2)), (2 * 2 + 3, 3));
        assert_eq!(Vec::from_iter(mix.experts(PartId(18))), [18, 20, 27].map(PartId));
        let shares = mix.choices(2).into_iter().map(|choice| (100.0 * choice.share).round());
        assert_eq!(Vec::from_iter(shares), [60.0, 80.0, 100.0]);

        let fits = |lowest, rows| mix.fits(&spec(), PartId(lowest), rows);
        assert!(fits(22, 2));
        assert!(!fits(23, 2), "its highest expert is in the next group");
        assert!(!fits(22, 1) && !fits(22, 3) && !fits(u32::MAX, 2));
        assert!(!mix.fits(&spec().with_groups(None), PartId(0), 2));
    }

    proptest! {
        #[test]
        fn any_bytes_are_refused_or_give_each_row_a_whole_sum(
            mask_bytes in 0..6u8,
            bytes in prop::collection::vec(prop_oneof![0..4u8, any::<u8>()], 0..12),
            lowest in prop_oneof![0..32u32, any::<u32>()],
            rows in 0..4usize,
        ) {
            let (mix, lowest) = (Mix { mask_bytes, bytes }, PartId(lowest));
            let (choices, counted) = (mix.choices(rows), mix.expert_rows(lowest, rows).map(|(_, rows)| rows).sum());
            if mix.fits(&spec(), lowest, rows) {
                prop_assert_eq!([choices.len(), counted], [mix.count(rows); 2]);
                let squares: f32 = choices.iter().map(|choice| choice.share.powi(2)).sum();
                prop_assert!((squares - rows as f32).abs() < 1e-4);
                prop_assert!(mix.experts(lowest).all(|part| part.0 / 16 == lowest.0 / 16));
            }
        }
    }
}
