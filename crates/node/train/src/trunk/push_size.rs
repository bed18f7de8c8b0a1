//! How many bytes a shard's gradient is compressed to. `journal/richer-pushes.md` has what they buy.

use hivemesh_ids::PartId;
use hivemesh_ids::stand_in::scaled;
use hivemesh_model::ModelSpec;

use super::TrunkExchange;

/// A step pushes one byte of the trunk's gradient for this many numbers of the residual stream that go to experts. They are
/// counted before the projection down, since narrower experts leave the trunk's gradient as large.
const NUMBERS_PER_PUSHED_BYTE: usize = 8;
/// Enough for all of `tiny`'s trunk at 4 bits.
const PUSHED_BYTES_MIN: usize = 96_000;
/// What one push from every member may bring a shard's owner. Where thousands add up, each need send little.
const SWARMS_BYTES_MAX: usize = 4_000_000;

impl TrunkExchange {
    pub(super) fn push_bytes(&self, part: PartId, tokens: usize) -> usize {
        push_bytes(self.client.spec(), self.shards[&part].share, tokens, self.client.hosts())
    }
}

fn push_bytes(spec: &ModelSpec, share: f64, tokens: usize, hosts: usize) -> usize {
    let share_of = |bytes: usize| (bytes as f64 * share) as usize;
    share_of(tokens * spec.visits_per_token() * spec.width / NUMBERS_PER_PUSHED_BYTE)
        .min(scaled(SWARMS_BYTES_MAX) / hosts.max(1))
        .max(share_of(scaled(PUSHED_BYTES_MIN)))
}

#[test]
fn frequent_tokens_get_the_largest_pushes_until_their_owner_would_drown() {
    let spec = ModelSpec::loom();
    let shares = spec.shard_shares();
    assert!((shares.iter().sum::<f64>() - 1.0).abs() < 1e-9);
    // The head's first and last shards, which the bias's 16 follow, and the embedding's first.
    let head = shares.len() - 16 - 256;
    let kilobytes =
        |hosts| [head, head + 255, 0].map(|shard| push_bytes(&spec, shares[shard], 1024, hosts) / 1000);
    assert_eq!([20, 200, 4000].map(kilobytes), [[31, 2, 10], [20, 2, 10], [1, 1, 1]]);
}

#[test]
fn a_sequence_of_loom_pushes_as_much_in_either_architecture() {
    let bytes = [ModelSpec::loom(), ModelSpec::loom_nemotron_h()].map(|spec| push_bytes(&spec, 0.5, 1024, 1));
    assert_eq!(bytes, [1 << 21; 2]);
}
