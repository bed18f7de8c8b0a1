//! Trainers and owners, taking turns on a virtual clock.

use std::sync::Arc;

use hivemesh_corpus::Tokens;
use hivemesh_ids::PartId;
use hivemesh_model::{
    Batch, Bits, ErrorFeedback, ExpertRows, Model, ModelSpec, Pass, Quantized, Routes, ShardGradient,
    TrainablePart, Trunk,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::Timing;
use crate::owner::{Owner, Ticket};

const TICK_S: f64 = 0.05;
/// From the end of a step until its push reaches the shards' owners.
const PUSH_S: f64 = 0.3;

pub struct Swarm<'a> {
    spec: Arc<ModelSpec>,
    timing: Timing,
    text: &'a Tokens,
    rng: ChaCha8Rng,
    now_s: f64,
    owners: Vec<Owner>,
    trainers: Vec<Trainer>,
    /// Pushes on their way: when each arrives, and the shard, ticket and gradient.
    pushes: Vec<(f64, PartId, Ticket, ShardGradient)>,
    visits: Vec<usize>,
    /// Each part's last checkpoint, if the saved model is the one scored.
    saved: Vec<Option<Vec<u8>>>,
}

struct Trainer {
    /// When its calls next reach the experts, or their replies come back.
    due_s: f64,
    stage: Stage,
    trunk: Trunk,
    routes: Routes,
    shards: Vec<Shard>,
    /// For each round that is yet to come back, its visits and the tickets of those that were answered.
    rounds: Vec<Vec<(ExpertRows, Option<Ticket>)>>,
}

struct Shard {
    ticket: Option<Ticket>,
    feedback: ErrorFeedback,
}

enum Stage {
    Idle,
    Forward(Pass),
    Backward(Pass),
    Finish(Pass),
}

impl<'a> Swarm<'a> {
    pub fn new(spec: ModelSpec, timing: Timing, text: &'a Tokens) -> Self {
        let spec = Arc::new(spec);
        let mut rng = ChaCha8Rng::seed_from_u64(spec.seed);
        let (trunk, routes) = (Trunk::initial(&spec), Routes::full(&spec));
        let shares = spec.shard_shares();
        let owner = |part: PartId| {
            let (mut trainable, shard) =
                (TrainablePart::initial(&spec, part), part.0.checked_sub(spec.experts()));
            if let (Some(shard), Some(updates_per_s)) = (shard, timing.updates_per_s) {
                trainable.limit_updates(updates_per_s * shares[shard as usize]);
            }
            Owner::new(trainable, shard.is_some())
        };
        let trainer = |_| {
            let shards = spec
                .shard_columns()
                .into_iter()
                .map(|columns| Shard { ticket: None, feedback: ErrorFeedback::new(columns) })
                .collect();
            let due_s = rng.random::<f64>() * timing.round_s;
            Trainer {
                due_s,
                stage: Stage::Idle,
                trunk: trunk.clone(),
                routes: routes.clone(),
                shards,
                rounds: Vec::new(),
            }
        };
        let (owners, trainers) =
            ((0..spec.parts()).map(PartId).map(owner).collect(), (0..timing.trainers).map(trainer).collect());
        let visits = vec![0; spec.experts() as usize];
        let saved = vec![None; spec.parts() as usize];
        Self { saved, spec, timing, text, rng, now_s: 0.0, owners, trainers, pushes: Vec::new(), visits }
    }

    pub fn run_until(&mut self, end_s: f64) {
        let mut trainers = std::mem::take(&mut self.trainers);
        while self.now_s < end_s {
            self.now_s += TICK_S;
            for trainer in &mut trainers {
                while trainer.due_s <= self.now_s {
                    self.advance(trainer);
                }
            }
            for (_, part, ticket, gradient) in self.pushes.extract_if(.., |push| push.0 <= self.now_s) {
                let owner = &mut self.owners[part.0 as usize];
                if owner.spend(ticket, self.now_s) {
                    let values = gradient
                        .decompress(owner.trainable.weights().len())
                        .expect("training has not diverged");
                    owner.trainable.add_gradient(&values, gradient.tokens);
                }
            }
            self.owners.iter_mut().for_each(|owner| owner.step_if_due(self.now_s, self.timing.planned_s));
            self.save();
        }
        self.trainers = trainers;
    }

    /// Parts take turns, so the saved model is a mix of ages.
    fn save(&mut self) {
        let turn = |at_s: f64, part: usize| (at_s / self.timing.save_s + part as f64 * 0.618).floor();
        for part in
            (0..self.saved.len()).filter(|&part| turn(self.now_s, part) > turn(self.now_s - TICK_S, part))
        {
            self.saved[part] = (self.timing.save_s > 0.0).then(|| self.owners[part].trainable.checkpoint());
        }
    }

    pub fn model(&self) -> Model {
        let mut model = Model::initial(&self.spec);
        for (part, owner) in (0..).map(PartId).zip(&self.owners) {
            let live = || (self.timing.save_s == 0.0).then(|| owner.trainable.checkpoint());
            if let Some(checkpoint) = live().or_else(|| self.saved[part.0 as usize].clone()) {
                model.load(part, &checkpoint).expect("training has not diverged");
            }
        }
        model
    }

    pub fn top5_call_share(&self) -> f64 {
        let mut visits = self.visits.clone();
        visits.sort_unstable_by(|a, b| b.cmp(a));
        visits[..visits.len().div_ceil(20)].iter().sum::<usize>() as f64 / visits.iter().sum::<usize>() as f64
    }

    /// Experts are met halfway through each round.
    fn advance(&mut self, trainer: &mut Trainer) {
        let (stage, rounds) = match std::mem::replace(&mut trainer.stage, Stage::Idle) {
            Stage::Idle => (Stage::Forward(self.begin(trainer)), 0.5),
            Stage::Forward(mut pass) => {
                self.forward(trainer, &mut pass);
                if trainer.rounds.len() < self.spec.rounds {
                    (Stage::Forward(pass), 1.0)
                } else {
                    pass.loss();
                    (Stage::Backward(pass), 1.0)
                }
            }
            Stage::Backward(mut pass) => {
                self.backward(trainer, &mut pass);
                if trainer.rounds.is_empty() {
                    (Stage::Finish(pass), 0.5)
                } else {
                    (Stage::Backward(pass), 1.0)
                }
            }
            Stage::Finish(pass) => {
                self.finish(trainer, pass);
                (Stage::Idle, 0.0)
            }
        };
        trainer.stage = stage;
        trainer.due_s += rounds * self.timing.round_s * self.rng.random_range(0.7..1.3);
    }

    fn begin(&mut self, trainer: &mut Trainer) -> Pass {
        for (part, shard) in self.spec.shard_parts().zip(&mut trainer.shards) {
            let age_s = self.timing.pull_s * self.rng.random_range(0.375..1.625);
            let (ticket, weights) = self.owners[part.0 as usize].pulled(self.now_s - age_s);
            trainer.trunk.load_shard(part, weights.clone()).expect("training has not diverged");
            shard.ticket = Some(ticket);
        }
        let length = self.timing.length.unwrap_or(self.spec.context);
        let starts =
            (0..self.timing.tokens / length).map(|_| self.rng.random_range(0..self.text.count() - length));
        let tokens = starts.flat_map(|start| self.text.ids(start..start + length + 1));
        Pass::begin(&trainer.trunk, Batch::new(tokens.collect(), length))
    }

    fn forward(&mut self, trainer: &mut Trainer, pass: &mut Pass) {
        let (mut round, mut outputs) = (Vec::new(), Vec::new());
        for mut visit in pass.dispatch(&trainer.routes) {
            let rows = visit.rows.len() / self.spec.expert_width;
            visit.rows = self.sent(&visit.rows, self.timing.bits.input);
            self.visits[visit.part.0 as usize] += rows;
            let owner = &mut self.owners[visit.part.0 as usize];
            owner.rows += rows as f32;
            // A bias rides on replies, so a trainer learns it only from experts that it calls.
            trainer.routes.set(visit.part, Some(owner.trainable.bias()));
            let ticket = (!self.rng.random_bool(self.timing.lost / 2.0)).then(|| owner.ticket(self.now_s));
            let output = ticket.map(|_| owner.trainable.forward(&visit.rows));
            outputs.push(output.map(|output| self.sent(&output, self.timing.bits.output)));
            round.push((visit, ticket));
        }
        pass.combine(outputs);
        trainer.rounds.push(round);
    }

    fn backward(&mut self, trainer: &mut Trainer, pass: &mut Pass) {
        let round = trainer.rounds.pop().expect("a round is out");
        let returned = round.into_iter().zip(pass.output_gradients()).map(|((visit, ticket), dy)| {
            let dy = self.sent(&dy?, self.timing.bits.output_gradient);
            let owner = &mut self.owners[visit.part.0 as usize];
            let taken = !self.rng.random_bool(self.timing.lost / 2.0) && owner.spend(ticket?, self.now_s);
            let dx = taken.then(|| owner.trainable.backward(&visit.rows, &dy))?;
            Some(self.sent(&dx, self.timing.bits.input_gradient))
        });
        pass.backward(returned.collect());
    }

    fn finish(&mut self, trainer: &mut Trainer, mut pass: Pass) {
        let shards = trainer.shards.iter_mut().zip(self.spec.shard_shares());
        for ((part, gradient), (shard, share)) in pass.take_gradients().zip(shards) {
            let bytes = self.timing.pushed_bytes.map_or(usize::MAX, |bytes| (bytes * share) as usize);
            if let Some(ticket) = shard.ticket.take()
                && let Some(push) =
                    shard.feedback.compress(gradient, ticket.version(), self.timing.tokens as u32, bytes)
                && !self.rng.random_bool(self.timing.lost)
            {
                self.pushes.push((self.now_s + PUSH_S, part, ticket, push));
            }
        }
        for (expert, owner) in (0..self.spec.experts()).map(PartId).zip(&mut self.owners) {
            let peers = self.spec.experts_in(self.spec.layer_of(expert)).len();
            owner.fair_rows += (self.timing.tokens * self.spec.top_k) as f32 / peers as f32;
            // The DHT brings the rest of the biases, about every 30 s.
            if self.rng.random_bool((2.0 * self.timing.round_s / 30.0).min(1.0)) {
                trainer.routes.set(expert, Some(owner.trainable.bias()));
            }
        }
    }

    /// Rows as they come off the wire.
    fn sent(&self, rows: &[f32], bits: Bits) -> Vec<f32> {
        let width = self.spec.expert_width;
        Quantized::new(rows, width, bits).dequantize(width).expect("training has not diverged")
    }
}
