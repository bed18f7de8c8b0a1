//! How new versions of shards reach trainers (`docs/internals/trunk.md`).
//!
//! A *follower* names the versions that it has, and gets what has changed since. Its source is the shard's owner, or
//! a *relay*: another trainer, which follows one *stripe* of the shards at their owners. An owner signs each version's
//! hash, so a relay can delay weights but not falsify them.

use std::time::Duration;

use hivemesh_ids::stand_in::scaled;
use hivemesh_ids::{Fingerprint, PartId, Version};
use hivemesh_model::ShardDelta;
use hivemesh_net::{Class, Contact, Purpose, Rpc, Signature, at_most};
use serde::{Deserialize, Serialize};

use crate::calls::{MESSAGE_BYTES_MAX, OutputBody};

/// The most shards in one request.
pub const FOLLOWED_MAX: usize = 2048;
/// An owner that has nothing new waits this long for it.
pub const NEWS_AWAITED: Duration = Duration::from_secs(6);
/// A small shard publishes four times in a turnaround, and its followers may be sent only one of those.
pub const VERSIONS_SKIPPED_MAX: u64 = 3;
/// The most relays that an owner names at once.
pub const RELAYS_NAMED_MAX: usize = 4;
/// A follower that is further behind pulls the shard from its owner.
pub const DELTAS_KEPT: usize = 8;
/// A reply is ended once it is this long. One from each stripe then takes under a second of the narrowest downlink.
const REPLY_BYTES_WANTED: usize = 64 << 10;

/// How many stripes there are. An owner has this many times fewer followers than there are trainers, and the mean relay
/// has this many.
pub fn stripes() -> usize {
    scaled(16).max(1)
}

/// Neighbouring shards have like shares of the bytes, so they go to different stripes.
pub fn stripe_of(part: PartId) -> usize {
    part.0 as usize % stripes()
}

/// The shards that a follower wants, each with the version that it has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Held(#[serde(deserialize_with = "at_most::<FOLLOWED_MAX, _, _>")] pub Vec<(PartId, Version)>);

/// To an owner, which answers as soon as it has anything new.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FollowOwner {
    pub held: Held,
    /// The stripe that the caller relays, if it has room for more followers.
    pub offer: Option<u8>,
}

/// To a relay, which answers at once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FollowRelay(pub Held);

/// Asks an owner who has lately offered to relay a stripe.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskRelays(pub u8);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Relays(#[serde(deserialize_with = "at_most::<RELAYS_NAMED_MAX, _, _>")] pub Vec<Contact>);

/// A shard's latest version, and what leads to it: the whole weights, or one delta for each of the versions before.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    pub version: Version,
    pub weights: Fingerprint,
    pub body: OutputBody,
}

/// What a source says of one shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum News {
    Unchanged,
    /// With the owner's signature, as in [`crate::provenance::Served::of_one`].
    Changed(Box<(Change, Signature)>),
    /// It can't bring the follower up to date.
    Lacking,
}

/// For the shards that were asked for, in their order. A long reply leaves out the last ones.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Bundle(#[serde(deserialize_with = "at_most::<FOLLOWED_MAX, _, _>")] pub Vec<News>);

impl Change {
    pub fn deltas(&self) -> usize {
        deltas_in(&self.body).len()
    }

    /// Keeps the latest of the `earlier` deltas too, if these go on from them.
    pub fn after(mut self, earlier: Option<Self>) -> Self {
        if let OutputBody::Deltas(deltas) = &mut self.body
            && let Some(Self { version, body: OutputBody::Deltas(mut all), .. }) = earlier
            && steps_between(version, self.version) == Some(deltas.len())
        {
            all.append(deltas);
            all.drain(..all.len().saturating_sub(DELTAS_KEPT));
            *deltas = all;
        }
        self
    }

    /// As much of it as a follower at `held` needs, if it goes back that far.
    fn since(&self, held: Version) -> Option<Self> {
        let steps = steps_between(held, self.version).filter(|&steps| steps > 0)?;
        let body = match &self.body {
            OutputBody::Deltas(deltas) => {
                OutputBody::Deltas(deltas[deltas.len().checked_sub(steps)?..].into())
            }
            whole => whole.clone(),
        };
        Some(Self { body, ..*self })
    }
}

/// The size of a shard's weights, or of its deltas.
pub fn body_bytes(body: &OutputBody) -> usize {
    match body {
        OutputBody::Whole(weights) => weights.wire_bytes(),
        body => deltas_in(body).iter().map(ShardDelta::wire_bytes).sum(),
    }
}

fn deltas_in(body: &OutputBody) -> &[ShardDelta] {
    if let OutputBody::Deltas(deltas) = body { deltas } else { &[] }
}

/// Zero if `to` is the earlier, and `None` across epochs.
fn steps_between(from: Version, to: Version) -> Option<usize> {
    usize::try_from(to.step.saturating_sub(from.step)).ok().filter(|_| from.same_epoch(to))
}

impl News {
    /// What a source that is at `current` says to a follower at `held`.
    pub fn since(
        held: Version,
        current: Version,
        latest: Option<&Change>,
        sign: impl FnOnce(&Change) -> Signature,
    ) -> Self {
        if steps_between(held, current) == Some(0) {
            return Self::Unchanged;
        }
        latest.and_then(|change| change.since(held)).map_or(Self::Lacking, |change| {
            let signature = sign(&change);
            Self::Changed(Box::new((change, signature)))
        })
    }

    pub fn wire_bytes(&self) -> usize {
        if let Self::Changed(signed) = self { body_bytes(&signed.0.body) } else { 0 }
    }
}

impl Bundle {
    pub fn of(held: &Held, mut news_of: impl FnMut(PartId, Version) -> News) -> Self {
        let (mut all, mut bytes) = (Vec::new(), 0);
        for &(part, version) in &held.0 {
            let news = news_of(part, version);
            bytes += news.wire_bytes();
            all.push(news);
            if bytes >= REPLY_BYTES_WANTED {
                break;
            }
        }
        Self(all)
    }

    pub fn wire_bytes(&self) -> usize {
        self.0.iter().map(News::wire_bytes).sum()
    }

    pub fn is_all_unchanged(&self) -> bool {
        self.0.iter().all(|news| matches!(news, News::Unchanged))
    }
}

macro_rules! rpc {
    ($request:ty => $reply:ty, $method:literal) => {
        impl Rpc for $request {
            type Reply = $reply;
            const METHOD: u8 = $method;
            const CLASS: Class = Class::Call;
            const PURPOSE: Purpose = Purpose::Trunk;
            const BYTES_MAX: usize = 32 * FOLLOWED_MAX;
            const REPLY_BYTES_MAX: usize = MESSAGE_BYTES_MAX;
            const EXPANSION: usize = 8;
        }
    };
}

// A source that has no room answers `None`.
rpc!(FollowOwner => Option<Bundle>, 171);
rpc!(FollowRelay => Option<Bundle>, 172);
rpc!(AskRelays => Relays, 173);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn golden() {
        hivemesh_testbed::golden::call::<FollowOwner>();
        hivemesh_testbed::golden::call::<FollowRelay>();
        hivemesh_testbed::golden::call::<AskRelays>();
    }

    fn at(step: u64) -> Version {
        Version { generation: 0, epoch: 1, step }
    }

    fn change(step: u64, body: OutputBody) -> Change {
        Change { version: at(step), weights: Fingerprint([0; 8]), body }
    }

    fn describe(held: Version, latest: &Change) -> String {
        match News::since(held, latest.version, Some(latest), |_| Signature::default()) {
            News::Changed(signed) => format!("{} deltas", signed.0.deltas()),
            news => format!("{news:?}"),
        }
    }

    #[test]
    fn a_follower_gets_the_deltas_since_its_version_if_they_are_kept_and_unbroken() {
        let one = |step| change(step, OutputBody::Deltas(vec![ShardDelta::default()]));
        let latest = (2..=20).fold(one(1), |earlier, step| one(step).after(Some(earlier)));
        assert_eq!(
            [21, 20, 19, 12, 11].map(|step| describe(at(step), &latest)),
            ["Unchanged", "Unchanged", "1 deltas", "8 deltas", "Lacking"]
        );
        assert_eq!(describe(Version { epoch: 2, ..at(20) }, &latest), "Lacking");
        assert_eq!(describe(at(20), &one(22).after(Some(latest))), "Lacking");
    }
}
