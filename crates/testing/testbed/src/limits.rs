//! The testbed's fixed numbers. The delays are guesses at a home PC; they matter for the orderings that they allow.

use std::ops::Range;
use std::time::Duration;

/// Far more than a thousand nodes starting at once need, and reached within seconds by a task that spins.
pub const POLLS_AT_ONE_INSTANT_MAX: u64 = 20_000_000;

/// A test that waits this long waits for ever, and should fail rather than hang. The longest run is a day.
pub const RUN_MAX: Duration = Duration::from_secs(25 * 3600);

/// What a task's turn costs apart from its packets and arithmetic, and what those cost. They are roughly what
/// a profile of the lab's nodes shows.
pub const TURN: Duration = Duration::from_micros(8);
pub const PACKET: Duration = Duration::from_micros(15);
pub const FLOPS_PER_S: f64 = 8e9;

/// How long a `World::compute` job takes to come back, apart from what it waits for the processor.
pub const COMPUTE: Range<Duration> = Duration::from_micros(200)..Duration::from_millis(3);

/// What a read or a write to the page cache takes.
pub const DISK_CACHED: Range<Duration> = Duration::from_micros(20)..Duration::from_micros(400);

/// An fsync on a cheap SSD.
pub const FSYNC: Duration = Duration::from_millis(5);

/// The real socket's 4 MiB of buffer, in full packets. A paused process loses what comes after.
pub const INBOX_PACKETS_MAX: usize = 2800;

/// What every correct calendar shows as a run begins, after 1970.
pub const CALENDAR_START: Duration = Duration::from_secs(1_800_000_000);

/// Where `Socket::send_aside` seems to come from: a port that no machine or router uses.
pub const ASIDE_PORT: u16 = 4001;
