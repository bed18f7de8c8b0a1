//! What calls take and return.

use hivemesh_ids::{CallId, Fingerprint, PartId, PeerId, Version};
use hivemesh_protocol::calls::{Payload, Skipped};

/// The right to one backward call. Using a copy of it is a resend, which is never applied twice.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ticket {
    pub part: PartId,
    pub id: CallId,
    pub version: Version,
    pub host: PeerId,
    pub number: u64,
    /// How many numbers the gradient must have.
    pub len: usize,
    /// The experts of a visit to several, from `part` up. Their calls' numbers follow on from `id`.
    pub visited: Vec<Visited>,
}

/// One of the parts that a ticket is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Visited {
    pub part: PartId,
    pub version: Version,
    pub rows: usize,
}

impl Ticket {
    /// Its call to each of its parts, whose rows have this `width`.
    pub fn calls(&self, width: usize) -> impl Iterator<Item = (CallId, Visited)> {
        let alone = Visited { part: self.part, version: self.version, rows: self.len / width };
        let ids = (self.id.number..).map(|number| CallId { number, ..self.id });
        ids.zip(self.visited.is_empty().then_some(alone).into_iter().chain(self.visited.iter().copied()))
    }

    /// The parts that have taken its gradient, if their host accepted it.
    pub(crate) fn taught(&self, width: usize, skipped: Skipped) -> impl Iterator<Item = Visited> {
        let calls = self.calls(width).enumerate();
        calls.filter(move |&(place, _)| !skipped.has(place)).map(|(_, (_, visited))| visited)
    }

    pub fn rows_taught(&self, width: usize, skipped: Skipped) -> usize {
        self.taught(width, skipped).map(|visited| visited.rows).sum()
    }

    /// The rows of all of its calls.
    pub fn expert_rows(&self, width: usize) -> usize {
        self.calls(width).map(|(_, visited)| visited.rows).sum()
    }
}

/// What a forward call returns: a visit's sums, or a shard's weights.
#[derive(Clone, Debug)]
pub struct Answer<Rows = Vec<f32>> {
    pub output: Rows,
    pub version: Version,
    pub weights: Fingerprint,
    pub ticket: Ticket,
}

/// What a backward call returns. The gradient goes into the owner's next step.
#[derive(Clone, Debug)]
pub struct GradientAck<Rows = Vec<f32>> {
    pub input_gradient: Rows,
    /// How many versions the part had moved since the forward call.
    pub staleness: u8,
}

/// A backward call, as it is sent.
#[derive(Clone, Debug)]
pub struct Gradient {
    pub ticket: Ticket,
    pub payload: Payload,
}
