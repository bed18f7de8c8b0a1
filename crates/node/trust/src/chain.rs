//! The certificate chain from the organiser to a council's present signers.
//!
//! Each certificate is signed by two signers of the one before. A new one replaces the last, instead of following it,
//! for as long as two signers of the last but one are still there to sign it. So a chain grows by only one
//! certificate each time that a council's whole membership has changed.

use std::collections::{BTreeMap, BTreeSet};

use hivemesh_ids::PeerId;
use hivemesh_net::OrganiserKeys;
use serde::{Deserialize, Serialize};

use super::founding_key::RootCertificate;
use super::{Endorsement, SIGNERS, Scope, Signers, Statement};

/// Chains on disk may skip multiples of this, as sole signers did after a restart in disk formats 1 and 2.
const STORED_SKIP: u64 = 1 << 16;
/// Far beyond any such skip, and far below an overflow.
const SKIPPED_TO_MAX: u64 = 1 << 62;
/// Two signers never skip numbers, so a certificate of theirs that is this far beyond its parent is of another history.
const PAIRS_GAP_MAX: u64 = 64 * STORED_SKIP;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignersCertificate {
    pub signers: Signers,
    pub endorsements: Vec<Endorsement>,
}

/// A chain without a root certificate is abridged, for a receiver that already has the start of it. It then begins
/// with a stub, which has only the number of the last certificate that was left out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chain {
    pub scope: Scope,
    pub(crate) root_certificate: Option<RootCertificate>,
    pub(crate) earlier: Vec<SignersCertificate>,
    pub(crate) last: SignersCertificate,
}

/// Says how much of a council's chain a node has, so that it isn't sent that again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bookmark {
    scope: Scope,
    /// The number of the last certificate but one. Only the last can be replaced.
    number: u64,
}

/// The newest whole chain of each council that a node has seen.
pub struct TrustStore {
    pub(crate) organiser: OrganiserKeys,
    /// Only a founding key can begin a chain, so there are no more than councils.
    pub(crate) chains: BTreeMap<u16, Chain>,
    /// The councils of which an abridged chain left out too much. They get no bookmark until a whole one has come.
    pub(crate) wanted_whole: BTreeSet<u16>,
}

impl Chain {
    pub fn signers(&self) -> &Signers {
        &self.last.signers
    }

    /// The only voter with which this generation of the council began.
    pub fn founder(&self) -> Option<PeerId> {
        self.certificates().next()?.signers.peers.first().copied()
    }

    pub(crate) fn certificates(&self) -> impl Iterator<Item = &SignersCertificate> {
        self.earlier.iter().chain([&self.last])
    }

    pub(crate) fn made_alone(&self) -> impl Iterator<Item = &SignersCertificate> {
        self.certificates().filter(|one| one.endorsements.len() < SIGNERS)
    }

    /// Whether the founder has been the council's only voter throughout.
    pub fn has_only_its_founder(&self) -> bool {
        let founder = self.founder();
        self.certificates().all(|one| one.signers.sole == founder.as_slice())
    }

    /// Whether the founder has handed the council over twice, which takes an old disk and the organiser's confirmation, or
    /// a lie. The certificate by which it hands over is never replaced, so every later chain of one history has it.
    pub fn is_rival_of(&self, other: &Self) -> bool {
        let lacks_the_handover = |one: &Self, of: &Self| {
            of.signers().sole.is_empty() && one.certificates().all(|own| Some(own) != of.made_alone().last())
        };
        self.scope == other.scope && lacks_the_handover(self, other) && lacks_the_handover(other, self)
    }

    pub fn length(&self) -> usize {
        self.earlier.len() + 1
    }

    /// Whether a certificate that these two sign would replace the last, and leave the chain as long as it is.
    pub fn can_be_replaced_by(&self, signers: [PeerId; SIGNERS]) -> bool {
        self.last.endorsements.len() == SIGNERS
            && self.earlier.last().is_some_and(|parent| signers.iter().all(|&one| parent.signers.has(one)))
    }

    /// The signers of the last certificate but one whom `next` doesn't name.
    pub fn dropped_by(&self, next: &Signers) -> Vec<PeerId> {
        let before = self.earlier.last().into_iter().flat_map(|parent| &parent.signers.peers);
        before.copied().filter(|&peer| !next.has(peer)).collect()
    }

    pub fn bookmark(&self) -> Option<Bookmark> {
        Some(Bookmark { scope: self.scope, number: self.earlier.last()?.signers.number })
    }

    pub fn abridged(&self, known: &[Bookmark]) -> Self {
        let known = known.iter().find(|known| known.scope == self.scope).map(|known| known.number);
        let Some(parent) = self.earlier.iter().rposition(|one| Some(one.signers.number) <= known) else {
            return self.clone();
        };
        let signers =
            Signers { number: self.earlier[parent].signers.number, peers: Vec::new(), sole: Vec::new() };
        let mut earlier = vec![SignersCertificate { signers, endorsements: Vec::new() }];
        earlier.extend_from_slice(&self.earlier[parent + 1..]);
        Self { scope: self.scope, root_certificate: None, earlier, last: self.last.clone() }
    }

    /// This chain up to the certificate numbered `parent`, then `between`, and then the last of `end`.
    fn continued(&self, parent: u64, between: &[SignersCertificate], end: &Self) -> Option<Self> {
        let kept = self.certificates().position(|one| one.signers.number == parent)? + 1;
        Some(Self {
            scope: end.scope,
            root_certificate: self.root_certificate.clone(),
            earlier: self.certificates().take(kept).chain(between).cloned().collect(),
            last: end.last.clone(),
        })
    }

    /// Those of `endorsements` with which a new certificate would replace the last one, if there are enough. A sole
    /// signer can do that only while it still is one.
    ///
    /// The last certificate that a sole signer made is never replaced. Once that signer no longer counts, nobody would
    /// believe it unless it were in their own chain, and what was signed under it is never renewed.
    pub fn shortcut(&self, endorsements: &[Endorsement]) -> Option<Vec<Endorsement>> {
        if self.last.endorsements.len() < SIGNERS && self.signers().sole.is_empty() {
            return None;
        }
        let parent = &self.earlier.last()?.signers;
        let chosen = parent.choose(endorsements)?;
        let is_near = self.signers().number.saturating_sub(parent.number) + 1 < PAIRS_GAP_MAX;
        (if chosen.len() == SIGNERS { is_near } else { self.signers().are_met_by(&chosen) }).then_some(chosen)
    }

    /// Whether a certificate with these endorsements must be added by [`Self::append`].
    ///
    /// A sole signer may replace only what it signed alone itself. Otherwise a member that last saw a certificate in
    /// which that signer didn't count alone would be shown one that goes round it, just as a forgery would.
    pub fn must_append(&self, endorsements: &[Endorsement]) -> bool {
        let signer = |one: &Endorsement| one.signer;
        endorsements.len() < SIGNERS
            && !endorsements.iter().map(signer).eq(self.last.endorsements.iter().map(signer))
    }

    /// Does nothing, and returns false, unless the certificate is the next and is genuine.
    pub fn extend(&mut self, next: SignersCertificate) -> bool {
        let replaces = self.shortcut(&next.endorsements).as_ref() == Some(&next.endorsements);
        self.add(next, replaces)
    }

    /// The same, but the last certificate stays in the chain.
    pub fn append(&mut self, next: SignersCertificate) -> bool {
        self.add(next, false)
    }

    fn add(&mut self, next: SignersCertificate, replaces: bool) -> bool {
        let SignersCertificate { signers, endorsements } = &next;
        let skipped = signers.number.checked_sub(self.signers().number + 1);
        let may_skip = endorsements.len() < SIGNERS && signers.number <= SKIPPED_TO_MAX;
        let follows = skipped.is_some_and(|skipped| skipped == 0 || (may_skip && skipped % STORED_SKIP == 0))
            && signers.is_sound()
            && (replaces || self.signers().are_met_by(endorsements))
            && self.scope.verify_all(Statement::Signers(signers), endorsements);
        if follows {
            let last = std::mem::replace(&mut self.last, next);
            self.earlier.extend((!replaces).then_some(last));
        }
        follows
    }
}

impl TrustStore {
    pub fn new(organiser: impl Into<OrganiserKeys>) -> Self {
        Self { organiser: organiser.into(), chains: BTreeMap::new(), wanted_whole: BTreeSet::new() }
    }

    pub fn newest(&self, council: u16) -> Option<&Chain> {
        self.chains.get(&council)
    }

    pub fn bookmark(&self, council: u16) -> Option<Bookmark> {
        self.newest(council).filter(|_| !self.wanted_whole.contains(&council))?.bookmark()
    }

    pub fn bookmarks(&self) -> Vec<Bookmark> {
        self.chains.keys().filter_map(|&council| self.bookmark(council)).collect()
    }

    /// Verifies a chain, and keeps it if it is the newest and not [void](Self::is_void). Returns it unabridged, if it is genuine.
    pub fn learn(&mut self, chain: &Chain) -> Option<Chain> {
        self.forget_if_void(chain.scope.council);
        let Some(mut whole) = self.complete(chain) else {
            self.wanted_whole.extend(self.known(chain.scope).map(|known| known.scope.council));
            return None;
        };
        if !self.is_genuine(&whole) {
            whole = self.graft(&whole).filter(|grafted| self.is_genuine(grafted))?;
        }
        if chain.root_certificate.is_some() {
            self.wanted_whole.remove(&whole.scope.council);
        }
        let age = |chain: &Chain| (chain.scope.generation, chain.signers().number);
        if self.newest(whole.scope.council).is_none_or(|known| age(known) < age(&whole))
            && !self.is_void(&whole)
        {
            self.chains.insert(whole.scope.council, whole.clone());
        }
        Some(whole)
    }

    /// The same, but the chain's last signers must also have signed `statement`.
    pub(crate) fn check(
        &mut self,
        chain: &Chain,
        statement: Statement<'_>,
        endorsements: &[Endorsement],
    ) -> Option<Chain> {
        self.learn(chain).filter(|whole| {
            whole.signers().are_met_by(endorsements)
                && !self.is_void(whole)
                && self.are_current(whole.scope, whole.signers(), endorsements)
                && whole.scope.verify_all(statement, endorsements)
        })
    }

    /// Whether the council's signers have signed `statement`: the last of `chain`, or of any known certificate if there is none.
    pub fn is_signed(
        &mut self,
        scope: Scope,
        chain: Option<&Chain>,
        statement: Statement<'_>,
        endorsements: &[Endorsement],
    ) -> bool {
        if let Some(chain) = chain {
            return chain.scope == scope && self.check(chain, statement, endorsements).is_some();
        }
        self.forget_if_void(scope.council);
        let is_by_newest = self.known(scope).is_some_and(|known| known.signers().are_met_by(endorsements));
        if is_by_newest {
            scope.verify_all(statement, endorsements)
        } else {
            self.is_signed_by_two(scope, statement, endorsements)
        }
    }

    /// Whether two signers of one known certificate have signed `statement`. That needs no chain of its own.
    pub(crate) fn is_signed_by_two(
        &self,
        scope: Scope,
        statement: Statement<'_>,
        endorsements: &[Endorsement],
    ) -> bool {
        let known = self.known(scope).filter(|known| known.scope == scope);
        endorsements.len() == SIGNERS
            && known.is_some_and(|known| known.certificates().any(|one| one.signers.are_met_by(endorsements)))
            && scope.verify_all(statement, endorsements)
    }

    pub(crate) fn known(&self, scope: Scope) -> Option<&Chain> {
        self.newest(scope.council).filter(|known| known.scope.generation == scope.generation)
    }

    pub(crate) fn complete(&self, chain: &Chain) -> Option<Chain> {
        if chain.root_certificate.is_some() {
            return Some(chain.clone());
        }
        let (stub, rest) = chain.earlier.split_first()?;
        self.known(chain.scope)?.continued(stub.signers.number, rest, chain)
    }

    /// Hangs the end of a chain on the known one, leaving out what a sole signer that no longer counts has signed.
    ///
    /// The known chain may skip true certificates: anyone can make one that does, and 1.0.0-rc.1 did by mistake. Those
    /// can't then be told from forgeries, but what two known signers have signed since needs none of them.
    fn graft(&self, chain: &Chain) -> Option<Chain> {
        let known = self.known(chain.scope).filter(|known| known.scope == chain.scope)?;
        let is_known = |certificate| known.certificates().any(|one| one == certificate);
        let shown: Vec<_> = chain.certificates().collect();
        let doubted = shown.windows(2).rposition(|pair| {
            !self.are_current(chain.scope, &pair[0].signers, &pair[1].endorsements) && !is_known(pair[1])
        })?;
        (doubted + 2..shown.len()).find_map(|first| {
            let SignersCertificate { signers, endorsements } = shown[first];
            let fits = |one: &&Signers| one.number < signers.number && one.are_met_by(endorsements);
            let parent = known.certificates().map(|one| &one.signers).filter(fits).last()?;
            known.continued(parent.number, &chain.earlier[first..], chain)
        })
    }

    /// Signatures that were checked before are not checked again.
    fn is_genuine(&self, chain: &Chain) -> bool {
        let (scope, Some(root_certificate)) = (chain.scope, &chain.root_certificate) else { return false };
        let known = self.known(scope).filter(|known| known.scope == scope);
        let is_rooted = known.is_some_and(|known| known.root_certificate == chain.root_certificate)
            || root_certificate.is_from(self.organiser.for_generation(scope.generation));
        let root = root_certificate.signers();
        let parents = [&root].into_iter().chain(chain.earlier.iter().map(|one| &one.signers));
        let follows = |(parent, certificate): (&Signers, &SignersCertificate)| {
            let SignersCertificate { signers, endorsements } = certificate;
            parent.number < signers.number
                && (endorsements.len() < SIGNERS || signers.number - parent.number < PAIRS_GAP_MAX)
                && parent.are_met_by(endorsements)
                && (known.is_some_and(|known| known.certificates().any(|one| one == certificate))
                    || signers.is_sound()
                        && self.are_current(scope, parent, endorsements)
                        && scope.verify_all(Statement::Signers(signers), endorsements))
        };
        let first = &chain.earlier.first().unwrap_or(&chain.last).signers;
        let has_its_founder = self
            .organiser
            .founder_of(scope.generation)
            .is_none_or(|founder| *first == Signers { number: 1, peers: vec![founder], sole: vec![founder] });
        is_rooted
            && has_its_founder
            && root_certificate.covers(scope)
            && parents.zip(chain.certificates()).all(follows)
    }

    /// Two signatures stay valid for ever, since any two past signers include an honest one. A sole signature is
    /// refused once a later certificate is known in which its signer doesn't sign alone.
    fn are_current(&self, scope: Scope, signers: &Signers, endorsements: &[Endorsement]) -> bool {
        endorsements.len() == SIGNERS
            || self
                .known(scope)
                .map(Chain::signers)
                .is_none_or(|newest| newest.number < signers.number || newest.are_met_by(endorsements))
    }
}

/// The organiser names one first signer, whose one signature can begin another chain at any time.
#[test]
#[should_panic(expected = "the newcomer follows a forged chain")]
fn known_bug_a_founder_cannot_mislead_a_newcomer_once_its_council_has_grown() {
    let key = |number| hivemesh_net::Identity::from_seed([number; 32]);
    let (organiser, founder) = (key(0), key(1));
    let mut chain = crate::FoundingKey::founding(&organiser).found(0, 2, founder.id());
    let mut signers =
        Signers { number: 2, peers: (1..=9).map(|one| key(one).id()).collect(), sole: Vec::new() };
    signers.peers.sort();
    let endorsements = vec![chain.scope.endorse(&founder, Statement::Signers(&signers))];
    assert!(chain.extend(SignersCertificate { signers, endorsements }));

    let (forgeries, mut member) = (chain.forgeries(&founder), TrustStore::new(organiser.id()));
    assert!(member.learn(&chain).is_some() && forgeries.iter().all(|forged| member.learn(forged).is_none()));
    let misleads = |forged| TrustStore::new(organiser.id()).learn(forged).is_some();
    assert!(!forgeries.iter().any(misleads), "the newcomer follows a forged chain");
}
