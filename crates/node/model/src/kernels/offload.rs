//! The arithmetic of a hosted expert that an [`Accelerator`] may take over.
//!
//! Each job is a pure function, and its result comes back whole. The gradient's sum, the optimizer's state and the
//! weights stay with the processor. So hardware that vanishes at any moment loses nothing: the processor does the job.

use std::cell::RefCell;
use std::sync::Arc;

use hivemesh_ids::{Fingerprint, PartId};

use super::device::Accelerator;
use super::product::Precision;
use crate::architecture::expert::Expert;
use crate::optimizer::muon;
pub use crate::optimizer::muon::{ITERATIONS, NEWTON_SCHULZ};
use crate::{ModelSpec, Quantized};

/// Names an expert's served weights, so that hardware can keep a copy.
pub type WeightsId = (PartId, Fingerprint);

thread_local! {
    static OFFER: RefCell<Option<(Arc<dyn Accelerator>, WeightsId)>> = const { RefCell::new(None) };
}

#[derive(Clone, Copy)]
pub enum ExpertJob<'a> {
    /// Forward, it gives the output. With `dy`, it gives `[dx, active, d_hidden]`.
    Call { spec: &'a ModelSpec, id: WeightsId, weights: &'a Quantized, x: &'a [f32], dy: Option<&'a [f32]> },
    /// Muon's iterations, on a matrix whose norm is 1.
    NewtonSchulz { matrix: &'a [f32], columns: usize },
}

impl ExpertJob<'_> {
    /// What the processor would give if no hardware took the job.
    pub fn as_usual(self) -> Vec<Vec<f32>> {
        match self {
            Self::Call { spec, weights, x, dy, .. } => Expert::stored(spec, weights).on_processor(x, dy),
            Self::NewtonSchulz { matrix, columns } => vec![muon::iterate(matrix, columns, Precision::Half)],
        }
    }

    /// The same in floats, to check hardware against.
    pub fn at_full_precision(self) -> Vec<Vec<f32>> {
        match self {
            Self::Call { spec, weights, x, dy, .. } => {
                Expert::new(spec, &weights.values()).on_processor(x, dy)
            }
            Self::NewtonSchulz { matrix, columns } => vec![muon::iterate(matrix, columns, Precision::Full)],
        }
    }
}

/// Offers the jobs of one call or optimizer step to the accelerator. `id` must name the expert that `work` is on.
pub fn offering<T>(accelerator: Option<Arc<dyn Accelerator>>, id: WeightsId, work: impl FnOnce() -> T) -> T {
    OFFER.set(accelerator.map(|accelerator| (accelerator, id)));
    let result = work();
    OFFER.set(None);
    result
}

/// `None` if the job is left to the processor.
pub(crate) fn offer<'a>(job: impl FnOnce(WeightsId) -> ExpertJob<'a>) -> Option<Vec<Vec<f32>>> {
    OFFER.with_borrow(|offer| offer.as_ref().and_then(|(accelerator, id)| accelerator.run(job(*id))))
}
