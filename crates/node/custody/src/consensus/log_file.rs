//! Raft's persistent state on disk: one frame with all of it, and then a frame for each later append.
//!
//! Each frame has a checksum, and reading stops at the first bad one. A torn or corrupt file therefore reads as an
//! older one, which the protocol must tolerate anyway.

use bytes::Bytes;
use hivemesh_ids::PeerId;
use hivemesh_world::format::Format;
use raft::prelude::ConfChangeV2;
use serde::{Deserialize, Serialize};

use super::message::{Entry, LogId, StateDigest};
use super::{Configuration, ReplicaId, StateMachine};
use crate::codec::{decode, encode};

const CHECKSUM_BYTES: usize = 8;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum DiskWrite {
    Replace(Bytes),
    Append(Bytes),
}

/// The paper's currentTerm, votedFor and log, together with the latest Raft snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct PersistentState<M: StateMachine> {
    pub generation: u32,
    pub replica: ReplicaId,
    pub base_at: LogId,
    /// It is `None` for a blank replica, until the leader has sent it a Raft snapshot.
    pub base: Option<Base<M>>,
    pub tail: LogTail,
}

/// The state with which a log begins.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(bound = "")]
pub struct Base<M: StateMachine> {
    pub state: AppliedState<M>,
    pub basis: M::Basis,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AppliedState<M> {
    pub configuration: Configuration,
    pub machine: M,
}

/// Raft's hard state, and the entries that replace any from `first_index` on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogTail {
    pub term: u64,
    pub vote: ReplicaId,
    pub commit: u64,
    pub first_index: u64,
    pub entries: Vec<Entry>,
}

impl<M: StateMachine> AppliedState<M> {
    pub fn digest(&self) -> StateDigest {
        blake3::hash(&encode(self)).into()
    }

    /// Applies a committed entry. If that changes the configuration, it returns the change to pass on to `raft-rs`.
    pub(super) fn apply(&mut self, entry: &Entry, effects: &mut Vec<M::Effect>) -> Option<ConfChangeV2> {
        if !entry.is_conf_change {
            for command in entry.commands() {
                self.machine.apply(command, effects);
            }
            return None;
        }
        let is_admitted = |(next, _): &(Configuration, _)| self.machine.admits(&next.next_voters());
        let begin = |conf_change| self.configuration.enter_joint(&conf_change).filter(is_admitted);
        let change;
        (self.configuration, change) =
            decode(&entry.payload).map_or_else(|| self.configuration.leave_joint(), begin)?;
        Some(change)
    }
}

impl<M: StateMachine> PersistentState<M> {
    /// The version covers every frame, since a replica rewrites its file before it first appends to it.
    const FORMAT: Format<Self> =
        Format::new("council log", 3).reading_older(|_, frames| Self::read_frames(frames, M::read_unmarked));

    /// The state of a new council's only voter.
    pub fn founding(generation: u32, founder: PeerId, machine: M) -> Self {
        let state = AppliedState { configuration: Configuration::of_founder(founder), machine };
        let base = Base { state, basis: M::Basis::default() };
        Self::beginning(generation, Configuration::FOUNDER, LogId { index: 1, term: 1 }, base)
    }

    /// The state of one of an era's first voters.
    pub fn beginning(generation: u32, replica: ReplicaId, at: LogId, base: Base<M>) -> Self {
        let tail =
            LogTail { term: at.term, commit: at.index, first_index: at.index + 1, ..LogTail::default() };
        Self { generation, replica, base_at: at, base: Some(base), tail }
    }

    pub fn blank(generation: u32, replica: ReplicaId) -> Self {
        let tail = LogTail { first_index: 1, ..LogTail::default() };
        Self { generation, replica, base_at: LogId::default(), base: None, tail }
    }

    pub fn to_file(&self) -> Bytes {
        [&Self::FORMAT.header()[..], &frame(self)].concat().into()
    }

    /// Reads the file up to its first damaged frame. `None` if that is the very first.
    pub fn read(file: &[u8]) -> Option<Self> {
        let (version, frames) = Self::FORMAT.split(file).ok()?;
        Self::FORMAT.read_body(version, frames, |frames| Self::read_frames(frames, decode)).ok()
    }

    fn read_frames(mut file: &[u8], read_first: fn(&[u8]) -> Option<Self>) -> Option<Self> {
        let mut persistent_state = read_first(take_frame(&mut file)?).filter(Self::is_sound)?;
        while let Some(tail) = take_frame(&mut file).and_then(decode::<LogTail>) {
            if !persistent_state.extend(tail) {
                break;
            }
        }
        persistent_state.tail.commit =
            persistent_state.tail.commit.clamp(persistent_state.base_at.index, persistent_state.last_index());
        Some(persistent_state)
    }

    /// Its last entry, committed or not.
    pub fn end(&self) -> LogId {
        let term = self.tail.entries.last().map_or(self.base_at.term, |entry| entry.term);
        LogId { index: self.last_index(), term }
    }

    /// The last entry that the council may have counted on this replica for. A learner's log can be ahead of the only voter's
    /// disk, but then it was never committed that far.
    pub fn counted_end(&self) -> LogId {
        let committed =
            self.tail.entries.iter().take(self.tail.commit.saturating_sub(self.base_at.index) as usize);
        let index = self.base_at.index + committed.len() as u64;
        let commit = LogId { index, term: committed.last().map_or(self.base_at.term, |entry| entry.term) };
        let is_learner =
            |state: AppliedState<M>| state.configuration.voters().all(|(id, _)| id != self.replica);
        if self.replay(commit).is_some_and(is_learner) { commit } else { self.end() }
    }

    /// The state as of that entry. `None` unless the log has it.
    pub fn replay(&self, to: LogId) -> Option<AppliedState<M>> {
        let entries =
            self.tail.entries.get(..usize::try_from(to.index.checked_sub(self.base_at.index)?).ok()?)?;
        let term = entries.last().map_or(self.base_at.term, |entry| entry.term);
        let mut state = self.base.as_ref().filter(|_| term == to.term)?.state.clone();
        entries.iter().for_each(|entry| _ = state.apply(entry, &mut Vec::new()));
        Some(state)
    }

    fn last_index(&self) -> u64 {
        self.base_at.index + self.tail.entries.len() as u64
    }

    fn is_sound(&self) -> bool {
        let founded = |base: &Base<M>| self.base_at.is_real() && base.state.configuration.is_sound();
        self.replica != 0
            && self.base.as_ref().map_or(self.base_at.index == 0 && self.tail.entries.is_empty(), founded)
            && self.tail.first_index == self.base_at.index + 1
    }

    fn extend(&mut self, tail: LogTail) -> bool {
        if !tail.entries.is_empty() {
            if !(self.tail.first_index..=self.last_index() + 1).contains(&tail.first_index) {
                return false;
            }
            self.tail.entries.truncate((tail.first_index - self.tail.first_index) as usize);
            self.tail.entries.extend(tail.entries);
        }
        (self.tail.term, self.tail.vote, self.tail.commit) = (tail.term, tail.vote, tail.commit);
        true
    }
}

pub fn frame(value: &impl Serialize) -> Bytes {
    let body = encode(value);
    [&(body.len() as u32).to_le_bytes(), &blake3::hash(&body).as_bytes()[..CHECKSUM_BYTES], &body]
        .concat()
        .into()
}

pub fn take_frame<'a>(file: &mut &'a [u8]) -> Option<&'a [u8]> {
    let (length, rest) = file.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk::<CHECKSUM_BYTES>()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    *file = rest;
    blake3::hash(body).as_bytes().starts_with(checksum).then_some(body)
}

#[test]
fn golden() {
    use crate::state_machine::{CouncilState, SignedCommand};

    let founding_key = hivemesh_trust::FoundingKey::founding(&hivemesh_net::Identity::from_seed([1; 32]));
    let council_state =
        CouncilState::new(founding_key.found(0, 1, PeerId([2; 32])), 0, (0..2).map(hivemesh_ids::PartId));
    let persistent_state = PersistentState::founding(0, PeerId([2; 32]), council_state);
    let tail = LogTail { term: 3, vote: 1, ..LogTail::default() };
    let file = [persistent_state.to_file(), frame(&tail)].concat();
    let reads = |file: &[u8]| {
        PersistentState::<CouncilState>::read(file)
            .is_some_and(|persistent_state| persistent_state.tail.term == 3)
    };
    hivemesh_testbed::golden::files_of(&PersistentState::<CouncilState>::FORMAT, [file], reads);
    // These are in the log too, and Raft's messages carry them as opaque bytes.
    let states = hivemesh_testbed::golden::samples::<AppliedState<CouncilState>>();
    let reads = |bytes: &[u8], version| match version {
        ..6 => decode::<crate::state_machine::StoredState>(bytes).is_some(),
        _ => decode::<AppliedState<CouncilState>>(bytes).is_some(),
    };
    hivemesh_testbed::golden::check(
        "wire/council-state",
        hivemesh_net::WIRE_VERSION.into(),
        states.iter().map(encode),
        reads,
    );
    hivemesh_testbed::golden::value::<SignedCommand>("council-command");
}
