//! A sample of what the model writes, for the page.
//!
//! Each node draws its own, through the swarm. One that was passed around would let any member write on everybody's page.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use hivemesh_corpus::Attachment;
use hivemesh_dataset::Tokenizer;
use hivemesh_model::{Batch, Sampling};
use hivemesh_node::{HeldOutTokens, Node};
use hivemesh_run::steers_display;
use rand::Rng;
use serde::{Deserialize, Serialize};

/// A few words of held-out text, and a line or two after them.
const PROMPT_BYTES: f64 = 32.0;
const WRITTEN_BYTES: f64 = 120.0;
/// The prompt is drawn from so much of the held-out text, since all its tokens would take too much memory.
const EXCERPT_TOKENS: usize = 4096;
/// Each token takes a forward pass over this many before it.
const WINDOW_TOKENS: usize = 48;
/// A large model's sample is cut short then.
const WRITING_TIME_MAX: Duration = Duration::from_secs(120);
/// Reading a larger one would take a noticeable share of the node's memory.
const TOKENIZER_BYTES_MAX: usize = 20 << 20;
const SAMPLING: Sampling = Sampling { temperature: 0.8, top_p: 0.95 };

#[derive(Clone, Serialize, Deserialize)]
pub struct Writing {
    pub prompt: String,
    pub text: String,
    pub unix_s: u64,
}

impl Writing {
    /// `None` on a node that doesn't train, or can't yet.
    pub async fn draw(node: &Node) -> Option<Self> {
        let (trainer, corpus, world) = (node.trainer()?, node.corpus()?, node.net().world());
        trainer.status().bits_per_token?;
        let file = world.within(WRITING_TIME_MAX, corpus.attachment(Attachment::Tokenizer)).await?;
        let file = file.filter(|file| file.len() <= TOKENIZER_BYTES_MAX)?;
        let draw: u32 = world.rng().random();
        let excerpt = async {
            let all = HeldOutTokens::open(corpus.attachment_in_pieces(Attachment::HeldOutTokens)?).await?;
            let length = all.count().min(EXCERPT_TOKENS);
            let start = draw as usize % (all.count() - length + 1);
            all.pick(std::slice::from_ref(&(start..start + length))).await?.pop()
        };
        let held_out = world.within(WRITING_TIME_MAX, excerpt).await??;
        let bytes_per_token = hivemesh_corpus::Token::mean_bytes(&held_out).max(1.0);
        let [given, wanted] =
            [PROMPT_BYTES, WRITTEN_BYTES].map(|bytes| (bytes / bytes_per_token).ceil() as usize);
        let start = world.rng().random_range(0..=held_out.len().checked_sub(given)?);
        let mut tokens = Vec::from_iter(held_out.into_iter().skip(start).take(given).map(|token| token.id));

        let (began, window) = (world.now(), WINDOW_TOKENS.min(node.run().model.context));
        while tokens.len() < given + wanted && world.since(began) < WRITING_TIME_MAX {
            let seen = &tokens[tokens.len().saturating_sub(window)..];
            // A batch ends with a target, which nothing reads here.
            let logits = trainer.next_logits(Batch::new([seen, &[0]].concat(), seen.len())).await?;
            tokens.push(SAMPLING.draw(&logits, &mut world.rng()));
        }
        world.compute(move || Self::decode(file, &tokens, given)).await
    }

    fn decode(tokenizer_file: Vec<u8>, tokens: &[u32], given: usize) -> Option<Self> {
        let tokenizer = if tokenizer_file.is_empty() {
            Tokenizer::Bytes
        } else {
            Tokenizer::from_json(tokenizer_file).ok()?
        };
        let plain = |tokens: &[u32]| {
            // A model may have more rows than its tokenizer has tokens.
            let known =
                Vec::from_iter(tokens.iter().copied().filter(|&token| (token as usize) < tokenizer.vocab()));
            Some(
                tokenizer
                    .decode(&known)
                    .ok()?
                    .replace(steers_display, " ")
                    .replace(char::REPLACEMENT_CHARACTER, ""),
            )
        };
        // A token's text may depend on the token before it.
        let (prompt, whole) = (plain(&tokens[..given])?, plain(tokens)?);
        let text = whole.strip_prefix(&prompt).map(String::from).or_else(|| plain(&tokens[given..]))?;
        Some(Self { prompt, text, unix_s: SystemTime::now().duration_since(UNIX_EPOCH).ok()?.as_secs() })
    }
}

#[test]
fn a_sample_is_plain_text_even_if_its_prompt_ends_inside_a_character() {
    let sample = Writing::decode(Vec::new(), &Vec::from_iter("a€\x1bb".bytes().map(u32::from)), 2).unwrap();
    assert_eq!([sample.prompt, sample.text], ["a", "€ b"]);
    let file = r#"{ "model": { "type": "WordLevel", "unk_token": "a", "vocab": { "a": 0, "cat": 1 } } }"#;
    let sample = Writing::decode(file.into(), &[0, 1, 7, 1], 1).unwrap();
    assert_eq!([sample.prompt, sample.text], ["a", " cat cat"]);
}
