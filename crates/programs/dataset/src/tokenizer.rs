//! Text to tokens and back: one token a byte, or a Hugging Face `tokenizer.json`.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use hivemesh_corpus::{Manifest, Text, Token, Tokens};
use serde_json::{Value, json};
use tokenizers::{DecodeOptions, EncodeOptions};

use crate::cut::{Segment, segments};
use crate::read::decoded;
use crate::{chat, html};

pub const TOKENIZER_FILE: &str = "tokenizer.json";

/// ASCII's end of text. It ends each document of a text, and is itself the token in a model of bytes.
pub const END_OF_TEXT: u8 = 3;
/// What the tokenizers of GPT-2 and Qwen, Llama 3, SentencePiece, Gemma, DeepSeek and BERT call that token.
const END_OF_TEXT_NAMES: [&str; 6] =
    ["<|endoftext|>", "<|end_of_text|>", "</s>", "<eos>", "<｜end▁of▁sentence｜>", "[SEP]"];

/// Sixteen times the largest vocabulary that a model may have. The library makes room for every id up to the highest.
const ID_MAX: u64 = 1 << 24;

pub enum Tokenizer {
    Bytes,
    Learned(Box<Learned>),
}

pub struct Learned {
    inner: tokenizers::Tokenizer,
    end_of_text: Option<u32>,
    /// It would take HTML's `</s>` for a special token.
    marks_closing_tag: bool,
    /// The tokens that are not made by its model.
    added: Vec<u32>,
    vocab: usize,
    json: Vec<u8>,
}

#[derive(Debug, thiserror::Error)]
pub enum TokenizerError {
    #[error("can't read {0}: {1}")]
    Unreadable(PathBuf, io::Error),
    #[error(
        "{0} has no {TOKENIZER_FILE}; in Python, `AutoTokenizer.from_pretrained(folder).save_pretrained(folder)` writes one"
    )]
    NotInFolder(PathBuf),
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
    /// The file that a path means: itself, or the one in a model's or a tokenizer's folder.
    pub fn file(path: &Path) -> PathBuf {
        if path.is_dir() { path.join(TOKENIZER_FILE) } else { path.into() }
    }

    /// Without a file or a folder, one token a byte.
    pub fn read(path: Option<&Path>) -> Result<Self, TokenizerError> {
        let Some(path) = path else { return Ok(Self::Bytes) };
        let file = Self::file(path);
        if path.is_dir() && !file.exists() {
            return Err(TokenizerError::NotInFolder(path.into()));
        }
        let mut json = Vec::new();
        let read = File::open(&file).and_then(|bytes| decoded(bytes).read_to_end(&mut json));
        read.map_err(|error| TokenizerError::Unreadable(file.clone(), error))?;
        Self::from_json(json).map_err(|error| TokenizerError::Invalid(file, error))
    }

    pub fn from_json(json: Vec<u8>) -> tokenizers::Result<Self> {
        let file: Value = serde_json::from_slice(&json)?;
        let vocab = file["model"]["vocab"].as_object().into_iter().flat_map(|vocab| vocab.values());
        let added = file["added_tokens"].as_array().into_iter().flatten().map(|token| &token["id"]);
        if let Some(id) = vocab.chain(added.clone()).filter_map(Value::as_u64).find(|&id| id >= ID_MAX) {
            return Err(format!("it has a token with the id {id}, which no model has room for").into());
        }
        let inner = tokenizers::from_bytes(&json)?;
        Ok(Self::Learned(Box::new(Learned {
            end_of_text: choose_end_of_text(&file, &inner),
            marks_closing_tag: special_tokens(&file).any(|name| name == html::CLOSING_TAG),
            added: added.filter_map(Value::as_u64).map(|id| id as u32).collect(),
            vocab: inner.get_vocab(true).map(|(_, id)| id).max().unwrap_or(0) as usize + 1,
            inner,
            json,
        })))
    }

    /// That of a corpus, which goes on ending documents as it began to.
    pub fn of_corpus(json: Vec<u8>, manifest: &Manifest) -> tokenizers::Result<Self> {
        if json.is_empty() {
            return Ok(Self::Bytes);
        }
        let tokenizer = Self::from_json(json)?;
        let Self::Learned(learned) = &tokenizer else { return Ok(tokenizer) };
        // The builds whose manifests don't say took the first name in the vocabulary, special or not.
        let id = manifest.end_of_text.or_else(|| first_name_in(&learned.inner));
        Ok(tokenizer.ending_with(id))
    }

    /// Ends documents with the token that a model was trained with, if that is known.
    pub fn ending_with(mut self, id: Option<u32>) -> Self {
        if let Self::Learned(learned) = &mut self {
            learned.end_of_text = id.filter(|&id| (id as usize) < learned.vocab).or(learned.end_of_text);
        }
        self
    }

    /// Adds a token to end documents with, if there is none.
    pub fn with_end_of_text(self) -> Result<Self, TokenizerError> {
        let Self::Learned(learned) = &self else { return Ok(self) };
        if learned.end_of_text.is_some() {
            return Ok(self);
        }
        // The file is edited here, so that it stays in the format that the organiser's other tools read.
        let mut file: Value = serde_json::from_slice(&learned.json).map_err(tokenizers::Error::from)?;
        let mut added = file["added_tokens"].as_array().cloned().unwrap_or_default();
        let name = END_OF_TEXT_NAMES[0];
        let id = learned.inner.token_to_id(name).map_or(learned.vocab, |id| id as usize);
        added.retain(|token| token["content"] != name);
        added.push(json!({
            "id": id, "content": name, "special": true,
            "single_word": false, "lstrip": false, "rstrip": false, "normalized": false,
        }));
        // The library numbers an added token by the count of those before it, unless the model has it too.
        if let Some(vocab) = file["model"]["vocab"].as_object_mut()
            && learned.vocab > learned.inner.get_vocab_size(true)
        {
            vocab.extend(
                added
                    .iter()
                    .filter_map(|token| Some((token["content"].as_str()?.into(), token["id"].clone()))),
            );
        }
        file["added_tokens"] = added.into();
        Ok(Self::from_json(file.to_string().into())?)
    }

    /// The file that it was read from; empty for bytes.
    pub fn json(&self) -> &[u8] {
        match self {
            Self::Bytes => &[],
            Self::Learned(learned) => &learned.json,
        }
    }

    /// The same, but without what [`Tokenizer::encode`] leaves out: the tokens that are put around a text, padding and
    /// truncation. Other tools would apply them unasked, to a model that has never seen them.
    pub fn json_as_applied(&self) -> Vec<u8> {
        let Ok(mut file) = serde_json::from_slice::<Value>(self.json()) else { return self.json().into() };
        // That kind only trims offsets.
        let is_applied = |setting: &Value| setting.is_null() || setting["type"] == "ByteLevel";
        let unapplied =
            ["post_processor", "padding", "truncation"].into_iter().filter(|key| !is_applied(&file[key]));
        let unapplied: Vec<_> = unapplied.collect();
        unapplied.iter().for_each(|key| file[key] = Value::Null);
        if unapplied.is_empty() { self.json().into() } else { file.to_string().into() }
    }

    /// The token that ends each document, and its name in the tokenizer's file.
    pub fn end_of_text(&self) -> Option<(u32, String)> {
        let Self::Learned(learned) = self else { return Some((END_OF_TEXT.into(), "\x03".into())) };
        let (name, id) = learned.inner.get_vocab(true).find(|&(_, id)| Some(id) == learned.end_of_text)?;
        Some((id, name.to_string()))
    }

    /// Every token is below this.
    pub fn vocab(&self) -> usize {
        match self {
            Self::Bytes => 256,
            Self::Learned(learned) => learned.vocab,
        }
    }

    pub(crate) fn is_added(&self, id: u32) -> bool {
        matches!(self, Self::Learned(learned) if learned.added.contains(&id))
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

    /// A chat's tokens that are not learned have [`Token::UNLEARNED`].
    pub fn encode(&self, text: &[u8]) -> Result<Vec<u32>, TokenizerError> {
        self.encode_after(&[], text)
    }

    /// One document in one call, as `transformers` takes a rendered chat.
    pub(crate) fn encode_whole(&self, document: &str) -> Result<Vec<u32>, TokenizerError> {
        let Self::Learned(learned) = self else { return Ok(document.bytes().map(u32::from).collect()) };
        let text = document.strip_suffix(char::from(END_OF_TEXT));
        let mut ids = learned.encode(text.unwrap_or(document))?;
        ids.extend(learned.end_of_text.filter(|_| text.is_some()));
        Ok(ids)
    }

    /// For a text that goes on from `earlier`, which is encoded by itself.
    pub(crate) fn encode_after(&self, earlier: &[u8], text: &[u8]) -> Result<Vec<u32>, TokenizerError> {
        if chat::has_chats(text) {
            let encode = |one| if chat::is_chat(one) { chat::encode(self, one) } else { self.encode(one) };
            return Ok(chat::documents(text).map(encode).collect::<Result<Vec<_>, _>>()?.concat());
        }
        let Self::Learned(learned) = self else { return Ok(text.iter().map(|&byte| byte.into()).collect()) };
        let mut tokens = Vec::with_capacity(text.len() / 3);
        for Segment { before, text, ends_document } in learned.segments(text) {
            tokens.extend(learned.encode_after(if before.is_empty() { earlier } else { before }, text)?);
            tokens.extend(learned.end_of_text.filter(|_| ends_document));
        }
        Ok(tokens)
    }

    /// The tokens, each with its share of the text's bytes, in proportion to its length when decoded alone. That is
    /// exact for ASCII in a byte-level tokenizer, and the sum always is.
    pub fn measure(&self, text: &[u8]) -> Result<Vec<Token>, TokenizerError> {
        if chat::has_chats(text) {
            let measure = |one| if chat::is_chat(one) { chat::measure(self, one) } else { self.measure(one) };
            return Ok(chat::documents(text).map(measure).collect::<Result<Vec<_>, _>>()?.concat());
        }
        let Self::Learned(learned) = self else { return Ok(Token::of_bytes(text)) };
        let mut tokens = Vec::new();
        for Segment { before, text: segment, ends_document } in learned.segments(text) {
            tokens.extend(self.sharing(segment.len(), learned.encode_after(before, segment)?)?);
            tokens.extend(learned.end_of_text.filter(|_| ends_document).map(|id| Token { id, bytes: 1 }));
        }
        Ok(tokens)
    }

    /// The tokens of a text of so many `bytes`, each with its share of them.
    pub(crate) fn sharing(&self, bytes: usize, ids: Vec<u32>) -> Result<Vec<Token>, TokenizerError> {
        let lengths = ids.iter().map(|&id| Ok(self.decode(&[id])?.len().max(1)));
        let lengths = lengths.collect::<Result<Vec<_>, TokenizerError>>()?;
        let (total, mut before) = (lengths.iter().sum::<usize>(), 0);
        let with_share = |(id, length)| {
            let share = (before + length) * bytes / total - before * bytes / total;
            before += length;
            Token { id, bytes: share as u32 }
        };
        Ok(ids.into_iter().zip(lengths).map(with_share).collect())
    }

    pub fn decode(&self, tokens: &[u32]) -> Result<String, TokenizerError> {
        let tokens = &Vec::from_iter(tokens.iter().map(|token| token & !Token::UNLEARNED));
        match self {
            Self::Bytes => {
                let bytes: Vec<u8> = tokens.iter().filter_map(|&token| u8::try_from(token).ok()).collect();
                Ok(String::from_utf8_lossy(&bytes).into())
            }
            Self::Learned(learned) => Ok(learned.inner.decode(tokens, &DecodeOptions::keep_specials())?),
        }
    }
}

impl Learned {
    /// A tag that is cut in two can't be taken for a token.
    fn segments<'a>(&self, text: &'a [u8]) -> impl Iterator<Item = Segment<'a>> {
        segments(text, if self.marks_closing_tag { html::tags(text) } else { Vec::new() })
    }

    /// Many tokenizers put a space before each text. So the rest of a document is given after a letter that takes that
    /// space, and whose tokens are then dropped: the first that doesn't merge with it.
    fn encode_after(&self, before: &[u8], segment: &[u8]) -> Result<Vec<u32>, TokenizerError> {
        let text = String::from_utf8_lossy(segment);
        if before.last().is_some_and(|&byte| byte != END_OF_TEXT) {
            for lead in ["0", "a", "\n"] {
                if let Some(ids) =
                    self.encode(&format!("{lead}{text}"))?.strip_prefix(&self.encode(lead)?[..])
                {
                    return Ok(ids.into());
                }
            }
        }
        self.encode(&text)
    }

    fn encode(&self, text: &str) -> Result<Vec<u32>, TokenizerError> {
        let options = EncodeOptions::no_specials().without_padding().without_truncation();
        let mut ids = Vec::with_capacity(text.len() / 3);
        ids.extend(self.inner.encode(text, &options).wait()?.iter().flat_map(|encoding| encoding.ids()));
        Ok(ids)
    }
}

fn special_tokens(file: &Value) -> impl Iterator<Item = &Value> {
    let added = file["added_tokens"].as_array().into_iter().flatten();
    added.filter(|token| token["special"] == true).map(|token| &token["content"])
}

/// A token of a known name that the file marks as special. A plain one is a word: Gemma's `</s>` is an HTML tag.
fn choose_end_of_text(file: &Value, tokenizer: &tokenizers::Tokenizer) -> Option<u32> {
    let special = Vec::from_iter(special_tokens(file));
    if special.is_empty() {
        return first_name_in(tokenizer);
    }
    let known = END_OF_TEXT_NAMES.into_iter().filter(|&name| special.iter().any(|content| *content == name));
    // Of several, the one that the file itself puts around a text.
    let post_processor = file["post_processor"].to_string();
    tokenizer.token_to_id(known.min_by_key(|name| !post_processor.contains(name))?)
}

fn first_name_in(tokenizer: &tokenizers::Tokenizer) -> Option<u32> {
    END_OF_TEXT_NAMES.iter().find_map(|name| tokenizer.token_to_id(name))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Its words are numbered in order, after `?`.
    fn file_of(words: &[&str], special: &[&str]) -> Value {
        let ids = || ["?"].iter().chain(words).zip(0..);
        let added = ids().filter(|(word, _)| special.contains(word)).map(|(word, id)| {
            json!({
                "id": id, "content": word, "special": true,
                "single_word": false, "lstrip": false, "rstrip": false, "normalized": false,
            })
        });
        let model = json!({ "type": "WordLevel", "unk_token": "?", "vocab": Value::from_iter(ids().map(|(&word, id)| (word, id))) });
        json!({ "model": model, "added_tokens": Value::from_iter(added), "pre_tokenizer": { "type": "Whitespace" } })
    }

    #[test]
    fn documents_end_with_a_special_token_and_not_with_a_word_of_such_a_name() {
        let mut both = file_of(&["<|endoftext|>", "[CLS]", "[SEP]"], &["<|endoftext|>", "[CLS]", "[SEP]"]);
        both["post_processor"] =
            json!({ "type": "BertProcessing", "cls": ["[CLS]", 2], "sep": ["[SEP]", 3] });
        let cases = [
            (file_of(&["</s>", "<eos>"], &["<eos>"]), 2, "<eos>"),
            (file_of(&["<|endoftext|>", "</s>"], &["</s>"]), 2, "</s>"),
            (file_of(&["</s>", "<pad>"], &["<pad>"]), 3, "<|endoftext|>"),
            (file_of(&["<|endoftext|>", "<pad>"], &["<pad>"]), 1, "<|endoftext|>"),
            (file_of(&["owl", "</s>"], &[]), 2, "</s>"),
            (both, 3, "[SEP]"),
        ];
        for (file, id, name) in cases {
            let tokenizer =
                Tokenizer::from_json(file.to_string().into()).unwrap().with_end_of_text().unwrap();
            assert_eq!(tokenizer.encode(b"yak\x03").unwrap(), [0, id], "{file}");
            assert_eq!(tokenizer.end_of_text(), Some((id, name.into())));
        }
    }

    #[test]
    fn a_corpus_keeps_the_end_that_it_was_made_with() {
        let json = file_of(&["</s>", "<eos>"], &["<eos>"]).to_string();
        for (recorded, id) in [(None, 1), (Some(2), 2)] {
            let mut manifest = Manifest::new(1);
            manifest.end_of_text = recorded;
            assert_eq!(
                Tokenizer::of_corpus(json.clone().into(), &manifest).unwrap().encode(b"\x03").unwrap(),
                [id]
            );
        }
    }

    #[test]
    fn an_enormous_id_is_refused_before_room_is_made_for_it() {
        let model =
            |id: u64| json!({ "type": "WordLevel", "unk_token": "?", "vocab": { "?": 0, "owl": id } });
        let added = json!([{ "id": 1_u64 << 31, "content": "yak" }]);
        for json in [json!({ "model": model(1 << 31) }), json!({ "model": model(1), "added_tokens": added })]
        {
            let refusal = Tokenizer::from_json(json.to_string().into()).err().unwrap();
            assert!(refusal.to_string().contains("no model has room"), "{refusal}");
        }
    }

    #[test]
    fn a_token_is_added_to_end_documents_and_every_byte_is_counted_once() {
        let model = json!({ "type": "WordLevel", "unk_token": "?", "vocab": { "?": 0, "owl": 1 } });
        let json = json!({ "pre_tokenizer": { "type": "Whitespace" }, "model": model });
        let tokenizer = Tokenizer::from_json(json.to_string().into()).unwrap().with_end_of_text().unwrap();
        let text = "owl  é owl\n\x03owl\x03".as_bytes();
        assert_eq!((tokenizer.vocab(), tokenizer.encode(text).unwrap()), (3, vec![1, 0, 1, 2, 1, 2]));
        let measured = tokenizer.measure(text).unwrap();
        assert!(measured.iter().map(|token| token.id).eq([1, 0, 1, 2, 1, 2]));
        assert_eq!(measured.iter().map(|token| token.bytes as usize).sum::<usize>(), text.len());
    }
}
