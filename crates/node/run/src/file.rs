//! All that the nodes of a run must agree on.

use std::time::Duration;

use hivemesh_corpus::Digest;
use hivemesh_custody::{COUNCILS_MAX, Retention};
use hivemesh_ids::{Councils, PeerId};
use hivemesh_model::ModelSpec;
use hivemesh_world::format::Format;
use serde::{Deserialize, Serialize};

use crate::{Notice, SIGNED_RUN_FILE_BYTES_MAX, Schedule, Validation, default_councils, divide};

/// A guess at what fits a page's title.
const NAME_CHARS_MAX: usize = 60;

/// The `format` key of `run.toml`. A file that was written by hand may leave it out.
pub const RUN_FILE_FORMAT: Format<RunFile> = Format::new("run file", 1);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RunFile {
    pub name: String,
    /// What the run is for, in a sentence or two for its volunteers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub purpose: Option<String>,
    /// The model's licence, such as `apache-2.0`, for its exports.
    #[serde(default, alias = "license", skip_serializing_if = "Option::is_none")]
    pub licence: Option<String>,
    /// Seconds of training over which learning rates decay, for the lab. A real run has a `schedule`.
    pub train_s: Option<f64>,
    /// Names the weights that the run starts from, if they are not its seed's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub import: Option<Digest>,
    /// Among how many councils the parts are divided. Signing fills it in if it is left out.
    pub councils: Option<u16>,
    /// Whether only personal invites admit anyone.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub invite_only: bool,
    /// The public key, in hex, that alone can replace the organiser's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recovery_key: Option<String>,
    /// The id of the node that founded the run, which writes it here. A thief of the run's first key can name no other.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub founder: Option<String>,
    pub model: ModelSpec,
    /// Without a corpus, nodes only host, for trainers that bring their own data.
    pub data: Option<Data>,
    /// In place of `data`: a corpus without text, which carries an import's tokenizer and contributors.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub attachments: Option<Data>,
    #[serde(default)]
    pub snapshots: Retention,
    #[serde(default, skip_serializing_if = "Schedule::is_default")]
    pub schedule: Schedule,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub validation: Option<Validation>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Data {
    pub manifest: Digest,
    /// Every token in the corpus is below this.
    pub vocab: usize,
    /// Folders on the web that hold the corpus's files.
    #[serde(default)]
    pub urls: Vec<String>,
}

/// One line that says what to fix.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct RunFileError(pub String);

fn invalid(words: impl ToString) -> RunFileError {
    RunFileError(words.to_string().split_whitespace().collect::<Vec<_>>().join(" "))
}

impl RunFile {
    /// The corpus that members keep, whether or not it has text.
    pub fn corpus(&self) -> Option<&Data> {
        self.data.as_ref().or(self.attachments.as_ref())
    }

    pub fn new(name: impl Into<String>, model: ModelSpec) -> Self {
        Self {
            name: name.into(),
            purpose: None,
            train_s: None,
            councils: None,
            import: None,
            invite_only: false,
            recovery_key: None,
            founder: None,
            model,
            data: None,
            attachments: None,
            licence: None,
            snapshots: Retention::default(),
            schedule: Schedule::default(),
            validation: None,
        }
    }

    /// Reads the form that organisers edit, in which `[model]` is a preset and what differs from it.
    pub fn from_toml(text: &str) -> Result<Self, RunFileError> {
        let mut file: toml::Table = text.parse().map_err(|error: toml::de::Error| {
            let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
            invalid(format!("line {}: {}", before.matches('\n').count() + 1, error.message()))
        })?;
        if let Some(tag) = file.remove("format") {
            let version = RUN_FILE_FORMAT.version_of(tag.as_str().unwrap_or_default());
            version.map_err(|why| invalid(format!("its format is {tag}, so {why}")))?;
        }
        if let Some(toml::Value::Table(model)) = file.get_mut("model") {
            let spec = crate::model_from_table(std::mem::take(model));
            *model = toml::Table::try_from(spec.map_err(|error| invalid(format!("[model]: {error}")))?)
                .map_err(invalid)?;
        }
        for key in ["tokens", "warm_up_tokens"] {
            let value = file.get_mut("schedule").and_then(|schedule| schedule.get_mut(key));
            if let Some(value) = value.filter(|value| !value.is_integer()) {
                let count = crate::parse_count(&value.as_str().map_or(value.to_string(), String::from));
                *value = (count.map_err(|error| invalid(format!("[schedule]: for {key}, {error}")))? as i64)
                    .into();
            }
        }
        let run: Self = file.try_into().map_err(invalid)?;
        run.validate()?;
        Ok(run)
    }

    pub fn validate(&self) -> Result<(), RunFileError> {
        if !(1..=NAME_CHARS_MAX).contains(&self.name.chars().count()) || self.name.contains(char::is_control)
        {
            return Err(invalid(format!("name must be 1 to {NAME_CHARS_MAX} printable characters")));
        }
        if let Some(Err(error)) = self.purpose.as_deref().map(str::parse::<Notice>) {
            return Err(invalid(format!("purpose is too long: {error}")));
        }
        if self.train_s.is_some() && self.planned().is_none_or(|planned| planned.is_zero()) {
            return Err(invalid("train_s must be a positive number of seconds, or left out"));
        }
        if let Some(data) = self.data.as_ref().filter(|data| data.vocab > self.model.vocab) {
            return Err(invalid(format!("the model's vocab must be at least the corpus's, {}", data.vocab)));
        }
        let urls = self.data.iter().flat_map(|data| &data.urls);
        if let Some(url) =
            urls.clone().find(|url| !url.starts_with("https://") && !url.starts_with("http://"))
        {
            return Err(invalid(format!("the URL {url:?} must start with https:// or http://")));
        }
        if urls.map(String::len).sum::<usize>() > SIGNED_RUN_FILE_BYTES_MAX / 4 {
            return Err(invalid("[data] has too many URLs; keep a few"));
        }
        if self.train_s.is_some() && self.schedule.tokens.is_some() {
            return Err(invalid("train_s and [schedule]'s tokens both give a length; leave out train_s"));
        }
        self.schedule.validate().map_err(|error| invalid(format!("[schedule]: {error}")))?;
        let validation = self.validation.unwrap_or_default();
        validation.validate().map_err(|error| invalid(format!("[validation]: {error}")))?;
        if self.recovery_key.is_some() && self.recovery_key().is_none() {
            return Err(invalid("recovery_key must be the 64 digits that `init` wrote, or be left out"));
        }
        self.snapshots.validate().map_err(|error| invalid(format!("[snapshots]: {error}")))?;
        self.model.validate().map_err(|error| invalid(format!("[model]: {error}")))?;
        if self.division().group_size > Councils::GROUP_SIZE_MAX {
            return Err(invalid(format!(
                "[model]: groups.size must be at most {}",
                Councils::GROUP_SIZE_MAX
            )));
        }
        let most = self.model.parts().div_ceil(self.division().group_size).min(COUNCILS_MAX);
        if !(1..=most).contains(&self.councils().into()) {
            return Err(invalid(format!("councils must be between 1 and {most}, or left out")));
        }
        Ok(())
    }

    pub fn recovery_key(&self) -> Option<PeerId> {
        self.recovery_key.as_ref()?.parse().ok()
    }

    /// The councils are numbered from 0.
    pub fn councils(&self) -> u16 {
        self.councils.unwrap_or_else(|| default_councils(self.model.parts()))
    }

    /// Which council decides for which part.
    pub fn division(&self) -> Councils {
        divide(&self.model, self.councils())
    }

    /// With this build's choices written in, so that a later build's defaults can't change the layout.
    pub fn pinned(&self) -> Self {
        Self { councils: Some(self.councils()), model: self.model.pinned(), ..self.clone() }
    }

    /// Whether signing this file could have given `signed`, whatever defaults the build that signed it had.
    pub fn is_draft_of(&self, signed: &Self) -> bool {
        let (own, chosen) = (&self.model, &signed.model);
        let model = ModelSpec {
            shard_params: own.shard_params.or(chosen.shard_params),
            vocabulary_shard_params: own.vocabulary_shard_params.or(chosen.vocabulary_shard_params),
            lagged_embedding: own.lagged_embedding.or(chosen.lagged_embedding),
            ..own.clone()
        };
        Self {
            councils: self.councils.or(signed.councils),
            founder: signed.founder.clone(),
            model,
            ..self.clone()
        } == *signed
    }

    /// A run that has a length always keeps a curve, because its last snapshot is dated by it.
    pub fn validation(&self) -> Option<Validation> {
        self.validation.or(self.schedule.tokens.map(|_| Validation::default()))
    }

    pub fn planned(&self) -> Option<Duration> {
        Duration::try_from_secs_f64(self.train_s?).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GOOD: &str = "name = 'loom'\ntrain_s = 60\n[model]\npreset = 'tiny'\n";

    #[test]
    fn a_model_is_its_preset_and_what_differs() {
        let run = RunFile::from_toml(&format!("{GOOD}expert_width = 128")).unwrap();
        assert_eq!(run.model, ModelSpec { expert_width: 128, ..ModelSpec::tiny() });
        assert_eq!(run.planned(), Some(Duration::from_secs(60)));
    }

    #[test]
    fn a_length_may_be_written_as_on_the_command_line() {
        let length = |text| {
            RunFile::from_toml(&format!("{}[schedule]\ntokens = {text}", GOOD.replace("train_s = 60", "")))
        };
        for text in ["'250B'", "250e9", "250_000_000_000"] {
            assert_eq!(length(text).unwrap().schedule.tokens, Some(250_000_000_000));
        }
        for text in ["'lots'", "nan", "-1e9", "true"] {
            assert!(length(text).unwrap_err().0.starts_with("[schedule]: for tokens, give"));
        }
    }

    #[test]
    fn each_mistake_gets_one_line_that_names_it() {
        let mistakes = [
            (GOOD.replace("60", "sixty"), "line 2"),
            (GOOD.replace("60", "-1"), "train_s"),
            (GOOD.replace("train_s", "train"), "`train`"),
            (GOOD.replace("tiny", "huge"), "preset"),
            (GOOD.replace("loom", ""), "name"),
            (format!("format = 'hivemesh run file 999'\n{GOOD}"), "newer version"),
            (format!("purpose = '{}'\n{GOOD}", "a".repeat(401)), "purpose"),
            (format!("councils = 0\n{GOOD}"), "councils"),
            (format!("{GOOD}shard_params = 0"), "shard_params"),
            (format!("{GOOD}widht = 3"), "widht"),
            (format!("{GOOD}width = 'wide'"), "width"),
            (format!("{GOOD}layers = 0"), "layers"),
            (format!("{GOOD}architecture = 'llama'"), "nemotron_h"),
            (format!("{GOOD}architecture.mixers = ['M-']"), "'-'"),
            (format!("{GOOD}architecture.mixers = []"), "mixers"),
            (format!("{GOOD}architecture.mamba.state = 999"), "mamba.state"),
            (format!("{GOOD}architecture.mamba.stat = 8"), "`stat`"),
            (format!("{GOOD}architecture.routed_scale = nan"), "routed_scale"),
            (format!("{GOOD}architecture = 'nemotron_h'\nrounds = 3"), "multiple of 3"),
            (format!("{GOOD}architecture = 'nemotron_h'\nlagged_embedding = true"), "lagged_embedding"),
            (format!("{GOOD}[snapshots]\ntiers = [{{ every_s = 0, keep_s = 60 }}]"), "every_s"),
            (format!("{GOOD}[snapshots]\ntiers = [{{ every_s = 60, keep_s = 6000 }}]"), "keep_s"),
            (format!("{GOOD}[schedule]\ntokens = 1000"), "leave out train_s"),
            (format!("{GOOD}[schedule]\nrate = nan"), "rate"),
            (format!("{GOOD}[schedule]\ndecay_share = 20"), "decay_share"),
            (format!("{GOOD}[validation]\nevery_s = 0"), "every_s"),
            (format!("{GOOD}[data]\nmanifest = 'abc'"), "manifest"),
            (format!("{GOOD}[data]\nmanifest = '{}'\nvocab = 257", Digest::of(b"")), "vocab"),
        ];
        for (text, word) in mistakes {
            let RunFileError(line) = RunFile::from_toml(&text).unwrap_err();
            assert!(line.contains(word) && !line.contains('\n'), "{line}");
        }
    }
}
