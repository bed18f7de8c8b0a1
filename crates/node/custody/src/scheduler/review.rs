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
use crate::state_machine::{Copies, CouncilState, LaterSave, PartRecord};
use crate::wire::Testimony;

/// Members that the record doesn't name must find the leader, and each looks for one at least every 6 s.
pub const STRANGERS_AWAITED: Duration = Duration::from_secs(12);
/// The voters, and a part's owner and holders, are the likeliest to know better. A guess at how much longer than the
/// others a computer may take to start.
const ABSENT_AWAITED: Duration = Duration::from_secs(60);
/// After this many failures to send a copy, a member's word counts only beside another's.
const FAILED_FETCHES_MAX: u32 = 3;
/// The members that the record names when the review begins. Anybody else may be made up.
#[derive(Clone, Default)]
pub struct KnownMembers {
    replicas: BTreeSet<PeerId>,
    /// An earlier leader has let some parts go on. The record may since have stopped naming those that it waited for.
    is_taken_over: bool,
}

#[derive(Default)]
pub struct Review {
    known: KnownMembers,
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
    is_held: bool,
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
    /// One member remembers a later save on these holders, who are away. One word can't make it the part's save, but
    /// neither can it be ruled out.
    Await(Memory),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Memory {
    pub witness: PeerId,
    pub holders: Vec<PeerId>,
}

impl KnownMembers {
    pub fn of(council_state: &CouncilState) -> Self {
        let (chain, records) = (&council_state.authority.chain, || council_state.records.values());
        let replicas: BTreeSet<_> = chain.signers().peers.iter().copied().collect();
        Self { replicas, is_taken_over: !records().all(PartRecord::is_in_review) }
    }
}

impl Review {
    pub fn new(voters: impl IntoIterator<Item = PeerId>, known: KnownMembers) -> Self {
        Self { known, awaited: voters.into_iter().collect(), ..Self::default() }
    }

    /// The signers of the newest chain that the leader knows, which may be one that the record has forgotten.
    pub fn note_replicas(&mut self, signers: impl IntoIterator<Item = PeerId>) {
        self.known.replicas.extend(signers);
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
                evidence.is_held = true;
            } else {
                evidence.holders.extend(holders.into_iter().take(PARTNERS));
            }
            for voucher in vouchers.into_iter().filter(|voucher| voucher.names(part, label)) {
                let is_new = evidence.vouchers.iter().all(|one| one.receipt.holder != voucher.receipt.holder);
                evidence.vouchers.extend((is_new && evidence.vouchers.len() < 2).then_some(voucher));
            }
        }
    }

    /// Forgets what only banned members have told of.
    pub fn disbelieve(&mut self, is_banned: impl Fn(PeerId) -> bool) {
        let banned: BTreeSet<_> = self.answered.iter().copied().filter(|&one| is_banned(one)).collect();
        for labels in self.evidence.values_mut() {
            labels.retain(|_, evidence| !evidence.witnesses.is_subset(&banned));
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
        let named = || holders.iter().chain(record.owner.iter().map(|owner| &owner.peer));
        if waited < ABSENT_AWAITED && !(has_heard_all && named().all(has_answered)) {
            return Verdict::Wait;
        }
        let newest_first = self.evidence.get(&part).into_iter().flatten().rev();
        for (&label, evidence) in newest_first.filter(|&(&label, _)| record.may_be_followed_by(label)) {
            let Ok(vouchers) = <[Voucher; 2]>::try_from(evidence.vouchers.clone()) else {
                let has_a_share = |one: &PeerId| {
                    named().any(|peer| peer == one) || self.knows_a_later_one((part, record), one)
                };
                match self.memory(evidence, has_a_share) {
                    Some(memory) if !record.given_up => return Verdict::Await(memory),
                    _ => continue,
                }
            };
            if self.is_lost(record, label, evidence) {
                continue;
            }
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
        if holders.is_empty()
            || holders.iter().any(has_answered)
            || record.given_up
            || self.has_spare(part, record)
        {
            Verdict::GoOn(None)
        } else {
            Verdict::Wait
        }
    }

    /// Whether a member that the record doesn't list holds the recorded save. It takes a second member's word, such as that
    /// of the leader who asked for the copy, or any one could keep every part from waiting for its holders.
    fn has_spare(&self, part: PartId, record: &PartRecord) -> bool {
        let evidence = record.saved.as_ref().and_then(|saved| self.evidence.get(&part)?.get(&saved.label));
        evidence.is_some_and(|evidence| evidence.is_held && evidence.vouchers.len() == 2)
    }

    /// The newest save that the part can't go on from, because it is [lost](Self::is_lost).
    pub fn lost_save(&self, part: PartId, record: &PartRecord) -> Option<Version> {
        let mut newest_first = self.evidence.get(&part)?.iter().rev();
        let lost = newest_first.find(|&(&label, evidence)| self.is_lost(record, label, evidence));
        lost.map(|(label, _)| label.version)
    }

    /// Whether two members remember it, and every holder has answered without it. If it were adopted, the part could fall
    /// back only to the recorded save, and would wait for the organiser if there is a checkpoint between the two.
    fn is_lost(&self, record: &PartRecord, label: Label, evidence: &Evidence) -> bool {
        evidence.witnesses.len() >= 2
            && !evidence.is_held
            && evidence.holders.iter().all(|holder| self.answered.contains(holder))
            && record.may_be_followed_by(label)
            // Adopting one from a later epoch also moves the part beyond that.
            && label.version.epoch < record.epoch
    }

    /// Whether the member has told of a later checkpoint of the part, for which two have signed.
    fn knows_a_later_one(&self, (part, record): (PartId, &PartRecord), member: &PeerId) -> bool {
        self.evidence.get(&part).into_iter().flatten().any(|(&label, evidence)| {
            record.may_be_followed_by(label)
                && evidence.vouchers.len() == 2
                && evidence.witnesses.contains(member)
        })
    }

    /// One member's word for a save, if it could know of one. The holders may be made up, but members that are newer
    /// than the record look just the same, and a wait loses nothing.
    fn memory(&self, evidence: &Evidence, has_a_share: impl Fn(&PeerId) -> bool) -> Option<Memory> {
        let KnownMembers { replicas, is_taken_over, .. } = &self.known;
        let could_know = |one: &&PeerId| *is_taken_over || replicas.contains(one) || has_a_share(one);
        let &witness = evidence.witnesses.iter().find(could_know)?;
        let is_away = |one: &&PeerId| !self.answered.contains(one);
        let away: BTreeSet<_> = evidence.holders.iter().filter(is_away).copied().collect();
        (!away.is_empty()).then(|| Memory { witness, holders: away.into_iter().take(PARTNERS).collect() })
    }
}

#[cfg(test)]
mod tests {
    use hivemesh_net::Identity;

    use super::*;
    use crate::PartState;
    use crate::checkpoint::Checkpoint;
    use crate::receipt::{ReceiptEntry, StorageReceipt};

    const PART: PartId = PartId(0);

    fn member(number: u8) -> Identity {
        Identity::from_seed([number; 32])
    }

    fn copies(epoch: u32, step: u64, holders: &[u8]) -> Copies {
        let version = Version { generation: 0, epoch, step };
        let state = PartState { version, weights: Default::default(), bytes: "".into() };
        let holders = holders.iter().map(|&number| member(number).id()).collect();
        Copies { label: Checkpoint::new(PART, state, 0).label, holders }
    }

    /// The record names 1 to 9. Of those, 1 to 3 are replicas, 4 and 5 hold the part, and 9 is away.
    fn verdict_on(claims: &[(u8, Copies)]) -> Verdict {
        let ids = |last| (1..=last).map(|number| member(number).id()).collect();
        let known = KnownMembers { replicas: ids(3), is_taken_over: false };
        let mut review = Review::new([], known);
        (1..9).for_each(|number| review.add(member(number).id(), Vec::new()));
        for (part, (number, copies)) in claims.iter().map(|claim| (PART, claim.clone())) {
            let (digest, holder) = (copies.label.hash(part), member(number).id());
            let entries = vec![ReceiptEntry { digest, serial: 0, base: None, elapsed_s: None }];
            let signature = StorageReceipt::sign(&member(number), &entries);
            let voucher =
                Voucher { receipt: StorageReceipt { holder, entries, signature }, certificate: None };
            let since = Version::default();
            review.add(holder, vec![Testimony { part, copies, since, vouchers: vec![voucher] }]);
        }
        let record = PartRecord { epoch: 1 << 21, saved: Some(copies(1, 50, &[4, 5])), ..Default::default() };
        review.verdict((PART, &record), (true, ABSENT_AWAITED), member(2).id())
    }

    #[test]
    fn one_members_memory_holds_a_part_up_only_if_it_could_know_and_names_a_member_that_is_away() {
        let remembers = |number, holders| verdict_on(&[(number, copies(1, 60, holders))]);
        for witness in [3, 4] {
            let holders = BTreeSet::from([9, 20].map(|away| member(away).id())).into_iter().collect();
            let memory = Memory { witness: member(witness).id(), holders };
            assert_eq!(remembers(witness, &[5, 9, 20]), Verdict::Await(memory));
        }
        assert_eq!(remembers(6, &[5, 9, 20]), Verdict::GoOn(None));
        assert_eq!(remembers(3, &[5, 6, 7]), Verdict::GoOn(None));
    }

    #[test]
    fn a_review_passes_over_no_save_on_newcomers_that_it_can_tell_from_a_lie() {
        let remembered = verdict_on(&[(3, copies(1, 60, &[20, 21, 22])), (23, copies(1, 55, &[23]))]);
        assert!(matches!(remembered, Verdict::Await(_)));
        let since_a_loss = verdict_on(&[20, 21, 22].map(|one| (one, copies(3, 5, &[one]))));
        assert!(matches!(since_a_loss, Verdict::GoOn(Some(_))));
    }

    #[test]
    fn a_review_waits_for_a_remembered_save_whose_holders_are_newer_than_the_record() {
        let memory = copies(1, 60, &[20, 21, 22]);
        assert!(matches!(verdict_on(&[(3, memory.clone())]), Verdict::Await(_)));
        let newcomers = [(23, memory), (23, copies(1, 55, &[23])), (24, copies(1, 55, &[24]))];
        assert!(matches!(verdict_on(&newcomers), Verdict::Await(_)));
    }

    #[test]
    fn a_review_passes_over_no_save_after_a_leap_of_which_only_newcomers_know() {
        let since_a_loss = verdict_on(&[20, 21, 22].map(|one| (one, copies(1 << 17, 5, &[one]))));
        assert_ne!(since_a_loss, Verdict::GoOn(None), "the later save is passed over");
    }
}
