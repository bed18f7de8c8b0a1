//! The first weights that `init` chooses.

use std::fs;

use hivemesh_model::Model;
use hivemesh_run::RunFile;
use serde_json::json;

use crate::Workspace;

#[test]
fn a_run_of_words_starts_from_their_frequencies_unless_it_is_told_not_to() {
    let workspace = Workspace::new();
    let vocab = json!({ "?": 0, "the": 1, "saw": 2, "zebra": 1022 });
    let model = json!({ "type": "WordLevel", "unk_token": "?", "vocab": vocab });
    let tokenizer = json!({ "pre_tokenizer": { "type": "Whitespace" }, "model": model });
    fs::write(workspace.path("words.json"), tokenizer.to_string()).unwrap();
    let bits_for_saw = |(dir, flags)| {
        let small = "--preset loom --set layers=4 --set grid=[4,2] --set width=256 --address 127.0.0.1";
        workspace.run(&format!("init {dir} --data text --tokenizer words.json {small} {flags}"));
        let run = RunFile::from_toml(&fs::read_to_string(workspace.path(dir).join("run.toml")).unwrap());
        Model::initial(&run.unwrap().model).bits_per_token(&[1, 2])
    };
    // It is one word in five, or else one token in 1,024.
    let [counted, random] = [("counted", ""), ("random", "--set start={}")].map(bits_for_saw);
    assert!((2.0..3.5).contains(&counted) && (8.0..12.0).contains(&random), "{counted} and {random}");
}
