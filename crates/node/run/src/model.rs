//! The `[model]` of a run file or a scenario, which is a preset and what differs from it.

use hivemesh_model::ModelSpec;
use toml::{Table, Value};

/// These sizes go together with others that differ between a preset's two forms. For example, `top_k = 2` would leave a
/// `nemotron_h` a quarter of its visits to experts.
const SIZES_OF_ONE_ARCHITECTURE: [&str; 9] = [
    "width",
    "heads",
    "head_width",
    "expert_width",
    "expert_hidden",
    "top_k",
    "rounds",
    "lagged_embedding",
    "dense_params",
];

/// Gives a new run the architecture that stock programs load, unless its `[model]` has sizes that were written for the
/// other. On bytes, the larger presets learn more slowly in that form, and must ask for it (journal/stock-architecture.md).
///
/// A `loom` in that form also gets the groups that suit so many `members`, unless `architecture.groups` names some or is false.
/// They are no part of the preset, so that a stored run which has none keeps its routing.
pub fn choose_architecture(table: &mut Table, has_tokenizer: bool, members: usize) {
    let is_resized = SIZES_OF_ONE_ARCHITECTURE.iter().any(|&size| table.contains_key(size));
    if (has_tokenizer || table.get("preset").and_then(Value::as_str) == Some("tiny")) && !is_resized {
        table.entry("architecture").or_insert("nemotron_h".into());
    }
    if let Some(Value::Table(description)) = table.get_mut("architecture")
        && description.get("groups") == Some(&false.into())
    {
        description.remove("groups");
    } else if table.get("preset").and_then(Value::as_str) == Some("loom")
        && let Ok(spec) = model_from_table(table.clone())
        && spec.groups().is_none()
        && let Some(groups) = spec.groups_for(members)
        && let Ok(description) = Value::try_from(spec.with_groups(Some(groups)).architecture)
    {
        table.insert("architecture".into(), description);
    }
    choose_recipe(table, has_tokenizer);
}

/// Gives a new `nemotron_h` of words the recipe that suits it, unless it names one. That is no part of the presets, so that a
/// stored run keeps its own. `tiny`'s shards travel whole, and bytes were not tried (journal/the-recipe-at-width.md).
fn choose_recipe(table: &mut Table, has_tokenizer: bool) {
    let is_tiny = table.get("preset").and_then(Value::as_str) == Some("tiny");
    if has_tokenizer
        && !is_tiny
        && model_from_table(table.clone()).is_ok_and(|spec| spec.nemotron_h().is_some())
    {
        table.entry("recipe").or_insert("steady".into());
    }
}

/// The spec is not validated yet. `architecture` may be a name, or a table of what differs from the preset's.
/// Without it the architecture is `hivemesh`, as in every file from before there was a choice.
pub fn model_from_table(mut table: Table) -> Result<ModelSpec, String> {
    let choices = ModelSpec::PRESETS.join(", ");
    let name =
        table.remove("preset").ok_or_else(|| format!("preset is missing; make it one of {choices}"))?;
    let forms = (name.as_str().and_then(ModelSpec::forms_of_preset))
        .ok_or_else(|| format!("preset is {name}; make it one of {choices}"))?;
    let kind = match table.get("architecture") {
        Some(Value::Table(description)) => description.get("kind").cloned().unwrap_or("nemotron_h".into()),
        _ => table.remove("architecture").unwrap_or("hivemesh".into()),
    };
    let mut preset = (forms.into_iter().find(|form| Some(form.architecture.kind()) == kind.as_str()))
        .ok_or_else(|| format!("architecture is {kind}; make it \"nemotron_h\" or \"hivemesh\""))?;
    if let Some(layers) = table.get("layers").and_then(|layers| layers.as_integer()?.try_into().ok()) {
        preset = preset.with_layers(layers);
    }
    fill_in(&mut table, Table::try_from(preset).map_err(|error| error.to_string())?);
    table.try_into().map_err(|error: toml::de::Error| error.to_string())
}

/// Adds the keys that `table` lacks, at any depth.
pub fn fill_in(table: &mut Table, defaults: Table) {
    for (key, default) in defaults {
        match (table.get_mut(&key), default) {
            (Some(Value::Table(inner)), Value::Table(defaults)) => fill_in(inner, defaults),
            (Some(_), _) => {}
            (None, default) => _ = table.insert(key, default),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn loom_with(keys: &str) -> ModelSpec {
        model_from_table(format!("preset = 'loom'\n{keys}").parse().unwrap()).unwrap()
    }

    #[test]
    fn a_new_loom_gets_groups_for_its_members_and_a_stored_one_keeps_its_routing() {
        let size = |keys: &str, members| {
            let mut table = format!("preset = 'loom'\n{keys}").parse().unwrap();
            choose_architecture(&mut table, true, members);
            model_from_table(table).unwrap().groups().map(|groups| groups.size)
        };
        assert_eq!([1, 200, 1000, 4000].map(|members| size("", members)), [16, 16, 8, 4].map(Some));
        assert_eq!(size("grid = [16, 16, 8]", 100), Some(8));
        assert_eq!(size("architecture.groups = { size = 4, per_token = 3 }", 200), Some(4));
        for keys in
            ["grid = [4, 4, 2]", "grid = [0]", "architecture.groups = false", "architecture = 'hivemesh'"]
        {
            assert_eq!(size(keys, 200), None, "{keys}");
        }
        assert_eq!(loom_with("architecture = 'nemotron_h'").groups(), None);
    }

    #[test]
    fn a_file_that_names_no_architecture_means_what_it_always_did() {
        assert_eq!(loom_with(""), ModelSpec::loom());
        assert_eq!(loom_with("architecture = 'hivemesh'"), ModelSpec::loom());
        assert!(!serde_json::to_string(&ModelSpec::loom()).unwrap().contains("architecture"));
    }

    #[test]
    fn a_new_run_is_nemotron_h_unless_its_sizes_were_written_for_the_other() {
        let kind_with = |keys: &str| {
            let mut table = format!("preset = 'tiny'\n{keys}").parse().unwrap();
            choose_architecture(&mut table, false, 1);
            model_from_table(table).unwrap().architecture.kind()
        };
        assert_eq!(
            ["", "layers = 2\ngrid = [2, 4]", "top_k = 2\narchitecture = 'nemotron_h'"].map(kind_with),
            ["nemotron_h"; 3]
        );
        assert_eq!(
            ["top_k = 2", "lagged_embedding = true", "architecture = 'hivemesh'"].map(kind_with),
            ["hivemesh"; 3]
        );
    }

    #[test]
    fn a_new_loom_is_nemotron_h_unless_it_reads_bytes() {
        let kinds = [true, false].map(|has_tokenizer| {
            let mut table = "preset = 'loom'".parse().unwrap();
            choose_architecture(&mut table, has_tokenizer, 1);
            model_from_table(table).unwrap().architecture.kind()
        });
        assert_eq!(kinds, ["nemotron_h", "hivemesh"]);
    }

    #[test]
    fn only_a_new_nemotron_h_of_words_gets_the_steady_recipe() {
        use hivemesh_model::Recipe::{Bold, Steady};
        let recipe = |keys: &str, has_tokenizer| {
            let mut table = keys.parse().unwrap();
            choose_architecture(&mut table, has_tokenizer, 1);
            model_from_table(table).unwrap().recipe
        };
        assert_eq!(["preset = 'loom'", "preset = 'small'"].map(|keys| recipe(keys, true)), [Steady; 2]);
        for keys in ["preset = 'tiny'", "preset = 'loom'\nrecipe = 'bold'", "preset = 'loom'\ntop_k = 2"] {
            assert_eq!(recipe(keys, true), Bold, "{keys}");
        }
        assert_eq!(recipe("preset = 'loom'\narchitecture = 'nemotron_h'", false), Bold);
        let stored = loom_with("architecture = 'nemotron_h'");
        assert!(stored.recipe == Bold && !serde_json::to_string(&stored).unwrap().contains("recipe"));
    }

    #[test]
    fn an_architecture_brings_its_own_sizes_and_any_of_them_can_be_changed() {
        let preset = ModelSpec::loom_nemotron_h();
        assert_eq!(loom_with("architecture = 'nemotron_h'"), preset);
        let changed =
            loom_with("layers = 2\narchitecture.mamba.state = 5\narchitecture.mixers = ['MM', '*']");
        assert_eq!((changed.mamba().state, changed.mamba().heads), (5, preset.mamba().heads));
        assert_eq!((changed.pattern().as_str(), changed.visits_per_token()), ("MM*E", 4));
    }
}
