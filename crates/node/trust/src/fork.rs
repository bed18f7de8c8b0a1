//! Two chains of one generation, which begin when a sole signer's disk goes back to before its council grew.
//!
//! Such a signer can't tell that it has forgotten, so after every restart it skips numbers, to one that tells the date.
//! The chain that has skipped further since the two parted is the one that began again from an old disk, and those who
//! follow it give it up.
//!
//! A lying founder could sign any chain with made-up keys, and mislead newcomers with it. So the rival must be shown by
//! members who have followed it since before that date: the founder then still signed alone, and had nothing to gain. They
//! must be more than half as many as the own chain has signers, and a council that has run for long gives way to nobody,
//! or a few members of a forgotten trial could undo a large run.

use std::collections::{BTreeMap, BTreeSet};

use hivemesh_ids::PeerId;
use hivemesh_net::{Class, Purpose, Rpc};
use serde::{Deserialize, Serialize};

use super::{Chain, SIGNERS, Signers, SignersCertificate, TrustStore};

/// A sole signer that has restarted skips a multiple of this. No council uses as many numbers while one voter signs alone.
pub const RESTART_SKIP: u64 = 1 << 16;
/// Each second has this many multiples, of which one is drawn, so that two restarts at one date differ too.
const SKIPS_PER_S: u64 = 1 << 10;
/// Far beyond any date, and far below an overflow.
pub(crate) const SKIPPED_TO_MAX: u64 = 1 << 62;
/// A council is young for this many certificates after its last sole signer's. Growing to its full size takes up to ten,
/// and each voter that is replaced takes one or two.
const YOUNG_CERTIFICATES_MAX: u64 = 24;
const WITNESSES_MAX: usize = 64;

/// Anyone to a member that has shown a rival: since when, in Unix seconds, has it followed this [`Chain::history`]?
#[derive(Debug, Serialize, Deserialize)]
pub struct AskFollowedSince {
    pub council: u16,
    pub history: (u32, u64),
}

impl Rpc for AskFollowedSince {
    type Reply = Option<u64>;
    const METHOD: u8 = 195;
    const CLASS: Class = Class::Control;
    const PURPOSE: Purpose = Purpose::Custody;
    const BYTES_MAX: usize = 64;
    const REPLY_BYTES_MAX: usize = 64;
}

/// What came of being shown another chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rivalry {
    /// It is a rival of the known chain, and this many members have shown it.
    Rival { witnesses: usize },
    /// It has taken the known chain's place.
    GaveWay,
}

/// For each member that has shown a rival: the number of that rival's last certificate by a sole signer, and whether the
/// member has followed it for long enough.
pub(crate) type Witnesses = BTreeMap<PeerId, (u64, bool)>;

fn is_sole_made(certificate: &&SignersCertificate) -> bool {
    certificate.endorsements.len() < SIGNERS
}

impl Signers {
    /// The next number, for a sole signer that has restarted. It is also beyond `known`.
    pub fn number_after_restart(&self, known: u64, date_s: u64, draw: u64) -> u64 {
        let beyond = known.min(SKIPPED_TO_MAX / 2).max(self.number) / RESTART_SKIP + 1;
        let skips = beyond.max(date_s.min(u32::MAX.into()) * SKIPS_PER_S) + draw % SKIPS_PER_S;
        (self.number + 1).saturating_add((skips - self.number / RESTART_SKIP) * RESTART_SKIP)
    }
}

impl Chain {
    /// The generation, and the number of the last certificate by a sole signer. They tell this chain from its rivals.
    /// `None` while a voter signs alone, since that certificate can then still be replaced.
    pub fn history(&self) -> Option<(u32, u64)> {
        let born = self.certificates().filter(is_sole_made).last()?;
        self.signers().sole.is_empty().then_some((self.scope.generation, born.signers.number))
    }

    /// Whether the two are the same up to the last certificate by a sole signer. No one member can make what follows that.
    pub fn began_as(&self, other: &Self) -> bool {
        let born = self.certificates().filter(is_sole_made).last();
        self.history() == other.history()
            && born.map(|one| one.signers.number) <= Some(self.last_shared_with(other))
    }

    /// The number of the last certificate up to which the two are the same, or zero.
    pub fn last_shared_with(&self, other: &Self) -> u64 {
        let shared = self.certificates().zip(other.certificates()).take_while(|(one, other)| one == other);
        shared.last().map_or(0, |(one, _)| one.signers.number)
    }

    /// The present signers, and those with whom the council first grew, who have followed it for longest.
    pub fn likely_witnesses(&self) -> BTreeSet<PeerId> {
        let born =
            self.certificates().filter(is_sole_made).last().into_iter().flat_map(|one| &one.signers.peers);
        born.chain(&self.signers().peers).copied().collect()
    }

    pub fn has_signed_alone(&self, peer: PeerId) -> bool {
        self.certificates()
            .filter(is_sole_made)
            .flat_map(|one| &one.endorsements)
            .any(|one| one.signer == peer)
    }

    /// Whether the founder has been the council's only voter throughout.
    pub fn has_only_its_founder(&self) -> bool {
        let founder = self.founder();
        self.certificates().all(|one| one.signers.sole == founder.as_slice())
    }

    /// Whether this chain began again from an old disk, and `rival` is the one that it forgot.
    pub fn gives_way_to(&self, rival: &Self) -> bool {
        self.parting_from(rival).is_some_and(|(own, other)| other / RESTART_SKIP < own / RESTART_SKIP)
    }

    /// The same, unless it has run for long since. The two may have parted late in a run that had shrunk to one voter.
    fn may_give_way_to(&self, rival: &Self) -> bool {
        let is_young = |(born, _)| self.signers().number.saturating_sub(born) <= YOUNG_CERTIFICATES_MAX;
        self.gives_way_to(rival) && self.parting_from(rival).is_some_and(is_young)
    }

    /// If the two are of different histories: for each, the last number that a sole signer gave it since they parted. Only a
    /// rival that has outgrown its sole signers counts, since a certificate is final only then.
    fn parting_from(&self, rival: &Self) -> Option<(u64, u64)> {
        let shared = self.certificates().zip(rival.certificates()).take_while(|(one, other)| one == other);
        let (place, (parent, _)) = shared.enumerate().last()?;
        let [own, other] =
            [self, rival].map(|chain| chain.certificates().skip(place + 1).take_while(is_sole_made).last());
        let (own, other) = (own?, other?);
        let restarts = |last: &SignersCertificate| {
            last.signers.number.saturating_sub(parent.signers.number) / RESTART_SKIP
        };
        let is_fork = (self.scope, &self.root_certificate) == (rival.scope, &rival.root_certificate)
            && rival.signers().sole.is_empty()
            && restarts(own) + restarts(other) > 0
            && (self.signers().sole.is_empty() || restarts(other) < restarts(own))
            && self.certificates().all(|one| one != other)
            && rival.certificates().all(|one| one != own);
        is_fork.then_some((own.signers.number, other.signers.number))
    }
}

impl TrustStore {
    /// What to ask a member that has shown this chain, if the known one might give way to it.
    pub fn question_about(&self, chain: &Chain) -> Option<AskFollowedSince> {
        let (rival, own) = (self.complete(chain)?, self.known(chain.scope)?);
        let question = AskFollowedSince { council: chain.scope.council, history: rival.history()? };
        own.may_give_way_to(&rival).then_some(question)
    }

    /// `witness` must be a member, and must itself have shown the chain as its council's, and `since_s` is its answer to the
    /// [question](Self::question_about). `None` unless it is a genuine rival of the known one.
    pub fn hear_rival(&mut self, chain: &Chain, witness: PeerId, since_s: Option<u64>) -> Option<Rivalry> {
        let council = chain.scope.council;
        let Some(rival) = self.complete(chain) else {
            self.wanted_whole.extend(self.known(chain.scope).map(|_| council));
            return None;
        };
        let own = self.known(rival.scope)?;
        let (born, name) = own.parting_from(&rival)?;
        // A date counts only for the history that it was told of.
        let since_s = since_s.filter(|_| rival.history().is_some_and(|(_, born)| born == name));
        let is_older = own.has_only_its_founder()
            || since_s.is_some_and(|since_s| since_s <= born / RESTART_SKIP / SKIPS_PER_S);
        let needed = own.may_give_way_to(&rival).then(|| own.signers().peers.len() / 2 + 1);
        let rival = Self::new(self.organiser.clone()).learn(&rival)?;
        let witnesses = self.witnesses.entry(council).or_default();
        if witnesses.len() < WITNESSES_MAX * (1 + usize::from(is_older)) || witnesses.contains_key(&witness) {
            witnesses.insert(witness, (name, is_older));
        }
        let shown = || witnesses.values().filter(|&&(shown, _)| shown == name);
        if needed.is_none_or(|needed| shown().filter(|&&(_, is_older)| is_older).count() < needed) {
            return Some(Rivalry::Rival { witnesses: shown().count() });
        }
        self.witnesses.remove(&council);
        self.chains.insert(council, rival);
        Some(Rivalry::GaveWay)
    }
}

#[cfg(test)]
mod tests {
    use hivemesh_net::Identity;

    use super::*;
    use crate::{FoundingKey, Statement};

    const FOUNDED_S: u64 = 1_800_000_000;

    fn key(number: u8) -> Identity {
        Identity::from_seed([number; 32])
    }

    /// The founder, which is key 1, restarts this often, a minute apart, and then signs over to these keys.
    fn grown(restarts: u64, members: std::ops::Range<u8>) -> Chain {
        let founder = key(1).id();
        let mut chain = FoundingKey::founding(&key(0)).found(0, 1, founder);
        let mut peers: Vec<_> = members.map(|number| key(number).id()).chain([founder]).collect();
        peers.sort();
        for restart in (1..=restarts).map(Some).chain([None]) {
            let present = chain.signers();
            let signers = match restart {
                Some(count) => Signers {
                    number: present.number_after_restart(0, FOUNDED_S + 60 * count, 7),
                    ..present.clone()
                },
                None => Signers { number: present.number + 1, peers: peers.clone(), sole: Vec::new() },
            };
            let endorsements = vec![chain.scope.endorse(&key(1), Statement::Signers(&signers))];
            assert!(chain.extend(SignersCertificate { signers, endorsements }));
        }
        chain
    }

    fn following(chain: &Chain) -> TrustStore {
        let mut trust = TrustStore::new(key(0).id());
        trust.learn(chain).unwrap();
        trust
    }

    #[test]
    fn a_chain_from_an_old_disk_is_given_up_on_the_word_of_enough_members_and_never_taken_again() {
        let (first, again) = (grown(0, 2..9), grown(1, 10..13));
        let mut trust = following(&again);
        let heard =
            [2, 2, 3, 4].map(|witness| trust.hear_rival(&first, key(witness).id(), Some(FOUNDED_S)).unwrap());
        let rival = |witnesses| Rivalry::Rival { witnesses };
        assert_eq!(heard, [rival(1), rival(1), rival(2), Rivalry::GaveWay]);
        assert_eq!((trust.learn(&again), trust.newest(0)), (None, Some(&first)));
    }

    /// Two members have given way, and become signers of the first council, while the second still has a leader.
    #[test]
    fn what_two_members_signed_in_the_second_council_counts_for_nothing_in_the_first() {
        let (first, mut again) = (grown(0, 2..9), grown(1, 2..5));
        let signers = Signers { number: again.signers().number + 1, ..again.signers().clone() };
        let endorsements =
            [2, 3].map(|one| again.scope.endorse(&key(one), Statement::Signers(&signers))).into();
        assert!(again.extend(SignersCertificate { signers, endorsements }));
        let spliced = Chain { earlier: first.certificates().cloned().collect(), ..again.clone() };
        let mut trust = following(&first);
        assert_eq!((trust.learn(&again), trust.learn(&spliced), trust.newest(0)), (None, None, Some(&first)));
    }

    /// The founder has once restarted alone. It signs a chain without that, which twenty members have followed since this date.
    fn assert_stands_against_its_founder(certificates: u64, since_s: Option<u64>) {
        let mut own = grown(1, 2..10);
        for _ in 0..certificates {
            let signers = Signers { number: own.signers().number + 1, ..own.signers().clone() };
            let endorse = |signer| own.scope.endorse(&key(signer), Statement::Signers(&signers));
            let endorsements = vec![endorse(2), endorse(3)];
            assert!(own.extend(SignersCertificate { signers, endorsements }));
        }
        let mut trust = following(&own);
        (10..30).for_each(|witness| _ = trust.hear_rival(&grown(0, 40..42), key(witness).id(), since_s));
        assert!(trust.newest(0) == Some(&own), "the founder has taken the council's place");
    }

    #[test]
    fn a_lying_founder_cannot_take_the_place_of_a_council_that_has_run_for_long() {
        assert_stands_against_its_founder(YOUNG_CERTIFICATES_MAX + 1, Some(FOUNDED_S));
    }

    /// It begins to lie once it no longer signs alone.
    #[test]
    fn a_lying_founder_cannot_take_the_place_of_a_young_council() {
        assert_stands_against_its_founder(1, Some(FOUNDED_S + 61));
        assert_stands_against_its_founder(1, None);
    }

    #[test]
    fn no_number_of_members_makes_a_chain_give_way_to_one_that_has_restarted_no_earlier() {
        for (own, rival) in [(0, 1), (1, 1), (1, 2), (0, 0)] {
            let own = grown(own, 2..5);
            let mut trust = following(&own);
            (10..30)
                .for_each(|witness| _ = trust.hear_rival(&grown(rival, 10..30), key(witness).id(), Some(0)));
            assert_eq!(trust.newest(0), Some(&own));
        }
    }
}
