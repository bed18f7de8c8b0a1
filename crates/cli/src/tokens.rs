//! Text to tokens and back: one token a byte, or a Hugging Face `tokenizer.json`.

use std::path::Path;

use anyhow::{Context, Result, anyhow};

pub const TOKENIZER_FILE: &str = "tokenizer.json";

/// The library keeps some 100 bytes for each token of a call, so text goes in by the lot.
const LOT_BYTES: usize = 4 << 20;
const RUN_BYTES: usize = 32 << 10;

pub enum Tokenizer {
    Bytes,
    Learned(Box<tokenizers::Tokenizer>),
}

impl Tokenizer {
    /// With the file's bytes.
    pub fn read(path: &Path) -> Result<(Self, Vec<u8>)> {
        let json = std::fs::read(path).with_context(|| format!("can't read {}", path.display()))?;
        let mut tokenizer = tokenizers::Tokenizer::from_bytes(&json).map_err(|error| {
            anyhow!("{} is not a Hugging Face {TOKENIZER_FILE} ({error})", path.display())
        })?;
        tokenizer.with_padding(None).with_truncation(None).map_err(|error| anyhow!(error))?;
        Ok((Self::Learned(Box::new(tokenizer)), json))
    }

    /// That of an exported model.
    pub fn beside(model: &Path) -> Result<Self> {
        let path = model.join(TOKENIZER_FILE);
        Ok(if path.exists() { Self::read(&path)?.0 } else { Self::Bytes })
    }

    /// Every token is below this.
    pub fn vocab(&self) -> usize {
        match self {
            Self::Bytes => 256,
            Self::Learned(tokenizer) => {
                tokenizer.get_vocab(true).into_values().max().unwrap_or(0) as usize + 1
            }
        }
    }

    pub fn encode(&self, text: &[u8]) -> Result<Vec<u32>> {
        let mut tokens = Vec::new();
        self.encode_into(text, |token| tokens.push(token))?;
        Ok(tokens)
    }

    pub fn encode_into(&self, text: &[u8], mut take: impl FnMut(u32)) -> Result<()> {
        let Self::Learned(tokenizer) = self else {
            text.iter().for_each(|&byte| take(byte.into()));
            return Ok(());
        };
        for lot in lines_of_about(LOT_BYTES, text) {
            let runs: Vec<_> = lines_of_about(RUN_BYTES, lot).map(String::from_utf8_lossy).collect();
            let encoded = tokenizer.encode_batch_fast(runs, false);
            let encoded = encoded.map_err(|error| anyhow!("the tokenizer can't read this text: {error}"))?;
            encoded.iter().flat_map(|run| run.get_ids()).for_each(|&token| take(token));
        }
        Ok(())
    }

    pub fn decode(&self, tokens: &[u32]) -> Result<String> {
        match self {
            Self::Bytes => {
                let bytes: Vec<u8> = tokens.iter().filter_map(|&token| u8::try_from(token).ok()).collect();
                Ok(String::from_utf8_lossy(&bytes).into())
            }
            Self::Learned(tokenizer) => tokenizer.decode(tokens, true).map_err(|error| anyhow!(error)),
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
