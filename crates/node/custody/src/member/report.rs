//! What a member tells its leader in answer to a poll.

use std::net::IpAddr;
use std::time::Duration;

use hivemesh_net::{Net, Reachability, network_of};

use super::Member;
use crate::membership::CouncilMembership;
use crate::wire::{Capacity, MemberReport};

/// A node is busy above this pressure on its host, or this share of its link in use beside its own training. Calls come
/// in bursts, which then fill the link often enough to measure it.
const BUSY_PRESSURE: f32 = 0.1;
const BUSY_LINK_USED: f64 = 0.2;
/// Calls then wait half as long as they may, or take 70% of the link.
const FULL_PRESSURE: f32 = 0.5;
/// Ids are random, so the first few peers are a fair sample.
const ROUND_TRIPS_SAMPLED: usize = 15;
/// A few are enough to show a leader that the fault is its own.
const STILL_HEARD_MAX: usize = 8;

impl Member {
    pub(super) fn report(&self, membership: &CouncilMembership, revision: u64) -> MemberReport {
        let (context, net, council) = (&self.context, &self.context.directory.net, membership.council);
        let place = |council| context.layout.preference(context.id(), council);
        let led = self
            .memberships
            .iter()
            .filter(|other| other.leads() && !(membership.leads() && place(other.council) > place(council)));
        let others = self.memberships.iter().filter(|other| other.council != council);
        let parts_elsewhere: usize = others.map(|other| self.owner.parts(other.council).len()).sum();
        let super::Preferences { parts_max, councils, is_leaving, .. } = *self.preferences.lock();
        let parts_max = if is_leaving { Some(0) } else { parts_max };
        let address = net.contact().address().map(|address| network_of(address.ip()));
        let mut still_heard = context.silent_members.lock().get(&council).cloned().unwrap_or_default();
        let (leader, is_heard_within) =
            (context.directory.leader(council), |peer, time| net.heard_within(peer, time).is_some());
        self.vouching.lock().keep_heard(
            &mut still_heard,
            (council, leader),
            is_heard_within,
            context.uptime(),
        );
        still_heard.truncate(STILL_HEARD_MAX);
        let capacity = self.capacity();
        MemberReport {
            still_heard,
            life: context.life,
            clock_ms: context.uptime().as_millis() as u64,
            revision,
            running: self.owner.running(council),
            has_unsaved: self.owner.unsaved_since().is_some(),
            leaving: self.wants_to_serve(council) == Some(false),
            writable: context.store.is_writable(),
            has_room: context.store.has_room(),
            has_copies: self.holder.holds_anything(council),
            open: net.reachability() == Reachability::Open,
            connectivity: net.connectivity(),
            site: prefix_hash(address, 4, 16),
            block: prefix_hash(address, 2, 4),
            councils_served: councils.unwrap_or(0),
            experts_elsewhere: self.experts_elsewhere(council),
            councils_led: led.count() as u16,
            parts_max: parts_max.map(|most| most.saturating_sub(parts_elsewhere as u32)),
            room: self.room_for(council),
            round_trip_ms: usual_round_trip(net).as_millis().try_into().unwrap_or(u16::MAX),
            is_slow: context.link.lock().review(self.world().now(), capacity.link_bytes_per_s()),
            is_starved: self.starvation.lock().is_starved(self.world().now()),
            is_arithmetic_stopped: self.world().age_of_calls_job() >= super::starvation::JOB_STOPPED,
            capacity,
            shares: membership.shares(),
        }
    }

    fn experts_elsewhere(&self, council: u16) -> [u16; 2] {
        let (layout, mut experts) = (self.context.layout, [0u16; 2]);
        let place = |council| layout.preference(self.context.id(), council);
        for other in layout.councils.all().filter(|&other| other != council && layout.has_groups()) {
            let count = self.owner.parts(other).into_iter().filter(|&part| !layout.is_shard(part)).count();
            let side = &mut experts[usize::from(place(other) > place(council))];
            *side = side.saturating_add(count as u16);
        }
        experts
    }

    fn capacity(&self) -> Capacity {
        let (net, host) = (&self.context.directory.net, self.context.host.throughput());
        let up_bytes_per_s = net.uplink_bytes_per_s();
        Capacity {
            up_bytes_per_s,
            down_bytes_per_s: net.downlink_bytes_per_s(),
            burst_bytes_per_s: Some(net.uplink_burst_bytes_per_s()).filter(|&rate| rate < up_bytes_per_s),
            training_bytes_per_s: host.training_bytes_per_s,
            link_test: *self.link_test.lock(),
            processor_bytes_per_s: host.processor_bytes_per_s,
            is_busy: host.pressure > BUSY_PRESSURE || net.link_used() > BUSY_LINK_USED,
            is_full: host.pressure > FULL_PRESSURE,
            is_backing_off: net.is_backing_off(),
            dropped: host.dropped_share.map(|share| (share * 255.0) as u8),
        }
    }
}

fn usual_round_trip(net: &Net) -> Duration {
    let known = net.peers().into_iter().filter_map(|peer| net.round_trip(peer));
    let mut sample = Vec::from_iter(known.take(ROUND_TRIPS_SAMPLED));
    sample.sort();
    sample.get(sample.len() / 2).copied().unwrap_or_default()
}

/// A hash of the first bytes of an address.
fn prefix_hash(address: Option<IpAddr>, v4_bytes: usize, v6_bytes: usize) -> u16 {
    let hash = match address {
        Some(IpAddr::V4(address)) => blake3::hash(&address.octets()[..v4_bytes]),
        Some(IpAddr::V6(address)) => blake3::hash(&address.octets()[..v6_bytes]),
        None => blake3::hash(&[]),
    };
    u16::from_le_bytes([hash.as_bytes()[0], hash.as_bytes()[1]])
}
