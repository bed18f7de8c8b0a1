//! Following a large trunk, so that no step waits for it (`docs/internals/trunk.md`).
//!
//! Each stripe of the shards comes from one relay, or else straight from its shards' owners. A relay that fails in any way is
//! simply left: the owners take its place until another is found.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hivemesh_client::{CachedShard, CallError};
use hivemesh_ids::stand_in::scaled;
use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_protocol::feed::{
    AskRelays, Bundle, FOLLOWED_MAX, FollowOwner, FollowRelay, Held, NEWS_AWAITED, News, Relays, stripe_of,
    stripes,
};
use hivemesh_protocol::trunk::delta_bytes_per_s;
use hivemesh_world::Task;
use parking_lot::Mutex;
use rand::Rng as _;
use rand::seq::IndexedRandom as _;
use tokio::sync::Notify;

use super::TrunkExchange;
use super::copies::Published;

/// Among fewer hosts, owners have few followers and each sends them many shards at once. A relay would only add its delay.
const HOSTS_FOR_RELAYS: usize = 24;
/// A source is asked at most this many times in a step's duration, and so adds a sixteenth to a turnaround.
const ASKS_PER_STEP: u32 = 8;
const PAUSE_MIN: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// For a round trip of a second, a queue and a lost packet.
const REPLY_AWAITED: Duration = Duration::from_secs(4);
/// The mean time between two searches for a stripe's relay.
const SEEK_EVERY: Duration = Duration::from_secs(4);
/// For each stripe, so many of the last relays that failed are not tried again.
const RELAYS_SHUNNED: usize = 4;
/// A relay is left once it is late with more than one in this many of its shards. Fewer may be their owners' fault.
const LATE_ONE_IN: usize = 8;
/// How often the shards' owners are read again.
const PLAN_EVERY: Duration = Duration::from_secs(1);
/// One change in this many is measured for the report.
const DRIFT_SAMPLED_ONE_IN: u64 = 64;

struct Follower {
    exchange: Arc<TrunkExchange>,
    /// The stripes that come from a relay.
    relayed: Mutex<Vec<bool>>,
    relay_left: Notify,
}

/// What a request says of one shard, and the weights that its answer will apply to.
struct Asked {
    part: PartId,
    version: Version,
    base: CachedShard,
}

/// Why a relay was left.
#[derive(Clone, Copy, PartialEq)]
enum Fault {
    Full,
    Silent,
    Lacking,
    Late,
    Forged,
}

/// Follows for as long as it is polled.
pub async fn run(exchange: Arc<TrunkExchange>) {
    let world = exchange.client.world().clone();
    let follower =
        Arc::new(Follower { exchange, relayed: vec![false; stripes()].into(), relay_left: Notify::new() });
    let _relays =
        Vec::from_iter((0..stripes()).map(|stripe| world.spawn_owned(follower.clone().keep_relay(stripe))));
    let mut following = BTreeMap::<PeerId, (Vec<PartId>, Task)>::new();
    loop {
        let plan = follower.shards_by_owner();
        // A request may be waiting at an owner, and knows nothing of the shards that have been added since.
        following.retain(|owner, (parts, _)| plan.get(owner) == Some(parts));
        for (owner, parts) in plan {
            let follow = || (parts.clone(), world.spawn_owned(follower.clone().follow_owner(owner, parts)));
            following.entry(owner).or_insert_with(follow);
        }
        world.within(PLAN_EVERY, follower.relay_left.notified()).await;
    }
}

impl TrunkExchange {
    /// The least time between two requests to one source.
    pub(super) fn follow_pause(&self) -> Duration {
        self.step_time().map_or(PAUSE_MAX, |time| (time / ASKS_PER_STEP).clamp(PAUSE_MIN, PAUSE_MAX))
    }
}

impl Follower {
    /// Those that no relay brings.
    fn shards_by_owner(&self) -> BTreeMap<PeerId, Vec<PartId>> {
        let (client, relayed, mut plan) =
            (&self.exchange.client, self.relayed.lock(), BTreeMap::<_, Vec<_>>::new());
        for &part in self.exchange.shards.keys().filter(|&&part| !relayed[stripe_of(part)]) {
            if let Some((owner, _)) = client.owner(part).zip(self.asked(part)) {
                plan.entry(owner).or_default().push(part);
            }
        }
        plan.retain(|&owner, _| !client.net().is_silent(owner));
        plan
    }

    /// `None` for a copy that only a pull can bring up to date.
    fn asked(&self, part: PartId) -> Option<Asked> {
        let (epoch, copy) = (self.exchange.client.epoch(part), self.exchange.shards[&part].copy.lock());
        let version = copy.confirmed().filter(|_| !copy.is_in_doubt && !copy.is_behind(epoch))?;
        Some(Asked { part, version, base: copy.held.clone() })
    }

    /// Those that have waited longest come first, since a long reply leaves out the last.
    fn request(&self, parts: &[PartId]) -> (Held, Vec<Asked>) {
        let mut asked = Vec::from_iter(parts.iter().filter_map(|&part| self.asked(part)));
        asked.sort_by_cached_key(|one| self.exchange.shards[&one.part].copy.lock().heard);
        asked.truncate(FOLLOWED_MAX);
        (Held(asked.iter().map(|one| (one.part, one.version)).collect()), asked)
    }

    async fn follow_owner(self: Arc<Self>, owner: PeerId, parts: Vec<PartId>) {
        let (net, world) = (self.exchange.client.net(), self.exchange.client.world());
        loop {
            self.wait_for_link().await;
            let ((held, asked), began) = (self.request(&parts), world.now());
            let request = FollowOwner { held, offer: self.exchange.offer() };
            let reply = net.call(owner, &request, began + NEWS_AWAITED + REPLY_AWAITED).await;
            let pause = match self.note_reply(reply) {
                Ok(Some(bundle)) => self.take(asked, bundle, true).await,
                _ => None,
            };
            world.sleep_until(began + pause.unwrap_or(PAUSE_MAX)).await;
        }
    }

    async fn keep_relay(self: Arc<Self>, stripe: usize) {
        let (client, mut shunned) = (&self.exchange.client, VecDeque::new());
        let parts =
            Vec::from_iter(self.exchange.shards.keys().copied().filter(|&part| stripe_of(part) == stripe));
        let mut rng = client.world().rng();
        loop {
            client.world().sleep(SEEK_EVERY.mul_f32(rng.random_range(0.5..1.5))).await;
            let wants_relay =
                client.hosts() > scaled(HOSTS_FOR_RELAYS) && self.exchange.own_stripe() != Some(stripe);
            let Some(owner) =
                parts.choose(&mut rng).filter(|_| wants_relay).and_then(|&part| client.owner(part))
            else {
                continue;
            };
            for relay in self.relays_known_to(owner, stripe).await {
                if shunned.contains(&relay) {
                    continue;
                }
                let fault = self.follow_relay(relay, stripe, &parts).await;
                if fault != Fault::Full {
                    shunned.truncate(RELAYS_SHUNNED - 1);
                    shunned.push_front(relay);
                }
                if std::mem::take(&mut self.relayed.lock()[stripe]) {
                    client.world().meter().count("trunk_relays_left", fault.name(), 1);
                    self.relay_left.notify_one();
                    break;
                }
            }
        }
    }

    /// The nearest first. One that is connected already also needs no new flow of the router.
    async fn relays_known_to(&self, owner: PeerId, stripe: usize) -> Vec<PeerId> {
        let (net, world) = (self.exchange.client.net(), self.exchange.client.world());
        let Ok(Relays(contacts)) =
            net.call(owner, &AskRelays(stripe as u8), world.now() + REPLY_AWAITED).await
        else {
            return Vec::new();
        };
        let learnt =
            contacts.into_iter().filter_map(|contact| Some(contact.id()).filter(|_| net.learn(contact)));
        let mut relays = Vec::from_iter(learnt.filter(|&relay| relay != net.id() && !net.is_relayed(relay)));
        relays.sort_by_cached_key(|&relay| net.round_trip(relay).unwrap_or(Duration::MAX));
        relays
    }

    /// The stripe stays with its owners until the relay has answered once.
    async fn follow_relay(&self, relay: PeerId, stripe: usize, parts: &[PartId]) -> Fault {
        let (net, world) = (self.exchange.client.net(), self.exchange.client.world());
        let mut last = world.now();
        parts.iter().for_each(|part| self.exchange.shards[part].copy.lock().was_late = false);
        // This node may have become a relay, and a tree is no deeper than two.
        while self.exchange.own_stripe() != Some(stripe) {
            self.wait_for_link().await;
            let ((held, asked), began) = (self.request(parts), world.now());
            let since = began - std::mem::replace(&mut last, began);
            let bytes = delta_bytes_per_s() / stripes() as f64 * since.min(REPLY_AWAITED).as_secs_f64();
            let reply =
                net.call_expecting(relay, &FollowRelay(held), bytes as usize, began + REPLY_AWAITED).await;
            let pause = match self.note_reply(reply) {
                Ok(Some(bundle)) if lacks_most(&bundle, parts.len()) => return Fault::Lacking,
                Ok(Some(bundle)) => self.take(asked, bundle, false).await,
                Ok(None) => return Fault::Full,
                Err(CallError::Congested) => Some(PAUSE_MAX),
                Err(_) => return Fault::Silent,
            };
            let Some(pause) = pause else { return Fault::Forged };
            self.relayed.lock()[stripe] = true;
            let is_late = |part: &&PartId| self.exchange.shards[part].copy.lock().was_late;
            if parts.iter().filter(is_late).count() * LATE_ONE_IN > parts.len() {
                return Fault::Late;
            }
            world.sleep_until(began + pause).await;
        }
        Fault::Full
    }

    async fn wait_for_link(&self) {
        while self.exchange.is_congested() {
            self.exchange.client.world().sleep(PAUSE_MAX).await;
        }
    }

    fn note_reply<T>(&self, reply: Result<T, hivemesh_net::CallError>) -> Result<T, CallError> {
        let reply = reply.map_err(CallError::from);
        self.exchange.note_pull(reply.as_ref().err());
        reply
    }

    /// Brings the copies up to date, and returns the pause until the next request. `None` if any change was false.
    async fn take(&self, asked: Vec<Asked>, Bundle(all): Bundle, is_from_owner: bool) -> Option<Duration> {
        let (exchange, world) = (&self.exchange, self.exchange.client.world());
        let is_cut_short = all.len() < asked.len() && all.iter().any(|news| news.wire_bytes() > 0);
        let mut changes = Vec::new();
        for (Asked { part, version, base }, news) in asked.into_iter().zip(all) {
            let mut copy = exchange.shards[&part].copy.lock();
            match news {
                News::Unchanged => copy.note_unchanged(world.now()),
                // No change leads out of its follower's epoch.
                News::Changed(signed) if !signed.0.version.same_epoch(version) => return None,
                News::Changed(signed) if signed.0.version > version => changes.push((part, base, signed)),
                // A relay that lacks a version most often waits for it too.
                _ if is_from_owner => copy.note_broken(),
                _ => {}
            }
        }

        let client = exchange.client.clone();
        let apply = move |(part, base, signed): (PartId, CachedShard, Box<_>)| {
            let result = client.apply_change(part, &signed, &base.weights);
            if let Some((weights, _)) = &result
                && (u64::from(part.0) ^ signed.0.version.step).is_multiple_of(DRIFT_SAMPLED_ONE_IN)
            {
                let drift = weights.distance_from(&base.weights);
                client.world().meter().observe("trunk_drift_percent", 100.0 * f64::from(drift));
            }
            (part, signed, result)
        };
        let (timer, has_changes) = (exchange.clone(), !changes.is_empty());
        let apply_all = move || timer.timed("deltas", || Vec::from_iter(changes.into_iter().map(apply)));
        let applied = if has_changes { world.compute(apply_all).await } else { Vec::new() };

        let (own_stripe, mut is_true) = (exchange.own_stripe().filter(|_| is_from_owner), true);
        for (part, signed, result) in applied {
            let (mut copy, version) = (exchange.shards[&part].copy.lock(), signed.0.version);
            let Some((weights, served)) = result else {
                copy.note_broken();
                // The shard may have had an heir meanwhile.
                is_true &= exchange.client.owner_of_version(part, version).is_none();
                continue;
            };
            let published = Published { output: weights.into(), version, weights: signed.0.weights };
            // A pull may have brought the same version meanwhile, but nothing that a relay can pass on.
            if copy.confirmed().is_none_or(|ours| ours > version)
                || exchange.is_unlike_the_rest(part, &mut copy, &published)
            {
                continue;
            }
            copy.take_change(published, served, world.now());
            let (earlier, (change, signature)) = (copy.relayed.take().map(|earlier| earlier.0), *signed);
            copy.relayed =
                (own_stripe == Some(stripe_of(part))).then(|| Box::new((change.after(earlier), signature)));
            // Otherwise it would keep the old weights in memory until the next step.
            let _checked_already = exchange.template.lock().load_shard(part, copy.held.weights.clone());
            world.meter().count("trunk_versions_followed", if is_from_owner { "owner" } else { "relay" }, 1);
        }
        is_true.then(|| if is_cut_short { Duration::ZERO } else { exchange.follow_pause() })
    }
}

/// A crash or a slow owner leaves a relay without only a few of its shards.
fn lacks_most(Bundle(all): &Bundle, shards: usize) -> bool {
    2 * all.iter().filter(|news| matches!(news, News::Lacking)).count() > shards
}

impl Fault {
    fn name(self) -> &'static str {
        match self {
            Self::Full => "full",
            Self::Silent => "silent",
            Self::Lacking => "lacking",
            Self::Late => "late",
            Self::Forged => "forged",
        }
    }
}
