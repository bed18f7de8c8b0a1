//! Mirrors that lack text, or don't answer.

use hivemesh_world::Disk;
use parking_lot::Mutex;

use super::*;

/// A mirror with one file that is cut short, until that is mended.
struct Upload {
    whole: Arc<Server>,
    cut_short: Mutex<Option<String>>,
    bytes_sent: AtomicUsize,
}

#[async_trait]
impl Mirror for Upload {
    async fn fetch(&self, path: &str) -> Option<Bytes> {
        let file = self.whole.fetch(path).await?;
        self.bytes_sent.fetch_add(file.len(), Ordering::Relaxed);
        Some(if self.cut_short.lock().as_deref() == Some(path) { file.slice(1..) } else { file })
    }
}

#[test]
fn it_is_safe_to_leave_only_once_the_mirror_has_given_every_chunk_and_a_restart_does_not_repeat_that() {
    hivemesh_testbed::run(11, |bed| async move {
        let (manifest, whole) = mirrored(&[(1.0, 3)]);
        let originals = Arc::new(bed.machine().disk().clone());
        for (path, piece) in &whole.site.0 {
            originals.write(path, piece.clone()).await.unwrap();
        }
        let chunk = whole.site.0.iter().find(|(_, file)| file.len() == 1 << 18).unwrap().0.clone();
        let upload =
            Arc::new(Upload { whole: whole.clone(), cut_short: Some(chunk).into(), bytes_sent: 0.into() });
        let config = || CorpusStoreConfig {
            originals: Some(originals.clone()),
            mirror: Some(upload.clone()),
            ..through(&whole, manifest, 0)
        };
        let first = member(&bed, bed.machine(), None, config()).await;
        let join = |_| member(&bed, bed.machine(), Some(&first.machine), through(&whole, manifest, PLENTY));
        let others = join_all((0..4).map(join)).await;
        bed.sleep(Duration::from_secs(120)).await;
        let told = first.store.status().replication.unwrap();
        assert_eq!((told.copies_missing, told.safe_to_leave), (0, false));

        *upload.cut_short.lock() = None;
        until_safe_to_leave(&bed, &first, Duration::from_secs(30)).await;

        first.machine.kill();
        upload.bytes_sent.store(0, Ordering::Relaxed);
        let again = member(&bed, first.machine, Some(&others[0].machine), config()).await;
        until_safe_to_leave(&bed, &again, Duration::from_secs(60)).await;
        assert!(upload.bytes_sent.load(Ordering::Relaxed) < 8 << 20, "it read a whole volume again");
    });
}

/// A mirror that sends a chunk in 9 s, and shares that among its requests, which time out after 30.
struct Slow {
    whole: Arc<Server>,
    bed: Testbed,
    requests: AtomicUsize,
}

#[async_trait]
impl Mirror for Slow {
    async fn fetch(&self, path: &str) -> Option<Bytes> {
        let file = self.whole.fetch(path).await?;
        let (mut left, mut ticks) = (file.len(), 0..300);
        self.requests.fetch_add(1, Ordering::Relaxed);
        while left > 0 && ticks.next().is_some() {
            self.bed.sleep(Duration::from_millis(100)).await;
            left = left.saturating_sub((1 << 18) / 90 / self.requests.load(Ordering::Relaxed));
        }
        self.requests.fetch_sub(1, Ordering::Relaxed);
        (left == 0).then_some(file)
    }
}

#[test]
fn a_mirror_that_is_too_slow_for_four_chunks_at_once_is_still_read_back() {
    hivemesh_testbed::run(12, |bed| async move {
        let ((manifest, whole), machine) = (mirrored(&[(1.0, 1)]), bed.machine());
        let originals = Arc::new(bed.machine().disk().clone());
        for (path, piece) in &whole.site.0 {
            originals.write(path, piece.clone()).await.unwrap();
        }
        let slow = Slow { whole: whole.clone(), bed: bed.clone(), requests: 0.into() };
        let config = CorpusStoreConfig {
            originals: Some(originals),
            mirror: Some(Arc::new(slow)),
            ..through(&whole, manifest, 0)
        };
        let first = member(&bed, machine, None, config).await;
        let join = |_| member(&bed, bed.machine(), Some(&first.machine), through(&whole, manifest, PLENTY));
        let _others = join_all((0..4).map(join)).await;
        // Its 32 chunks take 288 s.
        until_safe_to_leave(&bed, &first, Duration::from_secs(600)).await;
    });
}

struct Silent;

#[async_trait]
impl Mirror for Silent {
    async fn fetch(&self, _: &str) -> Option<Bytes> {
        std::future::pending().await
    }
}

#[test]
fn a_silent_mirror_keeps_nobody_from_a_piece_that_members_have() {
    hivemesh_testbed::run(12, |bed| async move {
        let data = corpus(&bed);
        let first = founder(&bed, &data).await;
        let config = CorpusStoreConfig { mirror: Some(Arc::new(Silent)), ..config(&data, 0) };
        let other = member(&bed, bed.machine(), Some(&first.machine), config).await;
        bed.sleep(Duration::from_secs(10)).await;
        let tokenizer = other.machine.run(other.store.attachment(Attachment::Tokenizer));
        let tokenizer = bed.within(Duration::from_secs(10), tokenizer).await.flatten().flatten();
        assert_eq!(tokenizer.as_deref(), Some(TOKENIZER));
    });
}

#[test]
fn a_piece_is_lacked_by_all_only_if_members_say_so() {
    hivemesh_testbed::run(13, |bed| async move {
        let data = corpus(&bed);
        let first = founder(&bed, &data).await;
        let asker = member(&bed, bed.machine(), Some(&first.machine), config(&data, 0)).await;
        let is_lacked = async |digest| {
            bed.sleep(Duration::from_secs(10)).await;
            asker
                .machine
                .run(hivemesh_corpus::is_lacked_by_all(&asker.net, &asker.dht, digest))
                .await
                .unwrap()
        };
        let unknown = Digest::of(b"never sent");
        assert_eq!((is_lacked(data.manifest).await, is_lacked(unknown).await), (false, true));
        first.machine.pause(false);
        assert!(!is_lacked(unknown).await);
    });
}

#[test]
fn a_node_that_backs_off_takes_its_copies_from_members_at_their_pace() {
    hivemesh_testbed::run(14, |bed| async move {
        let data = corpus(&bed);
        let first = founder(&bed, &data).await;
        let site =
            Website(data.files.iter().map(|(name, piece)| (name.file_name(), piece.clone())).collect());
        let whole = Arc::new(Server { site, is_up: false.into() });
        let upload = Arc::new(Upload { whole, cut_short: None.into(), bytes_sent: 0.into() });
        let config = CorpusStoreConfig { mirror: Some(upload.clone()), ..config(&data, 0) };
        let other = member(&bed, bed.machine(), Some(&first.machine), config).await;
        other.net.set_back_off(hivemesh_net::BackOff::Always);
        bed.sleep(Duration::from_secs(20)).await;
        upload.whole.is_up.store(true, Ordering::Relaxed);
        other.store.set_disk_limit(PLENTY);
        bed.sleep(Duration::from_secs(120)).await;
        assert_eq!((other.store.status().held, upload.bytes_sent.load(Ordering::Relaxed)), (CHUNKS + 1, 0));
    });
}
