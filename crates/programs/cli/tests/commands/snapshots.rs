use super::*;

/// Each file of an export, by name.
fn exported(workspace: &Workspace, out: &str, flags: &str) -> Vec<(PathBuf, Vec<u8>)> {
    workspace.run(&format!("export {out} --dir v0 {flags}"));
    let paths = fs::read_dir(workspace.path(out)).unwrap().map(|entry| entry.unwrap().path());
    let mut files: Vec<_> =
        paths.map(|path| (path.file_name().unwrap().into(), fs::read(path).unwrap())).collect();
    files.sort();
    files
}

#[test]
fn a_rollback_restores_a_snapshots_weights_and_rate() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(3);
    let bits_per_byte =
        |out| workspace.json(&format!("eval {out} --data text"))["bits_per_byte"].as_f64().unwrap();
    until("the saved model has learned", || saved_bits_per_byte(&workspace, &nodes[1]) < 6.0);
    workspace.run("order --key run rate 0.5");
    nodes.iter().for_each(|node| node.until("it obeys", |status| status["node"]["rate_scale"] == 0.5));
    workspace.run("order --key run snapshot");
    let list = nodes[1].json("snapshots");
    let ordered = list.as_array().unwrap().iter().find(|snapshot| snapshot["ordered"] == true).unwrap();
    assert_eq!(ordered["complete"], true);
    let id = &ordered["id"];
    let before = exported(&workspace, "before", &format!("--snapshot {id}"));
    let name = ordered["name"].as_str().unwrap();
    assert!(
        name.starts_with(&format!("{id}-"))
            && exported(&workspace, "named", &format!("--snapshot {name}")) == before
    );
    assert_eq!(
        fs::read_to_string(workspace.path("before/snapshot.json")).unwrap(),
        format!(r#"{{"name":"{name}"}}"#)
    );
    let old_loss = bits_per_byte("before");

    workspace.run("order --key run rate 2");
    until("later weights are saved", || {
        ![old_loss, f64::INFINITY].contains(&saved_bits_per_byte(&workspace, &nodes[1]))
    });
    workspace.run("order --key run pause");
    nodes.iter().for_each(|node| node.until("it rests", |status| status["state"] == "hosting"));
    workspace.refuses("order --key run rollback 12", "no snapshot 12");
    workspace.refuses("export none --dir v0 --snapshot 12", "no snapshot 12");
    workspace.refuses(&format!("order --key run rollback {id}-0123456789abcdef"), "no snapshot");
    assert!(workspace.run(&format!("order --key run rollback {id}")).contains(name));

    nodes.iter().for_each(|node| node.until("it obeys", |status| status["node"]["rate_scale"] == 0.5));
    assert_eq!(saved_bits_per_byte(&workspace, &nodes[1]), old_loss);
    assert!(exported(&workspace, "after", &format!("--snapshot {id}")) == before);
    let claim = |out: &str| {
        let card = fs::read_to_string(workspace.path(out).join("README.md")).unwrap();
        card.split_once("were trained on ").unwrap().1.split_once(" tokens").unwrap().0.to_owned()
    };
    assert!(
        claim("model") == claim("before") && claim("model") != "0",
        "the same weights claim other tokens"
    );

    // A snapshot lists no contributors, and must not cost the folder its list.
    let contributors = workspace.path("after/contributors.json");
    fs::write(&contributors, "[]").unwrap();
    workspace.run(&format!("export after --dir v0 --snapshot {id}"));
    assert_eq!(fs::read_to_string(contributors).unwrap(), "[]");
    workspace.run("export after --dir v0");
    assert!(!workspace.path("after/snapshot.json").exists());
}

#[cfg(unix)]
#[test]
fn an_export_that_spans_a_rollback_has_none_of_what_was_thrown_away() {
    let workspace = Workspace::new();
    // Experts so large that an export takes them in several turns.
    let invite = workspace.init("--data text --set expert_hidden=2048 --set grid=[4,8]");
    let mut nodes = vec![workspace.join("founder", "--key run --found")];
    nodes.extend((0..3).map(|n| workspace.join(&format!("v{n}"), &format!("{invite} --port 0"))));
    let versions = |out: &str| -> serde_json::Map<String, Value> {
        serde_json::from_slice(&fs::read(workspace.path(out).join("versions.json")).unwrap()).unwrap()
    };
    until("every part is saved", || {
        workspace.output("export earlier --dir v0").status.success() && versions("earlier").len() >= 32
    });
    let id = workspace.run("order --key run snapshot").split(' ').nth(1).unwrap().to_owned();
    let signal = |name: &str, process: &Child| {
        assert!(Command::new("kill").args([name, &process.id().to_string()]).status().unwrap().success());
    };

    for is_resumed in [false, true] {
        workspace.run("export earlier --dir v0");
        let _ = fs::remove_dir_all(workspace.path("model"));
        let mut export = workspace.command("export model --dir v0 --download-mbps 1").spawn().unwrap();
        let weights = workspace.path("model/unfinished-export/model.safetensors");
        let written =
            || fs::metadata(&weights).map_or(0, |file| std::os::unix::fs::MetadataExt::blocks(&file) * 512);
        while written() < 200_000 {
            assert!(export.try_wait().unwrap().is_none(), "the export was not caught under way");
        }
        signal("-STOP", &export);
        workspace.refuses("export model --dir v0", "another export is writing");
        let rolled_back = workspace.output(&format!("order --key run rollback {id}"));
        signal(if is_resumed { "-KILL" } else { "-CONT" }, &export);
        assert!(rolled_back.status.success());
        if !export.wait().unwrap().success() {
            workspace.run("export model --dir v0");
        }
        let (earlier, now) = (versions("earlier"), versions("model"));
        let epoch = |version: &Value| version[1].as_u64().unwrap();
        assert!(earlier.iter().all(|(part, old)| epoch(&now[part]) > epoch(old)), "{earlier:?} {now:?}");
    }
}

#[test]
fn a_resumed_export_keeps_only_the_parts_that_are_still_the_last_saves() {
    let workspace = Workspace::new();
    let invite = workspace.init("--data text --set grid=[4,4]");
    let mut nodes = vec![workspace.join("founder", "--key run --found")];
    nodes.extend((0..2).map(|n| workspace.join(&format!("v{n}"), &format!("{invite} --port 0"))));
    let versions = |out: &str| -> std::collections::BTreeMap<String, [u64; 3]> {
        serde_json::from_slice(&fs::read(workspace.path(out).join("versions.json")).unwrap()).unwrap()
    };
    let export_now = || workspace.output("export now --dir v0").status.success().then(|| versions("now"));
    // It fetches every part, and then can't write its last file.
    let cut_off = || {
        until("an export is caught under way", || {
            let _ = fs::remove_dir_all(workspace.path("model"));
            let mut export = workspace.command("export model --dir v0").spawn().unwrap();
            let obstacle = workspace.path("model/unfinished-export/config.json");
            while fs::create_dir(&obstacle).is_err() && export.try_wait().unwrap().is_none() {
                std::thread::yield_now();
            }
            !export.wait().unwrap().success() && fs::remove_dir(obstacle).is_ok()
        });
    };
    let resume = || serde_json::from_str::<Value>(&workspace.run("export model --dir v0 --json")).unwrap();

    until("every part is saved", || export_now().is_some_and(|now| now.len() > 16));
    cut_off();
    let earlier = export_now().unwrap();
    until("the run goes on", || export_now().is_some_and(|now| now["trunk.0"] > earlier["trunk.0"]));
    let saved = versions("now");
    resume();
    let older =
        Vec::from_iter(versions("model").into_iter().filter(|(part, had)| Some(had) < saved.get(part)));
    assert_eq!(older, [], "these had been saved again before the export was resumed");

    workspace.run("order --key run pause");
    until("an export of a run at rest goes on from where it was", || {
        cut_off();
        let outcome = resume();
        outcome["resumed"] == outcome["saved"]
    });
}
