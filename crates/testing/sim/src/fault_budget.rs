//! Keeps drawn faults within the design's bound: at most two voters have forgotten something at one time.
//!
//! Whether a node has caught up can't be known when a scenario is drawn, so the bound is kept as it runs.

use std::collections::BTreeMap;
use std::time::Duration;

use hivemesh_links::Host;
use hivemesh_scenario::{Action, DiskLeft};

use crate::Swarm;
use crate::limits::FORGETFUL_MAX;

/// How long a swarm must have looked whole before a forgetful node no longer counts against the bound.
/// A leader takes about 10 s to notice that a voter has gone or changed.
const WHOLE_FOR: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct FaultBudget {
    /// Each forgetful node, and the last time at which the councils had not yet replaced it or brought it up to date.
    forgetful: BTreeMap<Host, Duration>,
}

impl FaultBudget {
    /// The action, or a milder one if it would go beyond the bound.
    pub fn limit(&mut self, swarm: &Swarm, action: Action) -> Option<Action> {
        match action {
            Action::Stop(host, ending, disk) if disk != DiskLeft::Own && !self.admit(swarm, host) => {
                Some(Action::Stop(host, ending, DiskLeft::Own))
            }
            Action::CorruptDisk(host, _) if !self.admit(swarm, host) => None,
            action => Some(action),
        }
    }

    fn admit(&mut self, swarm: &Swarm, host: Host) -> bool {
        let room = self.forgetful.contains_key(&host) || self.forgetful.len() < FORGETFUL_MAX;
        self.forgetful.extend(room.then(|| (host, swarm.bed().now())));
        room
    }

    /// Call it every second or so.
    pub fn review(&mut self, swarm: &Swarm) {
        let now = swarm.bed().now();
        self.forgetful.retain(|&host, last_lacking| {
            let made_up_for = |council| {
                swarm.leader(council).is_some_and(|(_, leader)| {
                    let caught_up = swarm.replica(host, council).is_some_and(|replica| replica.votes);
                    leader.settled && (caught_up || !leader.voters.contains(&swarm.id(host)))
                })
            };
            if !(0..swarm.councils()).all(made_up_for) {
                *last_lacking = now;
            }
            now - *last_lacking < WHOLE_FOR
        });
    }
}
