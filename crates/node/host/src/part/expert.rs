//! What only an expert does: it answers rows, and takes their gradients.

use std::time::Instant;

use hivemesh_ids::{Fingerprint, PeerId, Version};
use hivemesh_model::{Bits, Quantized, RowGradients};
use hivemesh_protocol::calls::{BackwardItem, ForwardInput, InputGradient, OutputBody, Payload, Refusal};

use super::TrainingState;
use crate::earlier_weights::ProgramsHold;
use crate::tickets::TicketRecord;

pub struct QueuedForward {
    pub input: ForwardInput,
    pub reply_bits: Bits,
    pub is_program: bool,
}

/// A forward call's result, and the weights that it came from.
pub struct ForwardResult {
    pub version: Version,
    pub weights: Fingerprint,
    pub body: OutputBody,
    pub for_program: Option<ProgramsHold>,
    pub input: ForwardInput,
}

pub struct QueuedBackward {
    pub caller: PeerId,
    pub item: BackwardItem,
    pub reply_bits: Bits,
}

/// A gradient whose ticket has been spent.
pub struct CheckedGradient {
    pub member: PeerId,
    pub number: u64,
    pub ticket: TicketRecord,
    pub payload: Payload,
    pub reply_bits: Bits,
    pub staleness: u64,
}

/// The result of accumulating one gradient.
pub struct Accumulated {
    pub input_gradient: InputGradient,
    /// The rows that were not zero.
    pub visits: u64,
    /// As many of those as were within their member's allowance.
    pub learned: f64,
}

impl CheckedGradient {
    /// `None` for a shard's gradient, and for rows that don't match the forward call's.
    fn rows(&self, width: usize) -> Option<RowGradients> {
        let (x, dy) =
            (self.ticket.input.rows()?.dequantize(width).ok()?, self.payload.rows()?.dequantize(width).ok()?);
        let answer_bits = self.payload.rows()?.bits().min(self.reply_bits);
        (x.len() == dy.len()).then_some(RowGradients { member: self.member, x, dy, answer_bits })
    }
}

impl TrainingState {
    /// For each call, an expert's output.
    pub fn forward(
        &mut self,
        calls: Vec<QueuedForward>,
        width: usize,
        _now: Instant,
    ) -> Vec<Result<ForwardResult, Refusal>> {
        let dequantize = |call: &QueuedForward| {
            let rows = call.input.rows()?;
            Some((rows.bits().min(call.reply_bits), rows.dequantize(width).ok()?))
        };
        let inputs = Vec::from_iter(calls.iter().map(dequantize));
        let mut outputs = self
            .trainable
            .forward_batch(inputs.iter().flatten().map(|(bits, x)| (*bits, &x[..])))
            .into_iter();

        let (version, weights) = (self.version, self.weights);
        let answer = |(QueuedForward { input, is_program, .. }, dequantized): (
            QueuedForward,
            Option<(_, Vec<f32>)>,
        )| {
            let (bits, _) = dequantized.ok_or(Refusal::Invalid)?;
            let output = outputs.next().ok_or(Refusal::Invalid)?;
            let body = OutputBody::Whole(Quantized::new(&output, width, bits));
            let for_program = is_program.then(|| ProgramsHold(Some(self.earlier_weights.hold(version))));
            Ok(ForwardResult { version, weights, body, for_program, input })
        };
        calls.into_iter().zip(inputs).map(answer).collect()
    }

    /// Adds gradients to those of the next step, and computes the gradients of experts' inputs.
    pub fn accumulate(
        &mut self,
        gradients: &[CheckedGradient],
        width: usize,
        now: Instant,
    ) -> Vec<Result<Accumulated, Refusal>> {
        let rows = Vec::from_iter(gradients.iter().map(|gradient| {
            let rows = gradient.rows(width);
            let earlier_dx = rows.as_ref().and_then(|rows| self.earlier_input_gradient(gradient, rows));
            Ok((rows, earlier_dx.transpose()?))
        }));
        let mut input_gradients = self
            .trainable
            .backward_batch_with_shares(rows.iter().flatten().flat_map(|(rows, _)| rows))
            .into_iter();

        let take = |(gradient, rows): (&CheckedGradient, Result<_, Refusal>)| {
            let (rows, earlier_dx): (Option<_>, Option<_>) = rows?;
            let RowGradients { dy, answer_bits, .. } = rows.ok_or(Refusal::Invalid)?;
            let visits = dy.chunks(width).filter(|row| row.iter().any(|&value| value != 0.0)).count();
            let (dx, share) = input_gradients.next().ok_or(Refusal::Invalid)?;
            let input_gradient =
                InputGradient::Rows(Quantized::new(&earlier_dx.unwrap_or(dx), width, answer_bits));
            let learned = visits as f64 * f64::from(share);
            let accumulated = Accumulated { input_gradient, visits: visits as u64, learned };
            let steps_late = self.cadence.steps_since(gradient.ticket.issued, gradient.staleness);
            if visits > 0 {
                let took = now.saturating_duration_since(gradient.ticket.issued);
                self.turnaround.note_gradient(gradient.member, took, now);
                self.recent_staleness.note(gradient.member, steps_late);
            }
            self.pending.push((gradient.ticket.call, gradient.ticket.version));
            self.unapplied.push(steps_late);
            self.pending_visits += accumulated.visits;
            Ok(accumulated)
        };
        gradients.iter().zip(rows).map(take).collect()
    }

    /// A program's is of the weights that gave its output. `None` if the present ones will do, as for a node's trainer.
    fn earlier_input_gradient(
        &self,
        gradient: &CheckedGradient,
        rows: &RowGradients,
    ) -> Option<Result<Vec<f32>, Refusal>> {
        let kept = gradient.ticket.for_program.as_ref()?.0.as_ref().filter(|_| gradient.staleness > 0)?;
        Some(kept.read(|weights| self.trainable.input_gradient_at(weights, rows)).ok_or(Refusal::Expired))
    }
}
