//! Which computer a node runs on, so that several nodes on one are not taken for several disks.

use std::fs;
use std::path::Path;

use hivemesh_corpus::Machine;
use hivemesh_ids::PeerId;

/// It differs from run to run, and gives away no name.
pub fn machine_id(organiser: PeerId) -> Option<u64> {
    let proc = Path::new("/proc");
    let name = name_on_linux(proc).or_else(sysinfo::System::host_name)?;
    let read = |name| fs::read_to_string(proc.join(name)).unwrap_or_default();
    let processors = read("cpuinfo");
    let kind =
        read("version") + processors.lines().find(|line| line.starts_with("model name")).unwrap_or_default();
    // LXC and systemd-nspawn mount a random boot id over the kernel's.
    let is_hidden = read("self/mountinfo").contains(" /proc/sys/kernel/random/boot_id ");
    let number = |words: &str| {
        let hash = blake3::keyed_hash(&organiser.0, words.as_bytes());
        u32::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
    };
    Some(Machine::id_of(number(&kind), (!is_hidden).then(|| number(&name))))
}

/// Containers have their host's name. A node that was put in another network than its own system's, as `ip netns` does
/// to emulate a swarm, is a computer to itself.
fn name_on_linux(proc: &Path) -> Option<String> {
    let boot = fs::read_to_string(proc.join("sys/kernel/random/boot_id")).ok()?;
    // Unlike `ns/net`, anyone may look at this file of another user's process.
    let network = |process: &str| inode(&proc.join(process).join("net/dev"));
    Some(match (network("self"), network("1")) {
        (Some(own), Some(systems)) if own != systems => format!("{boot}{own}"),
        _ => boot,
    })
}

#[cfg(unix)]
fn inode(path: &Path) -> Option<u64> {
    Some(std::os::unix::fs::MetadataExt::ino(&fs::metadata(path).ok()?))
}

#[cfg(not(unix))]
fn inode(_: &Path) -> Option<u64> {
    None
}

#[cfg(unix)]
#[test]
fn containers_on_one_computer_are_that_computer() {
    use std::os::unix::fs::symlink;
    let root = tempfile::tempdir().unwrap();
    let name = |system: &str, boot: &str, systems_network: &str, own_network: &str| {
        let proc = root.path().join(system);
        fs::create_dir_all(proc.join("sys/kernel/random")).unwrap();
        fs::write(proc.join("sys/kernel/random/boot_id"), boot).unwrap();
        for (process, network) in [("1", systems_network), ("self", own_network)] {
            let (process, network) = (proc.join(process), root.path().join(format!("{network}.net")));
            [&network, &process].into_iter().for_each(|dir| fs::create_dir_all(dir).unwrap());
            fs::write(network.join("dev"), "").unwrap();
            symlink(&network, process.join("net")).unwrap();
        }
        name_on_linux(&proc).unwrap()
    };
    let host = name("host", "first", "host", "host");
    assert_eq!(name("container", "first", "bridged", "bridged"), host);
    assert_ne!(name("emulated", "first", "host", "apart"), host);
    assert_ne!(name("other", "second", "host", "host"), host);
}
