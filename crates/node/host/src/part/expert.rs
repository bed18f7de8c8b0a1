//! What only an expert does: it adds its share to visits' sums, and takes their gradients.

use std::sync::{Arc, OnceLock};
use std::time::Instant;

use hivemesh_ids::{CallId, Fingerprint, PartId, PeerId, Version};
use hivemesh_model::device::Accelerator;
use hivemesh_model::offload::{ExpertCalls, ExpertJob};
use hivemesh_model::{Bits, Choice, ChosenRows, ModelSpec, OutputDots, Quantized, RowGradients};
use hivemesh_protocol::calls::{
    BackwardItem, ForwardInput, ForwardItem, InputGradient, Payload, Refusal, Skipped,
};
use hivemesh_world::history::Op;
use parking_lot::Mutex;

use super::TrainingState;
use crate::earlier_weights::ProgramsHold;
use crate::group::{BatchedVisit, LockedExpert};
use crate::tickets::{TicketCall, TicketRecord};

pub struct QueuedForward {
    pub item: ForwardItem,
    pub reply_bits: Bits,
    pub is_program: bool,
}

/// A visit's sums, and the weights that they came from.
pub struct ForwardResult {
    pub item: ForwardItem,
    /// For each of its experts.
    pub versions: Vec<(Version, Fingerprint)>,
    pub sums: Quantized,
    pub for_program: Option<ProgramsHold>,
}

/// A visit in a batch going forward.
pub struct ForwardVisit {
    item: ForwardItem,
    versions: Vec<(Version, Fingerprint)>,
    for_program: Option<ProgramsHold>,
    layout: Layout,
    /// The first expert to need its numbers reads them. `None` if they are bad.
    x: OnceLock<Option<Vec<f32>>>,
    sums: Mutex<Vec<f32>>,
}

pub struct QueuedBackward {
    pub caller: PeerId,
    pub item: BackwardItem,
    /// Those of its ticket.
    pub calls: Vec<TicketCall>,
    pub reply_bits: Bits,
}

/// A visit in a batch going backward, whose ticket has been spent.
pub struct BackwardVisit {
    ticket: TicketRecord,
    calls: Vec<TicketCall>,
    skipped: Skipped,
    gradient: Option<Quantized>,
    now: Instant,
    layout: Layout,
    /// The input and the gradient, as in [`ForwardVisit`].
    numbers: OnceLock<Option<[Vec<f32>; 2]>>,
    sums: Mutex<BackwardSums>,
}

struct BackwardSums {
    dx: Vec<f32>,
    dots: Vec<f32>,
    taken: Result<Taken, Refusal>,
}

/// What a visit's experts have made of its gradient.
#[derive(Default)]
pub struct Taken {
    /// The experts' rows that were not zero.
    pub visits: u64,
    /// As many of those as were within their member's allowance.
    pub learned: f64,
    /// The most of any of them.
    pub staleness: u64,
    /// Those that have found its member's gradients to be the reverse of the others'.
    pub reversed: Vec<PartId>,
}

struct Layout {
    lowest: PartId,
    choices: Vec<Choice>,
    spec: Arc<ModelSpec>,
    len: usize,
    answer_bits: Bits,
}

impl Layout {
    fn new(lowest: PartId, input: &ForwardInput, spec: &Arc<ModelSpec>, answer_bits: Bits) -> Self {
        let rows = input.rows().map_or(0, |rows| rows.rows(spec.expert_width));
        Self {
            lowest,
            choices: input.mix().choices(rows),
            spec: spec.clone(),
            len: rows * spec.expert_width,
            answer_bits,
        }
    }

    /// `None` if the expert has no rows in it.
    fn of(&self, expert: PartId) -> Option<ChosenRows<'_>> {
        let own = ChosenRows {
            choices: &self.choices,
            offset: expert.0.checked_sub(self.lowest.0)?,
            spec: &self.spec,
        };
        self.choices.iter().any(|choice| choice.offset == own.offset).then_some(own)
    }

    fn quantize(&self, values: &[f32]) -> Quantized {
        Quantized::new(values, self.spec.expert_width, self.answer_bits)
    }
}

impl ForwardVisit {
    pub fn new(
        QueuedForward { item, reply_bits, .. }: QueuedForward,
        versions: Vec<(Version, Fingerprint)>,
        for_program: Option<ProgramsHold>,
        spec: &Arc<ModelSpec>,
    ) -> Self {
        let bits = item.input.rows().map_or(reply_bits, |rows| rows.bits().min(reply_bits));
        let layout = Layout::new(item.part, &item.input, spec, bits);
        Self {
            item,
            versions,
            for_program,
            sums: Mutex::new(vec![0.0; layout.len]),
            layout,
            x: OnceLock::new(),
        }
    }

    fn x(&self) -> Option<&[f32]> {
        self.x
            .get_or_init(|| self.item.input.rows()?.dequantize(self.layout.spec.expert_width).ok())
            .as_deref()
    }

    /// The sound visits that have rows for the expert.
    fn those_for(visits: &[Self], expert: PartId) -> impl Iterator<Item = (&Self, ChosenRows<'_>, &[f32])> {
        visits.iter().filter_map(move |visit| Some((visit, visit.layout.of(expert)?, visit.x()?)))
    }

    fn calls<'a>(visits: &[Self], part: PartId, state: &'a TrainingState) -> ExpertCalls<'a> {
        let inputs =
            Self::those_for(visits, part).map(|(visit, own, x)| (visit.layout.answer_bits, own.inputs(x)));
        ExpertCalls { part, expert: &state.trainable, inputs: inputs.collect() }
    }

    /// Takes one output for each of the expert's [`Self::calls`].
    fn add_outputs(visits: &[Self], expert: PartId, outputs: impl Iterator<Item = Vec<f32>>) {
        for ((visit, own, _), outputs) in Self::those_for(visits, expert).zip(outputs) {
            own.add_outputs(&outputs, &mut visit.sums.lock());
        }
    }
}

impl BatchedVisit for ForwardVisit {
    const OP: Op = Op::Forward;
    type Answer = ForwardResult;

    fn run(visits: &[Self], expert: PartId, state: &mut TrainingState) {
        Self::add_outputs(visits, expert, Self::calls(visits, expert, state).on_processor().into_iter());
    }

    fn run_on(accelerator: &dyn Accelerator, visits: &[Self], experts: &[LockedExpert]) -> bool {
        let calls =
            Vec::from_iter(experts.iter().map(|expert| Self::calls(visits, expert.part.id, &expert.state)));
        let job =
            visits.first().map(|visit| ExpertJob::Forward { spec: &visit.layout.spec, experts: &calls });
        let job = job.filter(|_| !calls.iter().any(ExpertCalls::is_exact));
        let Some(mut outputs) = job.and_then(|job| accelerator.run(job)).map(Vec::into_iter) else {
            return false;
        };
        calls.iter().for_each(|calls| Self::add_outputs(visits, calls.part, &mut outputs));
        true
    }

    fn finish(self) -> Result<ForwardResult, Refusal> {
        self.x().ok_or(Refusal::Invalid)?;
        let Self { item, versions, for_program, layout, sums, .. } = self;
        Ok(ForwardResult { item, versions, sums: layout.quantize(&sums.into_inner()), for_program })
    }
}

impl BackwardVisit {
    pub fn new(
        queued: QueuedBackward,
        ticket: TicketRecord,
        skipped: Skipped,
        spec: &Arc<ModelSpec>,
        now: Instant,
    ) -> Self {
        let (QueuedBackward { item, calls, reply_bits, .. }, numbers) = (queued, OnceLock::new());
        let gradient = if let Payload::Rows(rows) = item.gradient { Some(rows) } else { None };
        let bits = gradient.as_ref().map_or(reply_bits, |rows| rows.bits().min(reply_bits));
        let layout = Layout::new(ticket.part, &ticket.input, spec, bits);
        let dots = vec![0.0; if calls.len() > 1 { layout.choices.len() } else { 0 }];
        let sums = Mutex::new(BackwardSums { dx: vec![0.0; layout.len], dots, taken: Ok(Taken::default()) });
        Self { ticket, calls, skipped, gradient, now, layout, numbers, sums }
    }

    /// All of its experts find the same, so none learns from a bad one.
    fn numbers(&self) -> Option<&[Vec<f32>; 2]> {
        let read = |rows: Option<&Quantized>| rows?.dequantize(self.layout.spec.expert_width).ok();
        let both = || Some([read(self.ticket.input.rows())?, read(self.gradient.as_ref())?]);
        self.numbers.get_or_init(|| both().filter(|[x, dy]| x.len() == dy.len())).as_ref()
    }

    /// The expert's part of it, if that is sound.
    fn call_to(&self, expert: PartId, state: &TrainingState) -> Option<ExpertGradient<'_>> {
        let (own, [x, dy]) = (self.layout.of(expert)?, self.numbers()?);
        let (place, call) = self
            .calls
            .iter()
            .enumerate()
            .find(|&(place, call)| call.part == expert && !self.skipped.has(place))?;
        let (member, answer_bits) = (self.ticket.member, self.layout.answer_bits);
        let rows = RowGradients { member, x: own.inputs(x), dy: own.output_gradients(dy), answer_bits };
        let id = CallId { number: self.ticket.call.number.wrapping_add(place as u64), ..self.ticket.call };
        let staleness = state.version.step - call.version.step;
        // A program's input gradient is of the weights that gave its output. It calls each expert alone.
        let kept =
            self.ticket.for_program.as_ref().and_then(|hold| hold.0.as_ref()).filter(|_| staleness > 0);
        let earlier_dx =
            kept.map(|kept| kept.read(|weights| state.trainable.input_gradient_at(weights, &rows)));
        if let Some(None) = earlier_dx {
            self.sums.lock().taken = Err(Refusal::Expired);
            return None;
        }
        Some(ExpertGradient {
            visit: self,
            own,
            id,
            version: call.version,
            staleness,
            rows,
            earlier_dx: earlier_dx.flatten(),
        })
    }
}

struct ExpertGradient<'a> {
    visit: &'a BackwardVisit,
    own: ChosenRows<'a>,
    id: CallId,
    version: Version,
    staleness: u64,
    rows: RowGradients,
    earlier_dx: Option<Vec<f32>>,
}

impl BatchedVisit for BackwardVisit {
    const OP: Op = Op::Backward;
    type Answer = (InputGradient, Taken);

    /// Adds the gradients to those of the expert's next step, and computes the gradients of its inputs.
    fn run(visits: &[Self], expert: PartId, state: &mut TrainingState) {
        let calls = Vec::from_iter(visits.iter().filter_map(|visit| visit.call_to(expert, state)));
        let results = state.trainable.backward_batch_with_shares(calls.iter().map(|call| &call.rows));
        for (call, (dx, share)) in calls.into_iter().zip(results) {
            let (rows, dx) = (state.note_gradient(&call), call.earlier_dx.unwrap_or(dx));
            let BackwardSums { dx: sum, dots, taken } = &mut *call.visit.sums.lock();
            call.own.add_input_gradients(&dx, sum);
            if !dots.is_empty() {
                call.own.set_dots(&call.rows.x, &dx, dots);
            }
            if let Ok(taken) = taken {
                taken.visits += rows;
                taken.learned += rows as f64 * f64::from(share);
                taken.staleness = taken.staleness.max(call.staleness);
                taken.reversed.extend(state.is_reversing(call.rows.member).then_some(expert));
            }
        }
    }

    fn finish(self) -> Result<Self::Answer, Refusal> {
        self.numbers().ok_or(Refusal::Invalid)?;
        let BackwardSums { dx, dots, taken } = self.sums.into_inner();
        let input_gradient = match self.layout.quantize(&dx) {
            rows if self.skipped != Skipped::default() => InputGradient::Partial(rows, self.skipped),
            rows if dots.is_empty() => InputGradient::Rows(rows),
            rows => InputGradient::Mixed(rows, OutputDots::new(&dots)),
        };
        Ok((input_gradient, taken?))
    }
}

impl TrainingState {
    /// Keeps the present weights for a program's ticket.
    pub fn hold_for_program(&mut self) -> ProgramsHold {
        ProgramsHold(Some(self.earlier_weights.hold(self.version)))
    }

    /// Lists a call for the next version. Returns how many of its rows were not zero.
    fn note_gradient(&mut self, call: &ExpertGradient) -> u64 {
        let BackwardVisit { ticket: TicketRecord { member, issued, .. }, now, layout, .. } = call.visit;
        let rows = call
            .rows
            .dy
            .chunks(layout.spec.expert_width)
            .filter(|row| row.iter().any(|&value| value != 0.0))
            .count();
        let steps_late = self.cadence.steps_since(*issued, call.staleness);
        if rows > 0 {
            self.turnaround.note_gradient(*member, now.saturating_duration_since(*issued), *now);
            self.recent_staleness.note(*member, steps_late);
        }
        self.pending.push((call.id, call.version));
        self.unapplied.push(steps_late);
        self.pending_visits += rows as u64;
        rows as u64
    }
}
