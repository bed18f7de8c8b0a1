//! The Python layer's intervals, and where each came from.

use std::time::Duration;

/// How often a waiting call looks for Ctrl-C: too short for a person to notice.
pub const SIGNAL_POLL: Duration = Duration::from_millis(50);

/// A batch waits until the link's queue is this short. Threads that all send at once would otherwise
/// spend their calls' deadline in it. Long enough that the link never runs dry.
pub const BACKLOG_MAX: Duration = Duration::from_millis(150);
/// After waiting this long a batch goes anyway, and fails or succeeds by its own deadline.
pub const BACKLOG_WAIT_MAX: Duration = Duration::from_secs(10);

/// Lets the packets that say goodbye leave before the socket closes.
pub const FAREWELL: Duration = Duration::from_millis(20);
