//! Who is offline, resting or too slow.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::pace::Pace;
use super::swarm_view::MemberRow;
use crate::words;

/// For the organiser's `status`. Each member is a name, if it has one, and the start of its id.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RollCall {
    pub online: usize,
    pub offline: Vec<String>,
    #[serde(default)]
    pub resting: Vec<String>,
    pub too_slow: Vec<String>,
    /// While they train.
    pub pace: Option<Pace>,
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
            offline: those(|member| {
                !(member.online || member.unasked || member.has_left || member.is_resting)
            }),
            resting: those(|member| member.is_resting),
            too_slow: those(|member| member.too_slow),
            pace: Pace::of(&Vec::from_iter(
                members.iter().filter_map(|one| Some((one.effort?, one.tokens_per_s))),
            )),
        }
    }
}

impl fmt::Display for RollCall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} online", self.online)?;
        let groups = [("offline", &self.offline), ("resting", &self.resting), ("too slow", &self.too_slow)]
            .into_iter();
        groups
            .filter(|(_, names)| !names.is_empty())
            .try_for_each(|(what, names)| write!(f, "; {what}: {}", words::list(names)))
    }
}
