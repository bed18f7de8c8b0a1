//! Tells HTML's tags for struck text from the special tokens of the same names, `<s>` and `</s>`.

use memchr::memmem;

pub(crate) const CLOSING_TAG: &str = "</s>";

/// The place of the `s` in each such tag, in order.
///
/// The tokens stand around whole lines or the turns of a chat, or an end has no start. Tags are pairs among other text.
pub(crate) fn tags(text: &[u8]) -> Vec<usize> {
    let (mut places, mut done) = (Vec::new(), 0);
    for closing in memmem::find_iter(text, CLOSING_TAG) {
        let document = memchr::memrchr(crate::END_OF_TEXT, &text[done..closing]);
        let from = done + document.map_or(0, |end| end + 1);
        let mut openings = memmem::rfind_iter(&text[from..closing], "<s").map(|at| from + at);
        done = closing + CLOSING_TAG.len();
        let Some(opening) = openings.find(|&at| b"> ".contains(&text[at + 2])) else { continue };
        let begins_line = text[opening + 2] == b'>' && is_line_edge(text[from..opening].iter().rev());
        let ends_line =
            is_line_edge(text[done..].iter()) || text[done..].trim_ascii_start().starts_with(b"<s>");
        let follows_tag =
            places.last() == Some(&from.saturating_sub(2)) && !text[from..opening].contains(&b'\n');
        let inside = text[opening + 3..].trim_ascii_start();
        let is_chat = inside.starts_with(b"[INST]")
            || inside.starts_with(b"<|")
            || begins_line && has_another_turn(&text[done..]);
        if !is_chat && (follows_tag || !begins_line || !ends_line) {
            places.extend([opening + 1, closing + 2]);
        }
    }
    places
}

/// Whether the document's next end has no start.
fn has_another_turn(rest: &[u8]) -> bool {
    memmem::find(rest, CLOSING_TAG.as_bytes()).map(|end| &rest[..end]).is_some_and(|turn| {
        !turn.contains(&crate::END_OF_TEXT)
            && ["<s>", "<s "].iter().all(|tag| memmem::find(turn, tag.as_bytes()).is_none())
    })
}

fn is_line_edge<'a>(mut outwards: impl Iterator<Item = &'a u8>) -> bool {
    outwards.find(|&&byte| byte != b' ').is_none_or(|byte| [b'\r', b'\n', crate::END_OF_TEXT].contains(byte))
}
