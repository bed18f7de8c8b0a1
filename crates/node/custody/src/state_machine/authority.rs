//! Who may sign for a council, and how many parts its leader may assign to itself.

use std::collections::{BTreeMap, VecDeque};

use hivemesh_ids::PeerId;
use hivemesh_trust::{Chain, Endorsement, SIGNERS, SignersCertificate};
use serde::{Deserialize, Serialize};

use crate::limits::{REPLICAS_MAX, VOTERS_MIN};

/// A smaller council has no quota. It needs every node, and one share would be a large part of the model anyway.
const QUOTA_FROM_SIGNERS: usize = 5;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Authority {
    pub chain: Chain,
    /// The signers that were removed most recently. A save may still be on its way with an ownership certificate that
    /// they signed.
    former: VecDeque<PeerId>,
    /// How many saved parts each signer has assigned to itself while it led.
    taken: BTreeMap<PeerId, u32>,
    /// The most signers that there have been, so that a leader gains nothing by shrinking its council.
    signers_most: usize,
}

impl Authority {
    pub fn new(chain: Chain) -> Self {
        Self { chain, former: VecDeque::new(), taken: BTreeMap::new(), signers_most: 1 }
    }

    /// Returns whether the certificate was accepted.
    pub fn certify(
        &mut self,
        certificate: SignersCertificate,
        add: fn(&mut Chain, SignersCertificate) -> bool,
    ) -> bool {
        let before = self.chain.signers().peers.clone();
        let is_accepted = add(&mut self.chain, certificate);
        let signers = self.chain.signers();
        self.former.extend(before.into_iter().filter(|&peer| !signers.has(peer)));
        self.former.drain(..self.former.len().saturating_sub(REPLICAS_MAX));
        self.taken.retain(|&peer, _| signers.has(peer));
        self.signers_most = self.signers_most.max(signers.peers.len());
        is_accepted
    }

    /// Whether all of these may be voters. They must be signers, so that whoever wins an election can show a leader
    /// certificate, and have the next signers certified. Only one that still signs alone may be the only voter.
    pub fn admits(&self, voters: &[PeerId]) -> bool {
        let signers = self.chain.signers();
        let may_vote = |&voter: &PeerId| {
            if voters.len() < VOTERS_MIN { signers.sole.contains(&voter) } else { signers.has(voter) }
        };
        voters.iter().all(may_vote)
    }

    pub fn has_sole_signer(&self) -> bool {
        !self.chain.signers().sole.is_empty()
    }

    /// Whether two present or recent signers are among these. The signatures themselves were verified before the
    /// entry was appended.
    pub fn has_enough_signers(&self, endorsements: &[Endorsement]) -> bool {
        let is_signer =
            |one: &Endorsement| self.chain.signers().has(one.signer) || self.former.contains(&one.signer);
        let mut signers: Vec<_> =
            endorsements.iter().filter(|one| is_signer(one)).map(|one| one.signer).collect();
        signers.dedup();
        signers.len() >= SIGNERS
    }

    /// How many more saved parts `leader` may assign to itself. It gets one signer's share of them in all, for as
    /// long as it is a signer.
    ///
    /// Only the leader checks receipts, so one that could take every part could spoil them all.
    pub fn self_grant_quota(&self, leader: PeerId, parts: usize) -> u32 {
        if self.signers_most < QUOTA_FROM_SIGNERS || self.has_sole_signer() {
            return u32::MAX;
        }
        (parts.div_ceil(self.signers_most) as u32)
            .saturating_sub(self.taken.get(&leader).copied().unwrap_or(0))
    }

    /// Counts one part against the leader's quota. Returns false if that is used up.
    pub fn take(&mut self, leader: PeerId, parts: usize) -> bool {
        let self_grant_quota = self.self_grant_quota(leader, parts);
        if (1..u32::MAX).contains(&self_grant_quota) {
            *self.taken.entry(leader).or_default() += 1;
        }
        self_grant_quota > 0
    }
}
