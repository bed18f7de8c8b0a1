//! Evaluates the held-out loss through the swarm, in the intervals for which this member is chosen.

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use hivemesh_corpus::{Attachment, Digest, Token};
use hivemesh_model::{Batch, ModelSpec};
use hivemesh_net::Identity;
use hivemesh_run::OrderSet;

use super::held_out::{HeldOutTokens, Pieces, in_one_piece};
use super::reach::{Reach, WHOLE_SHARE};
use super::scores::{Details, HeldOutLoss, LOSS_BITS_MAX, SCORERS, Score, distance, is_sane};
use super::settling::Settling;
use super::{Figures, ScoreGossip};
use crate::Node;

/// About a step, so that a batch asks no more of the link or of memory.
const BATCH_TOKENS: usize = 1024;
/// Only one sequence's logits have memory reserved, so a batch of more has at most 16 MB of them.
const LOGITS_MAX: usize = 4 << 20;
/// While it scores. A host that fails a score's calls is silent for longer than this.
const REACH_READ_EVERY: Duration = Duration::from_secs(1);

/// A few round trips. Without their answer a score has only the count.
const COUNCILS_AWAITED: Duration = Duration::from_secs(8);

/// A few pieces on a home link.
const ADDED_TOKENS_AWAITED: Duration = Duration::from_secs(8);

const _: () = assert!(Token::UNLEARNED == Batch::UNLEARNED);

#[derive(Default)]
struct EvalSets {
    /// For each of the sources that the run began with.
    first: Vec<Option<EvalSet>>,
    /// For those that were added, by the names of their held-out tokens.
    added: BTreeMap<Digest, Option<EvalSet>>,
}

/// Sequences from all over the held-out text. Every scorer takes the same ones at every turn, so that points
/// differ by the model alone.
struct EvalSet {
    batches: Vec<Batch>,
    bytes_per_token: f32,
}

impl EvalSet {
    /// One for each source whose text ends at one of `ends`, in bytes. They share `tokens` by their lengths.
    async fn of_sources(
        text: impl Fn() -> Option<Pieces>,
        ends: &[u32],
        tokens: usize,
        spec: &ModelSpec,
    ) -> Option<Vec<Option<Self>>> {
        let lengths = HeldOutTokens::open(text()?).await?.lengths(ends).await?;
        let (total, mut end) = (lengths.iter().sum::<usize>().max(1), 0);
        let of_source = |len: usize| {
            end += len;
            Self::places(end - len..end, tokens.saturating_mul(len).div_ceil(total), spec)
        };
        let places = Vec::from_iter(lengths.into_iter().map(of_source));
        let mut sequences = HeldOutTokens::open(text()?).await?.pick(&places.concat()).await?.into_iter();
        Some(places.iter().map(|own| Self::of(sequences.by_ref().take(own.len()).collect(), spec)).collect())
    }

    /// Those of the sequences that predict so many `tokens` of one source.
    fn places(source: Range<usize>, tokens: usize, spec: &ModelSpec) -> Vec<Range<usize>> {
        let Some(targets) = source.len().checked_sub(1).filter(|&targets| targets > 0) else {
            return Vec::new();
        };
        let length = spec.context.min(targets);
        let count = tokens.div_ceil(length).min(targets / length);
        let starts = (0..count).map(|index| source.start + index * targets / count);
        starts.map(|start| start..start + length + 1).collect()
    }

    fn tokens(&self) -> f32 {
        self.batches.iter().map(Batch::learned).sum::<usize>() as f32
    }

    fn of(mut sequences: Vec<Vec<Token>>, spec: &ModelSpec) -> Option<Self> {
        let is_learned = |token: &Token| Token::is_learned(token.id);
        sequences.retain(|sequence| sequence[1..].iter().any(is_learned));
        let length = sequences.first()?.len() - 1;
        let predicted: Vec<_> =
            sequences.iter().flat_map(|sequence| &sequence[1..]).copied().filter(is_learned).collect();
        let batch =
            |some: &[Vec<Token>]| Batch::new(some.concat().iter().map(|token| token.id).collect(), length);
        Some(Self {
            batches: sequences
                .chunks((BATCH_TOKENS.min(LOGITS_MAX / spec.vocab) / length).max(1))
                .map(batch)
                .collect(),
            bytes_per_token: Token::mean_bytes(&predicted) as f32,
        })
    }
}

/// The loss on all the sets together and on each, as a score can carry them. `f32::min` turns NaN into the bound too.
fn pooled(
    sets: &[Option<EvalSet>],
    mut source_bits: Vec<Option<f32>>,
) -> Option<(HeldOutLoss, Vec<Option<f32>>)> {
    let (mut bits, mut tokens, mut bytes) = (0.0, 0.0, 0.0);
    for (set, own_bits) in sets.iter().flatten().zip(source_bits.iter_mut().flatten()) {
        bits += *own_bits * set.tokens();
        (tokens, bytes) = (tokens + set.tokens(), bytes + set.tokens() * set.bytes_per_token);
        *own_bits = own_bits.min(LOSS_BITS_MAX);
    }
    let bits_per_token = f32::min(bits / tokens, LOSS_BITS_MAX);
    let loss = HeldOutLoss { bits_per_token, bits_per_byte: bits_per_token * (tokens / bytes) };
    (tokens > 0.0).then_some((loss, source_bits))
}

pub(crate) struct Evaluator {
    pub node: Node,
    pub curve: Arc<ScoreGossip>,
    pub identity: Identity,
    /// Text of the node's own. Without it, the corpus's is fetched.
    pub held_out: Option<Arc<[Token]>>,
}

impl Evaluator {
    pub async fn run(self) {
        let (world, every_s) = (self.node.net().world(), self.curve.validation.every_s);
        let (mut eval_sets, mut tokens_before) = (EvalSets::default(), None);
        let archive = self.node.archive();
        let last_rollback = || self.node.orders(OrderSet::snapshot_orders).rollback_number();
        let (started, mut settling) = (world.now(), Settling::new(0, last_rollback()));
        let mut reach = None;
        loop {
            let interval = self.curve.interval() + 1;
            world.sleep(Duration::from_secs(interval * every_s).saturating_sub(self.curve.unix_time())).await;
            if self.curve.check_date(&archive).await {
                continue;
            }
            let (rollback, now_s) = (last_rollback(), world.since(started).as_secs());
            settling.observe(now_s, rollback);
            self.node.follow_rollback(rollback);
            let Some(tokens) = self.node.counted_tokens() else { continue };
            // A swarm at rest has nothing new to score, once its curve shows where it stopped.
            let progress = self.node.progress();
            let before =
                tokens_before.replace(tokens).unwrap_or(if progress.curve.is_empty() { 0 } else { tokens });
            // After a restart the count also changes as experts are heard of, until it is the curve's again.
            let has_moved =
                tokens != before && progress.curve.last().is_none_or(|last| last.tokens != tokens);
            if !(has_moved || progress.awaits_scores()) {
                continue;
            }
            // A run that has never had a loss has no outage to wait out. It may have begun with too little room.
            let reach =
                reach.get_or_insert_with(|| progress.latest().map_or_else(Reach::default, |_| Reach::new(0)));
            reach.note(now_s, self.share_in_reach());
            if !self.is_chosen(interval) {
                continue;
            }
            // Others would take a score that is dated ahead for one of that later time.
            if archive.date_s().await.is_some_and(|swarm_s| self.curve.correct_date(swarm_s)) {
                tokens_before = Some(before);
                continue;
            }
            world.meter().count("scores", "", 1);
            let baseline = self.node.orders(OrderSet::baseline);
            // While parts go back, the mixture of old and new ones scores worse than either.
            if settling.awaits_parts(now_s) && self.are_all_back(rollback).await {
                settling.note_all_back();
            }
            let loss = async { if settling.is_over(now_s) { self.loss(&mut eval_sets).await } else { None } };
            let (loss, in_reach) = self.with_least_reach(loss).await;
            // A ruined model's experts may fall out of reach, and no outage makes a model worse than guessing.
            let guessing_bits = (self.node.run().model.vocab as f32).log2();
            let loss =
                loss.filter(|(loss, _)| !reach.is_outage(in_reach) || loss.bits_per_token > guessing_bits);
            if last_rollback() != rollback {
                continue;
            }
            let (loss, source_bits) = loss.unzip();
            let figures = self.figures(source_bits.filter(|all| all.len() > 1).unwrap_or_default());
            let details = Some(Details { baseline, is_whole: in_reach >= WHOLE_SHARE, figures });
            let tokens = tokens.midpoint(self.node.counted_tokens().unwrap_or(tokens));
            let score = Score { interval, tokens, loss, details, rollback: Some(rollback) }
                .sign(&self.identity, self.node.net().certificate());
            self.curve.merge(vec![score]).await;
        }
    }

    /// Whether the councils say that every part has been saved since the rollback.
    async fn are_all_back(&self, rollback: u64) -> bool {
        let (archive, parts) = (self.node.archive(), self.node.run().model.parts());
        let list = self.node.net().world().within(COUNCILS_AWAITED, archive.snapshots()).await;
        matches!(list, Some(Ok(list)) if crate::rollback::parts_behind(&list, rollback, parts) == 0)
    }

    /// Kademlia knows a node's own neighbourhood best, so a node can tell whether it is among the nearest to a
    /// key without asking anyone.
    fn is_chosen(&self, interval: u64) -> bool {
        let (net, own) = (self.node.net(), distance(interval, self.identity.id()));
        let is_nearer = |&peer: &_| distance(interval, peer) < own && !net.is_silent(peer);
        self.node.dht().members().into_iter().filter(is_nearer).count() < SCORERS
    }

    fn share_in_reach(&self) -> f32 {
        let client = self.node.client();
        client.available_experts().len() as f32 / client.spec().experts() as f32
    }

    /// Also returns the least share of the experts that was in reach meanwhile, which is none if this node slept.
    async fn with_least_reach<T>(&self, work: impl Future<Output = T>) -> (T, f32) {
        let (net, mut work) = (self.node.net(), pin!(work));
        let (online_since, mut least) = (net.online_since(), self.share_in_reach());
        loop {
            let outcome = net.world().within(REACH_READ_EVERY, &mut work).await;
            least = if net.online_since() == online_since { least.min(self.share_in_reach()) } else { 0.0 };
            if let Some(outcome) = outcome {
                return (outcome, least);
            }
        }
    }

    fn figures(&self, source_bits: Vec<Option<f32>>) -> Figures {
        let (node, progress) = (&self.node, self.node.progress());
        let trainer = node.trainer().filter(|_| node.wants_to_train() && !progress.has_stopped());
        let in_touch = node.dht().peers().into_iter().filter(|&peer| !node.net().is_silent(peer)).count();
        Figures {
            training_bits: trainer
                .and_then(|trainer| trainer.status().bits_per_token)
                .filter(|&bits| is_sane(bits)),
            rate: node.orders(OrderSet::rate_scale) * progress.rate,
            // A routing table has every member of a small swarm, and a trainer calls nearly all of a large one.
            members: node.client().hosts().max(in_touch + 1) as u32,
            source_bits,
            follows_a_break: false,
        }
    }

    /// The loss on all of the text that the run began with, and that on each source's.
    async fn loss(&self, sets: &mut EvalSets) -> Option<(HeldOutLoss, Vec<Option<f32>>)> {
        let trainer = self.node.trainer().filter(|_| self.node.wants_to_train())?;
        let eval_sets = &mut sets.first;
        if eval_sets.is_empty() {
            *eval_sets = self.eval_sets().await?;
        }
        let mut source_bits = vec![None; eval_sets.len()];
        for (set, bits) in eval_sets.iter().zip(&mut source_bits) {
            let Some(set) = set else { continue };
            *bits = Some(trainer.score(&set.batches).await?);
        }
        let (loss, mut source_bits) = pooled(eval_sets, source_bits)?;
        let added = self.node.corpus().map(|corpus| corpus.added_held_out()).unwrap_or_default();
        for (source, &name) in added.iter().enumerate() {
            let Some(name) = name else { continue };
            if !sets.added.contains_key(&name) {
                sets.added.extend(self.added_set(source, added.len()).await.map(|set| (name, set)));
            }
            if let Some(Some(set)) = sets.added.get(&name) {
                source_bits.resize(source, None);
                source_bits.push(trainer.score(&set.batches).await.map(|bits| bits.min(LOSS_BITS_MAX)));
            }
        }
        Some((loss, source_bits))
    }

    /// `None` if its tokens can't be had soon. The run's own loss doesn't wait for them.
    async fn added_set(&self, source: usize, sources: usize) -> Option<Option<EvalSet>> {
        let (corpus, tokens) = (self.node.corpus()?, self.curve.validation.tokens.div_ceil(sources));
        let text = || corpus.attachment_in_pieces(Attachment::AddedHeldOutTokens(source));
        let sets = EvalSet::of_sources(text, &[], tokens, self.node.client().spec());
        self.node.net().world().within(ADDED_TOKENS_AWAITED, sets).await??.pop()
    }

    async fn eval_sets(&self) -> Option<Vec<Option<EvalSet>>> {
        let (spec, tokens) = (self.node.client().spec().clone(), self.curve.validation.tokens);
        if let Some(own) = &self.held_out {
            return EvalSet::of_sources(|| Some(in_one_piece(own)), &[], tokens, &spec).await;
        }
        let (world, corpus) = (self.node.net().world(), self.node.corpus()?);
        let deadline = world.now() + Duration::from_secs(self.curve.validation.every_s);
        let text = || corpus.attachment_in_pieces(Attachment::HeldOutTokens);
        world.before(deadline, EvalSet::of_sources(text, &corpus.held_out_ends(), tokens, &spec)).await?
    }
}

#[test]
fn tokens_that_are_read_one_at_a_time_give_the_sequences_of_the_whole_text() {
    let text = Vec::from_iter((0..1001).map(|id| Token { id, bytes: 1 }));
    let sets = sets_of(&text, &[], 4, &with_context(2));
    assert_eq!(sets[0].as_ref().unwrap().batches, [Batch::new(vec![0, 1, 2, 500, 501, 502], 2)]);
}

#[cfg(test)]
fn sets_of(text: &[Token], ends: &[u32], tokens: usize, spec: &ModelSpec) -> Vec<Option<EvalSet>> {
    let sets = EvalSet::of_sources(|| Some(in_one_piece(text)), ends, tokens, spec);
    futures::FutureExt::now_or_never(sets).flatten().unwrap()
}

#[cfg(test)]
fn with_context(context: usize) -> ModelSpec {
    ModelSpec { context, ..ModelSpec::tiny() }
}

#[test]
fn a_large_vocabulary_is_scored_a_sequence_at_a_time() {
    let spec = ModelSpec { vocab: 100_000, ..with_context(64) };
    let eval_set = sets_of(&[Token { id: 1, bytes: 1 }; 999], &[], 192, &spec).remove(0);
    assert_eq!(Vec::from_iter(eval_set.unwrap().batches.iter().map(Batch::tokens)), [64; 3]);
}

#[test]
fn the_eval_set_spans_the_text_in_batches_of_a_steps_size() {
    let text: Vec<_> = (0..100_000).map(|id| Token { id, bytes: 4 }).collect();
    let of_first = |len: usize| sets_of(&text[..len], &[], 4000, &with_context(64)).remove(0);
    let eval_set = of_first(text.len()).unwrap();
    assert_eq!(Vec::from_iter(eval_set.batches.iter().map(Batch::tokens)), [1024, 1024, 1024, 960]);
    assert_eq!(eval_set.bytes_per_token, 4.0);
    assert_eq!(of_first(3).unwrap().batches, [Batch::new(vec![0, 1, 2], 2)]);
    assert!(of_first(1).is_none());
}

#[test]
fn a_loss_that_is_not_a_number_is_scored_as_the_worst() {
    let sets = sets_of(&[Token { id: 1, bytes: 2 }; 10], &[10, 20], 4, &with_context(2));
    for bits in [f32::NAN, f32::INFINITY, 1e9] {
        let worst = HeldOutLoss { bits_per_token: 999.0, bits_per_byte: 499.5 };
        assert_eq!(pooled(&sets, vec![Some(3.0), Some(bits)]), Some((worst, vec![Some(3.0), Some(999.0)])));
    }
}

#[test]
fn only_a_chats_answers_count_in_its_loss() {
    let [read, learned] = [(1 | Token::UNLEARNED, 9), (2, 3)].map(|(id, bytes)| Token { id, bytes });
    let set = sets_of(&[read, read, read, read, learned], &[], 4, &with_context(2)).remove(0).unwrap();
    assert_eq!((set.batches.len(), set.tokens(), set.bytes_per_token), (1, 1.0, 3.0));
    assert!(sets_of(&[read; 5], &[], 4, &with_context(2))[0].is_none());
}

#[test]
fn each_source_is_scored_on_its_own_text() {
    let text = [[Token { id: 1, bytes: 2 }; 5], [Token { id: 2, bytes: 3 }; 5]].concat();
    let sets = sets_of(&text, &[10, 10, 25], 4, &with_context(2)).into_iter().map(|set| Some(set?.batches));
    let batch_of = |id| Some(vec![Batch::new(vec![id; 3], 2)]);
    assert_eq!(Vec::from_iter(sets), [batch_of(1), None, batch_of(2)]);
}
