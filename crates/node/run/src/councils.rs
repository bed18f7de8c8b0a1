//! How many councils a run has. That is fixed when it is founded, so it must suit the largest swarm that may come.

use hivemesh_custody::COUNCILS_MAX;
use hivemesh_ids::Councils;
use hivemesh_model::ModelSpec;

/// A leader then commits about 100 saves a second, which costs it some 50 KB/s.
const PARTS_PER_COUNCIL: u32 = 512;
/// A leader polls every member. One with 500 fills an uplink of 10 Mbps when a tenth of them crash, and failover then
/// takes three times as long (journal/four-thousand-members.md).
const MEMBERS_PER_COUNCIL: u32 = 250;

/// How many councils a run of this many parts has if its file does not say.
pub fn default_councils(parts: u32) -> u16 {
    councils_for(parts, 0)
}

/// Enough councils for this many parts and members, as far as a run can have them. Each needs a part.
pub fn councils_for(parts: u32, members: u32) -> u16 {
    let wanted = (parts / PARTS_PER_COUNCIL).max(members.div_ceil(MEMBERS_PER_COUNCIL));
    wanted.min(parts).clamp(1, COUNCILS_MAX) as u16
}

/// The model's parts among so many councils, with each group of experts in one.
pub fn divide(model: &ModelSpec, count: u16) -> Councils {
    Councils { count, group_size: model.groups().map_or(1, |groups| groups.size as u32) }
}

#[test]
fn councils_follow_the_parts_until_members_need_more() {
    let of_loom = [0, 50, 2000, 2001, 4000, 20_000, u32::MAX].map(|members| councils_for(4300, members));
    assert_eq!(of_loom, [8, 8, 8, 9, 16, 32, 32]);
    assert_eq!([councils_for(70, 10), councils_for(70, 1000), councils_for(5, 4000)], [1, 4, 5]);
}
