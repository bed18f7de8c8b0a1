//! What a council's only voter needs of its members. It commits by itself, so no quorum notices if its disk has gone back.
//!
//! After a restart it hears from those who would know if the council had grown. And a founder notes its first members in the
//! organiser's folder before they hold a save or vote, so that it knows whom to ask whatever becomes of its own disk. Before
//! a later growth it notes the configuration that has the learners: an older disk is then outgrown, and a newer one has them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use hivemesh_ids::PeerId;

use super::Replica;
use crate::consensus::Configuration;
use crate::limits::COPIES_MIN;
use crate::state_machine::CouncilState;

/// What the organiser's folder has of the members that its founder has met as the only voter.
#[derive(Clone, Default)]
pub struct FirstMembers {
    pub noted: Arc<BTreeSet<PeerId>>,
    /// False if there is no folder, or its list is as long as it may be. Nothing waits for it then.
    pub is_kept_up: bool,
    /// The generation and the revision of the newest configuration that the folder has of this council.
    pub configuration: Option<(u32, u64)>,
}

impl FirstMembers {
    /// Later than any, for a folder that fails.
    pub const EVERY_CONFIGURATION: Option<(u32, u64)> = Some((u32::MAX, u64::MAX));

    /// Whether these must wait to be noted, before they hold a save or vote.
    pub fn lacks(
        &self,
        (configuration, state): (&Configuration, &CouncilState),
        mut peers: impl Iterator<Item = PeerId>,
    ) -> bool {
        let lacks_one = is_first(state) && peers.any(|peer| !self.noted.contains(&peer));
        self.is_kept_up && (lacks_one || self.configuration < growing_again(configuration, state))
    }
}

/// The generation and the revision, if one voter has learners enough to grow or to save, and isn't the run's founder at its start.
fn growing_again(configuration: &Configuration, state: &CouncilState) -> Option<(u32, u64)> {
    let is_ready = configuration.voters().count() == 1 && configuration.replicas().count() >= COPIES_MIN;
    (is_ready && !is_first(state)).then(|| (state.generation(), configuration.revision()))
}

fn is_first(state: &CouncilState) -> bool {
    state.generation() == 0 && state.authority.chain.has_only_its_founder()
}

fn holders(state: &CouncilState) -> impl Iterator<Item = PeerId> {
    state.records.values().flat_map(|record| &record.saved).flat_map(|saved| saved.holders.iter().copied())
}

/// Those whom a restarted sole voter must hear from.
#[derive(Default)]
pub struct AwaitedMembers {
    /// They were about to vote. A council grows by two at least, so one may be away.
    candidates: BTreeSet<PeerId>,
    /// They belonged to the council before it shrank. Any one will do, since the others may have left for good.
    former: BTreeSet<PeerId>,
}

impl AwaitedMembers {
    pub fn all(&self) -> impl Iterator<Item = PeerId> {
        self.candidates.union(&self.former).copied()
    }

    pub fn is_met_by(&self, answered: &BTreeSet<PeerId>) -> bool {
        self.candidates.difference(answered).count() < COPIES_MIN - 1
            && (self.former.is_empty() || !self.former.is_disjoint(answered))
    }
}

impl Replica {
    /// There is an organiser's folder, but it can't be read yet.
    pub fn await_note(&self) {
        let first_members = &mut self.state.lock().first_members;
        (first_members.is_kept_up, first_members.configuration) = (true, FirstMembers::EVERY_CONFIGURATION);
    }

    /// If it leads, the configuration that must be noted before its council grows again.
    pub fn growing_configuration(&self) -> Option<(u32, u64)> {
        let own = self.state.lock();
        let (configuration, state) = own.raft.state().filter(|_| own.leader_state.is_some())?;
        growing_again(configuration, state)
    }

    pub fn misses_members(&self) -> bool {
        self.misses_members.load(Ordering::Relaxed) && !self.state.lock().raft.is_sure()
    }

    /// If it leads as the only voter so far, and is sure of its record: all who may come to hold a save or to vote.
    pub fn members_that_matter(&self) -> Option<BTreeSet<PeerId>> {
        let own = self.state.lock();
        let (led, state) =
            (own.leader_state.as_ref()?, own.raft.state().filter(|(_, state)| is_first(state))?.1);
        // Entries that are still on their way count too.
        let (configuration, at_end) = (own.raft.configuration_at_end()?, own.raft.replay()?);
        let is_alone = configuration.voters().count() == 1;
        (is_alone && !state.records.values().any(|record| record.in_census)).then(|| {
            let replicas = configuration.replicas().map(|(_, peer, _)| peer);
            replicas
                .chain(holders(state))
                .chain(holders(&at_end))
                .chain(led.scheduler.live_members())
                .collect()
        })
    }

    pub(super) fn awaited_members(&self) -> AwaitedMembers {
        let me = self.directory.net.id();
        let Some(state) = self.council_state().filter(|_| self.has_no_voter_but(me)) else {
            return AwaitedMembers::default();
        };
        let (configuration, noted) = {
            let own = self.state.lock();
            (own.raft.configuration_at_end().unwrap_or_default(), own.first_members.noted.clone())
        };
        let learners = configuration.replicas().map(|(_, peer, _)| peer);
        let candidates = learners.chain(noted.iter().copied().filter(|_| is_first(&state)));
        // With a note there is no need to ask, and without a save there is nothing to go back on.
        let mut former: BTreeSet<_> = holders(&state).filter(|&peer| peer != me).collect();
        if self.knows_its_past.load(Ordering::Relaxed) {
            former.clear();
        } else if !former.is_empty() {
            former.extend(state.authority.former_signers().filter(|&peer| peer != me));
        }
        let is_awaited = |&peer: &PeerId| peer != me && !self.directory.net.is_banned(peer);
        AwaitedMembers { candidates: candidates.filter(is_awaited).collect(), former }
    }
}
