//! Leaving: the node asks its peers afresh whether they have its pieces, and waits while they copy the rare ones.
//!
//! A peer that is leaving too counts for nothing, so no two can each leave a piece to the other.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{pending, select};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use hivemesh_ids::PeerId;
use rand::seq::IteratorRandom;

use super::{Corpus, StoreInner};
use crate::availability::Bitfield;
use crate::limits::{ASK_TIMEOUT, COPIES_TO_LEAVE, SAMPLE_PEERS_MAX, SURVEY_EVERY, SURVEY_EVERY_URGENT};
use crate::transfer::AskToTakeOver;

/// How long it waits for one more copy, if a peer has room for it.
const COPY_WAIT: Duration = Duration::from_secs(60);
/// The same if none has. A full cache may still give up a common piece for a rare one.
const SWAP_WAIT: Duration = SURVEY_EVERY;
/// The same if a member hasn't answered. It seems dead for a moment when it is busy, or when its relay leaves.
const RETURN_WAIT: Duration = Duration::from_secs(30);
/// Of the peers that are asked, this many are waited for at once.
const ASKS_AT_ONCE: usize = 16;
/// In a large swarm, it also asks the members that are nearest to so many of the pieces that its peers lack.
const LOOKUPS_MAX: usize = 4;
/// Then it asks so many of the other members that it knows.
const MEMBERS_ASKED_MAX: usize = 128;

/// What one round of questions has found.
struct Shortage {
    copies_missing: usize,
    /// How long one more copy may take. It is zero if nobody could make one.
    patience: Duration,
}

impl StoreInner {
    pub(super) fn is_leaving(&self) -> bool {
        self.is_leaving.load(Ordering::Relaxed)
    }

    pub(super) async fn hand_over(&self, waits_for_all: bool) -> bool {
        self.is_leaving.store(true, Ordering::Relaxed);
        self.proofs.lock().forget_pieces();
        let world = self.net.world();
        let (mut fewest, mut since, mut longest) = (usize::MAX, world.now(), Duration::ZERO);
        loop {
            let Shortage { copies_missing, patience } = self.find_shortage().await;
            if copies_missing < fewest && waits_for_all {
                (fewest, since) = (copies_missing, world.now());
            }
            // A peer that could make a copy may miss one round.
            longest = longest.max(patience);
            if copies_missing == 0 || world.since(since) >= longest {
                return copies_missing == 0;
            }
            world.sleep(SURVEY_EVERY_URGENT).await;
        }
    }

    async fn find_shortage(&self) -> Shortage {
        let unknown = Shortage { copies_missing: usize::MAX, patience: RETURN_WAIT };
        let Some(on_disk) = self.cache.on_disk().await else { return unknown };
        let newest = self.named_manifests().into_iter().find(|manifest| on_disk.contains(manifest));
        let is_newest_here = |corpus: &Arc<Corpus>| newest.is_none_or(|newest| newest == corpus.digest);
        let Some(corpus) = self.corpus().filter(is_newest_here) else {
            // Until it has opened its newest manifest, it can't tell which of its pieces the run needs.
            return if on_disk.is_empty() { Shortage { copies_missing: 0, ..unknown } } else { unknown };
        };
        let (pieces, mut replies) = (&corpus.manifest.pieces, Vec::new());
        let own = (0..pieces.len()).filter(|&piece| on_disk.contains(&pieces[piece]));
        // `None` is the manifest, which all who answer have.
        let mut short: Vec<_> = own.map(Some).chain([None]).map(|piece| (piece, COPIES_TO_LEAVE)).collect();
        let digest = |piece: Option<usize>| piece.map_or(corpus.digest, |piece| pieces[piece]);
        let has = |peer: &Bitfield, piece: Option<usize>| piece.is_none_or(|piece| peer.holds(piece));

        let mut unasked = self.dht.peers();
        unasked.sort_by_key(|&peer| (!self.net.is_silent(peer), self.net.is_connected(peer)));
        let (mut known, mut asked) = (BTreeSet::from_iter(unasked.clone()), FuturesUnordered::new());
        let (mut unanswered, mut lookups) = (0, if self.is_swarm_small() { 0 } else { LOOKUPS_MAX });
        // Replies that came while another peer was showing its pieces.
        let (mut waiting, mut awaits_proof) = (Vec::new(), false);
        while !short.is_empty() {
            while asked.len() + waiting.len() < ASKS_AT_ONCE
                && let Some(peer) = unasked.pop()
            {
                asked.push(self.ask_to_take_over(&corpus, peer).map(move |reply| (peer, reply)));
            }
            let next = if waiting.is_empty() { asked.next().await } else { waiting.pop() };
            let Some((id, reply)) = next else {
                let rare = short.iter().filter_map(|&(piece, _)| piece).choose(&mut self.net.world().rng());
                let Some(piece) = rare.filter(|_| lookups > 0) else { break };
                lookups -= 1;
                if lookups == 0 {
                    let members = self.dht.members().into_iter().filter(|&one| known.insert(one));
                    unasked.extend(members.take(MEMBERS_ASKED_MAX));
                }
                unasked.extend(
                    self.find_keepers(pieces[piece]).await.into_iter().filter(|&one| known.insert(one)),
                );
                continue;
            };
            unanswered += usize::from(reply.is_none());
            let Some(peer) = reply.filter(|peer| !peer.is_leaving) else { continue };
            let claimed = short.iter().filter(|&&(piece, _)| has(&peer, piece));
            let challenge = self.challenge(id, claimed.map(|&(piece, _)| digest(piece)).collect());
            let listen = async {
                while let Some(reply) = asked.next().await {
                    waiting.push(reply);
                }
                pending::<()>().await;
            };
            select(pin!(challenge), pin!(listen)).await;
            for (piece, missing) in short.iter_mut().filter(|(piece, _)| has(&peer, *piece)) {
                *missing -= usize::from(self.is_shown(id, digest(*piece)));
            }
            short.retain(|&(_, missing)| missing > 0);
            awaits_proof |=
                short.iter().any(|&(piece, _)| has(&peer, piece) && !self.is_shown(id, digest(piece)));
            replies.push(peer);
        }
        // The silent are not among the peers, and on a short link a fraction of a second makes one so.
        unanswered += self.dht.met().into_iter().filter(|one| !known.contains(one)).count();
        let lacks_one = |peer: &&Bitfield| short.iter().any(|&(piece, _)| !has(peer, piece));
        let patience = match replies.iter().filter(lacks_one).map(|peer| peer.has_room).max() {
            Some(true) => COPY_WAIT,
            // A challenge that a busy link has lost is repeated.
            _ if awaits_proof => COPY_WAIT,
            None if replies.len() + unanswered < COPIES_TO_LEAVE => Duration::ZERO,
            // One that is busy, or has just started, may answer the next time.
            _ if unanswered > 0 => RETURN_WAIT,
            _ => SWAP_WAIT,
        };
        Shortage { copies_missing: short.iter().map(|&(_, missing)| missing).sum(), patience }
    }

    pub(super) async fn ask_to_take_over(&self, corpus: &Corpus, peer: PeerId) -> Option<Bitfield> {
        let request = AskToTakeOver(corpus.digest, self.own_bitfield(corpus));
        self.net.call(peer, &request, self.net.world().now() + ASK_TIMEOUT).await.ok()?
    }

    pub(super) fn hear_of_leaving(&self, from: PeerId, request: AskToTakeOver) -> Option<Bitfield> {
        let AskToTakeOver(manifest, mut bitfield) = request;
        let (corpus, reply) = (self.corpus()?, self.bitfield(manifest)?);
        let availability = &mut *corpus.availability.lock();
        // It comes unasked, so it may never count as a copy, nor crowd out those that do.
        bitfield.is_leaving = true;
        if availability.asked_at(from).is_some() || availability.leavers() < SAMPLE_PEERS_MAX / 4 {
            availability.note(from, bitfield, self.net.world().now());
        }
        Some(reply)
    }
}
