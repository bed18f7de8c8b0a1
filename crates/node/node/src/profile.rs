//! A member's profile, which it gives when another's web page asks. Nobody checks that it is true.

use std::net::SocketAddr;

use hivemesh_ids::{PartId, PeerId};
use hivemesh_net::{Class, Net, Purpose, Rpc};
use serde::{Deserialize, Serialize};

use crate::ASK_TIMEOUT;

/// About one for every three pixels of the page's plot.
pub const CURVE_POINTS_MAX: usize = 240;
/// A profile lists the load of this many parts, which only a node of a very small swarm exceeds.
const LOADS_MAX: usize = 4608;
const TOO_OLD_MAX: usize = 16;
pub(crate) const NAME_CHARS_MAX: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    pub name: String,
    /// The newest version of the wire that it speaks.
    pub protocol: u8,
    /// Nodes that it has lately refused as too old. They can't connect, so this is how the organiser hears of them.
    pub too_old: Vec<SocketAddr>,
    /// Whether its key has lately run in another place too.
    pub has_duplicate: bool,
    /// It is handing over, in a run that stands still, and has had nothing to save since it began.
    pub is_stopping: bool,
    /// Over all of the node's lives in this run.
    pub tokens: u64,
    pub answers: u64,
    pub online_s: u64,
    pub tokens_per_s: f32,
    /// How it has served at best in the last half minute. `None` until it has run for that long.
    pub at_best: Option<Service>,
    pub effort: Option<Effort>,
    pub uplink_bytes_per_s: u64,
    /// Its count of the whole swarm's tokens.
    pub swarm_tokens: Option<u64>,
    /// The parts that it runs, each with the share of its uplink that the part uses.
    pub loads: Vec<(PartId, f32)>,
    /// Its training loss, oldest first.
    pub curve: Vec<LossPoint>,
}

/// What a member has lately been doing, and what keeps it from doing more.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Effort {
    pub is_training: bool,
    pub bottleneck: Bottleneck,
    /// These two are what it uses, and what it has.
    pub cores: [f32; 2],
    pub upload_bytes_per_s: [f32; 2],
    pub steps_per_s: f32,
    /// The seconds of its steps in each second: computing, waiting for experts, and waiting for the trunk.
    pub step_phases: [f32; 3],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Bottleneck {
    #[default]
    Nothing,
    MemoryLimit,
    OtherPrograms,
    Processor,
    /// The memory that its steps may take.
    Memory,
    /// Their links or processors.
    OtherMembers,
    /// The swarm lets no one member teach far more than the rest.
    Influence,
    Upload,
    Download,
}

/// How well a member serves its experts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Service {
    /// The share of its rows that training goes without, because its answers are refused or late.
    pub dropped_share: f32,
    pub uplink_bytes_per_s: f32,
    /// What its mean expert sends, if it has any.
    pub expert_bytes_per_s: Option<f32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LossPoint {
    /// An age, since two machines' calendars needn't agree.
    pub age_s: f32,
    pub bits_per_token: f32,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct AskProfile {
    pub with_curve: bool,
}

impl Rpc for AskProfile {
    type Reply = Profile;
    const METHOD: u8 = 91;
    const CLASS: Class = Class::Call;
    const PURPOSE: Purpose = Purpose::Dht;
    const BYTES_MAX: usize = 8;
    const REPLY_BYTES_MAX: usize = 320 + TOO_OLD_MAX * 20 + LOADS_MAX * 9 + CURVE_POINTS_MAX * 8;
}

impl Profile {
    pub(crate) async fn ask(net: &Net, peer: PeerId, with_curve: bool) -> Option<Self> {
        let profile =
            net.call(peer, &AskProfile { with_curve }, net.world().now() + ASK_TIMEOUT).await.ok()?;
        Some(profile.sanitized())
    }

    /// Bounded and finite.
    pub(crate) fn sanitized(mut self) -> Self {
        let sane = |number: f32| (0.0..1e12).contains(&number);
        self.name = sanitize_name(&self.name);
        self.tokens_per_s = if sane(self.tokens_per_s) { self.tokens_per_s } else { 0.0 };
        self.at_best = self.at_best.filter(|best| {
            [best.dropped_share, best.uplink_bytes_per_s].into_iter().chain(best.expert_bytes_per_s).all(sane)
        });
        self.effort = self.effort.filter(|one| {
            [&one.cores[..], &one.upload_bytes_per_s, &[one.steps_per_s], &one.step_phases]
                .concat()
                .into_iter()
                .all(sane)
        });
        self.too_old.truncate(TOO_OLD_MAX);
        self.loads.retain(|&(_, load)| sane(load));
        self.loads.truncate(LOADS_MAX);
        self.curve.retain(|point| sane(point.age_s) && sane(point.bits_per_token));
        self.curve.truncate(CURVE_POINTS_MAX);
        self
    }
}

/// Shortens a name, and removes control characters and bidirectional overrides.
pub fn sanitize_name(name: &str) -> String {
    name.chars().filter(|&c| !hivemesh_run::steers_display(c)).take(NAME_CHARS_MAX).collect()
}

#[test]
fn golden() {
    hivemesh_testbed::golden::call::<AskProfile>();
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_strangers_profile_is_sanitized(name: String, bits: Vec<u32>) {
            let numbers = || bits.iter().map(|&bits| f32::from_bits(bits)).chain([f32::NAN; 2]);
            let profile = Profile {
                name: format!("\x1b[2J{name}\u{202e}").repeat(9),
                tokens_per_s: f32::INFINITY,
                effort: Some(Effort { cores: [f32::NAN; 2], ..Effort::default() }),
                loads: numbers().map(|load| (PartId(0), load)).collect(),
                curve: numbers().cycle().take(999).map(|x| LossPoint { age_s: x, bits_per_token: x }).collect(),
                ..Profile::default()
            };
            let profile = profile.sanitized();
            prop_assert!(!profile.name.contains(['\x1b', '\u{202e}']), "it can steer");
            prop_assert!(profile.loads.iter().all(|(_, load)| load.is_finite()) && profile.tokens_per_s == 0.0);
            prop_assert!(profile.effort.is_none());
            prop_assert!(profile.curve.iter().all(|point| point.age_s.is_finite()));
            prop_assert!(profile.curve.len() <= CURVE_POINTS_MAX && profile.name.chars().count() <= NAME_CHARS_MAX);
        }
    }
}
