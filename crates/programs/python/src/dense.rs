//! A researcher's own parameters, kept in the trunk's shards.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Instant;

use hivemesh_client::{Answer, CallError, Gradient, Payload, Start, Ticket};
use hivemesh_ids::{PartId, Version};
use hivemesh_model::{ErrorFeedback, Quantized};
use numpy::{PyArray1, PyArrayMethods, PyReadonlyArray1};
use pyo3::prelude::*;

use crate::connection::{Connection, Numbers};
use crate::errors::{bad_value, raise, raise_in_words};
use crate::misses::Misses;
use crate::moe::unless_all_failed;
use crate::rounds::in_rounds;
use crate::worker::TaskHandle;

/// At 4 bits, so many numbers are rotated together, and share their rounding errors.
const ROTATED_TOGETHER: usize = 64;

/// When a gradient was sent, and whether each shard took it.
type PushOutcome = (Instant, Vec<Result<(), CallError>>);

#[pyclass(module = "hivemesh._native")]
pub struct DenseParameters {
    connection: Py<Connection>,
    shards: Vec<DenseShard>,
    values: Vec<f32>,
    last_push: Option<TaskHandle<PushOutcome>>,
    misses: Misses,
    /// What [`Self::check_learning`] is to raise.
    stuck: Option<(usize, CallError)>,
    start: Start,
    /// That of the first shard's last pull, which names its owner.
    first_pulled: Option<Ticket>,
    /// An epoch of the first shard in which that owner had learned from this start.
    start_settled_in: Option<Version>,
    /// Whether the epochs that were last `pulled` are known to have been through the same rollback.
    is_of_one_side: bool,
}

struct DenseShard {
    part: PartId,
    range: Range<usize>,
    /// The version that its `values` came from.
    pulled: Option<Version>,
    /// Why the last pull left it with older ones.
    failure: Option<CallError>,
    /// The last rollback that they had been through.
    rollback: u64,
    /// Of the pull that `values` came from, until a gradient spends it. Then why there is no other.
    ticket: Result<Ticket, CallError>,
    feedback: ErrorFeedback,
}

#[pymethods]
impl DenseParameters {
    #[new]
    fn new(connection: Py<Connection>, start: [f32; 3]) -> Self {
        let spec = connection.get().client.spec().clone();
        let mut end = 0;
        let shard = |part| {
            let range = end..end + spec.shard_len(part);
            end = range.end;
            DenseShard {
                part,
                range,
                pulled: None,
                failure: None,
                rollback: 0,
                ticket: Err(CallError::Unavailable),
                feedback: ErrorFeedback::new(1),
            }
        };
        let shards = spec.shard_parts().map(shard).collect();
        Self {
            connection,
            shards,
            values: vec![0.0; end],
            last_push: None,
            misses: Misses::default(),
            stuck: None,
            start: Start(start),
            first_pulled: None,
            start_settled_in: None,
            is_of_one_side: false,
        }
    }

    /// All the values, or `None` while some shard has never answered. One that fails later keeps its last, which
    /// [`Self::check_pull`] tells of. A caller that `has_gradient` keeps the tickets of the values that gave it.
    fn pull<'py>(&mut self, py: Python<'py>, has_gradient: bool) -> PyResult<Option<Numbers<'py>>> {
        let Connection { worker, client, backpressure, .. } = self.connection.get();
        let (client, parts) = (client.clone(), self.shards.iter().map(|shard| shard.part).collect());
        let send = move |parts| client.pull(parts).all();
        let mut answers =
            worker.run(py, in_rounds(worker.world.clone(), backpressure.clone(), parts, send))?;
        self.check_sides(py, &mut answers)?;
        for (shard, answer) in self.shards.iter_mut().zip(&answers) {
            let read = answer.as_ref().map_err(Clone::clone).and_then(|answer| {
                let values = answer.output.dequantize_row(shard.range.len());
                Ok((answer, values.map_err(|why| CallError::Invalid(why.to_string()))?))
            });
            match read {
                Ok((answer, values)) => {
                    self.values[shard.range.clone()].copy_from_slice(&values);
                    (shard.pulled, shard.failure) = (Some(answer.version), None);
                    if !has_gradient {
                        shard.ticket = Ok(answer.ticket.clone());
                    }
                }
                Err(error) => {
                    shard.failure = Some(error.clone());
                    shard.ticket = shard.ticket.clone().or(Err(error));
                }
            }
        }
        if let Some(Ok(first)) = unless_all_failed(answers)?.into_iter().next() {
            self.first_pulled = Some(first.ticket);
        }
        let has_all = self.shards.iter().all(|shard| shard.pulled.is_some());
        Ok(has_all.then(|| PyArray1::from_slice(py, &self.values)))
    }

    /// Raises if the last pull left a shard with older values. Unless it `must_be_whole`, only if a rollback may have
    /// undone those.
    fn check_pull(&self, must_be_whole: bool) -> PyResult<()> {
        let last = self.shards.iter().map(|shard| shard.rollback).max().unwrap_or(0);
        let wanted = self.shards.iter().filter(|shard| must_be_whole || shard.rollback < last);
        let failures = Vec::from_iter(wanted.filter_map(|shard| shard.failure.as_ref()));
        let Some(why) = failures.first() else { return Ok(()) };
        let (count, shards) = (failures.len(), self.shards.len());
        let words = format!(
            "{count} of {shards} shards of the shared parameters still have older values, which the swarm may have \
             rolled back; pull again before you keep them: {why}"
        );
        Err(raise_in_words(why, words))
    }

    /// Raises `ValueError` if the swarm's parameters are offsets from other initial values.
    fn check_start(&mut self, py: Python<'_>) -> PyResult<()> {
        self.agree_on_start(py)?.map_err(raise)
    }

    /// Raises if the last push found that some shards no longer take this trainer's gradients.
    fn check_learning(&mut self) -> PyResult<()> {
        let Some((count, why)) = self.stuck.take() else { return Ok(()) };
        let shards = self.shards.len();
        let words = format!(
            "{count} of {shards} shards of the shared parameters have taken none of the last gradients: {why}"
        );
        Err(raise_in_words(&why, words))
    }

    /// Sends a gradient that is a sum over `tokens`, once the one before it has gone. A shard whose last pull
    /// failed is skipped: the gradient is of weights that it no longer has a ticket for.
    fn push(&mut self, py: Python<'_>, gradient: PyReadonlyArray1<f32>, tokens: u32) -> PyResult<()> {
        self.connection.get().worker.check_process()?;
        let gradient = gradient.to_vec()?;
        if gradient.len() != self.values.len() {
            return Err(bad_value(format!("the gradient needs {} numbers", self.values.len())));
        }
        if let Some(push) = self.last_push.take() {
            let (sent, outcomes) = push.wait(py)?;
            self.stuck = self.misses.note(sent, &outcomes);
        }
        let agreed = self.agree_on_start(py)?;
        let call =
            |shard: &mut DenseShard| agreed.clone().and_then(|()| shard.spend_ticket(&gradient, tokens));
        let calls: Vec<_> = py.detach(|| self.shards.iter_mut().map(call).collect());
        let Connection { worker, client, backpressure, .. } = self.connection.get();
        let (client, sent) = (client.clone(), worker.world.now());
        let mut outcomes =
            Vec::from_iter(calls.iter().map(|call| call.as_ref().map(drop).map_err(Clone::clone)));
        let send = move |calls| client.backward_quantized(calls).all();
        let push = in_rounds(
            worker.world.clone(),
            backpressure.clone(),
            calls.into_iter().flatten().collect(),
            send,
        );
        self.last_push = Some(worker.begin(async move {
            let acks = push.await;
            for (outcome, ack) in outcomes.iter_mut().filter(|outcome| outcome.is_ok()).zip(acks) {
                *outcome = ack.err().filter(|error| *error != CallError::Duplicate).map_or(Ok(()), Err);
            }
            (sent, outcomes)
        }));
        Ok(())
    }
}

impl DenseParameters {
    /// Raises if the answers are from both sides of a rollback. One whose owner doesn't say which becomes a failure.
    fn check_sides(
        &mut self,
        py: Python<'_>,
        answers: &mut [Result<Answer<Quantized>, CallError>],
    ) -> PyResult<()> {
        let is_new = |(shard, answer): (&DenseShard, &Result<Answer<_>, _>)| {
            answer
                .as_ref()
                .is_ok_and(|answer| !shard.pulled.is_some_and(|last| last.same_epoch(answer.version)))
        };
        if self.is_of_one_side && !self.shards.iter().zip(&*answers).any(is_new) {
            return Ok(());
        }
        self.is_of_one_side = false;
        let Connection { worker, client, .. } = self.connection.get();
        let (client, tickets) =
            (client.clone(), Vec::from_iter(answers.iter().flatten().map(|answer| answer.ticket.clone())));
        let rollbacks = worker.run(py, async move { client.rollbacks_of(&tickets).await })?;
        if BTreeSet::from_iter(rollbacks.values().flatten()).len() > 1 {
            let words = "a rollback has reached only some shards of the shared parameters, so none was loaded; pull again";
            return Err(raise_in_words(&CallError::Moved, words.into()));
        }
        for (shard, answer) in self.shards.iter_mut().zip(&mut *answers) {
            match rollbacks.get(&shard.part) {
                Some(Ok(number)) => shard.rollback = *number,
                Some(Err(error)) => *answer = Err(error.clone()),
                None => {}
            }
        }
        self.is_of_one_side = answers.iter().all(Result::is_ok);
        Ok(())
    }

    /// It asks until the start is settled, and again in each epoch, which may begin from a save that had none.
    fn agree_on_start(&mut self, py: Python<'_>) -> PyResult<Result<(), CallError>> {
        let Some(pulled) = self.first_pulled.clone() else { return Ok(Err(CallError::Unavailable)) };
        if self.start_settled_in.is_some_and(|epoch| epoch.same_epoch(pulled.version)) {
            return Ok(Ok(()));
        }
        let Connection { worker, client, .. } = self.connection.get();
        let (client, start, epoch) = (client.clone(), self.start, pulled.version);
        match worker.run(py, async move { client.agree_on_start(&pulled, start.mark()).await })? {
            Ok(agreed) if !start.has(agreed.mark) => Err(bad_value(
                "the swarm's shared parameters began from other values than these. Every trainer must build the same \
                 model after torch.manual_seed(swarm.run.seed), and load no trained weights into it. Another model \
                 needs another run, or half a minute's wait if this one has learned nothing",
            )),
            answer => Ok(answer.map(|agreed| self.start_settled_in = agreed.is_settled.then_some(epoch))),
        }
    }
}

impl DenseShard {
    fn spend_ticket(&mut self, whole_gradient: &[f32], tokens: u32) -> Result<Gradient, CallError> {
        let ticket = std::mem::replace(&mut self.ticket, Err(CallError::Unavailable))?;
        let gradient = &whole_gradient[self.range.clone()];
        // Adam would make a full step of the least error in a zero, and 8 bits leave none.
        let is_partly_zero = |row: &[f32]| row.contains(&0.0) && row.iter().any(|&value| value != 0.0);
        let bytes =
            gradient.len() / if gradient.chunks(ROTATED_TOGETHER).any(is_partly_zero) { 1 } else { 2 };
        let push = self.feedback.compress(gradient.to_vec(), ticket.version, tokens, bytes);
        let push = push.ok_or_else(|| CallError::Invalid("the gradient is too large to send".into()))?;
        Ok(Gradient { ticket, payload: Payload::Shard(push) })
    }
}
