//! The keys for which writers have chosen this node as a server. No I/O.
//!
//! A node can't tell that from its own table. It may know too few of a key's neighbours, or its writers may not have
//! heard of it yet. Either way it holds some of the key's records, from writers that it serves under other keys.

use std::collections::BTreeMap;
use std::time::Instant;

use crate::Key;
use crate::limits::{RENEW_EVERY, SETTLED_AFTER};

/// Twice the keys of the largest grid. Reads of any more only take longer.
const KEYS_MAX: usize = 16_384;

/// The first and the last of each key's unbroken run of renewals.
#[derive(Default)]
pub(crate) struct ServedKeys(BTreeMap<Key, (Instant, Instant)>);

impl ServedKeys {
    pub fn renewed(&mut self, key: Key, now: Instant) {
        let since = self.since(key, now).unwrap_or(now);
        if self.0.len() < KEYS_MAX || self.0.contains_key(&key) {
            self.0.insert(key, (since, now));
        }
    }

    /// Whether the key's other writers have had time to follow the first that came.
    pub fn is_settled(&self, key: Key, now: Instant) -> bool {
        self.since(key, now).is_some_and(|since| since + SETTLED_AFTER <= now)
    }

    pub fn sweep(&mut self, now: Instant) {
        self.0.retain(|_, &mut (_, last)| is_unbroken(last, now));
    }

    fn since(&self, key: Key, now: Instant) -> Option<Instant> {
        self.0.get(&key).filter(|&&(_, last)| is_unbroken(last, now)).map(|&(since, _)| since)
    }
}

fn is_unbroken(last: Instant, now: Instant) -> bool {
    now < last + 2 * RENEW_EVERY
}
