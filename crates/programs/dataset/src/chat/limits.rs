//! Limits on what a chat template may spend on one chat, so that a loop which runs away is an error.
//!
//! Jinja counts instructions itself. It has no limit on memory, so the text that a template writes is measured, and so is
//! each value that it sets.

use std::error::Error as _;
use std::io;

use minijinja::machinery::{Token, tokenize};
use minijinja::syntax::SyntaxConfig;
use minijinja::value::ValueKind;
use minijinja::{Environment, Error, ErrorKind, Template, Value};

use crate::read::ROW_BYTES_MAX;

/// Under a second. Some templates look at every later turn for each turn, and this lets them have a thousand.
const INSTRUCTIONS_MAX: u64 = 20_000_000;
const BYTES_MAX: usize = 2 * ROW_BYTES_MAX as usize;
const FILTER: &str = "within_limits";

#[derive(Debug, thiserror::Error)]
#[error("it makes over {} MiB of one chat", BYTES_MAX >> 20)]
struct TooLarge;

/// Returns the source to compile, in which each `{% set a = b %}` is `{% set a = (b)|within_limits %}`.
pub(super) fn impose(jinja: &mut Environment, source: &str, syntax: SyntaxConfig) -> Result<String, Error> {
    jinja.set_fuel(Some(INSTRUCTIONS_MAX));
    jinja.add_filter(FILTER, within_limits);
    let tokens = tokenize(source, false, syntax).collect::<Result<Vec<_>, _>>()?;
    let (mut limited, mut done) = (String::new(), 0);
    for tag in tokens.split(|(token, _)| matches!(token, Token::BlockStart)) {
        let end = tag.iter().position(|(token, _)| matches!(token, Token::BlockEnd)).unwrap_or(0);
        // A `set` with a body has no `=`, but for a filter's arguments.
        let mut signs = tag[..end].iter().filter(|(token, _)| matches!(token, Token::Assign | Token::Pipe));
        if let ([(Token::Ident("set"), _), .., (_, last)], Some((Token::Assign, sign))) =
            (&tag[..end], signs.next())
        {
            let value = sign.end_offset as usize..last.end_offset as usize;
            limited.extend([&source[done..value.start], "(", &source[value.clone()], ")|", FILTER]);
            done = value.end;
        }
    }
    Ok(limited + &source[done..])
}

fn within_limits(value: Value) -> Result<Value, Error> {
    let (mut unmeasured, mut bytes) = (vec![value.clone()], 0);
    while let Some(value) = unmeasured.pop() {
        let items = matches!(value.kind(), ValueKind::Seq | ValueKind::Iterable | ValueKind::Map);
        bytes += value.as_str().map_or(0, str::len);
        for item in items.then(|| value.try_iter().ok()).flatten().into_iter().flatten() {
            bytes += size_of::<Value>();
            unmeasured.push(if value.kind() == ValueKind::Map { value.get_item(&item)? } else { item });
            if bytes > BYTES_MAX {
                break;
            }
        }
        if bytes > BYTES_MAX {
            return Err(too_large());
        }
    }
    Ok(value)
}

fn too_large() -> Error {
    Error::from(ErrorKind::InvalidOperation).with_source(TooLarge)
}

pub(super) fn render(template: &Template, variables: Value) -> Result<String, Error> {
    let mut text = Text(Vec::new());
    match template.render_captured_to(variables, &mut text) {
        Ok(_) => Ok(String::from_utf8_lossy(&text.0).into()),
        Err(error) if error.kind() == ErrorKind::WriteFailure => Err(too_large()),
        Err(error) => Err(error),
    }
}

/// The limit that was passed, if that is why the template failed.
pub(super) fn passed(error: &Error) -> Option<String> {
    match error.kind() {
        ErrorKind::OutOfFuel => Some(format!("it takes over {INSTRUCTIONS_MAX} steps for one chat")),
        _ => error.source()?.downcast_ref::<TooLarge>().map(TooLarge::to_string),
    }
}

struct Text(Vec<u8>);

impl io::Write for Text {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.0.len() + bytes.len() > BYTES_MAX {
            Err(io::Error::other(TooLarge))
        } else {
            self.0.write(bytes)
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
