//! Whether a sign of congestion came from one peer or from several.

use std::time::{Duration, Instant};

use crate::handles::ConnectionNumber;

/// It covers the second by which an estimate is judged, which ended up to two seconds ago.
pub(super) const LATELY: Duration = Duration::from_secs(3);

/// Remembers whether an event has lately happened on more than one connection.
#[derive(Default)]
pub struct AffectedConnections {
    last: Option<(ConnectionNumber, Instant)>,
    /// When it last happened on any other.
    other: Option<Instant>,
}

impl AffectedConnections {
    pub fn note(&mut self, now: Instant, connection: ConnectionNumber) {
        if let Some((_, then)) = self.last.replace((connection, now)).filter(|&(last, _)| last != connection)
        {
            self.other = Some(then);
        }
    }

    /// Whether our own link may be the cause. If only one of several that are `in_use` is affected, it is that peer's.
    pub fn could_be_ours(&self, in_use: &Self, now: Instant) -> bool {
        self.were_several(now) || !in_use.were_several(now)
    }

    pub fn were_several(&self, now: Instant) -> bool {
        self.other.is_some_and(|then| now < then + LATELY)
    }
}
