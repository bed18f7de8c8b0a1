//! Getting a saved checkpoint from its holders.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hivemesh_ids::{PartId, PeerId};

use crate::checkpoint::{Checkpoint, hashing};
use crate::directory::Directory;
use crate::ledger::Copies;
use crate::limits::{HEDGE_AFTER, SLOW_CALL_TIME, TRANSFER_BYTES_PER_S_MIN};
use crate::wire::Fetch;

/// How long a transfer of this size is waited for.
pub fn transfer_time(bytes: usize) -> Duration {
    SLOW_CALL_TIME + Duration::from_secs_f64(bytes as f64 / TRANSFER_BYTES_PER_S_MIN)
}

/// Tries each holder once, and doesn't wait out a slow one before it tries the next.
pub async fn retrieve(
    directory: &Directory,
    part: PartId,
    copies: &Copies,
    expected_bytes: usize,
) -> Option<Checkpoint> {
    let (net, world, label) = (&directory.net, directory.world(), copies.label);
    let fetch = async |holder: PeerId| {
        let request = Fetch { part, digest: label.digest };
        let bytes = directory
            .call_expecting(holder, &request, expected_bytes, transfer_time(expected_bytes))
            .await
            .ok()??;
        let checkpoint = Checkpoint { part, label, bytes };
        hashing(world, checkpoint.bytes.len(), move || checkpoint.is_intact().then_some(checkpoint)).await
    };
    let mut holders = copies.holders.clone();
    holders.sort_by_key(|&holder| (holder != net.id(), net.is_silent(holder)));
    let patience =
        HEDGE_AFTER + Duration::from_secs_f64(expected_bytes as f64 / TRANSFER_BYTES_PER_S_MIN / 4.0);

    let mut fetches = FuturesUnordered::new();
    for holder in holders {
        fetches.push(fetch(holder));
        if let Some(Some(Some(checkpoint))) = world.within(patience, fetches.next()).await {
            return Some(checkpoint);
        }
    }
    while let Some(fetched) = fetches.next().await {
        if fetched.is_some() {
            return fetched;
        }
    }
    None
}
