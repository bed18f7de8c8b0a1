//! Counts what mirrors cost the volunteer. The node's own meter doesn't see it.

use std::sync::atomic::{AtomicU64, Ordering};

use ureq::Error;
use ureq::unversioned::transport::{Buffers, ConnectionDetails, Connector, NextTimeout, Transport};

/// What a connection costs beyond what is read from it: a guess, for its TLS handshake and what is left unread.
const CONNECTION_BYTES: u64 = 16 << 10;

static FETCHED_BYTES: AtomicU64 = AtomicU64::new(0);

/// The bytes fetched since the last call, which count against the monthly limit.
pub fn take_fetched_bytes() -> u64 {
    FETCHED_BYTES.swap(0, Ordering::Relaxed)
}

/// Counts all that a server sends, since errors, redirects and files that are too long cost the volunteer as much.
#[derive(Debug)]
pub struct Metering;

#[derive(Debug)]
pub struct Metered(Box<dyn Transport>);

impl Connector<Box<dyn Transport>> for Metering {
    type Out = Metered;

    fn connect(
        &self,
        _: &ConnectionDetails,
        inner: Option<Box<dyn Transport>>,
    ) -> Result<Option<Metered>, Error> {
        FETCHED_BYTES.fetch_add(CONNECTION_BYTES, Ordering::Relaxed);
        Ok(inner.map(Metered))
    }
}

impl Transport for Metered {
    fn buffers(&mut self) -> &mut dyn Buffers {
        self.0.buffers()
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), Error> {
        self.0.transmit_output(amount, timeout)
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, Error> {
        let before = self.0.buffers().input().len();
        let outcome = self.0.await_input(timeout);
        let arrived = self.0.buffers().input().len().saturating_sub(before);
        FETCHED_BYTES.fetch_add(arrived as u64, Ordering::Relaxed);
        super::pace::wait_after(arrived);
        outcome
    }

    fn is_open(&mut self) -> bool {
        self.0.is_open()
    }

    fn is_tls(&self) -> bool {
        self.0.is_tls()
    }
}
