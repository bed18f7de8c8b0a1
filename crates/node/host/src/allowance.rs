//! Measures how full this host is, for the rate that it allows trainers.

use std::collections::BTreeSet;
use std::time::Duration;

use hivemesh_ids::PeerId;
use hivemesh_protocol::calls::Forward;
use hivemesh_rate::HostUse;

use crate::admission::WAIT_MAX_FORWARD;
use crate::{Host, UPKEEP_INTERVAL};

/// What refused messages would have taken. The link and the processor count the rest themselves.
#[derive(Default)]
pub struct WorkRefused {
    pub sending: Duration,
    /// Of all the cores that hosting may use.
    pub computing: Duration,
}

impl Host {
    pub(crate) fn note_pace(&self, caller: PeerId, message: &Forward) {
        if let Some(pace) = message.pace {
            let has_rows = message.items.iter().any(|item| item.input.rows().is_some());
            self.rate.lock().note_pace(self.net.member_behind(caller), pace, has_rows, self.world.now());
        }
    }

    pub(crate) fn review_rate(&self) {
        let WorkRefused { sending, computing } = std::mem::take(&mut *self.refused.lock());
        let computing = computing + self.cpu.take_calls_time();
        // Among many small messages it is the network's thread that fills, which shows only as a wait.
        let waiting = self.net.read_backlog().div_duration_f64(WAIT_MAX_FORWARD).min(1.0);
        let [up, down] = self.net.link_loads().map(|load| load.others);
        let members =
            BTreeSet::from_iter(self.net.peers().into_iter().map(|peer| self.net.member_behind(peer)));
        let shards = self.parts.lock().keys().filter(|&&part| !self.spec.is_expert(part)).count();
        let downlink = self.net.downlink_bytes_per_s() as f64;
        self.push_room.lock().review(downlink, down, members.len(), shards, UPKEEP_INTERVAL);
        let used = HostUse {
            link: [up + sending.div_duration_f64(UPKEEP_INTERVAL), down],
            processor: computing.div_duration_f64(UPKEEP_INTERVAL).max(waiting),
        };
        self.rate.lock().review(used, UPKEEP_INTERVAL, self.world.now());
    }
}
