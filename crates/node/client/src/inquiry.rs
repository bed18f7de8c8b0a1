//! Asking a part's council before saying that the part has no host, since all of a key's servers may lie together.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use hivemesh_dht::Key;
use hivemesh_ids::{PartId, PeerId};
use tokio::sync::Semaphore;

use crate::{CallError, Client};

/// For finding the leader and dialling it and the owner, on round trips of 1 s.
const INQUIRY_TIME: Duration = Duration::from_secs(8);
/// Many parts lack a host only after a fault, and their councils are busy then.
const INQUIRIES_MAX: usize = 8;

pub(crate) struct Councils {
    owner_of: Box<dyn Fn(PartId) -> BoxFuture<'static, Option<PeerId>> + Send + Sync>,
    turns: Semaphore,
    has_inquired: AtomicBool,
}

impl Client {
    /// Tells [`Self::lookup`] how to ask a part's council for its owner.
    pub fn set_councils<F>(&self, owner_of: impl Fn(PartId) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Option<PeerId>> + Send + 'static,
    {
        self.shared.councils.get_or_init(|| Councils {
            owner_of: Box::new(move |part| owner_of(part).boxed()),
            turns: Semaphore::new(INQUIRIES_MAX),
            has_inquired: AtomicBool::new(false),
        });
    }

    /// Fetches the owner's record from the owner itself, if need be after the deadline. Only a client's first inquiry
    /// is worth a timeout, so that a council which has stopped doesn't stop lookups too.
    pub(crate) async fn inquire(&self, part: PartId, key: Key, deadline: Instant) -> Result<(), CallError> {
        let Some(councils) = self.shared.councils.get() else { return Ok(()) };
        let (client, (done, ended)) = (self.clone(), oneshot::channel());
        self.world().spawn(async move { _ = done.send(client.ask_owner(part, key).await) });
        let has_ended = self.world().before(deadline, ended).await.is_some();
        (has_ended || councils.has_inquired.load(Ordering::Relaxed)).then_some(()).ok_or(CallError::Timeout)
    }

    async fn ask_owner(&self, part: PartId, key: Key) -> Option<()> {
        let councils = self.shared.councils.get()?;
        let _turn = councils.turns.try_acquire().ok()?;
        let deadline = self.world().now() + INQUIRY_TIME;
        let ask = async {
            if let Some(owner) = (councils.owner_of)(part).await.filter(|&one| !self.net().is_silent(one)) {
                self.shared.dht.ask_writer(key, owner, deadline).await;
            }
        };
        let outcome = self.world().before(deadline, ask).await;
        councils.has_inquired.store(true, Ordering::Relaxed);
        outcome
    }
}
