//! The limits on memory and the processor that Linux holds this process to, as a container or a service.

use std::path::Path;
use std::sync::LazyLock;

/// Version 2's hard limit and the one above which it throttles, and version 1's limit. Each with its hierarchy's folder.
const MEMORY_FILES: [(&str, &[&str]); 3] =
    [("", &["memory.max"]), ("", &["memory.high"]), ("memory", &["memory.limit_in_bytes"])];
/// A quota and its period, which version 2 keeps in one file.
const QUOTA_FILES: [(&str, &[&str]); 2] =
    [("", &["cpu.max"]), ("cpu", &["cpu.cfs_quota_us", "cpu.cfs_period_us"])];

const MOUNT: &str = "/sys/fs/cgroup";

/// `u64::MAX` if there is none.
pub fn memory_limit_bytes() -> u64 {
    static LIMIT: LazyLock<Option<u64>> = LazyLock::new(|| least_memory(MOUNT.as_ref(), &memberships()));
    LIMIT.unwrap_or(u64::MAX)
}

/// Infinite if there is none. The standard library rounds it to whole cores.
pub fn quota_cores() -> f64 {
    static QUOTA: LazyLock<Option<f64>> = LazyLock::new(|| least_quota(MOUNT.as_ref(), &memberships()));
    QUOTA.unwrap_or(f64::INFINITY)
}

fn memberships() -> String {
    std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default()
}

fn least_memory(mount: &Path, memberships: &str) -> Option<u64> {
    limits(mount, memberships, &MEMORY_FILES).concat().into_iter().min()
}

fn least_quota(mount: &Path, memberships: &str) -> Option<f64> {
    let cores = |numbers: Vec<u64>| Some(*numbers.first()? as f64 / *numbers.get(1)? as f64);
    limits(mount, memberships, &QUOTA_FILES).into_iter().filter_map(cores).reduce(f64::min)
}

/// The numbers in these files, for each group that sets them. A group's limit binds all the groups below it. `sysinfo`
/// reads them too, but finds none if the process's own group lacks the controller, or is outside the part of the tree
/// that a container is shown.
fn limits(mount: &Path, memberships: &str, files: &[(&str, &[&str])]) -> Vec<Vec<u64>> {
    let mut limits = Vec::new();
    for line in memberships.lines() {
        let [_, controllers, group] = line.splitn(3, ':').collect::<Vec<_>>()[..] else { continue };
        for &(hierarchy, names) in files {
            let read = |group: &Path| -> Option<Vec<u64>> {
                let text = |name| std::fs::read_to_string(mount.join(hierarchy).join(group).join(name)).ok();
                let words = names.iter().map(text).collect::<Option<Vec<_>>>()?.join(" ");
                words.split_whitespace().map(|word| word.parse().ok()).collect()
            };
            if controllers.split(',').any(|controller| controller == hierarchy) {
                limits.extend(Path::new(group.trim_start_matches('/')).ancestors().filter_map(read));
            }
        }
    }
    limits
}

#[cfg(test)]
fn mounted(files: &[(&str, &str)]) -> tempfile::TempDir {
    let mount = tempfile::tempdir().unwrap();
    for (file, limit) in files {
        let path = mount.path().join(file);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, format!("{limit}\n")).unwrap();
    }
    mount
}

#[test]
fn the_least_quota_of_the_processs_group_and_of_those_above_it_counts() {
    let mount = mounted(&[
        ("cpu.max", "max 100000"),
        ("pod/cpu.max", "75000 50000"),
        ("pod/small/cpu.max", "25000 100000"),
        ("pod/open/cpu.max", "max 100000"),
        ("cpu/cpu.cfs_quota_us", "-1"),
        ("cpu/cpu.cfs_period_us", "100000"),
        ("cpu/job/cpu.cfs_quota_us", "5000"),
        ("cpu/job/cpu.cfs_period_us", "50000"),
    ]);
    for (memberships, cores) in [
        ("0::/", None),
        ("0::/pod/small", Some(0.25)),
        ("0::/pod/open", Some(1.5)),
        ("3:cpu,cpuacct:/\n2:cpuset:/job", None),
        ("3:cpu,cpuacct:/job/step", Some(0.1)),
    ] {
        assert_eq!(least_quota(mount.path(), memberships), cores, "{memberships}");
    }
}

#[test]
fn the_least_limit_of_the_processs_group_and_of_those_above_it_counts() {
    let mount = mounted(&[
        ("user.slice/memory.max", "3000"),
        ("user.slice/node.service/memory.max", "1000"),
        ("user.slice/node.service/worker/cgroup.procs", "1"),
        ("user.slice/open.service/memory.max", "max"),
        ("user.slice/large.service/memory.max", "9000"),
        ("user.slice/throttled.service/memory.high", "500"),
        ("memory/memory.limit_in_bytes", "7000"),
        ("memory/job/memory.limit_in_bytes", "2000"),
    ]);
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
        assert_eq!(least_memory(mount.path(), memberships), limit, "{memberships}");
    }
}
