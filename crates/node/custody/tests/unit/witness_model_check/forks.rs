//! One era whose log has forked, because a voter has voted on both sides, or a leader has sent its followers different entries.
//!
//! Honest witnesses hear both sides, in any order. Each mark has an honest replica's signature, so what it says of its own line
//! is true.

use std::collections::BTreeSet;

use crate::codec::encode;
use crate::witness::{Ballot, Descent, Mark, Offer, Place, SignedMark, WitnessRecord};

/// An entry's term and index, and the number of the one before it. Entry 0 is confirmed.
type Entry = (u64, u64, usize);

const TWO_LEADERS: [Entry; 5] = [(1, 1, 0), (1, 2, 0), (1, 3, 1), (2, 2, 0), (2, 3, 3)];
const ONE_LEADER: [Entry; 5] = [(1, 1, 0), (1, 2, 0), (1, 3, 1), (1, 2, 0), (1, 3, 3)];
const WITNESSES: usize = 3;

#[derive(Clone, Default)]
struct State {
    records: [WitnessRecord; WITNESSES],
    /// For each entry, a bit for each witness that has signed it.
    signed: [u8; 5],
}

/// The entry and its ancestors.
fn line(log: &[Entry], entry: usize) -> Vec<usize> {
    std::iter::successors(Some(entry), |&entry| (entry > 0).then(|| log[entry].2)).collect()
}

fn descent(log: &[Entry], entry: usize, confirmed: usize) -> Descent {
    let step =
        |entry: usize| (Place { generation: 0, term: log[entry].0, index: log[entry].1 }, [entry as u8; 32]);
    let (place, digest) = step(entry);
    let mark = Mark { place, digest, confirmed: step(confirmed).0, epoch_floor: 0 };
    Descent {
        mark,
        steps: line(log, entry).into_iter().skip(1).map(step).collect(),
        endorsements: Vec::new(),
    }
}

/// Whether both lines can be confirmed, and whether a restart can pass over a confirmed entry. Unless `is_checked`, every mark
/// passes for a descendant of the witness's own.
fn search(log: &[Entry], is_checked: bool) -> (bool, bool) {
    let (mut unvisited, mut seen, mut found) = (vec![State::default()], BTreeSet::new(), (false, false));
    let shown = |mut descent: Descent, record: &WitnessRecord| {
        descent
            .steps
            .extend(record.mark.iter().filter(|_| !is_checked).map(|own| (own.mark.place, own.mark.digest)));
        descent
    };
    while let Some(state) = unvisited.pop() {
        let is_confirmed =
            |&entry: &usize| entry == 0 || 2 * state.signed[entry].count_ones() as usize > WITNESSES;
        for entry in 1..log.len() {
            let line = line(log, entry);
            let is_passed_over =
                |other: &usize| !line.contains(other) && !self::line(log, *other).contains(&entry);
            let passes_over = (0..log.len()).filter(is_confirmed).any(|other| is_passed_over(&other));
            found.0 |= passes_over && is_confirmed(&entry);
            for descent in
                line[1..].iter().copied().filter(is_confirmed).map(|base| descent(log, entry, base))
            {
                let mark = descent.mark;
                let promises = |record: &WitnessRecord| {
                    record.clone().promise(&Offer {
                        ballot: Ballot { generation: 0, era: 1 },
                        from: mark.place,
                        digest: mark.digest,
                        mark: Some(mark),
                        descent: Some(shown(descent.clone(), record)),
                        voters: Vec::new(),
                        draw: 0,
                        is_certain: false,
                    })
                };
                found.1 |= passes_over && state.records.iter().all(promises);
                for witness in 0..WITNESSES {
                    let mut next = state.clone();
                    let descent = shown(descent.clone(), &state.records[witness]);
                    next.signed[entry] |= 1 << witness;
                    if next.records[witness]
                        .sign(&SignedMark { mark, endorsements: Vec::new() }, Some(descent))
                        && seen.insert(encode(&(next.records.each_ref().map(|one| &one.mark), next.signed)))
                    {
                        unvisited.push(next);
                    }
                }
            }
        }
    }
    found
}

#[test]
fn witnesses_confirm_one_line_of_a_forked_log_and_restart_from_no_other() {
    for log in [TWO_LEADERS, ONE_LEADER] {
        assert_eq!(search(&log, false), (true, true), "by places alone");
        assert_eq!(search(&log, true), (false, false));
    }
}
