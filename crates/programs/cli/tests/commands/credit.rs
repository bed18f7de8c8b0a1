use super::*;

fn tokens_of(members: &Value, name: &str, field: &str) -> u64 {
    let member = members.as_array().unwrap().iter().find(|member| member["name"] == name);
    member.map_or(0, |member| member[field].as_u64().unwrap())
}

#[test]
fn credit_is_what_others_saw_and_outlasts_its_owner_and_the_swarm() {
    let workspace = Workspace::new();
    let mut nodes = workspace.swarm(2);
    let mut ada = workspace.join("ada", &format!("{} --port 0 --name Ada", nodes[0].invite()));
    let exported = |from: &str| -> Value {
        workspace.output(&format!("export model {from}"));
        serde_json::from_slice(&fs::read(workspace.path("model/contributors.json")).unwrap_or("[]".into()))
            .unwrap()
    };
    until("Ada's name and work are on every disk", || {
        let files =
            ["founder", "v0", "v1"].map(|node| fs::read(workspace.path(&format!("{node}/store/credit"))));
        files.iter().all(|file| file.as_ref().is_ok_and(|file| file.windows(3).any(|bytes| bytes == b"Ada")))
            && tokens_of(&nodes[1].json("members"), "Ada", "tokens") > 0
    });

    // She comes back with a ledger that claims far more.
    ada.json("leave");
    ada.process.wait().unwrap();
    let mut ledger: Value =
        serde_json::from_slice(&fs::read(workspace.path("ada/ledger.json")).unwrap()).unwrap();
    let claimed = 1_000_000 * ledger["totals"]["tokens"].as_u64().unwrap();
    ledger["totals"]["tokens"] = claimed.into();
    fs::write(workspace.path("ada/ledger.json"), ledger.to_string()).unwrap();
    fs::remove_file(workspace.path("ada/store/credit")).ok();
    ada = workspace.join("ada", "--host-only");
    assert_eq!(ada.json("status")["totals"]["tokens"], claimed);
    let is_true = |tokens| (1..claimed / 100_000).contains(&tokens);
    until("she has her credit back", || is_true(tokens_of(&ada.json("members"), "Ada", "tokens")));
    assert!(is_true(tokens_of(&nodes[0].json("members"), "Ada", "tokens")));

    ada.json("leave");
    until("an export lists her", || is_true(tokens_of(&exported("--dir v0"), "Ada", "tokens_trained")));
    nodes.clear();
    fs::remove_dir_all(workspace.path("model")).unwrap();
    let list = exported("--partial --from-folders founder v0 v1");
    assert!(is_true(tokens_of(&list, "Ada", "tokens_trained")), "{list}");
}

#[test]
fn a_run_that_starts_from_an_export_carries_its_contributors_on() {
    let workspace = Workspace::new();
    workspace.init("");
    drop(workspace.join("first", "--key run --found"));
    workspace.run("export earlier --from-folders first");
    let list = workspace.path("earlier/contributors.json");
    fs::write(&list, "[{").unwrap();
    workspace.refuses("init again --from earlier --data text", "contributors.json");
    let ada =
        serde_json::json!([{ "id": "ab", "name": "Ada", "tokens_trained": 70_000, "rows_answered": 5 }]);
    fs::write(&list, ada.to_string()).unwrap();
    let line = format!("init again --from earlier --data text --address 127.0.0.1:{}", free_port());
    let invite = workspace.json(&line)["invite"].as_str().unwrap().to_owned();
    fs::remove_dir_all(workspace.path("earlier")).unwrap();

    let _founder = workspace.join("founder", "--key again --found");
    let _others = ["Bo", "Cy"].map(|name| workspace.join(name, &format!("{invite} --port 0 --name {name}")));
    until("an export lists the contributors of both runs", || {
        workspace.output("export model --dir Bo");
        let list = fs::read(workspace.path("model/contributors.json")).unwrap_or("[]".into());
        let list = serde_json::from_slice(&list).unwrap();
        let has_this_run = tokens_of(&list, "Bo", "tokens_trained") > 0;
        assert!(!has_this_run || tokens_of(&list, "Ada", "tokens_trained") == 70_000, "{list}");
        has_this_run
    });
}

#[test]
fn a_run_without_text_carries_an_exports_contributors_and_tokenizer_on() {
    let workspace = Workspace::new();
    let model = serde_json::json!({ "type": "WordLevel", "unk_token": "?", "vocab": { "?": 0, "owl": 1 } });
    let words = serde_json::json!({ "model": model, "pre_tokenizer": { "type": "Whitespace" } });
    fs::write(workspace.path("words.json"), words.to_string()).unwrap();
    workspace.init("--data text --tokenizer words.json");
    let first = workspace.join("first", "--key run --found --host-only");
    until("it is exported", || workspace.output("export earlier --dir first").status.success());
    drop(first);
    let ada =
        serde_json::json!([{ "id": "ab", "name": "Ada", "tokens_trained": 70_000, "rows_answered": 5 }]);
    fs::write(workspace.path("earlier/contributors.json"), ada.to_string()).unwrap();
    let line = format!("init again --from earlier --address 127.0.0.1:{}", free_port());
    let invite = workspace.json(&line)["invite"].as_str().unwrap().to_owned();

    let mut nodes = vec![workspace.join("founder", "--key again --found")];
    nodes.extend(["a", "b"].map(|name| workspace.join(name, &format!("{invite} --port 0"))));
    until("it is exported", || workspace.output("export model --dir a").status.success());
    let read = |path: &str| -> Value {
        serde_json::from_slice(&fs::read(workspace.path(path)).unwrap_or("[]".into())).unwrap()
    };
    assert_eq!(tokens_of(&read("model/contributors.json"), "Ada", "tokens_trained"), 70_000);
    for name in ["tokenizer.json", "tokenizer_config.json"] {
        assert_eq!(read(&format!("model/{name}")), read(&format!("earlier/{name}")));
    }
    assert_eq!(read("model/config.json")["eos_token_id"], 2);
    assert_eq!(nodes[1].json("status")["state"], "hosting");
    workspace.refuses("order --key again add-data text", "no corpus");

    let held_out = || fs::read(workspace.path("earlier/held-out.txt")).unwrap();
    let before = held_out();
    workspace.run("export earlier --dir a");
    assert_eq!(held_out(), before);
}

#[test]
fn a_run_without_text_or_contributors_carries_a_model_of_bytes_end_of_text_on() {
    let workspace = Workspace::new();
    let first = workspace.swarm(0);
    until("it is exported", || workspace.output("export earlier --dir founder").status.success());
    drop(first);
    let _ = fs::remove_file(workspace.path("earlier/contributors.json").canonicalize().unwrap_or_default());
    workspace.run(&format!("init again --from earlier --address 127.0.0.1:{}", free_port()));
    let _second = workspace.join("second", "--key again --found");
    until("it is exported", || workspace.output("export model --dir second").status.success());
    let config: Value =
        serde_json::from_slice(&fs::read(workspace.path("model/config.json")).unwrap()).unwrap();
    assert_eq!(config["eos_token_id"], 3);
}

#[test]
fn an_export_from_a_backup_leaves_its_damaged_files_as_they_are() {
    let workspace = Workspace::new();
    drop(workspace.swarm(0));
    let files = ["credit", "scores"].map(|name| workspace.path("founder/store").join(name));
    files.iter().for_each(|file| fs::write(file, "cut off").unwrap());
    workspace.run("export model --partial --from-folders founder");
    for file in files {
        assert_eq!(fs::read_to_string(&file).ok().as_deref(), Some("cut off"), "{}", file.display());
    }
}
