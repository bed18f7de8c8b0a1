//! A run's model, and what it asks of volunteers. `init` and `plan` both work them out here, so that they agree.

use anyhow::{Result, anyhow};
use hivemesh_model::ModelSpec;
use hivemesh_node::{Allowance, Capacity};
use hivemesh_run::RunFile;

/// What trainers will read.
#[derive(Clone, Copy)]
pub enum Text {
    /// They bring their own, and may bring their own layers too.
    TheirOwn,
    Bytes,
    /// The tokens of a tokenizer of this size, or else of the preset's.
    Words(Option<usize>),
}

/// The settings of `--set`, as the run file's `[model]` would have them. A later one wins.
pub fn settings(given: &[String]) -> Result<toml::Table> {
    let mut model = toml::Table::new();
    for setting in given {
        let malformed = || anyhow!("--set {setting} is not KEY=VALUE, such as grid=[4,4,4]");
        let (key, value) = setting.trim_start_matches("model.").split_once('=').ok_or_else(malformed)?;
        // A name needs no quotes, which a shell would take off anyway.
        let parsed = format!("{key}={value}").parse().or_else(|_| format!("{key}={value:?}").parse());
        let earlier = std::mem::replace(&mut model, parsed.map_err(|_| malformed())?);
        hivemesh_run::fill_in(&mut model, earlier);
    }
    Ok(model)
}

/// A run of this model that has nothing else yet. It is valid.
pub fn draft(
    name: &str,
    preset: &str,
    given: &[String],
    text: Text,
    volunteers: Option<u32>,
) -> Result<RunFile> {
    let mut model = settings(given)?;
    model.entry("preset").or_insert(preset.into());
    let vocab = match text {
        Text::TheirOwn => None,
        Text::Bytes => Some(ModelSpec::tiny().vocab),
        Text::Words(vocab) => vocab,
    };
    if !matches!(text, Text::TheirOwn) {
        hivemesh_run::choose_architecture(
            &mut model,
            matches!(text, Text::Words(_)),
            volunteers.unwrap_or(1) as usize,
        );
    }
    if let Some(vocab) = vocab {
        model.entry("vocab").or_insert((vocab as i64).into());
    }
    let file = toml::Table::from_iter([("name".into(), name.into()), ("model".into(), model.into())]);
    Ok(RunFile::from_toml(&file.to_string())?)
}

/// What a volunteer with this much memory, and no other limit, brings to the run.
pub fn room(run: &RunFile, memory_bytes: u64, wants_to_train: bool) -> Capacity {
    let allowance = Allowance { memory_bytes: Some(memory_bytes), ..Allowance::default() };
    Capacity::of(run, &allowance, wants_to_train)
}

/// The least whole megabytes with which each of these members trains, and they start the run. `None` if no memory is enough.
pub fn least_memory_bytes(run: &RunFile, members: u32) -> Option<u64> {
    const MEGABYTE: u64 = 1_000_000;
    let is_enough = |megabytes| {
        let room = room(run, megabytes * MEGABYTE, true);
        room.can_train && room.members_needed(run).is_some_and(|needed| needed <= members)
    };
    let (mut too_little, mut enough) = (0, Some(u64::from(u32::MAX)).filter(|&most| is_enough(most))?);
    while too_little + 1 < enough {
        let middle = u64::midpoint(too_little, enough);
        *(if is_enough(middle) { &mut enough } else { &mut too_little }) = middle;
    }
    Some(enough * MEGABYTE)
}

/// Why volunteers' graphics cards would stand idle, if they would for a reason that the organiser can remove.
pub fn warn_of_cards(model: &ModelSpec) {
    if model.mamba().state > 0 && model.pattern().contains('M') {
        eprintln!(
            "Warning: this model's Mamba blocks have a state, which graphics cards can't train, so volunteers will use \
             only their processors. A model that is fine-tuned keeps none if you freeze each `mixer.D`."
        );
    }
}
