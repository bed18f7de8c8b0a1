//! Getting a saved checkpoint from its holders.
//!
//! A downlink is shared among all who send to it. A slow fetch is hedged, by asking a second holder as well. With too
//! many fetches at once all are slow and all would be hedged, until none ended. So the bytes of hedges are bounded.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hivemesh_ids::stand_in::scaled;
use hivemesh_ids::{PartId, PeerId};
use hivemesh_net::CallError;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::checkpoint::{Checkpoint, Copies, Label, hashing};
use crate::directory::Directory;
use crate::limits::{
    FETCH_BYTES_AT_ONCE, HEDGE_AFTER, RESTORES_AT_ONCE, SLOW_CALL_TIME, TRANSFER_BYTES_PER_S_MIN,
};
use crate::wire::FetchCheckpoint;

/// At most one expert's bytes of second copies are fetched at once, in case the first holder is slow.
const HEDGE_BYTES_AT_ONCE: usize = 3_500_000;
/// The rest of a long reply keeps to the rate that this node grants. To reserve the downlink for that too would hold up its calls.
const RESERVED_BYTES_MAX: usize = 40 << 10;
const FETCHES_CHECKED_EVERY: Duration = Duration::from_millis(500);

/// How long a transfer of this size is waited for.
pub fn transfer_time(bytes: usize) -> Duration {
    SLOW_CALL_TIME + Duration::from_secs_f64(bytes as f64 / scaled(TRANSFER_BYTES_PER_S_MIN))
}

/// Why no holder gave the checkpoint. If holders failed in different ways, the later variant is reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FetchError {
    Away,
    /// Some holder was in touch, and its copy didn't arrive in time.
    TooSlow,
}

pub struct Retriever {
    directory: Directory,
    hedge_bytes: Semaphore,
    /// The holder of each fetch that is under way.
    busy: Mutex<Vec<PeerId>>,
}

/// An entry in that list, until its fetch ends or is dropped.
struct Busy<'a>(&'a Mutex<Vec<PeerId>>, PeerId);

impl<'a> Busy<'a> {
    fn new(list: &'a Mutex<Vec<PeerId>>, holder: PeerId) -> Self {
        list.lock().push(holder);
        Self(list, holder)
    }
}

impl Drop for Busy<'_> {
    fn drop(&mut self) {
        let mut list = self.0.lock();
        list.iter().position(|&holder| holder == self.1).map(|place| list.swap_remove(place));
    }
}

impl Retriever {
    pub fn new(directory: Directory) -> Self {
        Self { directory, hedge_bytes: Semaphore::new(scaled(HEDGE_BYTES_AT_ONCE)), busy: Mutex::default() }
    }

    /// Tries each holder once. It turns to the next when those asked have failed or fallen silent,
    /// and also when they are slow, if there is room for a hedge.
    pub async fn retrieve(
        &self,
        part: PartId,
        copies: &Copies,
        bytes_max: usize,
    ) -> Result<Checkpoint, FetchError> {
        let Self { directory, hedge_bytes, busy } = self;
        let (net, world) = (&directory.net, directory.world());
        let mut holders = copies.holders.clone();
        // A slow holder keeps its fetches for longer, so asking the least busy shares the work by speed.
        let fetches_from = |holder| busy.lock().iter().filter(|&&other| other == holder).count();
        holders.sort_by_key(|&holder| (holder != net.id(), net.is_silent(holder), fetches_from(holder)));
        let patience =
            HEDGE_AFTER + Duration::from_secs_f64(bytes_max as f64 / scaled(TRANSFER_BYTES_PER_S_MIN) / 4.0);

        let (mut unasked, mut asked, mut last_asked) =
            (holders.into_iter().peekable(), Vec::new(), world.now());
        let (mut fetches, mut hedges, mut miss) = (FuturesUnordered::new(), Vec::new(), FetchError::Away);
        while unasked.peek().is_some() || !asked.is_empty() {
            let in_touch = asked.iter().filter(|&&holder| !net.is_silent(holder)).count();
            hedges.truncate(in_touch.saturating_sub(1));
            let mut may_hedge = || {
                let room = hedge_bytes.try_acquire_many(bytes_max.min(scaled(HEDGE_BYTES_AT_ONCE)) as u32);
                room.map(|room| hedges.push(room)).is_ok()
            };
            let is_slow = world.since(last_asked) >= patience;
            if let Some(holder) = unasked.next_if(|_| in_touch == 0 || is_slow && may_hedge()) {
                let busy = Busy::new(busy, holder);
                fetches.push(async move {
                    let _busy = busy;
                    (holder, self.fetch(holder, part, copies.label, bytes_max).await)
                });
                asked.push(holder);
                last_asked = world.now();
            }
            match world.within(FETCHES_CHECKED_EVERY, fetches.next()).await.flatten() {
                Some((_, Ok(checkpoint))) => return Ok(checkpoint),
                Some((holder, Err(why))) => {
                    asked.retain(|&other| other != holder);
                    miss = miss.max(why);
                }
                None => {}
            }
        }
        Err(miss)
    }

    async fn fetch(
        &self,
        holder: PeerId,
        part: PartId,
        label: Label,
        bytes_max: usize,
    ) -> Result<Checkpoint, FetchError> {
        let directory = &self.directory;
        // The timeout allows for other fetches that share the link.
        let sharing_bytes = (bytes_max * RESTORES_AT_ONCE).min(scaled(FETCH_BYTES_AT_ONCE)).max(bytes_max);
        let request = FetchCheckpoint { part, digest: label.digest };
        // A peer is found to be silent only when it is asked something, and it may die halfway through its reply.
        let keep_asking = async {
            loop {
                directory.world().sleep(HEDGE_AFTER).await;
                if directory.net.heard_within(holder, HEDGE_AFTER).is_none() {
                    directory.ask_for_leader(holder, 0, false).await;
                }
            }
        };
        let reserved_bytes = bytes_max.min(scaled(RESERVED_BYTES_MAX));
        let reply = tokio::select! {
            biased;
            reply = directory.call_expecting(holder, &request, reserved_bytes, transfer_time(sharing_bytes)) => reply,
            never = keep_asking => never,
        };
        match reply {
            Ok(Some(bytes)) => {
                let checkpoint = Checkpoint { part, label, bytes };
                let length = checkpoint.bytes.len();
                let intact =
                    hashing(directory.world(), length, || checkpoint.is_intact().then_some(checkpoint));
                intact.await.ok_or(FetchError::Away)
            }
            Err(CallError::Timeout | CallError::Busy) if !directory.net.is_silent(holder) => {
                Err(FetchError::TooSlow)
            }
            _ => Err(FetchError::Away),
        }
    }
}
