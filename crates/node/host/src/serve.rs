//! What forward and backward messages have in common: their cost, their admission and their counters.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use hivemesh_ids::{PartId, PeerId};
use hivemesh_model::offload::offering;
use hivemesh_model::{Bits, OutputDots, Quantized};
use hivemesh_net::Class;
use hivemesh_protocol::calls::{Backward, CALL_BYTES_MAX, CertificatesRefused, Forward, Refusal, WereTaken};
use hivemesh_protocol::programs::{AgreeOnStart, AskRollbacks, ProgramForward};
use hivemesh_world::Lane;
use hivemesh_world::history::{Event, Op};
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;

use crate::Host;
use crate::admission::Estimate;
use crate::cpu::{AdmittedWork, CpuScheduler};
use crate::part::{Part, TrainingState};
use crate::tickets::TicketTable;

/// Batches are spaced so that reading the weights takes at most this share of the time.
const READING_SHARE_MAX: f32 = 0.1;
/// No call waits longer than this for others, which is little beside a home link's round trip.
const BATCH_GAP_MAX: Duration = Duration::from_millis(80);

/// What one item asks of the processor and of the uplink.
#[derive(Clone, Copy, Default)]
pub(crate) struct CallCost {
    pub flops: f64,
    pub reply_bytes: usize,
    /// Summed over its experts. Zero for a shard.
    pub rows: usize,
}

/// Runs a message's calls, several at once where the node has the cores, or refuses them all if it was not admitted.
pub(crate) async fn answer_all<T>(
    admitted: Option<AdmittedWork<'_>>,
    calls: impl Iterator<Item = impl Future<Output = Result<T, Refusal>>>,
) -> Vec<Result<T, Refusal>> {
    match admitted {
        Some(work) => futures::stream::iter(calls).buffered(work.jobs_at_once()).collect().await,
        None => calls.map(|_| Err(Refusal::Busy)).collect(),
    }
}

impl Host {
    pub(crate) fn listen(self: &Arc<Self>) {
        macro_rules! serve {
            ($request:ty, |$host:ident, $from:ident, $message:ident| $answer:expr) => {{
                let host = self.clone();
                self.net.serve::<$request, _, _>(move |$from, $message| {
                    let $host = host.clone();
                    async move { $answer.await }
                });
            }};
        }
        serve!(Forward, |host, from, message| host.forward(from, message, false));
        serve!(ProgramForward, |host, from, message| host.forward(from, message.0, true));
        serve!(AgreeOnStart, |host, _from, message| host.agree_on_start(message));
        serve!(AskRollbacks, |host, _from, message| async { host.rollbacks_of(message) });
        serve!(Backward, |host, from, message| host.backward(from, message));
        serve!(WereTaken, |host, _from, message| async {
            message.0.into_iter().map(|ticket| host.refuse_void(ticket)).collect()
        });
        serve!(CertificatesRefused, |host, _from, message| async { host.note_refusals(&message.0) });
        self.listen_for_shards();
    }

    /// The least time between two of a group's batches, for a visit to so many of its `experts`.
    pub(crate) fn batch_gap(&self, part: &Part, op: Op, experts: usize) -> Duration {
        let reading = self.cpu.time_for(Lane::Calls, experts as f64 * self.flops(part, op, 0));
        reading.div_f32(READING_SHARE_MAX).min(BATCH_GAP_MAX)
    }

    /// Of a visit whose `rows` go to so many `experts`, with so many `choices` of a row and an expert.
    pub(crate) fn cost(
        &self,
        lowest: PartId,
        op: Op,
        rows: Option<&Quantized>,
        (experts, choices): (usize, usize),
        reply_bits: Bits,
    ) -> CallCost {
        let Some((part, rows)) = self.part(lowest).zip(rows) else { return CallCost::default() };
        let (width, bits) = (self.spec.expert_width, rows.bits().min(reply_bits));
        let dots = if op == Op::Backward && experts > 1 { OutputDots::bytes_for(choices) } else { 0 };
        CallCost {
            flops: self.flops(&part, op, choices + experts.saturating_sub(1) * self.reading_rows),
            reply_bytes: Quantized::bytes_for(rows.rows(width), width, bits) + dots,
            rows: choices,
        }
    }

    pub(crate) fn flops(&self, part: &Part, op: Op, rows: usize) -> f64 {
        // An expert's backward call repeats the first half of forward, then does twice forward's work.
        let per_weight = match op {
            Op::Forward => 2 * (rows + self.reading_rows),
            Op::Backward => 5 * (rows + self.reading_rows),
        };
        (per_weight * part.len) as f64
    }

    /// A message is taken or refused whole.
    pub(crate) fn admit(
        &self,
        caller: PeerId,
        op: Op,
        mut parts: impl Iterator<Item = PartId>,
        costs: &[CallCost],
    ) -> Option<AdmittedWork<'_>> {
        let lane = if parts.any(|part| self.spec.is_expert(part)) { Lane::Calls } else { Lane::Shards };
        let flops: f64 = costs.iter().map(|cost| cost.flops).sum();
        let reply_bytes: usize = costs.iter().map(|cost| cost.reply_bytes).sum();
        let sending = Duration::from_secs_f64(reply_bytes as f64 / self.net.uplink_bytes_per_s() as f64);
        let (reading, computing) = (self.net.read_backlog(), self.cpu.wait(lane));
        // A group's experts are divided among the cores.
        let cores = self.spec.groups().map_or(1, |groups| lane.width(self.world.cores()).min(groups.size));
        let estimate = Estimate {
            wait: reading + computing.max(self.net.uplink_backlog(Class::Call)),
            processor_wait: reading + computing,
            work: self.cpu.time_for(lane, flops / cores as f64) + sending,
            reply_bytes,
        };
        let fits = reply_bytes <= CALL_BYTES_MAX;
        let member = self.net.member_behind(caller);
        if fits && self.admission.lock().admit(member, op, estimate) {
            return Some(self.cpu.enqueue(lane, flops));
        }
        if fits && lane == Lane::Calls {
            self.refused.lock().computing += Duration::from_secs_f64(flops / self.cpu.flops_per_s());
        }
        if fits && self.net.uplink_backlog(Class::Call) > computing {
            self.refused.lock().sending += sending;
        }
        // The reason is the largest part of the time that the message would have taken.
        let reasons = [
            (self.net.uplink_backlog(Class::Call), "host_uplink"),
            (computing, "host_processor"),
            (reading, "host_network_thread"),
            (if fits { estimate.work } else { Duration::MAX }, "host_message_too_large"),
        ];
        let longest = reasons.into_iter().max_by_key(|&(time, _)| time);
        longest.into_iter().for_each(|(_, reason)| self.world.meter().count("refusals", reason, 1));
        None
    }

    /// Makes a job of `work` on a part's state. An expert's is offered to the accelerator, unless it turns out to run on the
    /// thread that answers the network.
    pub(crate) fn job<T, Work: FnOnce(OwnedMutexGuard<TrainingState>) -> T>(
        &self,
        id: PartId,
        state: OwnedMutexGuard<TrainingState>,
        work: Work,
    ) -> impl FnOnce() -> T + use<T, Work> {
        let accelerator = self.accelerator.lock().clone().filter(|_| self.spec.is_expert(id));
        move || offering(accelerator.filter(|_| CpuScheduler::may_wait()), || work(state))
    }

    pub(crate) fn tickets_for(&self, part: PartId) -> &Mutex<TicketTable> {
        if self.spec.is_expert(part) { &self.expert_tickets } else { &self.shard_tickets }
    }

    /// Each of a visit's experts has an equal share of its bytes.
    pub(crate) fn note_answers(&self, experts: impl Iterator<Item = PartId> + Clone, cost: CallCost) {
        let share = CallCost { reply_bytes: cost.reply_bytes / experts.clone().count().max(1), ..cost };
        experts.filter_map(|expert| self.part(expert)).for_each(|part| self.note_answer(&part, share));
    }

    pub(crate) fn note_answer(&self, part: &Part, cost: CallCost) {
        let mut summary = part.summary.lock();
        summary.recent_bytes += cost.reply_bytes as f64;
        if !std::mem::replace(&mut summary.answered, true) {
            self.world.record(Event::Answered { part: part.id, version: summary.version });
        }
    }

    pub(crate) fn count_answers<T>(&self, results: &[Result<T, Refusal>], costs: &[CallCost]) {
        let (meter, mut answers, mut rows) = (self.world.meter(), 0, 0);
        for (result, cost) in results.iter().zip(costs) {
            match result {
                Ok(_) => (answers, rows) = (answers + 1, rows + cost.rows as u64),
                Err(refusal) => meter.count("answers", refusal.name(), 1),
            }
        }
        meter.count("answers", "ok", answers);
        meter.count("rows_answered", "", rows);
    }
}
