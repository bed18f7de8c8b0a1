//! Calls to experts in plain numbers, for callers that don't want to think about the wire.

use hivemesh_ids::PartId;
use hivemesh_model::Quantized;

use crate::{Answer, CallError, Client, Gradient, GradientAck, InputGradient, Payload, Ticket};

impl Client {
    /// Sends `rows` (each of the experts' width) through one expert.
    pub async fn forward(&self, part: PartId, rows: &[f32]) -> Result<Answer, CallError> {
        self.forward_many(&[(part, rows)]).await?.pop().unwrap_or(Err(CallError::Timeout))
    }

    /// Gives the expert the gradient of its output, and returns the gradient of its input.
    pub async fn backward(&self, ticket: &Ticket, gradient: &[f32]) -> Result<GradientAck, CallError> {
        self.backward_many(&[(ticket, gradient)]).await?.pop().unwrap_or(Err(CallError::Timeout))
    }

    /// A shard's weights, checked against the hash that their version names.
    pub async fn pull_whole(&self, shard: PartId) -> Result<Answer, CallError> {
        let pulled = self.pull([shard]).all().await.pop().unwrap_or(Err(CallError::Timeout))?;
        let Answer { output, version, weights, ticket } = pulled;
        let output = output.dequantize_row(ticket.len).map_err(|error| invalid(error.to_string()))?;
        Ok(Answer { output, version, weights, ticket })
    }

    /// Each call succeeds or fails alone. If any input is bad, nothing is sent.
    ///
    /// A batch is held for its slowest call. An answer that another call overtakes meanwhile becomes `Outdated`.
    pub async fn forward_many(
        &self,
        calls: &[(PartId, &[f32])],
    ) -> Result<Vec<Result<Answer, CallError>>, CallError> {
        let client = self.asked_at(self.asked());
        let quantize = |&(part, rows): &(PartId, &[f32])| Ok((part, self.quantize(part, rows)?));
        let calls = calls.iter().map(quantize).collect::<Result<_, CallError>>()?;
        let dequantize = |Answer { output, version, weights, ticket }| {
            Ok(Answer { output: self.output_rows(&output, &ticket)?, version, weights, ticket })
        };
        Ok(client
            .forward_quantized(calls)
            .all()
            .await
            .into_iter()
            .map(|result| result.and_then(dequantize))
            .collect())
    }

    pub async fn backward_many(
        &self,
        calls: &[(&Ticket, &[f32])],
    ) -> Result<Vec<Result<GradientAck, CallError>>, CallError> {
        let client = self.asked_at(self.asked());
        let gradients = calls.iter().map(|(ticket, rows)| self.gradient(ticket, rows));
        let results = client.backward_quantized(gradients.collect::<Result<_, _>>()?).all().await.into_iter();
        let acks = results.zip(calls).map(|(result, (ticket, _))| {
            let GradientAck { input_gradient, staleness } = result?;
            Ok(GradientAck { input_gradient: self.input_gradient_rows(&input_gradient, ticket)?, staleness })
        });
        Ok(acks.collect())
    }

    /// The numbers of an expert's answer to the forward call that `ticket` came with.
    pub fn output_rows(&self, rows: &Quantized, ticket: &Ticket) -> Result<Vec<f32>, CallError> {
        let rows = rows.dequantize(self.spec().expert_width).ok();
        rows.filter(|rows| rows.len() == ticket.len).ok_or_else(bad_reply)
    }

    /// The numbers of its answer to the backward call that spent `ticket`.
    pub fn input_gradient_rows(
        &self,
        answer: &InputGradient,
        ticket: &Ticket,
    ) -> Result<Vec<f32>, CallError> {
        self.output_rows(answer.rows().ok_or_else(bad_reply)?, ticket)
    }

    /// Checks the gradient of an expert's output, and puts it as it travels.
    pub fn gradient(&self, ticket: &Ticket, rows: &[f32]) -> Result<Gradient, CallError> {
        if rows.len() != ticket.len {
            let (wanted, given) = (ticket.len, rows.len());
            return Err(invalid(format!(
                "the gradient needs {wanted} numbers, as the output had, not {given}"
            )));
        }
        Ok(Gradient { ticket: ticket.clone(), payload: Payload::Rows(self.quantize(ticket.part, rows)?) })
    }

    /// The same for its input.
    pub fn quantize(&self, part: PartId, rows: &[f32]) -> Result<Quantized, CallError> {
        let (width, experts) = (self.spec().expert_width, self.spec().experts());
        if part.0 >= experts {
            Err(invalid(format!("there is no expert {}; this run has {experts}", part.0)))
        } else if rows.is_empty() || !rows.len().is_multiple_of(width) {
            Err(invalid(format!(
                "give one or more whole rows of {width} numbers, not {} numbers",
                rows.len()
            )))
        } else if !rows.iter().all(|value| value.is_finite()) {
            Err(invalid("the rows hold NaN or infinity; only finite numbers can be sent".into()))
        } else {
            Ok(Quantized::new(rows, width, self.bits.sent))
        }
    }
}

fn bad_reply() -> CallError {
    invalid("the owner's reply was misshapen or not finite; leave this expert out".into())
}

fn invalid(why: String) -> CallError {
    CallError::Invalid(why)
}
