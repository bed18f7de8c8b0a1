//! Keeps parts and copies off the members that most others can reach only through relays (journal/cost-of-nat.md).
//!
//! Open members' uplinks carry all that is relayed. A relay sends both halves of a call, which are 2.5 times its reply.
//! So once two fifths of a host's callers are relayed, open members would send less if they answered the calls themselves.

use std::collections::BTreeMap;

use hivemesh_net::Connectivity;

use super::MemberReport;
use super::members::MemberTable;

/// A member's weight falls from 1 to the least between these shares of relayed peers. It falls gradually, so that one
/// arrival never moves many parts.
const RELAYED_SHARES: (f32, f32) = (0.4, 0.6);
/// Such a member gets work only when the others have no room.
const WEIGHT_MIN: f32 = 1e-3;

/// For each kind of member that is present, the share of the others that need relays to reach it.
pub struct Directness(BTreeMap<Connectivity, f32>);

impl Directness {
    pub fn of(members: &MemberTable) -> Self {
        let mut counts = BTreeMap::<Connectivity, f32>::new();
        members.available().for_each(|(_, report)| *counts.entry(report.connectivity).or_default() += 1.0);
        let peers = (counts.values().sum::<f32>() - 1.0).max(1.0);
        let relayed_share = |kind: Connectivity| {
            // Every member may call a host, and those that find its router's table full come through relays.
            if kind.flows_max.is_some_and(|flows| (flows as f32) < members.in_swarm) {
                return 1.0;
            }
            let relayed = counts.iter().filter(|&(&other, _)| kind.needs_relay_to(other));
            let relayed: f32 = relayed.map(|(&other, count)| count - f32::from(other == kind)).sum();
            relayed / peers
        };
        Self(counts.keys().map(|&kind| (kind, relayed_share(kind))).collect())
    }

    pub fn relayed_share(&self, report: &MemberReport) -> f32 {
        self.0.get(&report.connectivity).copied().unwrap_or(0.0)
    }

    pub fn weight(&self, report: &MemberReport) -> f32 {
        let (low, high) = RELAYED_SHARES;
        ((high - self.relayed_share(report)) / (high - low)).clamp(WEIGHT_MIN, 1.0)
    }
}
