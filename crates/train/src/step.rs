//! One batch, forward and back through remote experts.

use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_client::{Gradient, Replies, Ticket};
use hivemesh_model::{Batch, Packed, Pass};

use crate::Shared;
use crate::exchange::Exchange;
use crate::pace::Lesson;
use crate::round;

/// A pass, and the account of what it has cost.
struct Step<'a> {
    trainer: &'a Arc<Shared>,
    computing: Duration,
    failed_share: f32,
}

/// Trains on `batch`, as one of `lanes` steps in flight. The next may begin no earlier than `next_start`.
pub async fn run(
    trainer: &Arc<Shared>,
    exchange: &Arc<Exchange>,
    batch: Batch,
    lanes: usize,
    next_start: Instant,
) {
    let world = trainer.client.world();
    let (began, tokens, rounds) = (world.now(), batch.tokens(), trainer.client.spec().rounds);
    let mut step = Step { trainer, computing: Duration::ZERO, failed_share: 0.0 };
    let (mut pass, bases) = exchange.begin(batch).await;
    let expect_step_after = |rounds_left: usize| {
        let usual = trainer.pace.lock().round().unwrap_or_default();
        exchange.expect_step(next_start.max(world.now() + usual * rounds_left as u32 / lanes as u32));
    };
    expect_step_after(2 * rounds);

    let mut tickets = Vec::with_capacity(rounds);
    for _ in 0..rounds {
        let round;
        (pass, round) = step.forward(pass).await;
        tickets.push(round);
    }
    let (nats, mut pass) = step.compute(move || (pass.loss(), pass)).await;
    if !nats.is_finite() {
        tracing::warn!("the loss is not finite, so this step is dropped");
        return exchange.end(bases, None);
    }
    while let Some(round) = tickets.pop() {
        expect_step_after(tickets.len() + 1);
        pass = step.backward(pass, round).await;
    }
    let exchange = exchange.clone();
    step.compute(move || exchange.end(bases, Some((pass.finish(), tokens as u32)))).await;

    trainer.pace.lock().learn(&Lesson { tokens, computing: step.computing, failed_share: step.failed_share });
    trainer.note_step(tokens, nats, world.since(began));
}

impl Step<'_> {
    /// Returns a ticket for each visit that was answered in time.
    async fn forward(&mut self, mut pass: Pass) -> (Pass, Vec<Option<Ticket>>) {
        let (client, bits) = (self.trainer.client.clone(), self.trainer.bits);
        let width = client.spec().expert_width;
        let routes = client.routes();
        let offered = routes.present();
        let (mut pass, calls): (_, Vec<_>) = self
            .compute(move || {
                let visits = pass.dispatch(&routes).into_iter();
                let calls =
                    visits.map(|visit| (visit.part, Some(Packed::pack(&visit.rows, width, bits)))).collect();
                (pass, calls)
            })
            .await;

        let rows: Vec<usize> =
            calls.iter().flat_map(|(_, input)| input).map(|input| input.rows(width)).collect();
        client.count_visits(calls.iter().map(|(part, _)| *part).zip(rows.iter().copied()), offered);
        client.world().meter().count("visits", "asked", rows.iter().sum::<usize>() as u64);
        let answers = self.gather(client.forward_through(Some(&self.trainer.valve), calls), &rows).await;

        self.compute(move || {
            let read = |answer: Option<hivemesh_client::Answer<Packed>>| {
                let answer = answer?;
                Some((client.unpack(Some(&answer.output), &answer.ticket).ok()?, answer.ticket))
            };
            let (outputs, tickets) = answers.into_iter().map(read).map(Option::unzip).unzip();
            pass.combine(outputs);
            (pass, tickets)
        })
        .await
    }

    async fn backward(&mut self, mut pass: Pass, tickets: Vec<Option<Ticket>>) -> Pass {
        let (client, bits, sabotage) =
            (self.trainer.client.clone(), self.trainer.bits, self.trainer.sabotage.clone());
        let (width, visits) = (client.spec().expert_width, tickets.len());
        let (mut pass, (positions, calls)): (_, (Vec<usize>, Vec<Gradient>)) = self
            .compute(move || {
                let pack = |(position, (gradient, ticket)): (usize, (Option<Vec<f32>>, Option<Ticket>))| {
                    let (mut rows, ticket) = (Packed::pack(&gradient?, width, bits), ticket?);
                    sabotage.spoil(&mut rows, ticket.len, width);
                    Some((position, Gradient { ticket, rows, tokens: 0 }))
                };
                let calls =
                    pass.output_gradients().into_iter().zip(tickets).enumerate().filter_map(pack).unzip();
                (pass, calls)
            })
            .await;

        let tickets: Vec<Ticket> = calls.iter().map(|call| call.ticket.clone()).collect();
        let rows: Vec<usize> = tickets.iter().map(|ticket| ticket.len / width).collect();
        let receipts = self.gather(client.backward_through(Some(&self.trainer.valve), calls), &rows).await;
        let applied =
            rows.iter().zip(&receipts).filter_map(|(rows, receipt)| receipt.as_ref().and(Some(rows)));
        client.world().meter().count("visits", "applied", applied.sum::<usize>() as u64);

        self.compute(move || {
            let mut gradients = vec![None; visits];
            for ((position, ticket), receipt) in positions.into_iter().zip(tickets).zip(receipts) {
                gradients[position] =
                    receipt.and_then(|it| client.unpack(it.input_gradient.as_ref(), &ticket).ok());
            }
            pass.absorb(gradients);
            pass
        })
        .await
    }

    async fn gather<T>(&mut self, replies: Replies<T>, rows: &[usize]) -> Vec<Option<T>> {
        let usual = self.trainer.pace.lock().round();
        let round = round::gather(self.trainer.client.world(), replies, rows, usual).await;
        self.trainer.pace.lock().note_round(round.took);
        self.trainer.client.world().meter().observe("round_s", round.took.as_secs_f64());
        self.trainer.client.world().meter().observe("round_missed_share", round.failed_share.into());
        self.failed_share += round.failed_share / (2 * self.trainer.client.spec().rounds) as f32;
        round.replies
    }

    async fn compute<T: Send + 'static>(&mut self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let world = self.trainer.client.world();
        let began = world.now();
        let result = world.compute(job).await;
        self.computing += world.since(began);
        result
    }
}
