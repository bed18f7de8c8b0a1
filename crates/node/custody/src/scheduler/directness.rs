//! Keeps parts and copies off the members that most others can reach only through relays (journal/cost-of-nat.md).
//!
//! Open members' uplinks carry all that is relayed. A relay sends both halves of a call, which are 2.5 times its reply.
//! So once two fifths of a host's callers are relayed, open members would send less if they answered the calls themselves.

use std::collections::BTreeMap;

use hivemesh_net::{Connectivity, NatKind};

use super::MemberReport;
use super::members::MemberTable;

/// A member's weight falls from 1 to the least between these shares of relayed peers. It falls gradually, so that one
/// arrival never moves many parts.
const RELAYED_SHARES: (f32, f32) = (0.4, 0.6);
/// Such a member gets work only when the others have no room.
const WEIGHT_MIN: f32 = 1e-3;
/// With groups, a member behind symmetric NAT only trains once it needs relays to this share of the others. Hosting takes
/// little of a link there, so others can well take its part, and a relayed answer is often the last of its round.
const SYMMETRIC_RELAYED_SHARE_MAX: f32 = 0.2;

/// The weight of each kind of member that is present.
pub struct Directness(BTreeMap<Connectivity, f32>);

impl Directness {
    pub fn of(members: &MemberTable) -> Self {
        let mut counts = BTreeMap::<Connectivity, f32>::new();
        members.available().for_each(|(_, report)| *counts.entry(report.connectivity).or_default() += 1.0);
        let peers = (counts.values().sum::<f32>() - 1.0).max(1.0);
        let weight = |kind: Connectivity| {
            let relayed = counts.iter().filter(|&(&other, _)| kind.needs_relay_to(other));
            let relayed: f32 = relayed.map(|(&other, count)| count - f32::from(other == kind)).sum();
            // Every member may call a host, and those that find its router's table full come through relays.
            let lacks_flows = kind.flows_max.is_some_and(|flows| (flows as f32) < members.in_swarm);
            let is_hard_to_reach = members.has_groups
                && kind.ipv4 == Some(NatKind::Symmetric)
                && relayed / peers > SYMMETRIC_RELAYED_SHARE_MAX;
            if lacks_flows || is_hard_to_reach {
                return WEIGHT_MIN;
            }
            let (low, high) = RELAYED_SHARES;
            ((high - relayed / peers) / (high - low)).clamp(WEIGHT_MIN, 1.0)
        };
        Self(counts.keys().map(|&kind| (kind, weight(kind))).collect())
    }

    pub fn weight(&self, report: &MemberReport) -> f32 {
        self.0.get(&report.connectivity).copied().unwrap_or(1.0)
    }
}
