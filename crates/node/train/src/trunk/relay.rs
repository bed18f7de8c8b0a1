//! A trainer with uplink to spare follows one stripe of the shards at their owners, and passes it on to other trainers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_ids::stand_in::scaled;
use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_net::Class;
use hivemesh_protocol::feed::{Bundle, FollowRelay, Held, News, stripe_of, stripes};
use hivemesh_protocol::trunk::delta_bytes_per_s;

use super::TrunkExchange;

/// A relay gives its followers this share of what its uplink has beyond [`UPLINK_KEPT`]. Links of 10 to 50 Mbps then
/// have about half as many places again as the trainers need.
const UPLINK_SHARE: f64 = 0.25;
/// 10 Mbps, in bytes a second. A narrower link's own training needs all of it.
const UPLINK_KEPT: f64 = 1_250_000.0;
/// With its sources, a trainer then has at most 80 neighbours in the trees, which may each take a flow of its router.
const FOLLOWERS_MAX: usize = 64;
/// A relay takes its stripe from dozens of owners, so with room for fewer it would save them little.
const FOLLOWERS_MIN: usize = 4;
/// A relay seeks no more followers once all but its own training takes this share of its uplink.
const UPLINK_USED_MAX: f64 = 0.55;
/// A follower that has not asked for this long has gone.
const PLACE_KEPT_FOR: Duration = Duration::from_secs(5);
/// A follower may take this many times a mean stripe's bytes, since stripes differ and it may have fallen behind.
const STRIPES_PER_FOLLOWER_MAX: f64 = 4.0;
/// A reply that would wait longer for the uplink is not sent, and its follower goes elsewhere.
const BACKLOG_MAX: Duration = Duration::from_secs(1);

/// A relay's followers, each with the time by which what it has been sent is within its rate. No clock and no I/O.
#[derive(Default)]
pub struct Followers(BTreeMap<PeerId, Instant>);

impl Followers {
    fn count(&mut self, now: Instant) -> usize {
        self.0.retain(|_, paid| now < *paid + PLACE_KEPT_FOR);
        self.0.len()
    }

    /// If there are more than `places`, those that ask first lose theirs. One that has taken too much must wait.
    fn admit(&mut self, follower: PeerId, places: usize, now: Instant) -> bool {
        if self.0.get(&follower).is_some_and(|&paid| paid > now + PLACE_KEPT_FOR) {
            return false;
        }
        let paid = self.0.remove(&follower).map_or(now, |paid| paid.max(now));
        let has_room = self.count(now) < places;
        self.0.extend(has_room.then_some((follower, paid)));
        has_room
    }

    fn note_sent(&mut self, follower: PeerId, bytes: usize) {
        let bytes_per_s = STRIPES_PER_FOLLOWER_MAX * delta_bytes_per_s() / stripes() as f64;
        self.0
            .entry(follower)
            .and_modify(|paid| *paid += Duration::from_secs_f64(bytes as f64 / bytes_per_s));
    }
}

fn places_for(uplink_bytes_per_s: f64, cpu_share: f32) -> usize {
    let spare = UPLINK_SHARE * (uplink_bytes_per_s - scaled(UPLINK_KEPT));
    let places = (spare * stripes() as f64 / delta_bytes_per_s()).min(FOLLOWERS_MAX as f64);
    Some((places * f64::from(cpu_share)) as usize)
        .filter(|&places| places >= scaled(FOLLOWERS_MIN))
        .unwrap_or(0)
}

impl TrunkExchange {
    pub(super) fn serve_followers(self: &Arc<Self>) {
        let weak = Arc::downgrade(self);
        self.client.net().serve(move |follower, FollowRelay(held)| {
            std::future::ready(weak.upgrade().and_then(|exchange| exchange.relay(follower, &held)))
        });
    }

    /// The stripe that it relays, unless it has no places. Members' ids spread them evenly over the stripes.
    pub(super) fn own_stripe(&self) -> Option<usize> {
        (self.places() > 0).then(|| usize::from(self.client.net().id().0[31]) % stripes())
    }

    /// The same, if it wants more followers.
    pub(super) fn offer(&self) -> Option<u8> {
        let [uplink, _] = self.client.net().link_loads();
        let has_room = self.followers.lock().count(self.client.world().now()) < self.places();
        Some(self.own_stripe().filter(|_| has_room && uplink.others < UPLINK_USED_MAX)? as u8)
    }

    /// A member that is hard to reach has none: what it passed on would also cross open members' links, once each way.
    fn places(&self) -> usize {
        let net = self.client.net();
        match self.is_following() && !net.connectivity().is_hard_to_reach() {
            true => places_for(net.uplink_bytes_per_s() as f64, self.client.world().cpu_share()),
            false => 0,
        }
    }

    fn relay(&self, follower: PeerId, held: &Held) -> Option<Bundle> {
        let (net, stripe, now) = (self.client.net(), self.own_stripe()?, self.client.world().now());
        let member = net.member_behind(follower);
        if net.uplink_backlog(Class::Call) > BACKLOG_MAX
            || !self.followers.lock().admit(member, self.places(), now)
        {
            return None;
        }
        let news_of = |part: PartId, held: Version| {
            let copy = self.shards.get(&part).filter(|_| stripe_of(part) == stripe)?.copy.lock();
            let current = copy.confirmed().filter(|_| !copy.is_in_doubt)?;
            let (latest, signature) = copy.relayed.as_deref().map(|(change, it)| (change, *it)).unzip();
            // A copy that is out of date itself may still be newer than the follower's.
            Some(News::since(held, current, latest, |_| signature.unwrap_or_default()))
                .filter(|news| copy.is_current(now) || matches!(news, News::Changed(_)))
        };
        let bundle = Bundle::of(held, |part, version| news_of(part, version).unwrap_or(News::Lacking));
        self.followers.lock().note_sent(member, bundle.wire_bytes());
        Some(bundle)
    }
}

#[test]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
fn places_follow_the_uplink_and_are_given_up_when_it_narrows() {
    let places = [11.0, 20.0, 50.0, 1000.0].map(|mbps| places_for(mbps * 125_000.0, 1.0));
    assert_eq!(places, [0, 11, 44, 64]);

    let (mut followers, now) = (Followers::default(), Instant::now());
    let mut admitted = |places| (0..10).filter(|&id| followers.admit(PeerId([id; 32]), places, now)).count();
    assert_eq!([6, 6, 4, 4].map(&mut admitted), [6, 6, 4, 4]);
    assert!(followers.admit(PeerId([99; 32]), 1, now + PLACE_KEPT_FOR));
}

#[test]
#[allow(clippy::disallowed_methods, reason = "any instant will do")]
fn a_follower_that_asks_without_end_gets_no_more_than_its_rate() {
    let (mut followers, began, greedy) = (Followers::default(), Instant::now(), PeerId([1; 32]));
    let mut sent = 0;
    for now in (0..10_000).map(|turn| began + Duration::from_millis(10 * turn)) {
        if followers.admit(greedy, 10, now) {
            followers.note_sent(greedy, 64_000);
            sent += 64_000;
        }
    }
    assert!((11_000_000..12_500_000).contains(&sent), "{sent} bytes in 100 s");
}
