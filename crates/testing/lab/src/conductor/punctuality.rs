//! Checks whether the lab's machine kept up with the run.

use super::lab::Lab;
use crate::limits::{LATE, LATE_SHARE_MAX};
use crate::os;

/// Why this machine's share of the run can't be trusted, if it can't.
pub fn fell_behind(lab: &Lab) -> Option<String> {
    let observed = lab.observed.lock();
    // A paused or slowed process is meant to lose packets.
    let counts = |&(port, _): &(u16, u64)| {
        let process = port
            .checked_sub(lab.addresses.first_port)
            .and_then(|host| observed.processes.get(usize::from(host)));
        process.is_some_and(|process| process.running && !process.ever_held_up)
    };
    let overrun: u64 = os::udp_overruns().into_iter().filter(counts).map(|(_, packets)| packets).sum();
    let late_share = observed.punctuality.late_share();
    let overrun_share = overrun as f64 / (observed.punctuality.packets + overrun).max(1) as f64;
    (late_share + overrun_share > LATE_SHARE_MAX).then(|| {
        let name = match &lab.addresses.machines[..] {
            [_] => String::new(),
            several => format!(" at {}", several[lab.machine]),
        };
        format!(
            "the machine{name} could not keep up: {:.1}% of packets were over {LATE:?} late while their nodes were \
             not busy, and {:.1}% overran their sockets",
            100.0 * late_share,
            100.0 * overrun_share
        )
    })
}
