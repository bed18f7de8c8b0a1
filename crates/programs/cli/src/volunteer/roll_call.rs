//! Who is offline, and who is too slow for the experts that it hosts.

use std::fmt;

use hivemesh_node::Profile;
use serde::{Deserialize, Serialize};

use super::swarm_view::MemberRow;
use crate::words;

/// Of the usual expert's traffic. A guess at what balanced routing never gives.
const STARVED_SHARE: f32 = 0.25;
/// Experts must learn from three quarters of their rows.
const DROPPED_SHARE_MAX: f32 = 0.25;

/// What the mean expert of a member takes.
#[derive(Clone, Copy)]
pub struct ExpertTraffic {
    uplink_share: f32,
    bytes_per_s: f32,
    uplink_bytes_per_s: f32,
}

impl ExpertTraffic {
    /// The model's first `experts` parts are experts.
    fn of(profile: &Profile, experts: u32) -> Option<Self> {
        let loads =
            Vec::from_iter(profile.loads.iter().filter(|(part, _)| part.0 < experts).map(|&(_, load)| load));
        let uplink_share = (!loads.is_empty()).then(|| loads.iter().sum::<f32>() / loads.len() as f32)?;
        let uplink_bytes_per_s = profile.uplink_bytes_per_s as f32;
        Some(Self { uplink_share, bytes_per_s: uplink_share * uplink_bytes_per_s, uplink_bytes_per_s })
    }

    /// The medians over these members.
    pub fn usual<'a>(profiles: impl Iterator<Item = &'a Profile>, experts: u32) -> Self {
        let all = Vec::from_iter(profiles.filter_map(|profile| Self::of(profile, experts)));
        let median = |figure: fn(&Self) -> f32| {
            let mut figures = Vec::from_iter(all.iter().map(figure));
            figures.sort_by(f32::total_cmp);
            figures.get(figures.len() / 2).copied().unwrap_or_default()
        };
        Self {
            uplink_share: median(|one| one.uplink_share),
            bytes_per_s: median(|one| one.bytes_per_s),
            uplink_bytes_per_s: median(|one| one.uplink_bytes_per_s),
        }
    }

    /// A host that can't keep up first answers late, then asks for fewer rows, and at last is given no experts. A newcomer has
    /// answered little too, but its link is neither busy nor thin.
    pub fn finds_too_slow(self, profile: &Profile, experts: u32) -> bool {
        let is_starved = |own: Self| {
            own.bytes_per_s < STARVED_SHARE * self.bytes_per_s && own.uplink_share > self.uplink_share
        };
        let has_thin_link = (profile.uplink_bytes_per_s as f32) < STARVED_SHARE * self.uplink_bytes_per_s;
        profile.dropped_share > DROPPED_SHARE_MAX
            || Self::of(profile, experts).map_or(has_thin_link, is_starved)
    }
}

/// For the organiser's `status`. Each member is a name, if it has one, and the start of its id.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RollCall {
    pub online: usize,
    pub offline: Vec<String>,
    pub too_slow: Vec<String>,
}

impl RollCall {
    pub fn of(members: &[MemberRow]) -> Self {
        let those = |holds: fn(&&MemberRow) -> bool| {
            members
                .iter()
                .filter(holds)
                .map(|one| format!("{} {:.8}", one.name, one.id).trim().into())
                .collect()
        };
        Self {
            online: members.iter().filter(|member| member.online).count(),
            offline: those(|member| !(member.online || member.unasked || member.has_left)),
            too_slow: those(|member| member.too_slow),
        }
    }
}

impl fmt::Display for RollCall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} online", self.online)?;
        let groups = [("offline", &self.offline), ("too slow", &self.too_slow)].into_iter();
        groups
            .filter(|(_, names)| !names.is_empty())
            .try_for_each(|(what, names)| write!(f, "; {what}: {}", words::list(names)))
    }
}

#[test]
fn a_member_whose_busy_link_carries_little_is_too_slow_and_a_newcomer_is_not() {
    let member = |uplink_bytes_per_s, load| Profile {
        uplink_bytes_per_s,
        loads: vec![(hivemesh_ids::PartId(0), load)],
        ..Profile::default()
    };
    let late = Profile { dropped_share: 0.5, ..member(1000, 0.1) };
    let without_experts = |uplink_bytes_per_s| Profile { uplink_bytes_per_s, ..Profile::default() };
    let all = [
        member(1000, 0.1),
        member(1000, 0.1),
        member(200, 0.4),
        member(20, 0.2),
        member(1000, 0.004),
        late,
        without_experts(20),
        without_experts(1000),
    ];
    let usual = ExpertTraffic::usual(all.iter(), 1);
    assert_eq!(
        all.map(|profile| usual.finds_too_slow(&profile, 1)),
        [false, false, false, true, false, true, true, false]
    );
}
