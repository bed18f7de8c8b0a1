//! What a member does with a pinned list: picks parts evenly, and turns them into tokens.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use hivemesh_corpus::{Digest, Sample, StreamFiles, Tokens};
use hivemesh_world::Rng;
use rand::seq::SliceRandom;
use rand::{Rng as _, SeedableRng};

use super::{FetchError, LIST, ShardList, Web};
use crate::chat::rows;
use crate::excerpt::Excerpt;
use crate::held_out::HeldOut;
use crate::{ChatTemplate, DatasetError, Tokenizer};

/// Parts are joined until they have so many tokens, since the end of a sample may be too short for a sequence.
const SAMPLE_TOKENS_MIN: usize = 32 << 10;
/// A sample gives up after so many parts that were empty or bad.
const PARTS_MAX: usize = 256;
/// After so many picks of parts that were fetched before, the others are searched for.
const PICKS_MAX: usize = 64;

/// Numbers the parts of all shards in turn.
pub(super) struct Parts {
    /// For each shard, the number of the part after its last.
    ends: Vec<u64>,
}

impl Parts {
    pub fn of(list: &ShardList) -> Self {
        let ends = list.shards.iter().scan(0_u64, |end, shard| {
            *end = end.saturating_add(list.parts_of(shard));
            Some(*end)
        });
        Self { ends: ends.collect() }
    }

    pub fn count(&self) -> u64 {
        self.ends.last().copied().unwrap_or(0)
    }

    /// The part's shard, and its place in that.
    pub fn locate(&self, part: u64) -> (usize, u64) {
        let shard = self.ends.partition_point(|&end| end <= part);
        (shard, part - shard.checked_sub(1).map_or(0, |before| self.ends[before]))
    }

    /// Any that is wanted.
    pub fn pick(&self, rng: &mut Rng, is_wanted: impl Fn(u64) -> bool) -> Option<u64> {
        let last = self.count().checked_sub(1)?;
        let (start, mut picks) =
            (rng.random_range(0..=last), (0..PICKS_MAX).map(|_| rng.random_range(0..=last)));
        picks
            .find(|&part| is_wanted(part))
            .or_else(|| (start..=last).chain(0..start).find(|&part| is_wanted(part)))
    }
}

pub struct Sampler {
    list: ShardList,
    parts: Parts,
    tokenizer: Tokenizer,
    token_bytes: usize,
    held_out: HeldOut,
    /// Documents that are too short or too common for [`HeldOut`] are known by these.
    held_out_documents: BTreeSet<Digest>,
    /// The shards that have changed or are damaged, with why. A restart tries them again.
    bad_shards: Mutex<BTreeMap<usize, String>>,
}

impl Sampler {
    pub fn new(
        StreamFiles { manifest, list, tokenizer, chat_template, held_out }: StreamFiles,
    ) -> Result<Self, String> {
        let mut list =
            LIST.decode(&list).map_err(|why| format!("the list of shards can't be read: {why}"))?;
        if manifest.sources.first().is_some_and(|source| source.is_of_chats) {
            let template = ChatTemplate::new(String::from_utf8_lossy(&chat_template).into());
            list.chat_template =
                Some(template.map_err(|why| format!("the chat template can't be read: {why}"))?.into());
        }
        let tokenizer = Tokenizer::of_corpus(tokenizer, &manifest);
        Ok(Self {
            parts: Parts::of(&list),
            list,
            token_bytes: manifest.token_bytes_of(0),
            tokenizer: tokenizer.map_err(|why| format!("the tokenizer can't be read: {why}"))?,
            held_out_documents: rows(&held_out).map(Digest::of).collect(),
            held_out: HeldOut::new(&held_out),
            bad_shards: Mutex::default(),
        })
    }

    pub fn list(&self) -> &ShardList {
        &self.list
    }

    pub fn parts(&self) -> u64 {
        self.parts.count()
    }

    /// Why each shard that is skipped is so.
    pub fn bad_shards(&self) -> Vec<String> {
        self.bad().values().cloned().collect()
    }

    fn bad(&self) -> std::sync::MutexGuard<'_, BTreeMap<usize, String>> {
        self.bad_shards.lock().expect("nothing panics while it is held")
    }

    /// See [`hivemesh_corpus::Stream::sample`].
    pub fn sample(&self, web: &dyn Web, seed: u64, fetched: &BTreeSet<u64>) -> Result<Sample, DatasetError> {
        let (mut rng, width) = (Rng::seed_from_u64(seed), self.token_bytes);
        let (mut parts, mut tokens) = (Vec::new(), Vec::new());
        let mut why_empty = DatasetError::NoShardLeft;
        for _ in 0..PARTS_MAX {
            let is_left =
                |part| !parts.contains(&part) && !self.bad().contains_key(&self.parts.locate(part).0);
            let fresh = self.parts.pick(&mut rng, |part| !fetched.contains(&part) && is_left(part));
            let again = || {
                self.parts
                    .pick(&mut rng, is_left)
                    .filter(|_| tokens.is_empty() || parts.iter().any(|part| fetched.contains(part)))
            };
            let Some(part) = fresh.or_else(again) else { break };
            let (shard, place) = self.parts.locate(part);
            match self.list.read(web, &self.list.shards[shard], place) {
                Ok(read) => {
                    parts.push(part);
                    self.encode(&read.text, &mut rng, &mut tokens)?;
                }
                Err(error @ DatasetError::Fetch(_, FetchError::Unavailable(_))) => {
                    why_empty = error;
                    break;
                }
                Err(error) => drop(self.bad().insert(shard, error.to_string())),
            }
            if tokens.len() >= SAMPLE_TOKENS_MIN * width {
                break;
            }
        }
        if tokens.is_empty() {
            Err(why_empty)
        } else {
            Ok(Sample { parts, tokens: Tokens::new(tokens.into(), width) })
        }
    }

    /// A shard may be sorted by its subject, so its documents are shuffled.
    fn encode(&self, text: &[u8], rng: &mut Rng, tokens: &mut Vec<u8>) -> Result<(), DatasetError> {
        let mut documents = Vec::from_iter(rows(text));
        documents.retain(|document| !self.held_out_documents.contains(&Digest::of(document)));
        documents.shuffle(rng);
        for document in documents {
            let kept = self.held_out.remove_from(&Excerpt::new(&[], document, &[]));
            if kept.len() > 1 {
                tokens.extend(Tokens::pack(&self.tokenizer.encode(&kept)?, self.token_bytes).bytes());
            }
        }
        Ok(())
    }
}
