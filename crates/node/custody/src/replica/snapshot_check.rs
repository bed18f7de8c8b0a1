//! Checks an InstallSnapshot. It replaces all that a replica knows, and a lying leader could put anything in it. So
//! the other replicas are asked whether their own logs lead to the same state.

use std::time::Duration;

use hivemesh_ids::{PartId, PeerId};

use super::Replica;
use crate::codec::encode;
use crate::consensus::{Comparison, RaftMessage, StateDigest};
use crate::opinions::Opinion;
use crate::state_machine::{Copies, CouncilState, PartRecord};
use crate::wire::CompareSnapshot;

/// How long to wait for absent replicas, if none of those present can judge. It is enough to look them up and call
/// three times.
const ABSENT_AWAITED: Duration = Duration::from_secs(15);
/// Epochs leap only as far as 2^31, and rise by one from there.
const EPOCH_TRUSTED_MAX: u32 = 3 << 30;

impl Replica {
    pub fn compare(&self, CompareSnapshot { at, digest, is_partial, .. }: CompareSnapshot) -> Opinion {
        if is_partial {
            let raft = &self.state.lock().raft;
            let is_it = |council_state: &CouncilState| partial_digest(council_state) == digest;
            let agrees =
                raft.state().is_some_and(|(_, applied)| is_it(applied)) || raft.replay().iter().any(is_it);
            return if agrees { Opinion::Agrees } else { Opinion::Abstains };
        }
        let comparison = self.state.lock().raft.compare(at, digest);
        match comparison {
            Comparison::Same => Opinion::Agrees,
            Comparison::Past => self.abstain_unless_sure(Opinion::Doubts),
            Comparison::Differs => self.abstain_unless_sure(Opinion::Denies),
        }
    }

    /// Whether Raft may be given `message`. Any but an InstallSnapshot passes at once. The leader sends a refused one
    /// again, with its state by then. `ordered` is the number of the organiser's last rollback.
    pub(super) async fn verify_snapshot(&self, leader: PeerId, message: &RaftMessage, ordered: u64) -> bool {
        let (directory, council) = (&self.directory, self.council);
        let Some((at, digest)) = message.snapshot().filter(|_| !directory.signs_alone(council, leader))
        else {
            return true;
        };
        let Ok(mut since) = self.snapshot_check.try_lock() else { return false };
        let waited = self.world().since(*since.get_or_insert(self.world().now()));
        let question =
            CompareSnapshot { council, generation: self.generation, at, digest, is_partial: false };
        let others = directory.signers(council, &[leader, directory.net.id()]);
        let count = directory.ask_all(others.clone(), &question).await;
        // A majority has every committed entry, so it can't deny a true Raft snapshot.
        if count.agree == 0 && count.deny > self.layout.voters_wanted() / 2 {
            let (index, deny) = (at.index, count.deny);
            self.reject_liar(
                leader,
                format!(
                    "it sent a false Raft snapshot as of entry {index}, which {deny} voters' logs rule out"
                ),
            );
        }
        let mut is_true = count.is_carried();
        // After a blackout no replica may be able to judge, and a leader can also bring that about. It is then believed
        // about the records, which a recovery and a rollback can mend, but not about the snapshots that those need.
        if count.agree + count.doubt == 0
            && (count.absent == 0 || waited >= ABSENT_AWAITED)
            && let Some(sent) = message.snapshot_state::<CouncilState>()
            && self.could_go_on_from(&sent, ordered)
        {
            let digest = partial_digest(&sent);
            let question = CompareSnapshot { digest, is_partial: true, ..question };
            is_true = self.compare(question) == Opinion::Agrees
                || directory.ask_all(others, &question).await.is_carried();
        }
        since.take_if(|_| is_true || count.doubt > 0);
        is_true
    }

    /// Whether honest leaders could save and roll back after this state. If not, the owners would accuse them in turn.
    fn could_go_on_from(&self, sent: &CouncilState, ordered: u64) -> bool {
        let is_possible = |record: &PartRecord| {
            let is_past = |Copies { label, .. }: &Copies| {
                (label.version.generation, label.version.epoch) <= (self.generation, record.epoch)
            };
            record.epoch < EPOCH_TRUSTED_MAX && record.rollback <= ordered && record.saved.iter().all(is_past)
        };
        let parts =
            (0..self.layout.parts).map(PartId).filter(|&part| self.layout.council_of(part) == self.council);
        sent.records.keys().copied().eq(parts) && sent.records.values().all(is_possible)
    }
}

/// The catalog, and who may change it. Both change seldom, so a replica that is a little ahead or behind has the same.
fn partial_digest(council_state: &CouncilState) -> StateDigest {
    blake3::hash(&encode(&(&council_state.authority, &council_state.catalog))).into()
}
