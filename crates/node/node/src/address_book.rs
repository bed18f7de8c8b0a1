//! The reachable peers that a node remembers, so that it finds the swarm after its invite has gone stale.

use std::net::SocketAddr;
use std::time::Duration;

use futures::future::join_all;
use hivemesh_dht::Dht;
use hivemesh_net::{DialError, Net};
use hivemesh_world::World;
use rand::seq::SliceRandom;

use crate::ASK_TIMEOUT;
use crate::bootstrap::JoinRequest;
use crate::state_file::StateFile;

/// If each is up a third of the time, all are down once in 400,000 starts. A peer with both families takes two places.
const REMEMBERED_PEERS_MAX: usize = 32;
/// Places that are kept for peers which have gone missing. They may be all that this node knows of the other side of
/// a partition.
const MISSING_KEPT: usize = 8;
/// How often the list is updated. That costs a synced write if any peer is new.
const REMEMBER_EVERY: Duration = Duration::from_secs(10);
/// The first updates come sooner, so that a newcomer that loses power can still find the run's members.
const REMEMBER_FIRST_GAP: Duration = Duration::from_secs(1);

/// The shortest time for which dynamic DNS services let an answer be kept.
const LOOK_UP_EVERY: Duration = Duration::from_secs(60);

const FILE: StateFile<(Vec<SocketAddr>, [u8; 32])> = StateFile::new("peers", 1);

/// Where strangers can reach the other members that this node believes alive, in a random order.
pub(crate) fn open_addresses(net: &Net, dht: &Dht) -> Vec<SocketAddr> {
    let contacts = dht.peers().into_iter().filter_map(|peer| net.contact_of(peer));
    let mut addresses: Vec<_> = contacts.flat_map(|contact| contact.open_addresses()).collect();
    addresses.shuffle(&mut net.world().rng());
    addresses
}

/// Unlike a node's other files, this one isn't signed, so it has a checksum. Dialling a garbled address is not
/// harmless: it may open our router to the very port from which a peer tests whether strangers can reach us.
fn checksum(book: &[SocketAddr]) -> [u8; 32] {
    blake3::hash(format!("{book:?}").as_bytes()).into()
}

async fn write(world: &World, book: &[SocketAddr]) {
    FILE.write_or_warn(world, &(book.to_vec(), checksum(book))).await;
}

/// The members that the node on this disk last knew to be reachable, the likeliest first.
pub async fn load(world: &World) -> Vec<SocketAddr> {
    let note = FILE.read(world).await;
    let (mut remembered, _) = note.filter(|(book, sum)| checksum(book) == *sum).unwrap_or_default();
    remembered.truncate(REMEMBERED_PEERS_MAX);
    remembered
}

/// Why the members at `addresses` turn this node away, if all that answer do.
pub(crate) async fn refusal(net: &Net, addresses: &[SocketAddr]) -> Option<DialError> {
    let deadline = net.world().now() + ASK_TIMEOUT;
    // The caller's half of a handshake ends before the peer has seen who it is, so only a call shows a ban.
    let try_address = |&address| async move {
        let peer = net.dial(address, deadline).await.map_err(|why| match why {
            // From a dial, it says that the other is banned.
            DialError::Banned => DialError::NoAnswer,
            other => other,
        })?;
        match net.call(peer, &JoinRequest, deadline).await {
            Ok(_) => Ok(()),
            Err(_) if net.is_banned(peer) => Err(DialError::NoAnswer),
            Err(error) => Err(error.as_refusal().unwrap_or(DialError::NoAnswer)),
        }
    };
    let answers = join_all(addresses.iter().map(try_address)).await;
    let refuses = |why: &DialError| {
        matches!(why, DialError::Banned | DialError::Uninvited | DialError::WrongVersion { .. })
    };
    let refusal = answers.iter().find_map(|answer| answer.err().filter(refuses));
    refusal.filter(|_| answers.iter().all(Result::is_err))
}

/// A missing peer is forgotten only to make room for a live one: it may be we who are cut off.
pub(crate) async fn keep_updating(net: Net, dht: Dht, mut remembered: Vec<SocketAddr>) {
    let mut gap = REMEMBER_FIRST_GAP;
    loop {
        let book = updated(&remembered, &open_addresses(&net, &dht));
        if book.iter().any(|address| !remembered.contains(address)) {
            write(net.world(), &book).await;
            remembered = book;
        }
        net.world().sleep(gap).await;
        gap = (2 * gap).min(REMEMBER_EVERY);
    }
}

/// The missing come last, the latest to go first.
fn updated(remembered: &[SocketAddr], live: &[SocketAddr]) -> Vec<SocketAddr> {
    let (mut book, missing): (Vec<_>, Vec<_>) = remembered.iter().partition(|known| live.contains(known));
    book.extend(live.iter().filter(|address| !remembered.contains(address)));
    book.truncate(REMEMBERED_PEERS_MAX - missing.len().min(MISSING_KEPT));
    book.extend(missing);
    book.truncate(REMEMBERED_PEERS_MAX);
    book
}

/// Dials each address that `look_up` gives and that it didn't give the last time. If the members that this node knew
/// have all moved, no packet can find them, but an invite's host name can.
pub async fn follow_names<F: Future<Output = Vec<SocketAddr>>>(
    net: Net,
    dht: Dht,
    mut known: Vec<SocketAddr>,
    look_up: impl Fn() -> F,
) {
    loop {
        net.world().sleep(LOOK_UP_EVERY).await;
        let found = look_up().await;
        let new: Vec<_> = found.iter().copied().filter(|address| !known.contains(address)).collect();
        if !new.is_empty() {
            // The DHT goes on trying them if they don't answer now.
            let _ = dht.join(&new, net.world().now() + ASK_TIMEOUT).await;
            known = found;
        }
    }
}

#[test]
fn golden() {
    hivemesh_testbed::golden::file(&FILE.format);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_side_of_a_partition_does_not_forget_the_other() {
        let side = |net: u8| Vec::from_iter((0..50).map(|host| SocketAddr::from(([11, net, 0, host], 4000))));
        let mut book = updated(&[], &side(1));
        for _ in 0..3 {
            book = updated(&book, &side(2));
        }
        assert_eq!(book.iter().filter(|address| side(1).contains(address)).count(), MISSING_KEPT);
        assert_eq!(book.len(), REMEMBERED_PEERS_MAX);
    }

    #[test]
    fn a_flipped_bit_never_yields_another_address() {
        hivemesh_testbed::run(1, async |bed| {
            let machine = bed.machine();
            let (world, _) = machine.boot();
            let book = [bed.machine().address(), bed.machine().address()];
            for _ in 0..50 {
                machine.run(write(&world, &book)).await;
                assert_eq!(machine.run(load(&world)).await, Some(book.to_vec()));
                machine.disk().corrupt();
                assert_eq!(machine.run(load(&world)).await, Some(Vec::new()));
            }
        });
    }
}
