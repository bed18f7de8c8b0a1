//! Chats, of which only the assistant's turns are learned.
//!
//! A chat is rendered as it is read, and is then a document like any other but for two marks in its text. It begins with
//! one, and each says how the text up to the next is used. They are Unicode's noncharacters, which are set aside for such uses.

mod jinja;
mod limits;
mod row;
mod template;
mod tokens;

pub(crate) use row::{Chat, TOOLS_COLUMN, begins_as_chat, is_column_of_chats};
pub use template::{ChatTemplate, TemplateError};
pub(crate) use tokens::{encode, measure};

use crate::END_OF_TEXT;

/// What follows is only read.
pub(crate) const READ: &str = "\u{fdd0}";
/// What follows is learned.
pub(crate) const LEARNED: &str = "\u{fdd1}";

pub(crate) fn is_chat(document: &[u8]) -> bool {
    document.starts_with(READ.as_bytes())
}

pub(crate) fn has_chats(text: &[u8]) -> bool {
    memchr::memmem::find_iter(text, READ).any(|at| at == 0 || text[at - 1] == END_OF_TEXT)
}

/// Each with its end.
pub(crate) fn documents(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    text.split_inclusive(|&byte| byte == END_OF_TEXT)
}

/// The same, but a chat stays in one piece even if its turns end as documents do. What goes on from such an end begins
/// with two marks.
pub(crate) fn rows(text: &[u8]) -> impl Iterator<Item = &[u8]> {
    let goes_on = |rest: &[u8]| {
        let after_mark = rest.strip_prefix(READ.as_bytes());
        after_mark.is_some_and(|rest| [READ, LEARNED].iter().any(|mark| rest.starts_with(mark.as_bytes())))
    };
    let ends =
        memchr::memchr_iter(END_OF_TEXT, text).map(|at| at + 1).filter(move |&end| !goes_on(&text[end..]));
    let rows = ends.chain([text.len()]).scan(0, |start, end| Some(&text[std::mem::replace(start, end)..end]));
    rows.filter(|row| !row.is_empty())
}

/// A chat's stretches between the marks, each with whether it is learned.
pub(crate) fn stretches(chat: &str) -> impl Iterator<Item = (&str, bool)> {
    let parts = chat.split(READ).flat_map(|read| read.split(LEARNED).enumerate());
    parts.map(|(index, stretch)| (stretch, index > 0)).filter(|(stretch, _)| !stretch.is_empty())
}

/// How many of a text's bytes a loss is of.
pub fn learned_bytes(text: &[u8]) -> usize {
    let of_chat =
        |chat: &str| stretches(chat).filter(|&(_, is_learned)| is_learned).map(|(text, _)| text.len()).sum();
    documents(text)
        .map(|one| if is_chat(one) { of_chat(&String::from_utf8_lossy(one)) } else { one.len() })
        .sum()
}
