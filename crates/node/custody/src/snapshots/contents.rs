//! Asking a council which snapshots it has, before dropping one on the strength of that.

use std::collections::BTreeSet;

use super::SnapshotId;
use super::wire::{AskContents, Contents};
use crate::directory::Directory;

/// The nearest replica may be behind, the next may be dead, and a third may lie.
pub const REPLICAS_ASKED_MAX: usize = 4;

/// What the run's other councils have said of their shares.
#[derive(Clone, Default)]
pub struct Elsewhere {
    /// The snapshots of which each of them has entered every part, by the word of one of two replicas, and of both.
    pub maybe_full: BTreeSet<SnapshotId>,
    pub full: BTreeSet<SnapshotId>,
    /// Those of which two running members hold each of those parts.
    pub complete: BTreeSet<SnapshotId>,
}

impl Directory {
    /// What two replicas have in their catalogs, or one that signs alone.
    pub(crate) async fn ask_contents(&self, council: u16) -> Option<Vec<Contents>> {
        let (mut answers, mut asked) = (Vec::new(), Vec::new());
        while answers.len() < 2 && !asked.iter().any(|&replica| self.signs_alone(council, replica)) {
            let mut replicas = self.signers(council, &asked);
            replicas.truncate(REPLICAS_ASKED_MAX);
            let question = AskContents { council };
            let answer = self.ask_any(replicas, 1, &question, |replica, reply| Some((replica, reply?))).await;
            let Some((replica, contents)) = answer else {
                self.search(council, &[], true).await;
                return None;
            };
            asked.push(replica);
            answers.push(contents);
        }
        Some(answers)
    }
}
