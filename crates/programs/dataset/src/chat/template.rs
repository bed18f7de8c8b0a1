//! A tokenizer's chat template, and where in its text the assistant speaks.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use minijinja::{Environment, Value, context};
use serde_json::{Value as Json, json};

use super::row::{Chat, is_learned};
use super::{LEARNED, READ, jinja, limits};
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
    /// What may come between a prompt and the assistant's words, such as a space, or thinking that is empty.
    opening: String,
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
        let jinja = jinja::compile(&source).map_err(|why| why.to_string())?;
        let template = Self { source, jinja, opening: String::new(), closing: String::new() };
        let question = context! { role => "user", content => "Hello" };
        let (turns, no_tools) = ([question.clone(), placeholder(), question], Value::from(()));
        let render = |turns, is_prompt| {
            let text = template.render(turns, &no_tools, is_prompt);
            text.map_err(|why| limits::passed(&why).unwrap_or_else(|| why.to_string()))
        };
        let (last, followed) = (render(&turns[..2], false)?, render(&turns, false)?);
        let prompt = render(&turns[..1], true)?;
        let halves = last.split_once(LEARNED).zip(followed.split_once(LEARNED));
        let ((before, after), (_, before_more)) = halves.ok_or("it leaves out what the assistant says")?;
        let opening = before[shared_start(before, &prompt)..].into();
        Ok(Self { opening, closing: after[..shared_start(after, before_more)].into(), ..template })
    }

    pub fn source(&self) -> &str {
        &self.source
    }

    /// The added token with which the assistant ends a turn, if there is one.
    pub fn end_of_turn(&self, tokenizer: &Tokenizer) -> Option<u32> {
        let ids = tokenizer.encode(self.closing.trim().as_bytes()).ok()?;
        ids.first().copied().filter(|&id| tokenizer.is_added(id))
    }

    fn render(
        &self,
        messages: &[Value],
        tools: &Value,
        add_generation_prompt: bool,
    ) -> Result<String, minijinja::Error> {
        let (messages, documents) = (Value::from(messages.to_vec()), Value::from(()));
        let variables = context! { messages, add_generation_prompt, tools => tools.clone(), documents };
        limits::render(&self.jinja.get_template(jinja::NAME)?, variables)
    }

    /// The chat as a document, without its end. It is empty if there are no messages.
    pub(crate) fn marked(&self, Chat { messages, tools }: &Chat) -> Result<String, Problem> {
        if messages.is_empty() {
            return Ok(String::new());
        }
        // One that opens the chat answers nothing.
        let without_answer = |(turn, message)| {
            if turn > 0 && is_learned(message) { placeholder() } else { Value::clone(message) }
        };
        let frame = Vec::from_iter(messages.iter().enumerate().map(without_answer));
        let problem = |why: minijinja::Error| {
            limits::passed(&why).map_or_else(|| Problem::Template(why.to_string()), Problem::RunawayTemplate)
        };
        let frame = self.render(&frame, tools, false).map_err(problem)?;
        if !frame.contains(LEARNED) {
            return Err(Problem::NoAnswer);
        }
        let text = self.render(messages, tools, false).map_err(problem)?;
        let lost =
            || Problem::Template("the text around the assistant's turns depends on what they say".into());
        let (mut marked, mut done) = (String::new(), 0);
        let mut add = |mark: &str, stretch: &str| {
            // In a model of bytes, a template's `eos_token` is the end of a document.
            let end = char::from(END_OF_TEXT);
            marked.extend([mark, &stretch.replace(end, &format!("{end}{READ}{mark}"))]);
        };
        for answer in self.answers(&text, &frame).ok_or_else(lost)? {
            add(READ, &text[done..answer.start]);
            add(LEARNED, &text[answer.clone()]);
            done = answer.end;
        }
        add(READ, &text[done..]);
        Ok(marked)
    }

    /// What a chat's `text` has and its `frame`, with a placeholder for each answer, lacks: from where a model would be
    /// prompted to where it would stop.
    fn answers(&self, text: &str, frame: &str) -> Option<Vec<Range<usize>>> {
        let pieces = Vec::from_iter(frame.split(LEARNED));
        let (first, last) = (pieces[0].strip_suffix(&self.opening).unwrap_or(pieces[0]), pieces.len() - 1);
        let (mut start, mut answers) = (text.starts_with(first).then_some(first.len())?, Vec::new());
        // A model stops at the mark that closes its turn, unless that is only a line break.
        let unspoken = Some(self.closing.trim_end())
            .filter(|mark| !mark.is_empty())
            .map_or("", |mark| &self.closing[mark.len()..]);
        for (index, piece) in pieces.iter().enumerate().skip(1) {
            let piece = piece.strip_prefix(&self.closing).unwrap_or(piece);
            let piece = piece.strip_suffix(&self.opening).filter(|_| index < last).unwrap_or(piece);
            let rest = &text[start..];
            let answer = if index < last { &rest[..rest.find(piece)?] } else { rest.strip_suffix(piece)? };
            answers.push(start..start + answer.strip_suffix(unspoken).unwrap_or(answer).len());
            start += answer.len() + piece.len();
        }
        Some(answers)
    }
}

fn placeholder() -> Value {
    context! { role => "assistant", content => LEARNED }
}

/// How many bytes, of whole letters, both begin with.
fn shared_start(one: &str, other: &str) -> usize {
    one.floor_char_boundary(
        one.bytes().zip(other.bytes()).take_while(|(ours, theirs)| ours == theirs).count(),
    )
}
