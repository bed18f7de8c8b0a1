//! Printing a text while its tokens are still being drawn.

use std::io::Write;

use anyhow::Result;
use hivemesh_dataset::Tokenizer;

/// A character has at most four bytes, so after more tokens than this, what is still undecoded is not a character.
const PENDING_MAX: usize = 16;

/// A token may hold part of a character, and its text may depend on the token before it. So new tokens are decoded
/// after the last that were printed, and wait until they end in a whole character.
pub struct Printer<'a, W> {
    tokenizer: &'a Tokenizer,
    out: W,
    printed: Vec<u32>,
    pending: Vec<u32>,
    has_begun: bool,
}

impl<'a, W: Write> Printer<'a, W> {
    pub fn new(tokenizer: &'a Tokenizer, out: W) -> Self {
        Self { tokenizer, out, printed: Vec::new(), pending: Vec::new(), has_begun: false }
    }

    pub fn push(&mut self, tokens: &[u32]) -> Result<()> {
        // A model may have more rows than its tokenizer has tokens.
        self.pending.extend(tokens.iter().filter(|&&token| (token as usize) < self.tokenizer.vocab()));
        let text = self.pending_text()?;
        if text.is_empty()
            || (text.ends_with(char::REPLACEMENT_CHARACTER) && self.pending.len() < PENDING_MAX)
        {
            return Ok(());
        }
        self.printed = std::mem::take(&mut self.pending);
        self.print(&text)
    }

    pub fn finish(&mut self) -> Result<()> {
        self.print(&self.pending_text()?)?;
        Ok(writeln!(self.out)?)
    }

    fn pending_text(&self) -> Result<String> {
        let known = self.tokenizer.decode(&self.printed)?;
        match self.tokenizer.decode(&[&self.printed[..], &self.pending].concat())?.strip_prefix(&known) {
            Some(text) => Ok(text.into()),
            None => Ok(self.tokenizer.decode(&self.pending)?),
        }
    }

    fn print(&mut self, text: &str) -> Result<()> {
        // An untrained model says anything, including what steers a terminal.
        let text: String = text.chars().filter(|&c| !c.is_control() || c == '\n' || c == '\t').collect();
        let text = if self.has_begun { &text } else { text.trim_start_matches('\n') };
        self.has_begun |= !text.is_empty();
        self.out.write_all(text.as_bytes())?;
        Ok(self.out.flush()?)
    }
}

#[test]
fn each_character_is_printed_as_soon_as_it_is_whole() {
    let mut printer = Printer::new(&Tokenizer::Bytes, Vec::new());
    let after = |byte| {
        printer.push(&[u32::from(byte)]).unwrap();
        String::from_utf8(printer.out.clone()).unwrap()
    };
    assert_eq!(Vec::from_iter("\na€\x1b\n".bytes().map(after)), ["", "a", "a", "a", "a€", "a€", "a€\n"]);
}

#[test]
fn the_spaces_that_a_tokenizer_puts_between_tokens_are_printed() {
    let file = serde_json::json!({ "model": { "type": "WordLevel", "unk_token": "a", "vocab": { "a": 0, "cat": 1 } } });
    let tokenizer = Tokenizer::from_json(file.to_string().into()).unwrap();
    let mut printer = Printer::new(&tokenizer, Vec::new());
    [0, 1, 7, 1].iter().for_each(|&token| printer.push(&[token]).unwrap());
    printer.finish().unwrap();
    assert_eq!(printer.out, b"a cat cat\n");
}
