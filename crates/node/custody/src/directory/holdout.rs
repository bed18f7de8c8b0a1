//! A council that is given up may only have been out of the organiser's reach, and go on saving.
//!
//! If the two meet before the new generation has grown, its census finds those saves. After that it would pass over them. So the
//! members of a council that works refuse such a generation, and that confirms nothing more while they do. The organiser chooses.
//!
//! A refusal is kept on disk, and no timer ends it. It ends with the organiser's next order, or once most of the council's signers have
//! gone over to the new generation.

use std::time::{Duration, Instant};

use futures::future::join_all;
use hivemesh_ids::PeerId;
use hivemesh_trust::{Chain, Endorsement, SIGNERS, Scope, Statement};
use serde::{Deserialize, Serialize};

use super::{Directory, Known};
use crate::limits::{CALL_TIME, LEADER_MISSED, LEASE};
use crate::wire::{AskStance, Search};

/// A leader looks for its predecessor twice in this while.
const CONTESTED_FOR: Duration = Duration::from_secs(40);

/// A member that meets a later generation this soon after its start first asks whether the others refuse that. No order is called
/// for sooner, so this keeps nobody from a census.
const DOUBTS_AFTER_START: Duration = Duration::from_secs(20);
/// A rollback waits this long at most for a look round, in which so many peers are asked.
const SUCCESSOR_SOUGHT: Duration = Duration::from_secs(2);
const PEERS_ASKED: usize = 32;
const ADDRESS_SOUGHT: Duration = Duration::from_secs(3);

/// How one council has been working, as one member has seen it.
pub struct Holdout {
    generation: u32,
    /// The first and the last poll of a working leader, with no long gap between any two.
    since: Instant,
    last: Instant,
    /// A save was confirmed between those two.
    has_saved: bool,
    /// This member has promised to follow this generation, which therefore passes over nothing.
    promised: u32,
    doubt: Doubt,
}

/// A blackout may have come before this member had heard of its council's refusal, or had written that down.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Doubt {
    Unasked,
    Asking,
    Settled,
}

/// A member stays with its own generation, though the organiser has founded a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refusal {
    own: u32,
    pub refused: u32,
}

impl Holdout {
    /// A council that has only just woken, and has saved nothing since, has nothing to hold out for.
    fn works(&self, now: Instant) -> bool {
        now - self.last < LEADER_MISSED && (self.has_saved || self.last - self.since >= LEASE)
    }
}

impl Known {
    /// Whether nothing may be learned from this chain.
    pub(super) fn refuses(&mut self, chain: &Chain, directory: &Directory) -> bool {
        let (council, generation) = (chain.scope.council, chain.scope.generation);
        // A still later generation is the organiser's choice between the two.
        if let Some(Refusal { own, refused }) = self.refusal(council) {
            return own < generation && generation <= refused;
        }
        let Some(holdout) = self.holdouts.get_mut(&council) else { return false };
        let (now, own) = (directory.world().now(), holdout.generation);
        let would_pass_over = self.trust.newest(council).is_some_and(|known| known.scope.generation == own)
            && generation > own
            && generation != holdout.promised
            && !chain.has_only_its_founder()
            && directory.founder_of(chain).is_some();
        if !would_pass_over {
            return false;
        }
        if holdout.works(now) {
            self.refusals.insert(council, Refusal { own, refused: generation });
            return true;
        }
        if holdout.doubt == Doubt::Unasked && now - holdout.since < DOUBTS_AFTER_START {
            holdout.doubt = Doubt::Asking;
            directory.world().spawn(directory.clone().settle_doubt(council));
        }
        holdout.doubt == Doubt::Asking
    }

    fn refusal(&self, council: u16) -> Option<Refusal> {
        let followed = self.trust.newest(council).map(|chain| chain.scope.generation);
        self.refusals.get(&council).copied().filter(|refusal| followed <= Some(refusal.own))
    }
}

impl Directory {
    /// Whether the last signers of `chain` have signed, or else any known ones. Those of a generation that is refused don't count.
    pub fn is_signed(
        &self,
        scope: Scope,
        chain: Option<&Chain>,
        statement: Statement<'_>,
        endorsements: &[Endorsement],
    ) -> bool {
        let known = &mut *self.known.lock();
        !chain.is_some_and(|chain| known.refuses(chain, self))
            && known.trust.is_signed(scope, chain, statement, endorsements)
    }

    /// A leader that is not stalled has polled this node, which has `promised` nothing beyond that generation.
    pub fn note_working(&self, council: u16, promised: u32) {
        let (generation, now) = (self.generation(council), self.world().now());
        let holdouts = &mut self.known.lock().holdouts;
        let before = holdouts.get(&council).filter(|before| before.generation == generation);
        let goes_on = |before: &&Holdout| before.doubt == Doubt::Settled && now - before.last < LEASE;
        let (since, has_saved) =
            before.filter(goes_on).map_or((now, false), |before| (before.since, before.has_saved));
        holdouts.insert(
            council,
            Holdout { generation, since, last: now, has_saved, promised, doubt: Doubt::Settled },
        );
    }

    /// That leader says that it has lately confirmed a save.
    pub fn note_saved(&self, council: u16) {
        self.known.lock().holdouts.entry(council).and_modify(|holdout| holdout.has_saved = true);
    }

    /// This node has just read from its disk which generation it followed, and which it has `promised`.
    pub fn note_started(&self, council: u16, promised: u32) {
        let (generation, now) = (self.generation(council), self.world().now());
        let holdout =
            Holdout { generation, since: now, last: now, has_saved: false, promised, doubt: Doubt::Unasked };
        self.known.lock().holdouts.entry(council).or_insert(holdout);
    }

    async fn settle_doubt(self, council: u16) {
        join_all(self.signers(council, &[]).into_iter().map(|signer| self.locate(signer, ADDRESS_SOUGHT)))
            .await;
        self.join_refusal(council).await;
        self.known.lock().holdouts.entry(council).and_modify(|holdout| holdout.doubt = Doubt::Settled);
    }

    /// The later generation that this node refuses to follow.
    pub fn refused(&self, council: u16) -> Option<u32> {
        self.refusal(council).map(|refusal| refusal.refused)
    }

    pub fn refusal(&self, council: u16) -> Option<Refusal> {
        self.known.lock().refusal(council)
    }

    pub fn restore_refusal(&self, council: u16, refusal: Option<Refusal>) {
        self.known.lock().refusals.extend(refusal.map(|refusal| (council, refusal)));
    }

    /// Ends this node's refusal if most of its council's signers show that they follow a later generation.
    pub async fn review_refusal(&self, council: u16) {
        let Some(Refusal { own, .. }) = self.refusal(council) else { return };
        let (signers, question) =
            (self.signers(council, &[]), AskStance { council, generation: own, signers: u64::MAX });
        let later_chain = async |&signer| self.call(signer, &question, CALL_TIME).await.ok()??.1;
        if 2 * join_all(signers.iter().map(later_chain)).await.iter().flatten().count() > signers.len() {
            self.known.lock().refusals.remove(&council);
        }
    }

    /// Asks some peers who leads, so that a leader which has just met its successor's members knows that. Its own `members` would
    /// have said so already.
    pub async fn look_for_successor(&self, council: u16, members: &[PeerId]) {
        let is_other = |&peer: &PeerId| {
            !members.contains(&peer) && !self.net.is_silent(peer) && self.net.member_behind(peer) == peer
        };
        let peers = self.net.peers().into_iter().filter(is_other).take(PEERS_ASKED);
        let ask = join_all(peers.map(|peer| self.ask_for_leader(peer, council, false)));
        self.world().within(SUCCESSOR_SOUGHT, ask).await;
    }

    /// Whether an earlier generation still works, and refuses the one that this node follows.
    pub fn is_contested(&self, council: u16) -> bool {
        let contested = self.known.lock().contested.get(&council).copied();
        contested.is_some_and(|(generation, when)| {
            generation == self.generation(council) && self.world().since(when) < CONTESTED_FOR
        })
    }

    /// `peer` claims to lead an earlier generation. Its signers are shown this one's leader, and asked what they make of that.
    pub(super) async fn check_for_holdout(self, peer: PeerId, council: u16) -> Option<()> {
        let chain = self.whole_chain_from(peer, council).await?;
        let leader_certificate = self.leader_certificate(council)?;
        let generation = Some(leader_certificate.generation()).filter(|&own| own > chain.scope.generation)?;
        let (shown, signers) = (Search { leader_certificate }, &chain.signers().peers);
        join_all(signers.iter().map(|&signer| self.call(signer, &shown, CALL_TIME))).await;
        if self.refused_by(council, signers).await >= Some(generation) {
            self.known.lock().contested.insert(council, (generation, self.world().now()));
        }
        Some(())
    }

    /// For a member that may never have met the generation which its council's signers refuse.
    pub async fn join_refusal(&self, council: u16) {
        let refused = self.refused_by(council, &self.signers(council, &[])).await;
        let own = self.generation(council);
        self.restore_refusal(
            council,
            refused.filter(|&refused| refused > own).map(|refused| Refusal { own, refused }),
        );
    }

    /// The generation that two of these refuse, so that it is no one liar's word.
    async fn refused_by(&self, council: u16, signers: &[PeerId]) -> Option<u32> {
        let question = AskStance { council, generation: self.generation(council), signers: u64::MAX };
        let ask = async |&signer| self.call(signer, &question, CALL_TIME).await.ok()??.0.refuses;
        let mut refusals = join_all(signers.iter().map(ask)).await;
        refusals.sort();
        refusals.into_iter().nth_back(SIGNERS - 1)?
    }
}
