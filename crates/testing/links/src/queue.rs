use std::time::Duration;

/// A drop-tail queue in front of a wire. It needs to remember only when the wire falls free.
#[derive(Debug, Default)]
pub(crate) struct Queue {
    free_at: Duration,
}

impl Queue {
    /// When a packet that is offered at `now` would be all the way through.
    pub fn finish(&self, now: Duration, wire_bytes: usize, mbps: f64) -> Duration {
        let bits = 8 * wire_bytes;
        self.free_at.max(now) + Duration::from_nanos((bits as f64 * 1e3 / mbps) as u64)
    }

    /// Takes the packet, unless it would wait longer than `depth`.
    pub fn offer(
        &mut self,
        now: Duration,
        wire_bytes: usize,
        mbps: f64,
        depth: Duration,
    ) -> Option<Duration> {
        if self.free_at > now + depth {
            return None;
        }
        self.free_at = self.finish(now, wire_bytes, mbps);
        Some(self.free_at)
    }
}
