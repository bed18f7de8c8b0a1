//! Asks the swarm whether a restarted voter's small configuration is out of date. No quorum of that configuration
//! could say.
//!
//! A founder whose disk goes back to the run's first seconds finds itself the only voter, and would elect itself at
//! once.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use hivemesh_ids::PeerId;

use super::{FirstMembers, Replica, ReplicaState};
use crate::limits::{CALL_TIME, COPIES_MIN};
use crate::state_machine::CouncilState;
use crate::wire::AskConfiguration;

/// A voter that has addresses to try goes on without an answer after this many attempts. The addresses may be its own,
/// behind a router that doesn't turn packets round, or those of members that have left for good.
const SILENT_ATTEMPTS_MAX: usize = 3;
/// How many peers are asked.
const CONFIGURATION_CHECK_PEERS: usize = 32;
/// The time that other nodes are given to find this one again, before each attempt.
const CONFIGURATION_CHECK_DELAY: Duration = Duration::from_secs(12);
/// For this many attempts a newer revision is heeded on anybody's word, which gives the replicas time to bear it out.
const RUMOURS_HEEDED: usize = 5;

impl Replica {
    pub fn configuration_revision(&self) -> u64 {
        self.state.lock().raft.state().map_or(0, |(configuration, _)| configuration.revision())
    }

    /// Whether its log is on disk, as it was when it started.
    pub fn has_written(&self) -> bool {
        self.state.lock().raft.has_written()
    }

    pub fn has_no_voter_but(&self, peer: PeerId) -> bool {
        let state = self.state.lock();
        state
            .raft
            .state()
            .is_some_and(|(configuration, _)| configuration.voters().all(|(_, one)| one == peer))
    }

    /// The generation and the revision of its configuration, if that has another voter.
    pub fn shared_configuration(&self) -> Option<(u32, u64)> {
        let (state, me) = (self.state.lock(), self.directory.net.id());
        let (configuration, _) = state.raft.state()?;
        configuration.voters().any(|(_, one)| one != me).then(|| (self.generation, configuration.revision()))
    }

    /// The running members, if it leads as the only voter so far and they are enough to make a save.
    pub fn possible_holders(&self) -> Vec<PeerId> {
        let state = self.state.lock();
        let is_first = state.raft.state().is_some_and(|(_, one)| one.authority.chain.has_only_its_founder());
        let led = state.leader_state.as_ref().filter(|_| is_first && self.generation == 0);
        let members = led.map(|led| led.scheduler.live_members());
        members.filter(|members| members.len() >= COPIES_MIN).unwrap_or_default()
    }

    /// Takes the newest [`Self::shared_configuration`] that this node has had in any life, if it has had one.
    pub fn compare_with_note(&self, noted: Option<(u32, u64)>, met: FirstMembers) {
        let is_alone = self.has_no_voter_but(self.directory.net.id());
        let ReplicaState { raft, first_members, .. } = &mut *self.state.lock();
        *first_members = met;
        let is_outgrown =
            is_alone && !raft.is_sure() && noted > Some((self.generation, raft.revision_at_end()));
        self.outgrown.store(is_outgrown, Ordering::Relaxed);
        self.knows_its_past.store(true, Ordering::Relaxed);
    }

    pub fn is_outgrown(&self) -> bool {
        self.outgrown.load(Ordering::Relaxed)
    }

    /// Whether it is the run's founder, has restarted as its only voter so far, and has no other disk to say if that is so.
    pub fn lacks_note(&self) -> bool {
        let is_alone = self.has_no_voter_but(self.directory.net.id());
        let raft = &self.state.lock().raft;
        let is_first = raft.state().is_some_and(|(_, state)| state.authority.chain.has_only_its_founder());
        is_alone
            && is_first
            && self.generation == 0
            && !raft.is_sure()
            && !self.knows_its_past.load(Ordering::Relaxed)
    }

    pub fn note_founded(&self, predecessors: Option<Vec<PeerId>>) {
        self.state.lock().predecessors = predecessors;
        self.knows_its_past.store(true, Ordering::Relaxed);
        self.state.lock().raft.note_founded();
    }

    /// Whether `peer` is believed when it tells of a newer configuration. It must be a replica, or else a newer
    /// certificate than this replica's must show that the council has gone on.
    fn is_borne_out(&self, peer: PeerId) -> bool {
        let Some(CouncilState { authority, .. }) = self.council_state() else { return false };
        let own = authority.chain.signers();
        let newest = self.directory.with_chain(self.council, |chain| chain.signers().number);
        own.has(peer) || newest > Some(own.number)
    }

    pub(super) async fn check_configuration(self: Arc<Self>) {
        let (directory, question) = (&self.directory, AskConfiguration { council: self.council });
        let (mut believed, mut rumours, mut silences) = (BTreeMap::new(), 0, 0);
        while !self.state.lock().raft.is_sure() {
            self.world().sleep(CONFIGURATION_CHECK_DELAY).await;
            if !self.state.lock().raft.needs_configuration_check() {
                continue;
            }
            if !directory.look_up(self.council).await {
                silences += 1;
                if silences < SILENT_ATTEMPTS_MAX {
                    continue;
                }
            }
            let awaited = self.awaited_members();
            let peers = directory.net.peers().into_iter().take(CONFIGURATION_CHECK_PEERS);
            let peers = Vec::from_iter(peers.chain(awaited.all()).collect::<BTreeSet<_>>());
            let answers =
                join_all(peers.iter().map(|&peer| directory.call(peer, &question, CALL_TIME))).await;
            let own = self.configuration_revision();
            let claims = peers.iter().zip(&answers).filter_map(|(&peer, answer)| {
                let &(generation, revision) = answer.as_ref().ok()?;
                (generation == self.generation && revision > own).then_some((peer, revision))
            });
            let claims: Vec<_> = claims.collect();
            join_all(claims.iter().map(|&(peer, _)| directory.ask_for_leader(peer, self.council, false)))
                .await;
            let mut rumoured = 0;
            for (peer, revision) in claims {
                if !self.is_borne_out(peer) {
                    rumoured = revision.max(rumoured);
                } else if believed.len() < CONFIGURATION_CHECK_PEERS || believed.contains_key(&peer) {
                    let most = believed.entry(peer).or_default();
                    *most = revision.max(*most);
                }
            }
            // A signer may lie, and only the organiser can say that it has.
            believed.retain(|&peer, _| !directory.net.is_banned(peer));
            let newest = believed.values().copied().max().unwrap_or(0);
            rumours += usize::from(rumoured > 0);
            let has_asked = answers.is_empty() || answers.iter().any(Result::is_ok);
            let answered = peers.iter().zip(&answers).filter(|(_, answer)| answer.is_ok());
            let misses_members = !awaited.is_met_by(&answered.map(|(&peer, _)| peer).collect());
            self.misses_members.store(misses_members, Ordering::Relaxed);
            let must_wait = misses_members || self.is_outgrown() || self.lacks_note();
            if (has_asked || silences >= SILENT_ATTEMPTS_MAX) && !must_wait {
                self.state.lock().raft.note_newest_revision(if rumours <= RUMOURS_HEEDED {
                    newest.max(rumoured)
                } else {
                    newest
                });
            }
        }
    }
}
