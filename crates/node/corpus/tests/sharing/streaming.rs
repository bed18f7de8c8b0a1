//! A source that each node fetches for itself.

use hivemesh_corpus::{Sample, Stream, StreamFiles, Streamer, Tokens};

use super::*;

const PART_TOKENS: u32 = 100_000;
const PARTS: u64 = 1000;
const LENGTH: usize = 1025;

/// Every token is its own place in the source.
#[derive(Clone, Default)]
struct Numbers {
    is_away: Arc<AtomicBool>,
    tokens_given: Arc<AtomicUsize>,
}

impl Streamer for Numbers {
    fn open(&self, files: StreamFiles, _: bool) -> Arc<dyn Stream> {
        assert_eq!((&files.list[..], &files.held_out[..]), (&[7; 600_000][..], &b"held out"[..]));
        Arc::new(self.clone())
    }
}

#[async_trait]
impl Stream for Numbers {
    /// It would give the same parts in each life, but for `fetched`.
    async fn sample(&self, _: u64, fetched: BTreeSet<u64>) -> Option<Sample> {
        let part = (0..PARTS)
            .find(|part| !fetched.contains(part))
            .filter(|_| !self.is_away.load(Ordering::Relaxed))?;
        self.tokens_given.fetch_add(PART_TOKENS as usize, Ordering::Relaxed);
        let ids = Vec::from_iter((0..PART_TOKENS).map(|at| part as u32 * PART_TOKENS + at));
        Some(Sample { parts: vec![part], tokens: Tokens::pack(&ids, 4) })
    }

    fn parts(&self) -> u64 {
        PARTS
    }
}

async fn start(bed: &Testbed, machine: Machine, numbers: &Numbers, disk_bytes: u64) -> Member {
    let mut manifest = Manifest::new(4);
    let mut pieces = manifest.add_stream("numbers".into(), &[7; 600_000], PARTS * u64::from(PART_TOKENS));
    pieces.extend(manifest.attach(Attachment::HeldOutText, b"held out"));
    pieces.push(manifest.encode().unwrap());
    assert_eq!(Manifest::decode(&pieces[pieces.len() - 1].bytes), Ok(manifest));
    let config = through(&drawing::serving(&pieces), pieces[pieces.len() - 1].digest, disk_bytes);
    let member = member(bed, machine, None, config).await;
    member.store.set_streamer(Arc::new(numbers.clone()));
    member
}

/// Asks for a batch each second, and returns the tokens that are predicted.
async fn train(bed: &Testbed, member: &Member, seconds: usize) -> Vec<u32> {
    let mut predicted = Vec::new();
    for _ in 0..seconds {
        for sequence in member.store.draw(&mut bed.rng(), 4, LENGTH).unwrap_or_default().chunks(LENGTH) {
            assert!(sequence.windows(2).all(|pair| pair[1] == pair[0] + 1));
            predicted.extend(&sequence[1..]);
        }
        bed.sleep(Duration::from_secs(1)).await;
    }
    predicted
}

#[test]
fn no_token_is_trained_on_twice_across_power_cuts_and_at_most_twice_as_many_are_fetched() {
    hivemesh_testbed::run(1, |bed| async move {
        let (numbers, mut predicted) = (Numbers::default(), Vec::new());
        let mut node = start(&bed, bed.machine(), &numbers, PLENTY).await;
        bed.sleep(Duration::from_secs(60)).await;
        assert_eq!(numbers.tokens_given.load(Ordering::Relaxed), 0, "a node that only hosts needs no text");
        for _ in 0..6 {
            let trained = train(&bed, &node, 100).await;
            assert!(trained.len() >= 90 * 4 * (LENGTH - 1), "it waited for text");
            predicted.extend(trained);
            assert!(numbers.tokens_given.load(Ordering::Relaxed) <= 2 * predicted.len());
            node.machine.power_loss();
            node = start(&bed, node.machine, &numbers, PLENTY).await;
        }
        assert_eq!(BTreeSet::from_iter(&predicted).len(), predicted.len());
    });
}

#[test]
fn while_the_source_is_away_a_node_uses_what_it_has_read_ahead_and_goes_on_when_that_is_back() {
    hivemesh_testbed::run(2, |bed| async move {
        let numbers = Numbers::default();
        let node = start(&bed, bed.machine(), &numbers, PLENTY).await;
        let before = train(&bed, &node, 400).await.len();
        numbers.is_away.store(true, Ordering::Relaxed);
        node.machine.power_loss();
        let node = start(&bed, node.machine, &numbers, PLENTY).await;
        let meanwhile = train(&bed, &node, 400).await.len();
        assert!((before * 45 / 100..before * 60 / 100).contains(&meanwhile), "{meanwhile} after {before}");
        numbers.is_away.store(false, Ordering::Relaxed);
        assert!(!train(&bed, &node, 10).await.is_empty());
    });
}

#[test]
fn what_is_read_ahead_keeps_to_the_disk_limit() {
    hivemesh_testbed::run(3, |bed| async move {
        let node = start(&bed, bed.machine(), &Numbers::default(), 4 << 20).await;
        for _ in 0..20 {
            assert!(train(&bed, &node, 100).await.len() >= 90 * 4 * (LENGTH - 1));
            assert!(node.machine.disk().used_bytes() <= 4 << 20);
        }
    });
}
