//! The date, as most of this node's peers have it. No minority of calendars can move it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
pub use hivemesh_copies::date::own_date_s;
use hivemesh_world::World;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;

use super::Directory;
use crate::limits::CALL_TIME;
use crate::snapshots::DATE_SLACK_S;
use crate::wire::AskDate;

/// A small swarm is asked in full. In a large one where a tenth of the calendars are wrong alike, they make a
/// majority of one reading in a hundred million.
const PEERS_ASKED: usize = 30;
/// The fewest readings whose median withstands one that is wrong.
const READINGS_MIN: usize = 3;
/// Once three quarters have answered, the rest are waited for only this long.
const STRAGGLERS_AWAITED: Duration = Duration::from_secs(1);
/// Between two readings this node's own clock carries the date forward.
const DATE_READ_EVERY: Duration = Duration::from_secs(60);

/// The last reading of the swarm's date.
#[derive(Default)]
pub struct Calendar {
    last: Mutex<Option<Reading>>,
    /// Held while the peers are asked.
    reading: tokio::sync::Mutex<()>,
}

#[derive(Clone, Copy)]
struct Reading {
    swarm_s: u64,
    own_s: u64,
    at: Instant,
}

impl Calendar {
    /// `None` if the last reading is older than `age_max`, or this machine has slept or had its calendar set since.
    pub fn known_s(&self, world: &World, age_max: Duration) -> Option<u64> {
        let Reading { swarm_s, own_s, at } = (*self.last.lock())?;
        let age = world.since(at);
        let has_jumped = own_date_s(world).abs_diff(own_s.saturating_add(age.as_secs())) > DATE_SLACK_S / 2;
        (age <= age_max && !has_jumped).then(|| swarm_s.saturating_add(age.as_secs()))
    }

    pub fn is_due(&self, world: &World) -> bool {
        self.known_s(world, DATE_READ_EVERY).is_none() && self.reading.try_lock().is_ok()
    }
}

/// The swarm's date, from a reading of the last minute.
pub async fn recent_date_s(directory: &Directory) -> Option<u64> {
    date_s_within(directory, DATE_READ_EVERY).await
}

/// The swarm's date, from a reading that is no older than `age_max`.
pub async fn date_s_within(directory: &Directory, age_max: Duration) -> Option<u64> {
    let (calendar, world) = (&directory.calendar, directory.world());
    if let Some(date_s) = calendar.known_s(world, age_max) {
        return Some(date_s);
    }
    let _reading = calendar.reading.lock().await;
    if let Some(date_s) = calendar.known_s(world, age_max) {
        return Some(date_s);
    }
    let swarm_s = swarm_date_s(directory).await?;
    *calendar.last.lock() = Some(Reading { swarm_s, own_s: own_date_s(world), at: world.now() });
    Some(swarm_s)
}

/// Whether `due_s` has come by this node's calendar, or else by the swarm's. If the swarm can't say, it has.
pub async fn has_come(directory: &Directory, due_s: u64) -> bool {
    let due_s = due_s.saturating_sub(DATE_SLACK_S);
    due_s <= own_date_s(directory.world())
        || recent_date_s(directory).await.is_none_or(|date_s| due_s <= date_s)
}

/// In Unix seconds. `None` if too few peers answer.
async fn swarm_date_s(directory: &Directory) -> Option<u64> {
    let (net, world) = (&directory.net, directory.world());
    // A member can make any number of pure clients, so only its own key is asked.
    let may_say = |&peer: &_| peer != net.id() && !net.is_silent(peer) && net.member_behind(peer) == peer;
    let peers = net.peers().into_iter().filter(may_say).choose_multiple(&mut world.rng(), PEERS_ASKED);
    let (stragglers, began) = (peers.len() / 4, world.now());
    let ask = async |peer| (peer, directory.call(peer, &AskDate, CALL_TIME).await);
    let mut replies: FuturesUnordered<_> = peers.into_iter().map(ask).collect();
    // Each is turned into the date at which the peers were asked.
    let mut readings = BTreeMap::from([(net.id(), own_date_s(world))]);
    loop {
        let limit = if replies.len() <= stragglers { STRAGGLERS_AWAITED } else { 2 * CALL_TIME };
        let Some((peer, reply)) = world.within(limit, replies.next()).await.flatten() else { break };
        let waited_s = world.since(began).as_secs();
        readings.extend(reply.ok().flatten().map(|date_s| (peer, date_s.saturating_sub(waited_s))));
    }
    let mut readings: Vec<u64> = readings.into_values().collect();
    readings.sort_unstable();
    // Of two in the middle it takes the earlier, which keeps snapshots longer.
    let median = (readings.len() >= READINGS_MIN).then(|| readings[(readings.len() - 1) / 2])?;
    Some(median.saturating_add(world.since(began).as_secs()))
}
