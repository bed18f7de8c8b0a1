//! Large parts go to members that already hold them.

use super::*;
use crate::checkpoint::{Digest, Label};

const LARGE: usize = 3_000_000;
const MINUTE: Duration = Duration::from_secs(60);

impl Harness {
    /// One of `loom`'s ten councils among 200 members, of whom each serves four.
    pub(super) fn of_loom() -> Self {
        Self::formed(80, 410, 112, LARGE)
    }

    /// Every owner saves its parts on the partners that it has been given.
    pub(super) fn save_all(&mut self) {
        let (members, layout) = (&self.scheduler.members, self.scheduler.layout);
        let ring = Ring::of(members, layout, self.scheduler.council);
        for (&part, record) in &mut self.council_state.records {
            let owner = record.owner.unwrap().peer;
            let partners = ring.partners(owner, &self.reports[&owner], members.all[&owner].began_ms);
            let version = Version { generation: 0, epoch: record.epoch, step: 1 };
            let label =
                Label { version, weights: Default::default(), rollback: 0, digest: Digest::default() };
            let holders = [owner].into_iter().chain(partners).take(layout.copies_wanted(part)).collect();
            record.saved = Some(Copies { label, holders });
        }
    }

    /// How many parts have changed owner since the first placement, and how many of those to a member that is no holder.
    pub(super) fn moves_and_fetches(&self) -> (u32, usize) {
        let is_fetched = |record: &&PartRecord| !record.holders().contains(&record.owner.unwrap().peer);
        (self.moves(), self.council_state.records.values().filter(is_fetched).count())
    }

    /// Returns how many parts they had.
    pub(super) fn crash(&mut self, numbers: impl IntoIterator<Item = u8>) -> u32 {
        let crash = |number| self.reports.remove(&peer(number)).map_or(0, |_| self.owned(peer(number)).len());
        numbers.into_iter().map(crash).sum::<usize>() as u32
    }
}

#[test]
fn when_a_tenth_crash_every_heir_is_a_holder_and_none_is_swamped() {
    let mut harness = Harness::of_loom();
    harness.save_all();
    let orphans = harness.crash((5..=80).step_by(10));
    harness.run(MEMBER_DEAD);
    assert_eq!(harness.moves_and_fetches(), (orphans, 0));
    assert!(harness.counts(false).iter().all(|&experts| experts <= 10), "{:?}", harness.counts(false));

    harness.run(2 * MINUTE);
    let (moves, fetches) = harness.moves_and_fetches();
    assert!(
        4 * (moves - orphans) <= orphans && fetches <= 2,
        "{orphans} orphans, {moves} moves, {fetches} fetches"
    );
    assert!(harness.counts(false).iter().all(|&experts| experts <= 7), "{:?}", harness.counts(false));
}

#[test]
fn the_one_holder_that_is_left_does_not_inherit_all_of_three_hosts() {
    let mut harness = Harness::formed(12, 120, 0, LARGE);
    harness.save_all();
    let holders = harness.council_state.records[&harness.owned(peer(5))[0].0].holders().to_vec();
    harness.crash(holders[..3].iter().map(|holder| holder.0[0]));
    harness.run(MEMBER_DEAD);
    assert_eq!(harness.totals(), [120, 0]);
    assert!((15..=23).contains(&harness.owned(holders[3]).len()), "{:?}", harness.counts(false));
}

#[test]
fn a_late_host_loses_its_experts_to_their_holders() {
    let mut harness = Harness::formed(12, 120, 0, LARGE);
    harness.save_all();
    harness.drop_percent((1..=12).map(|number| if number == 5 { 40 } else { 0 }));
    let experts = harness.owned(peer(5));
    while harness.owned(peer(5)).len() > 5 && harness.scheduler.time_as_leader() < 2 * MINUTE {
        harness.run(TICK);
    }
    let records = experts.iter().map(|(part, _)| &harness.council_state.records[part]);
    let owners = Vec::from_iter(records.map(|record| (record.owner.unwrap().peer, record.holders())));
    assert_eq!(owners.iter().filter(|(owner, _)| *owner != peer(5)).count(), 5);
    assert!(owners.iter().all(|(owner, holders)| holders.contains(owner)));
}

#[test]
fn a_host_has_other_holders_in_each_council() {
    let harness = Harness::formed(40, 40, 0, LARGE);
    let Scheduler { members, layout, .. } = &harness.scheduler;
    let holders = |council| {
        let partners = Ring::of(members, *layout, council).partners(peer(1), &harness.reports[&peer(1)], 0);
        partners.into_iter().take(3)
    };
    assert!(BTreeSet::from_iter((0..4).flat_map(holders)).len() >= 9);
}

#[test]
fn a_host_of_one_expert_that_has_inherited_a_second_passes_one_to_a_newcomer() {
    let mut harness = Harness::formed(16, 16, 0, LARGE);
    harness.save_all();
    harness.crash([5]);
    harness.run(MINUTE);
    harness.reports.insert(peer(17), MemberReport { site: 17, ..harness.reports[&peer(1)].clone() });
    harness.run(MINUTE);
    assert_eq!((harness.counts(false), harness.moves()), (vec![1; 16], 2));
}
