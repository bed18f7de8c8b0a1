//! A budget for a node's large allocations, each of which is reserved before it is made.

use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Notify;

/// It has no limit until one is set. Cheap to clone.
#[derive(Clone, Default)]
pub struct Memory(Arc<MemoryInner>);

#[derive(Default)]
struct MemoryInner {
    usage: Mutex<MemoryUse>,
    freed: Notify,
}

#[derive(Default)]
struct MemoryUse {
    limit: Option<u64>,
    reserved: u64,
    /// What the callers of [`Memory::reserve`] are waiting for.
    awaited: u64,
}

/// Gives its bytes back when it is dropped.
pub struct Reservation {
    memory: Memory,
    bytes: u64,
    is_granted: bool,
}

impl MemoryUse {
    fn has_room(&self, bytes: u64) -> bool {
        self.limit.is_none_or(|limit| self.reserved + bytes <= limit)
    }
}

impl Memory {
    /// Lowering it takes nothing from those who hold reservations.
    pub fn set_limit(&self, bytes: Option<u64>) {
        if std::mem::replace(&mut self.0.usage.lock().limit, bytes) != bytes {
            self.0.freed.notify_waiters();
        }
    }

    pub fn limit(&self) -> Option<u64> {
        self.0.usage.lock().limit
    }

    pub fn is_limited(&self) -> bool {
        self.0.usage.lock().limit.is_some()
    }

    /// Whether more is reserved or awaited than the limit allows.
    pub fn is_short(&self) -> bool {
        let usage = self.0.usage.lock();
        !usage.has_room(usage.awaited)
    }

    /// Whether somebody waits for memory.
    pub fn is_awaited(&self) -> bool {
        self.0.usage.lock().awaited > 0
    }

    /// Waits for as long as it takes, and goes before any [`Self::try_reserve`].
    pub async fn reserve(&self, bytes: u64) -> Reservation {
        self.0.usage.lock().awaited += bytes;
        let mut reservation = Reservation { memory: self.clone(), bytes, is_granted: false };
        loop {
            let freed = self.0.freed.notified();
            if let usage = &mut *self.0.usage.lock()
                && usage.has_room(bytes)
            {
                (usage.awaited, usage.reserved) = (usage.awaited - bytes, usage.reserved + bytes);
                reservation.is_granted = true;
                return reservation;
            }
            freed.await;
        }
    }

    /// For optional work. It succeeds only if `spare` bytes are then still free.
    pub fn try_reserve(&self, bytes: u64, spare: u64) -> Option<Reservation> {
        let usage = &mut *self.0.usage.lock();
        (bytes == 0 || usage.has_room(usage.awaited + bytes + spare)).then(|| {
            usage.reserved += bytes;
            Reservation { memory: self.clone(), bytes, is_granted: true }
        })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        {
            let usage = &mut *self.memory.0.usage.lock();
            *(if self.is_granted { &mut usage.reserved } else { &mut usage.awaited }) -= self.bytes;
        }
        self.memory.0.freed.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_waiter_goes_first_and_nobody_passes_the_limit() {
        let memory = Memory::default();
        memory.set_limit(Some(100));
        assert!(memory.try_reserve(70, 40).is_none());
        let step = memory.try_reserve(70, 30);
        let mut part = Box::pin(memory.reserve(50));
        assert!((&mut part).now_or_never().is_none() && memory.is_short());
        assert!(memory.try_reserve(10, 0).is_none());

        drop(step);
        let part = part.now_or_never();
        assert!(part.is_some() && !memory.is_short());
        assert!(memory.reserve(51).now_or_never().is_none());
        assert!(memory.try_reserve(50, 0).is_some(), "a wait that was given up must cost nothing");
    }
}
