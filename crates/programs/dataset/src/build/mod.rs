//! Turns sources into a corpus, one after another, and goes on from where an earlier attempt was cut off.

mod pipeline;

use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;

use hivemesh_corpus::limits::VOLUME_BYTES;
use hivemesh_corpus::{Attachment, Digest, Manifest, Source, Token};
use hivemesh_world::format::Format;
use serde::{Deserialize, Serialize};

use crate::files::{self, DataFile, FileList};
use crate::location::Location;
use crate::read::{Skipped, read};
use crate::staging::{Staging, read_progress};
use crate::stream::Cursor;
use crate::whole::{TEXT_BYTES_MIN, read_documents};
use crate::{ChatTemplate, DatasetError, Tokenizer, card, chat, discard};

const FORMAT: Format<BuildState> = Format::new("corpus-progress", 3);
/// Taken from the ends of the sources. A quarter of a million words measure a loss to a fraction of a percent.
pub(crate) const HELD_OUT_BYTES: usize = 1 << 20;
/// From each source that is added later.
const ADDED_HELD_OUT_BYTES: usize = HELD_OUT_BYTES / 4;
/// For text that the organiser chose.
pub(crate) const HELD_OUT_BYTES_MAX: usize = 16 << 20;
pub(crate) const PREVIEW_TOKENS: usize = 200;

/// A file, a folder or a glob, written `PATH[#COLUMN][:WEIGHT]`.
#[derive(Clone, Debug)]
pub struct Input {
    /// With its `#COLUMN`, if it has one.
    pub path: PathBuf,
    /// Relative to the other inputs, and to the whole of an earlier corpus as 1. Without one, by its size.
    pub weight: Option<f64>,
}

pub struct BuildJob<'a> {
    pub inputs: &'a [Input],
    /// Of the tables among them that name none.
    pub column: &'a str,
    pub tokenizer: &'a Tokenizer,
    /// It travels with the corpus, whether or not there are chats yet.
    pub chat_template: Option<&'a Arc<ChatTemplate>>,
    /// The model's. A source must be longer.
    pub context: usize,
    /// Text to score on, in place of the sources' ends.
    pub held_out: Option<&'a Path>,
    /// The corpus to add to. It keeps its tokenizer and its held-out text, so that losses stay comparable. The
    /// inputs' ends are held out apart from that.
    pub base: Option<&'a Manifest>,
    /// All that it holds out, which is left out of the inputs.
    pub base_held_out: &'a [u8],
    /// The list of the export that the run starts from, which travels with a new corpus.
    pub earlier_contributors: &'a [u8],
    /// How much the swarm is to keep, if there is a mirror for the rest.
    pub replicated_bytes: Option<u64>,
    pub staging: &'a Path,
}

/// In bytes of the input files.
#[derive(Clone, Copy)]
pub struct BuildProgress {
    pub done: u64,
    pub total: u64,
    /// The files are being read for their ends, and will be read again to be stored.
    pub is_first_pass: bool,
}

pub struct Built {
    pub manifest: Manifest,
    pub digest: Digest,
    /// One for each input.
    pub reports: Vec<SourceReport>,
    pub held_out_bytes: usize,
    /// Those that an earlier attempt had stored.
    pub resumed_tokens: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SourceReport {
    pub files: usize,
    /// A dataset's card, its other splits and the like.
    pub left_out: Vec<String>,
    pub skipped: Skipped,
    pub documents: u64,
    pub text_bytes: u64,
    /// The first tokens, turned back into text.
    pub preview: String,
}

/// All that is needed to resume a build. It is saved after each volume.
#[derive(Serialize, Deserialize)]
struct BuildState {
    /// Of the job and its files.
    fingerprint: Digest,
    manifest: Manifest,
    held_out: Vec<u8>,
    /// One for each input that has been begun.
    reports: Vec<SourceReport>,
    /// Within the last of them, unless it is finished: a chunk, and how many bytes of its tokens are stored.
    position: Option<(Cursor, usize)>,
}

impl Input {
    /// What the source that is made from this path is called.
    pub fn name_of(path: &Path) -> String {
        Location::parse(path).name().chars().take(Source::NAME_CHARS_MAX).collect()
    }
}

impl FromStr for Input {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let weighted = text.rsplit_once(':').filter(|_| !Path::new(text).exists());
        match weighted.and_then(|(path, weight)| Some((path, weight.parse::<f64>().ok()?))) {
            Some((path, weight)) if (1e-9..=1e9).contains(&weight) => {
                Ok(Self { path: path.into(), weight: Some(weight) })
            }
            Some(_) => Err("a weight must be a positive number"),
            None => Ok(Self { path: text.into(), weight: None }),
        }
    }
}

/// Leaves the pieces in `job.staging`, to be published. An error in the data leaves nothing, and after any other
/// the work is [put aside](put_aside).
pub fn build(job: &BuildJob, progress: &(dyn Fn(BuildProgress) + Sync)) -> Result<Built, DatasetError> {
    if job.inputs.iter().any(|input| input.weight.is_some() != job.inputs[0].weight.is_some()) {
        return Err(DatasetError::Weights);
    }
    let list = |input: &Input| files::list_without(&input.path, job.held_out, job.column);
    let mut file_lists = job.inputs.iter().map(list).collect::<Result<Vec<_>, _>>()?;
    file_lists.iter_mut().try_for_each(|(files, _)| look_into(files, job.chat_template))?;
    let held_out =
        job.held_out.map(|path| read_documents(path, job.column, job.chat_template, HELD_OUT_BYTES_MAX));
    let held_out = held_out.transpose()?.unwrap_or_default();

    let staging = Staging::open(job.staging)?;
    let built = job
        .resume(&staging, &file_lists, held_out)
        .and_then(|state| job.finish(state, &staging, &file_lists, progress));
    drop(staging);
    built.inspect_err(
        |error| if error.is_the_systems() { put_aside(job.staging) } else { discard(job.staging) },
    )
}

/// Finds a missing column or a truncated download now, and not after hours. Only a source of chats keeps the template.
fn look_into(files: &mut [DataFile], template: Option<&Arc<ChatTemplate>>) -> Result<(), DatasetError> {
    let mut has_chats = false;
    for (index, file) in files.iter_mut().enumerate() {
        file.chat_template = template.cloned();
        if file.table().is_some() || (index == 0 && template.is_some()) {
            read(file, &mut |chunk| {
                has_chats |= chat::has_chats(&chunk.text);
                false
            })?;
        }
    }
    files.iter_mut().filter(|_| !has_chats).for_each(|file| file.chat_template = None);
    Ok(())
}

fn are_chats(files: &[DataFile]) -> bool {
    files.iter().any(|file| file.chat_template.is_some())
}

/// Keeps an unpublished corpus for the next attempt, unless that would gain too little by it.
pub fn put_aside(staging: &Path) {
    if read_progress(staging).is_ok() && resumable_tokens(staging).is_none() {
        discard(staging);
    }
}

/// What an attempt has stored there, if that is a volume or more.
pub fn resumable_tokens(staging: &Path) -> Option<u64> {
    let BuildState { manifest, reports, .. } = FORMAT.decode(&read_progress(staging).ok()??).ok()?;
    let tokens: u64 = manifest.sources.iter().rev().take(reports.len()).map(Source::tokens).sum();
    (tokens * manifest.token_bytes() as u64 >= VOLUME_BYTES as u64).then_some(tokens)
}

/// Stores the finished manifest. A new corpus also gets its tokenizer, its held-out text and its earlier contributors.
pub(crate) fn attach_and_name(
    staging: &Staging,
    manifest: &mut Manifest,
    tokenizer: &Tokenizer,
    chat_template: Option<&ChatTemplate>,
    attachments: Option<(&[u8], &[u8])>,
) -> Result<Digest, DatasetError> {
    if let Some(template) = chat_template.filter(|_| !manifest.has(Attachment::ChatTemplate)) {
        staging.store(&manifest.attach(Attachment::ChatTemplate, template.source().as_bytes()))?;
    }
    if let Some((held_out, earlier_contributors)) = attachments {
        let tokens = Token::FORMAT.encode(&tokenizer.measure(held_out)?);
        staging.store(&manifest.attach(Attachment::Tokenizer, tokenizer.json()))?;
        staging.store(&manifest.attach(Attachment::HeldOutText, held_out))?;
        staging.store(&manifest.attach(Attachment::HeldOutTokens, &tokens))?;
        staging.store(&manifest.attach(Attachment::EarlierContributors, earlier_contributors))?;
    }
    manifest.end_of_text = tokenizer.end_of_text().map(|(id, _)| id);
    let piece = manifest.encode()?;
    let digest = piece.digest;
    staging.store(&[piece]).map(|()| digest)
}

impl BuildJob<'_> {
    fn resume(
        &self,
        staging: &Staging,
        file_lists: &[FileList],
        held_out: Vec<u8>,
    ) -> Result<BuildState, DatasetError> {
        let Self { inputs, column, base, replicated_bytes, .. } = self;
        let files: Vec<_> = file_lists
            .iter()
            .flat_map(|(files, _)| files)
            .map(|file| (&file.path, file.bytes, file.modified))
            .collect();
        // Earlier releases read some files otherwise, so their work is not gone on with.
        let (end, template) = (self.tokenizer.end_of_text(), self.chat_template.map(|one| one.source()));
        let words = format!(
            "with chats {template:?} {inputs:?} {column} {end:?} {base:?} {replicated_bytes:?} {files:?}"
        );
        let fingerprint = Digest::of(&[words.as_bytes(), self.tokenizer.json(), &held_out].concat());
        let saved = read_progress(self.staging)?.and_then(|progress| FORMAT.decode(&progress).ok());
        if let Some(mut state) = saved.filter(|state| state.fingerprint == fingerprint) {
            // The record has only what every kind of manifest has.
            base.iter().for_each(|base| state.manifest.take_extras_of(base));
            let begun = state.manifest.sources.iter_mut().skip(base.map_or(0, |base| base.sources.len()));
            begun.zip(file_lists).for_each(|(source, (files, _))| source.is_of_chats = are_chats(files));
            return Ok(state);
        }
        staging.clear()?;
        let manifest = base.cloned().unwrap_or_else(|| Manifest::new(self.tokenizer.token_bytes()));
        Ok(BuildState { fingerprint, manifest, held_out, reports: Vec::new(), position: None })
    }

    fn finish(
        &self,
        mut state: BuildState,
        staging: &Staging,
        file_lists: &[FileList],
        progress: &(dyn Fn(BuildProgress) + Sync),
    ) -> Result<Built, DatasetError> {
        let old_sources = self.base.map_or(0, |base| base.sources.len());
        let resumed_tokens = state.manifest.sources[old_sources..].iter().map(Source::tokens).sum();
        let size = |file_lists: &[FileList]| {
            file_lists.iter().flat_map(|(files, _)| files).map(|file| file.bytes).sum::<u64>()
        };
        // Any source may repeat an end, so all of them are needed before the first is stored.
        if state.reports.is_empty() && self.held_out.is_none() {
            for (index, (input, (files, _))) in self.inputs.iter().zip(file_lists).enumerate() {
                let (before, total) = (size(&file_lists[..index]), size(file_lists));
                let tell = |done| progress(BuildProgress { done: before + done, total, is_first_pass: true });
                if let bytes @ 1.. = self.held_out_bytes(input) {
                    state.held_out.extend(pipeline::find_end(files, bytes, &tell)?);
                }
                state.manifest.held_out_ends.push(state.held_out.len() as u32);
            }
        }
        let finished = state.reports.len() - usize::from(state.position.is_some());
        for (index, (input, (files, left_out))) in
            self.inputs.iter().zip(file_lists).enumerate().skip(finished)
        {
            if state.position.is_none() {
                let mut source = Source::new(Input::name_of(&input.path), 0.0);
                source.is_of_chats = are_chats(files);
                state.manifest.sources.push(source);
                let left_out = left_out.iter().map(|file| file.path.display().to_string()).collect();
                state.reports.push(SourceReport { files: files.len(), left_out, ..SourceReport::default() });
            }
            let (before, total) = (size(&file_lists[..index]), size(file_lists));
            pipeline::run(self, files, self.held_out_bytes(input), staging, &mut state, &|done| {
                progress(BuildProgress { done: before + done, total, is_first_pass: false })
            })?;
            let source = &mut state.manifest.sources[old_sources + index];
            if state.reports[index].text_bytes < TEXT_BYTES_MIN || source.tokens() <= self.context as u64 {
                return Err(DatasetError::TooShort(input.path.clone(), TEXT_BYTES_MIN));
            }
            source.weight = self.weight(input, source.tokens());
            let SourceReport { documents, skipped, .. } = &state.reports[index];
            if let Some(warning) = card::check(left_out, documents + skipped.rows) {
                eprintln!("Warning: {warning}");
            }
            staging.save_progress(&FORMAT.encode(&state))?;
        }

        let BuildState { mut manifest, held_out, reports, .. } = state;
        if let Some(base) = self.base {
            let (ends, mut start) = (manifest.held_out_ends.split_off(base.held_out_ends.len()), 0);
            for (source, end) in (old_sources..).zip(ends) {
                let text = &held_out[std::mem::replace(&mut start, end as usize)..end as usize];
                if !text.is_empty() {
                    let tokens = Token::FORMAT.encode(&self.tokenizer.measure(text)?);
                    staging.store(&manifest.attach(Attachment::AddedHeldOutText(source), text))?;
                    staging.store(&manifest.attach(Attachment::AddedHeldOutTokens(source), &tokens))?;
                }
            }
        }
        let template = self.chat_template.map(Arc::as_ref);
        let attachments = self.base.is_none().then_some((&held_out[..], self.earlier_contributors));
        let digest = attach_and_name(staging, &mut manifest, self.tokenizer, template, attachments)?;
        Ok(Built { manifest, digest, reports, held_out_bytes: held_out.len(), resumed_tokens })
    }

    fn weight(&self, input: &Input, tokens: u64) -> f64 {
        let Some(base) = self.base else { return input.weight.unwrap_or(tokens as f64) };
        let old_weight: f64 = base.sources.iter().map(|source| source.weight).sum();
        let old_tokens: u64 = base.sources.iter().map(Source::tokens).sum();
        old_weight * input.weight.unwrap_or(tokens as f64 / old_tokens as f64)
    }

    /// From the end of an input. One that is named as an earlier source may be that again, and must then give the same
    /// pieces, whatever it was added with.
    fn held_out_bytes(&self, input: &Input) -> usize {
        let Some(base) = self.base else {
            return if self.held_out.is_some() { 0 } else { HELD_OUT_BYTES / self.inputs.len() };
        };
        let namesake = base.sources.iter().rposition(|source| source.name == Input::name_of(&input.path));
        if namesake.is_none_or(|source| base.has(Attachment::AddedHeldOutText(source))) {
            ADDED_HELD_OUT_BYTES
        } else {
            0
        }
    }

    /// The first so many of each source.
    fn replicated_volumes(&self) -> usize {
        let volumes = |bytes: u64| bytes.div_ceil((VOLUME_BYTES * self.inputs.len()) as u64) as usize;
        self.replicated_bytes.map_or(usize::MAX, volumes)
    }
}
