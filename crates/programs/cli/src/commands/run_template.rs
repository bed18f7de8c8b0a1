//! The commented `run.toml` that `init` writes.

use std::fmt::Write;

use anyhow::Result;
use hivemesh_run::{Data, RUN_FILE_FORMAT, RunFile, Schedule, Validation};

const ARCHITECTURES: &str = "\
# \"hivemesh\" has attention and experts in every layer. \"nemotron_h\", which transformers and llama.cpp load, has experts
# at the end of each round, and its layers take their blocks from `mixers` in turn: M is Mamba-2, and * is attention.
# With `groups`, a token's experts are within `per_token` groups of `size` neighbours, and its row is sent once to each.
";

const MODEL_KEYS: &[(&str, &str)] = &[
    ("vocab", "How many different tokens there are."),
    ("width", "The width of the residual stream."),
    ("layers", "The depth. What a layer holds depends on the architecture."),
    ("heads", "Attention heads a layer."),
    ("head_width", "The width of each head."),
    ("context", "The most tokens that attention sees."),
    ("grid", "The experts, whose number is the product. The first axis is divided among their layers."),
    ("expert_width", "An expert's input and output. Traffic grows in step with it."),
    ("expert_hidden", "An expert's hidden layer. It costs memory, processor time and saves, but no calls."),
    ("top_k", "How many experts a token visits in each layer that has experts."),
    ("rounds", "How often a forward pass waits for experts, from 1 to `layers`. Fewer is faster."),
    ("seed", "Gives the initial weights."),
    ("dense_params", "For PyTorch trainers: share this many parameters of their own, and no built-in trunk."),
    ("shard_params", "The most weights in a shard of the trunk [default: chosen from the sizes above]."),
    ("vocabulary_shard_params", "The same for the embedding and the head."),
    (
        "row_bits",
        "Bits a number for an expert's input, output and their two gradients [default for `loom`: 3, 3, 2, 1].",
    ),
    (
        "lagged_embedding",
        "Build each position from its last four tokens [default: only if tokens are bytes].",
    ),
];

fn example(key: &str) -> &'static str {
    match key {
        "row_bits" => "[3, 3, 2, 1]",
        "lagged_embedding" => "false",
        _ => "100000",
    }
}

/// Every setting is written out, so that the file means the same if a preset changes.
pub fn write(run: &RunFile, preset: &str) -> Result<String> {
    let mut text =
        String::from("# A Hivemesh run. Edit it freely until `join --found`, which signs it for good.\n\n");
    writeln!(text, "format = {:?}\n", RUN_FILE_FORMAT.tag())?;
    writeln!(text, "# Shown to volunteers.\nname = {}\n", toml::Value::from(run.name.as_str()))?;
    writeln!(text, "# What the run is for, which volunteers see on their page.")?;
    match &run.purpose {
        Some(purpose) => writeln!(text, "purpose = {}\n", toml::Value::from(purpose.as_str()))?,
        None => writeln!(text, "# purpose = \"A model of Welsh that anyone may use.\"\n")?,
    }
    writeln!(text, "# The model's licence, which its exports state.")?;
    match &run.licence {
        Some(licence) => writeln!(text, "licence = {}\n", toml::Value::from(licence.as_str()))?,
        None => writeln!(text, "# licence = \"apache-2.0\"\n")?,
    }
    let left_out = if run.councils.is_none() { "# " } else { "" };
    writeln!(text, "# The Raft groups among which the parts are divided [default: one for 512 parts].")?;
    writeln!(text, "{left_out}councils = {}", run.councils())?;
    writeln!(text, "\n# Whether only personal invites admit anyone. If not, so does invite.txt.")?;
    writeln!(text, "invite_only = {}", run.invite_only)?;
    if let Some(key) = &run.recovery_key {
        writeln!(text, "# The public half of recovery.key, which can replace the organiser's key.")?;
        writeln!(text, "recovery_key = {key:?}")?;
    }
    if let Some(import) = run.import {
        writeln!(text, "\n# The run starts from the model in weights/. Leave this and [model] as they are.")?;
        writeln!(text, "import = \"{import}\"")?;
    }

    writeln!(text, "\n[model]\n# The preset supplies any key that is left out.\npreset = {preset:?}")?;
    let mut model = toml::Table::try_from(&run.model)?;
    let architecture = model.remove("architecture").unwrap_or(run.model.architecture.kind().into());
    writeln!(text, "{ARCHITECTURES}architecture = {architecture}")?;
    for (key, meaning) in MODEL_KEYS {
        match model.remove(*key) {
            Some(value) => writeln!(text, "# {meaning}\n{key} = {value}")?,
            None => writeln!(text, "# {meaning}\n# {key} = {}", example(key))?,
        }
    }
    if let Some(recipe) = model.remove("recipe") {
        writeln!(
            text,
            "# The optimizer's settings: \"steady\", or \"bold\", which is the default without this line."
        )?;
        writeln!(text, "recipe = {recipe}")?;
    }
    if model.contains_key("induction_heads") {
        writeln!(
            text,
            "# Whether the first weights can already continue a phrase from the context. They come from the seed either way."
        )?;
    }
    for (key, value) in model {
        writeln!(text, "{key} = {value}")?;
    }

    let Schedule { tokens, rate, warm_up_tokens, decay_share, .. } = run.schedule;
    writeln!(
        text,
        "\n[schedule]\n# The run's length in the whole swarm's tokens. Without it, it never ends."
    )?;
    writeln!(
        text,
        "{}",
        tokens.map_or("# tokens = 250_000_000_000".into(), |tokens| format!("tokens = {tokens}"))
    )?;
    writeln!(text, "# A factor on all learning rates.\nrate = {rate:?}")?;
    writeln!(text, "# The rate rises over this many tokens.\nwarm_up_tokens = {warm_up_tokens}")?;
    writeln!(
        text,
        "# It falls to a twentieth over this last share of the run.\ndecay_share = {decay_share:?}"
    )?;
    if let Some(Validation { every_s, tokens }) = run.validation {
        writeln!(text, "\n[validation]\n# This often, seven members score this much of the held-out text.")?;
        writeln!(text, "every_s = {every_s}\ntokens = {tokens}")?;
    }

    writeln!(
        text,
        "\n[snapshots]\n# Older states of the model: one is taken every `every_s`, and kept for `keep_s`."
    )?;
    writeln!(text, "tiers = {}", toml::Value::try_from(&run.snapshots.tiers)?)?;
    writeln!(text, "# How long those of `hivemesh order snapshot` are kept.")?;
    writeln!(text, "keep_ordered_s = {}", run.snapshots.keep_ordered_s)?;

    if let Some(Data { manifest, vocab, .. }) = &run.attachments {
        writeln!(
            text,
            "\n[attachments]\n# The earlier model's tokenizer and contributors, in corpus/. Leave these too."
        )?;
        writeln!(text, "manifest = \"{manifest}\"\nvocab = {vocab}")?;
    }
    let Some(data) = &run.data else {
        return Ok(
            text + "\n# There is no [data]: nodes only host, for trainers that bring their own text.\n"
        );
    };
    writeln!(
        text,
        "\n[data]\n# `init` cut the corpus into the files in corpus/. Leave these two as they are."
    )?;
    writeln!(text, "manifest = \"{}\"\nvocab = {}", data.manifest, data.vocab)?;
    writeln!(text, "# Copy corpus/ to any web server and list it here, to spare volunteers' uplinks.")?;
    writeln!(text, "urls = {}", toml::Value::from(data.urls.clone()))?;
    Ok(text)
}

#[cfg(test)]
mod tests {
    use hivemesh_corpus::Digest;
    use hivemesh_model::ModelSpec;

    use super::*;

    #[test]
    fn each_example_works_when_it_is_uncommented() {
        let text = write(&RunFile::new("run", ModelSpec::tiny()), "tiny").unwrap();
        let examples = Vec::from_iter(
            text.lines().filter(|line| line.starts_with("# ") && line.split(' ').nth(2) == Some("=")),
        );
        assert!(examples.iter().any(|line| line.contains("row_bits")));
        for line in examples {
            assert_eq!(RunFile::from_toml(&text.replace(line, &line[2..])).err(), None, "{line}");
        }
    }

    #[test]
    fn what_is_written_reads_back_as_the_same_run() {
        let plain = RunFile::new("a \"quoted\" name", ModelSpec::tiny());
        let data = Data { manifest: Digest::of(b""), vocab: 256, urls: vec!["http://127.0.0.1/a".into()] };
        let model = ModelSpec { dense_params: Some(5), ..ModelSpec::loom() };
        let schedule = Schedule {
            tokens: Some(1 << 40),
            rate: 0.5,
            warm_up_tokens: 7,
            decay_share: 0.2,
            ..Schedule::default()
        };
        let full = RunFile {
            schedule,
            licence: Some("mit".into()),
            validation: Some(Validation::default()),
            data: Some(data),
            ..RunFile::new("full", model)
        };
        for run in [plain, full, RunFile::new("stock", ModelSpec::loom_nemotron_h())] {
            assert_eq!(RunFile::from_toml(&write(&run, "tiny").unwrap()).unwrap(), run);
        }
    }
}
