//! How many bytes a shard's gradient is compressed to. `journal/richer-pushes.md` has what they buy.

use std::time::Duration;

use hivemesh_ids::PartId;
use hivemesh_ids::stand_in::scaled;
use hivemesh_model::ModelSpec;

use super::TrunkExchange;

/// A step pushes one byte of the trunk's gradient for this many numbers of the residual stream that go to experts. They are
/// counted before the projection down, since narrower experts leave the trunk's gradient as large.
const NUMBERS_PER_PUSHED_BYTE: usize = 4;
/// Enough for all of `tiny`'s trunk at 4 bits.
const PUSHED_BYTES_MIN: usize = 96_000;
/// What one push from every host may bring a shard's owner. A large shard's owner says what it can take, once it has had a push.
const SWARMS_BYTES_MAX: usize = 4_000_000;
/// Where the link binds, a byte of pushes teaches as much as a byte of rows at about this share of it
/// (`journal/sharing-the-bytes.md`).
const UPLINK_SHARE_MAX: f64 = 0.2;
/// Until a stage has been pushed twice.
const INTERVAL_GUESS: Duration = Duration::from_secs(5);

/// What one step knows of the size of a stage's pushes.
#[derive(Clone, Copy)]
pub(super) struct PushSize {
    /// The step's own.
    pub tokens: usize,
    /// Those that a large shard's push sums over, unless the step's gradient is held.
    pub summed: Option<usize>,
    /// The usual time between two of those.
    pub interval: Option<Duration>,
}

impl TrunkExchange {
    /// The push's tokens and bytes. A small shard's gradient is never held, since it steps too often to wait.
    pub(super) fn push_size(&self, part: PartId, size: PushSize) -> Option<(usize, usize)> {
        let (shard, uplink) = (&self.shards[&part], self.client.net().uplink_bytes_per_s() as f64);
        let tokens = if shard.is_low_rank { size.summed? } else { size.tokens };
        let interval_s = size.interval.unwrap_or(INTERVAL_GUESS).as_secs_f64();
        let affordable =
            if shard.is_low_rank { (UPLINK_SHARE_MAX * uplink * interval_s) as usize } else { usize::MAX };
        let welcome = match self.client.push_rate(part).filter(|_| shard.is_low_rank) {
            Some(rate) => (f64::from(rate) * shard.share * interval_s) as usize,
            None => scaled(SWARMS_BYTES_MAX) / self.client.hosts().max(1),
        };
        Some((tokens, push_bytes(self.client.spec(), shard.share, tokens, welcome, affordable)))
    }
}

/// `welcome` is what the owner can take of this shard, and `affordable` is for the whole trunk.
fn push_bytes(spec: &ModelSpec, share: f64, tokens: usize, welcome: usize, affordable: usize) -> usize {
    let share_of = |bytes: usize| (bytes as f64 * share) as usize;
    share_of(affordable.min(tokens * spec.visits_per_token() * spec.width / NUMBERS_PER_PUSHED_BYTE))
        .min(welcome)
        .max(share_of(scaled(PUSHED_BYTES_MIN)))
}

#[test]
fn frequent_tokens_get_the_largest_pushes_until_their_owner_would_drown() {
    let spec = ModelSpec::loom();
    let shares = spec.shard_shares();
    assert!((shares.iter().sum::<f64>() - 1.0).abs() < 1e-9);
    // The head's first and last shards, which the bias's 16 follow, and the embedding's first.
    let head = shares.len() - 16 - 256;
    let kilobytes = |hosts: usize| {
        let welcome = SWARMS_BYTES_MAX / hosts;
        [head, head + 255, 0].map(|shard| push_bytes(&spec, shares[shard], 512, welcome, usize::MAX) / 1000)
    };
    assert_eq!([20, 200, 4000].map(kilobytes), [[31, 2, 10], [20, 2, 10], [1, 1, 1]]);
}

#[test]
fn a_sequence_of_loom_pushes_as_much_in_either_architecture() {
    let bytes = [ModelSpec::loom(), ModelSpec::loom_nemotron_h()]
        .map(|spec| push_bytes(&spec, 0.25, 1024, usize::MAX, usize::MAX));
    assert_eq!(bytes, [1 << 21; 2]);
    assert_eq!(push_bytes(&ModelSpec::loom(), 0.5, 1024, usize::MAX, 1_000_000), 500_000, "on a narrow link");
}
