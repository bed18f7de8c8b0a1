//! What the main search takes for granted or leaves out: one leader in an era, vetoes, and the wait for latecomers.
//!
//! Each case is tried for every choice of members, on the product's own records, quorums and canvass.

use std::time::Duration;

use hivemesh_ids::PeerId;

use super::rules::{Request, Rules, Set};
use crate::consensus::{Admissions, LogTrust};
use crate::witness::{Canvass, Electorate, Mark, OfferedState, Place, SignedMark, Stance};

fn subsets(of: Set) -> impl Iterator<Item = Set> {
    (0..=of).filter(move |set| set & !of == 0)
}

fn members(set: Set) -> impl Iterator<Item = u8> {
    (0..Set::BITS as u8).filter(move |member| set >> member & 1 == 1)
}

/// Every member votes and is a witness. Member 0 is on both sides of a partition, and its vote counts on the second side as
/// `trust` says. Returns the sizes at which both sides can elect a leader and confirm a mark.
fn sizes_that_split(trust: LogTrust) -> Vec<u32> {
    let splits = |&size: &u32| {
        let (mut rules, all) = (Rules::new(None), ((1u16 << size) - 1) as Set);
        let list = rules.change(0, all);
        let mut saves = |side: Set, term, trust| {
            let votes = side.count_ones() + u32::from(trust == LogTrust::Sure);
            let (_, signs) = rules.ask(0, Request::Sign(Place { generation: 0, term, index: 1 }));
            2 * votes > size && signs && rules.confirms(list, side | 1)
        };
        subsets(all & !1).any(|side| saves(side, 1, LogTrust::Sure) && saves(all & !1 & !side, 2, trust))
    };
    (2..=8).filter(splits).collect()
}

#[test]
fn two_lives_of_one_key_never_let_both_sides_save() {
    let (sleeper, mut known) = (Admissions::default(), Admissions::default());
    assert_eq!(sizes_that_split(known.trust(1, &sleeper, LogTrust::Sure)), [3, 5, 7], "without admissions");
    known.begin(1, 1);
    assert_eq!(sizes_that_split(known.trust(1, &sleeper, LogTrust::Sure)), [0; 0]);
}

/// It claims the last admission on both sides.
#[test]
#[should_panic(expected = "both sides save")]
fn known_bug_one_liar_never_lets_both_sides_save() {
    let mut known = Admissions::default();
    known.begin(1, 1);
    let mut liar = Admissions::default();
    liar.end_own(1, &known);
    assert_eq!(sizes_that_split(known.trust(1, &liar, LogTrust::Sure)), [0; 0], "both sides save");
}

/// Of eight witnesses a majority has confirmed marks 2 and 3, and any of those may have gone back to mark 1. Any of the eight have
/// just started. Returns whether a restart from mark 1 can begin while one that remembers is `present`, or else absent.
fn passes_over_a_sound_witness(is_present: bool, heeds_vetoes: bool, awaits_latecomers: bool) -> bool {
    let peer = |member| PeerId([member; 32]);
    let place = |index| Place { generation: 0, term: 1, index };
    let mark = |index| SignedMark {
        mark: Mark { place: place(index), digest: [0; 32], confirmed: place(index - 1), epoch_floor: 0 },
        endorsements: Vec::new(),
    };
    let electorate = Electorate::default().and(members(Set::MAX).map(peer).collect());
    let old = OfferedState { place: place(1), state: "".into(), mark: Some(mark(1)) };
    let restarts = |sound: Set, present: Set| {
        let stance = |member: u8| {
            let mark = Some(mark(if sound >> member & 1 == 1 { 3 } else { 1 }));
            (
                peer(member),
                Stance { mark, life: Some(1), uptime: Duration::from_secs(12), ..Stance::default() },
            )
        };
        let canvass = Canvass(members(present).map(stance).collect());
        electorate.lack_to_restart(|one| canvass.accepts(one, &old)) == 0
            && !(heeds_vetoes && canvass.is_vetoed(&old, |_| true))
            && (!awaits_latecomers || canvass.latecomers_awaited_for(&electorate).is_zero())
    };
    (1..=Set::MAX).any(|sound| {
        subsets(Set::MAX).any(|present| (sound & present != 0) == is_present && restarts(sound, present))
    })
}

#[test]
fn one_sound_witness_that_is_present_stops_any_number_of_old_disks() {
    assert!(passes_over_a_sound_witness(true, false, false), "without vetoes");
    assert!(!passes_over_a_sound_witness(true, true, false));
}

#[test]
fn one_that_is_slow_to_start_is_awaited_whoever_orders_the_restart() {
    assert!(passes_over_a_sound_witness(false, true, false), "if an order skipped the wait");
    assert!(!passes_over_a_sound_witness(false, true, true));
}
