//! A tokenizer's chat template, and where in its text the assistant speaks.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use minijinja::value::ValueKind;
use minijinja::{Environment, Value, context};
use serde_json::{Value as Json, json};

use super::{LEARNED, READ, jinja};
use crate::error::Problem;
use crate::read::decoded;
use crate::{END_OF_TEXT, Tokenizer};

const TEMPLATE_FILE: &str = "chat_template.jinja";
const CONFIG_FILE: &str = "tokenizer_config.json";
/// The variables that `transformers` takes from the tokenizer's settings.
const SPECIAL_TOKENS: [&str; 7] =
    ["bos_token", "eos_token", "unk_token", "sep_token", "pad_token", "cls_token", "mask_token"];

#[derive(Debug)]
pub struct ChatTemplate {
    source: String,
    jinja: Environment<'static>,
    /// What follows the assistant's words, whether or not the chat goes on.
    closing: String,
}

#[derive(Debug, thiserror::Error)]
pub enum TemplateError {
    #[error("can't read {0}: {1}")]
    Unreadable(PathBuf, io::Error),
    #[error("{0} has no chat template; name a Jinja file, or the folder of a model that chats")]
    Missing(PathBuf),
    #[error("the chat template of {0} can't be used: {1}; give another with --chat-template")]
    Invalid(PathBuf, String),
}

impl ChatTemplate {
    /// That of the folder in which a tokenizer's file is, or which is named, if it has one.
    pub fn beside(path: &Path, tokenizer: &Tokenizer) -> Result<Option<Self>, TemplateError> {
        match Self::read(Tokenizer::file(path).parent().unwrap_or(path), tokenizer) {
            Err(TemplateError::Missing(_)) => Ok(None),
            other => other.map(Some),
        }
    }

    /// From a Jinja file, a `tokenizer_config.json`, or a folder with either.
    pub fn read(path: &Path, tokenizer: &Tokenizer) -> Result<Self, TemplateError> {
        let text_of = |path: &Path| {
            let text = File::open(path).and_then(|file| io::read_to_string(decoded(file)));
            text.map_err(|error| TemplateError::Unreadable(path.into(), error))
        };
        let (file, config) = match path.extension() {
            _ if path.is_dir() || path.as_os_str().is_empty() => {
                (Some(path.join(TEMPLATE_FILE)).filter(|file| file.exists()), path.join(CONFIG_FILE))
            }
            Some(ending) if ending == "json" => (None, path.into()),
            _ => (Some(path.into()), path.with_file_name(CONFIG_FILE)),
        };
        let invalid = |why: String| TemplateError::Invalid(path.into(), why);
        let config: Json = match config.exists() || config == path {
            true => serde_json::from_str(&text_of(&config)?)
                .map_err(|why| invalid(format!("{CONFIG_FILE}: {why}")))?,
            false => Json::Null,
        };
        let named = config["chat_template"].as_array().into_iter().flatten();
        let default = named.filter(|one| one["name"] == "default").map(|one| &one["template"]).next();
        let source = match file {
            Some(file) => text_of(&file)?,
            None => {
                let source = default.unwrap_or(&config["chat_template"]).as_str();
                source.ok_or_else(|| TemplateError::Missing(path.into()))?.into()
            }
        };
        // The template sets these itself from here on, so it gives the same text whatever an export calls its own.
        let mut whole = String::new();
        for name in SPECIAL_TOKENS {
            let (start, token) = (format!("{{% set {name} = "), &config[name]);
            let own = || tokenizer.end_of_text().filter(|_| name == "eos_token").map(|(_, token)| token);
            let token = token.as_str().or(token["content"].as_str()).map(String::from).or_else(own);
            if let Some(token) = token.filter(|_| source.contains(name) && !source.contains(&start)) {
                // Not every Jinja reads JSON's escapes for control characters.
                whole += &format!("{start}{} %}}\n", json!(token).to_string().replace("\\u0003", "\x03"));
            }
        }
        // Python's Jinja reads every line break as `\n`.
        Self::new(whole + &source.replace("\r\n", "\n")).map_err(invalid)
    }

    /// From what [`Self::source`] gave.
    pub fn new(source: String) -> Result<Self, String> {
        const ANSWER: &str = "Hivemesh's answer";
        let jinja = jinja::compile(&source).map_err(|why| why.to_string())?;
        let template = Self { source, jinja, closing: String::new() };
        let turns = [("user", "Hello"), ("assistant", ANSWER), ("user", "Thanks")];
        let turns = turns.map(|(role, content)| context! { role, content });
        let after_answer = |turns: &[Value]| {
            let text = template.render(turns, false)?;
            Ok::<_, String>(
                text.split_once(ANSWER).ok_or("it leaves out what the assistant says")?.1.to_string(),
            )
        };
        let (last, followed) = (after_answer(&turns[..2])?, after_answer(&turns)?);
        Ok(Self { closing: last[..shared_start(&last, &followed)].into(), ..template })
    }

    pub fn source(&self) -> &str {
        &self.source
    }

    /// The added token with which the assistant ends a turn, if there is one.
    pub fn end_of_turn(&self, tokenizer: &Tokenizer) -> Option<u32> {
        let ids = tokenizer.encode(self.closing.trim().as_bytes()).ok()?;
        ids.first().copied().filter(|&id| tokenizer.is_added(id))
    }

    fn render(&self, messages: &[Value], add_generation_prompt: bool) -> Result<String, String> {
        let (messages, none) = (Value::from(messages.to_vec()), || Value::from(()));
        let variables = context! { messages, add_generation_prompt, tools => none(), documents => none() };
        let text = self.jinja.get_template(jinja::NAME).and_then(|template| template.render(variables));
        text.map_err(|why| why.to_string())
    }

    /// The chat as a document, without its end. It is empty if there are no messages.
    pub(crate) fn marked(&self, chat: &Value) -> Result<String, Problem> {
        let messages = Vec::from_iter(without_marks(chat).try_iter().map_err(|_| Problem::NotChat)?);
        let role = |message: &Value| message.get_attr("role").ok()?.as_str().map(String::from);
        let roles = messages.iter().map(role).collect::<Option<Vec<_>>>().ok_or(Problem::NotChat)?;
        // One that opens the chat answers nothing.
        let answers = Vec::from_iter((1..roles.len()).filter(|&turn| roles[turn] == "assistant"));
        if answers.is_empty() {
            return if roles.is_empty() { Ok(String::new()) } else { Err(Problem::NoAnswer) };
        }
        let text = self.render(&messages, false).map_err(Problem::Template)?;
        let (mut marked, mut done) = (String::new(), 0);
        let mut add = |mark: &str, stretch: &str| {
            // In a model of bytes, a template's `eos_token` is the end of a document.
            let end = char::from(END_OF_TEXT);
            marked.extend([mark, &stretch.replace(end, &format!("{end}{READ}{mark}"))]);
        };
        for turn in answers {
            let answer = self.last_answer(&messages[..=turn], &text, done).map_err(Problem::Template)?;
            add(READ, &text[done..answer.start]);
            add(LEARNED, &text[answer.clone()]);
            done = answer.end;
        }
        add(READ, &text[done..]);
        Ok(marked)
    }

    /// Where the last of these messages is in the `text` of a chat that may go on, at or after `done`: from where a model
    /// would be prompted to where it would stop.
    ///
    /// The text of a chat's start need not be the start of its text, since some templates keep only the last turn's thinking.
    fn last_answer(&self, messages: &[Value], text: &str, done: usize) -> Result<Range<usize>, String> {
        let start = done.max(shared_start(text, &self.render(&messages[..messages.len() - 1], true)?));
        let shared = start.max(shared_start(text, &self.render(messages, false)?));
        let from = text.floor_char_boundary(shared.saturating_sub(self.closing.len())).max(start);
        let spoken =
            Some(self.closing.trim_end()).filter(|spoken| !spoken.is_empty()).unwrap_or(&self.closing);
        Ok(start..text[from..].find(&self.closing).map_or(shared, |at| from + at + spoken.len()))
    }
}

/// How many bytes, of whole letters, both begin with.
fn shared_start(one: &str, other: &str) -> usize {
    let same = || one.bytes().zip(other.bytes()).take_while(|(ours, theirs)| ours == theirs).count();
    if one.starts_with(other) { other.len() } else { one.floor_char_boundary(same()) }
}

/// So that nobody's words can end a document, or have themselves learned.
fn without_marks(value: &Value) -> Value {
    let is_mark =
        |letter| letter == char::from(END_OF_TEXT) || READ.contains(letter) || LEARNED.contains(letter);
    let inner = || value.try_iter().into_iter().flatten();
    match (value.kind(), value.as_str()) {
        (_, Some(text)) if memchr::memchr2(END_OF_TEXT, READ.as_bytes()[0], text.as_bytes()).is_some() => {
            text.replace(is_mark, " ").into()
        }
        (ValueKind::Seq, _) => Value::from(Vec::from_iter(inner().map(|item| without_marks(&item)))),
        (ValueKind::Map, _) => Value::from_pairs(
            inner()
                .map(|key| (without_marks(&key), without_marks(&value.get_item(&key).unwrap_or_default()))),
        ),
        _ => value.clone(),
    }
}
