//! Who invited the members that this node has met. A backup of the organiser's folder may lack some issuers, and a new
//! key voids those, so `replace-key` must hear of them even while their members are off.

use std::sync::Arc;
use std::time::Duration;

use hivemesh_dht::Dht;
use hivemesh_ids::PeerId;
use hivemesh_net::{Class, Net, Purpose, Rpc};
use hivemesh_run::{ORDERS_MAX, OrderSet};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use crate::order_gossip::OrderGossip;
use crate::state_file::StateFile;

/// Members meet different peers, so between them they remember far more.
const ISSUERS_MAX: usize = OLDEST_KEPT + 256;
/// These never make way. A thief can show any number of issuers, but only after those from before the theft, and a new key
/// takes over no more than this.
const OLDEST_KEPT: usize = ORDERS_MAX;
/// If each member names so many of its peers at random, all but a few newcomers are named by somebody.
pub(crate) const MEMBERS_NAMED: usize = 16;
const NOTE_EVERY: Duration = Duration::from_secs(2);

/// Each with the organiser's key that certified it, or with itself if only an order admits it. The last to be found is last.
const FILE: StateFile<Vec<(PeerId, PeerId)>> = StateFile::new("issuers", 1);

#[derive(Serialize, Deserialize)]
pub(crate) struct ListIssuers;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Met {
    /// Without those that are void already. The banned are among them, since a thief may have banned them.
    pub issuers: Vec<PeerId>,
    /// Some others to ask.
    pub members: Vec<PeerId>,
}

impl Rpc for ListIssuers {
    type Reply = Met;
    const METHOD: u8 = 212;
    const CLASS: Class = Class::Control;
    const PURPOSE: Purpose = Purpose::Dht;
    const BYTES_MAX: usize = 8;
    const REPLY_BYTES_MAX: usize = 8 + 32 * (ISSUERS_MAX + MEMBERS_NAMED);
}

pub(crate) async fn remember(net: Net, dht: Dht, orders: Arc<OrderGossip>) {
    let world = net.world();
    let met = Arc::new(Mutex::new(FILE.read(world).await.unwrap_or_default()));
    let present = {
        let (net, dht) = (net.clone(), dht.clone());
        move || {
            // The silent count too, since a member may come and go between two notes.
            let members = dht.peers().into_iter().chain(dht.met());
            let invitation = |peer| {
                let issuer = net.issuer_of(peer)?;
                Some((issuer, net.signer_of(peer).unwrap_or(issuer)))
            };
            Vec::from_iter(members.filter_map(invitation))
        }
    };
    let (listed, newest, asked) = (met.clone(), present.clone(), world.clone());
    net.serve::<ListIssuers, _, _>(move |_, ListIssuers| {
        let policy = orders.read(OrderSet::membership);
        let mut issuers = listed.lock().clone();
        note(&mut issuers, &newest());
        issuers
            .retain(|(issuer, key)| policy.organiser_keys.contains(key) || policy.admitted.contains(issuer));
        let members = dht.peers().into_iter().choose_multiple(&mut asked.rng(), MEMBERS_NAMED);
        std::future::ready(Met { issuers: issuers.into_iter().map(|(issuer, _)| issuer).collect(), members })
    });
    loop {
        let news = note(&mut met.lock(), &present());
        if let Some(list) = news {
            FILE.write_or_warn(world, &list).await;
        }
        world.sleep(NOTE_EVERY).await;
    }
}

/// Returns the list if it has changed. Only an issuer that is absent makes way for another.
fn note<T: Copy + PartialEq>(met: &mut Vec<T>, present: &[T]) -> Option<Vec<T>> {
    let before = met.clone();
    for issuer in present {
        if met.contains(issuer) {
            continue;
        }
        if met.len() >= ISSUERS_MAX {
            let Some(absent) = (OLDEST_KEPT..met.len()).find(|&at| !present.contains(&met[at])) else {
                break;
            };
            met.remove(absent);
        }
        met.push(*issuer);
    }
    (*met != before).then(|| met.clone())
}

#[test]
fn a_thiefs_issuers_push_no_absent_issuer_out() {
    let mut met = vec![0];
    (1..=ISSUERS_MAX).for_each(|thiefs| _ = note(&mut met, &[thiefs]));
    assert!(met.contains(&0), "the absent issuer was pushed out");
}

#[test]
fn the_newest_issuers_are_remembered_however_many_came_before() {
    let mut met = Vec::new();
    (0..1000).for_each(|issuer| _ = note(&mut met, &[issuer]));
    assert!((1000 - 256..1000).all(|issuer| met.contains(&issuer)));
}

#[test]
fn a_thiefs_issuers_push_out_none_that_came_after_many_others() {
    let mut met = Vec::from_iter(0..ORDERS_MAX);
    (10_000..10_000 + ISSUERS_MAX).for_each(|thiefs| _ = note(&mut met, &[thiefs]));
    assert!((0..ORDERS_MAX).all(|issuer| met.contains(&issuer)), "the absent issuer was pushed out");
}

#[test]
fn golden() {
    hivemesh_testbed::golden::file(&FILE.format);
    hivemesh_testbed::golden::call::<ListIssuers>();
}
