//! The accusations that a node knows of. Nothing here does I/O.
//!
//! A *charge* is one offence of one member. Its suspect is *named*, and no longer relied on, once enough members have
//! made it.

use std::collections::BTreeMap;

use hivemesh_custody::{Retention, SnapshotId};
use hivemesh_ids::{PartId, PeerId};
use hivemesh_net::{Certificate, Identity, Net, Signature, verify};
use hivemesh_world::{Offence, Suspicion};
use serde::{Deserialize, Serialize};

/// A charge names a suspect once this many members make it, so that one liar can't frame anybody.
const ACCUSERS_MIN: usize = 2;
/// Room for a few hundred suspects.
pub const ACCUSATIONS_MAX: usize = 1024;
/// So that one member can't fill the set.
const PER_ACCUSER_AND_OFFENCE_MAX: usize = 8;
/// More accusers would add nothing to a charge.
const PER_CHARGE_MAX: usize = ACCUSERS_MIN + 1;
pub const EVIDENCE_BYTES_MAX: usize = 256;
pub const SNAPSHOTS_CITED_MAX: usize = 8;
/// Longer than an organiser is away. After it the swarm relies on a suspect again, unless it is accused anew.
const LIFETIME_S: u64 = 7 * 24 * 3600;
/// A shard's owner can make honest trainers' gradients false, so that charge lapses soon. A trainer that does lie is
/// accused again within a minute, and its gradients are bounded meanwhile.
const FALSE_GRADIENTS_LIFETIME_S: u64 = 20 * 60;
/// An attack has been going on for a while when it is noticed.
const NOTICED_WITHIN_S: u64 = 600;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accusation {
    pub suspicion: Suspicion,
    /// By the accuser's calendar.
    pub unix_s: u64,
    /// The newest complete snapshots at that time.
    pub snapshots: Vec<SnapshotId>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedAccusation {
    accusation: Accusation,
    accuser: PeerId,
    signature: Signature,
    /// Anyone can make a key, so in a run of personal invites the accuser must show that it has one.
    certificate: Option<Certificate>,
}

/// One member, and one offence of which it is accused.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Suspect {
    pub id: String,
    pub offence: Offence,
    /// False while the charge rests on one member's word.
    pub named: bool,
    pub noticed_unix_s: u64,
    /// The snapshot to roll back to: the newest one kept from well before the charge, or else the oldest that is
    /// cited and kept.
    pub snapshot_before: Option<SnapshotId>,
    pub evidence: Vec<Evidence>,
}

/// What one accuser has signed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Evidence {
    pub accuser: String,
    pub part: Option<PartId>,
    pub text: String,
}

impl SignedAccusation {
    const DOMAIN: &str = "hivemesh accusation";

    pub fn new(accuser: &Identity, accusation: Accusation) -> Self {
        let signature = accuser.sign(Self::DOMAIN, &Self::message(&accusation));
        Self { accusation, accuser: accuser.id(), signature, certificate: None }
    }

    pub fn certified(self, certificate: Option<Certificate>) -> Self {
        Self { certificate, ..self }
    }

    pub fn is_from_member(&self, net: &Net) -> bool {
        net.is_member(self.accuser, self.certificate.as_ref())
    }

    fn message(accusation: &Accusation) -> Vec<u8> {
        postcard::to_stdvec(accusation).expect("plain data always serializes")
    }

    pub fn charge(&self) -> (PeerId, Offence) {
        (self.accusation.suspicion.suspect, self.accusation.suspicion.offence)
    }

    /// Short, for telling a peer what it need not send.
    pub fn id(&self) -> u64 {
        let hash = blake3::hash(&postcard::to_stdvec(&(self.charge(), self.accuser)).unwrap_or_default());
        hash.as_bytes().iter().take(8).fold(0, |id, &byte| id << 8 | u64::from(byte))
    }

    fn is_sound(&self) -> bool {
        let Accusation { suspicion: Suspicion { suspect, evidence, .. }, snapshots, .. } = &self.accusation;
        // It is shown in terminals, so it may have no control characters.
        let is_plain = evidence.len() <= EVIDENCE_BYTES_MAX
            && evidence.bytes().all(|byte| (b' '..=b'~').contains(&byte));
        is_plain
            && *suspect != self.accuser
            && snapshots.len() <= SNAPSHOTS_CITED_MAX
            && verify(self.accuser, Self::DOMAIN, &Self::message(&self.accusation), &self.signature)
    }

    fn is_current(&self, now_s: u64) -> bool {
        let is_weak = self.accusation.suspicion.offence == Offence::FalseGradients;
        self.accusation.unix_s.abs_diff(now_s) < if is_weak { FALSE_GRADIENTS_LIFETIME_S } else { LIFETIME_S }
    }
}

#[derive(Default)]
pub struct AccusationSet(BTreeMap<(PeerId, Offence), Vec<SignedAccusation>>);

impl AccusationSet {
    pub fn all(&self) -> impl Iterator<Item = &SignedAccusation> {
        self.0.values().flatten()
    }

    /// Whether such an accusation would be news.
    pub fn wants(&self, accuser: PeerId, suspicion: &Suspicion) -> bool {
        let offence = suspicion.offence;
        let charge = self.0.get(&(suspicion.suspect, offence)).map_or(&[][..], Vec::as_slice);
        let adds_to_charge = charge.len() < PER_CHARGE_MAX && charge.iter().all(|one| one.accuser != accuser);
        let by_accuser = self.all().filter(|one| (one.accuser, one.charge().1) == (accuser, offence));
        adds_to_charge
            && by_accuser.count() < PER_ACCUSER_AND_OFFENCE_MAX
            && self.all().count() < ACCUSATIONS_MAX
    }

    pub fn is_accused(&self, charge: (PeerId, Offence)) -> bool {
        self.0.contains_key(&charge)
    }

    pub fn is_named(&self, charge: (PeerId, Offence)) -> bool {
        self.0.get(&charge).is_some_and(|charge| names(charge))
    }

    /// Returns whether it was taken.
    pub fn add(&mut self, new: &SignedAccusation, now_s: u64, is_banned: impl Fn(PeerId) -> bool) -> bool {
        let is_taken = new.is_current(now_s)
            && !(is_banned(new.accuser) || is_banned(new.charge().0))
            && self.wants(new.accuser, &new.accusation.suspicion)
            && new.is_sound();
        if is_taken {
            let charge = self.0.entry(new.charge()).or_default();
            charge.push(new.clone());
            charge.sort_by_key(|one| one.accusation.unix_s);
        }
        is_taken
    }

    /// A ban settles the charges against a member, and withdraws those that it made.
    pub fn prune(&mut self, now_s: u64, is_banned: impl Fn(PeerId) -> bool) {
        self.0.retain(|&(suspect, _), charge| {
            charge.retain(|one| one.is_current(now_s) && !is_banned(one.accuser));
            !charge.is_empty() && !is_banned(suspect)
        });
    }

    /// Those who are named for any such offence. The surest come first.
    pub fn named(&self, matters: impl Fn(Offence) -> bool) -> Vec<PeerId> {
        let named = self.0.iter().filter(|&(&(_, offence), charge)| matters(offence) && names(charge));
        let mut named: Vec<_> = named.map(|(&(suspect, _), charge)| (suspect, charge)).collect();
        named.sort_by_key(|(_, charge)| charge.len() < PER_CHARGE_MAX);
        let mut seen = std::collections::BTreeSet::new();
        named.into_iter().map(|(suspect, _)| suspect).filter(|&suspect| seen.insert(suspect)).collect()
    }

    /// The named come first.
    pub fn suspects(&self, retention: &Retention, now_s: u64) -> Vec<Suspect> {
        let describe = |(&(id, offence), charge): (&(PeerId, Offence), &Vec<SignedAccusation>)| {
            // Not the earliest, which a liar could date as it liked.
            let Accusation { unix_s, snapshots, .. } =
                &charge.iter().take(ACCUSERS_MIN).next_back()?.accusation;
            let kept = snapshots.iter().copied().filter(|&id| retention.expiry_s(id) > now_s);
            let well_before = kept.clone().filter(|id| id.0.saturating_add(NOTICED_WITHIN_S) <= *unix_s);
            let evidence = |one: &SignedAccusation| Evidence {
                accuser: one.accuser.to_string(),
                part: one.accusation.suspicion.part,
                text: one.accusation.suspicion.evidence.clone(),
            };
            Some(Suspect {
                id: id.to_string(),
                offence,
                named: names(charge),
                noticed_unix_s: *unix_s,
                snapshot_before: well_before.max().or(kept.min()),
                evidence: charge.iter().map(evidence).collect(),
            })
        };
        let mut suspects: Vec<_> = self.0.iter().filter_map(describe).collect();
        suspects.sort_by_key(|suspect| (!suspect.named, suspect.offence == Offence::FalseGradients));
        suspects
    }
}

fn names(charge: &[SignedAccusation]) -> bool {
    charge.len() >= ACCUSERS_MIN
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW_S: u64 = 1_800_000_000;

    fn member(number: u8) -> Identity {
        Identity::from_seed([number; 32])
    }

    fn accusation(accuser: u8, suspect: u8, change: impl FnOnce(&mut Accusation)) -> SignedAccusation {
        let (suspect, offence) = (member(suspect).id(), Offence::FalseSave);
        let suspicion = Suspicion { suspect, offence, part: None, evidence: "seen".into() };
        let mut accusation = Accusation { suspicion, unix_s: NOW_S, snapshots: Vec::new() };
        change(&mut accusation);
        SignedAccusation::new(&member(accuser), accusation)
    }

    #[test]
    fn one_liar_names_nobody_and_fills_little_of_the_set() {
        let mut set = AccusationSet::default();
        let lies = [
            accusation(1, 9, |_| ()),
            accusation(1, 9, |again| again.unix_s += 1),
            accusation(1, 8, |steering| steering.suspicion.evidence = "\x1b[2J".into()),
            SignedAccusation { accuser: member(2).id(), ..accusation(1, 9, |_| ()) },
        ];
        assert_eq!(lies.map(|lie| set.add(&lie, NOW_S, |_| false)), [true, false, false, false]);
        (10..60).for_each(|suspect| _ = set.add(&accusation(1, suspect, |_| ()), NOW_S, |_| false));
        assert_eq!((set.named(|_| true), set.all().count()), (Vec::new(), PER_ACCUSER_AND_OFFENCE_MAX));

        assert!(set.add(&accusation(2, 9, |_| ()), NOW_S, |_| false));
        assert_eq!(set.named(|_| true), [member(9).id()]);
        set.prune(NOW_S, |peer| peer == member(1).id());
        assert_eq!((set.named(|_| true), set.all().count()), (Vec::new(), 1));
    }

    /// Evidence is only text, which no third member can check.
    #[test]
    #[should_panic(expected = "8 honest members are named")]
    fn known_bug_two_members_name_nobody_by_their_word_alone() {
        let mut set = AccusationSet::default();
        for (liar, suspect) in (10..60).flat_map(|suspect| [(1, suspect), (2, suspect)]) {
            set.add(&accusation(liar, suspect, |_| ()), NOW_S, |_| false);
        }
        let named = set.named(|_| true).len();
        assert!(named == 0, "{named} honest members are named");
    }

    #[test]
    fn the_snapshot_is_from_well_before_and_is_not_a_liars_choice() {
        let (mut set, retention) = (AccusationSet::default(), Retention::default());
        let taken = [9000, 5000, 100].map(|ago_s| retention.ordered_id(NOW_S - ago_s));
        let backdated =
            |lie: &mut Accusation| (lie.unix_s, lie.snapshots) = (NOW_S - 8000, taken[..1].into());
        set.add(&accusation(1, 9, backdated), NOW_S, |_| false);
        set.add(&accusation(2, 9, |honest| honest.snapshots = taken.into()), NOW_S, |_| false);
        assert_eq!(set.suspects(&retention, NOW_S)[0].snapshot_before, Some(taken[1]));
    }
}
