//! The constants that several modules share, and the relations between them. Any other is beside its use.

use std::time::Duration;

/// A chunk is made of passages from all over its volume, so that one chunk is already a fair sample. A passage is
/// the longest context that a model may have, and eight of `loom`'s.
pub const PASSAGE_TOKENS: usize = 8 << 10;

/// Training starts with the first chunk, and this one takes 0.2 s at 10 Mbps.
pub const CHUNK_BYTES_MIN: usize = 256 << 10;
/// A piece is a chunk, an index or the manifest. It fits one reply, and takes under a second at 10 Mbps.
pub const PIECE_BYTES_MAX: usize = 1 << 20;
/// Passages are dealt among the chunks of one volume, which `init` holds in memory. At 37 bytes of the
/// manifest each, one piece lists over 3 TB of them.
pub const VOLUME_BYTES: usize = 128 << 20;
/// The replicated pieces that a manifest of one piece can name: about 32 GB.
pub const PIECES_MAX: usize = 32_000;

/// In a swarm of thousands, three copies of some piece would all be lost every few days. The organiser's copy
/// does not count.
pub const COPIES_WANTED: usize = 4;
/// A volunteer has handed a piece over once this many other members have it, as with a save.
pub const COPIES_TO_LEAVE: usize = 3;
/// The peers whose bitfields a node remembers. It is a guess; larger samples only save some copying.
pub const SAMPLE_PEERS_MAX: usize = 24;
pub const SURVEY_ASKS_AT_ONCE: usize = 4;
/// A bitfield this old counts for nothing: its peer may be dead.
pub const BITFIELD_LIFETIME: Duration = Duration::from_secs(90);
/// The time between surveys while every piece has enough copies.
pub const SURVEY_EVERY: Duration = Duration::from_secs(10);
/// The same while some piece has too few.
pub const SURVEY_EVERY_URGENT: Duration = Duration::from_secs(2);

/// Fresh tokens brought into memory for each one drawn, so that few are drawn twice.
pub const FRESH_PER_DRAWN: u64 = 4;

/// A disk that is full seldom has room a moment later, and each try costs a download.
pub const WRITE_RETRY: Duration = Duration::from_secs(60);
/// For a bitfield or an offer.
pub const ASK_TIMEOUT: Duration = Duration::from_secs(4);
pub const RETRY_EVERY: Duration = Duration::from_secs(1);

const _: () = assert!(PIECES_MAX * 32 + 64 <= PIECE_BYTES_MAX);
const _: () = assert!(CHUNK_BYTES_MIN.is_multiple_of(PASSAGE_TOKENS * 4));
const _: () = assert!(
    (SAMPLE_PEERS_MAX / SURVEY_ASKS_AT_ONCE) as u64 * SURVEY_EVERY.as_secs() < BITFIELD_LIFETIME.as_secs()
);
