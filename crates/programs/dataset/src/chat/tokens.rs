//! A marked chat's tokens. They are those of its whole text, as a prompt's will be, and not those of each turn by itself.

use hivemesh_corpus::Token;

use super::stretches;
use crate::{Tokenizer, TokenizerError};

/// Text that is further back than this doesn't change how the text after a mark is cut into tokens.
const LOOK_BACK_BYTES: usize = 64;

/// The tokens that end in one stretch, and its length.
struct Stretch {
    ids: Vec<u32>,
    bytes: usize,
}

/// Those that are not learned have [`Token::UNLEARNED`].
pub(crate) fn encode(tokenizer: &Tokenizer, chat: &[u8]) -> Result<Vec<u32>, TokenizerError> {
    Ok(by_stretch(tokenizer, chat)?.into_iter().flat_map(|stretch| stretch.ids).collect())
}

/// The marks' bytes go to the first token, so that all of them add up to the chat's.
pub(crate) fn measure(tokenizer: &Tokenizer, chat: &[u8]) -> Result<Vec<Token>, TokenizerError> {
    let mut tokens = Vec::new();
    for Stretch { ids, bytes } in by_stretch(tokenizer, chat)? {
        tokens.extend(tokenizer.sharing(bytes, ids)?);
    }
    let counted: u32 = tokens.iter().map(|token| token.bytes).sum();
    tokens.iter_mut().take(1).for_each(|first| first.bytes += (chat.len() as u32).saturating_sub(counted));
    Ok(tokens)
}

/// The tokenizer doesn't say where its tokens are. But a stretch adds as many to the text just before it as to the whole.
fn by_stretch(tokenizer: &Tokenizer, chat: &[u8]) -> Result<Vec<Stretch>, TokenizerError> {
    let chat = String::from_utf8_lossy(chat);
    let text = String::from_iter(stretches(&chat).map(|(stretch, _)| stretch));
    let (mut starts, mut at, mut count) = (Vec::new(), 0, 0_usize);
    for (stretch, _) in stretches(&chat) {
        let back = text.floor_char_boundary(at - LOOK_BACK_BYTES.min(at));
        let before = tokenizer.encode_whole(&text[back..at])?;
        let both = tokenizer.encode_whole(&text[back..at + stretch.len()])?;
        let merged = before.len() - before.iter().zip(&both).take_while(|(one, other)| one == other).count();
        starts.push(count.saturating_sub(merged));
        (at, count) = (at + stretch.len(), (count + both.len()).saturating_sub(before.len()));
    }
    let (mut ids, mut all) = (tokenizer.encode_whole(&text)?, Vec::new());
    for (start, (stretch, is_learned)) in
        Vec::from_iter(starts.into_iter().zip(stretches(&chat))).into_iter().rev()
    {
        let flag = if is_learned { 0 } else { Token::UNLEARNED };
        let ids = ids.drain(start.min(ids.len())..).map(|id| id | flag).collect();
        all.push(Stretch { ids, bytes: stretch.len() });
    }
    all.reverse();
    Ok(all)
}
