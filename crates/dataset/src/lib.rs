//! Reads the text that people have, and turns it into tokens. Nodes never need this crate.

mod tokenizer;

pub use tokenizer::{TOKENIZER_FILE, Tokenized, Tokenizer, TokenizerError};
