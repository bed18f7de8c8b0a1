//! The list of a corpus's pieces. Its hash is in the run file, and vouches for every token.
//!
//! A corpus has sources, which are mixed by their shares. A source is a sequence of volumes, and each
//! volume is dealt into chunks. The manifest lists a replicated volume's chunks itself, and the swarm keeps
//! copies of them. For a mirrored volume it lists only an index of the chunks, so that one piece can
//! describe terabytes. The first source may instead be [streamed](crate::streaming), and has no volumes.

use std::ops::Range;

use bytes::Bytes;
use hivemesh_world::format::{Format, Unreadable};
use serde::{Deserialize, Serialize};

use crate::limits::{CHUNK_BYTES_MIN, PASSAGE_TOKENS, PIECE_BYTES_MAX, PIECES_MAX, VOLUME_BYTES};
use crate::streaming::Streamed;
use crate::{Digest, Piece};

const FORMAT: Format<Manifest> = Format::new("manifest", 3).reading_older(from_version_1);
/// It is a kind of its own, so that a release which can't stream refuses it, and other manifests keep their bytes.
const STREAMED_FORMAT: Format<(Manifest, Streamed)> = Format::new("streamed manifest", 1);
/// The same goes for one with a chat template, or with held-out text for a source that was added.
const EXTENDED_FORMAT: Format<(Manifest, Extras)> = Format::new("extended manifest", 1);
pub(crate) const INDEX: Format<Vec<Digest>> = Format::new("index", 1);
/// Each source costs a trainer a working set.
pub const SOURCES_MAX: usize = 16;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    /// Chunks hold tokens, not text, so volunteers need no tokenizer. Each is this many bytes, little-endian.
    pub(crate) token_bytes: u8,
    /// The size of the largest replicated piece.
    pub(crate) piece_bytes: u32,
    /// The replicated pieces.
    pub(crate) pieces: Vec<Digest>,
    /// The pieces that make up each [`Attachment`], end to end.
    attachments: [Range<usize>; 4],
    pub sources: Vec<Source>,
    /// The token that ends each document. Manifests of version 1 didn't say.
    pub end_of_text: Option<u32>,
    /// Where each source's share of the held-out text ends, in bytes. Empty if that text is not from the sources.
    pub held_out_ends: Vec<u32>,
    #[serde(skip)]
    chat_template: Range<usize>,
}

/// The fields that a file has after the manifest.
#[derive(Serialize, Deserialize)]
struct Extras {
    streamed: Option<Streamed>,
    chat_template: Range<usize>,
    /// Each one's `is_of_chats` and `held_out`.
    sources: Vec<(bool, [Range<usize>; 2])>,
}

fn from_version_1(_: u16, body: &[u8]) -> Option<Manifest> {
    let (token_bytes, piece_bytes, pieces, [tokenizer, text, tokens], sources): (_, _, _, [_; 3], _) =
        postcard::from_bytes(body).ok()?;
    let attachments = [tokenizer, text, tokens, 0..0];
    Some(Manifest {
        token_bytes,
        piece_bytes,
        pieces,
        attachments,
        sources,
        end_of_text: None,
        held_out_ends: Vec::new(),
        chat_template: 0..0,
    })
}

/// Who keeps a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VolumeStorage {
    /// The swarm does, on several disks.
    Replicated,
    /// A web server does.
    Mirrored,
}

/// A file that travels with the corpus, and is not trained on.
#[derive(Clone, Copy)]
pub enum Attachment {
    /// `tokenizer.json`; empty for one token a byte.
    Tokenizer,
    HeldOutText,
    /// The same text as [`Token`](crate::Token)s, for nodes that score it and have no tokenizer.
    HeldOutTokens,
    /// The `contributors.json` of the export that the run started from.
    EarlierContributors,
    /// Jinja. Unlike those above, it may first come with text that is added.
    ChatTemplate,
    /// The end of the source at this place, if that was added to a running swarm. It has a curve of its own, and no part in the run's.
    AddedHeldOutText(usize),
    AddedHeldOutTokens(usize),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Source {
    pub name: String,
    /// How often a training sequence comes from here, relative to the other sources, before any [`Mix`](crate::Mix).
    pub weight: f64,
    pub(crate) volumes: Vec<Volume>,
    /// Only the first source's. A file has it after the manifest.
    #[serde(skip)]
    streamed: Option<Streamed>,
    /// Its tokens are then four bytes each, and may have [`Token::UNLEARNED`](crate::Token::UNLEARNED).
    #[serde(skip)]
    pub is_of_chats: bool,
    /// The pieces of [`Attachment::AddedHeldOutText`], and of its tokens.
    #[serde(skip)]
    held_out: [Range<usize>; 2],
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Volume {
    pub tokens: u32,
    pub chunks: Chunks,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Chunks {
    /// A range of the manifest's pieces.
    Replicated(Range<usize>),
    /// The index that lists them.
    Mirrored(Digest),
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum TooLarge {
    #[error("the swarm can keep {} GB of tokens by itself; give less, or a mirror with --url", PIECES_MAX / 1000)]
    ForTheSwarm,
    #[error("a corpus may have about 3 TB of tokens, from {SOURCES_MAX} sources; give less")]
    ForAnyRun,
}

fn slices(file: &[u8]) -> Vec<Piece> {
    file.chunks(CHUNK_BYTES_MIN).map(|slice| Piece::new(slice.into(), Digest::file_name)).collect()
}

impl Manifest {
    pub fn new(token_bytes: usize) -> Self {
        let (pieces, attachments, sources) = Default::default();
        Self {
            token_bytes: token_bytes as u8,
            piece_bytes: 1,
            pieces,
            attachments,
            sources,
            end_of_text: None,
            held_out_ends: Vec::new(),
            chat_template: 0..0,
        }
    }

    /// Deals up to [`VOLUME_BYTES`] of tokens into chunks, and returns the pieces that are to be stored.
    pub fn add_volume(&mut self, source: usize, tokens: &[u8], storage: VolumeStorage) -> Vec<Piece> {
        let replicated = storage == VolumeStorage::Replicated;
        let width = self.token_bytes_of(source);
        let (passage_bytes, count) =
            (PASSAGE_TOKENS * width, self.chunks_in(source, (tokens.len() / width) as u32));
        let chunks = (0..count)
            .map(|chunk| Vec::from_iter(tokens.chunks(passage_bytes).skip(chunk).step_by(count)).concat());
        let path = if replicated { Digest::file_name } else { Digest::nested_name };
        let mut pieces: Vec<_> = chunks.map(|chunk| Piece::new(chunk, path)).collect();
        let chunks = if replicated {
            Chunks::Replicated(self.list(&pieces))
        } else {
            pieces.push(Piece::new(INDEX.encode(&pieces.iter().map(|chunk| chunk.digest).collect()), path));
            Chunks::Mirrored(pieces[count].digest)
        };
        let tokens = (tokens.len() / width) as u32;
        self.sources[source].volumes.push(Volume { tokens, chunks });
        pieces
    }

    /// How many chunks a volume of this many tokens has.
    pub(crate) fn chunks_in(&self, source: usize, tokens: u32) -> usize {
        let bytes = tokens as usize * self.token_bytes_of(source);
        bytes.div_ceil(if bytes < VOLUME_BYTES { CHUNK_BYTES_MIN } else { PIECE_BYTES_MAX })
    }

    /// Returns the pieces that are to be stored.
    pub fn attach(&mut self, attachment: Attachment, file: &[u8]) -> Vec<Piece> {
        let pieces = slices(file);
        let listed = self.list(&pieces);
        *match attachment {
            Attachment::Tokenizer => &mut self.attachments[0],
            Attachment::HeldOutText => &mut self.attachments[1],
            Attachment::HeldOutTokens => &mut self.attachments[2],
            Attachment::EarlierContributors => &mut self.attachments[3],
            Attachment::ChatTemplate => &mut self.chat_template,
            Attachment::AddedHeldOutText(source) => &mut self.sources[source].held_out[0],
            Attachment::AddedHeldOutTokens(source) => &mut self.sources[source].held_out[1],
        } = listed;
        pieces
    }

    fn place_of(&self, attachment: Attachment) -> Range<usize> {
        let added = |source: usize, file: usize| {
            self.sources.get(source).map_or(0..0, |one| one.held_out[file].clone())
        };
        match attachment {
            Attachment::Tokenizer => self.attachments[0].clone(),
            Attachment::HeldOutText => self.attachments[1].clone(),
            Attachment::HeldOutTokens => self.attachments[2].clone(),
            Attachment::EarlierContributors => self.attachments[3].clone(),
            Attachment::ChatTemplate => self.chat_template.clone(),
            Attachment::AddedHeldOutText(source) => added(source, 0),
            Attachment::AddedHeldOutTokens(source) => added(source, 1),
        }
    }

    pub fn has(&self, attachment: Attachment) -> bool {
        !self.place_of(attachment).is_empty()
    }

    /// For a manifest that was made from `base`, and has been through serde since.
    pub fn take_extras_of(&mut self, base: &Self) {
        self.set_extras(base.extras());
    }

    fn extras(&self) -> Extras {
        let sources =
            self.sources.iter().map(|source| (source.is_of_chats, source.held_out.clone())).collect();
        Extras { streamed: self.streamed().cloned(), chat_template: self.chat_template.clone(), sources }
    }

    fn set_extras(&mut self, Extras { mut streamed, chat_template, sources }: Extras) {
        self.chat_template = chat_template;
        for (source, (is_of_chats, held_out)) in self.sources.iter_mut().zip(sources) {
            (source.streamed, source.is_of_chats, source.held_out) = (streamed.take(), is_of_chats, held_out);
        }
    }

    /// Makes the first source a streamed one, with this `list` of shards. Returns the pieces that are to be stored.
    pub fn add_stream(&mut self, name: String, list: &[u8], tokens: u64) -> Vec<Piece> {
        let pieces = slices(list);
        let streamed = Some(Streamed { list: self.list(&pieces), tokens });
        self.sources.insert(0, Source { streamed, ..Source::new(name, tokens as f64) });
        pieces
    }

    pub(crate) fn streamed(&self) -> Option<&Streamed> {
        self.sources.first()?.streamed.as_ref()
    }

    fn list(&mut self, pieces: &[Piece]) -> Range<usize> {
        self.piece_bytes =
            pieces.iter().map(|piece| piece.bytes.len() as u32).fold(self.piece_bytes, u32::max);
        self.pieces.extend(pieces.iter().map(|piece| piece.digest));
        self.pieces.len() - pieces.len()..self.pieces.len()
    }

    /// The manifest as a piece, whose digest names the corpus.
    pub fn encode(&self) -> Result<Piece, TooLarge> {
        let is_extended = self.has(Attachment::ChatTemplate)
            || self.sources.iter().any(|source| source.is_of_chats || !source.held_out[0].is_empty());
        let file = match self.streamed() {
            _ if is_extended => EXTENDED_FORMAT.encode(&(self.clone(), self.extras())),
            Some(streamed) => STREAMED_FORMAT.encode(&(self.clone(), streamed.clone())),
            None => FORMAT.encode(self),
        };
        if self.pieces.len() > PIECES_MAX {
            Err(TooLarge::ForTheSwarm)
        } else if file.len() > PIECE_BYTES_MAX || self.sources.len() > SOURCES_MAX {
            Err(TooLarge::ForAnyRun)
        } else {
            Ok(Piece::new(file, Digest::file_name))
        }
    }

    pub fn decode(file: &[u8]) -> Result<Self, Unreadable> {
        let manifest = match STREAMED_FORMAT.decode(file) {
            Ok((mut manifest, streamed)) => {
                manifest.sources.first_mut().ok_or(Unreadable::Damaged)?.streamed = Some(streamed);
                manifest
            }
            Err(Unreadable::Damaged) => match EXTENDED_FORMAT.decode(file) {
                Ok((mut manifest, extras)) => {
                    manifest.set_extras(extras);
                    manifest
                }
                Err(Unreadable::Damaged) => FORMAT.decode(file)?,
                Err(why) => return Err(why),
            },
            Err(why) => return Err(why),
        };
        let is_listed = |range: &Range<usize>| manifest.pieces.get(range.clone()).is_some();
        let is_valid = |source: &Source| {
            source.weight.is_finite() && source.replicated().chain(&source.held_out).all(is_listed)
        };
        let is_valid = (1..=4).contains(&manifest.token_bytes)
            && (1..=PIECE_BYTES_MAX).contains(&(manifest.piece_bytes as usize))
            && manifest.pieces.len() <= PIECES_MAX
            && manifest.attachments.iter().chain([&manifest.chat_template]).all(is_listed)
            && manifest.streamed().is_none_or(|streamed| is_listed(&streamed.list))
            && manifest.sources.len() <= SOURCES_MAX
            && manifest.held_out_ends.len() <= manifest.sources.len()
            && manifest.sources.iter().all(is_valid);
        if is_valid { Ok(manifest) } else { Err(Unreadable::Damaged) }
    }

    /// Joins an attachment's pieces, from wherever `fetch` finds them. `None` if one can't be had.
    pub async fn attachment<F: Future<Output = Option<Bytes>>>(
        &self,
        attachment: Attachment,
        fetch: impl Fn(Digest) -> F,
    ) -> Option<Vec<u8>> {
        self.join(self.place_of(attachment), fetch).await
    }

    pub(crate) async fn join<F: Future<Output = Option<Bytes>>>(
        &self,
        pieces: Range<usize>,
        fetch: impl Fn(Digest) -> F,
    ) -> Option<Vec<u8>> {
        let mut file = Vec::new();
        for &digest in &self.pieces[pieces] {
            file.extend(fetch(digest).await.filter(|piece| Digest::of(piece) == digest)?);
        }
        Some(file)
    }

    pub(crate) fn pieces_of_attachment(&self, attachment: Attachment) -> &[Digest] {
        &self.pieces[self.place_of(attachment)]
    }

    /// Whether two of its sources are made of the same pieces.
    pub fn is_same_text(&self, one: &Source, other: &Source) -> bool {
        self.pieces_of(one) == self.pieces_of(other)
    }

    /// How many of the first sources are the same text in both.
    pub(crate) fn sources_shared_with(&self, other: &Self) -> usize {
        let pairs = self.sources.iter().zip(&other.sources);
        pairs.take_while(|(own, others)| self.pieces_of(own) == other.pieces_of(others)).count()
    }

    fn pieces_of(&self, source: &Source) -> Vec<Digest> {
        let replicated = source.replicated().flat_map(|range| &self.pieces[range.clone()]).copied();
        replicated.chain(source.mirrored().map(|(index, _)| index)).collect()
    }

    /// The same, though one may be mirrored where the other is replicated.
    pub fn has_same_tokens(&self, one: &Source, other: &Source) -> bool {
        let index = |volume: &Volume| match &volume.chunks {
            Chunks::Replicated(range) => Digest::of(&INDEX.encode(&self.pieces[range.clone()].to_vec())),
            Chunks::Mirrored(index) => *index,
        };
        one.volumes.iter().map(index).eq(other.volumes.iter().map(index))
    }

    pub fn token_bytes(&self) -> usize {
        self.token_bytes.into()
    }

    pub fn token_bytes_of(&self, source: usize) -> usize {
        if self.sources.get(source).is_some_and(|source| source.is_of_chats) { 4 } else { self.token_bytes() }
    }

    pub fn tokens(&self) -> u64 {
        self.sources.iter().map(Source::tokens).sum()
    }

    /// The tokens that are in mirrored volumes, which the swarm doesn't undertake to keep.
    pub fn mirrored_tokens(&self) -> u64 {
        self.sources.iter().map(Source::mirrored_tokens).sum()
    }
}

impl Source {
    pub const NAME_CHARS_MAX: usize = 40;

    pub fn new(name: String, weight: f64) -> Self {
        Self {
            name,
            weight,
            volumes: Vec::new(),
            streamed: None,
            is_of_chats: false,
            held_out: Default::default(),
        }
    }

    /// Its count of tokens is then an estimate.
    pub fn is_streamed(&self) -> bool {
        self.streamed.is_some()
    }

    pub fn volumes(&self) -> usize {
        self.volumes.len()
    }

    pub fn tokens(&self) -> u64 {
        let stored = || self.volumes.iter().map(|volume| u64::from(volume.tokens)).sum();
        self.streamed.as_ref().map_or_else(stored, |streamed| streamed.tokens)
    }

    pub(crate) fn replicated(&self) -> impl Iterator<Item = &Range<usize>> {
        self.volumes.iter().filter_map(|volume| match &volume.chunks {
            Chunks::Replicated(chunks) => Some(chunks),
            Chunks::Mirrored(_) => None,
        })
    }

    /// Each mirrored volume's index, and its number of tokens.
    pub(crate) fn mirrored(&self) -> impl Iterator<Item = (Digest, u32)> {
        self.volumes.iter().filter_map(|volume| match volume.chunks {
            Chunks::Replicated(_) => None,
            Chunks::Mirrored(index) => Some((index, volume.tokens)),
        })
    }

    pub(crate) fn mirrored_tokens(&self) -> u64 {
        self.mirrored().map(|(_, tokens)| u64::from(tokens)).sum()
    }
}

#[test]
fn golden() {
    hivemesh_testbed::golden::file(&FORMAT);
    hivemesh_testbed::golden::file(&STREAMED_FORMAT);
    hivemesh_testbed::golden::file(&EXTENDED_FORMAT);
    hivemesh_testbed::golden::file(&INDEX);
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn manifest(token_bytes: usize) -> Manifest {
        Manifest { sources: vec![Source::new("text".into(), 1.0)], ..Manifest::new(token_bytes) }
    }

    #[test]
    fn chunks_hold_every_token_once_and_each_samples_the_whole_volume() {
        let tokens: Vec<u8> = (0..1_000_003).map(|at| (at / 100_000) as u8).collect();
        let chunks = manifest(1).add_volume(0, &tokens, VolumeStorage::Replicated);
        assert_eq!(chunks.len(), 4);
        assert!(chunks.iter().all(|chunk| (0..10).all(|tenth| chunk.bytes.contains(&tenth))));
        let mut all: Vec<u8> = chunks.into_iter().flat_map(|chunk| chunk.bytes).collect();
        all.sort_unstable();
        assert_eq!(all, tokens);
    }

    #[test]
    fn one_piece_describes_three_terabytes_and_no_more_than_fit() {
        let volume = Volume { tokens: VOLUME_BYTES as u32 / 2, chunks: Chunks::Mirrored(Digest::of(b"")) };
        let mut manifest = manifest(2);
        manifest.pieces = vec![Digest::of(b""); 2048];
        manifest.sources[0].volumes = vec![volume.clone(); 3_000_000_000_000 / VOLUME_BYTES];
        assert_eq!(Manifest::decode(&manifest.encode().unwrap().bytes).as_ref(), Ok(&manifest));
        manifest.sources[0].volumes = vec![volume; 4_000_000_000_000 / VOLUME_BYTES];
        assert_eq!(manifest.encode().err(), Some(TooLarge::ForAnyRun));
    }

    proptest! {
        #[test]
        fn a_damaged_manifest_is_refused_or_still_safe_to_use(at: prop::sample::Index, byte: u8) {
            let mut manifest = manifest(2);
            manifest.add_volume(0, &[0; 100], VolumeStorage::Replicated);
            manifest.attach(Attachment::Tokenizer, b"{}");
            let mut bytes = manifest.encode().unwrap().bytes.to_vec();
            *at.get_mut(&mut bytes) = byte;
            if let Ok(manifest) = Manifest::decode(&bytes) {
                let ranges = manifest.sources.iter().flat_map(Source::replicated).chain(&manifest.attachments);
                prop_assert!(ranges.cloned().flatten().all(|piece| piece < manifest.pieces.len()));
                prop_assert!(manifest.token_bytes > 0);
            }
        }
    }
}
