//! Which computer a node runs on, so that several nodes on one are not taken for several disks.

use hivemesh_ids::PeerId;

/// It differs from run to run, and gives away no name. A container with a network of its own is a computer to itself,
/// as it is to its peers.
pub fn machine_id(organiser: PeerId) -> Option<u64> {
    let on_linux = || {
        let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?;
        Some(format!("{boot}{}", std::fs::read_link("/proc/self/ns/net").ok()?.display()))
    };
    let name = on_linux().or_else(sysinfo::System::host_name)?;
    let hash = blake3::keyed_hash(&organiser.0, name.as_bytes());
    Some(u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index])))
}
