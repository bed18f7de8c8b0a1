use std::collections::BTreeSet;
use std::time::Instant;

use crate::Class;
use crate::limits::CLASS_WEIGHTS;

const CLASSES: [Class; 3] = [Class::Control, Class::Call, Class::Bulk];

/// Messages waiting for the uplink. Classes share it by weight. Within a class the earliest place
/// goes first, and a place in the future waits until then.
pub struct Queue<K>([Lane<K>; 3]);

struct Lane<K> {
    places: BTreeSet<(Instant, K)>,
    bytes: usize,
    /// Bytes sent over weight, relative to the class that was served last.
    lead: f64,
}

impl<K: Ord + Copy> Queue<K> {
    pub fn new() -> Self {
        Self(CLASSES.map(|_| Lane { places: BTreeSet::new(), bytes: 0, lead: 0.0 }))
    }

    pub fn insert(&mut self, class: Class, place: Instant, key: K, bytes: usize) {
        let lane = &mut self.0[class as usize];
        lane.places.insert((place, key));
        lane.bytes += bytes;
    }

    pub fn remove(&mut self, class: Class, place: Instant, key: K, bytes: usize) {
        let lane = &mut self.0[class as usize];
        lane.places.remove(&(place, key));
        lane.bytes -= bytes;
    }

    pub fn earliest(&self) -> Option<Instant> {
        self.0.iter().filter_map(|lane| Some(lane.places.first()?.0)).min()
    }

    /// Whose turn it is, of the classes up to `lowest`.
    pub fn next(&self, now: Instant, lowest: Class) -> Option<K> {
        let ready = self.0[..=lowest as usize].iter().filter_map(|lane| {
            lane.places.first().filter(|(place, _)| *place <= now).map(|(_, key)| (lane.lead, *key))
        });
        ready.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, key)| key)
    }

    pub fn served(&mut self, class: Class, bytes: usize) {
        let level = self.0[class as usize].lead;
        self.0.iter_mut().for_each(|lane| lane.lead = (lane.lead - level).max(0.0));
        self.0[class as usize].lead = bytes as f64 / CLASS_WEIGHTS[class as usize];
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
