//! One client of a swarm, and its calls to single parts.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use hivemesh_client::{Answer, Backpressure, CALL_BYTES_MAX, CallError, Client};
use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_model::{Bits, DequantizeError, Quantized, SIGMOID_BIAS_SCALE, TrainablePart};
use hivemesh_net::Identity;
use hivemesh_node::Guest;
use hivemesh_run::Invite;
use hivemesh_world::real::{NoDisk, Udp};
use numpy::{IntoPyArray, PyArray1, PyArrayMethods, PyReadonlyArray2, PyUntypedArrayMethods};
use pyo3::prelude::*;

use crate::errors::{ConnectError, Invalid, Unavailable, bad_value, raise};
use crate::shown::ShownVersions;
use crate::worker::Worker;

/// Lets the packets that say goodbye leave before the socket closes.
const CLOSE_GRACE: Duration = Duration::from_millis(20);

pub type Numbers<'py> = Bound<'py, PyArray1<f32>>;
type Triple = (u32, u32, u64);

fn triple(version: Version) -> Triple {
    (version.generation, version.epoch, version.step)
}

fn names(peers: &[PeerId]) -> Vec<String> {
    peers.iter().map(PeerId::to_string).collect()
}

fn only<T>(mut results: Vec<Result<T, CallError>>) -> PyResult<T> {
    results.pop().unwrap_or(Err(CallError::Timeout)).map_err(raise)
}

/// The right to one backward call.
#[pyclass(frozen, weakref, module = "hivemesh")]
pub struct Ticket(hivemesh_client::Ticket);

#[pyclass(frozen, module = "hivemesh._native")]
pub struct Connection {
    pub worker: Worker,
    pub client: Client,
    pub backpressure: Backpressure,
    pub bits: Bits,
    guest: Arc<Guest>,
    shown: ShownVersions,
    /// A later time means that it has slept, or been cut off.
    pub first_online: Option<std::time::Instant>,
}

#[pymethods]
impl Connection {
    #[new]
    fn new(py: Python<'_>, invite: &str, bits: u8) -> PyResult<Self> {
        let invite: Invite = invite.parse().map_err(bad_value)?;
        let bits = match bits {
            4 => Bits::Four,
            8 => Bits::Eight,
            32 => Bits::Full,
            _ => return Err(bad_value(format!("bits must be 4, 8 or 32, not {bits}"))),
        };
        let worker = Worker::start(Arc::new(NoDisk))?;
        let world = worker.world.clone();
        let guest = worker.run(py, async move {
            let invite = world.compute(move || invite.resolved()).await;
            // A swarm on this machine alone is no reason for a firewall to ask questions.
            let local =
                invite.addresses().iter().all(|address| address.is_ipv4() && address.ip().is_loopback());
            let ip = if local { IpAddr::from(Ipv4Addr::LOCALHOST) } else { Udp::EVERYWHERE };
            let socket = Udp::bind(SocketAddr::new(ip, 0)).map_err(|error| error.to_string())?;
            let identity = Identity::generate(&mut world.rng());
            let guest = hivemesh_node::connect(world, Arc::new(socket), identity, &invite).await;
            guest.map_err(|error| error.to_string())
        })?;
        let guest = Arc::new(guest.map_err(ConnectError::new_err)?);
        let backpressure = Backpressure::new(guest.client.clone());
        Ok(Self {
            first_online: guest.net.online_since(),
            worker,
            client: guest.client.for_program().with_bits(bits),
            backpressure,
            bits,
            guest,
            shown: ShownVersions::default(),
        })
    }

    fn close(&self, py: Python<'_>) {
        let net = self.guest.net.clone();
        let _already_closed = self.worker.run(py, async move {
            net.close();
            net.world().sleep(CLOSE_GRACE).await;
        });
        self.worker.stop(py);
    }

    /// The run's name, and its model as `config.json` has it, but counting only the layers that have experts.
    fn describe(&self) -> PyResult<(String, String)> {
        let mut model = serde_json::to_value(&self.guest.run.model).map_err(bad_value)?;
        model["layers"] = self.guest.run.model.expert_layers().into();
        model["ranks_by_sigmoid"] = self.guest.run.model.nemotron_h().is_some().into();
        Ok((self.guest.run.name.clone(), model.to_string()))
    }

    /// Starts following every expert's owner, and names those that a gate may choose now.
    fn live_experts(&self, py: Python<'_>) -> PyResult<Vec<String>> {
        let (guest, client) = (self.guest.clone(), self.client.clone());
        self.worker.run(py, async move {
            guest.follow_experts();
            client.live_experts().await.into_iter().map(|part| client.spec().part_name(part)).collect()
        })
    }

    /// Raises `Closed` in a child of `fork`.
    fn check_process(&self) -> PyResult<()> {
        self.worker.check_process()
    }

    fn outcomes(&self) -> PyResult<BTreeMap<String, u64>> {
        self.worker.check_process()?;
        let calls = self.worker.world.meter().readings().counters.remove("calls").unwrap_or_default();
        Ok(calls.into_iter().map(|(outcome, count)| (outcome.into(), count)).collect())
    }

    fn lookup(&self, py: Python<'_>, part: &str) -> PyResult<Vec<String>> {
        let (client, part) = (self.client.clone(), self.part(part)?);
        Ok(names(&self.worker.run(py, async move { client.lookup(part).await })?.map_err(raise)?))
    }

    fn forward<'py>(
        &self,
        py: Python<'py>,
        expert: &str,
        rows: PyReadonlyArray2<f32>,
        ago_s: f64,
    ) -> PyResult<(Numbers<'py>, Triple, Ticket)> {
        let asked = self.worker.asked(ago_s)?;
        self.check_call_size(rows.len())?;
        let (client, part, rows) = (self.client.asked_at(asked), self.part(expert)?, rows.to_vec()?);
        // The numbers are this thread's work, since the worker's keeps every thread's deadlines.
        let calls = vec![(part, py.detach(|| client.quantize(part, &rows)).map_err(raise)?)];
        let call = async move { client.forward_quantized(calls).all().await };
        let answer = only(self.worker.begin_call(asked, call).wait(py)?)?;
        let output = py.detach(|| self.output_rows(&answer)).map_err(raise)?;
        self.shown.show_answer(part, answer.version).map_err(raise)?;
        Ok((output.into_pyarray(py), triple(answer.version), Ticket(answer.ticket)))
    }

    /// A shard's whole weights, as its owner has them now.
    fn pull<'py>(&self, py: Python<'py>, shard: &str) -> PyResult<(Numbers<'py>, Triple)> {
        let (client, part) = (self.client.clone(), self.part(shard)?);
        let answer = self.worker.run(py, async move { client.pull_whole(part).await })?.map_err(raise)?;
        self.shown.show_answer(part, answer.version).map_err(raise)?;
        Ok((answer.output.into_pyarray(py), triple(answer.version)))
    }

    fn backward<'py>(
        &self,
        py: Python<'py>,
        ticket: &Ticket,
        gradient: PyReadonlyArray2<f32>,
        ago_s: f64,
    ) -> PyResult<Numbers<'py>> {
        let asked = self.worker.asked(ago_s)?;
        self.check_call_size(gradient.len())?;
        let (client, gradient) = (self.client.asked_at(asked), gradient.to_vec()?);
        let calls = vec![py.detach(|| client.gradient(&ticket.0, &gradient)).map_err(raise)?];
        let call = async move { client.backward_quantized(calls).all().await };
        let ack = only(self.worker.begin_call(asked, call).wait(py)?)?;
        let rows = py.detach(|| self.client.input_gradient_rows(&ack.input_gradient, &ticket.0));
        Ok(rows.map_err(raise)?.into_pyarray(py))
    }

    /// Returns when the link has room for another batch, or after 10 s.
    fn wait_for_link(&self, py: Python<'_>) -> PyResult<()> {
        let backpressure = self.backpressure.clone();
        self.worker.run(py, async move { backpressure.wait_for_room().await })
    }

    fn saved(&self, py: Python<'_>, part: &str) -> PyResult<Option<(Triple, Vec<String>)>> {
        let part = self.part(part)?;
        loop {
            let guest = self.guest.clone();
            let saved = self.worker.run(py, async move { guest.archive.saved(part).await })?;
            let saved = saved.map_err(|error| Unavailable::new_err(error.to_string()))?;
            if self.shown.show_save(part, saved.as_ref().map(|saved| saved.version)) {
                return Ok(saved.map(|saved| (triple(saved.version), names(&saved.holders))));
            }
        }
    }

    /// The last saved weights and routing bias, or the initial ones and no version.
    fn weights<'py>(&self, py: Python<'py>, part: &str) -> PyResult<(Numbers<'py>, f32, Option<Triple>)> {
        let (part, spec) = (self.part(part)?, self.client.spec());
        let saved = loop {
            let (archive, bytes_max) = (self.guest.archive.clone(), spec.checkpoint_bytes(part));
            let saved = self.worker.run(py, async move { archive.download(part, bytes_max).await })?;
            let saved = saved.map_err(|error| Unavailable::new_err(error.to_string()))?;
            if self.shown.show_save(part, saved.as_ref().map(|saved| saved.version)) {
                break saved;
            }
        };
        let trainable = match &saved {
            Some(saved) => TrainablePart::restore(spec, part, &saved.bytes).map_err(|why| {
                Invalid::new_err(format!("{why}; check that this package is of the run's version"))
            })?,
            None => TrainablePart::initial(spec, part),
        };
        let skew = spec.skew_biases().get(part.0 as usize).copied().unwrap_or(0.0);
        let bias = (trainable.bias() + skew) * spec.nemotron_h().map_or(1.0, |_| SIGMOID_BIAS_SCALE);
        Ok((trainable.weights().into_pyarray(py), bias, saved.map(|saved| triple(saved.version))))
    }

    /// Refuses what no message could carry, before the time is spent that would make other threads' calls late.
    pub fn check_call_size(&self, numbers: usize) -> PyResult<()> {
        let width = self.client.spec().expert_width;
        let row_bytes = Quantized::bytes_for(1, width, self.bits);
        let (rows, most) = (numbers / width, CALL_BYTES_MAX / row_bytes);
        match rows <= most {
            true => Ok(()),
            false => Err(bad_value(format!(
                "an expert takes at most {most} rows in one call, not {rows}; split the batch"
            ))),
        }
    }

    fn gate_width(&self, layer: usize) -> PyResult<usize> {
        Ok(self.client.spec().gate_width(self.layer(layer)?))
    }

    /// For each of a layer's experts, its name and the gate's scores that add up to its own.
    fn experts_in(&self, layer: usize) -> PyResult<Vec<(String, Vec<usize>)>> {
        let spec = self.client.spec();
        let experts = spec.experts_in(self.layer(layer)?).map(PartId);
        Ok(experts.map(|expert| (spec.part_name(expert), spec.score_columns(expert))).collect())
    }
}

impl Connection {
    /// An expert squares its input, so a true answer to large rows may be too large to travel.
    pub fn output_rows(
        &self,
        Answer { output, ticket, .. }: &Answer<Quantized>,
    ) -> Result<Vec<f32>, CallError> {
        self.client.output_rows(output, ticket).map_err(|error| match output.dequantize(output.width()) {
            Err(why @ DequantizeError::Enormous) => {
                CallError::Invalid(format!("in the expert's output {why}; normalise its input"))
            }
            _ => error,
        })
    }

    pub fn layer(&self, layer: usize) -> PyResult<usize> {
        let layers = self.client.spec().expert_layers();
        (layer < layers)
            .then_some(layer)
            .ok_or(bad_value(format!("layer must be under {layers}, not {layer}")))
    }

    fn part(&self, name: &str) -> PyResult<PartId> {
        let spec = self.client.spec();
        spec.parse_part(name).ok_or_else(|| {
            let (first, last) = (spec.part_name(PartId(0)), spec.part_name(PartId(spec.experts() - 1)));
            bad_value(format!("there is no part {name:?}; this run's experts are {first:?} to {last:?}"))
        })
    }
}
