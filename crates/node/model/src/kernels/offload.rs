//! The arithmetic of hosted experts that an [`Accelerator`] may take over.
//!
//! Each job is a pure function, and its result comes back whole. The gradient's sum, the optimizer's state and the
//! weights stay with the processor. So hardware that vanishes at any moment loses nothing: the processor does the job.
//! Backward calls are not offered, since bringing their hidden layer back takes as long as computing it (journal/a-fast-members-card.md).

use std::cell::RefCell;
use std::sync::Arc;

use hivemesh_ids::PartId;

use super::device::Accelerator;
use super::product::Precision;
use crate::optimizer::muon;
pub use crate::optimizer::muon::{ITERATIONS, NEWTON_SCHULZ};
use crate::{Bits, ModelSpec, TrainablePart};

thread_local! {
    static OFFER: RefCell<Option<Arc<dyn Accelerator>>> = const { RefCell::new(None) };
}

#[derive(Clone, Copy)]
pub enum ExpertJob<'a> {
    /// It gives each call's output.
    Forward { spec: &'a ModelSpec, experts: &'a [ExpertCalls<'a>] },
    /// Muon's iterations, on a matrix whose norm is 1.
    NewtonSchulz { matrix: &'a [f32], columns: usize },
}

/// A batch's forward calls to one expert.
pub struct ExpertCalls<'a> {
    pub part: PartId,
    pub expert: &'a TrainablePart,
    /// Each with the bits in which its answer will travel.
    pub inputs: Vec<(Bits, Vec<f32>)>,
}

impl ExpertCalls<'_> {
    pub fn on_processor(&self) -> Vec<Vec<f32>> {
        self.expert.forward_batch(self.inputs.iter().map(|(bits, x)| (*bits, &x[..])))
    }

    /// An exact answer is never left to hardware that may round.
    pub fn is_exact(&self) -> bool {
        self.inputs.iter().any(|(bits, _)| *bits == Bits::Full)
    }
}

impl<'a> ExpertJob<'a> {
    /// Those of its calls, in order.
    pub fn inputs(self) -> impl Iterator<Item = &'a [f32]> {
        let experts = if let Self::Forward { experts, .. } = self { experts } else { &[] };
        experts.iter().flat_map(|calls| &calls.inputs).map(|(_, x)| &x[..])
    }

    /// What the processor would give if no hardware took the job.
    pub fn as_usual(self) -> Vec<Vec<f32>> {
        match self {
            Self::Forward { experts, .. } => experts.iter().flat_map(ExpertCalls::on_processor).collect(),
            Self::NewtonSchulz { matrix, columns } => vec![muon::iterate(matrix, columns, Precision::Half)],
        }
    }

    /// The same in floats, to check hardware against.
    pub fn at_full_precision(self) -> Vec<Vec<f32>> {
        let exactly = |calls: &ExpertCalls| {
            calls.expert.forward_batch(calls.inputs.iter().map(|(_, x)| (Bits::Full, &x[..])))
        };
        match self {
            Self::Forward { experts, .. } => experts.iter().flat_map(exactly).collect(),
            Self::NewtonSchulz { matrix, columns } => vec![muon::iterate(matrix, columns, Precision::Full)],
        }
    }
}

/// Offers the jobs of an expert's optimizer step to the accelerator.
pub fn offering<T>(accelerator: Option<Arc<dyn Accelerator>>, work: impl FnOnce() -> T) -> T {
    OFFER.set(accelerator);
    let result = work();
    OFFER.set(None);
    result
}

/// `None` if the job is left to the processor.
pub(crate) fn offer(job: ExpertJob) -> Option<Vec<Vec<f32>>> {
    OFFER.with_borrow(|accelerator| accelerator.as_ref()?.run(job))
}
