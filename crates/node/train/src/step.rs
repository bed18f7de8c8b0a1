//! One batch, forward and back through remote experts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_client::{Answer, CallError, Client, Gradient, GradientAck, InputGradient, Payload, Ticket};
use hivemesh_ids::{PartId, PeerId};
use hivemesh_model::{Batch, Gathering, ModelSpec, Pass, Quantized, Visit};
use hivemesh_protocol::CALL_DEADLINE;
use hivemesh_rate::StepCost;
use hivemesh_world::history::Op;

use crate::Shared;
use crate::accelerator::Hardware;
use crate::calls::Calls;
use crate::memory::StepMemory;
use crate::saved_experts::Patience;
use crate::slots::Slot;
use crate::trunk::{ShardTickets, TrunkExchange};
use crate::{gradients, near_hosts, round};

/// If a fifth of the calls fail, under 1% of the rows then go unanswered.
const SCORING_ATTEMPTS: u32 = 3;
const SCORING_BACKOFF: Duration = Duration::from_millis(500);
/// The most that a step's arithmetic counts for by the clock: as a multiple of its processor time, and on a card.
const STRETCH_MAX: u32 = 3;
const CARD_TIME_MAX: Duration = Duration::from_secs(10);

/// One step in flight, and what it has cost so far.
struct Step<'a> {
    trainer: &'a Arc<Shared>,
    /// For its calls forward.
    client: Client,
    hardware: Hardware,
    tokens: usize,
    /// An estimate for each of its jobs of arithmetic.
    job_flops: f64,
    /// Its jobs' processor time.
    cpu_time: Duration,
    /// Their time by the clock, with their waits for a turn.
    clock_time: Duration,
    began: Instant,
    phase_began: Instant,
}

pub async fn run(
    trainer: &Arc<Shared>,
    exchange: &Arc<TrunkExchange>,
    batch: Batch,
    (slot, memory): (&mut Slot, &mut StepMemory),
) {
    let (step, tokens) = (Step::new(trainer, trainer.client.clone(), &batch), batch.tokens());
    let (pass, lease) = match &*trainer.accelerator.lock() {
        Some(accelerator) => accelerator.offer(exchange.begin(batch), trainer.client.spec(), tokens),
        None => (exchange.begin(batch), None),
    };
    if lease.is_some() {
        slot.shrink_for_card();
        exchange.memory.shrink_for_card(memory);
    }
    trainer.rate.lock().note_hardware(lease.is_some());
    let hardware = Hardware::new(lease);
    hardware.until_failure(learn(Step { hardware: hardware.clone(), ..step }, exchange, pass, tokens)).await;
}

async fn learn(mut step: Step<'_>, exchange: &Arc<TrunkExchange>, pass: Pass, tokens: usize) {
    let (trainer, world) = (step.trainer, step.trainer.client.world());
    let side = exchange.side();
    let Some((mut pass, tickets)) = step.forward(exchange, pass).await else {
        return tracing::debug!("an expert's save has not come, so this step is dropped");
    };
    if side != Some(trainer.client.rollback().0) {
        return world.meter().count("steps_dropped_in_rollbacks", "", 1);
    }
    let StepTickets { began, first_tickets, expert_tickets, shard_tickets } = tickets;
    let turn = exchange.memory.turn_for_loss().await;
    let (nats, mut pass) = step.compute(move || (pass.loss(), pass)).await;
    drop(turn);
    if !nats.is_finite() {
        return tracing::warn!("the loss is not finite, so this step is dropped");
    }
    for (for_experts, for_shards) in expert_tickets.into_iter().zip(shard_tickets).rev() {
        let calls;
        (pass, calls) = step.call_backward(pass, for_experts).await;
        exchange.push(step.hardware.clone(), pass.take_lazy_gradients().collect(), for_shards, tokens);
        pass = step.take_input_gradients(pass, calls).await;
    }
    exchange.push(step.hardware.clone(), pass.take_lazy_gradients().collect(), first_tickets, tokens);

    let Step { cpu_time, clock_time, hardware, .. } = step;
    if !hardware.is_processor() {
        world.meter().count("gpu_tokens", "", tokens as u64);
    }
    world.meter().observe("step_cpu_s", cpu_time.as_secs_f64());
    // A machine that was asleep, or taken by a game, mustn't keep the next steps waiting.
    let clock_time =
        clock_time.min(if hardware.is_processor() { STRETCH_MAX * cpu_time } else { CARD_TIME_MAX });
    trainer.rate.lock().note_finished(&StepCost { tokens, cpu_time, clock_time });
    trainer.note_step(tokens, nats, world.since(began));
}

/// The mean loss in nats that a step would see on this batch, with the stragglers that it would drop. No gradient is sent.
pub async fn rehearse(trainer: &Arc<Shared>, exchange: &Arc<TrunkExchange>, batch: Batch) -> Option<f32> {
    let mut step = Step::new(trainer, trainer.client.probing(), &batch);
    let (mut pass, _) = step.forward(exchange, exchange.begin_forward_only(batch)).await?;
    let _turn = exchange.memory.turn_for_loss().await;
    Some(step.compute(move || pass.loss()).await)
}

/// A forward pass whose last stage is `finish`. No gradient is sent, and unlike a step it waits for every expert that
/// will answer.
pub async fn evaluate<T: Send + 'static>(
    trainer: &Arc<Shared>,
    exchange: &Arc<TrunkExchange>,
    batch: Batch,
    finish: fn(&mut Pass) -> T,
) -> T {
    // A score must leave the model as it is, even its biases: the run may be paused, or have ended.
    let mut step = Step::new(trainer, trainer.client.probing(), &batch);
    let mut pass = exchange.begin_forward_only(batch);
    exchange.load(exchange.pull(0), &mut pass, None).await;
    for round in 0..trainer.client.spec().rounds {
        let visits;
        (pass, visits) = step.dispatch(pass).await;
        let pulls = exchange.pull(round + 1);
        let answers = step.call_with_retries(&visits).await;
        (pass, _) = step.take_outputs(pass, visits, answers, Patience::Score).await;
        exchange.load(pulls, &mut pass, None).await;
    }
    let _turn = exchange.memory.turn_for_loss().await;
    step.compute(move || finish(&mut pass)).await
}

/// It is rounded as a host's answer is, and like that it is `None` if its numbers are enormous.
fn answer_of_save(spec: &ModelSpec, weights: &Quantized, input: &Quantized) -> Option<Vec<f32>> {
    let output = spec.expert_output(weights, &input.dequantize(spec.expert_width).ok()?);
    Quantized::new(&output, spec.expert_width, spec.precision().output).dequantize(spec.expert_width).ok()
}

/// What a step has gathered on its way forward, to spend on its way back.
struct StepTickets {
    /// When the first shards had been pulled.
    began: Instant,
    first_tickets: ShardTickets,
    /// For each round, those of its visits, and those of the shards that come after it.
    expert_tickets: Vec<Vec<Option<Ticket>>>,
    shard_tickets: Vec<ShardTickets>,
}

type Visits = Vec<Visit<Quantized>>;
type ForwardCalls = Calls<Answer<Quantized>>;

/// The backward calls that a round waits for.
struct BackwardCalls {
    calls: Calls<GradientAck<InputGradient>>,
    /// For each of the round's visits, its ticket if it is among them.
    awaited: Vec<Option<Ticket>>,
}

impl<'a> Step<'a> {
    fn new(trainer: &'a Arc<Shared>, client: Client, batch: &Batch) -> Self {
        let spec = trainer.client.spec();
        let job_flops = spec.trunk_flops_per_token() * batch.tokens() as f64 / (4 * spec.rounds + 1) as f64;
        Self {
            trainer,
            client,
            hardware: Hardware::default(),
            tokens: batch.tokens(),
            job_flops,
            cpu_time: Duration::ZERO,
            clock_time: Duration::ZERO,
            began: trainer.client.world().now(),
            phase_began: trainer.client.world().now(),
        }
    }

    /// Counts the time since the last phase ended, so that `step_ms` accounts for all of a step.
    fn end_phase(&mut self, phase: &'static str) {
        let world = self.trainer.client.world();
        let ms = world.since(std::mem::replace(&mut self.phase_began, world.now())).as_millis() as u64;
        world.meter().count("step_ms", phase, ms);
    }

    /// Takes the pass through all its rounds, up to the loss. `None` if it lacks the save of an expert that it needs.
    async fn forward(
        &mut self,
        exchange: &Arc<TrunkExchange>,
        mut pass: Pass,
    ) -> Option<(Pass, StepTickets)> {
        let trainer = self.trainer;
        let usual_round = || trainer.rate.lock().usual_round(true);
        let first_tickets = exchange.load(exchange.pull(0), &mut pass, usual_round()).await;
        self.end_phase("first_pulls");

        let (began, mut expert_tickets, mut shard_tickets) =
            (self.client.world().now(), Vec::new(), Vec::new());
        for round in 0..trainer.client.spec().rounds {
            let (visits, tickets);
            // The next stage's weights come while this one computes, and leave the downlink to the round.
            let pulls = exchange.pull(round + 1);
            (pass, visits) = self.dispatch(pass).await;
            let pending = self.call_forward(&self.client, visits.clone());
            let answers = self.gather_answers(pending).await;
            (pass, tickets) = self.take_outputs(pass, visits, answers, Patience::Step).await;
            expert_tickets.push(tickets?);
            shard_tickets.push(exchange.load(pulls, &mut pass, usual_round()).await);
            self.end_phase("pulls");
        }
        Some((pass, StepTickets { began, first_tickets, expert_tickets, shard_tickets }))
    }

    /// Runs a round's layers, and returns its visits: for each group and host, the rows that go there.
    async fn dispatch(&mut self, mut pass: Pass) -> (Pass, Visits) {
        let (client, bits) = (self.client.clone(), self.client.spec().precision().input);
        let (width, routes, has_groups) =
            (client.spec().expert_width, client.routes(), client.spec().groups().is_some());
        let mut hosts = if has_groups { client.host_numbers() } else { Vec::new() };
        for PartId(expert) in self.trainer.output_filter.lock().called_alone() {
            hosts.get_mut(expert as usize).map(Option::take);
        }
        let (pass, visits, rows, routes) = self
            .compute(move || {
                let host_of = &|PartId(expert)| *hosts.get(expert as usize)?;
                let visits = pass.dispatch_visits(&routes, Gathering { host_of });
                let rows = visits
                    .iter()
                    .flat_map(|visit| visit.mix.expert_rows(visit.part, visit.rows.len() / width));
                let rows = Vec::from_iter(rows);
                (pass, visits.into_iter().map(|visit| visit.quantize(width, bits)).collect(), rows, routes)
            })
            .await;

        client.world().meter().count("visits", "asked", rows.iter().map(|&(_, rows)| rows as u64).sum());
        client.count_visits(rows.into_iter(), &routes);
        (pass, visits)
    }

    fn call_forward(&self, client: &Client, calls: Visits) -> ForwardCalls {
        let client = client.with_reply_bits(client.spec().precision().output);
        let rows =
            calls.iter().map(|visit| visit.mix.count(visit.rows.rows(client.spec().expert_width))).collect();
        let began = client.world().now();
        let describe = |visit: &Visit<Quantized>| (visit.part, visit.wire_bytes());
        let hosts = calls.iter().map(|visit| client.owner(visit.part)).collect();
        let least_wait = round::least_wait(&client, calls.iter().map(|visit| visit.part));
        let replies = self.trainer.instalments.send_for_step(
            Some(self.began),
            &client.retrying_until(began + least_wait),
            calls,
            describe,
            Client::visit,
        );
        Calls { replies, rows, hosts, began, least_wait, enough: 1.0 }
    }

    /// The answers that come in time. Each host is told how many of its own did.
    async fn gather_answers(&mut self, mut calls: ForwardCalls) -> Vec<Option<Answer<Quantized>>> {
        self.trainer.rate.lock().note_hosts(calls.hosts.iter().flatten().copied());
        let results = self.gather(&mut calls, Op::Forward).await;
        let starved =
            calls.rows.iter().zip(&results).filter(|(_, it)| matches!(it, Some(Err(CallError::Starved))));
        let (starved, all) = (starved.map(|(rows, _)| rows).sum::<usize>(), calls.rows.iter().sum::<usize>());
        self.trainer.rate.lock().note_starved(starved as f64 / all.max(1) as f64);
        calls.count_answers(self.client.world(), &results);
        for ((host, rows), result) in calls.hosts.into_iter().zip(calls.rows).zip(&results) {
            host.inspect(|&host| self.client.count_outcome(host, rows, matches!(result, Some(Ok(_)))));
        }
        results.into_iter().map(|result| result?.ok()).collect()
    }

    /// Makes the calls that failed again, so that a busy moment doesn't show as a worse model.
    async fn call_with_retries(&self, calls: &[Visit<Quantized>]) -> Vec<Option<Answer<Quantized>>> {
        let mut answers: Vec<_> = calls.iter().map(|_| None).collect();
        for attempt in 0..SCORING_ATTEMPTS {
            let left: Vec<usize> = (0..calls.len()).filter(|&call| answers[call].is_none()).collect();
            if left.is_empty() {
                break;
            }
            self.trainer.client.world().sleep(SCORING_BACKOFF * attempt).await;
            let replies = self
                .call_forward(&self.client, left.iter().map(|&call| calls[call].clone()).collect())
                .replies;
            left.into_iter().zip(replies.all().await).for_each(|(call, result)| answers[call] = result.ok());
        }
        answers
    }

    /// Returns a ticket for each visit that was answered, unless a save that is still sought is missing.
    async fn take_outputs(
        &mut self,
        mut pass: Pass,
        visits: Visits,
        answers: Vec<Option<Answer<Quantized>>>,
        patience: Patience,
    ) -> (Pass, Option<Vec<Option<Ticket>>>) {
        let trainer = self.trainer.clone();
        let (mut pass, tickets, doubted): (_, Vec<Option<Ticket>>, _) = self
            .compute_briefly(move || {
                let read = |answer: Option<Answer<Quantized>>| {
                    let answer = answer?;
                    let rows = trainer.client.output_rows(&answer.output, &answer.ticket).ok()?;
                    Some(((answer.ticket.part, rows), answer.ticket))
                };
                let (mut outputs, tickets): (Vec<_>, Vec<Option<Ticket>>) =
                    answers.into_iter().map(read).map(Option::unzip).unzip();
                let (spec, mix_at) = (trainer.client.spec(), |place: usize| &visits[place].mix);
                let hosts = Vec::from_iter(tickets.iter().map(|ticket| Some(ticket.as_ref()?.host)));
                let left_out =
                    trainer.output_filter.lock().drop_outlying_sums(spec, &mut outputs, mix_at, &hosts);
                pass.set_hosts(hosts);
                let outputs = Vec::from_iter(outputs.into_iter().map(|output| Some(output?.1)));
                if left_out.iter().any(Option::is_some) {
                    return (pass, tickets, Some((visits, outputs, left_out)));
                }
                pass.combine(outputs);
                (pass, tickets, None)
            })
            .await;
        let Some((visits, mut outputs, left_out)) = doubted else { return (pass, Some(tickets)) };

        // In place of an answer that is too large to believe, the step takes what an export would compute.
        let doubted = tickets.iter().zip(&left_out).filter(|(_, answer)| answer.is_some());
        let doubted = doubted.flat_map(|(ticket, _)| ticket).map(|ticket| (ticket.part, ticket.version));
        let (doubted, saved_experts) = (Vec::from_iter(doubted), &self.trainer.saved_experts);
        let saves = saved_experts.get(&doubted, patience).await;
        let is_whole = !doubted.iter().any(|&(part, _)| saved_experts.is_sought(part));
        let spec = self.client.spec().clone();
        self.compute(move || {
            for (visit, output) in visits.iter().zip(&mut outputs).filter(|(visit, _)| visit.mix.is_alone()) {
                saves
                    .get(&visit.part)
                    .inspect(|weights| *output = answer_of_save(&spec, weights, &visit.rows));
            }
            pass.combine(outputs);
            pass.shrink(left_out);
            (pass, is_whole.then_some(tickets))
        })
        .await
    }

    async fn call_backward(&mut self, mut pass: Pass, tickets: Vec<Option<Ticket>>) -> (Pass, BackwardCalls) {
        let (precision, fault_hook) =
            (self.trainer.client.spec().precision(), self.trainer.fault_hook.clone());
        let (client, bits) =
            (self.trainer.client.with_reply_bits(precision.input_gradient), precision.output_gradient);
        let width = client.spec().expert_width;
        let (pass, calls): (_, Vec<Option<Gradient>>) = self
            .compute_briefly(move || {
                let quantize = |(gradient, ticket): (Option<Vec<f32>>, Option<Ticket>)| {
                    let (rows, ticket) = (fault_hook.output_gradient(gradient?), ticket?);
                    let payload = Payload::Rows(Quantized::new(&rows, width, bits));
                    let payload = fault_hook.payload(payload, ticket.len, width);
                    Some(Gradient { ticket, payload })
                };
                let calls = pass.output_gradients().into_iter().zip(tickets).map(quantize).collect();
                (pass, calls)
            })
            .await;

        (pass, self.send_gradients(&client, calls))
    }

    /// Those for near hosts go as a round, and the others behind it.
    fn send_gradients(&self, client: &Client, calls: Vec<Option<Gradient>>) -> BackwardCalls {
        let (width, began) = (client.spec().expert_width, client.world().now());
        let mut rows = BTreeMap::<PeerId, usize>::new();
        for Gradient { ticket, .. } in calls.iter().flatten() {
            *rows.entry(ticket.host).or_default() += ticket.expert_rows(width);
        }
        // With one round, the sample costs more than the shorter step gains.
        let is_sampled = client.spec().rounds > 1;
        let near = match is_sampled {
            true => near_hosts::choose(&rows, |host| client.net().round_trip(host)),
            false => rows.keys().copied().collect(),
        };
        let rows_sent = rows.values().sum();
        let is_near = |call: &Gradient| near.contains(&call.ticket.host);
        let awaited =
            calls.iter().map(|call| Some(call.as_ref().filter(|call| is_near(call))?.ticket.clone()));
        let awaited = awaited.collect();

        // An expert learns from a gradient that comes too late for the round, so it has all of its deadline.
        let client = client.retrying_until(began + CALL_DEADLINE);
        let send = |step_began, calls: Vec<Gradient>| Calls {
            rows: calls.iter().map(|call| call.ticket.expert_rows(width)).collect(),
            hosts: calls.iter().map(|call| Some(call.ticket.host)).collect(),
            began,
            least_wait: match is_sampled {
                true => near_hosts::WAIT_MIN,
                false => round::least_wait(&client, calls.iter().map(|call| call.ticket.part)),
            },
            enough: near_hosts::enough(
                rows_sent,
                calls.iter().map(|call| call.ticket.expert_rows(width)).sum(),
            ),
            replies: gradients::send(&self.trainer.instalments, step_began, &client, calls),
        };
        let (for_near, for_far) = calls.into_iter().flatten().partition(is_near);
        let (calls, far) = (send(Some(self.began), for_near), send(None, for_far));
        far.count_gradients(client.world(), &[]);
        BackwardCalls { calls, awaited }
    }

    async fn take_input_gradients(&mut self, mut pass: Pass, backward: BackwardCalls) -> Pass {
        let BackwardCalls { mut calls, awaited } = backward;
        let (acks, client) = (self.gather(&mut calls, Op::Backward).await, self.trainer.client.clone());
        calls.count_gradients(client.world(), &acks);

        let fault_hook = self.trainer.fault_hook.clone();
        self.compute(move || {
            let mut acks = acks.into_iter();
            let read = |ticket: Option<Ticket>| {
                let (ticket, answer) = (ticket?, acks.next()??.ok()?.input_gradient);
                let rows = fault_hook.input_gradient(client.input_gradient_rows(&answer, &ticket).ok()?);
                let InputGradient::Mixed(_, dots) = answer else { return Some((rows, None)) };
                let dots = dots.values(ticket.expert_rows(client.spec().expert_width));
                Some((rows, dots.map(|dots| fault_hook.input_gradient(dots))))
            };
            let (rows, dots): (_, Vec<_>) = awaited.into_iter().map(read).map(Option::unzip).unzip();
            pass.set_dots(dots.into_iter().map(Option::flatten).collect());
            pass.backward(rows);
            pass
        })
        .await
    }

    /// Waits for a round. A call that is still on its way then has no result.
    async fn gather<T>(&mut self, calls: &mut Calls<T>, op: Op) -> Vec<Option<Result<T, CallError>>> {
        let (world, usual) =
            (self.trainer.client.world(), self.trainer.rate.lock().usual_round(op == Op::Forward));
        let round = round::gather(
            world,
            &mut calls.replies,
            &calls.rows,
            calls.began,
            usual,
            calls.least_wait,
            calls.enough,
        )
        .await;
        self.end_phase(if op == Op::Forward { "forward_rounds" } else { "backward_rounds" });
        self.trainer.rate.lock().note_round(op == Op::Forward, round.most_took, self.tokens);
        world.meter().observe("round_s", round.took.as_secs_f64());
        if op == Op::Forward {
            world.meter().observe("round_missed_share", round.missed_share.into());
        }
        round.results
    }

    /// For the little arithmetic between a stage and a round, which shouldn't wait for another step's stage.
    async fn compute_briefly<T: Send + 'static>(&mut self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let (world, flops) = (self.trainer.client.world(), self.job_flops);
        let timer = world.clone();
        let (result, cpu_time) = self.hardware.compute(world, move || timer.timed(flops, job)).await;
        self.cpu_time += cpu_time;
        self.clock_time += world.since(self.phase_began);
        self.end_phase("arithmetic");
        result
    }

    async fn compute<T: Send + 'static>(&mut self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let world = self.trainer.client.world();
        let (result, cpu_time) = self.hardware.stage(world, self.began, self.job_flops, job).await;
        self.cpu_time += cpu_time;
        self.clock_time += world.since(self.phase_began);
        self.end_phase("arithmetic");
        result
    }
}
