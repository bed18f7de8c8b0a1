//! The count of tokens that a node shows while it has none: while it is cut off, after a sleep, or with no callers.

use std::time::Duration;

use futures::future::join_all;
use hivemesh_dht::Dht;
use hivemesh_net::Net;
use parking_lot::Mutex;

use super::{ScoreGossip, median};
use crate::{Node, Profile};

/// As many members as score a point of the curve.
const COUNTS_ASKED: usize = 7;
const NOTED_EVERY: Duration = Duration::from_secs(1);
/// As often as a trainer at rest calls a host.
const ASKED_EVERY: Duration = Duration::from_secs(20);
/// For that long after it has come online, while it finds its peers again.
const ASKED_AT_FIRST_EVERY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct LastCount(Mutex<Option<Count>>);

#[derive(Clone, Copy)]
struct Count {
    tokens: u64,
    rollback: u64,
    /// The curve's newest point at the time.
    point_s: Option<u64>,
}

impl LastCount {
    pub fn since(&self, rollback: u64) -> Option<u64> {
        self.0.lock().filter(|count| count.rollback == rollback).map(|count| count.tokens)
    }

    /// Keeps the node's own count, or else other members', until the curve has a newer one.
    pub async fn follow(&self, node: &Node, curve: &ScoreGossip) {
        let (net, world) = (node.net(), node.net().world());
        let mut asked = world.now();
        loop {
            world.sleep(NOTED_EVERY).await;
            let (rollback, mut tokens) = (node.client().rollback().0, node.counted_tokens());
            let point_s = curve.points().last().map(|point| point.unix_s);
            let is_just_back = net.online_since().is_some_and(|since| world.since(since) < ASKED_EVERY);
            let gap = if is_just_back { ASKED_AT_FIRST_EVERY } else { ASKED_EVERY };
            if tokens.is_none() && point_s.is_some() && world.since(asked) >= gap {
                asked = world.now();
                // One member's word could be a lie.
                tokens =
                    Some(members_counts(net, node.dht()).await).filter(|all| all.len() > 1).and_then(median);
            }
            let last = &mut *self.0.lock();
            let newer = tokens.map(|tokens| Count { tokens, rollback, point_s });
            *last = newer.or(last.filter(|last| last.point_s == point_s));
        }
    }
}

/// Those of a few members who have one.
pub async fn members_counts(net: &Net, dht: &Dht) -> Vec<u64> {
    let peers = dht.peers().into_iter().take(COUNTS_ASKED);
    let profiles = join_all(peers.map(|peer| Profile::ask(net, peer, false))).await;
    profiles.into_iter().filter_map(|profile| profile?.swarm_tokens).collect()
}
