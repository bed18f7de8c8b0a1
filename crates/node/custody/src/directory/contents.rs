//! Asking a council which snapshots it has, before dropping one on the strength of that.

use super::Directory;
use crate::wire::{AskContents, Contents};

/// The nearest replica may be behind, the next may be dead, and a third may lie.
pub const REPLICAS_ASKED_MAX: usize = 4;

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
