//! The memory that running handlers take beyond the bytes of their requests.
//!
//! It costs a caller nothing, and can't be taken back while a handler waits for a council or a disk. So it has only
//! half of the budget. As in a switch's shared buffer, one kind of call may hold only in proportion to what is still
//! free, which always leaves room for the other kinds.

use std::collections::BTreeMap;

use hivemesh_ids::PeerId;

use super::memory::{HANDLER_BYTES, TOTAL_BYTES_MAX};

const BYTES_MAX: usize = TOTAL_BYTES_MAX / 2;
/// No more of peers' calls than this are ever being handled at once.
pub const HANDLERS_MAX: usize = BYTES_MAX / HANDLER_BYTES;
/// For a member that holds no more than this, a kind of call may take four fifths of the room and not half.
const MODEST_BYTES_MAX: usize = 1 << 20;
const MODEST_FACTOR: usize = 4;

#[derive(Default)]
pub struct HandlerRoom {
    by_method: BTreeMap<u8, usize>,
    by_member: BTreeMap<PeerId, usize>,
    total: usize,
}

/// What one handler has taken.
pub struct HandlerPlace {
    pub method: u8,
    pub member: PeerId,
    pub bytes: usize,
}

impl HandlerRoom {
    pub fn has_room_for(&self, &HandlerPlace { method, member, bytes }: &HandlerPlace) -> bool {
        let is_modest = self.by_member.get(&member).unwrap_or(&0) + bytes <= MODEST_BYTES_MAX;
        let free = BYTES_MAX - self.total;
        let allowed = if is_modest { MODEST_FACTOR * free } else { free };
        bytes <= free && self.by_method.get(&method).unwrap_or(&0) + bytes <= allowed
    }

    pub fn enter(&mut self, &HandlerPlace { method, member, bytes }: &HandlerPlace) {
        *self.by_method.entry(method).or_default() += bytes;
        *self.by_member.entry(member).or_default() += bytes;
        self.total += bytes;
    }

    pub fn leave(&mut self, &HandlerPlace { method, member, bytes }: &HandlerPlace) {
        self.by_method.entry(method).and_modify(|held| *held -= bytes);
        if *self.by_member.entry(member).and_modify(|held| *held -= bytes).or_default() == 0 {
            self.by_member.remove(&member);
        }
        self.total -= bytes;
    }
}

#[test]
fn any_number_of_keys_that_wait_in_twenty_kinds_of_handler_leave_room_in_another() {
    let mut room = HandlerRoom::default();
    let place = |key: u32, method| HandlerPlace {
        method,
        member: PeerId(*blake3::hash(&key.to_le_bytes()).as_bytes()),
        bytes: HANDLER_BYTES,
    };
    for place in (0..20_000).map(|key| place(key, key as u8 % 20)) {
        if room.has_room_for(&place) {
            room.enter(&place);
        }
    }
    for honest in (20_000..20_032).map(|key| place(key, 20)) {
        assert!(room.has_room_for(&honest));
        room.enter(&honest);
    }
}
