//! Text to tokens and back: one token a byte, or a Hugging Face `tokenizer.json`.

use std::io;
use std::path::{Path, PathBuf};

use hivemesh_corpus::{Text, Token, Tokens};

pub const TOKENIZER_FILE: &str = "tokenizer.json";

/// The library keeps some 100 bytes for each token of a call, so text goes in by the batch.
const BATCH_BYTES: usize = 4 << 20;
const RUN_BYTES: usize = 32 << 10;

pub enum Tokenizer {
    Bytes,
    Learned { tokenizer: Box<tokenizers::Tokenizer>, json: Vec<u8> },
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
        let invalid = |error| TokenizerError::Invalid(path.into(), error);
        let mut tokenizer = tokenizers::Tokenizer::from_bytes(&json).map_err(invalid)?;
        tokenizer.with_padding(None).with_truncation(None).map_err(invalid)?;
        Ok(Self::Learned { tokenizer: Box::new(tokenizer), json })
    }

    /// That of an exported model.
    pub fn beside(model: &Path) -> Result<Self, TokenizerError> {
        Self::read(Some(&*model.join(TOKENIZER_FILE)).filter(|path| path.exists()))
    }

    /// The file that it was read from; empty for bytes.
    pub fn json(&self) -> &[u8] {
        match self {
            Self::Bytes => &[],
            Self::Learned { json, .. } => json,
        }
    }

    /// Every token is below this.
    pub fn vocab(&self) -> usize {
        match self {
            Self::Bytes => 256,
            Self::Learned { tokenizer, .. } => {
                tokenizer.get_vocab(true).into_values().max().unwrap_or(0) as usize + 1
            }
        }
    }

    /// On all cores.
    pub fn tokenize(&self, text: &Text) -> Result<Tokenized, TokenizerError> {
        let train = match self {
            Self::Bytes => Tokens::new(text.train.clone(), 1),
            Self::Learned { .. } => Tokens::pack(&self.encode(&text.train)?, Tokens::width_for(self.vocab())),
        };
        Ok(Tokenized { train, held_out: self.measure(&text.held_out)? })
    }

    pub fn encode(&self, text: &[u8]) -> Result<Vec<u32>, TokenizerError> {
        let Self::Learned { tokenizer, .. } = self else {
            return Ok(text.iter().map(|&byte| byte.into()).collect());
        };
        let mut tokens = Vec::new();
        for batch in lines_of_about(BATCH_BYTES, text) {
            let runs: Vec<_> = lines_of_about(RUN_BYTES, batch).map(String::from_utf8_lossy).collect();
            tokens.extend(tokenizer.encode_batch_fast(runs, false)?.iter().flat_map(|run| run.get_ids()));
        }
        Ok(tokens)
    }

    /// The tokens, each with the bytes of text since the end of the one before.
    pub fn measure(&self, text: &[u8]) -> Result<Vec<Token>, TokenizerError> {
        let Self::Learned { tokenizer, .. } = self else { return Ok(Token::of_bytes(text)) };
        let mut tokens = Vec::new();
        for run in lines_of_about(RUN_BYTES, text) {
            let (encoded, mut counted) = (tokenizer.encode(String::from_utf8_lossy(run), false)?, 0);
            for (index, (&id, &(_, end))) in encoded.get_ids().iter().zip(encoded.get_offsets()).enumerate() {
                let end = if index + 1 == encoded.len() { run.len() } else { end.clamp(counted, run.len()) };
                tokens.push(Token { id, bytes: (end - counted) as u32 });
                counted = end;
            }
        }
        Ok(tokens)
    }

    pub fn decode(&self, tokens: &[u32]) -> Result<String, TokenizerError> {
        match self {
            Self::Bytes => {
                let bytes: Vec<u8> = tokens.iter().filter_map(|&token| u8::try_from(token).ok()).collect();
                Ok(String::from_utf8_lossy(&bytes).into())
            }
            Self::Learned { tokenizer, .. } => Ok(tokenizer.decode(tokens, true)?),
        }
    }
}

/// Cuts only after a line's end, where no word is split.
fn lines_of_about(bytes: usize, mut text: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let line_end = text.iter().skip(bytes).position(|&byte| byte == b'\n');
        let (run, rest) = text.split_at(line_end.map_or(text.len(), |end| bytes + end + 1));
        text = rest;
        (!run.is_empty()).then_some(run)
    })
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
