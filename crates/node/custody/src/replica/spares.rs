//! A leader's calls for [spare copies](crate::scheduler::DueSpare).

use std::sync::Arc;

use super::Replica;
use crate::limits::CALL_TIME;
use crate::receipt::{ReceiptEntry, Voucher};
use crate::retrieve::transfer_time;
use crate::scheduler::DueSpare;
use crate::wire::KeepSpare;

/// The member may know no replica but the leader's, so it is told how to reach these.
const REPLICAS_NAMED: usize = 2;

impl Replica {
    pub(super) async fn ask_for_spare(self: Arc<Self>, term: u64, due: DueSpare) {
        let (directory, DueSpare { keeper, part, copies }) = (&self.directory, &due.clone());
        let entry = ReceiptEntry { digest: copies.label.hash(*part), serial: 0, base: None, elapsed_s: None };
        let replicas =
            directory.signers(self.council, &[directory.net.id()]).into_iter().take(REPLICAS_NAMED);
        let request = KeepSpare {
            part: *part,
            copies: copies.clone(),
            voucher: Voucher::sign(&directory.net, vec![entry]),
            contacts: directory.contacts(copies.holders.iter().copied().chain(replicas)),
        };
        let limit = CALL_TIME + 2 * transfer_time(self.layout.expert_bytes);
        // A member that is leaving or dead is soon known as such, and the save must not wait for the call to end.
        let is_gone = async {
            let stays = |led: &mut super::LeaderState| led.scheduler.stays(*keeper);
            while self.with_leader_state(term, stays) == Some(true) {
                self.world().sleep(CALL_TIME / 2).await;
            }
        };
        let is_kept = directory.net.member_behind(*keeper) == *keeper
            && tokio::select! {
                biased;
                reply = directory.call(*keeper, &request, limit) => reply.is_ok_and(|is_kept| is_kept),
                () = is_gone => false,
            };
        self.with_leader_state(term, |leader_state| leader_state.scheduler.note_spare(due, is_kept));
    }
}
