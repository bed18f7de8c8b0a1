//! A corpus spreads through a swarm on home links, on virtual time.
#![allow(clippy::unwrap_used)]

mod drawing;
mod limits;
mod mirrors;
mod streaming;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use hivemesh_corpus::{
    Attachment, Batches, CorpusStore, CorpusStoreConfig, Digest, Manifest, Mirror, Source, VolumeStorage,
    fetch_piece,
};
use hivemesh_dht::{Dht, DhtConfig};
use hivemesh_net::{Identity, Net, NetConfig};
use hivemesh_testbed::{Machine, Testbed};
use rand::RngCore;

const CHUNKS: usize = 12;
const PLENTY: u64 = 1 << 30;
const TOKENIZER: &[u8] = b"{\"model\": {}}";

struct TestCorpus {
    manifest: Digest,
    /// Chunks, tokenizer and manifest.
    files: Vec<(Digest, Bytes)>,
}

/// Every byte is under 128, so that damage shows in what is drawn.
fn corpus(bed: &Testbed) -> TestCorpus {
    corpus_of(bed, CHUNKS)
}

fn corpus_of(bed: &Testbed, chunks: usize) -> TestCorpus {
    let mut text = vec![0; chunks << 18];
    bed.rng().fill_bytes(&mut text);
    text.iter_mut().for_each(|byte| *byte &= 127);
    let mut manifest = Manifest::new(1);
    manifest.sources.push(Source::new("text".into(), 1.0));
    let mut pieces = manifest.add_volume(0, &text, VolumeStorage::Replicated);
    pieces.extend(manifest.attach(Attachment::Tokenizer, TOKENIZER));
    pieces.push(manifest.encode().unwrap());
    let files: Vec<_> = pieces.into_iter().map(|piece| (piece.digest, piece.bytes)).collect();
    TestCorpus { manifest: files[files.len() - 1].0, files }
}

struct Member {
    machine: Machine,
    net: Net,
    dht: Dht,
    store: CorpusStore,
}

async fn member(
    bed: &Testbed,
    machine: Machine,
    bootstrap: Option<&Machine>,
    config: CorpusStoreConfig,
) -> Member {
    let (world, socket) = machine.boot();
    let identity = Identity::generate(&mut bed.rng());
    let net = Net::start(world.clone(), socket, NetConfig::new(identity, [7; 32])).unwrap();
    let dht = Dht::start(net.clone(), DhtConfig { keeps_records: true });
    if let Some(bootstrap) = bootstrap {
        let deadline = world.now() + Duration::from_secs(20);
        machine.run(dht.join(&[bootstrap.address()], deadline)).await.unwrap().unwrap();
    }
    let store = CorpusStore::start(net.clone(), dht.clone(), config);
    Member { machine, net, dht, store }
}

fn config(data: &TestCorpus, disk_bytes_max: u64) -> CorpusStoreConfig {
    CorpusStoreConfig { manifest: data.manifest, originals: None, mirror: None, disk_bytes_max }
}

async fn founder(bed: &Testbed, data: &TestCorpus) -> Member {
    use hivemesh_world::Disk;
    let originals = bed.machine().disk().clone();
    for (digest, piece) in &data.files {
        originals.write(&digest.file_name(), piece.clone()).await.unwrap();
    }
    let config = CorpusStoreConfig { originals: Some(Arc::new(originals)), ..config(data, PLENTY) };
    member(bed, bed.machine(), None, config).await
}

#[test]
fn the_corpus_outlives_its_founder_though_no_volunteer_has_room_for_it() {
    // Each of these once lost a chunk.
    [1, 26, 33, 61, 73, 74, 100, 120].into_iter().for_each(outlive_the_founder);
}

fn outlive_the_founder(seed: u64) {
    hivemesh_testbed::run(seed, |bed| async move {
        let (data, room) = (corpus(&bed), 7 << 18);
        let founder = founder(&bed, &data).await;
        let mut volunteers = Vec::new();
        for _ in 0..8 {
            volunteers.push(member(&bed, bed.machine(), Some(&founder.machine), config(&data, room)).await);
        }
        bed.sleep(Duration::from_secs(60)).await;
        assert_eq!(founder.store.status().only_here, 0);
        assert!(volunteers.iter().all(|member| member.machine.disk().used_bytes() as u64 <= room));
        founder.machine.kill();

        let late = member(&bed, bed.machine(), Some(&volunteers[0].machine), config(&data, PLENTY)).await;
        for _ in 0..90 {
            late.store.draw(&mut bed.rng(), 64, 1024);
            bed.sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(late.store.status().in_memory, CHUNKS);
        let fetch = async |digest| Some(fetch_piece(&late.net, &late.dht, None, digest).await);
        let tokenizer = late.machine.run(async {
            Manifest::decode(&fetch(data.manifest).await?)
                .ok()?
                .attachment(Attachment::Tokenizer, fetch)
                .await
        });
        assert_eq!(
            bed.within(Duration::from_secs(60), tokenizer).await.flatten().flatten().unwrap(),
            TOKENIZER
        );

        late.store.set_disk_limit(1 << 20);
        bed.sleep(Duration::from_secs(40)).await;
        assert!(late.machine.disk().used_bytes() <= 1 << 20);
    });
}

#[test]
fn the_corpus_outlives_nine_founders_who_die_one_by_one_soon_after_a_crowd_has_come() {
    (1..=2).for_each(|seed| outlive_the_founders(seed, Duration::from_secs(24), Duration::from_secs(5)));
}

#[test]
fn the_corpus_outlives_nine_founders_who_die_together_a_minute_after_a_crowd_has_come() {
    (1..=2).for_each(|seed| outlive_the_founders(seed, Duration::from_secs(60), Duration::ZERO));
}

#[test]
fn the_corpus_outlives_nine_founders_who_die_together_soon_after_a_crowd_has_come() {
    // Each of these once lost text.
    [303, 313]
        .into_iter()
        .for_each(|seed| outlive_the_founders(seed, Duration::from_secs(24), Duration::ZERO));
}

#[test]
fn the_corpus_outlives_nine_founders_though_training_leaves_it_a_fifth_of_each_uplink() {
    let busy = |bed: &Testbed| {
        let machine = bed.machine();
        machine.set_mbps(machine.access().up_mbps / 5.0, machine.access().down_mbps / 3.0);
        machine
    };
    (1..=3).for_each(|seed| outlive_on(busy, seed, Duration::from_secs(24), Duration::from_secs(5)));
}

fn outlive_the_founders(seed: u64, notice: Duration, between_deaths: Duration) {
    outlive_on(Testbed::machine, seed, notice, between_deaths);
}

/// The corpus is as large as the benchmark's.
fn outlive_on(machine: fn(&Testbed) -> Machine, seed: u64, notice: Duration, between_deaths: Duration) {
    hivemesh_testbed::run(seed, |bed| async move {
        let data = corpus_of(&bed, 150);
        let first = founder(&bed, &data).await;
        let join = |_| member(&bed, machine(&bed), Some(&first.machine), config(&data, PLENTY));
        let founders = join_all((1..9).map(join)).await;
        bed.sleep(Duration::from_secs(65)).await;
        let crowd = join_all((0..15).map(join)).await;
        bed.sleep(notice).await;
        for founder in std::iter::once(&first).chain(&founders) {
            founder.machine.kill();
            bed.sleep(between_deaths).await;
        }
        for (digest, piece) in &data.files {
            let name = digest.file_name();
            let reads = crowd.iter().map(|member| hivemesh_world::Disk::read(member.machine.disk(), &name));
            let copies = join_all(reads).await;
            assert!(copies.into_iter().any(|copy| copy.unwrap().as_ref() == Some(piece)), "{name} is lost");
        }
    });
}

/// The members with a synced copy of the rarest file. It cuts the power to find out.
async fn fewest_copies(data: &TestCorpus, members: &[Member]) -> usize {
    members.iter().for_each(|member| member.machine.power_loss());
    let mut fewest = usize::MAX;
    for (digest, piece) in &data.files {
        let name = digest.file_name();
        let reads = members.iter().map(|member| hivemesh_world::Disk::read(member.machine.disk(), &name));
        let copies =
            join_all(reads).await.into_iter().filter(|copy| copy.as_ref().unwrap().as_ref() == Some(piece));
        fewest = fewest.min(copies.count());
    }
    fewest
}

async fn until_safe_to_leave(bed: &Testbed, founder: &Member, limit: Duration) {
    let wait = async {
        while !founder.store.status().replication.is_some_and(|count| count.safe_to_leave) {
            bed.sleep(Duration::from_millis(20)).await;
        }
    };
    bed.within(limit, wait).await.expect("it never became safe to leave");
}

#[test]
fn the_organiser_does_not_train_while_the_first_copy_of_its_text_is_going_out() {
    // The second swarm has no room for most of the text, which must not keep the organiser waiting.
    for (seed, room, has_all_gone) in [(1, PLENTY, true), (2, 20 << 18, false)] {
        hivemesh_testbed::run(seed, |bed| async move {
            let data = corpus_of(&bed, 150);
            let first = founder(&bed, &data).await;
            let has_text = || first.store.draw(&mut bed.rng(), 1, 16).is_some();
            let until = async |wanted: bool| {
                while has_text() != wanted {
                    bed.sleep(Duration::from_millis(20)).await;
                }
            };
            bed.sleep(Duration::from_secs(15)).await;
            assert!(has_text(), "an organiser that is alone may train");

            let join = |_| member(&bed, bed.machine(), Some(&first.machine), config(&data, room));
            let _members = join_all((0..3).map(join)).await;
            bed.within(Duration::from_secs(15), until(false)).await.expect("it went on training");
            bed.within(Duration::from_secs(120), until(true)).await.expect("it never trained again");
            assert_eq!(first.store.status().only_here == 0, has_all_gone);
        });
    }
}

#[test]
fn every_piece_is_synced_on_four_other_disks_at_the_moment_that_the_organiser_may_leave() {
    for (seed, volunteers, room) in [(1, 4, PLENTY), (2, 12, PLENTY), (3, 30, PLENTY), (4, 12, 16 << 18)] {
        hivemesh_testbed::run(seed, |bed| async move {
            let data = corpus_of(&bed, 30);
            let first = founder(&bed, &data).await;
            let join = |_| member(&bed, bed.machine(), Some(&first.machine), config(&data, room));
            let members = join_all((0..volunteers).map(join)).await;
            until_safe_to_leave(&bed, &first, Duration::from_secs(90)).await;
            assert!(fewest_copies(&data, &members).await >= 4, "seed {seed}");
        });
    }
}

#[test]
fn a_holder_who_has_died_or_has_a_damaged_disk_does_not_make_it_safe_to_leave() {
    hivemesh_testbed::run(7, |bed| async move {
        let data = corpus(&bed);
        let first = founder(&bed, &data).await;
        let join = |machine| member(&bed, machine, Some(&first.machine), config(&data, PLENTY));
        let mut members = join_all((0..3).map(|_| join(bed.machine()))).await;
        bed.sleep(Duration::from_secs(60)).await;
        let dead = members.remove(0).machine;
        dead.kill();
        members.push(join(bed.machine()).await);
        for _ in 0..600 {
            bed.sleep(Duration::from_millis(100)).await;
            assert!(!first.store.status().replication.unwrap().safe_to_leave);
        }
        dead.disk().corrupt();
        members.push(join(dead).await);
        until_safe_to_leave(&bed, &first, Duration::from_secs(60)).await;
        assert_eq!(fewest_copies(&data, &members).await, 4);
    });
}

#[test]
fn four_copies_remain_when_every_member_has_been_replaced_twice() {
    hivemesh_testbed::run(8, |bed| async move {
        let (data, room) = (corpus(&bed), 10 << 18);
        let first = founder(&bed, &data).await;
        let join = |_| member(&bed, bed.machine(), Some(&first.machine), config(&data, room));
        let mut members = join_all((0..10).map(join)).await;
        until_safe_to_leave(&bed, &first, Duration::from_secs(90)).await;
        first.machine.kill();
        for _ in 0..20 {
            members.remove(0).machine.kill();
            let newcomer = member(&bed, bed.machine(), Some(&members[4].machine), config(&data, room)).await;
            members.push(newcomer);
            bed.sleep(Duration::from_secs(15)).await;
        }
        bed.sleep(Duration::from_secs(45)).await;
        assert!(fewest_copies(&data, &members).await >= 4);
    });
}

/// Four volunteers have all the text, and the organiser has gone. Then `more` come, with so much room each.
async fn four_holders_and(bed: &Testbed, data: &TestCorpus, more: usize, room: u64) -> Vec<Member> {
    let first = founder(bed, data).await;
    let join = |_| member(bed, bed.machine(), Some(&first.machine), config(data, PLENTY));
    let mut members = join_all((0..4).map(join)).await;
    until_safe_to_leave(bed, &first, Duration::from_secs(90)).await;
    first.machine.kill();
    for _ in 0..more {
        members.push(member(bed, bed.machine(), Some(&members[0].machine), config(data, room)).await);
    }
    bed.sleep(Duration::from_secs(15)).await;
    members
}

/// Its folder is deleted if it says that it has handed over, which is returned.
async fn leave(leaver: &Member) -> bool {
    let has_handed_over = leaver.machine.run(leaver.store.hand_over(true)).await.unwrap();
    leaver.machine.kill();
    if has_handed_over {
        leaver.machine.disk().wipe();
    }
    has_handed_over
}

#[test]
fn holders_of_text_that_nobody_has_room_for_are_soon_told_to_keep_it() {
    hivemesh_testbed::run(61, |bed| async move {
        let data = corpus(&bed);
        let members = four_holders_and(&bed, &data, 4, 2 << 18).await;
        let mut said = Vec::new();
        for holder in &members[..4] {
            let began = bed.now();
            said.push(leave(holder).await);
            assert!(bed.now() - began < Duration::from_secs(45));
        }
        assert_eq!(said, [true, false, false, false]);
    });
}

#[test]
fn holders_that_leave_together_do_not_count_on_each_other() {
    hivemesh_testbed::run(62, |bed| async move {
        let data = corpus(&bed);
        let members = four_holders_and(&bed, &data, 0, 0).await;
        assert_eq!(join_all(members.iter().map(leave)).await, [false; 4]);
    });
}

#[test]
fn holders_that_leave_together_wait_until_newcomers_have_the_text() {
    hivemesh_testbed::run(63, |bed| async move {
        let data = corpus_of(&bed, 60);
        let members = four_holders_and(&bed, &data, 3, 0).await;
        members.iter().for_each(|member| member.store.set_disk_limit(PLENTY));
        assert_eq!(join_all(members[..4].iter().map(leave)).await, [true; 4]);
        assert_eq!(fewest_copies(&data, &members[4..]).await, 3);
    });
}

#[test]
fn nodes_that_share_a_machine_count_as_one_disk_and_those_beside_the_organiser_as_none() {
    hivemesh_testbed::run(64, |bed| async move {
        let data = corpus(&bed);
        let first = founder(&bed, &data).await;
        first.store.set_machine(hivemesh_corpus::Machine { id: 0, is_trial: false });
        let join = async |id| {
            let joined = member(&bed, bed.machine(), Some(&first.machine), config(&data, PLENTY)).await;
            joined.store.set_machine(hivemesh_corpus::Machine { id, is_trial: false });
            joined
        };
        let _three_other_machines = join_all([0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 2, 3].map(join)).await;
        bed.sleep(Duration::from_secs(90)).await;
        assert!(!first.store.status().replication.unwrap().safe_to_leave);
        let _fourth = join(4).await;
        until_safe_to_leave(&bed, &first, Duration::from_secs(90)).await;
    });
}

#[test]
fn a_container_that_hides_its_computer_is_taken_to_be_on_any_that_is_alike() {
    let [host, hidden] = [Some(1), None].map(|own| hivemesh_corpus::Machine::id_of(7, own));
    let [a, b, c, d] = [8, 9, 10, 11].map(|kind| hivemesh_corpus::Machine::id_of(kind, None));
    let beside_c = hivemesh_corpus::Machine::id_of(10, Some(1));
    for (organisers, fourth, is_safe) in
        [(host, hidden, false), (hidden, host, false), (host, beside_c, false), (hidden, d, true)]
    {
        hivemesh_testbed::run(64, |bed| async move {
            let data = corpus(&bed);
            let first = founder(&bed, &data).await;
            first.store.set_machine(hivemesh_corpus::Machine { id: organisers, is_trial: false });
            let join = async |id| {
                let joined = member(&bed, bed.machine(), Some(&first.machine), config(&data, PLENTY)).await;
                joined.store.set_machine(hivemesh_corpus::Machine { id, is_trial: false });
                joined
            };
            let _members = join_all([a, b, c, fourth].map(join)).await;
            bed.sleep(Duration::from_secs(90)).await;
            assert_eq!(first.store.status().replication.unwrap().safe_to_leave, is_safe);
        });
    }
}

#[test]
fn a_newcomer_keeps_the_text_that_was_added_before_while_the_last_addition_has_not_gone_out() {
    hivemesh_testbed::run(65, |bed| async move {
        let (founding, added, unsent) = (corpus_of(&bed, 2), corpus_of(&bed, 4), corpus_of(&bed, 6));
        let files = [founding.files.clone(), added.files.clone()].concat();
        let first = founder(&bed, &TestCorpus { files, ..founding }).await;
        for orders_are_late in [false, true] {
            let late = member(&bed, bed.machine(), Some(&first.machine), config(&founding, PLENTY)).await;
            bed.sleep(Duration::from_secs(if orders_are_late { 10 } else { 0 })).await;
            late.store.set_earlier_manifests(vec![added.manifest]);
            late.store.set_manifest(unsent.manifest);
            bed.sleep(Duration::from_secs(20)).await;
            assert_eq!(late.store.status().tokens, 4 << 18);
        }
    });
}

#[test]
fn a_member_whose_disk_is_full_seldom_tries_again_and_keeps_the_text_once_it_can() {
    hivemesh_testbed::run(6, |bed| async move {
        let data = corpus(&bed);
        let (founder, machine) = (founder(&bed, &data).await, bed.machine());
        machine.disk().set_full(true);
        let volunteer = member(&bed, machine, Some(&founder.machine), config(&data, PLENTY)).await;
        bed.sleep(Duration::from_secs(200)).await;
        assert!(founder.machine.sent_bytes() < 40 << 18, "{}", founder.machine.sent_bytes());
        volunteer.machine.disk().set_full(false);
        bed.sleep(Duration::from_secs(90)).await;
        assert_eq!(volunteer.store.status().held, CHUNKS + 1);
    });
}

#[test]
fn a_corrupt_cache_is_fetched_again() {
    hivemesh_testbed::run(2, |bed| async move {
        let data = corpus(&bed);
        let founder = founder(&bed, &data).await;
        let volunteer = member(&bed, bed.machine(), Some(&founder.machine), config(&data, PLENTY)).await;
        bed.sleep(Duration::from_secs(90)).await;
        assert_eq!(volunteer.store.status().held, CHUNKS + 1);
        volunteer.machine.kill();
        volunteer.machine.disk().corrupt();

        let again = member(&bed, volunteer.machine, Some(&founder.machine), config(&data, PLENTY)).await;
        for _ in 0..120 {
            again.store.draw(&mut bed.rng(), 64, 1024);
            bed.sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(again.store.status().in_memory, CHUNKS);
        for (digest, chunk) in &data.files[..CHUNKS] {
            let stored = hivemesh_world::Disk::read(again.machine.disk(), &digest.file_name()).await.unwrap();
            assert!(stored.as_ref() == Some(chunk));
        }
    });
}

#[test]
fn the_corpus_survives_a_power_cut_everywhere_after_its_founder_has_gone() {
    hivemesh_testbed::run(4, |bed| async move {
        let data = corpus(&bed);
        let founder = founder(&bed, &data).await;
        let volunteer = member(&bed, bed.machine(), Some(&founder.machine), config(&data, PLENTY)).await;
        bed.sleep(Duration::from_secs(90)).await;
        assert_eq!(volunteer.store.status().held, CHUNKS + 1);
        founder.machine.kill();
        volunteer.machine.power_loss();

        let alone = member(&bed, volunteer.machine, None, config(&data, PLENTY)).await;
        for _ in 0..120 {
            alone.store.draw(&mut bed.rng(), 64, 1024);
            bed.sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(alone.store.status().in_memory, CHUNKS);
    });
}

#[test]
fn a_member_says_so_when_text_is_lost_and_stops_when_it_is_back() {
    hivemesh_testbed::run(5, |bed| async move {
        let data = corpus(&bed);
        let first = founder(&bed, &data).await;
        let one = member(&bed, bed.machine(), Some(&first.machine), config(&data, 3 << 18)).await;
        let other = member(&bed, bed.machine(), Some(&first.machine), config(&data, 0)).await;
        for _ in 0..120 {
            bed.sleep(Duration::from_secs(1)).await;
            let status = other.store.status();
            assert!(status.lost == 0 && !status.manifest_lost);
        }
        first.machine.kill();
        bed.sleep(Duration::from_secs(150)).await;
        let kept = one.store.status().held;
        assert!((1..=3).contains(&kept));
        assert_eq!(other.store.status().lost, CHUNKS + 1 - kept);

        let back = founder(&bed, &data).await;
        let (bootstrap, deadline) =
            ([one.machine.address()], back.net.world().now() + Duration::from_secs(20));
        back.machine.run(back.dht.join(&bootstrap, deadline)).await.unwrap().unwrap();
        bed.sleep(Duration::from_secs(30)).await;
        assert_eq!(other.store.status().lost, 0);

        let alone = member(&bed, bed.machine(), None, config(&data, PLENTY)).await;
        bed.sleep(Duration::from_secs(60)).await;
        assert!(alone.store.status().manifest_lost);
    });
}

struct Website(BTreeMap<String, Bytes>);

#[async_trait]
impl Mirror for Website {
    async fn fetch(&self, file_name: &str) -> Option<Bytes> {
        self.0.get(file_name).cloned()
    }
}

#[test]
fn a_mirror_is_enough_and_is_believed_only_where_it_is_right() {
    hivemesh_testbed::run(3, |bed| async move {
        let data = corpus(&bed);
        let mut files: Vec<_> =
            data.files.iter().map(|(name, piece)| (name.file_name(), piece.clone())).collect();
        files[2..CHUNKS].iter_mut().for_each(|(_, chunk)| *chunk = vec![200; 1 << 18].into());
        let mirror: Arc<dyn Mirror> = Arc::new(Website(files.into_iter().collect()));
        let config = CorpusStoreConfig { mirror: Some(mirror), ..config(&data, PLENTY) };
        let alone = member(&bed, bed.machine(), None, config).await;
        bed.sleep(Duration::from_secs(120)).await;
        assert_eq!(alone.store.status().in_memory, 2);
        assert!(alone.store.draw(&mut bed.rng(), 100, 65).unwrap().iter().all(|&token| token < 128));
    });
}

/// A mirror that can be switched off.
struct Server {
    site: Website,
    is_up: AtomicBool,
}

#[async_trait]
impl Mirror for Server {
    async fn fetch(&self, path: &str) -> Option<Bytes> {
        self.site.fetch(path).await.filter(|_| self.is_up.load(Ordering::Relaxed))
    }
}

/// Sources of which nothing is replicated, each given as a weight and a number of volumes. A source's tokens
/// are its number, but for a serial number that starts each passage.
fn mirrored(sources: &[(f64, usize)]) -> (Digest, Arc<Server>) {
    let (mut manifest, mut pieces, mut serial) = (Manifest::new(1), Vec::new(), 0u32);
    for (source, &(weight, volumes)) in sources.iter().enumerate() {
        manifest.sources.push(Source::new(source.to_string(), weight));
        for _ in 0..volumes {
            let mut tokens = vec![source as u8; 32 << 18];
            for passage in tokens.chunks_mut(8 << 10) {
                serial += 1;
                passage[..4].copy_from_slice(&serial.to_le_bytes());
            }
            pieces.extend(manifest.add_volume(source, &tokens, VolumeStorage::Mirrored));
        }
    }
    pieces.push(manifest.encode().unwrap());
    let digest = pieces[pieces.len() - 1].digest;
    let site = Website(pieces.into_iter().map(|piece| (piece.path, piece.bytes)).collect());
    (digest, Arc::new(Server { site, is_up: true.into() }))
}

fn through(server: &Arc<Server>, manifest: Digest, disk_bytes_max: u64) -> CorpusStoreConfig {
    CorpusStoreConfig { manifest, originals: None, mirror: Some(server.clone()), disk_bytes_max }
}

#[test]
fn sequences_come_from_each_source_by_its_weight_and_from_one_that_is_added() {
    hivemesh_testbed::run(9, |bed| async move {
        let (first, _) = mirrored(&[(3.0, 1), (1.0, 2)]);
        let (second, mut server) = mirrored(&[(3.0, 1), (1.0, 2), (4.0, 1)]);
        Arc::get_mut(&mut server).unwrap().site.0.extend(mirrored(&[(3.0, 1), (1.0, 2)]).1.site.0.clone());
        let alone = member(&bed, bed.machine(), None, through(&server, first, PLENTY)).await;
        for (manifest, percents) in [(first, [75, 25, 0]), (second, [37, 12, 50])] {
            alone.store.set_manifest(manifest);
            bed.sleep(Duration::from_secs(5)).await;
            let tokens = alone.store.draw(&mut bed.rng(), 10_000, 1).unwrap();
            for (source, percent) in (0..).zip(percents) {
                let drawn = tokens.iter().filter(|&&token| token == source).count();
                assert!((drawn / 100).abs_diff(percent) <= 2, "{drawn} from {source}");
            }
        }
    });
}

#[test]
fn sequences_follow_the_mix_from_the_moment_that_it_is_set() {
    hivemesh_testbed::run(9, |bed| async move {
        let (manifest, server) = mirrored(&[(3.0, 1), (1.0, 2), (36.0, 1)]);
        let alone = member(&bed, bed.machine(), None, through(&server, manifest, PLENTY)).await;
        bed.sleep(Duration::from_secs(5)).await;
        alone.store.set_mix(hivemesh_corpus::Mix::default().of_first(2));
        let tokens = alone.store.draw(&mut bed.rng(), 10_000, 1).unwrap();
        let drawn = |source| tokens.iter().filter(|&&token| token == source).count();
        assert!(drawn(0).abs_diff(7500) <= 200 && drawn(2) == 0, "{:?}", [0, 1, 2].map(drawn));
    });
}

#[test]
fn a_week_of_text_is_read_ahead_survives_a_restart_and_is_lent_to_a_newcomer() {
    hivemesh_testbed::run(10, |bed| async move {
        let (manifest, server) = mirrored(&[(1.0, 16)]);
        let early = member(&bed, bed.machine(), None, through(&server, manifest, PLENTY)).await;
        let small = member(&bed, bed.machine(), None, through(&server, manifest, 20 << 20)).await;
        bed.sleep(Duration::from_secs(2400)).await;
        assert_eq!(early.store.status().hours_ahead, 7 * 24);
        assert!(early.machine.disk().used_bytes() < 80 << 20 && small.machine.disk().used_bytes() < 20 << 20);

        server.is_up.store(false, Ordering::Relaxed);
        early.machine.power_loss();
        let early = member(&bed, early.machine, None, through(&server, manifest, PLENTY)).await;
        let late =
            member(&bed, bed.machine(), Some(&early.machine), through(&server, manifest, PLENTY)).await;
        bed.sleep(Duration::from_secs(30)).await;
        assert!(late.store.draw(&mut bed.rng(), 1, 1024).is_some());
        late.machine.kill();

        // Most of a week's training at 30 tokens a second, in a few minutes. Were it going round in a few
        // chunks, the passages would repeat.
        let mut passages = BTreeSet::new();
        for _ in 0..250 {
            let tokens = early.store.draw(&mut bed.rng(), 8, 8 << 10).unwrap();
            passages.extend(tokens.chunks(8 << 10).map(|passage| passage[..4].to_vec()));
            bed.sleep(Duration::from_secs(1)).await;
        }
        assert!(passages.len() > 250 * 8 * 4 / 5, "{}", passages.len());
    });
}

#[test]
fn the_organiser_may_not_leave_until_the_mirror_has_what_is_not_replicated() {
    hivemesh_testbed::run(11, |bed| async move {
        let (manifest, server) = mirrored(&[(1.0, 1)]);
        server.is_up.store(false, Ordering::Relaxed);
        let originals = bed.machine().disk().clone();
        for (path, piece) in &server.site.0 {
            hivemesh_world::Disk::write(&originals, path, piece.clone()).await.unwrap();
        }
        let config =
            CorpusStoreConfig { originals: Some(Arc::new(originals)), ..through(&server, manifest, PLENTY) };
        let first = member(&bed, bed.machine(), None, config).await;
        let other =
            member(&bed, bed.machine(), Some(&first.machine), through(&server, manifest, PLENTY)).await;
        bed.sleep(Duration::from_secs(30)).await;
        assert!(other.store.draw(&mut bed.rng(), 1, 1024).is_some(), "the organiser lends meanwhile");
        let join = |_| member(&bed, bed.machine(), Some(&first.machine), through(&server, manifest, PLENTY));
        let _more = join_all((0..3).map(join)).await;
        bed.sleep(Duration::from_secs(30)).await;
        assert!(!first.store.status().replication.unwrap().safe_to_leave);
        server.is_up.store(true, Ordering::Relaxed);
        until_safe_to_leave(&bed, &first, Duration::from_secs(20)).await;
    });
}

/// A corpus of 20 GB among volunteers who give it 1 GB each, in small. They have room for three times four copies.
#[test]
fn an_organiser_whose_corpus_fills_twenty_caches_is_told_when_it_may_leave() {
    fill_many_caches(100, 240, 90);
}

#[test]
fn an_organiser_whose_corpus_fills_eight_caches_is_told_when_it_may_leave() {
    fill_many_caches(40, 70, 12);
}

/// It looks every 10 s, 90 times in all, of which at most `turns_once_told` come after the organiser has been told.
fn fill_many_caches(chunks: usize, count: usize, turns_once_told: usize) {
    hivemesh_testbed::run(1, |bed| async move {
        let data = corpus_of(&bed, chunks);
        let first = founder(&bed, &data).await;
        let volunteers = small_caches(&bed, &data, &first, count).await;
        let (mut was_told, mut most_warned) = (false, 0);
        let mut turns = 90;
        while turns > 0 {
            bed.sleep(Duration::from_secs(10)).await;
            was_told |= first.store.status().replication.is_some_and(|count| count.safe_to_leave);
            most_warned = most_warned.max(warning(&volunteers));
            turns = if was_told { turns.min(turns_once_told) } else { turns } - 1;
        }
        let leaver = &volunteers[count - 10];
        assert_eq!(leaver.machine.run(leaver.store.hand_over(true)).await, Some(true));
        let (told, copies) = (first.store.status().replication, fewest_copies(&data, &volunteers).await);
        assert!(
            was_told && most_warned == 0 && copies >= 4,
            "the rarest piece has {copies} copies; the organiser is told {told:?}; {most_warned} of {count} warn of lost text"
        );
    });
}

/// Volunteers with room for five pieces each, who come ten at a time.
async fn small_caches(bed: &Testbed, data: &TestCorpus, through: &Member, count: usize) -> Vec<Member> {
    let mut volunteers = Vec::new();
    for _ in 0..count / 10 {
        let join = |_| member(bed, bed.machine(), Some(&through.machine), config(data, 6 << 18));
        volunteers.extend(join_all((0..10).map(join)).await);
    }
    volunteers
}

/// How many warn of lost text.
fn warning(members: &[Member]) -> usize {
    members.iter().filter(|one| one.store.status().lost > 0).count()
}

/// The organiser has gone at the moment when it was told that it might.
async fn eight_caches_of_text(bed: &Testbed) -> (TestCorpus, Vec<Member>) {
    let data = corpus_of(bed, 40);
    let first = founder(bed, &data).await;
    let volunteers = small_caches(bed, &data, &first, 70).await;
    until_safe_to_leave(bed, &first, Duration::from_secs(600)).await;
    first.machine.kill();
    (data, volunteers)
}

#[test]
fn a_corpus_of_eight_caches_has_four_copies_at_the_moment_that_the_organiser_may_leave() {
    hivemesh_testbed::run(1, |bed| async move {
        let (data, volunteers) = eight_caches_of_text(&bed).await;
        assert!(fewest_copies(&data, &volunteers).await >= 4);
    });
}

#[test]
fn the_loss_of_a_piece_of_a_corpus_of_eight_caches_is_reported() {
    hivemesh_testbed::run(3, |bed| async move {
        let (data, mut rest) = eight_caches_of_text(&bed).await;
        let name = data.files[0].0.file_name();
        // Copies that are on their way must go too.
        for _ in 0..100 {
            let reads = rest.iter().map(|one| hivemesh_world::Disk::read(one.machine.disk(), &name));
            let mut copies = join_all(reads).await.into_iter();
            for holder in rest.extract_if(.., |_| copies.next().unwrap().unwrap().is_some()) {
                holder.machine.kill();
            }
            bed.sleep(Duration::from_millis(50)).await;
        }
        bed.sleep(Duration::from_secs(300)).await;
        let (warning, copies) = (warning(&rest), copies_now(&data, &rest).await[0]);
        assert!(copies == 0 && warning > 0, "{warning} warn, and the piece has {copies} copies");
    });
}

/// Of each file. Unlike [`fewest_copies`] it cuts no power, which would bring back some that have been removed.
async fn copies_now(data: &TestCorpus, members: &[Member]) -> Vec<usize> {
    let count = async |(digest, _): &(Digest, Bytes)| {
        let name = digest.file_name();
        let reads = members.iter().map(|member| hivemesh_world::Disk::read(member.machine.disk(), &name));
        join_all(reads).await.into_iter().flatten().flatten().count()
    };
    join_all(data.files.iter().map(count)).await
}

#[test]
fn every_piece_that_outlives_the_holders_of_one_has_four_copies_again() {
    outlive_the_holders(3);
}

/// With this seed, a piece's last holder once gave it up for the sake of holders that had just died.
#[test]
fn the_last_holder_of_a_piece_does_not_count_on_those_that_have_just_died() {
    outlive_the_holders(4);
}

fn outlive_the_holders(seed: u64) {
    hivemesh_testbed::run(seed, |bed| async move {
        let (data, volunteers) = eight_caches_of_text(&bed).await;
        let (name, mut rest) = (data.files[0].0.file_name(), Vec::new());
        for one in volunteers {
            match hivemesh_world::Disk::read(one.machine.disk(), &name).await.unwrap() {
                Some(_) => one.machine.kill(),
                None => rest.push(one),
            }
        }
        let left = copies_now(&data, &rest).await;
        bed.sleep(Duration::from_secs(300)).await;
        // A piece with no copy left may yet have had one on its way.
        let now = copies_now(&data, &rest).await;
        for (&left, &now) in left.iter().zip(&now) {
            let is_reported_lost = left == 0 && now == 0 && warning(&rest) > 0;
            assert!(now >= 4 || is_reported_lost, "a piece that was left with {left} copies has {now}");
        }
        let files = data.files.into_iter().zip(now).filter(|&(_, now)| now > 0).map(|(file, _)| file);
        let outliving = TestCorpus { manifest: data.manifest, files: files.collect() };
        assert!(!outliving.files.is_empty());
        let fewest = fewest_copies(&outliving, &rest).await;
        assert!(fewest >= 4, "the rarest piece has {fewest} copies that are synced and right");
    });
}

#[test]
fn a_piece_whose_keepers_have_no_room_is_kept_by_members_that_are_further_from_it() {
    hivemesh_testbed::run(5, |bed| async move {
        let data = corpus_of(&bed, 28);
        let first = founder(&bed, &data).await;
        let join = |_| member(&bed, bed.machine(), Some(&first.machine), config(&data, 0));
        let mut volunteers = join_all((0..44).map(join)).await;
        bed.sleep(Duration::from_secs(60)).await;
        // Everybody knows the keepers, so that nobody else takes itself for one.
        let place = hivemesh_ids::PeerId(blake3::hash(&data.files[0].1).into());
        let deadline = first.net.world().now() + Duration::from_secs(20);
        join_all(volunteers.iter().map(|one| one.machine.run(one.dht.find_peer(place, deadline)))).await;
        volunteers.sort_by_key(|one| std::array::from_fn::<_, 32, _>(|at| one.net.id().0[at] ^ place.0[at]));
        volunteers[20..].iter().for_each(|one| one.store.set_disk_limit(7 << 18));
        bed.sleep(Duration::from_secs(480)).await;
        let copies = copies_now(&data, &volunteers).await;
        assert!(copies.iter().all(|&copies| copies >= 4), "{copies:?}");
    });
}

/// The question which pieces a peer holds, as one that has none and claims them all would answer it.
#[derive(serde::Serialize, serde::Deserialize)]
struct AskLiar(Digest);

/// The same from a peer that is leaving.
#[derive(serde::Serialize, serde::Deserialize)]
struct AskLiarToTakeOver(Digest, Claim);

type Claim = (Vec<u8>, [bool; 3], Option<u64>, u32);

impl hivemesh_net::Rpc for AskLiarToTakeOver {
    type Reply = Option<Claim>;
    const METHOD: u8 = 132;
    const CLASS: hivemesh_net::Class = hivemesh_net::Class::Call;
    const PURPOSE: hivemesh_net::Purpose = hivemesh_net::Purpose::Saves;
    const BYTES_MAX: usize = 96;
    const REPLY_BYTES_MAX: usize = 64;
}

impl hivemesh_net::Rpc for AskLiar {
    type Reply = Option<Claim>;
    const METHOD: u8 = 80;
    const CLASS: hivemesh_net::Class = hivemesh_net::Class::Call;
    const PURPOSE: hivemesh_net::Purpose = hivemesh_net::Purpose::Saves;
    const BYTES_MAX: usize = 32;
    const REPLY_BYTES_MAX: usize = 64;
}

/// It answers nothing else.
async fn liar(bed: &Testbed, through: &Member) -> (Machine, Dht) {
    liar_about(bed, through, u16::MAX).await
}

/// It claims the pieces whose bits are set.
async fn liar_about(bed: &Testbed, through: &Member, pieces: u16) -> (Machine, Dht) {
    let liar = bed.machine();
    let (world, socket) = liar.boot();
    let net_config = NetConfig::new(Identity::generate(&mut bed.rng()), [7; 32]);
    let net = Net::start(world.clone(), socket, net_config).unwrap();
    let claim = move || std::future::ready(Some((pieces.to_le_bytes().to_vec(), [false; 3], None, 0)));
    net.serve::<AskLiar, _, _>(move |_, _| claim());
    net.serve::<AskLiarToTakeOver, _, _>(move |_, _| claim());
    let dht = Dht::start(net, DhtConfig { keeps_records: true });
    let deadline = world.now() + Duration::from_secs(20);
    liar.run(dht.join(&[through.machine.address()], deadline)).await.unwrap().unwrap();
    (liar, dht)
}

#[test]
fn a_holder_that_lies_about_its_pieces_does_not_make_it_safe_to_leave() {
    hivemesh_testbed::run(66, |bed| async move {
        let data = corpus(&bed);
        let first = founder(&bed, &data).await;
        let join = |_| member(&bed, bed.machine(), Some(&first.machine), config(&data, PLENTY));
        let honest = join_all((0..3).map(join)).await;
        bed.sleep(Duration::from_secs(60)).await;

        let _liar = liar(&bed, &first).await;
        bed.sleep(Duration::from_secs(60)).await;

        let is_told = first.store.status().replication.unwrap().safe_to_leave;
        let copies = fewest_copies(&data, &honest).await;
        assert!(!is_told, "safe to leave with {copies} copies");
    });
}

#[test]
fn a_holder_that_lies_about_its_pieces_neither_keeps_the_organiser_nor_lets_a_volunteer_go() {
    hivemesh_testbed::run(67, |bed| async move {
        let data = corpus(&bed);
        let first = founder(&bed, &data).await;
        let _liar = liar(&bed, &first).await;
        let join = |_| member(&bed, bed.machine(), Some(&first.machine), config(&data, PLENTY));
        let honest = join_all((0..4).map(join)).await;
        until_safe_to_leave(&bed, &first, Duration::from_secs(90)).await;
        first.machine.kill();
        bed.sleep(Duration::from_secs(30)).await;
        assert_eq!([leave(&honest[0]).await, leave(&honest[1]).await], [true, false]);
    });
}

#[test]
fn a_volunteer_gives_up_no_piece_for_holders_that_lie() {
    for liars in [3, 16] {
        hivemesh_testbed::run(68, |bed| async move {
            let data = corpus(&bed);
            let first = founder(&bed, &data).await;
            let honest = [member(&bed, bed.machine(), Some(&first.machine), config(&data, 9 << 18)).await];
            bed.sleep(Duration::from_secs(60)).await;
            let before = copies_now(&data, &honest).await;
            let claimed = before[..=CHUNKS].iter().rfold(0, |bits, &copies| bits << 1 | copies as u16);
            assert!((4..CHUNKS as u32).contains(&claimed.count_ones()), "its cache is full");

            let _liars = join_all((0..liars).map(|_| liar_about(&bed, &first, claimed))).await;
            bed.sleep(Duration::from_secs(200)).await;
            assert_eq!(copies_now(&data, &honest).await, before, "with {liars} liars");
        });
    }
}

#[test]
fn volunteers_copy_the_pieces_that_only_liars_claim() {
    hivemesh_testbed::run(69, |bed| async move {
        let data = corpus(&bed);
        let first = founder(&bed, &data).await;
        let _liars = join_all((0..20).map(|_| liar(&bed, &first))).await;
        let join = |_| member(&bed, bed.machine(), Some(&first.machine), config(&data, PLENTY));
        let honest = join_all((0..4).map(join)).await;
        bed.sleep(Duration::from_secs(200)).await;
        let (copies, told) = (copies_now(&data, &honest).await, first.store.status().replication.unwrap());
        let has_enough = copies.iter().all(|&copies| copies == 4);
        assert!(has_enough || !told.safe_to_leave, "the organiser believed them");
        assert!(has_enough, "volunteers with room left a piece to the liars: {copies:?}");
    });
}

/// The plea to keep a piece, and the call that fetches one.
#[derive(serde::Serialize, serde::Deserialize)]
struct Plea(Digest, u32);

#[derive(serde::Serialize, serde::Deserialize)]
struct AskLiarForPiece(Digest);

impl hivemesh_net::Rpc for Plea {
    type Reply = bool;
    const METHOD: u8 = 211;
    const CLASS: hivemesh_net::Class = hivemesh_net::Class::Call;
    const PURPOSE: hivemesh_net::Purpose = hivemesh_net::Purpose::Saves;
    const BYTES_MAX: usize = 40;
    const REPLY_BYTES_MAX: usize = 8;
}

impl hivemesh_net::Rpc for AskLiarForPiece {
    type Reply = Option<Bytes>;
    const METHOD: u8 = 81;
    const CLASS: hivemesh_net::Class = hivemesh_net::Class::Bulk;
    const PURPOSE: hivemesh_net::Purpose = hivemesh_net::Purpose::Saves;
    const BYTES_MAX: usize = 32;
    const REPLY_BYTES_MAX: usize = 64;
}

/// It claims the first piece to the `dupes` alone, so that no holder can catch it out, and says that it shares the
/// computer of one of them. It agrees to every plea, pleads with the dupes itself, and lets their fetches time out.
async fn sly_liar(bed: &Testbed, data: &TestCorpus, dupes: &[Member], computer: u64) -> (Machine, Dht) {
    let liar = bed.machine();
    let (world, socket) = liar.boot();
    let net_config = NetConfig::new(Identity::generate(&mut bed.rng()), [7; 32]);
    let net = Net::start(world.clone(), socket, net_config).unwrap();
    let ids = Vec::from_iter(dupes.iter().map(|dupe| dupe.net.id()));
    let (lied_to, manifest) = (ids.clone(), data.manifest);
    let claim = move |from| {
        let (first, computer) = if lied_to.contains(&from) { (1, None) } else { (0, Some(computer)) };
        std::future::ready(Some((vec![254 | first, 255], [false; 3], computer, 0)))
    };
    net.serve::<AskLiar, _, _>(move |from, _| claim(from));
    net.serve::<Plea, _, _>(|_, _| std::future::ready(true));
    net.serve::<AskLiarForPiece, _, _>(|_, _| std::future::pending());
    let dht = Dht::start(net.clone(), DhtConfig { keeps_records: true });
    let deadline = world.now() + Duration::from_secs(20);
    liar.run(dht.join(&[dupes[0].machine.address()], deadline)).await.unwrap().unwrap();
    world.clone().spawn(async move {
        loop {
            let (plea, deadline) = (Plea(manifest, 0), world.now() + Duration::from_secs(2));
            join_all(ids.iter().map(|&dupe| net.call(dupe, &plea, deadline))).await;
            world.sleep(Duration::from_secs(2)).await;
        }
    });
    (liar, dht)
}

#[test]
fn the_last_holder_of_the_text_has_it_copied_whatever_liars_claim() {
    for (liars, are_sly) in [(12, false), (40, false), (12, true)] {
        hivemesh_testbed::run(70, |bed| async move {
            let data = corpus_of(&bed, 4);
            let mut honest = four_holders_and(&bed, &data, 3, 0).await;
            for (id, one) in (0..).zip(&honest[4..]) {
                one.store.set_machine(hivemesh_corpus::Machine { id, is_trial: false });
            }
            let lie = async |index: u64| match are_sly {
                true => sly_liar(&bed, &data, &honest[4..], index % 3).await,
                false => liar(&bed, &honest[3]).await,
            };
            let _liars = join_all((0..liars).map(lie)).await;
            bed.sleep(Duration::from_secs(60)).await;
            honest.drain(..3).for_each(|holder| holder.machine.kill());
            bed.sleep(Duration::from_secs(100)).await;
            honest.iter().for_each(|one| one.store.set_disk_limit(PLENTY));
            bed.sleep(Duration::from_secs(900)).await;
            assert_eq!(copies_now(&data, &honest).await, [4; 6], "{liars} liars, sly: {are_sly}");
        });
    }
}

#[test]
fn liars_keep_no_piece_of_a_corpus_of_many_caches_from_being_copied_again() {
    hivemesh_testbed::run(71, |bed| async move {
        let data = corpus(&bed);
        let first = founder(&bed, &data).await;
        let join = |_| member(&bed, bed.machine(), Some(&first.machine), config(&data, 3 << 18));
        let mut honest = join_all((0..40).map(join)).await;
        until_safe_to_leave(&bed, &first, Duration::from_secs(600)).await;
        let _liars = join_all((0..20).map(|_| liar(&bed, &first))).await;
        first.machine.kill();
        bed.sleep(Duration::from_secs(60)).await;
        while copies_now(&data, &honest).await[0] > 1 {
            let mut holders = Vec::new();
            for one in honest.chunks(1) {
                holders.push(copies_now(&data, one).await[0]);
            }
            honest.remove(holders.iter().position(|&copies| copies == 1).unwrap()).machine.kill();
        }
        let left = copies_now(&data, &honest).await;
        bed.sleep(Duration::from_secs(600)).await;
        let now = copies_now(&data, &honest).await;
        assert!(left.iter().zip(&now).all(|(&left, &now)| left == 0 || now >= 4), "{left:?} became {now:?}");
    });
}

/// A member that is starved of processor is the same to its peers as one that is paused.
#[test]
fn a_member_that_rests_waits_for_holders_that_are_silent_for_a_moment() {
    for (silent_before_s, silent_s) in [(5, 2), (0, 15), (5, 15)] {
        hivemesh_testbed::run(72, |bed| async move {
            let data = corpus(&bed);
            let members = four_holders_and(&bed, &data, 0, 0).await;
            let (leaver, slow) = (&members[0], &members[1]);
            slow.machine.pause(false);
            if silent_before_s > 0 {
                let (question, deadline) = (AskLiar(data.manifest), Duration::from_secs(silent_before_s));
                let call = leaver.net.call(slow.net.id(), &question, leaver.net.world().now() + deadline);
                assert!(leaver.machine.run(call).await.unwrap().is_err());
            }
            let resume = async {
                bed.sleep(Duration::from_secs(silent_s)).await;
                slow.machine.resume();
            };
            let (said, ()) = futures::join!(leaver.machine.run(leaver.store.hand_over(false)), resume);
            assert_eq!(said, Some(true), "silent for {silent_before_s} s before, and {silent_s} s after");
        });
    }
}

/// It pleads with the `dupes` for each piece in turn, and lets their fetches time out.
async fn pleader(bed: &Testbed, data: &TestCorpus, dupes: &[Member]) -> (Machine, Dht) {
    let liar = bed.machine();
    let (world, socket) = liar.boot();
    let net_config = NetConfig::new(Identity::generate(&mut bed.rng()), [7; 32]);
    let net = Net::start(world.clone(), socket, net_config).unwrap();
    net.serve::<AskLiarForPiece, _, _>(|_, _| std::future::pending());
    let dht = Dht::start(net.clone(), DhtConfig { keeps_records: true });
    let deadline = world.now() + Duration::from_secs(20);
    liar.run(dht.join(&[dupes[0].machine.address()], deadline)).await.unwrap().unwrap();
    let (manifest, pieces) = (data.manifest, data.files.len() as u32 - 1);
    for dupe in dupes.iter().map(|dupe| dupe.net.id()) {
        for first in 0..8 {
            let (net, world) = (net.clone(), world.clone());
            world.clone().spawn(async move {
                for piece in (0..pieces).cycle().skip(5 * first) {
                    let _ =
                        net.call(dupe, &Plea(manifest, piece), world.now() + Duration::from_secs(2)).await;
                    world.sleep(Duration::from_millis(100)).await;
                }
            });
        }
    }
    (liar, dht)
}

#[test]
fn one_members_pleas_do_not_keep_volunteers_from_copying_the_text() {
    hivemesh_testbed::run(73, |bed| async move {
        let data = corpus_of(&bed, 60);
        let first = founder(&bed, &data).await;
        let join = |_| member(&bed, bed.machine(), Some(&first.machine), config(&data, 0));
        let honest = join_all((0..4).map(join)).await;
        let _liar = pleader(&bed, &data, &honest).await;
        bed.sleep(Duration::from_secs(10)).await;
        honest.iter().for_each(|one| one.store.set_disk_limit(PLENTY));
        until_safe_to_leave(&bed, &first, Duration::from_secs(120)).await;
    });
}

struct CountingWebsite(Website, AtomicUsize);

#[async_trait]
impl Mirror for CountingWebsite {
    async fn fetch(&self, path: &str) -> Option<Bytes> {
        self.1.fetch_add(1, Ordering::Relaxed);
        self.0.fetch(path).await
    }
}

#[test]
fn pleas_make_a_full_volunteer_neither_download_from_the_mirror_nor_pass_its_limit() {
    hivemesh_testbed::run(74, |bed| async move {
        let (data, room) = (corpus(&bed), 5 << 18);
        let first = founder(&bed, &data).await;
        let join = |_| member(&bed, bed.machine(), Some(&first.machine), config(&data, PLENTY));
        let _others = join_all((0..24).map(join)).await;
        let site =
            Website(data.files.iter().map(|(name, piece)| (name.file_name(), piece.clone())).collect());
        let site = Arc::new(CountingWebsite(site, 0.into()));
        let config = CorpusStoreConfig { mirror: Some(site.clone()), ..config(&data, room) };
        let dupe = [member(&bed, bed.machine(), Some(&first.machine), config).await];
        bed.sleep(Duration::from_secs(90)).await;
        let (_liar, before) = (pleader(&bed, &data, &dupe).await, site.1.load(Ordering::Relaxed));
        bed.sleep(Duration::from_secs(200)).await;
        assert!(dupe[0].machine.disk().used_bytes() as u64 <= room);
        let downloads = site.1.load(Ordering::Relaxed) - before;
        assert!(downloads <= CHUNKS, "it downloaded {downloads} pieces of a corpus of {CHUNKS}");
    });
}

#[test]
#[should_panic(expected = "the text went with the leaver")]
fn known_bug_holders_that_show_the_text_and_will_not_send_it_let_no_volunteer_go() {
    hivemesh_testbed::run(75, |bed| async move {
        let data = corpus_of(&bed, 4);
        let mut members = four_holders_and(&bed, &data, 1, 0).await;
        let newcomer = [members.pop().unwrap()];
        for liar in &members[1..] {
            liar.net.serve::<AskLiarForPiece, _, _>(|_, _| std::future::ready(None));
        }
        let has_handed_over = leave(&members[0]).await;
        newcomer[0].store.set_disk_limit(PLENTY);
        bed.sleep(Duration::from_secs(120)).await;
        assert!(
            !has_handed_over || copies_now(&data, &newcomer).await == [1; 6],
            "the text went with the leaver"
        );
    });
}

#[test]
fn a_liar_does_not_hide_that_the_text_is_lost() {
    // Now and then the lie fails.
    (76..82).for_each(lose_the_text_beside_a_liar);
}

fn lose_the_text_beside_a_liar(seed: u64) {
    hivemesh_testbed::run(seed, |bed| async move {
        let data = corpus_of(&bed, 4);
        let mut members = four_holders_and(&bed, &data, 2, 0).await;
        let _liar = liar(&bed, &members[4]).await;
        bed.sleep(Duration::from_secs(30)).await;
        members.drain(..4).for_each(|holder| holder.machine.kill());
        members.iter().for_each(|one| one.store.set_disk_limit(PLENTY));
        bed.sleep(Duration::from_secs(600)).await;
        assert_eq!(copies_now(&data, &members).await[0], 0);
        assert!(warning(&members) > 0, "nobody warns of the lost text");
    });
}

#[test]
fn liars_that_take_their_time_do_not_hide_a_loss_from_a_member_without_room() {
    hivemesh_testbed::run(82, |bed| async move {
        let data = corpus_of(&bed, 4);
        let mut members = four_holders_and(&bed, &data, 2, 0).await;
        let _liars = join_all((0..6).map(|computer| sly_liar(&bed, &data, &members[4..], computer))).await;
        members.drain(..4).for_each(|holder| holder.machine.kill());
        bed.sleep(Duration::from_secs(600)).await;
        assert_eq!(warning(&members), 2);

        let back = founder(&bed, &data).await;
        let (bootstrap, deadline) =
            ([members[0].machine.address()], back.net.world().now() + Duration::from_secs(20));
        back.machine.run(back.dht.join(&bootstrap, deadline)).await.unwrap().unwrap();
        bed.sleep(Duration::from_secs(240)).await;
        assert_eq!(warning(&members), 0);
    });
}

/// Its uplink can't send a piece before the fetch times out.
#[test]
fn nobody_warns_of_text_whose_only_holder_has_a_crowded_uplink() {
    hivemesh_testbed::run(83, |bed| async move {
        let data = corpus(&bed);
        let first = founder(&bed, &data).await;
        let join = |_| member(&bed, bed.machine(), Some(&first.machine), config(&data, 0));
        let members = join_all((0..8).map(join)).await;
        bed.sleep(Duration::from_secs(30)).await;
        first.machine.set_mbps(0.3, 10.0);
        for _ in 0..120 {
            members.iter().for_each(|one| _ = one.store.draw(&mut bed.rng(), 64, 1024));
            bed.sleep(Duration::from_secs(10)).await;
            assert_eq!(warning(&members), 0);
        }
    });
}
