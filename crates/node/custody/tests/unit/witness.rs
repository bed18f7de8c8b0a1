use hivemesh_ids::PeerId;

use super::eras::{DATED_ERAS_END, ERA_STEP_MAX};
use super::list::{majority, restart_quorum};

use super::*;

fn peers(numbers: impl IntoIterator<Item = u8>) -> Vec<PeerId> {
    numbers.into_iter().map(|number| PeerId([number; 32])).collect()
}

fn place(era: u32, index: u64) -> Place {
    Place { generation: 0, term: u64::from(era) << 32 | 1, index }
}

fn mark(era: u32, index: u64) -> SignedMark {
    let mark =
        Mark { place: place(era, index), digest: [0; 32], confirmed: place(era, index - 1), epoch_floor: 0 };
    SignedMark { mark, endorsements: Vec::new() }
}

fn offer(era: u32, from: Place) -> Offer {
    let ballot = Ballot { generation: 0, era };
    let (mark, descent) = (Some(mark(from.ballot().era, from.index).mark), None);
    Offer { ballot, from, digest: [0; 32], mark, descent, voters: Vec::new(), is_certain: false, draw: 0 }
}

#[test]
fn a_restart_shares_three_witnesses_with_every_majority_or_is_unanimous() {
    assert_eq!([2, 3, 5, 6, 9, 10, 63].map(restart_quorum), [2, 3, 5, 5, 7, 7, 34]);
    for count in 2..=63 {
        assert!(restart_quorum(count) == count || restart_quorum(count) + majority(count) == count + 3);
    }
}

#[test]
fn a_change_of_witnesses_needs_both_lists_until_it_has_ended() {
    let mut list = WitnessList::default();
    list.change(0, peers(1..=3));
    for _ in 0..2 {
        list.change(1, peers(3..=7));
    }
    list.change(2, peers(4..=8));
    let lack = |list: &WitnessList, signers: Vec<PeerId>| {
        list.electorate().lack_to_confirm(|one| signers.contains(&one))
    };
    assert_eq!([peers(1..=3), peers(3..=7), peers(2..=5)].map(|signers| lack(&list, signers)), [2, 1, 0]);
    list.change(2, peers(3..=7));
    assert_eq!(lack(&list, peers(5..=7)), 0);
    list.change(3, peers([3]));
    assert_eq!((list.present(), list.next()), (&peers(3..=7)[..], None));
}

#[test]
fn a_witness_that_has_signed_refuses_an_older_state_and_one_that_has_promised_refuses_the_old_era() {
    let mut record = WitnessRecord::default();
    assert!(
        record.sign(&mark(0, 5), None) && record.sign(&mark(0, 5), None) && !record.sign(&mark(0, 4), None)
    );
    assert!(!record.promise(&offer(1, place(0, 4))));
    assert!(record.promise(&offer(2, place(0, 5))) && record.promise(&offer(2, place(0, 5))));
    assert!(!record.promise(&offer(2, place(0, 6))), "an era has one offer");
    assert!(!record.promise(&offer(1, place(0, 5))) && !record.sign(&mark(0, 6), None));
    assert!(record.sign(&mark(2, 7), None) && !record.promise(&offer(2, place(0, 5))));
}

#[test]
fn a_liar_cannot_use_up_the_eras() {
    let mut record = WitnessRecord::default();
    assert!(!record.promise(&offer(u32::MAX, place(0, 1))));
    assert_eq!(record.promised.era, DATED_ERAS_END + ERA_STEP_MAX);
    assert!(!record.promise(&offer(u32::MAX, place(0, 1))));
    assert_eq!(record.promised.era, DATED_ERAS_END + 2 * ERA_STEP_MAX);

    let stance = |era| Stance { promised: Ballot { generation: 0, era }, ..Stance::default() };
    let canvass = Canvass(peers(1..=4).into_iter().zip([3, 3, 4, u32::MAX].map(stance)).collect());
    assert_eq!(canvass.next_ballot(&Electorate::default(), Ballot::default()).era, 3 + ERA_STEP_MAX / 2 + 1);
}

#[test]
fn an_offer_that_reached_one_witness_with_a_wrong_date_holds_up_no_restart_that_needs_it() {
    let stance = |era| Stance { promised: Ballot { generation: 0, era }, life: Some(1), ..Stance::default() };
    let canvass = Canvass(peers(1..=3).into_iter().zip([3, 3, 70_000_000].map(stance)).collect());
    assert_eq!(
        canvass.next_ballot(&Electorate::default().and(peers(1..=3)), Ballot::default()).era,
        70_000_001
    );
}

/// Mark 5 is confirmed. A leader has had this witness sign 6, and the next has made 8.
#[test]
fn a_witness_goes_on_only_from_its_own_mark_or_from_a_later_one_that_is_confirmed() {
    let mut record = WitnessRecord::default();
    assert!(record.sign(&mark(0, 6), None));
    let mut next = mark(0, 8);
    next.mark.confirmed = place(0, 5);
    let by = |digest| {
        Some(Descent { mark: next.mark, steps: vec![(place(0, 6), digest)], endorsements: Vec::new() })
    };
    let agrees = |record: &WitnessRecord, descent: Option<Descent>| {
        let offer = Offer { mark: Some(next.mark), descent: descent.clone(), ..offer(1, next.mark.place) };
        (record.clone().sign(&next, descent), record.clone().promise(&offer))
    };
    assert_eq!(agrees(&record, None), (false, false));
    assert_eq!(agrees(&record, by([1; 32])), (false, false));
    assert_eq!(agrees(&record, by([0; 32])), (true, true));
    assert!(record.clone().sign(&mark(0, 8), None));
    // Neither the same mark without its descent nor an offer's unchecked one takes that away.
    let mut signer = record.clone();
    assert!(signer.sign(&next, by([0; 32])) && signer.sign(&next, None));
    assert!(signer.promise(&Offer {
        mark: Some(next.mark),
        descent: by([1; 32]),
        ..offer(1, next.mark.place)
    }));
    assert_eq!(signer.line.descent, by([0; 32]));
    // An earlier release's last mark has no descent.
    record.line = Default::default();
    assert_eq!(agrees(&record, None), (false, true));
}

#[test]
fn one_genuine_mark_vetoes_a_state_from_before_the_last_that_was_confirmed() {
    let stance = Stance { mark: Some(mark(0, 9)), ..Stance::default() };
    let canvass = Canvass([(PeerId([1; 32]), stance)].into());
    let state = |index| OfferedState { place: place(0, index), state: "".into(), mark: Some(mark(0, index)) };
    assert!(canvass.is_vetoed(&state(7), |_| true));
    assert!(!canvass.is_vetoed(&state(7), |_| false) && !canvass.is_vetoed(&state(8), |_| true));
    assert!(canvass.is_vetoed(&OfferedState { mark: None, ..state(20) }, |_| true));
}

/// The releases without witnesses called a version saved once a majority of the voters had synced its entry.
#[test]
fn an_upgrade_passes_over_an_entry_only_if_no_majority_had_it_or_three_have_forgotten_it() {
    let (before, entry) = (place(0, 7), place(0, 8));
    // Every voter answers, and all that lack the entry accept. An absent or a discounted one only takes a promise away.
    let is_passed_over = |voters: u8, synced: u8, forgetful: u8| {
        let stance = |voter| {
            let log_end = Some(if (forgetful..synced).contains(&voter) { entry } else { before });
            Stance { log_end, life: Some(1), ..Stance::default() }
        };
        let canvass = Canvass(peers(0..voters).into_iter().zip((0..voters).map(stance)).collect());
        let offered = OfferedState { place: before, state: "".into(), mark: None };
        Electorate::default().and(peers(0..voters)).lack_to_restart(|peer| canvass.accepts(peer, &offered))
            == 0
    };
    for voters in 2..=13 {
        for synced in voters / 2 + 1..=voters {
            assert!((0..=2.min(synced - 1)).all(|forgetful| !is_passed_over(voters, synced, forgetful)));
        }
    }
    assert!(is_passed_over(9, 4, 2) && is_passed_over(9, 5, 3));
}
