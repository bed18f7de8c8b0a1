use std::time::Duration;

/// Nodes, probes and join probes together. Each has a port below 16,384 in a run on several machines.
pub(crate) const HOSTS_MAX: usize = 8_000;

/// A stale disk is a copy this much older than the crash.
pub(crate) const STALE_AGE: Duration = Duration::from_secs(60);

/// The fifth promise: from a process's start to an owner's answer.
pub(crate) const JOIN_LIMIT: Duration = Duration::from_secs(10);

/// "A few", as in an invite.
pub(crate) const INVITE_ADDRESSES: usize = 4;

/// The founder's head start, in which it opens its socket and founds the run.
pub(crate) const FOUNDER_LEAD: Duration = Duration::from_secs(1);

/// Between two launches: 1,000 nodes take 20 s, and one machine's cores keep up with their handshakes.
pub(crate) const LAUNCH_GAP: Duration = Duration::from_millis(20);

/// At launch a node is invited only by nodes that have had this long to join, a few cold round trips.
pub(crate) const LAUNCH_SENIORITY: Duration = Duration::from_secs(4);

/// Time to join, and to connect to 1,000 hosts.
pub(crate) const ROLL_CALLER_LEAD: Duration = Duration::from_secs(20);
