//! A Hugging Face `tokenizer.json` in llama.cpp's terms.
//!
//! That file describes its steps, while llama.cpp has a few fixed tokenizers, each with a name. So a file is taken only
//! if its steps are those of one of them. Its tokens and merges may be any.

use std::collections::BTreeMap;

use data_encoding::BASE64;
use serde::Deserialize;
use serde_json::{Value as Json, json};
use unicode_categories::UnicodeCategories;

use super::{Metadata, Value};
use crate::files::Why;

/// SentencePiece's sign for a space.
const SPACE: &str = "▁";

/// One of llama.cpp's ways to cut text into words, for byte-level BPE.
#[derive(Deserialize)]
struct KnownSplits {
    name: String,
    /// llama.cpp cuts words at marks in that way, though it shouldn't. This one doesn't, and errs in rarer things.
    keeping_marks: Option<String>,
    /// This one cuts in the same way, and drops the spaces before `<mask>`, as RoBERTa's tokenizer does.
    stripping_before_mask: Option<String>,
    /// Whether a word that is a token is taken whole, whatever the merges would make of it.
    ignore_merges: bool,
    /// Regular expressions, in order. `ByteLevel` stands for the one that is built into that step.
    splits: Vec<String>,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Normal = 1,
    Unknown = 2,
    Control = 3,
    UserDefined = 4,
    Unused = 5,
    Byte = 6,
}

struct Token {
    text: String,
    kind: Kind,
    score: f32,
}

/// Byte-level files write a byte that isn't a visible character as one from U+0100 on.
fn letters_of_bytes() -> Vec<char> {
    let mut stand_ins = '\u{100}'..;
    let letters = (0..=u8::MAX).map(|byte| match byte {
        b'!'..=b'~' | 0xA1..=0xAC | 0xAE.. => char::from(byte),
        _ => stand_ins.next().expect("there are enough characters"),
    });
    letters.collect()
}

/// Whether the run's text or its tokenizer is of scripts that write vowels as marks, such as Hindi's and Thai's.
fn is_rich_in_marks(file: &Json, held_out: &[u8]) -> bool {
    // Those have one in five or more.
    const LETTERS_PER_MARK_MAX: usize = 20;
    let bytes = BTreeMap::from_iter(letters_of_bytes().into_iter().zip(0..=u8::MAX));
    let letters =
        file["model"]["vocab"].as_object().into_iter().flatten().flat_map(|(token, _)| token.chars());
    let tokens = Vec::from_iter(letters.filter_map(|letter| bytes.get(&letter).copied()));
    [held_out, &tokens].map(String::from_utf8_lossy).iter().any(|text| {
        LETTERS_PER_MARK_MAX * text.chars().filter(|letter| letter.is_mark()).count() > text.chars().count()
    })
}

/// A `tokenizer.json` in which each byte is the token of its number, for programs that must have one.
pub fn byte_tokenizer_json(end_of_text: u8) -> String {
    let mut letters = letters_of_bytes();
    letters[usize::from(end_of_text)] = end_of_text.into();
    let step =
        json!({ "type": "ByteLevel", "add_prefix_space": false, "trim_offsets": false, "use_regex": true });
    let file = json!({
        "version": "1.0",
        "added_tokens": [{
            "id": end_of_text, "content": char::from(end_of_text), "special": true,
            "single_word": false, "lstrip": false, "rstrip": false, "normalized": false,
        }],
        "pre_tokenizer": step,
        "decoder": step,
        "model": { "type": "BPE", "vocab": BTreeMap::from_iter(letters.into_iter().zip(0..)), "merges": [] },
    });
    file.to_string()
}

/// An error ends the sentence "it can't follow this run's tokenizer, ...".
pub fn metadata(
    tokenizer: &[u8],
    held_out: &[u8],
    vocab: usize,
    end_of_text: Option<u32>,
) -> Result<Metadata, Why> {
    let file: Json = serde_json::from_slice(tokenizer).map_err(|_| "which can't be had")?;
    let (model, mut tokens) = (&file["model"], tokens(&file, vocab)?);
    // Older files don't name the model's type.
    let mut metadata = match (model["merges"].is_array(), model["byte_fallback"] == true) {
        (true, _) if has_affixes(model) => return Err("whose tokens mark where words end or go on".into()),
        (true, false) => byte_level(&file, held_out)?,
        (true, true) => sentencepiece(&file, &mut tokens)?,
        (false, false) if model["vocab"].is_array() => unigram(&file)?,
        _ => return Err("which is neither BPE nor Unigram without byte fallback".into()),
    };
    metadata.extend([
        ("tokens", Value::list(tokens.iter().map(|token| &*token.text))),
        ("token_type", Value::list(tokens.iter().map(|token| token.kind as i32))),
        ("scores", Value::list(tokens.iter().map(|token| token.score))),
        ("add_bos_token", false.into()),
        ("add_eos_token", false.into()),
    ]);
    let unknown = tokens.iter().position(|token| token.kind == Kind::Unknown);
    metadata.extend(unknown.map(|id| ("unknown_token_id", id.into())));
    // In training, what comes before a document is the end of the last.
    let end = end_of_text.ok_or("which has no token that ends a text")? as usize;
    metadata.extend(["bos_token_id", "eos_token_id"].map(|key| (key, end.into())));
    Ok(metadata)
}

fn has_affixes(model: &Json) -> bool {
    ["continuing_subword_prefix", "end_of_word_suffix"].iter().any(|key| !text(&model[key]).is_empty())
}

/// One for each row of the embedding.
fn tokens(file: &Json, vocab: usize) -> Result<Vec<Token>, Why> {
    let unused = |id| Token { text: format!("[unused row {id}]"), kind: Kind::Unused, score: 0.0 };
    let (model, mut tokens) = (&file["model"], Vec::from_iter((0..vocab).map(unused)));
    let mut set = |id: &Json, name: &str, kind, score: &Json| -> Result<(), Why> {
        let token = id
            .as_u64()
            .and_then(|id| tokens.get_mut(id as usize))
            .ok_or("which is larger than the model's")?;
        let is_unknown =
            model["unk_id"] == *id || (model["byte_fallback"] == true && model["unk_token"] == name);
        (token.text, token.kind) = (name.into(), if is_unknown { Kind::Unknown } else { kind });
        token.score = score.as_f64().map_or(token.score, |score| score as f32);
        Ok(())
    };
    for (name, id) in model["vocab"].as_object().into_iter().flatten() {
        set(id, name, Kind::Normal, &Json::Null)?;
    }
    for (id, piece) in list(&model["vocab"]).iter().enumerate() {
        set(&id.into(), text(&piece[0]), Kind::Normal, &piece[1])?;
    }
    for added in list(&file["added_tokens"]) {
        let kind = if added["special"] == true { Kind::Control } else { Kind::UserDefined };
        if kind == Kind::UserDefined
            && ["lstrip", "rstrip", "single_word"].iter().any(|key| added[key] == true)
        {
            return Err(format!("whose token {} depends on the spaces around it", added["content"]).into());
        }
        set(&added["id"], text(&added["content"]), kind, &Json::Null)?;
    }
    Ok(tokens)
}

/// As GPT-2, Llama 3 and Qwen have.
fn byte_level(file: &Json, held_out: &[u8]) -> Result<Metadata, Why> {
    // llama.cpp normalizes nothing, but keyboards write NFC anyway.
    if let Some(step) = steps(&file["normalizer"]).into_iter().find(|step| step["type"] != "NFC") {
        return Err(unknown_step(step));
    }
    let (mut splits, mut is_of_bytes) = (Vec::new(), false);
    for step in steps(&file["pre_tokenizer"]) {
        let keeps_matches =
            step["behavior"] == "Isolated" || (step["behavior"] == "Removed" && step["invert"] == true);
        match text(&step["type"]) {
            "ByteLevel" if step["add_prefix_space"] != true && !is_of_bytes => {
                splits.extend((step["use_regex"] != false).then(|| "ByteLevel".to_string()));
                is_of_bytes = true;
            }
            "Digits" if step["individual_digits"] == true && !is_of_bytes => splits.push(r"\p{N}".into()),
            "Split" if keeps_matches && !is_of_bytes => {
                splits.push(text(&step["pattern"]["Regex"]).replace('\r', r"\r").replace('\n', r"\n"));
            }
            _ => return Err(unknown_step(step)),
        }
    }
    let mut known: Vec<KnownSplits> = serde_json::from_str(include_str!("splits.json"))?;
    known.retain(|known| is_of_bytes && known.splits == splits);
    let (merges, ignore_merges) = (merges(file), file["model"]["ignore_merges"] == true);
    let found = known.iter().find(|known| known.ignore_merges == ignore_merges);
    let found = found.or_else(|| known.first().filter(|_| merges_reach_every_token(file, &merges)));
    let found = found.ok_or("which cuts text into words in a way of its own")?;
    let keeping_marks = found.keeping_marks.as_ref().filter(|_| is_rich_in_marks(file, held_out));
    let strips = |added: &Json| added["content"] == "<mask>" && added["lstrip"] == true;
    let stripping =
        found.stripping_before_mask.as_ref().filter(|_| list(&file["added_tokens"]).iter().any(strips));
    let name = keeping_marks.or(stripping).unwrap_or(&found.name);
    let pairs = Vec::from_iter(merges.iter().map(|(left, right)| format!("{left} {right}")));
    Ok(vec![
        ("model", "gpt2".into()),
        ("pre", name.as_str().into()),
        ("merges", Value::list(pairs.iter().map(String::as_str))),
    ])
}

/// If so, `ignore_merges` makes no difference.
fn merges_reach_every_token(file: &Json, merges: &[(&str, &str)]) -> bool {
    let ranks = BTreeMap::from_iter(merges.iter().copied().zip(0..));
    let is_reached = |word: &str| {
        let mut edges = Vec::from_iter(word.char_indices().map(|(at, _)| at).chain([word.len()]));
        let rank =
            |three: &[usize]| ranks.get(&(&word[three[0]..three[1]], &word[three[1]..three[2]])).copied();
        while let Some((_, at)) =
            edges.windows(3).zip(1..).filter_map(|(three, at)| Some((rank(three)?, at))).min()
        {
            edges.remove(at);
        }
        edges.len() == 2
    };
    let is_added = |word: &str| list(&file["added_tokens"]).iter().any(|added| added["content"] == word);
    file["model"]["vocab"]
        .as_object()
        .into_iter()
        .flatten()
        .all(|(word, _)| is_reached(word) || is_added(word))
}

/// As Llama 2, Mistral and Gemma have. llama.cpp merges the pair that makes the token with the highest score.
fn sentencepiece(file: &Json, tokens: &mut [Token]) -> Result<Metadata, Why> {
    let (mut has_prefix, mut marks_spaces) = (false, false);
    for step in [steps(&file["normalizer"]), steps(&file["pre_tokenizer"])].concat() {
        let is_of_spaces = step["pattern"]["String"] == " ";
        match text(&step["type"]) {
            "Prepend" if step["prepend"] == SPACE => has_prefix = true,
            "Replace" if is_of_spaces && step["content"] == SPACE => marks_spaces = true,
            "Metaspace" if step["replacement"] == SPACE && step["split"] == false => {
                (has_prefix, marks_spaces) = (adds_prefix(step), true);
            }
            // No space is left to split at.
            "Split" if is_of_spaces && marks_spaces => {}
            _ => return Err(unknown_step(step)),
        }
    }
    if let Some(word) = tokens.iter().find(|token| has_prefix && token.kind == Kind::UserDefined) {
        return Err(format!("after whose added word {:?} it would put a space", word.text).into());
    }
    let merges = merges(file);
    let ranks = BTreeMap::from_iter(
        merges.iter().enumerate().rev().map(|(rank, &(left, right))| ([left, right].concat(), rank)),
    );
    for token in tokens.iter_mut() {
        token.score = -(ranks.get(&token.text).copied().unwrap_or(merges.len()) as f32);
        if token.text.len() == "<0x00>".len() && token.text.starts_with("<0x") && token.text.ends_with('>') {
            token.kind = Kind::Byte;
        }
    }
    if !marks_spaces || tokens.iter().filter(|token| token.kind == Kind::Byte).count() != 256 {
        return Err("which has byte fallback, but not SentencePiece's spaces and 256 bytes".into());
    }
    Ok(vec![("model", "llama".into()), ("add_space_prefix", has_prefix.into())])
}

/// As T5 has.
fn unigram(file: &Json) -> Result<Metadata, Why> {
    let (mut metadata, mut has_prefix) = (vec![("model", "t5".into())], None);
    let (mut joins_spaces, mut splits_at_spaces) = (false, false);
    for step in [steps(&file["normalizer"]), steps(&file["pre_tokenizer"])].concat() {
        match text(&step["type"]) {
            "Precompiled" => {
                let table = BASE64.decode(text(&step["precompiled_charsmap"]).as_bytes())?;
                metadata.push(("precompiled_charsmap", Value::list(table)));
            }
            // SentencePiece's table has turned all white space into spaces, which are all that llama.cpp joins.
            "WhitespaceSplit" if metadata.len() > 1 => splits_at_spaces = true,
            "Replace" if step["pattern"]["Regex"] == " {2,}" && step["content"] == " " => joins_spaces = true,
            "Metaspace" if step["replacement"] == SPACE => has_prefix = Some(adds_prefix(step)),
            _ => return Err(unknown_step(step)),
        }
    }
    let has_prefix = has_prefix.ok_or("which is Unigram without SentencePiece's spaces")?;
    // llama.cpp has one switch, both for joining spaces and for dropping those at a text's ends.
    if joins_spaces && !splits_at_spaces {
        return Err("which joins spaces, but keeps one that ends a text".into());
    }
    metadata.push(("add_space_prefix", has_prefix.into()));
    metadata.push(("remove_extra_whitespaces", splits_at_spaces.into()));
    Ok(metadata)
}

fn adds_prefix(metaspace: &Json) -> bool {
    metaspace["prepend_scheme"] != "never" && metaspace["add_prefix_space"] != false
}

/// A file has each as a pair, or as one text with a space in it.
fn merges(file: &Json) -> Vec<(&str, &str)> {
    let pair = |merge| text(merge).split_once(' ').unwrap_or_else(|| (text(&merge[0]), text(&merge[1])));
    list(&file["model"]["merges"]).iter().map(pair).collect()
}

/// Those of a normalizer or a pre-tokenizer, which may be none, one or a sequence.
fn steps(stage: &Json) -> Vec<&Json> {
    match stage["type"].as_str() {
        None => Vec::new(),
        Some("Sequence") => {
            list(&stage["normalizers"]).iter().chain(list(&stage["pretokenizers"])).flat_map(steps).collect()
        }
        Some(_) => vec![stage],
    }
}

fn unknown_step(step: &Json) -> Why {
    format!("whose step {} has no match there", step["type"]).into()
}

fn list(value: &Json) -> &[Json] {
    value.as_array().map_or(&[], Vec::as_slice)
}

fn text(value: &Json) -> &str {
    value.as_str().unwrap_or_default()
}
