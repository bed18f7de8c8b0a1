//! The memory that peers can make this node hold: requests being read or served, and replies waiting to leave.
//!
//! Each member has a share, which its pure clients draw on too. In an open run keys are free, so shares alone would let
//! one person take the total. So when the total is taken, the slowest transfers are dropped to make room. To keep it
//! full, somebody has to move all of it every [`SLOW_TRANSFER`], which is 54 Mbps.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;

use super::CallLayer;
use super::exchange::{Reading, StreamExchange};
use crate::limits::QUIC_PACKET_BYTES;
use crate::transport::Transport;
use crate::wire::message::Rejection;

/// It has room for the largest checkpoint, which is 32 MB.
const MEMBER_BYTES_MAX: usize = 48 << 20;
pub const TOTAL_BYTES_MAX: usize = 192 << 20;
/// What each member may hold even when others have taken the total, and the room that is kept for that.
const MEMBER_BYTES_ASSURED: usize = 64 << 10;
const ASSURED_BYTES_MAX: usize = 32 << 20;
/// A transfer that would move what it holds in less than this is never dropped. A slower one is dropped only if the
/// total is taken and no other is slower still.
const SLOW_TRANSFER: Duration = Duration::from_secs(30);
/// A transfer that has only just begun is judged as if this long had passed.
const AGE_MIN: Duration = Duration::from_millis(10);
/// Room is made this much at a time, since finding the slowest takes a look at every exchange.
const ROOM_BYTES_MIN: usize = 1 << 20;
/// It is added to each request's size, so that the limits on bytes also bound the number of handlers.
pub const HANDLER_BYTES: usize = 16 << 10;

const _: () =
    assert!(2 * HANDLER_BYTES < MEMBER_BYTES_ASSURED, "each member is sure of a few small requests");
const _: () = assert!(2 * MEMBER_BYTES_MAX < TOTAL_BYTES_MAX, "two members can't take everything");

#[derive(Default)]
pub struct MemoryBudget {
    by_member: BTreeMap<PeerId, usize>,
    total: usize,
}

impl CallLayer {
    /// Takes `bytes` more for `member`, who has `own_bytes` for this call already. It may drop slow exchanges.
    #[must_use]
    pub(super) fn take_memory(
        &mut self,
        transport: &mut Transport,
        member: PeerId,
        own_bytes: usize,
        bytes: usize,
    ) -> bool {
        if !self.memory.is_within_share(member, own_bytes, bytes) {
            return false;
        }
        self.memory.acquire(member, bytes) || {
            self.drop_slowest(transport, self.memory.total + bytes - TOTAL_BYTES_MAX);
            self.memory.acquire(member, bytes)
        }
    }

    /// Drops nothing unless that frees `bytes`.
    fn drop_slowest(&mut self, transport: &mut Transport, bytes: usize) {
        let is_slow = |seconds: &f64| *seconds > SLOW_TRANSFER.as_secs_f64();
        let judge = |(&key, exchange): (_, &StreamExchange)| {
            Some((exchange.seconds_to_move(transport.now).filter(is_slow)?, key, exchange.held_bytes))
        };
        let mut slow: Vec<_> = self.exchanges.iter().filter_map(judge).collect();
        if slow.iter().map(|&(_, _, held)| held).sum::<usize>() < bytes {
            return;
        }
        slow.sort_by(|one, other| other.0.total_cmp(&one.0));
        let mut freed = 0;
        for (_, key, held) in slow {
            if freed >= bytes.max(ROOM_BYTES_MIN) {
                break;
            }
            freed += held;
            match self.has_unsent(key) {
                true => drop(self.abort(transport, key)),
                false => self.reject(transport, key, Rejection::Busy),
            }
        }
    }
}

impl StreamExchange {
    /// How long it takes to move the bytes that it holds, at its rate so far. `None` if it holds none.
    fn seconds_to_move(&self, now: Instant) -> Option<f64> {
        let (moved, since) = match (&self.unsent, &self.reading) {
            // A reply's first packet is ours to send, so the caller is not blamed for that.
            (Some(unsent), _) => (unsent.body_bytes - unsent.body.len() + QUIC_PACKET_BYTES, unsent.created),
            (None, Reading::Body { filled, began, .. }) => (*filled + 1, *began),
            (None, _) => return None,
        };
        let age_s = (now - since).max(AGE_MIN).as_secs_f64();
        (self.held_bytes > 0).then(|| self.held_bytes as f64 * age_s / moved as f64)
    }
}

impl MemoryBudget {
    /// A member that holds nothing else may have one message of any size that its method allows.
    fn is_within_share(&self, member: PeerId, own_bytes: usize, bytes: usize) -> bool {
        let held = self.held_by(member);
        held == own_bytes || held + bytes <= MEMBER_BYTES_MAX
    }

    fn held_by(&self, member: PeerId) -> usize {
        self.by_member.get(&member).copied().unwrap_or(0)
    }

    fn acquire(&mut self, member: PeerId, bytes: usize) -> bool {
        let held = self.held_by(member) + bytes;
        let room = TOTAL_BYTES_MAX + if held <= MEMBER_BYTES_ASSURED { ASSURED_BYTES_MAX } else { 0 };
        let fits = bytes == 0 || self.total + bytes <= room;
        if fits && bytes > 0 {
            self.by_member.insert(member, held);
            self.total += bytes;
        }
        fits
    }

    pub fn release(&mut self, member: PeerId, bytes: usize) {
        let Some(held) = self.by_member.get_mut(&member) else { return };
        *held -= bytes;
        self.total -= bytes;
        if *held == 0 {
            self.by_member.remove(&member);
        }
    }

    #[cfg(test)]
    pub fn total(&self) -> usize {
        self.total
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_greedy_peers_cannot_shut_out_the_small_requests_of_others() {
        let (mut budget, modest) = (MemoryBudget::default(), PeerId([255; 32]));
        for greedy in 0..100 {
            while budget.acquire(PeerId([greedy; 32]), 1 << 20) {}
        }
        assert_eq!(budget.total, TOTAL_BYTES_MAX);
        assert!(!budget.acquire(modest, 1 << 20) && budget.acquire(modest, 20_000));
        budget.release(PeerId([0; 32]), 2 << 20);
        assert!(budget.acquire(modest, 1 << 20));
    }
}
