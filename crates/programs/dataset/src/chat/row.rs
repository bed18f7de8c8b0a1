//! A table's row as a chat, in the one form that templates take, whichever of the usual ones it was saved in.

use minijinja::value::ValueKind;
use minijinja::{Value, context};

use super::{LEARNED, READ};
use crate::END_OF_TEXT;
use crate::error::Problem;

/// Beside a column of chats, this one has the tools that each chat's assistant may call.
pub(crate) const TOOLS_COLUMN: &str = "tools";

pub(crate) struct Chat {
    /// Each has a `role`, and a `content` or `tool_calls`.
    pub messages: Vec<Value>,
    /// A list, or none.
    pub tools: Value,
}

impl Chat {
    pub fn of(cell: &Value, tools: &Value) -> Result<Self, Problem> {
        let items = |list: &Value| Some(Vec::from_iter(list.try_iter().ok()?.map(|item| parsed(&item))));
        let tools = match parsed(tools) {
            tools if !tools.is_true() => Value::from(()),
            tools if tools.kind() == ValueKind::Seq => items(&tools).ok_or(Problem::NotTools)?.into(),
            _ => return Err(Problem::NotTools),
        };
        let messages =
            items(cell).ok_or(Problem::NotChat)?.into_iter().map(|one| message(&without_marks(&one)));
        Ok(Self { messages: messages.collect::<Result<_, _>>()?, tools: without_marks(&tools) })
    }
}

/// Whether a column of this name holds chats even if its cells are text. CSV has no other way to hold one.
pub(crate) fn is_column_of_chats(name: &str) -> bool {
    ["messages", "conversations"].contains(&name)
}

pub(crate) fn begins_as_chat(cell: &Value) -> bool {
    let first = parsed(&cell.get_item_by_index(0).unwrap_or_default());
    ["role", "from"].iter().any(|key| field(&first, key).is_some_and(|speaker| speaker.as_str().is_some()))
}

/// An assistant's message is learned unless its `weight` is 0, as in the files that OpenAI's fine-tuning takes.
pub(super) fn is_learned(message: &Value) -> bool {
    field(message, "role").is_some_and(|role| role.as_str() == Some("assistant"))
        && field(message, "weight").is_none_or(|weight| weight.is_true())
}

/// A table of typed columns can't hold objects of several shapes, so those are often saved as JSON text.
fn parsed(value: &Value) -> Value {
    value.as_str().and_then(|text| serde_json::from_str(text).ok()).unwrap_or_else(|| value.clone())
}

/// Such a table also has null where an object lacks a key.
fn field(object: &Value, key: &str) -> Option<Value> {
    object.get_attr(key).ok().filter(|value| !value.is_undefined() && !value.is_none())
}

fn message(saved: &Value) -> Result<Value, Problem> {
    let (role, content) = match (field(saved, "role"), field(saved, "from")) {
        (Some(role), _) if role.as_str().is_some() => (role, field(saved, "content")),
        (None, Some(speaker)) => (role_of(&speaker)?.into(), field(saved, "value")),
        _ => return Err(Problem::NotChat),
    };
    match content {
        Some(parts) if parts.kind() == ValueKind::Seq => {
            let texts =
                parts.try_iter().into_iter().flatten().map(|part| Some(field(&part, "text")?.to_string()));
            let content = texts.collect::<Option<String>>().ok_or(Problem::NotOnlyText)?;
            Ok(context! { role, content, ..saved.clone() })
        }
        Some(_) if field(saved, "role").is_some() => Ok(saved.clone()),
        Some(content) => Ok(context! { role, content, ..saved.clone() }),
        None if field(saved, "tool_calls").is_some() => Ok(saved.clone()),
        None => Err(Problem::NotChat),
    }
}

/// ShareGPT's names for the speakers.
fn role_of(speaker: &Value) -> Result<&'static str, Problem> {
    match speaker.as_str().unwrap_or_default() {
        "human" | "user" => Ok("user"),
        "gpt" | "chatgpt" | "bing" | "bard" | "assistant" => Ok("assistant"),
        "system" => Ok("system"),
        "tool" | "observation" => Ok("tool"),
        _ => Err(Problem::UnknownSpeaker(speaker.to_string().chars().take(40).collect())),
    }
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
