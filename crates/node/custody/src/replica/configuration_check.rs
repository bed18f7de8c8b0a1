//! Asks the swarm whether a restarted voter's small configuration is out of date. No quorum of that configuration
//! could say.
//!
//! A founder whose disk goes back to the run's first seconds finds itself the only voter, and the organiser may
//! confirm that by mistake.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use hivemesh_ids::PeerId;

use super::Replica;
use crate::limits::CALL_TIME;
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

    pub fn note_founded(&self, predecessors: Option<Vec<PeerId>>) {
        self.state.lock().predecessors = predecessors;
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
            let peers = Vec::from_iter(directory.net.peers().into_iter().take(CONFIGURATION_CHECK_PEERS));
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
            if has_asked || silences >= SILENT_ATTEMPTS_MAX {
                self.state.lock().raft.note_newest_revision(if rumours <= RUMOURS_HEEDED {
                    newest.max(rumoured)
                } else {
                    newest
                });
            }
        }
    }
}
