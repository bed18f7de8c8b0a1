//! Runs a batch of visits on the experts of one group. In a model without groups that is one expert.
//!
//! A group has one queue each way, which is that of its lowest expert here. A batch locks the experts that it needs, from the
//! lowest up, so no step comes between its checks and its arithmetic, and two batches can't wait for each other.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::StreamExt;
use futures::future::join_all;
use hivemesh_ids::PartId;
use hivemesh_model::device::Accelerator;
use hivemesh_protocol::calls::Refusal;
use hivemesh_world::Lane;
use hivemesh_world::history::Op;
use tokio::sync::OwnedMutexGuard;

use crate::Host;
use crate::cpu::{AdmittedWork, CpuScheduler};
use crate::part::{Part, TrainingState};

pub(crate) struct LockedExpert {
    pub part: Arc<Part>,
    pub state: OwnedMutexGuard<TrainingState>,
    /// How many the batch has for it.
    pub rows: usize,
}

pub(crate) type LockedExperts = BTreeMap<PartId, LockedExpert>;

/// One visit's share of a batch, which each of its experts adds to, perhaps from several threads.
pub(crate) trait BatchedVisit: Sized + Send + Sync + 'static {
    const OP: Op;
    type Answer: Send + 'static;

    /// One pass over an expert's weights, for all of the visits that have rows for it.
    fn run(visits: &[Self], expert: PartId, state: &mut TrainingState);

    /// The same for all of these experts at once. Returns whether the accelerator took them.
    fn run_on(_: &dyn Accelerator, _visits: &[Self], _experts: &[LockedExpert]) -> bool {
        false
    }

    fn finish(self) -> Result<Self::Answer, Refusal>;
}

impl Host {
    /// Answers a message's items, or refuses them all if it was not admitted. A group's are queued together, and several groups
    /// run at once where the node has the cores.
    pub(crate) async fn answer_visits<T, Answer: Future<Output = Result<T, Refusal>>>(
        &self,
        admitted: Option<AdmittedWork<'_>>,
        items: impl Iterator<Item = (PartId, Answer)>,
    ) -> Vec<Result<T, Refusal>> {
        let Some(work) = admitted else { return items.map(|_| Err(Refusal::Busy)).collect() };
        let mut items = items.peekable();
        let groups = std::iter::from_fn(|| {
            let (part, first) = items.next()?;
            let (neighbours, mut answers) = (self.spec.neighbours(part), vec![first]);
            // Without groups, calls to one expert take their turns with other messages' calls.
            while let Some((_, next)) =
                items.next_if(|(next, _)| neighbours.len() > 1 && neighbours.contains(&next.0))
            {
                answers.push(next);
            }
            Some(join_all(answers))
        });
        futures::stream::iter(groups).buffered(work.jobs_at_once()).concat().await
    }

    /// The expert in whose queues a visit waits, if this is its lowest.
    pub(crate) fn queue_for(&self, lowest: PartId) -> Option<Arc<Part>> {
        (self.spec.neighbours(lowest).start..=lowest.0).find_map(|expert| self.part(PartId(expert)))
    }

    /// Those of the `wanted` experts that are here. The batch has the lock of its queue's expert already.
    pub(crate) async fn lock_experts(
        &self,
        (first, state): (&Arc<Part>, OwnedMutexGuard<TrainingState>),
        mut wanted: Vec<PartId>,
    ) -> LockedExperts {
        wanted.sort_unstable();
        wanted.dedup();
        let mut locked =
            LockedExperts::from([(first.id, LockedExpert { part: first.clone(), state, rows: 0 })]);
        for part in Vec::from_iter(wanted.iter().filter(|&&id| id > first.id).filter_map(|&id| self.part(id)))
        {
            locked.insert(part.id, LockedExpert { state: part.lock().await, part, rows: 0 });
        }
        locked
    }

    /// Gives each checked visit its answer. Unless a card takes them all, the experts are divided among the lane's cores,
    /// and each is unlocked as it ends.
    pub(crate) async fn run_batch<Visit: BatchedVisit>(
        &self,
        experts: LockedExperts,
        visits: Vec<Result<Visit, Refusal>>,
    ) -> Vec<Result<Visit::Answer, Refusal>> {
        if visits.iter().all(Result::is_err) {
            return visits.into_iter().filter_map(Result::err).map(Err).collect();
        }
        let refusals = Vec::from_iter(visits.iter().map(|visit| visit.as_ref().err().copied()));
        let visits = Arc::new(Vec::from_iter(visits.into_iter().flatten()));
        let mut experts = Vec::from_iter(experts.into_values().filter(|expert| expert.rows > 0));
        let (accelerator, rows) =
            (self.accelerator.lock().clone(), experts.iter().map(|expert| expert.rows).sum());
        let is_whole = Visit::OP == Op::Forward && accelerator.as_ref().is_some_and(|it| it.takes_rows(rows));
        let count =
            if is_whole { 1 } else { Lane::Calls.width(self.world.cores()).min(experts.len()).max(1) };
        let job = |(left, visits): (usize, Arc<Vec<Visit>>)| {
            let own = experts.split_off(experts.len() - experts.len() / left);
            let flops = own.iter().map(|expert| self.flops(&expert.part, Visit::OP, expert.rows)).sum();
            let accelerator = accelerator.clone();
            self.cpu.run(Lane::Calls, flops, move || {
                // A short job runs on the thread that answers the network, which must not wait for a card.
                let accelerator = accelerator.filter(|_| CpuScheduler::may_wait());
                if !accelerator.is_some_and(|accelerator| Visit::run_on(&*accelerator, &visits, &own)) {
                    for LockedExpert { part, mut state, .. } in own {
                        Visit::run(&visits, part.id, &mut state);
                    }
                }
                // Only the job that ends last gets them.
                Arc::into_inner(visits).map(|visits| Vec::from_iter(visits.into_iter().map(Visit::finish)))
            })
        };
        let jobs = Vec::from_iter((1..=count).rev().zip(std::iter::repeat_n(visits, count)).map(job));
        let mut answers = join_all(jobs).await.into_iter().flatten().flatten();
        let answer = |refusal: Option<Refusal>| refusal.map_or_else(|| answers.next(), |why| Some(Err(why)));
        refusals.into_iter().filter_map(answer).collect()
    }
}
