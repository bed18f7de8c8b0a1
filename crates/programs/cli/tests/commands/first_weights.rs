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

#[test]
fn it_is_not_safe_to_leave_while_only_the_founder_has_the_imported_parts() {
    let workspace = Workspace::new();
    // With so little room, they gather for good.
    let small = "--host-only --memory-mb 200";
    workspace.run(&format!("init run --preset small --bytes --address 127.0.0.1:{}", crate::free_port()));
    drop(workspace.join("first", &format!("--key run --found {small}")));
    workspace.run("export model --from-folders first");
    let made = workspace
        .json(&format!("init again --from model --data text --address 127.0.0.1:{}", crate::free_port()));
    let founder = workspace.join("founder", &format!("--key again --found {small}"));
    let flags = format!("{} --port 0 {small}", made["invite"].as_str().unwrap());
    let _others = ["a", "b", "c", "d"].map(|name| workspace.join(name, &flags));
    let replication = |status: &serde_json::Value| status["node"]["corpus"]["replication"].clone();
    founder.until("the text is out", |status| replication(status)["copies_missing"] == 0);
    let status = founder.json("status");
    assert!(status["node"]["custody"]["imports_held"].as_u64() > Some(0), "{status}");
    assert_eq!(replication(&status)["safe_to_leave"], false);
}
