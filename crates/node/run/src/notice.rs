//! A few sentences from the organiser to the volunteers.

use std::str::FromStr;

use arrayvec::ArrayString;
use serde::{Deserialize, Serialize};

/// A signed order then fits one small call.
const BYTES_MAX: usize = 400;

/// One paragraph of plain text.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Notice(ArrayString<BYTES_MAX>);

/// Control characters and bidirectional overrides, which could make a terminal or a page show something else.
pub fn steers_display(letter: char) -> bool {
    letter.is_control() || matches!(letter, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

/// On one line, without anything that steers a display.
pub fn plain_text(text: &str) -> String {
    Vec::from_iter(text.split_whitespace()).join(" ").replace(steers_display, "")
}

impl Notice {
    /// It is cleaned here too, since a thief of the key needn't use our command.
    pub fn text(&self) -> String {
        plain_text(&self.0)
    }
}

impl FromStr for Notice {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let text = plain_text(text);
        ArrayString::from(&text)
            .map(Self)
            .map_err(|_| format!("it has {} bytes, and may have {BYTES_MAX}", text.len()))
    }
}

#[test]
fn a_notice_is_one_short_line_of_plain_text() {
    assert_eq!(Notice(ArrayString::from(" a\r\n\x1b[2Jb\u{202e}").unwrap()).text(), "a [2Jb");
    assert!("é".repeat(200).parse::<Notice>().is_ok());
    assert_eq!("é".repeat(201).parse::<Notice>(), Err("it has 402 bytes, and may have 400".into()));
}
