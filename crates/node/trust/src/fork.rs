//! Two chains of one generation, which begin when a sole signer's disk goes back to before its council grew.
//!
//! Such a signer can't tell that it has forgotten, so after every restart it skips numbers. The chain that has skipped
//! more since the two parted is the one that began again from an old disk, and those who follow it give it up. A lying
//! founder could sign any chain with made-up keys, so they first hear the other from more than half as many members as
//! their own has signers. It could also have misled that many, so a council that has run for long gives way to nobody.

use std::collections::BTreeMap;

use hivemesh_ids::PeerId;

use super::{Chain, SIGNERS, SignersCertificate, TrustStore};

/// The numbers that a sole signer skips when it has restarted. No council uses as many while one voter signs alone.
pub const RESTART_SKIP: u64 = 1 << 16;
/// A council is young for this many certificates after its last sole signer's. Growing to its full size takes up to ten,
/// and each voter that is replaced takes one or two.
const YOUNG_CERTIFICATES_MAX: u64 = 24;
const WITNESSES_MAX: usize = 64;

/// What came of being shown another chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rivalry {
    /// It is a rival of the known chain, and this many members have shown it.
    Rival { witnesses: usize },
    /// It has taken the known chain's place.
    GaveWay,
}

/// For each member that has shown a rival, the number of that rival's last certificate by a sole signer.
pub(crate) type Witnesses = BTreeMap<PeerId, u64>;

fn is_sole_made(certificate: &&SignersCertificate) -> bool {
    certificate.endorsements.len() < SIGNERS
}

impl Chain {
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
        self.parting_from(rival).is_some_and(|(restarts, rivals_restarts, _)| rivals_restarts < restarts)
    }

    fn is_young(&self) -> bool {
        let born = self.certificates().take_while(is_sole_made).last().map_or(0, |one| one.signers.number);
        self.signers().number.saturating_sub(born) <= YOUNG_CERTIFICATES_MAX
    }

    /// If the two are of different histories: how often a sole signer has restarted in each since they parted, and the
    /// number that names the rival. Only a rival that has outgrown its sole signers counts, since a certificate is final
    /// only then.
    fn parting_from(&self, rival: &Self) -> Option<(u64, u64, u64)> {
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
        is_fork.then(|| (restarts(own), restarts(other), other.signers.number))
    }
}

impl TrustStore {
    /// `witness` must be a member, and must itself have shown the chain as its council's. `None` unless that is a
    /// genuine rival of the known one.
    pub fn hear_rival(&mut self, chain: &Chain, witness: PeerId) -> Option<Rivalry> {
        let council = chain.scope.council;
        let Some(rival) = self.complete(chain) else {
            self.wanted_whole.extend(self.known(chain.scope).map(|_| council));
            return None;
        };
        let own = self.known(rival.scope)?;
        let (.., name) = own.parting_from(&rival)?;
        let needed = (own.is_young() && own.gives_way_to(&rival)).then(|| own.signers().peers.len() / 2 + 1);
        let rival = Self::new(self.organiser.clone()).learn(&rival)?;
        let witnesses = self.witnesses.entry(council).or_default();
        if witnesses.len() < WITNESSES_MAX || witnesses.contains_key(&witness) {
            witnesses.insert(witness, name);
        }
        let witnesses = witnesses.values().filter(|&&shown| shown == name).count();
        if needed.is_none_or(|needed| witnesses < needed) {
            return Some(Rivalry::Rival { witnesses });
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
    use crate::{FoundingKey, Signers, Statement};

    fn key(number: u8) -> Identity {
        Identity::from_seed([number; 32])
    }

    /// The founder, which is key 1, restarts this often and then signs over to these keys.
    fn grown(restarts: usize, members: std::ops::Range<u8>) -> Chain {
        let founder = key(1).id();
        let mut chain = FoundingKey::founding(&key(0)).found(0, 1, founder);
        let mut peers: Vec<_> = members.map(|number| key(number).id()).chain([founder]).collect();
        peers.sort();
        let restart = (RESTART_SKIP, vec![founder], vec![founder]);
        for (skip, peers, sole) in std::iter::repeat_n(restart, restarts).chain([(0, peers, Vec::new())]) {
            let signers = Signers { number: chain.signers().number + 1 + skip, peers, sole };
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
        let heard = [2, 2, 3, 4].map(|witness| trust.hear_rival(&first, key(witness).id()).unwrap());
        let rival = |witnesses| Rivalry::Rival { witnesses };
        assert_eq!(heard, [rival(1), rival(1), rival(2), Rivalry::GaveWay]);
        assert_eq!((trust.learn(&again), trust.newest(0)), (None, Some(&first)));
    }

    /// The founder has once restarted alone. It signs a chain without that, and has shown it to twenty members.
    fn assert_stands_against_its_founder(certificates: u64) {
        let mut own = grown(1, 2..10);
        for _ in 0..certificates {
            let signers = Signers { number: own.signers().number + 1, ..own.signers().clone() };
            let endorse = |signer| own.scope.endorse(&key(signer), Statement::Signers(&signers));
            let endorsements = vec![endorse(2), endorse(3)];
            assert!(own.extend(SignersCertificate { signers, endorsements }));
        }
        let mut trust = following(&own);
        (10..30).for_each(|witness| _ = trust.hear_rival(&grown(0, 40..42), key(witness).id()));
        assert!(trust.newest(0) == Some(&own), "the founder has taken the council's place");
    }

    #[test]
    fn a_lying_founder_cannot_take_the_place_of_a_council_that_has_run_for_long() {
        assert_stands_against_its_founder(YOUNG_CERTIFICATES_MAX + 1);
    }

    /// Every member then sees just what it would if the founder were honest, and had come back with its first disk.
    #[test]
    #[should_panic(expected = "the founder has taken the council's place")]
    fn known_bug_a_lying_founder_cannot_take_the_place_of_a_young_council() {
        assert_stands_against_its_founder(1);
    }

    #[test]
    fn no_number_of_members_makes_a_chain_give_way_to_one_that_has_restarted_as_often() {
        for (own, rival) in [(0, 1), (1, 1), (1, 2), (0, 0)] {
            let own = grown(own, 2..5);
            let mut trust = following(&own);
            (10..30).for_each(|witness| _ = trust.hear_rival(&grown(rival, 10..30), key(witness).id()));
            assert_eq!(trust.newest(0), Some(&own));
        }
    }
}
