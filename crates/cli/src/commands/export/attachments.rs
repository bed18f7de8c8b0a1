//! The files that travel with a run's corpus, and go into its export.

use hivemesh_corpus::{Attachment, Manifest};
use hivemesh_dataset::{TOKENIZER_FILE, Tokenizer};

use super::source::Source;

pub const HELD_OUT_FILE: &str = "held-out.txt";

/// With this, `transformers.AutoTokenizer` takes the tokenizer as it is.
const TOKENIZER_CONFIG: &str =
    r#"{"tokenizer_class": "PreTrainedTokenizerFast", "model_input_names": ["input_ids", "attention_mask"]}"#;

/// Each is empty if the run has none, or if it can't be had.
#[derive(Default)]
pub struct Attachments {
    tokenizer: Vec<u8>,
    held_out: Vec<u8>,
    /// A model of words is of no use without its tokenizer. Any model is of use without its held-out text.
    pub lacks_tokenizer: bool,
}

impl Attachments {
    pub async fn fetch(source: &impl Source) -> Self {
        let Some(data) = &source.run().data else { return Self::default() };
        let manifest = source.piece(data.manifest).await.and_then(|file| Manifest::decode(&file).ok());
        let gather =
            async |attachment| manifest.as_ref()?.attachment(attachment, |digest| source.piece(digest)).await;
        let tokenizer = gather(Attachment::Tokenizer).await.unwrap_or_default();
        Self {
            lacks_tokenizer: tokenizer.is_empty() && data.vocab != Tokenizer::Bytes.vocab(),
            tokenizer,
            held_out: gather(Attachment::HeldOutText).await.unwrap_or_default(),
        }
    }

    pub fn files(&self) -> [(&str, &[u8]); 3] {
        let tokenizer_config = if self.tokenizer.is_empty() { "" } else { TOKENIZER_CONFIG };
        [
            (TOKENIZER_FILE, &self.tokenizer),
            ("tokenizer_config.json", tokenizer_config.as_bytes()),
            (HELD_OUT_FILE, &self.held_out),
        ]
    }
}
