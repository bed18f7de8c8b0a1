//! What `init` does with a dataset's list of files: keeps the shards to train on, reads a few parts, and stages a corpus
//! that has the list in place of tokens.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use hivemesh_corpus::{Manifest, Source};
use hivemesh_world::Rng;
use rand::SeedableRng;
use rand::seq::IndexedRandom;

use super::pages::Column;
use super::parts::{Documents, FETCH_BYTES_MAX, Layout, PART_BYTES_MIN, too_large};
use super::sampler::Parts;
use super::{FetchError, HubDataset, LIST, Shard, ShardList, Web};
use crate::build::{HELD_OUT_BYTES, HELD_OUT_BYTES_MAX, PREVIEW_TOKENS, attach_and_name};
use crate::chat::{has_chats, is_chat, rows};
use crate::files::{self, TableFormat};
use crate::staging::Staging;
use crate::whole::{TEXT_BYTES_MIN, read_documents};
use crate::{Built, ChatTemplate, DatasetError, END_OF_TEXT, SourceReport, Tokenizer, discard};

/// They give the held-out text and the estimate of the tokens. Fewer do if they are large.
const SAMPLED_PARTS: usize = 16;
const SAMPLED_TEXT_BYTES_MAX: usize = 64 << 20;
/// Text is about so many times as large once it has been unpacked.
const PACKING_USUAL: u64 = 3;
/// Parts may be empty, and shards bad.
const TRIES_MAX: usize = 16 * SAMPLED_PARTS;
const SAMPLED_FOOTERS: usize = 4;
/// A footer is fetched for each part, so a part is at least so many times as large.
const PART_PER_FOOTER_MIN: u64 = 4;
const HELD_OUT_PERCENT: u64 = 2;

/// All the files that were named or matched.
pub struct Listing {
    /// For the source.
    pub name: String,
    pub hub: Option<HubDataset>,
    pub files: Vec<Shard>,
}

pub struct StreamJob<'a> {
    pub column: &'a str,
    pub tokenizer: &'a Tokenizer,
    /// It travels with the corpus, whether or not the dataset is of chats.
    pub chat_template: Option<&'a Arc<ChatTemplate>>,
    /// Text to score on, in place of some of the dataset's documents.
    pub held_out: Option<&'a Path>,
    pub earlier_contributors: &'a [u8],
    pub staging: &'a Path,
}

/// Leaves the pieces in `job.staging`, to be published. The report counts the documents that were sampled.
pub fn pin(job: &StreamJob, listing: Listing, web: &dyn Web) -> Result<Built, DatasetError> {
    let held_out = job
        .held_out
        .map(|path| read_documents(path, job.column, job.chat_template, HELD_OUT_BYTES_MAX))
        .transpose()?;
    let Listing { name, hub, files } = listing;
    let (shards, left_out) = shards_among(files, hub.is_some())?;
    let mut list = ShardList {
        hub,
        shards,
        column: job.column.into(),
        part_bytes: PART_BYTES_MIN,
        has_arrays: false,
        chat_template: job.chat_template.cloned(),
    };
    // The same dataset gives the same corpus.
    let mut rng = Rng::seed_from_u64(0);
    list.choose_parts(web, &mut rng)?;
    let (sampled, share) = list.read_some(web, &mut rng)?;

    let mut report = SourceReport { files: list.shards.len(), left_out, ..SourceReport::default() };
    let mut tokens = 0;
    for Documents { text, skipped } in &sampled {
        // A part may be large, and its start tells the ratio well enough.
        let start = &text[..crate::cut::cut_before(text, PART_BYTES_MIN as usize)];
        let ids = job.tokenizer.encode(start)?;
        tokens += ids.len() as u64 * text.len() as u64 / start.len() as u64;
        report.documents += rows(text).count() as u64;
        report.text_bytes += text.len() as u64;
        report.skipped.add(skipped.clone());
        if report.preview.is_empty() {
            report.preview = job.tokenizer.decode(&ids[..ids.len().min(PREVIEW_TOKENS)])?;
        }
    }
    let [tokens, text_bytes] = [tokens, report.text_bytes].map(|sampled| (sampled as f64 / share) as u64);
    if text_bytes < TEXT_BYTES_MIN {
        return Err(DatasetError::TooShort(name.into(), TEXT_BYTES_MIN));
    }
    let held_out = held_out.unwrap_or_else(|| first_documents(&sampled, text_bytes));

    let (staging, mut manifest) = (Staging::open(job.staging)?, Manifest::new(job.tokenizer.token_bytes()));
    let staged = staging.clear().and_then(|()| {
        staging.store(&manifest.add_stream(
            name.chars().take(Source::NAME_CHARS_MAX).collect(),
            &LIST.encode(&list),
            tokens,
        ))?;
        manifest.sources[0].is_of_chats = sampled.iter().any(|part| has_chats(&part.text));
        attach_and_name(
            &staging,
            &mut manifest,
            job.tokenizer,
            job.chat_template.map(Arc::as_ref),
            Some((&held_out, job.earlier_contributors)),
        )
    });
    drop(staging);
    let digest = staged.inspect_err(|_| discard(job.staging))?;
    Ok(Built { manifest, digest, reports: vec![report], held_out_bytes: held_out.len(), resumed_tokens: 0 })
}

/// And the names of the others. A list of URLs has only what its author meant, but the Hub has cards and test splits too.
fn shards_among(mut all: Vec<Shard>, is_of_hub: bool) -> Result<(Vec<Shard>, Vec<String>), DatasetError> {
    let as_files = |shards: &[Shard]| Vec::from_iter(shards.iter().map(|shard| shard.as_file("")));
    all.sort_by(|one, other| one.name.cmp(&other.name));
    all.dedup();
    let unwanted = if is_of_hub { files::not_for_training(as_files(&all)) } else { BTreeSet::new() };
    let (left_out, shards): (Vec<_>, Vec<_>) =
        all.into_iter().partition(|shard| shard.bytes == 0 || unwanted.contains(Path::new(&shard.name)));
    crate::shards::check(&as_files(&shards))?.iter().for_each(|warning| eprintln!("Warning: {warning}"));
    Ok((shards, left_out.into_iter().map(|shard| shard.name).collect()))
}

impl ShardList {
    /// Looks at a few shards, to learn how they can be cut.
    fn choose_parts(&mut self, web: &dyn Web, rng: &mut Rng) -> Result<(), DatasetError> {
        let is_json = |shard: &&Shard| shard.as_file("").table() == Some(TableFormat::Json);
        if let Some(shard) =
            self.shards.iter().filter(is_json).find(|shard| self.layout(shard) == Layout::Lines)
        {
            let start = shard.fetch(web, 0..shard.bytes.min(64)).unwrap_or_default();
            self.has_arrays = start.iter().find(|byte| byte.is_ascii_graphic()) == Some(&b'[');
        }
        let of_layout =
            |layout| Vec::from_iter(self.shards.iter().filter(|shard| self.layout(shard) == layout));
        if let Some(shard) = of_layout(Layout::Whole).into_iter().find(|shard| shard.bytes > FETCH_BYTES_MAX)
        {
            return Err(too_large(shard));
        }
        let mut sizes = Vec::new();
        for shard in of_layout(Layout::Parquet).choose_multiple(rng, SAMPLED_FOOTERS) {
            match self.part_bytes_for(web, shard) {
                Ok(bytes) => sizes.push(bytes),
                Err(error @ DatasetError::Fetch(_, FetchError::Unavailable(_))) => return Err(error),
                // Reading it will tell of that.
                Err(_) => {}
            }
        }
        // A part that is too small costs only a footer when it is empty, but one that is too large may be too much to fetch.
        self.part_bytes = sizes.into_iter().min().unwrap_or(0).clamp(PART_BYTES_MIN, FETCH_BYTES_MAX / 2);
        Ok(())
    }

    /// What suits a parquet file: a page's share of it, or else a row group's.
    fn part_bytes_for(&self, web: &dyn Web, shard: &Shard) -> Result<u64, DatasetError> {
        let (footer, metadata) = shard.footer(web)?;
        let column =
            metadata.row_groups().first().and_then(|group| Column::of(web, shard, group, &self.column));
        let pieces = column.map_or(Ok(1), |column| column.pieces())?;
        let group_bytes = shard.bytes / metadata.num_row_groups().max(1) as u64;
        Ok((group_bytes / pieces).max(PART_PER_FOOTER_MIN * footer.len() as u64))
    }

    /// Some parts that have text, and what share of all parts was read to find them. Where most shards are bad, the column
    /// or the format is wrong.
    fn read_some(&self, web: &dyn Web, rng: &mut Rng) -> Result<(Vec<Documents>, f64), DatasetError> {
        let (parts, mut tried, mut sampled) = (Parts::of(self), BTreeSet::new(), Vec::<Documents>::new());
        let (mut sound, mut bad) = (0, BTreeMap::new());
        while sampled.len() < SAMPLED_PARTS
            && tried.len() < TRIES_MAX
            && bad.len() < sampled.len() + SAMPLED_FOOTERS
            && sampled.iter().map(|part| part.text.len()).sum::<usize>() < SAMPLED_TEXT_BYTES_MAX
        {
            // A part may take many small requests, so as many are read at once as could all be needed.
            let (mut batch, mut bytes) = (Vec::new(), 0);
            while sampled.len() + batch.len() < SAMPLED_PARTS
                && bytes < SAMPLED_TEXT_BYTES_MAX as u64 / PACKING_USUAL
                && let Some(part) =
                    parts.pick(rng, |part| !tried.contains(&part) && !bad.contains_key(&parts.locate(part).0))
            {
                tried.insert(part);
                batch.push(parts.locate(part));
                let shard = &self.shards[parts.locate(part).0];
                bytes += shard.bytes / self.parts_of(shard);
            }
            if batch.is_empty() {
                break;
            }
            for (&(shard, _), outcome) in batch.iter().zip(self.read_at_once(web, &batch)) {
                match outcome {
                    Ok(documents) => {
                        sound += 1;
                        sampled.extend(Some(documents).filter(|documents| !documents.text.is_empty()));
                    }
                    Err(
                        error @ (DatasetError::Fetch(_, FetchError::Unavailable(_))
                        | DatasetError::NotStreamable(..)),
                    ) => {
                        return Err(error);
                    }
                    Err(error) => drop(bad.insert(shard, error)),
                }
            }
        }
        if bad.len() >= sampled.len() {
            return Err(bad.into_values().next().unwrap_or(DatasetError::NoShardLeft));
        }
        bad.values().for_each(|error| eprintln!("Warning: members will skip a shard. {error}"));
        Ok((sampled, f64::from(sound) / parts.count() as f64))
    }

    /// Each part is a shard's number, and a place in that.
    fn read_at_once(&self, web: &dyn Web, parts: &[(usize, u64)]) -> Vec<Result<Documents, DatasetError>> {
        std::thread::scope(|scope| {
            let read = |&(shard, place): &(usize, u64)| {
                scope.spawn(move || self.read(web, &self.shards[shard], place))
            };
            let threads = Vec::from_iter(parts.iter().map(read));
            threads.into_iter().map(|thread| thread.join().expect("a reader's panics are caught")).collect()
        })
    }
}

/// An equal share from each part, of whole rows. If the first is longer than that, it is cut, unless it is a chat.
fn first_documents(sampled: &[Documents], all_text_bytes: u64) -> Vec<u8> {
    let share =
        HELD_OUT_BYTES.min((all_text_bytes * HELD_OUT_PERCENT / 100) as usize).div_ceil(sampled.len());
    let mut held_out = Vec::new();
    for Documents { text, .. } in sampled {
        let mut ends = rows(text).scan(0, |end, row| {
            *end += row.len();
            Some(*end)
        });
        let first = ends.next().unwrap_or(0);
        if first <= share || is_chat(text) {
            held_out.extend(&text[..ends.take_while(|&end| end <= share).last().unwrap_or(first)]);
        } else {
            held_out.extend(&text[..crate::cut::cut_before(text, share)]);
            held_out.push(END_OF_TEXT);
        }
    }
    held_out
}
