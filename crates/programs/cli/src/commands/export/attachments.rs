//! What goes into an export beside the model: the files that travel with its corpus.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use futures::future::select_ok;
use hivemesh_corpus::{Attachment, Digest, Manifest};
use hivemesh_dataset::{ChatTemplate, END_OF_TEXT, TOKENIZER_FILE, Tokenizer};
use hivemesh_model::files::{Export, Vocabulary, byte_tokenizer_json, locate};

use super::contributors::CONTRIBUTORS_FILE;
use super::source::ExportSource;

pub const HELD_OUT_FILE: &str = "held-out.txt";
const TOKENIZER_CONFIG_FILE: &str = "tokenizer_config.json";

/// Each is empty if the run has none, or if it can't be had.
#[derive(Default)]
pub struct Attachments {
    pub tokenizer: Vec<u8>,
    /// With this, `transformers.AutoTokenizer` takes the tokenizer as it is.
    tokenizer_config: String,
    pub chat_template: Option<String>,
    pub held_out: Vec<u8>,
    pub vocabulary: Vocabulary,
    /// The list of the export that the run started from.
    pub earlier_contributors: Vec<u8>,
    pub lacks_earlier_contributors: bool,
    /// A model of words is of no use without its tokenizer. Any model is of use without its held-out text.
    pub lacks_tokenizer: bool,
    lacks_held_out: bool,
    /// The run file has its tokenizer's size, though the tokenizer itself can't be had.
    vocab: usize,
}

impl Attachments {
    pub async fn fetch(source: &impl ExportSource) -> Self {
        let Some(data) = source.run().corpus() else { return Self::default() };
        let manifest = any_manifest(source, data.manifest).await;
        let gather =
            async |attachment| manifest.as_ref()?.attachment(attachment, |digest| source.piece(digest)).await;
        let tokenizer = gather(Attachment::Tokenizer).await.unwrap_or_default();
        let lacks_tokenizer = tokenizer.is_empty() && data.vocab != Tokenizer::Bytes.vocab();
        let parsed = match tokenizer.is_empty() {
            true => (!lacks_tokenizer).then_some(Tokenizer::Bytes),
            false => {
                manifest.as_ref().and_then(|manifest| Tokenizer::of_corpus(tokenizer.clone(), manifest).ok())
            }
        };
        let tokenizer = match &parsed {
            // Stock programs know no model without one.
            Some(Tokenizer::Bytes) if source.run().model.nemotron_h().is_some() => {
                byte_tokenizer_json(END_OF_TEXT).into()
            }
            Some(parsed) => parsed.json_as_applied(),
            None => tokenizer,
        };
        let chat_template = chat_template(source, manifest.as_ref()).await;
        let end_of_turn =
            chat_template.as_ref().zip(parsed.as_ref()).and_then(|(chat, words)| chat.end_of_turn(words));
        let chat_template = chat_template.map(|template| template.source().to_string());
        let (end_of_text, name) = parsed.and_then(|parsed| parsed.end_of_text()).unzip();
        // A run without text or a tokenizer may not be one of bytes.
        let end_of_text = end_of_text.filter(|_| source.run().data.is_some());
        let mut config = serde_json::json!({
            "tokenizer_class": "PreTrainedTokenizerFast",
            "model_input_names": ["input_ids", "attention_mask"],
            "eos_token": name,
            "pad_token": name,
            "padding_side": "left",
        });
        if let Some(template) = &chat_template {
            config["chat_template"] = template.as_str().into();
        }
        let held_out = gather(Attachment::HeldOutText).await;
        let earlier_contributors = gather(Attachment::EarlierContributors).await;
        Self {
            lacks_earlier_contributors: earlier_contributors.is_none() && source.run().import.is_some(),
            earlier_contributors: earlier_contributors.unwrap_or_default(),
            lacks_held_out: held_out.is_none() && source.run().data.is_some(),
            lacks_tokenizer,
            vocab: data.vocab,
            vocabulary: Vocabulary {
                end_of_text: end_of_text.or(manifest.as_ref().and_then(|manifest| manifest.end_of_text)),
                end_of_turn: end_of_turn.filter(|&id| Some(id) != end_of_text),
                needs_tokenizer: data.vocab != Tokenizer::Bytes.vocab(),
            },
            tokenizer_config: if tokenizer.is_empty() { String::new() } else { config.to_string() },
            tokenizer,
            chat_template,
            held_out: held_out.unwrap_or_default(),
        }
    }

    /// The files in `out` that can't be had now, and may be the last copies. Nothing shows that they are of this run, so
    /// they stay beside its weights only if the export may be `partial`.
    pub fn to_keep(&self, out: &Path, partial: bool) -> Result<Vec<&'static str>> {
        // Readers load the weights and the tokenizer at two moments, so no swap may change the tokenizer.
        let may_be_ours = |old: Tokenizer| match self.lacks_tokenizer {
            true => old.vocab() == self.vocab,
            false if is_of_bytes(&old) => !self.vocabulary.needs_tokenizer,
            false => old.json_as_applied() == self.tokenizer,
        };
        ensure!(
            tokenizer_in(out).is_none_or(may_be_ours),
            "{} holds a model with another tokenizer, which its readers could mix with this one; move that model's \
             files away and run this again, or name another folder",
            out.display()
        );
        let lacking = [
            (TOKENIZER_FILE, self.lacks_tokenizer),
            (TOKENIZER_CONFIG_FILE, self.lacks_tokenizer),
            (HELD_OUT_FILE, self.lacks_held_out),
            (CONTRIBUTORS_FILE, self.lacks_earlier_contributors),
        ];
        // A run without text has none to put in the place of the folder's.
        let mut kept =
            Vec::from_iter((self.held_out.is_empty() && !self.lacks_held_out).then_some(HELD_OUT_FILE));
        for (name, _) in lacking.into_iter().filter(|&(name, lacks)| lacks && out.join(name).exists()) {
            ensure!(
                partial,
                "the run's {name} can't be had now, and {} has one; run this again later, move that away, or add \
                 --partial to keep it",
                out.display()
            );
            eprintln!(
                "Warning: the run's {name} can't be had, so the folder's stays; check that it is this run's."
            );
            kept.push(name);
        }
        Ok(kept)
    }

    pub fn files(&self) -> [(&str, &[u8]); 3] {
        [
            (TOKENIZER_FILE, &self.tokenizer),
            (TOKENIZER_CONFIG_FILE, self.tokenizer_config.as_bytes()),
            (HELD_OUT_FILE, &self.held_out),
        ]
    }
}

/// The tokenizer of the model in `dir`, or `None` if its tokens are bytes.
pub fn tokenizer_file(dir: &Path, model: &Export) -> Result<Option<PathBuf>> {
    let path = Some(locate(dir, TOKENIZER_FILE)).filter(|path| path.exists());
    let tokenizer = Tokenizer::read(path.as_deref())?;
    ensure!(
        !(is_of_bytes(&tokenizer) && model.needs_tokenizer()),
        "{} lacks the model's {TOKENIZER_FILE}; copy it in, or call the tokenizer's `save_pretrained` too",
        dir.display()
    );
    ensure!(
        tokenizer.vocab() <= model.spec().vocab,
        "{} has the wrong tokenizer; export it again",
        dir.display()
    );
    Ok(path.filter(|_| !is_of_bytes(&tokenizer)))
}

/// No run has another tokenizer of that size.
fn is_of_bytes(tokenizer: &Tokenizer) -> bool {
    tokenizer.vocab() == Tokenizer::Bytes.vocab()
}

/// `None` if the folder has none that anyone could read.
fn tokenizer_in(out: &Path) -> Option<Tokenizer> {
    let is_of_bytes = || Export::open(out).is_ok_and(|old| old.spec().vocab == Tokenizer::Bytes.vocab());
    let words = Tokenizer::read(Some(&locate(out, TOKENIZER_FILE))).ok();
    words.or_else(|| is_of_bytes().then_some(Tokenizer::Bytes))
}

/// If `any` of the run's manifests lacks one, a later may have brought it.
async fn chat_template(source: &impl ExportSource, any: Option<&Manifest>) -> Option<ChatTemplate> {
    let has_one = |manifest: &Manifest| manifest.has(Attachment::ChatTemplate);
    let mut manifest = any.cloned().filter(has_one);
    let later = if manifest.is_none() { source.newest_manifests().await } else { Vec::new() };
    if !later.is_empty() {
        let fetch = async |digest| {
            Manifest::decode(&source.piece(digest).await.ok_or(())?).ok().filter(has_one).ok_or(())
        };
        manifest = select_ok(later.into_iter().map(|digest| Box::pin(fetch(digest))))
            .await
            .ok()
            .map(|found| found.0);
    }
    let file = manifest?.attachment(Attachment::ChatTemplate, |digest| source.piece(digest)).await;
    let template = file.and_then(|file| ChatTemplate::new(String::from_utf8(file).ok()?).ok());
    if template.is_none() {
        eprintln!(
            "Warning: the run's chat template can't be had; run this again later, or with more folders."
        );
    }
    template
}

/// All of a run's manifests name the same tokenizer and held-out text, and once text has been added, members keep only the newest.
async fn any_manifest(source: &impl ExportSource, first: Digest) -> Option<Manifest> {
    let fetch = async |digest| Manifest::decode(&source.piece(digest).await.ok_or(())?).map_err(drop);
    let named = [first].into_iter().chain(source.later_manifests().await);
    Some(select_ok(named.map(|digest| Box::pin(fetch(digest)))).await.ok()?.0)
}

#[cfg(test)]
mod tests {
    use hivemesh_model::ModelSpec;
    use hivemesh_model::files::{ExportWriter, Storage};
    use serde_json::json;

    use super::*;

    fn words(word: &str) -> Tokenizer {
        let file = json!({
            "model": { "type": "WordLevel", "unk_token": "?", "vocab": { "?": 0, word: 1 } },
            "truncation": { "max_length": 2, "strategy": "LongestFirst", "stride": 0 },
        });
        Tokenizer::from_json(file.to_string().into()).unwrap()
    }

    fn may_replace(old: &[u8], new: Attachments) -> bool {
        let out = tempfile::tempdir().unwrap();
        let spec = ModelSpec { grid: vec![2, 2], ..ModelSpec::tiny().with_layers(1) };
        let writer = ExportWriter::open(out.path(), &spec, Storage::COMPACT, None).unwrap();
        writer.finish(&[(TOKENIZER_FILE, old)]).unwrap();
        new.to_keep(out.path(), true).is_ok()
    }

    #[test]
    fn a_partial_export_keeps_no_tokenizer_that_cannot_be_its_own() {
        let lacking = |vocab| Attachments { lacks_tokenizer: true, vocab, ..Attachments::default() };
        assert!(may_replace(words("cat").json(), lacking(2)));
        assert!(
            !may_replace(words("cat").json(), lacking(3)),
            "its weights would be read with another's words"
        );
        assert!(!may_replace(&[], lacking(3)));
    }

    #[test]
    fn no_export_takes_the_place_of_one_with_another_tokenizer() {
        let may_follow = |old: &[u8], new: Tokenizer| {
            let vocabulary = Vocabulary { needs_tokenizer: !is_of_bytes(&new), ..Vocabulary::default() };
            may_replace(
                old,
                Attachments { tokenizer: new.json_as_applied(), vocabulary, ..Attachments::default() },
            )
        };
        let cat = words("cat").json_as_applied();
        assert!(may_follow(&cat, words("cat")) && may_follow(&[], Tokenizer::Bytes));
        assert!(may_follow(words("cat").json(), words("cat")), "earlier releases wrote it as it was given");
        assert!(!may_follow(&cat, words("dog")), "a reader could get one's weights and the other's words");
        assert!(!may_follow(&cat, Tokenizer::Bytes) && !may_follow(&[], words("cat")));
    }
}
