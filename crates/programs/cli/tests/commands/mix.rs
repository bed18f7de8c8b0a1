use super::*;

#[track_caller]
fn until_percents(nodes: &[Node], expected: &[i64]) {
    let percent = |source: &Value| (100.0 * source["share"].as_f64().unwrap()).round() as i64;
    for node in nodes {
        node.until(&format!("the mix is {expected:?}"), |status| {
            status["node"]["corpus"]["sources"]
                .as_array()
                .is_some_and(|all| all.iter().map(percent).eq(expected.iter().copied()))
        });
    }
}

#[test]
fn the_mix_can_be_ordered_and_a_rollback_restores_that_of_its_snapshot() {
    let workspace = Workspace::new();
    for name in ["books", "bad", "more"] {
        fs::write(workspace.path(name), format!("the owl saw {name}\n").repeat(3000)).unwrap();
    }
    let invite = workspace.init("--data text:3 --data books:1");
    let mut nodes = vec![workspace.join("founder", "--key run --found")];
    nodes.extend(["a", "b"].map(|name| workspace.join(name, &format!("{invite} --port 0 --host-only"))));
    let order = |words: &str| workspace.run(&format!("order --key run {words}"));
    let snapshot = || order("snapshot").split([' ', ',']).nth(1).unwrap().to_owned();

    let first = snapshot();
    order("add-data bad:4");
    until_percents(&nodes, &[15, 5, 80]);
    order("mix books:0");
    until_percents(&nodes, &[16, 0, 84]);
    let second = snapshot();

    let said = order(&format!("rollback {first}"));
    assert!(said.contains("#1 text 75.0%, #2 books 25.0%, #3 bad 0.0%"), "{said}");
    until_percents(&nodes, &[75, 25, 0]);
    order("add-data more:0.25");
    until_percents(&nodes, &[60, 20, 0, 20]);
    order(&format!("rollback {second}"));
    until_percents(&nodes, &[16, 0, 84, 0]);

    workspace.refuses("order --key run mix text:0 bad:0", "nothing to train on");
    workspace.refuses("order --key run mix news:1", "no source news; it has: #1 text");
    order("mix text:1 2:3 ./bad:0");
    nodes.pop();
    nodes.push(workspace.join("b", "--host-only"));
    until_percents(&nodes, &[25, 75, 0, 0]);
    assert!(workspace.run("status --dir b").contains("#1 text 25.0%, #2 books 75.0%, #3 bad 0.0%"));
}

#[cfg(unix)]
#[test]
fn a_later_order_does_not_repeat_the_mix_of_a_rollback_that_was_undone_from_backups() {
    let workspace = Workspace::new();
    fs::write(workspace.path("books"), "the owl saw books\n".repeat(3000)).unwrap();
    let invite = workspace.init("--data text:3 --data books:1 --tokens 1B");
    let mut nodes = vec![workspace.join("founder", "--key run --found")];
    nodes.extend(["a", "b"].map(|name| workspace.join(name, &format!("{invite} --port 0 --host-only"))));
    let order = |words: &str| workspace.run(&format!("order --key run {words}"));
    let names = ["founder", "a", "b"];
    let folders = names.map(|name| [workspace.path(name), workspace.path(&format!("{name}.backup"))]);
    let restart = || {
        let nodes = names.map(|name| workspace.join(name, ""));
        until("the council answers", || workspace.output("snapshots --dir founder").status.success());
        until("they take orders", || workspace.output("order --key run resume").status.success());
        nodes
    };
    let snapshot = order("snapshot").split([' ', ',']).nth(1).unwrap().to_owned();
    order("mix books:0");
    drop(nodes);
    for pair in &folders {
        assert!(Command::new("cp").arg("-Rp").args(pair).status().unwrap().success());
    }
    let nodes = restart();
    assert!(order(&format!("rollback {snapshot}")).contains("books 25.0%"));
    drop(nodes);
    for [folder, backup] in &folders {
        fs::remove_dir_all(folder).unwrap();
        fs::rename(backup, folder).unwrap();
    }

    let nodes = restart();
    until_percents(&nodes, &[100, 0]);
    order("extend --tokens 1B");
    // Whatever went out with the extension has been obeyed by the time this is.
    order("rate 0.5");
    nodes[0].until("it obeys", |status| status["node"]["rate_scale"] == 0.5);
    assert_eq!(nodes[0].json("status")["node"]["corpus"]["sources"][1]["share"], 0.0);
}

#[test]
fn every_order_that_has_a_source_read_many_times_says_how_many() {
    let workspace = Workspace::new();
    for (name, lines) in [("large", 50_000), ("small", 1021)] {
        let text = String::from_iter((0..lines).map(|line| format!("{name} line {line:08}\n")));
        fs::write(workspace.path(name), text).unwrap();
    }
    workspace.init("--data large --held-out text --tokens 3M");
    let _founder = workspace.join("founder", "--key run --found --host-only");
    let warnings = |words: &str| {
        let output = workspace.output(&format!("order --key run {words}"));
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    // They have 1,000,001 tokens, and about 20,000 beside those that are held out.
    let said = warnings("add-data small:1");
    assert!(said.contains("would read small 75 times") && !said.contains("large"), "{said}");
    assert!(!warnings("mix small:0.02").contains("would read"));
    assert!(warnings("mix small:0.25").contains("would read small 30 times"));
    assert!(warnings("extend --tokens 3M").contains("would read large 5 times"));
}

#[test]
fn init_warns_of_missing_shards_and_refuses_two_uploads() {
    let workspace = Workspace::new();
    let shard = |name: &str| {
        let rows = String::from_iter((0..1000).map(|row| format!("{{\"text\": \"{row} of {name}\"}}\n")));
        fs::create_dir_all(workspace.path("set"))
            .and_then(|()| fs::write(workspace.path("set").join(name), rows))
            .unwrap();
    };
    let init = |run: &str, data: &str| format!("init {run} --address 127.0.0.1 {SMALL_MODEL} --data {data}");
    let warnings = |run, data| {
        let output = workspace.output(&init(run, data));
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    ["train-000-of-003.jsonl", "train-002-of-003.jsonl", "test-000-of-009.jsonl"].into_iter().for_each(shard);
    fs::write(workspace.path("set/README.md"), "---\nsplits:\n- name: train\n  num_examples: 3000\n---\n")
        .unwrap();
    let said = warnings("a", "set");
    assert!(
        said.contains("1 of the 3 shards") && said.contains("(number 1)") && !said.contains("test-"),
        "{said}"
    );
    assert!(said.contains("lists 3000 rows to train on, but 2000 were read"), "{said}");
    assert_eq!(warnings("b", "set/train-000-of-003.jsonl"), "");

    ["train-001-of-003.jsonl", "train-000-of-001.jsonl"].into_iter().for_each(shard);
    workspace.refuses(&init("c", "set"), "two copies of one dataset");
    assert_eq!(warnings("c", "set/*-of-003.jsonl"), "");
}
