//! Which members keep their cores for training, in a run with groups (`journal/who-hosts-and-who-trains.md`).
//!
//! Hosting a group takes cores and little link. Training takes both, and its steps are shorter where it has the cores to
//! itself. So the widest links train, and the middling ones host two groups each.

use super::directness::Directness;
use super::members::MemberTable;
use crate::config::Layout;
use crate::wire::{MemberReport, Role};

/// Training is about this share of `loom`'s arithmetic, and hosting is the rest.
const TRAINERS_SHARE: f32 = 0.36;
/// A member that more than this share of the others reach only through relays makes rounds longer as a host.
const RELAYED_SHARE_MAX: f32 = 0.25;

/// Members that are hard to reach come first, and then the wider links. Positive floats are in the same order as their bits.
type Rank = (u32, u64);

pub struct Trainers {
    directness: Directness,
    /// Those who rank higher are kept for training.
    last_host: Rank,
}

impl Trainers {
    pub fn of(members: &MemberTable, layout: Layout) -> Self {
        let mut trainers = Self { directness: Directness::of(members), last_host: (u32::MAX, u64::MAX) };
        if !layout.has_groups() {
            return trainers;
        }
        // Those whose links are too narrow to host only train anyway.
        let able = members.available().filter(|&(peer, _)| members.shares(peer).hosts(Role::Experts));
        let mut ranks = Vec::from_iter(able.filter_map(|(_, report)| trainers.rank(report)));
        ranks.sort_unstable();
        let hosts_wanted = (members.available().count() as f32 * (1.0 - TRAINERS_SHARE)) as usize;
        let Some(&last_host) = ranks.get(hosts_wanted).or(ranks.last()) else { return trainers };
        // With fewer groups than would-be hosts, it is hosts that are scarce, and they need the best links themselves.
        let groups = (layout.shards_from / layout.councils.group_size) as f32;
        let has_enough_groups = groups >= (1.0 - TRAINERS_SHARE) * members.in_swarm;
        trainers.last_host = if has_enough_groups { last_host } else { last_host.max((0, u64::MAX)) };
        trainers
    }

    /// It goes by the test of the link, of which all councils are told the same.
    fn rank(&self, report: &MemberReport) -> Option<Rank> {
        let relayed = Some(self.directness.relayed_share(report)).filter(|&share| share > RELAYED_SHARE_MAX);
        Some((relayed.unwrap_or(0.0).to_bits(), report.capacity.as_tested()?.link_bytes_per_s()))
    }

    pub fn include(&self, report: &MemberReport) -> bool {
        self.rank(report).is_some_and(|rank| rank > self.last_host)
    }
}
