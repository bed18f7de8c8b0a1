//! The memory that running handlers take beyond the bytes of their requests.
//!
//! It costs a caller nothing, and can't be taken back while a handler waits for a council or a disk. So it has only
//! half of the budget. As in a switch's shared buffer, one kind of call may hold only in proportion to what is still
//! free, which always leaves room for the other kinds. In an open run one person's keys can fill that room, so there is
//! a reserve besides, of which each address has only a few places.

use std::collections::BTreeMap;

use hivemesh_ids::PeerId;

use super::memory::{HANDLER_BYTES, TOTAL_BYTES_MAX};
use crate::transport::Origin;

const BYTES_MAX: usize = TOTAL_BYTES_MAX / 2;
const RESERVE_BYTES: usize = 16 << 20;
/// The reserve is for members that hold no more than this, and the keys of one origin together get no more of it.
const SLIGHT_BYTES_MAX: usize = 2 * HANDLER_BYTES + (4 << 10);
/// No more of peers' calls than this are ever being handled at once.
pub const HANDLERS_MAX: usize = (BYTES_MAX + RESERVE_BYTES) / HANDLER_BYTES;
/// For a member that holds no more than this, a kind of call may take four fifths of the room and not half.
const MODEST_BYTES_MAX: usize = 1 << 20;
const MODEST_FACTOR: usize = 4;

#[derive(Default)]
pub struct HandlerRoom {
    by_method: BTreeMap<u8, usize>,
    by_member: BTreeMap<PeerId, usize>,
    /// Not counting the reserve, and nor does `by_method`.
    total: usize,
    /// Those who have no origin share one's places.
    reserve_by_origin: BTreeMap<Option<Origin>, usize>,
    reserve_total: usize,
}

/// What one handler has taken.
pub struct HandlerPlace {
    pub member: PeerId,
    bytes: usize,
    taken_from: Pool,
}

#[derive(Clone, Copy)]
enum Pool {
    Method(u8),
    Reserve(Option<Origin>),
}

impl HandlerRoom {
    /// `None` if there is no room.
    pub fn enter(
        &mut self,
        method: u8,
        member: PeerId,
        origin: Option<Origin>,
        bytes: usize,
    ) -> Option<HandlerPlace> {
        let held = self.by_member.get(&member).unwrap_or(&0) + bytes;
        let free = BYTES_MAX - self.total;
        let allowed = if held <= MODEST_BYTES_MAX { MODEST_FACTOR * free } else { free };
        let taken_from = if bytes <= free && self.by_method.get(&method).unwrap_or(&0) + bytes <= allowed {
            *self.by_method.entry(method).or_default() += bytes;
            self.total += bytes;
            Pool::Method(method)
        } else {
            let reserved = self.reserve_by_origin.get(&origin).unwrap_or(&0) + bytes;
            if held.max(reserved) > SLIGHT_BYTES_MAX || self.reserve_total + bytes > RESERVE_BYTES {
                return None;
            }
            self.reserve_by_origin.insert(origin, reserved);
            self.reserve_total += bytes;
            Pool::Reserve(origin)
        };
        self.by_member.insert(member, held);
        Some(HandlerPlace { member, bytes, taken_from })
    }

    pub fn leave(&mut self, HandlerPlace { member, bytes, taken_from }: HandlerPlace) {
        release(&mut self.by_member, member, bytes);
        match taken_from {
            Pool::Method(method) => {
                release(&mut self.by_method, method, bytes);
                self.total -= bytes;
            }
            Pool::Reserve(origin) => {
                release(&mut self.reserve_by_origin, origin, bytes);
                self.reserve_total -= bytes;
            }
        }
    }
}

fn release<K: Ord + Copy>(held: &mut BTreeMap<K, usize>, key: K, bytes: usize) {
    if *held.entry(key).and_modify(|held| *held -= bytes).or_default() == 0 {
        held.remove(&key);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn enters(room: &mut HandlerRoom, key: u32, method: u8, origin: Option<Origin>) -> bool {
        let member = PeerId(*blake3::hash(&key.to_le_bytes()).as_bytes());
        room.enter(method, member, origin, HANDLER_BYTES).is_some()
    }

    #[test]
    fn any_number_of_keys_that_wait_in_twenty_kinds_of_handler_leave_room_in_another() {
        let mut room = HandlerRoom::default();
        (0..20_000).for_each(|key| _ = enters(&mut room, key, key as u8 % 20, None));
        assert!((20_000..20_032).all(|key| enters(&mut room, key, 20, None)));
    }

    #[test]
    fn any_number_of_keys_at_four_hundred_addresses_leave_room_in_their_own_kind_of_handler() {
        let mut room = HandlerRoom::default();
        let at = |address: u32| Some(Origin::Network(address.to_be_bytes().into()));
        (0..20_000).for_each(|key| _ = enters(&mut room, key, 0, at(key % 400)));
        assert!(!enters(&mut room, 20_000, 0, at(0)));
        assert!((20_001..20_101).all(|key| enters(&mut room, key, 0, at(key))));
    }
}
