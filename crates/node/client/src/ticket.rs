//! What calls take and return.

use hivemesh_ids::{CallId, Fingerprint, PartId, PeerId, Version};
use hivemesh_protocol::calls::Payload;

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
}

/// What a forward call returns: an expert's output rows, or a shard's weights.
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
