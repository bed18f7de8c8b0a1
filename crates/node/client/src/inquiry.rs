//! Asking a part's council before saying that the part has no host, since all of a key's servers may lie together.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::BoxFuture;
use hivemesh_dht::Key;
use hivemesh_ids::{PartId, PeerId};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::{CallError, Client, directory};

/// For finding the leader and dialling it and the owner, on round trips of 1 s.
const INQUIRY_TIME: Duration = Duration::from_secs(8);
/// Many parts lack a host only after a fault, and their councils are busy then.
const INQUIRIES_MAX: usize = 8;
/// The pause after an inquiry that a failed call began, since calls may be repeated at any rate.
const PAUSE_AFTER_CALL: Duration = Duration::from_secs(1);

pub(crate) struct Councils {
    council_of: Box<dyn Fn(PartId) -> u16 + Send + Sync>,
    owner_of: Box<dyn Fn(PartId) -> BoxFuture<'static, Option<PeerId>> + Send + Sync>,
    turns: Semaphore,
    /// Failed calls have one turn of their own, so that they never keep a lookup waiting.
    calls_turn: Arc<Semaphore>,
    /// The councils that did not answer their last inquiry.
    silent: Mutex<BTreeSet<u16>>,
}

impl Client {
    /// Tells the client how to ask a part's council for its owner.
    pub fn set_councils<F>(
        &self,
        council_of: impl Fn(PartId) -> u16 + Send + Sync + 'static,
        owner_of: impl Fn(PartId) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Option<PeerId>> + Send + 'static,
    {
        self.shared.councils.get_or_init(|| Councils {
            council_of: Box::new(council_of),
            owner_of: Box::new(move |part| owner_of(part).boxed()),
            turns: Semaphore::new(INQUIRIES_MAX),
            calls_turn: Arc::new(Semaphore::new(1)),
            silent: Mutex::default(),
        });
    }

    /// Fetches the owner's record from the owner itself, if need be after the deadline. That is a timeout, unless the
    /// council is known to be silent: one that has stopped must not stop lookups too.
    pub(crate) async fn inquire(&self, part: PartId, key: Key, deadline: Instant) -> Result<(), CallError> {
        let Some(councils) = self.shared.councils.get() else { return Ok(()) };
        let (client, (done, ended)) = (self.clone(), oneshot::channel());
        self.world().spawn(async move {
            let Some(councils) = client.shared.councils.get() else { return };
            if let Some(_turn) = client.world().before(deadline, councils.turns.acquire()).await {
                client.ask_owner(councils, part, key).await;
                _ = done.send(());
            }
        });
        let has_ended = self.world().before(deadline, ended).await == Some(Ok(()));
        let is_silent = councils.silent.lock().contains(&(councils.council_of)(part));
        (has_ended || is_silent).then_some(()).ok_or(CallError::Timeout)
    }

    /// The same for a call that has found no host, and doesn't wait. A later call finds the record.
    pub(crate) fn inquire_for_later_calls(&self, part: PartId) {
        let turn = self.shared.councils.get().and_then(|one| one.calls_turn.clone().try_acquire_owned().ok());
        let (Some(turn), Some((key, _))) = (turn, directory::leaf(self.spec(), part)) else { return };
        let (client, world) = (self.clone(), self.world().clone());
        self.world().spawn(async move {
            if let Some(councils) = client.shared.councils.get() {
                client.ask_owner(councils, part, key).await;
            }
            drop(client);
            world.sleep(PAUSE_AFTER_CALL).await;
            drop(turn);
        });
    }

    async fn ask_owner(&self, councils: &Councils, part: PartId, key: Key) {
        let (council, deadline) = ((councils.council_of)(part), self.world().now() + INQUIRY_TIME);
        let answer = self.world().before(deadline, (councils.owner_of)(part)).await;
        match answer {
            Some(_) => councils.silent.lock().remove(&council),
            None => councils.silent.lock().insert(council),
        };
        if let Some(owner) = answer.flatten().filter(|&one| !self.net().is_silent(one)) {
            self.world().before(deadline, self.shared.dht.ask_writer(key, owner, deadline)).await;
        }
    }
}
