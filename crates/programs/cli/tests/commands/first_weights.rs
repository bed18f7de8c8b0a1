//! The first weights that `init` chooses.

#[path = "secrets.rs"]
mod secrets;

use std::fs;

use hivemesh_run::RunFile;
use serde_json::json;

use crate::Workspace;

#[test]
fn a_new_loom_of_words_has_induction_heads_only_if_it_asks_for_them() {
    let workspace = Workspace::new();
    let model = json!({ "type": "WordLevel", "unk_token": "?", "vocab": { "?": 0, "the": 1, "saw": 1022 } });
    let tokenizer = json!({ "pre_tokenizer": { "type": "Whitespace" }, "model": model });
    fs::write(workspace.path("words.json"), tokenizer.to_string()).unwrap();
    let has_them = |(dir, flags)| {
        let loom = "--preset loom --set architecture=nemotron_h --address 127.0.0.1";
        workspace.run(&format!("init {dir} --data text --tokenizer words.json {loom} {flags}"));
        let run = RunFile::from_toml(&fs::read_to_string(workspace.path(dir).join("run.toml")).unwrap());
        run.unwrap().model.induction_heads
    };
    assert_eq!([("wired", "--set induction_heads=true"), ("plain", "")].map(has_them), [true, false]);
}
