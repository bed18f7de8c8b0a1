//! A researcher's own parameters, kept in the trunk's shards.

use std::ops::Range;

use hivemesh_client::{Gradient, Payload, Ticket};
use hivemesh_ids::PartId;
use hivemesh_model::ErrorFeedback;
use numpy::{PyArray1, PyArrayMethods, PyReadonlyArray1};
use pyo3::prelude::*;

use crate::connection::{Connection, Numbers};
use crate::errors::bad_value;
use crate::moe::unless_all_failed;
use crate::rounds::in_rounds;
use crate::worker::TaskHandle;

#[pyclass(module = "hivemesh._native")]
pub struct DenseParameters {
    connection: Py<Connection>,
    shards: Vec<DenseShard>,
    values: Vec<f32>,
    last_push: Option<TaskHandle<()>>,
}

struct DenseShard {
    part: PartId,
    range: Range<usize>,
    pulled: bool,
    /// Of the pull that `values` came from, until a gradient spends it.
    ticket: Option<Ticket>,
    feedback: ErrorFeedback,
}

#[pymethods]
impl DenseParameters {
    #[new]
    fn new(connection: Py<Connection>) -> Self {
        let spec = connection.get().client.spec().clone();
        let mut end = 0;
        let shard = |part| {
            let range = end..end + spec.shard_len(part);
            end = range.end;
            DenseShard { part, range, pulled: false, ticket: None, feedback: ErrorFeedback::new(1) }
        };
        let shards = spec.shard_parts().map(shard).collect();
        Self { connection, shards, values: vec![0.0; end], last_push: None }
    }

    /// All the values, or `None` while some shard has never answered. One that fails later keeps its last.
    /// A caller that `has_gradient` keeps the tickets of the values that gave it.
    fn pull<'py>(&mut self, py: Python<'py>, has_gradient: bool) -> PyResult<Option<Numbers<'py>>> {
        let Connection { worker, client, backpressure, .. } = self.connection.get();
        let (client, parts) = (client.clone(), self.shards.iter().map(|shard| shard.part).collect());
        let send = move |parts| client.pull(parts).all();
        let answers = worker.run(py, in_rounds(worker.world.clone(), backpressure.clone(), parts, send))?;
        for (shard, answer) in self.shards.iter_mut().zip(unless_all_failed(answers)?) {
            if let Ok(answer) = answer
                && let Ok(values) = answer.output.dequantize_row(shard.range.len())
            {
                self.values[shard.range.clone()].copy_from_slice(&values);
                shard.pulled = true;
                if !has_gradient {
                    shard.ticket = Some(answer.ticket);
                }
            }
        }
        Ok(self.shards.iter().all(|shard| shard.pulled).then(|| PyArray1::from_slice(py, &self.values)))
    }

    /// Sends a gradient that is a sum over `tokens`, once the one before it has gone. A shard whose last pull
    /// failed is skipped: the gradient is of weights that it no longer has a ticket for.
    fn push(&mut self, py: Python<'_>, gradient: PyReadonlyArray1<f32>, tokens: u32) -> PyResult<()> {
        self.connection.get().worker.check_process()?;
        let gradient = gradient.to_vec()?;
        if gradient.len() != self.values.len() {
            return Err(bad_value(format!("the gradient needs {} numbers", self.values.len())));
        }
        self.last_push.take().map_or(Ok(()), |push| push.wait(py))?;
        let call = |shard: &mut DenseShard| {
            let ticket = shard.ticket.take()?;
            let push = shard.feedback.compress(
                gradient[shard.range.clone()].to_vec(),
                ticket.version,
                tokens,
                shard.range.len() / 2,
            )?;
            Some(Gradient { ticket, payload: Payload::Shard(push) })
        };
        let calls = py.detach(|| self.shards.iter_mut().filter_map(call).collect());
        let Connection { worker, client, backpressure, .. } = self.connection.get();
        let client = client.clone();
        let send = move |calls| client.backward_quantized(calls).all();
        let push = in_rounds(worker.world.clone(), backpressure.clone(), calls, send);
        self.last_push = Some(worker.begin(async move { drop(push.await) }));
        Ok(())
    }
}
