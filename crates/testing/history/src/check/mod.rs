//! Judges the five promises from a run's lines, and from nothing else.
//!
//! Nearly everything is decided one part at a time. So a large history is read several times, for a group
//! of parts each time, which bounds the memory and lets the groups run side by side.

mod ancestry;
mod deadline;
mod facts;
mod gradients;
mod joins;
mod saved;
#[cfg(test)]
mod tests;
mod verdict;
mod versions;

use std::thread;

pub use verdict::{Exercised, Loss, Promises, Tally, Verdict, Violation};

use crate::RecordError;
use crate::record::line::Line;
use crate::record::store::{FileKind, RecordFile, RecordStore};
use ancestry::Ancestry;
use facts::{Facts, Group};

/// The checker takes the parts in groups whose lines come to about this many bytes, and keeps
/// about half of that in memory for each group in hand.
const GROUP_BYTES_MAX: u64 = 512 << 20;
/// A history smaller than this isn't worth a second thread.
const GROUP_BYTES_MIN: u64 = 32 << 20;
const GROUPS_AT_ONCE_MAX: usize = 8;

/// The verdict comes from `history/`. If the run also has `ledger/`, that is read first, to add the missed joins and
/// their excuses to the history. It also extends the checks on saves, versions and deadlines to the parts that have
/// no full history.
pub fn judge(store: &RecordStore) -> Result<Verdict, RecordError> {
    let all_parts = judge_files(store, FileKind::Events)?;
    if !all_parts.missed_joins.is_empty() {
        let mut sink = store.create(FileKind::History, "missed-joins")?;
        let mut write = |join| sink.append((serde_json::to_string(&Line::Join(join))? + "\n").as_bytes());
        all_parts.missed_joins.into_iter().try_for_each(&mut write).map_err(RecordError::at("history"))?;
    }
    let mut verdict = judge_files(store, FileKind::History)?;
    verdict.promises.deadline.add(all_parts.promises.deadline);
    verdict.promises.saved.widen(all_parts.promises.saved);
    if all_parts.promises.versions.violations > verdict.promises.versions.violations {
        verdict.forks_by_liars = all_parts.forks_by_liars;
    }
    verdict.promises.versions.widen(all_parts.promises.versions);
    if all_parts.losses.len() > verdict.losses.len() {
        verdict.losses = all_parts.losses;
    }
    Ok(verdict)
}

fn judge_files(store: &RecordStore, kind: FileKind) -> Result<Verdict, RecordError> {
    let record_files = store.record_files(kind)?;
    let bytes: u64 = record_files.iter().map(|file| file.bytes).sum();
    let threads = thread::available_parallelism().map_or(1, usize::from).min(GROUPS_AT_ONCE_MAX);
    let groups = (bytes / GROUP_BYTES_MIN).clamp(1, threads as u64).max(bytes.div_ceil(GROUP_BYTES_MAX));
    judge_in_groups(&record_files, groups, threads)
}

fn judge_in_groups(record_files: &[RecordFile], count: u64, threads: usize) -> Result<Verdict, RecordError> {
    let groups: Vec<_> = (0..count).map(|index| Group { index, count }).collect();
    let mut verdict = Verdict::default();
    for batch in groups.chunks(threads) {
        thread::scope(|scope| {
            let start = |&group| {
                scope.spawn(move || Facts::read(record_files, group).map(|facts| judge_facts(&facts)))
            };
            for worker in batch.iter().map(start).collect::<Vec<_>>() {
                verdict.add(worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?);
            }
            Ok(())
        })?;
    }
    Ok(verdict)
}

fn judge_facts(facts: &Facts) -> Verdict {
    let mut verdict = Verdict::default();
    for (name, part) in &facts.parts {
        let ancestry = Ancestry::of(facts, part);
        saved::check(facts, name, part, &ancestry, &mut verdict);
        versions::check(facts, name, part, &mut verdict);
        deadline::check(facts, name, part, &mut verdict.promises.deadline);
        gradients::check_freshness(facts, name, part, &ancestry, &mut verdict.promises.gradients);
        gradients::count_exercised(facts, part, &mut verdict.exercised);
        joins::check_joins(facts, name, part, &mut verdict);
    }
    gradients::check_once(facts, &mut verdict.promises.gradients);
    joins::check_dead_records(facts, &mut verdict);
    verdict
}
