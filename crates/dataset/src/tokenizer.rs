//! Text to tokens and back: one token a byte, or a Hugging Face `tokenizer.json`.

use std::io;
use std::path::{Path, PathBuf};
use std::thread;

use hivemesh_corpus::{Text, Token, Tokens};
use serde_json::{Value, json};

use crate::encoder::{Encoder, cut_before, runs, word_starts};
use crate::read::BATCH_BYTES;

pub const TOKENIZER_FILE: &str = "tokenizer.json";

/// ASCII's end of text. It ends each document of a text, and is itself the token in a model of bytes.
pub const END_OF_TEXT: u8 = 3;
/// What the tokenizers of GPT-2 and Qwen, Llama 3, SentencePiece, Gemma, DeepSeek and BERT call that token.
const END_OF_TEXT_NAMES: [&str; 6] =
    ["<|endoftext|>", "<|end_of_text|>", "</s>", "<eos>", "<｜end▁of▁sentence｜>", "[SEP]"];

pub enum Tokenizer {
    Bytes,
    Learned(Box<Learned>),
}

pub struct Learned {
    pub(crate) inner: tokenizers::Tokenizer,
    pub(crate) end_of_text: Option<u32>,
    pub(crate) word_starts: Vec<u8>,
    vocab: usize,
    json: Vec<u8>,
}

#[derive(Debug, thiserror::Error)]
pub enum TokenizerError {
    #[error("can't read {0}: {1}")]
    Unreadable(PathBuf, io::Error),
    #[error("{0} is not a Hugging Face {TOKENIZER_FILE} ({1})")]
    Invalid(PathBuf, tokenizers::Error),
    #[error("the tokenizer can't read this text: {0}")]
    Failed(#[from] tokenizers::Error),
}

/// A [`Text`] as a model sees it.
pub struct Tokenized {
    pub train: Tokens,
    pub held_out: Vec<Token>,
}

impl Tokenizer {
    /// Without a file, one token a byte.
    pub fn read(path: Option<&Path>) -> Result<Self, TokenizerError> {
        let Some(path) = path else { return Ok(Self::Bytes) };
        let json = std::fs::read(path).map_err(|error| TokenizerError::Unreadable(path.into(), error))?;
        Self::from_json(json).map_err(|error| TokenizerError::Invalid(path.into(), error))
    }

    pub fn from_json(json: Vec<u8>) -> tokenizers::Result<Self> {
        let mut inner = tokenizers::Tokenizer::from_bytes(&json)?;
        inner.with_padding(None).with_truncation(None)?;
        Ok(Self::Learned(Box::new(Learned {
            end_of_text: END_OF_TEXT_NAMES.iter().find_map(|name| inner.token_to_id(name)),
            word_starts: word_starts(&inner),
            vocab: inner.get_vocab(true).into_values().max().unwrap_or(0) as usize + 1,
            inner,
            json,
        })))
    }

    /// Adds a token to end documents with, if there is none.
    pub fn with_end_of_text(self) -> Result<Self, TokenizerError> {
        let Self::Learned(learned) = &self else { return Ok(self) };
        if learned.end_of_text.is_some() {
            return Ok(self);
        }
        // The library's own writer prints complaints, so the file is edited here.
        let mut file: Value = serde_json::from_slice(&learned.json).map_err(tokenizers::Error::from)?;
        let mut added = file["added_tokens"].as_array().cloned().unwrap_or_default();
        added.push(json!({
            "id": learned.inner.get_vocab_size(true), "content": END_OF_TEXT_NAMES[0], "special": true,
            "single_word": false, "lstrip": false, "rstrip": false, "normalized": false,
        }));
        file["added_tokens"] = added.into();
        Ok(Self::from_json(file.to_string().into())?)
    }

    /// That of an exported model.
    pub fn beside(model: &Path) -> Result<Self, TokenizerError> {
        Self::read(Some(&*model.join(TOKENIZER_FILE)).filter(|path| path.exists()))
    }

    /// The file that it was read from; empty for bytes.
    pub fn json(&self) -> &[u8] {
        match self {
            Self::Bytes => &[],
            Self::Learned(learned) => &learned.json,
        }
    }

    /// Every token is below this.
    pub fn vocab(&self) -> usize {
        match self {
            Self::Bytes => 256,
            Self::Learned(learned) => learned.vocab,
        }
    }

    pub(crate) fn token_bytes(&self) -> usize {
        Tokens::width_for(self.vocab())
    }

    pub fn tokenize(&self, text: &Text) -> Result<Tokenized, TokenizerError> {
        let train = match self {
            Self::Bytes => Tokens::new(text.train.clone(), 1),
            Self::Learned(_) => Tokens::pack(&self.encode(&text.train)?, self.token_bytes()),
        };
        Ok(Tokenized { train, held_out: self.measure(&text.held_out)? })
    }

    /// On all cores, if the text is long. The tokens don't depend on how many there are.
    pub fn encode(&self, mut text: &[u8]) -> Result<Vec<u32>, TokenizerError> {
        let next_batch = || text.split_off(..cut_before(text, BATCH_BYTES)).filter(|batch| !batch.is_empty());
        let batches: Vec<_> = std::iter::from_fn(next_batch).collect();
        let threads = thread::available_parallelism().map_or(1, usize::from);
        let encode = |share: &[&[u8]]| -> Vec<_> {
            let mut encoder = Encoder::new(self, threads);
            share.iter().map(|batch| encoder.encode(batch)).collect()
        };
        let encoded: Result<Vec<_>, _> = thread::scope(|scope| {
            let shares = batches.chunks(batches.len().div_ceil(threads).max(1));
            let workers: Vec<_> = shares.map(|share| scope.spawn(|| encode(share))).collect();
            workers.into_iter().flat_map(|worker| worker.join().expect("encoding doesn't panic")).collect()
        });
        Ok(encoded?.concat())
    }

    /// The tokens, each with the bytes of text since the end of the one before.
    pub fn measure(&self, text: &[u8]) -> Result<Vec<Token>, TokenizerError> {
        let Self::Learned(learned) = self else { return Ok(Token::of_bytes(text)) };
        let mut tokens = Vec::new();
        for (run, ends_document) in runs(text) {
            let (encoded, mut counted) = (learned.inner.encode(String::from_utf8_lossy(run), false)?, 0);
            for (index, (&id, &(_, end))) in encoded.get_ids().iter().zip(encoded.get_offsets()).enumerate() {
                let end = if index + 1 == encoded.len() { run.len() } else { end.clamp(counted, run.len()) };
                tokens.push(Token { id, bytes: (end - counted) as u32 });
                counted = end;
            }
            tokens.extend(learned.end_of_text.filter(|_| ends_document).map(|id| Token { id, bytes: 1 }));
        }
        Ok(tokens)
    }

    pub fn decode(&self, tokens: &[u32]) -> Result<String, TokenizerError> {
        match self {
            Self::Bytes => {
                let bytes: Vec<u8> = tokens.iter().filter_map(|&token| u8::try_from(token).ok()).collect();
                Ok(String::from_utf8_lossy(&bytes).into())
            }
            Self::Learned(learned) => Ok(learned.inner.decode(tokens, false)?),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_byte_of_the_text_is_counted_toward_one_token() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let model =
            serde_json::json!({ "type": "WordLevel", "unk_token": "?", "vocab": { "?": 0, "owl": 300 } });
        let json = serde_json::json!({ "pre_tokenizer": { "type": "Whitespace" }, "model": model });
        std::fs::write(&file, json.to_string()).unwrap();
        let measured =
            Tokenizer::read(Some(file.path())).unwrap().measure("owl  é owl\n".as_bytes()).unwrap();
        assert_eq!(measured, [(300, 3), (0, 4), (300, 5)].map(|(id, bytes)| Token { id, bytes }));
    }
}
