//! What makes an export fit to publish: its model card, and the list of files that an upload leaves out.

use std::fmt::{self, Display, Formatter};
use std::fs;
use std::path::Path;

use hivemesh_corpus::{Digest, SourceShare};
use hivemesh_model::files::{GGUF_FILE, locate};
use hivemesh_run::RunFile;
use serde_json::json;

use super::HELD_OUT_FILE;
use super::contributors::{CONTRIBUTORS_FILE, Contributor};
use super::source::Training;
use crate::words::{count, plural};

pub const CARD_FILE: &str = "README.md";
/// Both git and the Hugging Face Hub leave out what this names.
pub const IGNORE_FILE: &str = ".gitignore";

/// A card ends with this and its own digest, which shows whether anyone has edited it.
const SEAL: &str = "<!-- `hivemesh export` rewrites this card until you edit it: ";
const CURVE_ROWS_MAX: usize = 12;
const CONTRIBUTORS_SHOWN_MAX: usize = 100;

pub struct Card<'a> {
    pub run: &'a RunFile,
    pub is_gguf: bool,
    pub has_tokenizer: bool,
    pub snapshot: Option<&'a str>,
    /// Parts that have an older save or initial weights in place of the save that was wanted.
    pub stand_ins: usize,
    /// What the weights have learned from, by their own checkpoints. The swarm's count and curve may be further on.
    pub tokens: u64,
    pub training: &'a Training,
    pub contributors: &'a [Contributor],
}

impl Card<'_> {
    /// The card to write into `out`, or `None` if that would replace somebody's own words.
    pub fn for_folder(&self, out: &Path) -> Option<String> {
        let sealed = |text: &str| format!("{text}{SEAL}{} -->\n", Digest::of(text.as_bytes()));
        let is_ours = |old: &str| old.rsplit_once(SEAL).is_some_and(|(text, _)| sealed(text) == old);
        let old = fs::read(locate(out, CARD_FILE)).ok();
        old.is_none_or(|old| is_ours(&String::from_utf8_lossy(&old))).then(|| sealed(&self.to_string()))
    }

    fn usage(&self, f: &mut Formatter) -> fmt::Result {
        writeln!(f, "## How to run it\n")?;
        if self.is_gguf {
            writeln!(f, "```sh\nllama-completion -m {GGUF_FILE} -p \"The\" -n 100\n")?;
            writeln!(f, "echo \"FROM ./{GGUF_FILE}\" > Modelfile\nollama create hivemesh")?;
            let request = json!({ "model": "hivemesh", "prompt": "The", "raw": true });
            return writeln!(f, "curl localhost:11434/api/generate -d '{request}'\n```\n");
        }
        let trust = if self.run.model.architecture.is_hivemesh() { ", trust_remote_code=True" } else { "" };
        writeln!(f, "```sh\nhivemesh generate FOLDER --prompt \"The\"\n```\n\n```python")?;
        if self.has_tokenizer {
            writeln!(f, "from transformers import pipeline\n")?;
            writeln!(
                f,
                "print(pipeline(\"text-generation\", \"FOLDER\"{trust})(\"The\", max_new_tokens=50))\n```\n"
            )
        } else {
            writeln!(f, "import torch\nfrom transformers import AutoModelForCausalLM\n")?;
            writeln!(f, "model = AutoModelForCausalLM.from_pretrained(\"FOLDER\"{trust})")?;
            writeln!(
                f,
                "print(bytes(model.generate(torch.tensor([list(b\"The\")]), max_new_tokens=50)[0].tolist()))\n```\n"
            )
        }
    }

    fn sizes(&self, f: &mut Formatter) -> fmt::Result {
        let model = &self.run.model;
        let active = model.trunk_params() + model.visits_per_token() * model.expert_params();
        writeln!(f, "## Sizes\n\n| | |\n| --- | --- |\n| architecture | `{}` |", model.architecture.kind())?;
        writeln!(
            f,
            "| parameters | {}, of which a token uses {} |",
            count(model.params() as f64),
            count(active as f64)
        )?;
        writeln!(
            f,
            "| experts | {}, of which a token visits {} |",
            model.experts(),
            model.visits_per_token()
        )?;
        writeln!(f, "| layers | {} |\n| width | {} |", model.layers, model.width)?;
        writeln!(f, "| context | {} tokens |\n| vocabulary | {} tokens |\n", model.context, model.vocab)
    }

    fn training(&self, f: &mut Formatter) -> fmt::Result {
        let Training { sources, knows_shares, curve } = self.training;
        let start = if self.run.import.is_some() { "an earlier model's weights" } else { "random weights" };
        write!(f, "## Training\n\nThe run began from {start}.")?;
        write!(f, " In it, these weights were trained on {} tokens.", count(self.tokens as f64))?;
        if let Some(name) = self.snapshot {
            write!(f, " This is its snapshot `{name}`.")?;
        }
        if self.stand_ins > 0 {
            write!(f, " This export lacks the last saves of {}.", plural(self.stand_ins, "part"))?;
        }
        writeln!(f)?;
        if !sources.is_empty() {
            writeln!(f, "\n| source | tokens | latest share of training |\n| --- | --- | --- |")?;
        }
        for SourceShare { name, tokens, share } in sources {
            let share = if *knows_shares { format!("{:.1}%", 100.0 * share) } else { "not known".into() };
            writeln!(f, "| {} | {} | {share} |", escaped(name), count(*tokens as f64))?;
        }
        // Members count rows in 32-bit floats, so the weights' own point may be a hair ahead of them.
        let led_here = curve.iter().filter(|point| point.tokens <= self.tokens + self.tokens / 1_000_000);
        let scored = Vec::from_iter(led_here.filter(|point| point.bits_per_token.is_some()));
        if !scored.is_empty() {
            writeln!(
                f,
                "\nThe swarm scored its model on the way here. `hivemesh eval` scores these weights."
            )?;
            writeln!(f, "\n| tokens | held-out bits a token | bits a byte |\n| --- | --- | --- |")?;
        }
        for point in scored.iter().rev().step_by(scored.len().div_ceil(CURVE_ROWS_MAX).max(1)).rev() {
            let [of_token, of_byte] = [point.bits_per_token, point.bits_per_byte]
                .map(|bits| bits.map(|bits| format!("{bits:.3}")).unwrap_or_default());
            writeln!(f, "| {} | {of_token} | {of_byte} |", count(point.tokens as f64))?;
        }
        writeln!(f)
    }

    fn credit(&self, f: &mut Formatter) -> fmt::Result {
        let all = plural(self.contributors.len(), "contributor");
        writeln!(f, "## Contributors\n\n`{CONTRIBUTORS_FILE}` lists {all}. These gave the most:\n")?;
        writeln!(f, "| name | tokens trained | rows answered |\n| --- | --- | --- |")?;
        for Contributor { id, account } in self.contributors.iter().take(CONTRIBUTORS_SHOWN_MAX) {
            let name = escaped(if account.name.is_empty() { id } else { &account.name });
            let [tokens, rows] = [account.tokens_trained, account.rows_answered].map(|sum| count(sum as f64));
            writeln!(f, "| {name} | {tokens} | {rows} |")?;
        }
        writeln!(f)
    }
}

impl Display for Card<'_> {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let library = if self.is_gguf { "gguf" } else { "transformers" };
        writeln!(
            f,
            "---\nlibrary_name: {library}\npipeline_tag: text-generation\ntags: [hivemesh, mixture-of-experts]"
        )?;
        self.run.licence.iter().try_for_each(|licence| writeln!(f, "license: {}", json!(licence)))?;
        writeln!(f, "---\n\n# {}\n", escaped(&self.run.name))?;
        writeln!(f, "A mixture-of-experts language model that volunteers trained together with Hivemesh.")?;
        writeln!(f, "It continues a text, and has not been tuned to follow instructions or to be safe.\n")?;
        self.run
            .licence
            .iter()
            .try_for_each(|licence| writeln!(f, "Its licence is {}.\n", escaped(licence)))?;
        self.usage(f)?;
        self.sizes(f)?;
        self.training(f)?;
        if self.contributors.is_empty() { Ok(()) } else { self.credit(f) }
    }
}

/// Members choose their own names, which must not become images, tags or cells.
fn escaped(text: &str) -> String {
    let visible = text.chars().filter(|letter| !letter.is_control());
    visible
        .flat_map(|letter| "\\`*_[]<>|&#~$".contains(letter).then_some('\\').into_iter().chain([letter]))
        .collect()
}

/// The folder's own list, with the held-out text and an export's working files added.
pub fn ignore_list(out: &Path) -> Vec<u8> {
    let mut list = fs::read(locate(out, IGNORE_FILE)).unwrap_or_default();
    for pattern in [HELD_OUT_FILE, ".export-*", "unfinished-export"] {
        if !String::from_utf8_lossy(&list).lines().any(|line| line == pattern) {
            list.extend(list.last().filter(|&&last| last != b'\n').map(|_| b'\n'));
            list.extend(format!("{pattern}\n").bytes());
        }
    }
    list
}

#[cfg(test)]
mod tests {
    use hivemesh_model::ModelSpec;
    use hivemesh_node::{Account, Point};

    use super::*;

    fn card(out: &Path, tokens: u64) -> Option<String> {
        card_with_curve_to(out, tokens, tokens)
    }

    fn card_with_curve_to(out: &Path, tokens: u64, curve_tokens: u64) -> Option<String> {
        let run = RunFile { licence: Some("apache-2.0".into()), ..RunFile::new("Owls", ModelSpec::loom()) };
        let point = |step: u64| Point {
            rollback: None,
            unix_s: step,
            tokens: step * curve_tokens / 100,
            bits_per_token: Some(400.0 / step as f32),
            bits_per_byte: Some(100.0 / step as f32),
            scorers: 7,
        };
        let account = Account { name: "a|![b](c)".into(), tokens_trained: 1500, rows_answered: 7 };
        let card = Card {
            run: &run,
            is_gguf: false,
            has_tokenizer: true,
            snapshot: None,
            stand_ins: 0,
            tokens,
            training: &Training {
                knows_shares: true,
                sources: vec![SourceShare { name: "books".into(), tokens: 2_000_000, share: 0.25 }],
                curve: (1..=100).map(point).collect(),
            },
            contributors: &[Contributor { id: "id".into(), account }],
        };
        card.for_folder(out)
    }

    #[test]
    fn a_card_has_the_run_its_sizes_its_data_its_curve_its_contributors_and_its_licence() {
        let text = card(tempfile::tempdir().unwrap().path(), 5_000_000_000).unwrap();
        for expected in [
            "license: \"apache-2.0\"\n---\n\n# Owls\n",
            "| parameters | 11.9B, of which a token uses 22",
            "trained on 5.0B tokens",
            "| books | 2.0M | 25.0% |",
            "| 5.0B | 4.000 | 1.000 |\n\n",
            r"| a\|!\[b\](c) | 1.5k | 7 |",
            "trust_remote_code=True",
        ] {
            assert!(text.contains(expected), "no {expected:?} in {text}");
        }
    }

    #[test]
    fn a_card_claims_no_tokens_and_no_loss_from_beyond_its_weights() {
        let text = card_with_curve_to(tempfile::tempdir().unwrap().path(), 505_000, 1_000_000).unwrap();
        assert!(text.contains("trained on 505.0k tokens"), "{text}");
        assert!(text.contains("| 500.0k | 8.000 | 2.000 |\n\n"), "{text}");
    }

    #[test]
    fn what_the_organiser_wrote_into_the_folder_is_kept() {
        let out = tempfile::tempdir().unwrap();
        let (out, write) = (out.path(), |name, text: &[u8]| fs::write(out.path().join(name), text).unwrap());
        let first = card(out, 1000).unwrap();
        write(CARD_FILE, first.as_bytes());
        assert!(card(out, 2000).unwrap().contains("trained on 2.0k tokens"));
        write(CARD_FILE, first.replace("Owls", "Herons").as_bytes());
        assert_eq!(card(out, 2000), None);

        write(IGNORE_FILE, b"notes");
        write(IGNORE_FILE, &ignore_list(out));
        assert_eq!(ignore_list(out), b"notes\nheld-out.txt\n.export-*\nunfinished-export\n");
    }
}
