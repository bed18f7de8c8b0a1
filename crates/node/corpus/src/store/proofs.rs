//! A peer's word that it holds a piece is enough to fetch from it, but not to let any other copy go. Before that, it
//! must hash the piece with a number that it couldn't have foreseen.
//!
//! Nothing can stop a peer from deleting the piece afterwards, which is why there are several copies, and spot checks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::join_all;
use hivemesh_ids::PeerId;
use rand::Rng;

use super::{Corpus, StoreInner};
use crate::Digest;
use crate::limits::{COPIES_WANTED, SURVEY_EVERY};
use crate::transfer::{AskProof, PROOFS_AT_ONCE};

/// Time for a slow disk to read [`PROOFS_AT_ONCE`] pieces, behind a few other callers.
pub(super) const PROOF_TIMEOUT: Duration = Duration::from_secs(10);
/// A question costs its asker almost nothing, so answers are held to a disk's pace, of 100 MB/s.
pub(super) const PAUSE_PER_BYTE: Duration = Duration::from_nanos(10);
const CALLS_AT_ONCE: usize = 4;
/// Of one peer in one round, so that none holds up the others for long.
const PIECES_PER_ROUND: usize = 16 * PROOFS_AT_ONCE;
/// A peer that has been out of the sample for this long must show its pieces again.
const FORGET_AFTER: Duration = Duration::from_secs(600);
/// No copy is given up for a peer that has failed within this time. Each try costs the download that was to take its place.
const DOUBT_FOR: Duration = Duration::from_secs(60);
const IDLE_PAUSE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Proofs(BTreeMap<PeerId, Shown>);

struct Shown {
    pieces: BTreeSet<Digest>,
    failed: Option<Instant>,
    seen: Instant,
}

impl Proofs {
    fn has(&self, peer: PeerId, piece: Digest) -> bool {
        self.0.get(&peer).is_some_and(|shown| shown.pieces.contains(&piece))
    }

    /// When it last failed to show or to send a piece.
    pub fn failed(&self, peer: PeerId) -> Option<Instant> {
        self.0.get(&peer)?.failed
    }

    pub fn note_failure(&mut self, peer: PeerId, now: Instant) {
        let shown = self.of(peer, now);
        (shown.failed, shown.seen) = (Some(now), now);
    }

    /// Its holders must show it again.
    pub fn forget_piece(&mut self, piece: Digest) {
        self.0.values_mut().for_each(|shown| _ = shown.pieces.remove(&piece));
    }

    /// Every piece must be shown again.
    pub fn forget_pieces(&mut self) {
        self.0.values_mut().for_each(|shown| shown.pieces.clear());
    }

    fn of(&mut self, peer: PeerId, now: Instant) -> &mut Shown {
        self.0.entry(peer).or_insert(Shown { pieces: BTreeSet::new(), failed: None, seen: now })
    }
}

/// The prover's id is in it, so that a liar can't pass the question on to a holder.
fn proof(nonce: &[u8; 32], prover: PeerId, piece: &[u8]) -> [u8; 32] {
    blake3::Hasher::new_keyed(nonce).update(&prover.0).update(piece).finalize().into()
}

impl StoreInner {
    pub(super) async fn prove(&self, AskProof { nonce, pieces }: AskProof) -> Vec<Option<[u8; 32]>> {
        let mut proofs = Vec::new();
        for digest in pieces.into_iter().take(PROOFS_AT_ONCE) {
            let stays = |_: &_| self.corpus().is_none_or(|corpus| !corpus.going.lock().contains(&digest));
            let piece = self.read(digest).await.filter(stays);
            proofs.push(piece.as_ref().map(|piece| proof(&nonce, self.net.id(), piece)));
            self.net.world().sleep(PAUSE_PER_BYTE * piece.map_or(0, |piece| piece.len() as u32)).await;
        }
        proofs
    }

    /// Whether the peer's claim to the piece counts. One that isn't here can't be checked, nor be lost with this folder.
    pub(super) fn is_shown(&self, peer: PeerId, piece: Digest) -> bool {
        self.proofs.lock().has(peer, piece) || !self.holds(piece)
    }

    /// The holders that count, and have shown that they do. `None` is the manifest, which all who answer claim.
    pub(super) fn proven_copies(&self, corpus: &Corpus, piece: Option<usize>) -> usize {
        let (digest, holders) = corpus.claims(piece);
        holders.into_iter().filter(|&holder| self.is_shown(holder, digest)).count()
    }

    /// Has the peer show those of the `pieces` that it hasn't yet. It stops at the first question that isn't answered.
    pub(super) async fn challenge(&self, peer: PeerId, mut pieces: Vec<Digest>) {
        let world = self.net.world();
        let is_resting = self.proofs.lock().failed(peer).is_some_and(|when| world.since(when) < SURVEY_EVERY);
        pieces.retain(|&piece| !is_resting && !self.is_shown(peer, piece));
        let ask = async |pieces: Vec<Digest>| {
            let question = AskProof { nonce: world.rng().random(), pieces };
            let answers = self.net.call(peer, &question, world.now() + PROOF_TIMEOUT).await.ok().flatten();
            let mut shown = Vec::new();
            for (&digest, answer) in question.pieces.iter().zip(answers.unwrap_or_default()) {
                let own = self.read(digest).await.map(|piece| proof(&question.nonce, peer, &piece));
                shown.extend((own.is_some() && own == answer).then_some(digest));
            }
            (question.pieces.len(), shown)
        };
        let questions = Vec::from_iter(pieces.chunks(PROOFS_AT_ONCE).map(Vec::from));
        let mut answers = futures::stream::iter(questions).map(ask).buffer_unordered(CALLS_AT_ONCE);
        while let Some((asked, shown)) = answers.next().await {
            let (mut proofs, now) = (self.proofs.lock(), world.now());
            let entry = proofs.of(peer, now);
            entry.failed = (shown.len() < asked).then_some(now).or(entry.failed);
            entry.pieces.extend(&shown);
            if shown.is_empty() {
                return;
            }
        }
    }

    pub(super) fn is_doubted(&self, peer: PeerId) -> bool {
        self.proofs.lock().failed(peer).is_some_and(|when| self.net.world().since(when) < DOUBT_FOR)
    }

    /// Has the piece's nearer holders show it now until so many have, and returns whether they did.
    pub(super) async fn is_shown_nearer(&self, corpus: &Corpus, piece: usize, wanted: usize) -> bool {
        let digest = corpus.manifest.pieces[piece];
        self.proofs.lock().forget_piece(digest);
        let (mut shown, mut others) = (Vec::new(), self.nearer_holders(corpus, piece));
        while shown.len() < wanted && !others.is_empty() {
            let asked = others.split_off(others.len().saturating_sub(wanted - shown.len()));
            join_all(asked.iter().map(|&holder| self.challenge(holder, vec![digest]))).await;
            shown.extend(asked.into_iter().filter(|&holder| self.is_shown(holder, digest)));
        }
        shown.len() >= wanted
    }

    /// The organiser has the text's holders show it, until each piece has been shown often enough.
    pub(super) async fn challenge_forever(&self, corpus: &Corpus) {
        while self.await_originals().await {
            let challenges =
                self.unproven(corpus).into_iter().map(|(peer, pieces)| self.challenge(peer, pieces));
            futures::stream::iter(Vec::from_iter(challenges))
                .for_each_concurrent(CALLS_AT_ONCE, |one| one)
                .await;
            self.net.world().sleep(IDLE_PAUSE).await;
        }
    }

    pub(super) fn forget_absent_provers(&self, corpus: &Corpus) {
        let (sampled, now) =
            (BTreeSet::from_iter(corpus.availability.lock().peers()), self.net.world().now());
        self.proofs.lock().0.retain(|peer, shown| {
            shown.seen = if sampled.contains(peer) { now } else { shown.seen };
            now < shown.seen + FORGET_AFTER
        });
    }

    /// Who is to show which pieces next. Those who have failed are asked last.
    fn unproven(&self, corpus: &Corpus) -> BTreeMap<PeerId, Vec<Digest>> {
        let mut wanted = BTreeMap::<_, Vec<_>>::new();
        for piece in [None].into_iter().chain(self.held(&corpus.manifest).map(Some)) {
            let (digest, holders) = corpus.claims(piece);
            let (shown, mut others): (Vec<_>, Vec<_>) =
                holders.into_iter().partition(|&one| self.is_shown(one, digest));
            others.sort_by_cached_key(|&holder| self.proofs.lock().failed(holder));
            for holder in others.into_iter().take(COPIES_WANTED.saturating_sub(shown.len())) {
                let pieces = wanted.entry(holder).or_default();
                pieces.extend((pieces.len() < PIECES_PER_ROUND).then_some(digest));
            }
        }
        wanted
    }
}

impl Corpus {
    pub(super) fn claims(&self, piece: Option<usize>) -> (Digest, Vec<PeerId>) {
        let availability = self.availability.lock();
        match piece {
            Some(piece) => (self.manifest.pieces[piece], availability.replicas(piece).collect()),
            None => (self.digest, availability.counted().collect()),
        }
    }
}
