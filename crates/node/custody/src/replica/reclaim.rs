//! How a leader obeys the order to go back to abandoned saves.

use std::sync::Arc;

use futures::future::join_all;
use hivemesh_ids::{PartId, Version};

use super::Replica;
use crate::limits::CALL_TIME;
use crate::scheduler::{Scheduler, SearchResults};
use crate::state_machine::{Command, CouncilState, PartRecord};
use crate::wire::{Reclaim, Search};

impl Replica {
    /// Each part goes back to its newest abandoned copy, `up_to` that version, that a search believes. Returns those that have, now
    /// or by an earlier call with this order.
    pub async fn reclaim(self: &Arc<Self>, order: Reclaim, up_to: Option<Version>) -> Option<Vec<PartId>> {
        order.is_from(self.directory.organiser.current()).then_some(())?;
        let (search, mut members, ordered) = self.state.lock().leader_state.as_ref().map(|led| {
            let search = Search { leader_certificate: led.leader_certificate.clone() };
            (search, led.scheduler.live_members(), led.snapshots.orders.rollback_number())
        })?;
        let net = &self.directory.net;
        members.retain(|&member| net.member_behind(member) == member);
        let ask =
            async |&member| Some((member, self.directory.call(member, &search, CALL_TIME).await.ok()??));
        let answers = join_all(members.iter().map(ask)).await;

        let propose = |_: &Scheduler, council_state: &CouncilState| {
            let mut results = SearchResults::default();
            for (member, mut inventory) in answers.into_iter().flatten() {
                inventory.held.retain(|&(part, label)| {
                    up_to.is_none_or(|last| label.version <= last)
                        && council_state.may_reclaim(&order, part, label.version)
                });
                inventory.in_snapshots.clear();
                results.add(member, inventory);
            }
            let find = |&(part, _): &(PartId, _)| {
                let anything =
                    (part, PartRecord { epoch: u32::MAX, given_up: true, ..PartRecord::default() });
                match results
                    .resume(&anything, council_state, ordered, |voucher| voucher.is_from_a_member(net))
                {
                    Some(Command::Resume { from, .. }) => Some((part, from?)),
                    _ => None,
                }
            };
            vec![Command::Reclaim {
                order: order.clone(),
                found: order.branches.iter().filter_map(find).collect(),
            }]
        };
        let answer = |_: &Scheduler, council_state: &CouncilState| {
            let has_branched = |(part, since): &&(PartId, _)| {
                council_state.records.get(part).is_some_and(|record| record.lineage.since != *since)
            };
            order.branches.iter().filter(has_branched).map(|&(part, _)| part).collect()
        };
        self.propose_and_answer(propose, answer).await
    }
}
