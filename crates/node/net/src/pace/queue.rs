use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use crate::Class;
use crate::limits::{CLASS_WEIGHTS, QUANTUM_BYTES};

/// It is bounded so that a peer can't get to the front of the queue by delaying its acknowledgements.
const HEAD_START_MAX: Duration = Duration::from_secs(1);
const CLASSES: [Class; 3] = [Class::Control, Class::Call, Class::Bulk];

/// Where in its class a message stands. It waits until the instant, if that is still to come.
#[derive(Clone, Copy, Debug)]
pub enum QueuePosition {
    /// Before all that are at the back, because it has begun or has already waited for something else.
    Front(Instant),
    Back(Instant),
}

impl QueuePosition {
    /// A round of calls ends with its slowest, so those with farthest to go get a head start.
    pub fn new(now: Instant, round_trip: Duration) -> Self {
        Self::Back(now.checked_sub(round_trip.min(HEAD_START_MAX)).unwrap_or(now))
    }
}

/// Messages waiting for the uplink, which the classes share by weighted fair queueing.
pub struct FairQueue<K>([ClassQueue<K>; 3]);

struct ClassQueue<K> {
    front: BTreeSet<(Instant, K)>,
    back: BTreeSet<(Instant, K)>,
    bytes: usize,
    /// Its virtual time, which is bytes sent over weight, less that of the class that is furthest behind.
    lead: f64,
}

impl<K: Ord + Copy> ClassQueue<K> {
    fn firsts(&self) -> impl Iterator<Item = (Instant, K)> {
        self.front.first().into_iter().chain(self.back.first()).copied()
    }

    fn ready(&self, now: Instant) -> Option<K> {
        self.firsts().find(|(from, _)| *from <= now).map(|(_, key)| key)
    }
}

impl<K: Ord + Copy> FairQueue<K> {
    pub fn new() -> Self {
        Self(CLASSES.map(|_| ClassQueue {
            front: BTreeSet::new(),
            back: BTreeSet::new(),
            bytes: 0,
            lead: 0.0,
        }))
    }

    pub fn insert(&mut self, class: Class, position: QueuePosition, key: K, bytes: usize) {
        let queue = &mut self.0[class as usize];
        queue.bytes += bytes;
        match position {
            QueuePosition::Front(from) => queue.front.insert((from, key)),
            QueuePosition::Back(from) => queue.back.insert((from, key)),
        };
    }

    pub fn remove(&mut self, class: Class, position: QueuePosition, key: K, bytes: usize) {
        let queue = &mut self.0[class as usize];
        queue.bytes -= bytes;
        match position {
            QueuePosition::Front(from) => queue.front.remove(&(from, key)),
            QueuePosition::Back(from) => queue.back.remove(&(from, key)),
        };
    }

    pub fn bytes_of(&self, class: Class) -> usize {
        self.0[class as usize].bytes
    }

    pub fn earliest(&self) -> Option<Instant> {
        self.0.iter().flat_map(ClassQueue::firsts).map(|(from, _)| from).min()
    }

    /// Calls may get `burst_bytes` ahead of their share before bulk has its turn. Bulk makes that up afterwards,
    /// which it couldn't if their queue were so long that it never emptied.
    pub fn next(&self, now: Instant, burst_bytes: f64) -> Option<K> {
        let burst_bytes =
            if self.bytes_of(Class::Call) as f64 > 2.0 * burst_bytes { 0.0 } else { burst_bytes };
        let handicaps = [0.0, 0.0, burst_bytes / CLASS_WEIGHTS[Class::Call as usize]];
        let ready = (self.0.iter().zip(handicaps))
            .filter_map(|(queue, handicap)| Some((queue.lead + handicap, queue.ready(now)?)));
        ready.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, key)| key)
    }

    /// A control message that may go out of turn, unless its class is well ahead of its share.
    pub fn next_urgent(&self, now: Instant) -> Option<K> {
        let queue = &self.0[Class::Control as usize];
        queue
            .ready(now)
            .filter(|_| queue.lead < QUANTUM_BYTES as f64 / CLASS_WEIGHTS[Class::Control as usize])
    }

    pub fn served(&mut self, now: Instant, class: Class, bytes: usize) {
        self.0[class as usize].lead += bytes as f64 / CLASS_WEIGHTS[class as usize];
        // A class with nothing to send saves up no credit.
        let waiting = self.0.iter().filter(|queue| queue.ready(now).is_some());
        let level = waiting.map(|queue| queue.lead).fold(self.0[class as usize].lead, f64::min);
        self.0.iter_mut().for_each(|queue| queue.lead = (queue.lead - level).max(0.0));
    }

    /// The bytes, of any class, that will leave before `bytes` more of `class` have.
    pub fn bytes_through(&self, class: Class, bytes: usize) -> usize {
        let turns = (self.0[class as usize].bytes + bytes) as f64 / CLASS_WEIGHTS[class as usize];
        let others = CLASSES
            .into_iter()
            .filter(|other| *other != class)
            .map(|other| self.0[other as usize].bytes.min((turns * CLASS_WEIGHTS[other as usize]) as usize));
        self.0[class as usize].bytes + bytes + others.sum::<usize>()
    }
}
