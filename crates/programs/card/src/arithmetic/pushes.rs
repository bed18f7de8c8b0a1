//! PowerSGD's products and its error feedback, for all of a matrix's shards at once. The gradient and the residual stay on
//! the card, and only the thin factors come and go. `power_sgd.rs` in `hivemesh-model` makes all the decisions.

use std::collections::BTreeMap;
use std::sync::Arc;

use hivemesh_ids::PartId;
use hivemesh_model::device::{Device, EqualShards, ResidualAge};
use hivemesh_model::{MAGNITUDE_MAX, ShardGradient};
use parking_lot::Mutex;

use super::product::{Product, View};
use super::{Gpu, Tensor};

/// By the first of the shards.
pub type Residuals = Mutex<BTreeMap<PartId, Arc<Mutex<Residual>>>>;

pub struct Residual {
    sums: Tensor,
    ages: Vec<ResidualAge>,
}

impl Gpu {
    pub(super) fn compress(
        &self,
        gradient: &Tensor,
        shards: &EqualShards,
        tokens: u32,
        bytes: usize,
    ) -> Option<Vec<Option<ShardGradient>>> {
        let (count, rows, columns) = (shards.wanted.len(), shards.rows.len(), gradient.columns);
        // The processor would send these shards whole if the bytes allowed, and leave behind what the card holds of them.
        let halvings = if self.residuals.lock().contains_key(&shards.first) { usize::BITS } else { 1 };
        let rank =
            (0..halvings).find_map(|halved| ShardGradient::rank_for(bytes >> halved, rows, columns))?;
        let residual = self.residual(shards, columns);
        let residual = &mut *residual.lock();
        let (mut ages, largest) = self.add_gradient(residual, gradient, shards);
        let largest = self.download(largest);
        for ((kept, age), largest) in residual.ages.iter_mut().zip(&mut ages).zip(largest.chunks(rows)) {
            if !largest.iter().all(|&magnitude| magnitude <= MAGNITUDE_MAX) {
                (*kept, *age) = (ResidualAge::default(), None);
            }
        }
        let seed = largest.iter().fold(0, |seed, magnitude| seed ^ magnitude.to_bits());

        let sums = residual.sums.stack(0, count, rows);
        let start = self.upload(&ShardGradient::random_start(seed, rank * columns), columns);
        let mut left = self
            .product(View { batch: sums.batch, batch_strides: [0, 0], ..start.view() }, sums.transposed());
        for factor in [sums, sums.transposed()] {
            left = self.product(left.stack(0, count, rank), factor);
        }
        let left = self.download(left);
        let left = Vec::from_iter(
            left.chunks(rank * rows).flat_map(|left| ShardGradient::orthonormalize(left, rows)),
        );
        let right = self.download(self.product(self.upload(&left, rows).stack(0, count, rank), sums));

        let push = |((left, right), age): ((&[f32], &[f32]), Option<u8>)| {
            age.map(|age| ShardGradient::low_rank([left, right], rank, tokens).with_residual_age(age))
        };
        let pushes =
            Vec::from_iter(left.chunks(rank * rows).zip(right.chunks(rank * columns)).zip(ages).map(push));
        self.subtract(sums, &pushes, rank);
        Some(pushes)
    }

    /// It doesn't wait for the card. A sum that is spoilt is found when it is to be pushed.
    pub(super) fn hold(&self, gradient: &Tensor, shards: &EqualShards) -> bool {
        let columns = gradient.columns;
        let is_low_rank = ShardGradient::rank_for(0, shards.rows.len(), columns).is_some();
        if is_low_rank {
            self.add_gradient(&mut self.residual(shards, columns).lock(), gradient, shards);
        }
        is_low_rank
    }

    fn residual(&self, shards: &EqualShards, columns: usize) -> Arc<Mutex<Residual>> {
        let count = shards.wanted.len();
        let new = || Residual {
            sums: self.zeros(count * shards.rows.len(), columns),
            ages: vec![ResidualAge::default(); count],
        };
        self.residuals.lock().entry(shards.first).or_insert_with(|| Arc::new(new().into())).clone()
    }

    /// Returns each push's `residual_age`, for the shards that will have one, and each row's largest magnitude.
    fn add_gradient(
        &self,
        residual: &mut Residual,
        gradient: &Tensor,
        shards: &EqualShards,
    ) -> (Vec<Option<u8>>, Tensor) {
        let (Residual { sums, ages }, mut factors, mut push_ages) = (residual, Vec::new(), Vec::new());
        for (age, wanted) in ages.iter_mut().zip(&shards.wanted) {
            let admitted = wanted.map(|(version, age_max)| age.admit(version, age_max));
            factors.extend(admitted.map_or([1.0, 0.0], |(decay, _)| [decay, 1.0]));
            push_ages.push(admitted.map(|(_, age)| age));
        }
        let (largest, place) = (self.tensor(sums.rows, 1), [shards.rows.len(), shards.rows.start]);
        self.for_each_row(
            "add_to_residual",
            &[gradient, &self.upload(&factors, 2)],
            &[sums, &largest],
            &place,
        );
        (push_ages, largest)
    }

    /// Leaves in `sums` what the pushes don't carry.
    fn subtract(&self, sums: View, pushes: &[Option<ShardGradient>], rank: usize) {
        let factors = |push: &Option<ShardGradient>| {
            push.as_ref()
                .and_then(ShardGradient::factors)
                .unwrap_or_else(|| sums.stored.map(|len| vec![0.0; rank * len]))
        };
        let (left, right): (Vec<_>, Vec<_>) = pushes.iter().map(factors).map(<(_, _)>::from).unzip();
        let (left, right) =
            (self.upload(&left.concat(), sums.stored[0]), self.upload(&right.concat(), sums.stored[1]));
        let sent =
            Product::of(left.stack(0, pushes.len(), rank).transposed(), right.stack(0, pushes.len(), rank));
        self.multiply(sums, Product { factor: -1.0, adds: true, ..sent });
    }
}
