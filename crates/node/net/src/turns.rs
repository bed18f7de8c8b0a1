//! A bound on the handlers that take far more memory than their requests did, such as those that read a file.

use std::collections::BTreeMap;
use std::sync::Arc;

use hivemesh_ids::PeerId;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

/// What the handlers of one kind may take together.
const BYTES_MAX: usize = 64 << 20;
const AT_ONCE_MAX: usize = 32;
/// The calls that may wait: as many as one connection can have open, and twice that from everyone. Each holds a little
/// of the net's memory, which nothing can take back.
const MEMBER_CALLS_MAX: usize = 1024;
const CALLS_MAX: usize = 2 * MEMBER_CALLS_MAX;
/// What each member may have waiting even when others have taken the total.
const MEMBER_CALLS_ASSURED: usize = 2;

/// Members take turns, so one that asks a thousand times delays another by a turn or two.
pub struct Turns {
    running: Semaphore,
    member_turns: usize,
    queues: Mutex<Queues>,
}

#[derive(Default)]
struct Queues {
    /// Each member's calls, running or waiting, and its own queue in front of the common one.
    by_member: BTreeMap<PeerId, (usize, Arc<Semaphore>)>,
    calls: usize,
}

/// A call's place, until it ends or is dropped.
struct Place<'a>(&'a Turns, PeerId);

impl Turns {
    /// For handlers that each take up to `bytes`.
    pub fn of_bytes(bytes: usize) -> Self {
        let at_once = (BYTES_MAX / bytes.max(1)).clamp(2, AT_ONCE_MAX);
        Self { running: Semaphore::new(at_once), member_turns: at_once / 2, queues: Mutex::default() }
    }

    /// Does the `work` in its turn. `None` if too many calls are waiting. `member` is [`crate::Net::member_behind`]
    /// the caller. The work must not wait for any peer, or that peer could keep the turn.
    pub async fn take<T>(&self, member: PeerId, work: impl Future<Output = T>) -> Option<T> {
        let (_place, own_queue) = self.enter(member)?;
        let _own_turn = own_queue.acquire().await.ok()?;
        let _turn = self.running.acquire().await.ok()?;
        Some(work.await)
    }

    fn enter(&self, member: PeerId) -> Option<(Place<'_>, Arc<Semaphore>)> {
        let Queues { by_member, calls } = &mut *self.queues.lock();
        let (own, queue) =
            by_member.entry(member).or_insert_with(|| (0, Arc::new(Semaphore::new(self.member_turns))));
        if *own >= MEMBER_CALLS_MAX || *calls >= CALLS_MAX && *own >= MEMBER_CALLS_ASSURED {
            return None;
        }
        (*own, *calls) = (*own + 1, *calls + 1);
        Some((Place(self, member), queue.clone()))
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let Queues { by_member, calls } = &mut *self.0.queues.lock();
        let Some((own, _)) = by_member.get_mut(&self.1) else { return };
        (*own, *calls) = (*own - 1, *calls - 1);
        if *own == 0 {
            by_member.remove(&self.1);
        }
    }
}
