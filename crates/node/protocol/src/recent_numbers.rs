//! A set of tickets' or calls' numbers, which are given out in turn, at one bit each.

use std::collections::VecDeque;

/// Half a megabyte, which is over half an hour of a host that answers 2,000 calls a second.
const WORDS_MAX: u64 = 1 << 16;

/// It forgets the numbers that are over four million below its highest.
#[derive(Default)]
pub struct RecentNumbers {
    first_word: u64,
    words: VecDeque<u64>,
}

impl RecentNumbers {
    pub fn insert(&mut self, number: u64) {
        let excess = (number / 64 + 1).saturating_sub(self.first_word + WORDS_MAX);
        self.words.drain(..excess.min(self.words.len() as u64) as usize);
        self.first_word += excess;
        let Some((word, bit)) = self.place(number) else { return };
        self.words.resize(self.words.len().max(word + 1), 0);
        self.words[word] |= bit;
    }

    pub fn remove(&mut self, number: u64) {
        if let Some((word, bit)) = self.place(number).filter(|_| self.contains(number)) {
            self.words[word] &= !bit;
        }
    }

    pub fn contains(&self, number: u64) -> bool {
        self.place(number).is_some_and(|(word, bit)| self.words.get(word).is_some_and(|word| word & bit != 0))
    }

    fn place(&self, number: u64) -> Option<(usize, u64)> {
        Some(((number / 64).checked_sub(self.first_word)?.try_into().ok()?, 1 << (number % 64)))
    }
}

#[test]
fn it_is_exact_within_its_bound() {
    let (mut set, far) = (RecentNumbers::default(), 64 * WORDS_MAX);
    [70, 3, 64, 65].into_iter().for_each(|number| set.insert(number));
    set.remove(65);
    let members =
        |set: &RecentNumbers| Vec::from_iter((0..99).chain([far, u64::MAX]).filter(|&n| set.contains(n)));
    assert_eq!(members(&set), [3, 64, 70]);
    set.insert(far);
    assert_eq!(members(&set), [64, 70, far]);
    set.insert(u64::MAX);
    assert_eq!((members(&set), set.words.len() as u64), (vec![u64::MAX], WORDS_MAX));
}
