//! What the link has carried and refused. The counts gather here, and go to the meter once a second.

use std::collections::BTreeMap;

use hivemesh_world::Meter;

use crate::limits::HEADER_BYTES;

#[derive(Default)]
pub struct Tally(BTreeMap<(&'static str, &'static str), u64>);

impl Tally {
    pub fn count(&mut self, name: &'static str, label: &'static str, amount: usize) {
        *self.0.entry((name, label)).or_default() += amount as u64;
    }

    /// Counts a packet that is sent to make up for loss, or that carries no message.
    pub fn overhead(&mut self, kind: &'static str, bytes: usize) {
        self.count("overhead_bytes", kind, bytes + HEADER_BYTES);
    }

    /// Counts a message that this node would not send or take.
    pub fn refusal(&mut self, reason: &'static str) {
        self.count("refusals", reason, 1);
    }

    pub fn report(&mut self, meter: &Meter) {
        std::mem::take(&mut self.0)
            .into_iter()
            .for_each(|((name, label), amount)| meter.count(name, label, amount));
    }
}
