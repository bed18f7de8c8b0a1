//! Deciding what each part goes on from, when the council's record may have gone back in time.
//!
//! A holder can't tell whether its newest copy was committed, so the newest that two members bear out is taken.
//! Waiting for members only makes it likelier that it is found: one that turns up later is kept and reported.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hivemesh_ids::{PartId, PeerId, Version};

use crate::checkpoint::Label;
use crate::limits::PARTNERS;
use crate::receipt::Voucher;
use crate::state_machine::{Copies, LaterSave, PartRecord};
use crate::wire::Testimony;

/// Members that the record doesn't name must find the leader, and each looks for one at least every 6 s.
pub const STRANGERS_AWAITED: Duration = Duration::from_secs(12);
/// The voters, and a part's owner and holders, are the likeliest to know better. A guess at how much longer than the
/// others a computer may take to start.
const ABSENT_AWAITED: Duration = Duration::from_secs(60);
/// After this many failures to send a copy, a member's word counts only beside another's.
const FAILED_FETCHES_MAX: u32 = 3;

#[derive(Default)]
pub struct Review {
    /// Those whom every part waits for.
    awaited: BTreeSet<PeerId>,
    answered: BTreeSet<PeerId>,
    evidence: BTreeMap<PartId, BTreeMap<Label, Evidence>>,
    failed_fetches: BTreeMap<PeerId, u32>,
}

#[derive(Default)]
struct Evidence {
    /// Those who have said that they hold or remember it.
    witnesses: BTreeSet<PeerId>,
    /// Those who hold it come first.
    holders: Vec<PeerId>,
    /// Of two different members at most.
    vouchers: Vec<Voucher>,
    since: Version,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Verdict {
    Wait,
    GoOn(Option<Box<LaterSave>>),
    /// Only this member has it. It may be lying or about to go, so the part must not rest on it until it has a copy.
    Copy(PeerId, Label),
}

impl Review {
    pub fn new(voters: impl IntoIterator<Item = PeerId>) -> Self {
        Self { awaited: voters.into_iter().collect(), ..Self::default() }
    }

    /// Those who have yet to answer, of the voters and of `members`.
    pub fn unheard(&self, members: impl IntoIterator<Item = PeerId>) -> BTreeSet<PeerId> {
        let all = self.awaited.iter().copied().chain(members);
        all.filter(|member| !self.answered.contains(member)).collect()
    }

    /// The vouchers must have been verified.
    pub fn add(&mut self, member: PeerId, testimonies: Vec<Testimony>) {
        self.answered.insert(member);
        for Testimony { part, copies: Copies { label, holders }, since, vouchers } in testimonies {
            let evidence = self.evidence.entry(part).or_default().entry(label).or_default();
            evidence.witnesses.insert(member);
            evidence.since = evidence.since.max(since);
            if holders == [member] {
                evidence.holders.insert(0, member);
            } else {
                evidence.holders.extend(holders.into_iter().take(PARTNERS));
            }
            for voucher in vouchers.into_iter().filter(|voucher| voucher.names(part, label)) {
                let is_new = evidence.vouchers.iter().all(|one| one.receipt.holder != voucher.receipt.holder);
                evidence.vouchers.extend((is_new && evidence.vouchers.len() < 2).then_some(voucher));
            }
        }
    }

    /// `keeper` has fetched the copy that a [`Verdict::Copy`] named.
    pub fn note_copied(&mut self, part: PartId, label: Label, keeper: PeerId) {
        if let Some(evidence) = self.evidence.get_mut(&part).and_then(|labels| labels.get_mut(&label)) {
            evidence.witnesses.insert(keeper);
            evidence.holders.insert(0, keeper);
        }
    }

    pub fn note_failed_fetch(&mut self, member: PeerId) {
        *self.failed_fetches.entry(member).or_default() += 1;
    }

    pub fn withholds(&self, member: PeerId) -> bool {
        self.failed_fetches.get(&member) >= Some(&FAILED_FETCHES_MAX)
    }

    /// Whether a part that has yet to obey this rollback may stop waiting for its holders, whom a leader may have made up.
    /// What they have is to be thrown away, unless a forgotten history has obeyed the order already.
    pub fn is_moot(&self, rollback: u64, waited: Duration) -> bool {
        let mut labels = self.evidence.values().flat_map(BTreeMap::keys);
        waited >= ABSENT_AWAITED && labels.all(|label| label.rollback < rollback)
    }

    /// `has_heard_all` says whether every voter and every running member has answered, and `leader` is the caller.
    pub fn verdict(
        &self,
        (part, record): (PartId, &PartRecord),
        (has_heard_all, waited): (bool, Duration),
        leader: PeerId,
    ) -> Verdict {
        let holders = record.saved.as_ref().map_or(&[][..], |saved| &saved.holders);
        let has_answered = |member: &PeerId| self.answered.contains(member);
        let mut named = holders.iter().chain(record.owner.iter().map(|owner| &owner.peer));
        if waited < ABSENT_AWAITED && !(has_heard_all && named.all(has_answered)) {
            return Verdict::Wait;
        }
        let newest_first = self.evidence.get(&part).into_iter().flatten().rev();
        for (&label, evidence) in newest_first.filter(|&(&label, _)| record.may_be_followed_by(label)) {
            let Ok(vouchers) = <[Voucher; 2]>::try_from(evidence.vouchers.clone()) else { continue };
            match evidence.witnesses.first().filter(|&&only| evidence.witnesses.len() == 1 && only != leader)
            {
                Some(&only) if self.withholds(only) => continue,
                Some(&only) => return Verdict::Copy(only, label),
                None => {}
            }
            let (mut seen, signers) = (BTreeSet::new(), vouchers.iter().map(|one| one.receipt.holder));
            let holders = signers.chain(evidence.holders.iter().copied()).filter(|&peer| seen.insert(peer));
            let copies = Copies { label, holders: holders.take(PARTNERS + 2).collect() };
            return Verdict::GoOn(Some(Box::new(LaterSave { copies, since: evidence.since, vouchers })));
        }
        // A part whose holders are all away can't go on anyway, and the first to return may have a later save.
        if holders.is_empty() || holders.iter().any(has_answered) || record.given_up {
            Verdict::GoOn(None)
        } else {
            Verdict::Wait
        }
    }
}
