//! How much work each member should have (`docs/internals/placement.md`). No clock and no I/O.
//!
//! A member's share in each [`Role`] is its capacity over the usual member's. It is set when the member has tested its link.
//! Measurements wander and moves are dear, so after that it follows only a difference that is large or has lasted. No
//! measurement sees every cause of lateness, so a host that loses far more of its rows than others do also gets a limit on
//! its experts.

use std::time::Duration;

use super::members::MemberTable;
use super::placement::expert_mb;
use crate::config::Layout;
use crate::state_machine::CouncilState;
use crate::wire::{Capacity, LinkTest, MemberReport, Role, SHARE_MAX, Shares};

/// A difference within these factors is small: routing biases even it out. They span links of 10 to 50 Mbps.
const ORDINARY: (f32, f32) = (0.25, 3.0);
/// A share is kept while it is within this factor of the right one.
const TOLERATED: f32 = 1.5;
/// A difference that is not large must last this long. A shard's move takes about half of it to pay for itself.
const SMALL_DIFFERENCE_BORNE: Duration = Duration::from_secs(1200);
/// An estimate may dip for a few seconds, as when the processor stalls.
const DIP_BORNE: Duration = Duration::from_secs(8);
/// What a difference must last for each MB of an expert, so that it has cost about as much as the moves would.
const BORNE_PER_MB: Duration = Duration::from_secs(20);
/// A host may lose this share of its rows, and `USUAL_LOSS_FACTOR` times what sound hosts lose. Experts must learn from
/// three quarters of their rows, and the count misses gradients that never arrive.
const LOSS_ALLOWED: f32 = 0.1;
const USUAL_LOSS_FACTOR: f32 = 1.5;
/// Large experts are dear to move, so they stay until their three quarters are at risk.
const LOSS_ALLOWED_OF_LARGE: f32 = 0.2;
/// They stay up to this loss on a far host with time to spare. Its heir would only make another host the farthest.
const LOSS_ALLOWED_FOR_DISTANCE: f32 = 0.5;
/// Where experts are large, a smaller excess over what is allowed must last longer, in proportion.
const EXCESS_COUNTED_IN_FULL: f32 = 0.15;
/// A pause or a burst of losses is over by then. Where experts are large, `BORNE_PER_MB` counts instead.
const LOSS_BORNE: Duration = Duration::from_secs(20);
/// For this long after a cut, half of that loss for half of that time takes the rest of its experts: load was not the
/// cause. So no host is left hovering at the limit.
const PROBATION: Duration = Duration::from_secs(45);
/// Only rows show that a host is in time again, so its limit doubles this often, or once in this long for each MB that
/// it would be given at a time.
const LIMIT_DOUBLES_IN: Duration = Duration::from_secs(600);

/// A member's shares, and the evidence against them.
pub struct Standing {
    pub shares: Shares,
    /// How much of the time that a difference is borne for has passed, in each role.
    borne: [f32; 3],
    /// For how long it has lost more rows than it may.
    losing_for: Duration,
    limited_for: Duration,
    probation_left: Duration,
}

/// What a member is compared with.
#[derive(Debug)]
struct Usual {
    bytes_per_s: [f32; 3],
    dropped_share: f32,
    /// A quarter of the members know their links. Otherwise the faster ones may only seem so.
    is_known: bool,
    /// The farthest quarter of the members have longer round trips.
    round_trip_ms: f32,
    layout: Layout,
}

impl Usual {
    fn share_of(&self, capacity: Capacity, role: Role) -> f32 {
        capacity.bytes_per_s(role, self.layout.has_groups()) / self.bytes_per_s[role as usize]
    }

    fn loss_allowed(&self, report: &MemberReport, leniency: f32) -> f32 {
        let is_only_far = f32::from(report.round_trip_ms) > self.round_trip_ms
            && !report.capacity.is_full
            && !report.is_starved;
        let least = match self.layout.has_large_experts() {
            true if is_only_far => LOSS_ALLOWED_FOR_DISTANCE,
            true => LOSS_ALLOWED_OF_LARGE,
            false => 0.0,
        };
        least.max(leniency * LOSS_ALLOWED + USUAL_LOSS_FACTOR * self.dropped_share)
    }

    /// How long a difference must last, if moves are to answer it.
    fn borne(&self) -> Duration {
        BORNE_PER_MB.mul_f32(expert_mb(self.layout))
    }
}

impl MemberTable {
    /// Brings the available members' shares up to date.
    pub fn review_shares(&mut self, layout: Layout, council_state: &CouncilState) {
        let elapsed = self.now - std::mem::replace(&mut self.shares_reviewed, self.now);
        let served = sorted(self.available().map(|(_, report)| report.councils_served.max(1).into()));
        let usually_served = served.get(served.len() / 2).copied().unwrap_or(1.0);
        self.in_swarm = served.len() as f32 * f32::from(layout.councils()) / usually_served;
        self.has_groups = layout.has_groups();
        let has_placed = council_state.records.values().any(|record| record.owner.is_some());
        let (usual, peers) =
            (self.usual(layout, has_placed), Vec::from_iter(self.available().map(|(peer, _)| peer)));
        let mut owned = vec![[0; 2]; peers.len()];
        for (&part, record) in &council_state.records {
            if let Some(place) = record.owner.and_then(|owner| peers.binary_search(&owner.peer).ok()) {
                owned[place][usize::from(layout.is_shard(part))] += 1;
            }
        }
        for (peer, owned) in peers.into_iter().zip(owned) {
            let Some(member) = self.all.get_mut(&peer) else { continue };
            let Some(report) = &member.report else { continue };
            let standing = member.standing.get_or_insert_with(|| Standing::resumed(report));
            // Until the first placement, the usual member changes with each test that ends.
            if let Some(tested) = report.capacity.as_tested()
                && !(standing.shares.are_tested && has_placed)
            {
                standing.shares.are_tested = true;
                for role in Role::ALL {
                    standing.shares.set(role, usual.share_of(tested, role));
                }
            }
            let is_empty = owned == [0; 2] && report.experts_elsewhere == [0; 2];
            // The last of a crowd aren't waited for. A part that went to one of them might have to move again at once.
            let is_testing = report.capacity.link_test == LinkTest::UnderWay && !standing.shares.are_tested;
            if is_testing && is_empty && layout.has_groups() {
                standing.shares.set(Role::Experts, ORDINARY.0);
                standing.shares.set(Role::Shards, ORDINARY.0);
            }
            for role in Role::ALL {
                standing.follow(role, report, is_empty, &usual, elapsed);
            }
            if self.now.as_millis().is_multiple_of(10_000) {
                let (capacity, shares) = (report.capacity, standing.shares);
                tracing::debug!(%peer, ?owned, ?capacity, ?shares, ?usual, "a member's standing");
            }
            let experts = owned[0] + report.experts_elsewhere.map(u32::from).iter().sum::<u32>();
            standing.limit(report, experts, &usual, elapsed);
        }
    }

    pub fn shares(&self, peer: hivemesh_ids::PeerId) -> Shares {
        self.all.get(&peer).and_then(|member| member.standing.as_ref()).map_or(Shares::EVEN, |one| one.shares)
    }

    /// It goes by quartiles, which a fifth of the members can't set by lying.
    fn usual(&self, layout: Layout, has_placed: bool) -> Usual {
        let steadiest = |capacity: Capacity| capacity.as_tested().filter(|_| !has_placed).unwrap_or(capacity);
        let capacities = || self.available().map(|(_, report)| steadiest(report.capacity));
        let bytes_per_s = Role::ALL.map(|role| {
            let all = sorted(capacities().map(|capacity| capacity.bytes_per_s(role, layout.has_groups())));
            let at = |place: usize| all.get(place).copied().unwrap_or(1.0);
            // Where many are fast, the bound on a share would otherwise leave too much to the slow.
            at(all.len() / 2).max(at(all.len().saturating_sub(1) * 3 / 4) / (SHARE_MAX * TOLERATED.sqrt()))
        });
        // A host that has a limit counts as one of the worst, so that limiting it doesn't raise the bar for the rest.
        let dropped = sorted(self.available().filter_map(|(peer, report)| {
            self.shares(peer).experts_max.map_or(report.capacity.dropped_share(), |_| Some(1.0))
        }));
        let round_trips = sorted(self.available().map(|(_, report)| report.round_trip_ms.into()));
        Usual {
            bytes_per_s,
            dropped_share: dropped.get(dropped.len().saturating_sub(1) / 4).copied().unwrap_or(0.0),
            is_known: 4 * capacities().filter(|capacity| capacity.is_link_known()).count()
                >= capacities().count(),
            round_trip_ms: round_trips.get(round_trips.len() * 3 / 4).copied().unwrap_or(f32::MAX),
            layout,
        }
    }
}

fn sorted(numbers: impl Iterator<Item = f32>) -> Vec<f32> {
    let mut numbers = Vec::from_iter(numbers);
    numbers.sort_by(f32::total_cmp);
    numbers
}

impl Standing {
    fn resumed(report: &MemberReport) -> Self {
        let (borne, losing_for, limited_for, probation_left) = Default::default();
        Self { shares: report.shares.unwrap_or(Shares::EVEN), borne, losing_for, limited_for, probation_left }
    }

    /// Slow bursts count against a member that is late, or that can show neither a test of its link nor answers in time.
    fn believed(&self, report: &MemberReport, usual: &Usual) -> Capacity {
        let capacity = report.capacity;
        let has_proof =
            self.shares.are_tested || (self.shares.hosts(Role::Experts) && capacity.dropped.is_some());
        // One that has lately lost rows may be in time only because it has asked for fewer.
        let is_late = !self.losing_for.is_zero()
            || self.shares.experts_max.is_some()
            || capacity.dropped_share().is_some_and(|share| share > usual.loss_allowed(report, 0.5));
        if has_proof && !is_late { capacity } else { capacity.by_bursts() }
    }

    /// Sets one of the shares by the member's capacity, once the two have differed for long enough.
    fn follow(
        &mut self,
        role: Role,
        report: &MemberReport,
        is_empty: bool,
        usual: &Usual,
        elapsed: Duration,
    ) {
        let (capacity, share) = (self.believed(report, usual), self.shares.get(role));
        let least = match () {
            // That others could serve more is no reason to move a group that its host serves with ease.
            () if role == Role::Experts && usual.layout.has_groups() && !is_empty && !capacity.is_full => {
                share
            }
            () if capacity.is_upper_bound(role) => 0.0,
            () => share.min(1.0),
        };
        let most = match capacity.dropped_share() {
            // Whatever its estimates say, it can't serve what it has.
            Some(dropped) if dropped > usual.loss_allowed(report, 1.0) => share,
            // A processor that serves no calls may only seem fast.
            None if role == Role::Experts && usual.layout.has_large_experts() => share.max(1.0),
            _ if usual.is_known => f32::MAX,
            _ => share.max(1.0),
        };
        let measured = usual.share_of(capacity, role).clamp(least, most);
        let (off, right) = (measured / share, measured.min(SHARE_MAX));
        let large_borne = usual.borne().max(DIP_BORNE);
        let borne = &mut self.borne[role as usize];
        if (right / share).max(share / right) <= TOLERATED {
            *borne = (*borne - elapsed.div_duration_f32(large_borne)).max(0.0);
            return;
        }
        let is_overwhelmed = off < 1.0 && (report.is_slow || self.shares.experts_max.is_some());
        *borne += elapsed.div_duration_f32(match role {
            // These are the cheapest load to take off a link that can't keep up.
            Role::Shards | Role::Copies if is_overwhelmed => DIP_BORNE,
            // A processor that serves no calls may only seem fast.
            Role::Experts if off > 1.0 && capacity.dropped.is_none() => SMALL_DIFFERENCE_BORNE,
            _ if (ORDINARY.0..ORDINARY.1).contains(&off) => SMALL_DIFFERENCE_BORNE,
            _ => large_borne,
        });
        // A slow member that has neither parts nor a test yet is spared them at once.
        if *borne >= 1.0 || (is_empty && !self.shares.are_tested && off < ORDINARY.0) {
            *borne = 0.0;
            self.shares.set(role, right);
        }
    }

    /// Takes experts from a host that has lost too many rows, and much later lets it try more again.
    fn limit(&mut self, report: &MemberReport, experts: u32, usual: &Usual, elapsed: Duration) {
        let (experts_max, size) = (&mut self.shares.experts_max, usual.layout.councils.group_size);
        self.limited_for += elapsed;
        self.probation_left = self.probation_left.saturating_sub(elapsed);
        if self.limited_for >= LIMIT_DOUBLES_IN.mul_f32((expert_mb(usual.layout) * size as f32).max(1.0)) {
            self.limited_for = Duration::ZERO;
            *experts_max = experts_max.filter(|&most| experts >= most).map(|most| 2 * most + size);
        }
        // Until the last cut has taken effect, losses say nothing new.
        let has_settled = experts > 0 && experts_max.is_none_or(|most| experts <= most);
        let dropped_share = report.capacity.dropped_share().filter(|_| has_settled).unwrap_or(0.0);
        let is_on_probation = !self.probation_left.is_zero();
        let leniency = if is_on_probation { 0.5 } else { 1.0 };
        // A host that has asked for fewer rows has good moments, which mustn't wipe out the bad ones.
        let excess = dropped_share - usual.loss_allowed(report, leniency);
        let weight =
            if usual.layout.has_large_experts() { (excess / EXCESS_COUNTED_IN_FULL).min(1.0) } else { 1.0 };
        self.losing_for = match excess > 0.0 {
            true => self.losing_for + elapsed.mul_f32(weight),
            false => self.losing_for.saturating_sub(elapsed / 2),
        };
        if self.losing_for >= LOSS_BORNE.mul_f32(leniency).max(usual.borne()) {
            (self.losing_for, self.limited_for) = Default::default();
            let (groups, served) = (experts.div_ceil(size), 1.0 - dropped_share);
            let kept = match () {
                () if is_on_probation => 0,
                () if size > 1 => ((groups as f32 * served).round() as u32).min(groups - 1),
                () => (groups as f32 * served.min(0.5)) as u32,
            };
            (*experts_max, self.probation_left) = (Some(kept * size), PROBATION);
        }
    }
}
