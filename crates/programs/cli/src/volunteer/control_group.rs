//! The limit on memory that Linux holds this process to, as a container or a service.

use std::path::Path;
use std::sync::LazyLock;

/// Version 2's hard limit and the one above which it throttles, and version 1's limit. Each with its hierarchy's folder.
const LIMITS: [(&str, &str); 3] =
    [("", "memory.max"), ("", "memory.high"), ("memory", "memory.limit_in_bytes")];

/// `u64::MAX` if there is none.
pub fn memory_limit_bytes() -> u64 {
    static LIMIT: LazyLock<Option<u64>> = LazyLock::new(|| {
        least_limit(Path::new("/sys/fs/cgroup"), &std::fs::read_to_string("/proc/self/cgroup").ok()?)
    });
    LIMIT.unwrap_or(u64::MAX)
}

/// A group's limit binds all the groups below it. `sysinfo` reads them too, but finds none if the process's own group
/// lacks the memory controller, or is outside the part of the tree that a container is shown.
fn least_limit(mount: &Path, memberships: &str) -> Option<u64> {
    let mut limits = Vec::new();
    for line in memberships.lines() {
        let [_, controllers, group] = line.splitn(3, ':').collect::<Vec<_>>()[..] else { continue };
        for (hierarchy, file) in LIMITS {
            let read = |group: &Path| -> Option<u64> {
                std::fs::read_to_string(mount.join(hierarchy).join(group).join(file))
                    .ok()?
                    .trim()
                    .parse()
                    .ok()
            };
            if controllers.split(',').any(|controller| controller == hierarchy) {
                limits.extend(Path::new(group.trim_start_matches('/')).ancestors().filter_map(read));
            }
        }
    }
    limits.into_iter().min()
}

#[test]
fn the_least_limit_of_the_processs_group_and_of_those_above_it_counts() {
    let mount = tempfile::tempdir().unwrap();
    for (file, limit) in [
        ("user.slice/memory.max", "3000"),
        ("user.slice/node.service/memory.max", "1000"),
        ("user.slice/node.service/worker/cgroup.procs", "1"),
        ("user.slice/open.service/memory.max", "max"),
        ("user.slice/large.service/memory.max", "9000"),
        ("user.slice/throttled.service/memory.high", "500"),
        ("memory/memory.limit_in_bytes", "7000"),
        ("memory/job/memory.limit_in_bytes", "2000"),
    ] {
        let path = mount.path().join(file);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, format!("{limit}\n")).unwrap();
    }
    for (memberships, limit) in [
        ("0::/user.slice/node.service", Some(1000)),
        ("0::/user.slice/node.service/worker", Some(1000)),
        ("0::/user.slice/open.service", Some(3000)),
        ("0::/user.slice/large.service", Some(3000)),
        ("0::/user.slice/throttled.service", Some(500)),
        ("0::/system.slice", None),
        ("5:cpu:/user.slice\n4:memory:/job/step\n0::/", Some(2000)),
        ("4:memory:/docker/1f2e", Some(7000)),
    ] {
        assert_eq!(least_limit(mount.path(), memberships), limit, "{memberships}");
    }
}
