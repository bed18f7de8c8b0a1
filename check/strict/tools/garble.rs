//! Makes this node send messages that are nearly right. It is only ever built for the strict check.

use std::collections::BTreeMap;
use std::time::Instant;

use parking_lot::Mutex;
use rand::Rng;

/// Forward calls and pulls. False numbers in their answers are a known issue, which would hide all else.
const ANSWERS_WITH_WEIGHTS: [u8; 2] = [64, 66];

/// Twins of one request. A kind that is seldom sent gets this many, and a common one fewer.
const TWINS_MAX: u64 = 60;

static EARLIER: Mutex<BTreeMap<(u8, bool), Vec<u8>>> = Mutex::new(BTreeMap::new());
static LAST_SENT: Mutex<BTreeMap<u8, Instant>> = Mutex::new(BTreeMap::new());

/// Of its replies that are false. The node is honest until this file is there, so that it can first come to lead.
fn share() -> Option<f64> {
    std::fs::read_to_string(std::env::var("GARBLE_SHARE_FILE").ok()?).ok()?.parse().ok()
}

pub fn false_requests(method: u8, bytes: &[u8]) -> Vec<Vec<u8>> {
    let mut last_sent = LAST_SENT.lock();
    let due = last_sent.get(&method).map_or(TWINS_MAX, |last| (last.elapsed().as_millis() / 100) as u64);
    if due == 0 || share().is_none() {
        return Vec::new();
    }
    last_sent.insert(method, Instant::now());
    let count = due.min(TWINS_MAX).min(1 + 200_000 / (1 + bytes.len() as u64));
    (0..count).map(|_| twin(&mut rand::rng(), method, false, bytes)).collect()
}

pub fn false_reply(method: u8, bytes: &[u8]) -> Option<Vec<u8>> {
    let spared = ANSWERS_WITH_WEIGHTS.contains(&method) && std::env::var("GARBLE_ANSWERS").is_err();
    (!spared && rand::random_bool(share()?)).then(|| twin(&mut rand::rng(), method, true, bytes))
}

fn twin(rng: &mut impl Rng, method: u8, is_reply: bool, bytes: &[u8]) -> Vec<u8> {
    let mut earlier = EARLIER.lock();
    let old = earlier.entry((method, is_reply)).or_insert_with(|| bytes.to_vec());
    if rng.random_bool(0.03) {
        *old = bytes.to_vec();
    }
    let mut twin = if rng.random_bool(0.15) { old.clone() } else { bytes.to_vec() };
    for _ in 0..[0, 1, 1, 1, 1, 1, 2, 3][rng.random_range(0..8)] {
        spoil(rng, &mut twin);
    }
    eprintln!("garbled {method} {}", if is_reply { "reply" } else { "request" });
    twin
}

fn spoil(rng: &mut impl Rng, bytes: &mut Vec<u8>) {
    if bytes.is_empty() {
        return bytes.push(rng.random());
    }
    // Counts, numbers of parts, epochs and tags are mostly small bytes near one end.
    let reach = [12, 64, 256, bytes.len()][rng.random_range(0..4)].min(bytes.len());
    let from_end = rng.random_bool(0.25);
    let mut at = 0;
    for _ in 0..3 {
        at = rng.random_range(0..reach);
        at = if from_end { bytes.len() - 1 - at } else { at };
        if bytes[at] < 0x20 {
            break;
        }
    }
    match rng.random_range(0..10) {
        0 => bytes[at] = 0,
        1 | 2 => bytes[at] = bytes[at].wrapping_add(1),
        3 => bytes[at] = bytes[at].wrapping_sub(1),
        4 => bytes[at] ^= 1 << rng.random_range(0..8),
        5 => bytes.truncate(at),
        6 => bytes.iter_mut().skip(at).take(4).for_each(|byte| *byte = 0xff),
        _ => {
            let edges = [127, 1000, u16::MAX.into(), 1 << 31, u32::MAX.into(), 1 << 63, u64::MAX - 1, u64::MAX];
            let edge: u64 = edges[rng.random_range(0..edges.len())];
            let end = (at..bytes.len()).find(|&index| bytes[index] < 0x80).map_or(bytes.len(), |index| index + 1);
            bytes.splice(at..end, postcard::to_stdvec(&edge).unwrap_or_default());
        }
    }
}
