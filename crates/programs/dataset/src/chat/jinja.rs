//! Jinja as `transformers` sets it up.

use std::fmt::Write as _;
use std::io;

use minijinja::syntax::SyntaxConfig;
use minijinja::value::Kwargs;
use minijinja::{Environment, Error, ErrorKind, Value};
use serde::Serialize;
use serde_json::ser::{Formatter, PrettyFormatter, Serializer};

/// With no dot, so that nothing is escaped as HTML.
pub(super) const NAME: &str = "template";

pub(super) fn compile(source: &str) -> Result<Environment<'static>, Error> {
    let mut jinja = Environment::new();
    let syntax = SyntaxConfig::builder().trim_blocks(true).lstrip_blocks(true).build()?;
    jinja.set_syntax(syntax.clone());
    jinja.set_unknown_method_callback(minijinja_contrib::pycompat::unknown_method_callback);
    jinja.add_filter("tojson", to_json);
    jinja.add_function("raise_exception", |why: String| Err::<Value, _>(failure(why)));
    jinja.add_function("strftime_now", |format: &str| {
        let mut now = String::new();
        write!(now, "{}", chrono::Local::now().format(format)).map(|()| now).map_err(failure)
    });
    let source = super::limits::impose(&mut jinja, &without_generation_tags(source), syntax)?;
    jinja.add_template_owned(NAME, source)?;
    Ok(jinja)
}

fn failure(why: impl ToString) -> Error {
    Error::new(ErrorKind::InvalidOperation, why.to_string())
}

/// `{% generation %}` is an extension of `transformers`', which renders its body as it is.
fn without_generation_tags(source: &str) -> String {
    let plain = |piece: &str| match piece.split_once("%}").map(|(tag, _)| tag.trim_matches(['-', '+', ' '])) {
        Some("generation") => piece.replacen("generation", "if true", 1),
        Some("endgeneration") => piece.replacen("endgeneration", "endif", 1),
        _ => piece.into(),
    };
    Vec::from_iter(source.split("{%").map(plain)).join("{%")
}

/// Python's `json.dumps`. Jinja's own filter would escape apostrophes and angle brackets.
fn to_json(value: &Value, options: Kwargs) -> Result<String, Error> {
    let indent = options.get::<Option<usize>>("indent")?.map(|spaces| vec![b' '; spaces]);
    if options.get::<Option<bool>>("ensure_ascii")? == Some(true) {
        return Err(failure("tojson can't escape letters that are not ASCII"));
    }
    options.assert_all_used()?;
    let mut json = Vec::new();
    match &indent {
        Some(indent) => {
            value.serialize(&mut Serializer::with_formatter(&mut json, PrettyFormatter::with_indent(indent)))
        }
        None => value.serialize(&mut Serializer::with_formatter(&mut json, Spaced)),
    }
    .map_err(failure)?;
    String::from_utf8(json).map_err(failure)
}

/// On one line, with a space after each comma and colon.
struct Spaced;

impl Formatter for Spaced {
    fn begin_array_value<W: io::Write + ?Sized>(&mut self, out: &mut W, is_first: bool) -> io::Result<()> {
        if is_first { Ok(()) } else { out.write_all(b", ") }
    }

    fn begin_object_key<W: io::Write + ?Sized>(&mut self, out: &mut W, is_first: bool) -> io::Result<()> {
        self.begin_array_value(out, is_first)
    }

    fn begin_object_value<W: io::Write + ?Sized>(&mut self, out: &mut W) -> io::Result<()> {
        out.write_all(b": ")
    }
}
