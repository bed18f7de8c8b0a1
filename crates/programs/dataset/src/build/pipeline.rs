//! One source, from its files to stored volumes. The threads keep the chunks' order, so the corpus is the
//! same however many there are.

use std::sync::Mutex;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread;

use hivemesh_corpus::limits::{PASSAGE_TOKENS, VOLUME_BYTES};
use hivemesh_corpus::{Tokens, VolumeStorage};

use super::{BuildJob, BuildState, FORMAT, PREVIEW_TOKENS};
use crate::excerpt::Excerpt;
use crate::files::DataFile;
use crate::held_out::HeldOut;
use crate::staging::Staging;
use crate::stream::{Cursor, TextStream};
use crate::{DatasetError, Tokenizer, TokenizerError};

type Encoded = Result<Tokens, TokenizerError>;

struct PendingVolume {
    tokens: Vec<u8>,
    /// Where the next one begins, if there is one.
    next: Option<(Cursor, usize)>,
}

/// Fills in the last source and the last report of `state`. Tells `progress` how many bytes of the files are done.
pub(super) fn run(
    job: &BuildJob,
    files: &[DataFile],
    held_out_bytes: usize,
    staging: &Staging,
    state: &mut BuildState,
    progress: &(dyn Fn(u64) + Sync),
) -> Result<(), DatasetError> {
    let (cursor, stored_bytes) = state.position.clone().unwrap_or_default();
    let threads = thread::available_parallelism().map_or(1, usize::from);
    let (to_encode, texts) = sync_channel(2 * threads);
    let (to_collect, chunks) = sync_channel(2 * threads);
    let (to_store, volumes) = sync_channel(0);
    let texts = Mutex::new(texts);
    let width = state.manifest.token_bytes_of(state.manifest.sources.len() - 1);
    // That of a source which is added again would look like a stock phrase, if it were there twice.
    let is_known = memchr::memmem::find(job.base_held_out, &state.held_out).is_some();
    let scored = [job.base_held_out, if is_known { &[] } else { &state.held_out }].concat();
    let scored = HeldOut::new(&scored);
    let end = thread::scope(|scope| {
        let mut stream = TextStream::start(scope, files, cursor, held_out_bytes);
        for _ in 0..threads {
            scope.spawn(|| encode(job.tokenizer, width, &scored, &texts));
        }
        // If a later stage fails, its queue closes and these end early. Its error is the one returned.
        let reader = scope.spawn(move || {
            while let Some(next) = stream.next().transpose() {
                let (encoded, result) = sync_channel(1);
                let chunk = next.map(|(before, text)| (before, result, to_encode.send((text, encoded))));
                let has_failed = chunk.is_err();
                if to_collect.send(chunk.map(|(before, result, _)| (before, result))).is_err() || has_failed {
                    break;
                }
            }
            stream.cursor
        });
        let storer =
            scope.spawn(|| volumes.into_iter().try_for_each(|volume| store(job, staging, state, volume)));
        let collected = collect(chunks, stored_bytes, to_store, progress);
        storer.join().expect("storing doesn't panic").and(collected)?;
        Ok::<_, DatasetError>(reader.join().expect("reading doesn't panic"))
    })?;
    let report = state.reports.last_mut().expect("the source has a report");
    (report.documents, report.text_bytes, report.skipped) = (end.documents, end.text_bytes, end.skipped);
    Ok(())
}

/// The end that [`run`] will hold out. Only reading the whole source tells where that begins.
pub(super) fn find_end(
    files: &[DataFile],
    held_out_bytes: usize,
    progress: &dyn Fn(u64),
) -> Result<Vec<u8>, DatasetError> {
    thread::scope(|scope| {
        let mut stream = TextStream::start(scope, files, Cursor::default(), held_out_bytes);
        while let Some((before, _)) = stream.next()? {
            progress(before.file_bytes);
        }
        Ok(stream.held_out)
    })
}

fn encode(
    tokenizer: &Tokenizer,
    width: usize,
    held_out: &HeldOut,
    texts: &Mutex<Receiver<(Vec<Excerpt>, SyncSender<Encoded>)>>,
) {
    let next = || texts.lock().ok()?.recv().ok();
    let encode = |mut ids: Vec<u32>, excerpt: &Excerpt| {
        let before = &excerpt.with_margins[..excerpt.own.start];
        ids.extend(tokenizer.encode_after(before, &held_out.remove_from(excerpt))?);
        Ok(ids)
    };
    while let Some((excerpts, result)) = next() {
        let ids = excerpts.iter().try_fold(Vec::new(), encode);
        let _unless_the_work_has_failed = result.send(ids.map(|ids| Tokens::pack(&ids, width)));
    }
}

/// Cuts the chunks' tokens into volumes, but for the first `skipped_bytes`.
fn collect(
    chunks: Receiver<Result<(Cursor, Receiver<Encoded>), DatasetError>>,
    mut skipped_bytes: usize,
    to_store: SyncSender<PendingVolume>,
    progress: &dyn Fn(u64),
) -> Result<(), DatasetError> {
    let mut tokens = Vec::with_capacity(VOLUME_BYTES);
    for chunk in chunks {
        let (before, result) = chunk?;
        let encoded = result.recv().expect("an encoder answers every chunk")?;
        let mut taken = std::mem::take(&mut skipped_bytes);
        while let Some(filling) = encoded.bytes().get(taken..taken + VOLUME_BYTES - tokens.len()) {
            taken += filling.len();
            tokens.extend(filling);
            if to_store.send(PendingVolume { tokens, next: Some((before.clone(), taken)) }).is_err() {
                return Ok(());
            }
            tokens = Vec::with_capacity(VOLUME_BYTES);
        }
        tokens.extend(&encoded.bytes()[taken..]);
        progress(before.file_bytes);
    }
    let _unless_storing_has_failed = to_store.send(PendingVolume { tokens, next: None });
    Ok(())
}

fn store(
    job: &BuildJob,
    staging: &Staging,
    state: &mut BuildState,
    PendingVolume { tokens, next }: PendingVolume,
) -> Result<(), DatasetError> {
    let source = state.manifest.sources.len() - 1;
    let width = state.manifest.token_bytes_of(source);
    let (volumes, tokens) = (state.manifest.sources[source].volumes(), Tokens::new(tokens.into(), width));
    if let (0, Some(report)) = (volumes, state.reports.last_mut()) {
        report.preview =
            job.tokenizer.decode(&Vec::from_iter(tokens.ids(0..tokens.count().min(PREVIEW_TOKENS))))?;
    }
    // A few tokens after the last full volume are dropped, since their chunk would be too short for a sequence.
    if volumes == 0 || tokens.count() > PASSAGE_TOKENS.max(job.context) {
        let storage = if volumes < job.replicated_volumes() {
            VolumeStorage::Replicated
        } else {
            VolumeStorage::Mirrored
        };
        let pieces = state.manifest.add_volume(source, tokens.bytes(), storage);
        drop(tokens);
        state.manifest.encode()?;
        staging.store(&pieces)?;
    }
    state.position = next;
    if state.position.is_some() { staging.save_progress(&FORMAT.encode(state)) } else { Ok(()) }
}
