//! Chats, of which only the assistant's turns are learned.
//!
//! A chat is rendered as it is read, and is then a document like any other but for two marks in its text. It begins with
//! one, and each says how the text up to the next is used. They are Unicode's noncharacters, which are set aside for such uses.

mod jinja;
mod template;
mod tokens;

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
