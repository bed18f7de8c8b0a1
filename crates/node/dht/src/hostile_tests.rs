//! Members that forge, replay and flood, and bytes that are noise.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use hivemesh_net::{Identity, Net, NetConfig, Rpc};
use hivemesh_testbed::{Links, Testbed, run};
use proptest::prelude::*;

use crate::announcement::{
    Announcement, AnnouncementId, Content, SequenceNumber, SignedAnnouncement, WRITER_KEYS_MAX,
};
use crate::limits::{ANNOUNCEMENT_BYTES_MAX, KEY_WRITERS_MAX};
use crate::store::{AnnouncementStore, STORE_BYTES_MAX, Source};
use crate::wire::{
    DhtRole, FetchAnnouncements, Find, FindReply, KeyListing, KnownPeers, ReadPriority, Renew, RenewReply,
    RenewTarget, Ttl, Want,
};
use crate::{Dht, DhtConfig, Key, LEASE, VALUE_BYTES_MAX};

const KEY: Key = Key(1);
const SEQUENCE: SequenceNumber = SequenceNumber { incarnation: 1, number: 1 };
const LIMIT: Duration = Duration::from_secs(5);

/// An honest node, and two members that speak its protocol by hand.
struct Fixture {
    dht: Dht,
    honest: Net,
    writer: Net,
    liar: Net,
}

impl Fixture {
    async fn new(bed: &Testbed) -> Self {
        bed.set_links(Links::steady(100.0));
        let machines = [(); 3].map(|()| bed.machine());
        let [honest, writer, liar] = machines.each_ref().map(|machine| {
            let (world, socket) = machine.boot();
            Net::start(world, socket, NetConfig::new(Identity::generate(&mut bed.rng()), [7; 32])).unwrap()
        });
        let dht = Dht::start(honest.clone(), DhtConfig { keeps_records: true });
        for net in [&writer, &liar] {
            net.dial(machines[0].address(), net.world().now() + LIMIT).await.unwrap();
        }
        bed.sleep(LIMIT).await;
        Self { dht, honest, writer, liar }
    }

    async fn call<R: Rpc>(&self, from: &Net, request: &R) -> R::Reply {
        from.call(self.honest.id(), request, from.world().now() + LIMIT).await.unwrap()
    }

    /// A renewal that bears the server's present time.
    async fn dated(&self, from: &Net, target: RenewTarget) -> Renew {
        let undated = Renew {
            role: DhtRole::Member,
            sent_ms: None,
            target: RenewTarget::Stored(AnnouncementId(0)),
            known_by_key: vec![],
        };
        Renew { sent_ms: Some(self.call(from, &undated).await.clock_ms), target, ..undated }
    }

    async fn renew(&self, from: &Net, target: RenewTarget) -> Option<Ttl> {
        self.call(from, &self.dated(from, target).await).await.granted
    }

    fn content(&self, records: Vec<(Key, Bytes)>) -> Content {
        Content { contact: self.writer.contact(), sequence: SEQUENCE, records }
    }

    fn genuine(&self) -> SignedAnnouncement {
        SignedAnnouncement::new(self.writer.identity(), &self.content(vec![(KEY, "true".into())]))
    }

    /// Signed by another, and changed after signing.
    fn forgeries(&self) -> [SignedAnnouncement; 2] {
        let forged =
            SignedAnnouncement::new(self.liar.identity(), &self.content(vec![(KEY, "false".into())]));
        [forged.clone(), SignedAnnouncement { signature: self.genuine().signature, ..forged }]
    }
}

#[test]
fn a_replay_renews_nothing() {
    run(1, |bed| async move {
        let fixture = Fixture::new(&bed).await;
        let renew = fixture.dated(&fixture.writer, RenewTarget::New(fixture.genuine())).await;
        assert!(fixture.call(&fixture.writer, &renew).await.granted.is_some());
        let stored = fixture.dht.cached(KEY);
        assert_eq!(stored.len(), 1);

        for expected in [stored, vec![]] {
            bed.sleep(LEASE / 2).await;
            fixture.call(&fixture.writer, &renew).await;
            assert_eq!(fixture.renew(&fixture.liar, RenewTarget::New(fixture.genuine())).await, None);
            assert_eq!(fixture.renew(&fixture.liar, RenewTarget::Stored(fixture.genuine().id())).await, None);
            assert_eq!(fixture.dht.cached(KEY), expected);
        }
    });
}

#[test]
fn a_server_calls_a_listing_complete_only_once_writers_have_come_to_it_for_that_key() {
    run(6, |bed| async move {
        let fixture = Fixture::new(&bed).await;
        let known_peers = KnownPeers { key: KEY, radius: 0, known: vec![], unresponsive: vec![] };
        let is_complete_after = async |renewals, known_by_key: Vec<KnownPeers>| {
            for _ in 0..renewals {
                bed.sleep(LIMIT).await;
                let renew = fixture.dated(&fixture.writer, RenewTarget::New(fixture.genuine())).await;
                fixture.call(&fixture.writer, &Renew { known_by_key: known_by_key.clone(), ..renew }).await;
            }
            let want = Want::Records { have: None, hops: 0, priority: ReadPriority::Awaited };
            let find = Find { role: DhtRole::Guest, watches: false, known_peers: known_peers.clone(), want };
            fixture.call(&fixture.writer, &find).await.listing.unwrap().complete
        };
        assert!(!is_complete_after(8, vec![]).await, "it serves the writer under other keys");
        assert!(!is_complete_after(1, vec![known_peers.clone()]).await, "other writers may be on their way");
        assert!(is_complete_after(3, vec![known_peers.clone()]).await);
    });
}

#[test]
fn a_renewal_dated_in_the_future_wins_nothing() {
    run(2, |bed| async move {
        let fixture = Fixture::new(&bed).await;
        let renew = fixture.dated(&fixture.writer, RenewTarget::New(fixture.genuine())).await;
        for sent_ms in [renew.sent_ms.map(|ms| ms + 60_000), Some(u64::MAX), Some(0)] {
            assert_eq!(
                fixture.call(&fixture.writer, &Renew { sent_ms, ..renew.clone() }).await.granted,
                None
            );
        }
        assert_eq!(fixture.dht.cached(KEY), []);
    });
}

#[test]
fn a_server_refuses_what_is_forged_or_out_of_bounds() {
    run(3, |bed| async move {
        let fixture = Fixture::new(&bed).await;
        let malformed = [
            vec![(KEY, vec![0; VALUE_BYTES_MAX + 1].into())],
            vec![(KEY, Bytes::new()), (KEY, Bytes::new())],
            (0..=WRITER_KEYS_MAX as u64).map(|key| (Key(key), Bytes::new())).collect(),
        ];
        let malformed = malformed
            .map(|records| SignedAnnouncement::new(fixture.writer.identity(), &fixture.content(records)));
        for signed in fixture.forgeries().into_iter().chain(malformed) {
            for from in [&fixture.writer, &fixture.liar] {
                assert_eq!(fixture.renew(from, RenewTarget::New(signed.clone())).await, None);
            }
        }
        assert_eq!(fixture.dht.cached(KEY), []);
    });
}

#[test]
fn a_reader_takes_only_what_is_signed_from_a_lying_server_and_for_no_longer_than_a_lease() {
    run(4, |bed| async move {
        let fixture = Fixture::new(&bed).await;
        let page: Vec<_> = [fixture.genuine()].into_iter().chain(fixture.forgeries()).collect();
        let ids = Some(page.iter().map(SignedAnnouncement::id).chain([AnnouncementId(9)]).collect());
        let listing = Some(KeyListing {
            complete: true,
            ids,
            departed: vec![],
            ttls: vec![Ttl(u8::MAX); 9],
            page: page.clone(),
        });
        let found = FindReply { role: DhtRole::Server, referrals: vec![], listing };
        fixture.liar.serve(move |_, _: Find| std::future::ready(found.clone()));
        fixture.liar.serve(move |_, _: FetchAnnouncements| std::future::ready(page.clone()));
        let known_peers = KnownPeers { key: KEY, radius: 0, known: vec![], unresponsive: vec![] };
        fixture
            .call(
                &fixture.liar,
                &Find { role: DhtRole::Server, watches: true, known_peers, want: Want::Peers },
            )
            .await;

        let now = fixture.honest.world().now();
        let records = fixture.dht.refetch(KEY, now + LIMIT).await.unwrap();
        assert_eq!((records.len(), &records[0].value[..]), (1, &b"true"[..]));
        assert!(records[0].expires <= now + LEASE);
    });
}

#[test]
fn what_one_member_passes_on_keeps_nothing_of_anothers_out_of_the_store() {
    run(5, |bed| async move {
        let fixture = Fixture::new(&bed).await;
        let now = fixture.honest.world().now();
        // Enough to take all the bytes, and then all the places under one key.
        for (writers, keys) in [(200, WRITER_KEYS_MAX as u64), (KEY_WRITERS_MAX as u32, 1)] {
            let mut store = AnnouncementStore::new(fixture.honest.id());
            let records: BTreeMap<_, _> = (1..=keys).map(|key| (Key(key), Bytes::new())).collect();
            let mut offer = |incarnation, source| {
                let (writer, sequence) =
                    (Identity::generate(&mut bed.rng()), SequenceNumber { incarnation, number: 1 });
                let announcement = Announcement::sign(&writer, fixture.liar.contact(), sequence, &records);
                let id = announcement.id;
                store.offer(announcement, Source::Hearsay(source), now + LEASE, now);
                store.get(id).is_some()
            };
            (0..writers).for_each(|incarnation| _ = offer(incarnation, fixture.liar.id()));
            assert!(!offer(writers, fixture.liar.id()), "the store is not full");
            assert!(offer(writers + 1, Identity::generate(&mut bed.rng()).id()));
        }
    });
}

#[test]
fn a_flood_of_writers_fills_the_store_and_no_more() {
    run(5, |bed| async move {
        let fixture = Fixture::new(&bed).await;
        let (now, mut store) = (fixture.honest.world().now(), AnnouncementStore::new(fixture.honest.id()));
        let huge: BTreeMap<_, _> = (0..200).map(|key| (Key(key), vec![0; VALUE_BYTES_MAX].into())).collect();
        for incarnation in 0..2 * STORE_BYTES_MAX / ANNOUNCEMENT_BYTES_MAX {
            let writer = Identity::generate(&mut bed.rng());
            let sequence = SequenceNumber { incarnation: incarnation as u32, number: 1 };
            store.offer(
                Announcement::sign(&writer, fixture.liar.contact(), sequence, &huge),
                Source::Hearsay(fixture.liar.id()),
                now + LEASE,
                now,
            );
        }
        let bytes: usize = store.live(now).map(Announcement::footprint_bytes).sum();
        assert!((STORE_BYTES_MAX / 2..=STORE_BYTES_MAX).contains(&bytes));

        store.sweep(now + 3 * LEASE);
        assert_eq!(store.writer_count(KEY), 0);
    });
}

/// Overwrites a few bytes of a sound message and may cut it short, which gets deeper than noise does.
fn mangled<T: serde::Serialize + serde::de::DeserializeOwned>(
    message: &T,
    edits: &[(usize, u8)],
) -> Option<T> {
    let mut bytes = postcard::to_stdvec(message).unwrap();
    for &(at, byte) in edits {
        let at = at % bytes.len();
        if byte == 0xAA { bytes.truncate(at + 1) } else { bytes[at] = byte }
    }
    postcard::from_bytes(&bytes).ok()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn noise_never_panics_a_decoder_or_verifies(noise in prop::collection::vec(any::<u8>(), 0..600)) {
        drop(postcard::from_bytes::<(Find, FindReply)>(&noise));
        drop(postcard::from_bytes::<FindReply>(&noise));
        drop(postcard::from_bytes::<(FetchAnnouncements, Vec<SignedAnnouncement>)>(&noise));
        drop(postcard::from_bytes::<Renew>(&noise));
        drop(postcard::from_bytes::<RenewReply>(&noise));
        let signed = SignedAnnouncement { content: noise.into(), signature: Default::default() };
        prop_assert!(signed.verify().is_none());
    }

    #[test]
    fn mangled_calls_and_replies_crash_nothing_and_change_no_record(
        edits in prop::collection::vec(prop::collection::vec(any::<(usize, u8)>(), 1..4), 20),
    ) {
        run(6, |bed| async move {
            let fixture = Fixture::new(&bed).await;
            fixture.dht.announce([(Key(2), Bytes::new())].into());
            let genuine = fixture.genuine();
            let known_peers = KnownPeers { key: KEY, radius: u64::MAX, known: vec![], unresponsive: vec![] };
            let find = Find { role: DhtRole::Server, watches: true, known_peers, want: Want::Records { have: None, hops: 2, priority: ReadPriority::Awaited } };
            let renew = fixture.dated(&fixture.writer, RenewTarget::New(genuine.clone())).await;
            let (ids, referrals) = (Some(vec![genuine.id()]), vec![fixture.writer.contact()]);
            let listing = Some(KeyListing { complete: true, ids, departed: vec![], ttls: vec![Ttl(99)], page: vec![genuine] });
            let found = FindReply { role: DhtRole::Server, referrals: referrals.clone(), listing };
            let renewed = RenewReply { role: DhtRole::Server, clock_ms: u64::MAX, granted: Some(Ttl(200)), referrals };
            let turn = |edits: Vec<Vec<(usize, u8)>>| parking_lot::Mutex::new(edits.into_iter().cycle());
            let (for_finds, for_renewals) = (turn(edits.clone()), turn(edits.clone()));
            fixture.liar.serve(move |_, _: Find| {
                std::future::ready(mangled(&found, &for_finds.lock().next().unwrap()).unwrap_or(found.clone()))
            });
            fixture.liar.serve(move |_, _: Renew| {
                std::future::ready(mangled(&renewed, &for_renewals.lock().next().unwrap()).unwrap_or(renewed.clone()))
            });

            for edits in &edits {
                fixture.call(&fixture.liar, &mangled(&find, edits).unwrap_or(find.clone())).await;
                fixture.call(&fixture.writer, &mangled(&renew, edits).unwrap_or(renew.clone())).await;
                let records = fixture.dht.refetch(KEY, fixture.honest.world().now() + LIMIT).await.unwrap_or_default();
                assert!(records.iter().all(|record| record.writer == fixture.writer.id() && record.value == "true"));
            }
        });
    }
}
