//! The IP addresses that this node has lately sent to, and that its router may therefore let in.

use std::net::IpAddr;
use std::time::{Duration, Instant};

/// An address is remembered for between this and twice this, which is longer than routers do.
const PERIOD: Duration = Duration::from_secs(900);
/// With 4,000 addresses remembered, one stranger in sixteen is taken for one of them.
const BITS: usize = 1 << 16;

/// A Bloom filter, since it is written for every packet.
pub struct WrittenTo {
    /// This period's, and the last one's.
    bits: [Vec<u64>; 2],
    since: Instant,
}

impl WrittenTo {
    pub fn new(now: Instant) -> Self {
        Self { bits: [(); 2].map(|()| vec![0; BITS / 64]), since: now }
    }

    pub fn note(&mut self, ip: IpAddr) {
        let (word, bit) = place(ip);
        self.bits[0][word] |= bit;
    }

    pub fn is_stranger(&self, ip: IpAddr) -> bool {
        let (word, bit) = place(ip);
        self.bits.iter().all(|bits| bits[word] & bit == 0)
    }

    pub fn expire(&mut self, now: Instant) {
        if now - self.since >= PERIOD {
            self.bits.swap(0, 1);
            self.bits[0].fill(0);
            self.since = now;
        }
    }
}

fn place(ip: IpAddr) -> (usize, u64) {
    let number = match ip.to_canonical() {
        IpAddr::V4(ip) => ip.to_bits().into(),
        IpAddr::V6(ip) => (ip.to_bits() >> 64) as u64 ^ ip.to_bits() as u64,
    };
    // Fibonacci hashing.
    let index = (number.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - BITS.ilog2())) as usize;
    (index / 64, 1 << (index % 64))
}
