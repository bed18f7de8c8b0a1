//! The `Storage` that `raft-rs` reads: the log and the applied state, in memory. `log_file.rs` makes them durable.

use std::collections::VecDeque;

use raft::prelude::{Entry as RaftEntry, HardState, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};

use super::log_file::{AppliedState, Base, DiskWrite, LogTail, PersistentState, frame};
use super::message::{self, Entry, LogId, StateDigest};
use super::{ReplicaId, StateMachine};
use crate::codec::encode;

/// About two minutes' worth. A replica that is further behind gets a Raft snapshot.
const ENTRIES_KEPT: usize = 256;
/// The file is rewritten once this much, and its own first size, have been appended to it.
const LOG_GROWTH_BYTES: usize = 128 << 10;
pub struct Log<M: StateMachine> {
    generation: u32,
    replica: ReplicaId,
    pub hard_state: HardState,
    /// The last entry that compaction has removed.
    compacted: LogId,
    entries: VecDeque<RaftEntry>,
    pub applied: LogId,
    pub state: Option<AppliedState<M>>,
    /// The last confirmed state, or else the era's first. No entry after it is ever removed, so any later mark's state can be
    /// made again.
    pub base: Option<Base<M>>,
    pub base_at: LogId,
    /// How much may still be appended to the file before it is rewritten.
    file_room_bytes: usize,
}

impl<M: StateMachine> Log<M> {
    pub fn new(persistent_state: PersistentState<M>) -> Self {
        let PersistentState { generation, replica, base_at, base, tail } = persistent_state;
        let hard_state =
            HardState { term: tail.term, vote: tail.vote, commit: tail.commit, ..HardState::default() };
        let entries = tail.entries.into_iter().zip(tail.first_index..).map(|(entry, at)| entry.into_raft(at));
        Self {
            generation,
            replica,
            hard_state,
            compacted: base_at,
            entries: entries.collect(),
            applied: base_at,
            state: base.as_ref().map(|base| base.state.clone()),
            base,
            base_at,
            file_room_bytes: 0,
        }
    }

    pub fn restore(&mut self, at: LogId, base: Base<M>) {
        (self.compacted, self.applied, self.state) = (at, at, Some(base.state.clone()));
        (self.base_at, self.base) = (at, Some(base));
        self.entries.clear();
        self.rewrite_file_next();
    }

    pub fn confirmed(&self) -> Option<&Base<M>> {
        self.base.as_ref().filter(|base| M::is_confirmed(&base.basis))
    }

    /// The state as of an entry, even if this replica doesn't yet know that to be committed, and what the entries since the base
    /// have done. `None` unless the log has that entry.
    pub fn replay(&self, to: LogId) -> Option<(AppliedState<M>, Vec<M::Effect>)> {
        let has_it = to.index >= self.base_at.index && self.term(to.index) == Ok(to.term);
        let (mut state, mut effects) = (self.base.as_ref().filter(|_| has_it)?.state.clone(), Vec::new());
        for index in self.base_at.index + 1..=to.index {
            state.apply(&Entry::from_raft(self.entry(index).ok()?), &mut effects);
        }
        Some((state, effects))
    }

    /// The entries since the base that are from before `term`, each with the state to which it leads.
    pub fn steps_before(&self, term: u64) -> Vec<(LogId, StateDigest)> {
        let is_step = |entry: &&RaftEntry| entry.index > self.base_at.index && entry.term < term;
        let (mut state, mut effects) = (None, Vec::new());
        let step = |entry: &RaftEntry| {
            let state =
                state.get_or_insert_with(|| self.base.as_ref().map(|base| base.state.clone())).as_mut()?;
            state.apply(&Entry::from_raft(entry), &mut effects);
            Some((LogId { index: entry.index, term: entry.term }, state.digest()))
        };
        self.entries.iter().filter(is_step).map_while(step).collect()
    }

    pub fn rewrite_file_next(&mut self) {
        self.file_room_bytes = 0;
    }

    pub fn append(&mut self, entries: &[RaftEntry]) {
        if let Some(first) = entries.first() {
            self.entries.truncate((first.index - self.compacted.index - 1) as usize);
            self.entries.extend(entries.iter().cloned());
        }
    }

    /// Removes old entries, but none from index `needed` on, nor any after the base.
    pub fn compact(&mut self, needed: u64) {
        let needed = needed.min(self.base_at.index + 1);
        while self.entries.len() > ENTRIES_KEPT
            && let Some(entry) = self.entries.pop_front_if(|entry| entry.index < needed)
        {
            self.compacted = LogId { index: entry.index, term: entry.term };
        }
    }

    pub fn is_rewrite_due(&self) -> bool {
        self.file_room_bytes == 0
    }

    /// The write that brings the file up to date, given that only `added` and the hard state are new.
    pub fn write(&mut self, added: &[RaftEntry]) -> DiskWrite {
        let addition = frame(&self.tail(added.first().map_or(0, |entry| entry.index), added.iter()));
        if let Some(room_bytes) = self.file_room_bytes.checked_sub(addition.len()) {
            self.file_room_bytes = room_bytes;
            return DiskWrite::Append(addition);
        }
        let persistent_state = self.persistent_state().to_file();
        self.file_room_bytes = persistent_state.len() + LOG_GROWTH_BYTES;
        DiskWrite::Replace(persistent_state)
    }

    pub fn persistent_state(&self) -> PersistentState<M> {
        let Self { generation, replica, base_at, .. } = *self;
        let later = self.entries.iter().filter(|entry| entry.index > base_at.index);
        let mut tail = self.tail(base_at.index + 1, later);
        tail.commit = tail.commit.max(base_at.index);
        PersistentState { generation, replica, base_at, base: self.base.clone(), tail }
    }

    fn tail<'a>(&self, first_index: u64, entries: impl Iterator<Item = &'a RaftEntry>) -> LogTail {
        let HardState { term, vote, commit, .. } = self.hard_state;
        LogTail { term, vote, commit, first_index, entries: entries.map(Entry::from_raft).collect() }
    }

    fn entry(&self, index: u64) -> Result<&RaftEntry, StorageError> {
        let offset = index.checked_sub(self.compacted.index + 1).ok_or(StorageError::Compacted)?;
        self.entries.get(offset as usize).ok_or(StorageError::Unavailable)
    }
}

impl<M: StateMachine> Storage for Log<M> {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let configuration = self.state.as_ref().map(|state| state.configuration.to_raft());
        Ok(RaftState::new(self.hard_state.clone(), configuration.unwrap_or_default()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        bytes_max: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<RaftEntry>> {
        let mut entries = (low..high).map(|index| self.entry(index).cloned()).collect::<Result<_, _>>()?;
        raft::util::limit_size(&mut entries, bytes_max.into());
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        Ok(if index == self.compacted.index { self.compacted.term } else { self.entry(index)?.term })
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.compacted.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.compacted.index + self.entries.len() as u64)
    }

    /// A replica takes only a Raft snapshot that names it, so a new learner waits until its addition is confirmed.
    fn snapshot(&self, _: u64, to: ReplicaId) -> raft::Result<Snapshot> {
        let base = self.confirmed().filter(|base| base.state.configuration.peer(to).is_some());
        let base = base.ok_or(StorageError::SnapshotTemporarilyUnavailable)?;
        Ok(message::snapshot(self.base_at, encode(base).into()))
    }
}
