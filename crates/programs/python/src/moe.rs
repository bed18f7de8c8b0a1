//! One batch's calls to its experts. Each direction is begun and awaited separately, so that batches overlap.
//!
//! A token has `top_k` slots, and the slots of a batch are numbered token by token.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use hivemesh_client::{Answer, CallError, Gradient, GradientAck, InputGradient, Payload, Ticket};
use hivemesh_ids::PartId;
use hivemesh_model::Quantized;
use numpy::{IntoPyArray, PyArray1, PyArrayMethods, PyReadonlyArray2};
use pyo3::prelude::*;

use crate::connection::{Connection, Numbers};
use crate::errors::{Unavailable, bad_value, raise, raise_in_words};
use crate::worker::TaskHandle;

/// How long a client that has woken may take to hear from every host again.
const HEARING_MAX: Duration = Duration::from_secs(10);

/// Until then, experts that it hasn't heard of may well be alive, and no token may go to others in their place.
fn is_still_hearing(connection: &Connection, layer: usize) -> bool {
    let (client, since) = (&connection.client, connection.client.net().online_since());
    let has_just_woken = since != connection.first_online
        && since.is_none_or(|since| client.world().since(since) < HEARING_MAX);
    let experts = client.spec().experts_in(layer);
    has_just_woken
        && client.available_experts().iter().filter(|(part, _)| experts.contains(&part.0)).count()
            < experts.len()
}

/// One result for each expert that was called.
type Results<T> = Vec<Result<T, CallError>>;

/// Rows on their way to the experts.
#[pyclass(frozen, module = "hivemesh._native")]
pub struct ForwardCalls {
    connection: Py<Connection>,
    first_expert: u32,
    slots: usize,
    /// The slots that each expert fills, in the order of its rows.
    visits: Vec<Arc<[usize]>>,
    answers: TaskHandle<Results<Answer<Quantized>>>,
    /// They are kept, since Ctrl-C may come before Python has stored them.
    arrived: OnceLock<Results<Answer<Quantized>>>,
}

/// The right to send the experts that answered their gradients.
#[pyclass(frozen, module = "hivemesh._native")]
pub struct BatchTickets {
    connection: Py<Connection>,
    slots: usize,
    visits: Vec<(Arc<[usize]>, Ticket)>,
}

/// Gradients on their way to the experts.
#[pyclass(frozen, module = "hivemesh._native")]
pub struct BackwardCalls {
    tickets: Py<BatchTickets>,
    acks: TaskHandle<Results<GradientAck<InputGradient>>>,
}

#[pymethods]
impl ForwardCalls {
    #[new]
    fn new(
        py: Python<'_>,
        connection: Py<Connection>,
        layer: usize,
        rows: PyReadonlyArray2<f32>,
        scores: PyReadonlyArray2<f32>,
        ago_s: f64,
        is_training: bool,
    ) -> PyResult<Self> {
        let Connection { worker, client, bits, .. } = connection.get();
        let client = if is_training { client.clone() } else { client.probing() };
        let asked = worker.asked(ago_s)?;
        let (spec, layer) = (client.spec(), connection.get().layer(layer)?);
        let (rows, scores) = (rows.to_vec()?, scores.to_vec()?);
        let (width, gate_width, top_k) = (spec.expert_width, spec.gate_width(layer), spec.top_k);
        let tokens = rows.len() / width;
        if (rows.len(), scores.len()) != (tokens * width, tokens * gate_width) {
            return Err(bad_value(format!("each token needs {width} inputs and {gate_width} scores")));
        }

        let is_hearing = is_still_hearing(connection.get(), layer);
        let (chosen, calls) = py.detach(|| {
            let routes = if is_training { client.routes() } else { client.published_routes() };
            let mut chosen = BTreeMap::<PartId, Vec<usize>>::new();
            for (token, scores) in scores.chunks(gate_width).enumerate() {
                for (rank, expert) in routes.top_k(layer, scores).into_iter().enumerate() {
                    chosen.entry(expert).or_default().push(token * top_k + rank);
                }
            }
            client.count_visits(chosen.iter().map(|(expert, slots)| (*expert, slots.len())), &routes);
            let call = |(expert, slots): (&PartId, &Vec<usize>)| {
                let input = gather(&rows, width, slots.iter().map(|slot| slot / top_k));
                (*expert, Quantized::new(&input, width, *bits))
            };
            let calls: Vec<_> = chosen.iter().map(call).collect();
            (chosen, calls)
        });
        chosen.values().try_for_each(|slots| connection.get().check_call_size(slots.len() * width))?;
        if (calls.is_empty() || is_hearing) && tokens > 0 {
            // A closed connection's routes lapse too, and this says so.
            worker.run(py, async {})?;
            return Err(Unavailable::new_err(match is_hearing {
                true => {
                    format!("after a sleep or an outage, not all hosts of layer {layer} have answered yet")
                }
                false => format!("no running node serves an expert of layer {layer}"),
            }));
        }

        let client = client.asked_at(asked);
        let answers = worker.begin_call(asked, async move { client.forward_streamed(calls).all().await });
        let (first_expert, visits) =
            (spec.experts_in(layer).start, chosen.into_values().map(Arc::from).collect());
        Ok(Self {
            connection,
            first_expert,
            slots: tokens * top_k,
            visits,
            answers,
            arrived: OnceLock::new(),
        })
    }

    /// For each slot, its expert's place in the layer (-1 if none answered) and its output.
    fn wait<'py>(
        &self,
        py: Python<'py>,
    ) -> PyResult<(Bound<'py, PyArray1<i64>>, Numbers<'py>, BatchTickets)> {
        let client = &self.connection.get().client;
        let answers = self.arrived.get().cloned().map_or_else(|| self.answers.wait(py), Ok)?;
        let (width, answers) = (client.spec().expert_width, self.arrived.get_or_init(|| answers).clone());
        let read = |it: Answer<Quantized>| Ok((self.connection.get().output_rows(&it)?, it.ticket));
        let answers =
            unless_all_failed(py.detach(|| answers.into_iter().map(|it| it.and_then(read)).collect()))?;
        let (mut experts, mut outputs) = (vec![-1; self.slots], vec![0.0; self.slots * width]);
        let mut visits = Vec::new();
        for (slots, answer) in self.visits.iter().zip(answers) {
            let Ok((rows, ticket)) = answer else { continue };
            scatter(&rows, width, slots, &mut outputs);
            slots.iter().for_each(|&slot| experts[slot] = i64::from(ticket.part.0 - self.first_expert));
            visits.push((slots.clone(), ticket));
        }
        let tickets = BatchTickets { connection: self.connection.clone_ref(py), slots: self.slots, visits };
        Ok((experts.into_pyarray(py), outputs.into_pyarray(py), tickets))
    }
}

#[pymethods]
impl BackwardCalls {
    /// `gradients` has a row for each slot.
    #[new]
    fn new(
        py: Python<'_>,
        tickets: Py<BatchTickets>,
        gradients: PyReadonlyArray2<f32>,
        ago_s: f64,
    ) -> PyResult<Self> {
        let BatchTickets { connection, slots, visits } = tickets.get();
        let Connection { worker, client, bits, .. } = connection.get();
        let asked = worker.asked(ago_s)?;
        let (width, gradients) = (client.spec().expert_width, gradients.to_vec()?);
        if gradients.len() != slots * width {
            return Err(bad_value(format!("the gradient needs {slots} rows of {width} numbers")));
        }
        let call = |(slots, ticket): &(Arc<[usize]>, Ticket)| {
            let rows = Quantized::new(&gather(&gradients, width, slots.iter().copied()), width, *bits);
            Gradient { ticket: ticket.clone(), payload: Payload::Rows(rows) }
        };
        let (calls, client) = (py.detach(|| visits.iter().map(call).collect()), client.asked_at(asked));
        let acks = worker.begin_call(asked, async move { client.backward_quantized(calls).all().await });
        Ok(Self { tickets, acks })
    }

    /// The gradient of each slot's input (zero where the call failed), and how many slots' were taken. If it
    /// `must_be_whole`, any failure is raised.
    fn wait<'py>(&self, py: Python<'py>, must_be_whole: bool) -> PyResult<(Numbers<'py>, usize)> {
        let BatchTickets { connection, slots, visits } = self.tickets.get();
        let client = &connection.get().client;
        let width = client.spec().expert_width;
        let (mut gradients, mut taken) = (vec![0.0; slots * width], 0);
        let acks = self.acks.wait(py)?.into_iter().zip(visits);
        let acks: Results<_> = py.detach(|| {
            acks.map(|(ack, (_, ticket))| client.input_gradient_rows(&ack?.input_gradient, ticket)).collect()
        });
        let failures = || acks.iter().filter_map(|ack| ack.as_ref().err());
        let lost = format!("{} of {} experts gave no gradient", failures().count(), acks.len());
        // That is no mishap: it would befall the first layers of every step alike.
        if failures().any(|error| *error == CallError::Expired) {
            let advice = "a host keeps a caller's inputs for 90 s, and only so many; run backward sooner, or split \
                          the batch and run backward after each piece";
            return Err(raise_in_words(&CallError::Expired, format!("{lost}: {advice}")));
        }
        if let Some(error) = failures().next().filter(|_| must_be_whole) {
            let advice = "skip this step, or give RemoteMoE partial_gradients=True to count theirs as zero";
            return Err(raise_in_words(error, format!("{lost} ({error}); {advice}")));
        }
        for ((slots, _), ack) in visits.iter().zip(unless_all_failed(acks)?) {
            let Ok(rows) = ack else { continue };
            scatter(&rows, width, slots, &mut gradients);
            taken += slots.len();
        }
        Ok((gradients.into_pyarray(py), taken))
    }
}

/// A batch goes on without some experts, but a batch without any is worth an exception.
pub fn unless_all_failed<T>(results: Results<T>) -> PyResult<Results<T>> {
    match results.first() {
        Some(Err(error)) if results.iter().all(Result::is_err) => Err(raise(error.clone())),
        _ => Ok(results),
    }
}

fn gather(all: &[f32], width: usize, rows: impl Iterator<Item = usize>) -> Vec<f32> {
    rows.flat_map(|row| &all[row * width..][..width]).copied().collect()
}

fn scatter(rows: &[f32], width: usize, slots: &[usize], all: &mut [f32]) {
    for (row, slot) in rows.chunks(width).zip(slots) {
        all[slot * width..][..width].copy_from_slice(row);
    }
}
