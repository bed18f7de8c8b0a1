//! The numbers that several of the lab's modules share.

use std::time::Duration;

/// A packet counts as late after this long: the shortest round trip of the home scenarios, and 3% of a call's
/// deadline.
pub const LATE: Duration = Duration::from_millis(100);
/// More late or overrun packets than this void a run, since they could then decide a p99.
pub const LATE_SHARE_MAX: f64 = 0.01;

/// A hollow node really uses about 0.5 at full speed. The rest is to spare, so that its packets are on time.
pub const HOLLOW_NODE_CORES: f64 = 0.8;

/// The time between a process's heartbeats while the swarm forms.
pub const FORMING_HEARTBEAT: Duration = Duration::from_secs(1);

/// Gathered models that wait to be scored. Beyond that, samples come late and are dated so.
pub const SCORES_WAITING_MAX: usize = 32;

/// How long the lab waits for a process to acknowledge a pause. A thread that does nothing else sends that.
pub const PAUSE_NOTICE_MAX: Duration = Duration::from_secs(1);
/// Time for a probe's last calls to return: a little more than a call's deadline.
pub const LAST_CALLS: Duration = Duration::from_millis(3500);

/// A machine that has been silent this long is lost.
pub const SILENCE_MAX: Duration = Duration::from_secs(15);
/// A slice may start this long after `--start-at`, and catches up with the launch.
pub const SLICE_LATE_MAX_S: f64 = 10.0;

const _: () = assert!(LAST_CALLS.as_secs_f64() > hivemesh_history::contract::CALL_DEADLINE_S);
