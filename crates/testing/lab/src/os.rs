//! The little that differs between systems. Without Unix's signals the lab can do everything but pause.

pub use system::{
    CAN_PAUSE, allow_many_files, be_nicer, detach, die_with_parent, free_bytes, set_stopped, steady_s,
    take_own_name,
};

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// This very program, even if its file has since been replaced by a new build.
pub fn own_program() -> std::io::Result<std::path::PathBuf> {
    if cfg!(target_os = "linux") { Ok("/proc/self/exe".into()) } else { std::env::current_exe() }
}

/// Packets that the system threw away because a socket's buffer was full, for each local UDP port. Only
/// Linux tells.
pub fn udp_overruns() -> Vec<(u16, u64)> {
    let parse = |line: &str| {
        let mut columns = line.split_whitespace();
        let port = u16::from_str_radix(columns.nth(1)?.split_once(':')?.1, 16).ok()?;
        Some((port, columns.last()?.parse().ok()?))
    };
    std::fs::read_to_string("/proc/net/udp").unwrap_or_default().lines().filter_map(parse).collect()
}

#[cfg(unix)]
mod system {
    use std::io;

    use rustix::process::{self, Pid, Resource, Rlimit, Signal};
    use rustix::time::{ClockId, clock_gettime};

    pub const CAN_PAUSE: bool = true;

    /// Seconds on a clock that all processes of this machine share, and that nobody sets.
    pub fn steady_s() -> f64 {
        let now = clock_gettime(ClockId::Monotonic);
        now.tv_sec as f64 + now.tv_nsec as f64 * 1e-9
    }

    pub fn set_stopped(process_id: u32, stopped: bool) -> io::Result<()> {
        let pid = Pid::from_raw(process_id as i32).ok_or(io::ErrorKind::InvalidInput)?;
        Ok(process::kill_process(pid, if stopped { Signal::STOP } else { Signal::CONT })?)
    }

    /// Keeps the terminal's Ctrl-C from the child, so that the lab alone decides how it ends.
    pub fn detach(command: &mut tokio::process::Command) {
        command.process_group(0).arg0("hivemesh");
    }

    /// A process notices its lab's death when its input closes, but a stopped one notices nothing.
    pub fn die_with_parent() {
        #[cfg(target_os = "linux")]
        let _ = process::set_parent_process_death_signal(Some(Signal::KILL));
    }

    /// Names the process. `top` would otherwise call it "exe", after [`super::own_program`].
    pub fn take_own_name() {
        #[cfg(target_os = "linux")]
        let _ = rustix::thread::set_name(c"hivemesh");
    }

    /// Lets the calling thread, and those that it starts, give way to others. Only Linux has a priority for
    /// each thread.
    pub fn be_nicer(_by: i32) {
        #[cfg(target_os = "linux")]
        let _ = process::nice(_by);
    }

    /// The room on the disk that holds `path`, if that exists.
    pub fn free_bytes(path: &std::path::Path) -> Option<u64> {
        rustix::fs::statvfs(path).ok().map(|disk| disk.f_bavail.saturating_mul(disk.f_frsize))
    }

    /// Each child costs three descriptors, and the usual soft limit is 1,024.
    pub fn allow_many_files() {
        let Rlimit { maximum, .. } = process::getrlimit(Resource::Nofile);
        let _ = process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    }
}

#[cfg(not(unix))]
mod system {
    use std::io;

    pub const CAN_PAUSE: bool = false;

    pub fn steady_s() -> f64 {
        crate::clock::unix_time_s()
    }

    pub fn set_stopped(_: u32, _: bool) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub fn detach(_: &mut tokio::process::Command) {}

    pub fn die_with_parent() {}

    pub fn take_own_name() {}

    pub fn be_nicer(_: i32) {}

    pub fn free_bytes(_: &std::path::Path) -> Option<u64> {
        None
    }

    pub fn allow_many_files() {}
}

/// The most memory that this process has ever had, where the system tells.
pub fn peak_rss_mb() -> Option<f64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"))?;
    Some(kib.trim().parse::<f64>().ok()? * 1024.0 / 1e6)
}
