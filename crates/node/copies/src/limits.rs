//! The numbers that this crate shares with its users, and where each came from.

use std::time::Duration;

/// A save counts once this many have synced it, which is the first promise.
pub const COPIES_MIN: usize = 3;
/// A bundle's parts are listed in its file's name, which must stay short.
pub const BUNDLE_PARTS_MAX: usize = 16;
pub const BUNDLE_BYTES_MAX: usize = 1 << 20;
/// A file that has lain this long is read again, to find corruption while other copies are good.
pub const SCRUB_AFTER: Duration = Duration::from_secs(30);
pub const SCRUB_BYTES_PER_S: f64 = 200_000.0;
/// An honest owner needs three: the saved copy, an attempt that failed, and the next.
pub const COPIES_PER_SENDER_AND_PART_MAX: usize = 4;
