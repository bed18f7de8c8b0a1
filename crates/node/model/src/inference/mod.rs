//! Scoring and sampling in one process, with experts that needn't all be in memory.
//!
//! Many batches go through each round together. Each expert is then fetched once for all of them, computes
//! its rows in one product, and is dropped. The result doesn't depend on the number of threads.

pub(crate) mod all_cores;
pub(crate) mod sampling;

use std::collections::BTreeMap;

use hivemesh_ids::PartId;

use self::all_cores::AllCores;
use crate::{Batch, Context, ExpertRows, ModelSpec, Pass, Routes, Trunk};

/// Tokens in one batch: few enough to stay in cache.
const BATCH_TOKENS: usize = 1024;

/// Tokens that go through together. `loom`'s experts then get 128 rows each, which take longer than reading them.
const TOKENS_AT_ONCE: usize = 16 * BATCH_TOKENS;

/// Logits that are worked on at once, over all threads. Each takes about 12 bytes.
const LOGITS_AT_ONCE: usize = 1 << 27;

/// All of a model but its experts, whose `answer` to some rows each method is given. It routes as trainers do,
/// and runs on the CPU, so that a score doesn't depend on the machine's card.
#[derive(Clone)]
pub(crate) struct Inference {
    pub trunk: Trunk,
    pub routes: Routes,
}

/// The tokens that the model still sees, and its keys, values and states for them.
#[derive(Default)]
pub(crate) struct CachedText {
    tokens: Vec<u32>,
    cache: Option<Context>,
}

impl Inference {
    pub fn initial(spec: &ModelSpec) -> Self {
        Self { trunk: Trunk::initial(spec), routes: Routes::full(spec) }
    }

    /// The mean loss on every token but each text's first.
    pub fn bits_per_token<E: Send>(
        &self,
        texts: &[&[u32]],
        threads: usize,
        answer: impl Fn(PartId, &[f32]) -> Result<Vec<f32>, E> + Sync,
    ) -> Result<f64, E> {
        let spec = &self.trunk.spec;
        let batch_tokens = BATCH_TOKENS.next_multiple_of(spec.context);
        let predicting = threads.min(LOGITS_AT_ONCE / (batch_tokens * spec.vocab));
        let (mut nats, mut tokens) = (0.0, 0);
        for group in batches(texts, spec.context).chunks(TOKENS_AT_ONCE.div_ceil(batch_tokens)) {
            let passes = group.iter().map(|batch| Pass::forward_only(&self.trunk, batch.clone())).collect();
            let losses = in_parallel(self.run(passes, threads, &answer)?, predicting, |mut pass| pass.loss());
            for (batch, loss) in group.iter().zip(losses) {
                nats += f64::from(loss) * batch.learned() as f64;
                tokens += batch.learned();
            }
        }
        Ok(nats / tokens as f64 / std::f64::consts::LN_2)
    }

    /// Adds `tokens` to the text, and gives the logits of the token after them. After an error the text is of no use.
    ///
    /// What the cache holds of a token depends on all that came before it. So when the context is full, its later half is
    /// read afresh.
    pub fn next_logits<E: Send>(
        &self,
        text: &mut CachedText,
        tokens: &[u32],
        threads: usize,
        answer: impl Fn(PartId, &[f32]) -> Result<Vec<f32>, E> + Sync,
    ) -> Result<Vec<f32>, E> {
        let room = self.trunk.spec.context;
        text.tokens.extend(tokens);
        if text.tokens.len() > room {
            text.tokens.drain(..text.tokens.len() - (room / 2 + tokens.len()).min(room));
            text.cache = None;
        }
        let cache = text.cache.take().unwrap_or_else(|| Context::on(AllCores));
        let unread = &text.tokens[cache.tokens()..];
        let pass = Pass::resume(&self.trunk, Batch::new([unread, &[0]].concat(), unread.len()), cache);
        let mut pass = self.run(vec![pass], threads, &answer)?.remove(0);
        let logits = pass.next_logits();
        text.cache = Some(pass.into_context());
        Ok(logits)
    }

    /// Takes the passes through every round.
    fn run<E: Send>(
        &self,
        mut passes: Vec<Pass>,
        threads: usize,
        answer: &(impl Fn(PartId, &[f32]) -> Result<Vec<f32>, E> + Sync),
    ) -> Result<Vec<Pass>, E> {
        for _ in 0..self.trunk.spec.rounds {
            let mut visits =
                in_parallel(passes.iter_mut().collect(), threads, |pass| pass.dispatch(&self.routes));
            let mut by_expert = BTreeMap::<PartId, Vec<&mut Vec<f32>>>::new();
            for ExpertRows { part, rows } in visits.iter_mut().flatten() {
                by_expert.entry(*part).or_default().push(rows);
            }
            // An expert's output has the shape of its input, and takes its place.
            let answered = in_parallel(by_expert.into_iter().collect(), threads, |(part, visits)| {
                let input: Vec<f32> = visits.iter().flat_map(|rows| rows.iter().copied()).collect();
                let output = answer(part, &input)?;
                visits.into_iter().flatten().zip(output).for_each(|(place, value)| *place = value);
                Ok(())
            });
            answered.into_iter().collect::<Result<(), E>>()?;
            in_parallel(passes.iter_mut().zip(visits).collect(), threads, |(pass, visits)| {
                pass.combine(visits.into_iter().map(|visit| Some(visit.rows)).collect());
            });
        }
        Ok(passes)
    }
}

/// Cuts each text into windows of `context` inputs, each beginning where the last ended.
fn batches(texts: &[&[u32]], context: usize) -> Vec<Batch> {
    let whole: Vec<&[u32]> =
        texts.iter().flat_map(|text| text.windows(context + 1).step_by(context)).collect();
    let rests = texts.iter().map(|text| &text[text.len().saturating_sub(1) / context * context..]);
    (whole.chunks(BATCH_TOKENS.div_ceil(context)))
        .map(|windows| Batch::new(windows.concat(), context))
        .chain(rests.filter(|rest| rest.len() > 1).map(|rest| Batch::new(rest.to_vec(), rest.len() - 1)))
        .collect()
}

/// Keeps the items' order.
fn in_parallel<T: Send, U: Send>(mut items: Vec<T>, threads: usize, work: impl Fn(T) -> U + Sync) -> Vec<U> {
    let (share, work) = (items.len().div_ceil(threads.max(1)), &work);
    std::thread::scope(|scope| {
        let mut workers = Vec::new();
        while items.len() > share {
            let items = items.split_off(items.len() - share);
            workers.push(scope.spawn(move || items.into_iter().map(work).collect::<Vec<_>>()));
        }
        let mut results: Vec<U> = items.into_iter().map(work).collect();
        results.extend(workers.into_iter().rev().flat_map(|worker| worker.join().expect("it doesn't panic")));
        results
    })
}
