//! Getting a saved checkpoint from its holders.
//!
//! A downlink is shared among all who send to it. Too many fetches at once, and each is so slow that it is
//! hedged, which slows the others until none ends. So both fetches and hedges are rationed by their bytes.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hivemesh_ids::{PartId, PeerId};
use hivemesh_net::CallError;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::checkpoint::{Checkpoint, hashing};
use crate::directory::Directory;
use crate::ledger::Copies;
use crate::limits::{
    FETCH_BYTES_AT_ONCE, FETCHES_CHECKED_EVERY, HEDGE_AFTER, HEDGE_BYTES_AT_ONCE, RESTORES_AT_ONCE,
    SLOW_CALL_TIME, TRANSFER_BYTES_PER_S_MIN,
};
use crate::wire::Fetch;

/// How long a transfer of this size is waited for.
pub fn transfer_time(bytes: usize) -> Duration {
    SLOW_CALL_TIME + Duration::from_secs_f64(bytes as f64 / TRANSFER_BYTES_PER_S_MIN)
}

/// Why no holder gave the checkpoint. The greater says more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Miss {
    Away,
    /// Some holder was in touch, and its copy didn't arrive in time.
    TooSlow,
}

pub struct Retriever {
    directory: Directory,
    fetch_bytes: Semaphore,
    hedge_bytes: Semaphore,
}

/// Room on the downlink for one checkpoint. Take it before asking who holds what, as the wait may be long.
pub struct Turn<'a> {
    retriever: &'a Retriever,
    bytes_max: usize,
    _room: Option<SemaphorePermit<'a>>,
}

impl Retriever {
    pub fn new(directory: Directory) -> Self {
        Self {
            directory,
            fetch_bytes: Semaphore::new(FETCH_BYTES_AT_ONCE),
            hedge_bytes: Semaphore::new(if std::env::var("HEDGES").is_ok() { 1 << 30 } else { HEDGE_BYTES_AT_ONCE }),
        }
    }

    pub fn at_once(&self, bytes_max: usize) -> Turn<'_> {
        Turn { retriever: self, bytes_max, _room: None }
    }

    pub async fn turn(&self, bytes_max: usize) -> Turn<'_> {
        let _room = self.fetch_bytes.acquire_many(bytes_max.min(FETCH_BYTES_AT_ONCE) as u32).await.ok();
        Turn { retriever: self, bytes_max, _room }
    }
}

impl Turn<'_> {
    /// Tries each holder once. It turns to the next when those asked have failed or fallen silent,
    /// and also when they are slow, if there is room for a hedge.
    pub async fn retrieve(&self, part: PartId, copies: &Copies) -> Result<Checkpoint, Miss> {
        let Retriever { directory, hedge_bytes, .. } = self.retriever;
        let (net, world) = (&directory.net, directory.world());
        let mut holders = copies.holders.clone();
        holders.sort_by_key(|&holder| (holder != net.id(), net.is_silent(holder)));
        let patience =
            HEDGE_AFTER + Duration::from_secs_f64(self.bytes_max as f64 / TRANSFER_BYTES_PER_S_MIN / 4.0);

        let (mut unasked, mut asked, mut last_asked) = (holders.into_iter().peekable(), Vec::new(), world.now());
        let (mut fetches, mut hedges, mut miss) = (FuturesUnordered::new(), Vec::new(), Miss::Away);
        while unasked.peek().is_some() || !asked.is_empty() {
            let mut may_hedge = || {
                let room = hedge_bytes.try_acquire_many(self.bytes_max.min(HEDGE_BYTES_AT_ONCE) as u32);
                room.map(|room| hedges.push(room)).is_ok()
            };
            let is_stuck = asked.iter().all(|&holder| net.is_silent(holder));
            let is_slow = world.since(last_asked) >= patience;
            if let Some(holder) = unasked.next_if(|_| is_stuck || is_slow && may_hedge()) {
                fetches.push(async move { (holder, self.fetch(holder, part, copies).await) });
                asked.push(holder);
                last_asked = world.now();
            }
            match world.within(FETCHES_CHECKED_EVERY, fetches.next()).await.flatten() {
                Some((_, Ok(checkpoint))) => return Ok(checkpoint),
                Some((holder, Err(why))) => {
                    asked.retain(|&other| other != holder);
                    hedges.pop();
                    miss = miss.max(why);
                }
                None => {}
            }
        }
        Err(miss)
    }

    async fn fetch(&self, holder: PeerId, part: PartId, copies: &Copies) -> Result<Checkpoint, Miss> {
        let (directory, label) = (&self.retriever.directory, copies.label);
        // It may share the link with as many of its like as there is room for.
        let sharing_bytes = (self.bytes_max * RESTORES_AT_ONCE).min(FETCH_BYTES_AT_ONCE).max(self.bytes_max);
        let request = Fetch { part, digest: label.digest };
        match directory.call_expecting(holder, &request, self.bytes_max, transfer_time(sharing_bytes)).await {
            Ok(Some(bytes)) => {
                let checkpoint = Checkpoint { part, label, bytes };
                let length = checkpoint.bytes.len();
                let intact = hashing(directory.world(), length, || checkpoint.is_intact().then_some(checkpoint));
                intact.await.ok_or(Miss::Away)
            }
            Err(CallError::Timeout | CallError::Busy) if !directory.net.is_silent(holder) => Err(Miss::TooSlow),
            _ => Err(Miss::Away),
        }
    }
}
