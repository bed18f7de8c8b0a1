use super::*;
use crate::key::peer_at;

const FAR: u64 = 1 << 63;

/// Short ids differ only if the points' leading bytes do.
fn far(index: u64) -> PeerId {
    peer_at(FAR | index << 40)
}

fn table_of(peers: impl IntoIterator<Item = PeerId>) -> (RoutingTable, Instant) {
    let (mut table, now) = (RoutingTable::new(peer_at(0)), tokio::time::Instant::now().into_std());
    peers.into_iter().for_each(|peer| table.heard(peer, DhtRole::Server, now));
    (table, now)
}

#[test]
fn a_full_bucket_keeps_those_heard_last_and_the_servers_of_keys_in_use() {
    let (mut table, start) = table_of((0..100).map(far));
    let later = start + Duration::from_secs(1);
    (80..100).for_each(|index| table.heard(far(index), DhtRole::Server, later));
    table.prune([Key(FAR)].into_iter(), later);
    assert!(table.all_servers().eq((0..8).chain(80..100).map(far)));
}

#[test]
fn referrals_name_only_what_is_new_to_the_asker_and_was_heard_directly() {
    let (asker, now) = table_of((1..=8).map(far));
    let (mut server, _) = table_of((1..=20).map(far));
    let known_peers = asker.known_peers(Key(FAR | 1));
    assert_eq!(server.referrals(&known_peers, peer_at(5), now), []);

    server.referred(far(0), now);
    assert_eq!(server.referrals(&known_peers, peer_at(5), now), []);
    server.heard(far(0), DhtRole::Member, now);
    assert_eq!(server.referrals(&known_peers, peer_at(5), now), []);
    server.heard(far(0), DhtRole::Server, now);
    assert_eq!(server.referrals(&known_peers, peer_at(5), now), [far(0)]);
}

#[test]
fn a_silent_peer_is_not_used_until_it_is_heard_and_a_referral_only_gets_it_pinged() {
    let (mut table, now) = table_of((1..=4).map(far));
    (1..=4).for_each(|index| table.mark_pinged(far(index), now));
    let later = now + VOUCHED_RETRY_EVERY;
    table.unanswered(far(1), now);
    assert_eq!(table.due_pings(later), []);

    table.referred(far(1), later);
    assert_eq!(table.due_pings(later), [far(1)]);
    assert_eq!(table.closest_servers(Key(FAR), REPLICAS), [2, 3, 4].map(far));
    table.heard(far(1), DhtRole::Server, later);
    assert_eq!(table.closest_servers(Key(FAR), REPLICAS), [1, 2, 3].map(far));
}

#[test]
fn a_dead_servers_successor_counts_itself_near_only_once_the_writers_have_had_time_to_come() {
    let (mut table, now) = table_of((0..3).map(far));
    table.unanswered(far(0), now);
    assert!(!table.is_near(Key(FAR), now + SETTLED_AFTER / 2));
    assert!(table.is_near(Key(FAR), now + SETTLED_AFTER));
}

#[test]
fn a_peer_that_stays_silent_is_forgotten_only_if_enough_live_ones_are_nearer() {
    let (mut table, start) = table_of([far(0), far(15)]);
    [0, 15].map(far).into_iter().for_each(|peer| table.unanswered(peer, start));
    let later = start + FORGET_AFTER;
    (1..=NEIGHBOURS_MAX as u64).for_each(|index| table.heard(far(index), DhtRole::Server, later));
    table.prune([].into_iter(), later);
    assert!(table.contains(far(0)) && !table.contains(far(15)));
}

proptest::proptest! {
    /// A shift crowds the peers together, far from most keys.
    #[test]
    fn the_closest_servers_are_those_that_sorting_the_whole_table_gives(
        points in proptest::collection::btree_map(1..u64::MAX, proptest::bool::ANY, 0..400),
        shift in proptest::sample::select(vec![0, 3, 20]),
        key: u64,
        count in 0..=K,
    ) {
        let (mut table, now) = table_of(points.keys().map(|point| peer_at(point >> shift)));
        for (point, _) in points.iter().filter(|(_, is_silent)| **is_silent) {
            table.unanswered(peer_at(point >> shift), now);
        }
        let mut sorted: Vec<_> = table.all_servers().collect();
        sorted.sort_by_key(|&peer| Key(key).distance(peer));
        sorted.truncate(count);
        assert_eq!(table.closest_servers(Key(key), count), sorted);
    }
}
