pub mod caps;
mod folders;
mod ports;
mod stale_page;

use super::*;

#[test]
fn pause_leave_and_ctrl_c_hand_everything_over_and_the_node_comes_back_as_itself() {
    let workspace = Workspace::new();
    let mut nodes = workspace.swarm(4);
    let hosted = |nodes: &[Node]| nodes.iter().map(|node| parts(&node.json("status"))).sum::<usize>();
    nodes[4].until("it hosts and trains", |status| parts(status) > 0 && status["state"] == "training");
    let run = hivemesh_run::RunFile::from_toml(&fs::read_to_string(workspace.path("run/run.toml")).unwrap());
    let (all, before) = (run.unwrap().model.parts() as usize, nodes[4].json("status"));

    assert_eq!(nodes[4].json("pause")["state"], "paused");
    drop(UdpSocket::bind(format!("127.0.0.1:{}", before["port"])).expect("a paused node has no socket"));
    workspace.refuses("members --dir v3", "Paused");
    until("the others host everything", || hosted(&nodes[..4]) == all);
    nodes[4].json("resume");
    nodes[4].until("it hosts and trains again", |status| parts(status) > 0 && status["state"] == "training");

    assert_eq!(nodes[4].json("leave"), serde_json::json!({ "state": "left", "handed_over": true }));
    assert!(nodes[4].process.wait().unwrap().success());
    assert!(!nodes[4].log().contains("could not take over"));
    let mut back = workspace.join("v3", "");
    let after = back.json("status");
    assert_eq!(after["id"], before["id"]);
    assert!(after["totals"]["tokens"].as_u64() >= before["totals"]["tokens"].as_u64());

    if cfg!(unix) {
        back.until("it hosts", |status| parts(status) > 0);
        Command::new("sh").args(["-c", &format!("kill -INT {}", back.process.id())]).status().unwrap();
        assert!(back.process.wait().unwrap().success());
        assert!(back.log().contains("Leaving") && !back.log().contains("could not take over"));
    }
}

#[test]
fn a_node_over_its_traffic_or_memory_rests_until_the_limit_is_raised() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(3);
    let says =
        |words: &'static str| move |status: &Value| status["summary"].as_str().unwrap().contains(words);
    assert_eq!(nodes[1].json("limits --monthly-gb 0.002")["monthly_gb"], 0.002);
    nodes[1].until("it rests", says("traffic is used up"));
    assert!(nodes[1].json("status")["node"].is_null());
    nodes[1].json("limits --monthly-gb none --memory-mb 10");
    nodes[1].until("it only hosts", says("under the memory limit"));
    nodes[1].json("limits --memory-mb 4000");
    nodes[1].until("it trains", says("Training"));
    workspace.refuses("limits --dir v0 --upload-mbps 0", "at least");
}

#[test]
fn the_doctor_passes_a_sound_node_and_has_a_remedy_for_each_failure() {
    let workspace = Workspace::new();
    let mut nodes = workspace.swarm(2);
    let failures = || -> Vec<String> {
        let output = workspace.output("doctor --json --dir v0");
        let report: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(report["ok"], output.status.success());
        let failed = report["checks"].as_array().unwrap().iter().filter(|check| check["ok"] == false);
        failed
            .inspect(|check| assert!(check["remedy"].is_string()))
            .map(|check| check["name"].to_string())
            .collect()
    };
    until("all is well", || failures().is_empty());
    nodes[1].json("limits --upload-mbps 1");
    until("the link is found slow", || failures() == ["\"link\""]);
    nodes.clear();
    assert_eq!(failures(), ["\"node\"", "\"swarm\""]);
}

#[test]
fn the_doctor_does_not_blame_the_firewall_where_no_node_has_run() {
    let report = String::from_utf8(Workspace::new().output("doctor").stdout).unwrap();
    assert!(report.contains("hivemesh join") && !report.contains("firewall"), "{report}");
}

#[test]
fn a_node_with_a_monthly_limit_rests_when_its_count_is_lost_until_it_is_given_the_limit_again() {
    let workspace = Workspace::new();
    workspace.init("");
    drop(workspace.join("founder", "--key run --found --monthly-gb 50"));
    fs::write(workspace.path("founder/ledger.json"), "{\"totals\": {\"month_by").unwrap();
    for _life in 0..2 {
        let node = workspace.start("founder", "--key run --found");
        node.until("it has decided", |status| status["state"] != "joining");
        let status = node.json("status");
        assert!(
            status["state"] == "resting" && status["troubles"].to_string().contains("ledger.json"),
            "{status}"
        );
    }
    let node = workspace.start("founder", "--key run --found");
    node.until("it rests", |status| status["state"] == "resting");
    assert!(node.json("limits --disk-mb 500")["monthly_gb"] == 50.0);
    assert!(node.json("status")["troubles"].to_string().contains("ledger.json"));
    node.json("limits --monthly-gb 20");
    node.until("it works again", |status| status["state"] == "hosting");
}

#[test]
fn a_node_hands_over_and_waits_outside_its_hours() {
    use chrono::Timelike;

    let workspace = Workspace::new();
    let nodes = workspace.swarm(3);
    let hours_from_now = |from, until| {
        let hour = chrono::Local::now().hour();
        nodes[3].json(&format!("limits --hours {}-{}", (hour + from) % 24, (hour + until) % 24))
    };
    nodes[3].until("it hosts", |status| parts(status) > 0);
    hours_from_now(2, 5);
    nodes[3].until("it waits", |status| status["state"] == "waiting");
    let status = nodes[3].json("status");
    assert!(status["node"].is_null() && status["folder_needed"] == false, "{status}");
    hours_from_now(23, 3);
    nodes[3].until("it trains", |status| status["state"] == "training");
    workspace.refuses("limits --dir v2 --hours 7-7", "two different");
}

#[test]
fn a_node_that_has_used_its_days_share_hands_over() {
    use chrono::Datelike;

    let workspace = Workspace::new();
    let nodes = workspace.swarm(4);
    let bytes = |status: &Value| status["totals"]["month_bytes"].as_f64().unwrap();
    nodes[4].until("it hosts, and has moved some bytes", |status| parts(status) > 0 && bytes(status) > 2e6);
    // A month has at least 28 shares, and this one begins today.
    let (cap_gb, day) = (20e-9 * bytes(&nodes[4].json("status")), chrono::Utc::now().day());
    nodes[4].json(&format!("limits --monthly-gb {cap_gb} --billing-day {day}"));
    nodes[4].until("it rests", |status| status["state"] == "resting");
    assert_eq!(nodes[4].json("status")["folder_needed"], false, "{}", nodes[4].log());
}

#[test]
fn the_last_members_are_told_by_pause_and_by_leave_to_keep_their_folders() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(2);
    nodes[2].until("it holds saves", |status| status["node"]["custody"]["copies_held"].as_u64() > Some(0));
    assert!(workspace.run("pause --dir v1").contains("keep its folder"));
    assert!(workspace.run("leave --dir v0").contains("keep its folder"));
    assert_eq!(nodes[0].json("leave")["handed_over"], false);
}

#[test]
fn leave_says_that_steps_were_lost() {
    let workspace = Workspace::new();
    let mut nodes = workspace.swarm(2);
    let custody = |status: &Value| status["node"]["custody"].clone();
    nodes[0].until("it holds saves", |status| {
        parts(status) > 0 && custody(status)["copies_held"].as_u64() > Some(0)
    });
    nodes.pop();
    nodes[0].until("it has unsaved steps", |status| custody(status)["unsaved_age_s"].as_f64() > Some(15.0));
    let said = workspace.run("leave --dir founder");
    assert!(said.contains("could not be saved, so the run goes on from the saves before"), "{said}");
}

#[test]
fn a_node_that_rests_before_it_joins_remembers_its_invite_and_its_limits() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(0);
    let rests = |node: &Node| node.until("it rests", |status| status["limits"]["idle_minutes"] == 600.0);
    rests(&workspace.start("ada", &format!("{} --port 0 --name Ada --idle-minutes 600", nodes[0].invite())));
    let ada = workspace.start("ada", "--port 0");
    rests(&ada);
    ada.json("limits --idle-minutes none");
    ada.until("it has joined", |status| status["node"].is_object() && status["name"] == "Ada");
    drop(ada);

    rests(&workspace.start("ada", "--idle-minutes 600"));
    rests(&workspace.start("ada", ""));
}

#[cfg(target_os = "linux")]
#[test]
fn a_node_goes_on_when_its_log_cant_be_written() {
    let workspace = Workspace::new();
    workspace.init("--data text");
    let full = || File::options().write(true).open("/dev/full").unwrap();
    File::create(workspace.path("mute.log")).unwrap();
    let mut command =
        workspace.command("join --key run --found --dir mute --bind 127.0.0.1 --page-port 0 --cpu-cores 0.1");
    let process = command.env("HIVEMESH_LOG", "debug").stdout(full()).stderr(full()).spawn().unwrap();
    let mut node = Node { workspace: &workspace, name: "mute".into(), process };
    until("it has trained", || {
        assert!(node.process.try_wait().unwrap().is_none(), "it has stopped");
        let status = serde_json::from_slice::<Value>(&workspace.output("status --json --dir mute").stdout);
        status.is_ok_and(|status| status["totals"]["tokens"].as_u64() > Some(0))
    });
}

/// A limit of no bytes on a file's size stands for the full disk. Unlike a mount, it needs no privilege.
#[cfg(target_os = "linux")]
#[test]
fn a_node_starts_on_a_full_disk() {
    let workspace = Workspace::new();
    let mut nodes = workspace.swarm(1);
    drop(nodes.pop());
    let join = workspace.command("");
    let line =
        "trap '' XFSZ; ulimit -f 0; exec \"$0\" join --dir v0 --bind 127.0.0.1 --page-port 0 --cpu-cores 0.1";
    let mut shell = Command::new("sh");
    shell.args(["-c", line]).arg(join.get_program()).current_dir(workspace.path(""));
    shell.envs(join.get_envs().filter_map(|(name, value)| Some((name, value?))));
    nodes[0].until("it is alone", |status| status["node"]["peers"] == 0);
    let mut node = Node { workspace: &workspace, name: "v0".into(), process: shell.spawn().unwrap() };
    until("it is back", || {
        assert!(node.process.try_wait().unwrap().is_none(), "it has stopped");
        nodes[0].json("status")["node"]["peers"] == 1
    });
}

/// Has the node say in its settings that its folder is not needed, as 1.0.0-rc.1 did on its leader's word.
fn say_that_it_is_needless(workspace: &Workspace, name: &str, is_paused: bool) {
    let path = workspace.path(name).join("settings.json");
    let mut settings: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    (settings["folder_needed"], settings["paused"]) = (false.into(), is_paused.into());
    fs::write(path, settings.to_string()).unwrap();
}

#[test]
fn a_node_that_an_earlier_release_had_paused_does_not_say_that_it_has_handed_over() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(2);
    nodes[1].until("it holds saves", |status| status["node"]["custody"]["copies_held"].as_u64() > Some(0));
    drop(nodes);
    say_that_it_is_needless(&workspace, "v0", true);
    let node = workspace.start("v0", "");
    node.until("it is paused", |status| status["state"] == "paused");
    assert_eq!(node.json("status")["folder_needed"], true);
    assert_eq!(node.json("leave")["handed_over"], false);
}

#[cfg(target_os = "linux")]
#[test]
fn a_command_whose_output_meets_a_full_disk_says_so() {
    let workspace = Workspace::new();
    workspace.init("--invite-only");
    let full = File::options().write(true).open("/dev/full").unwrap();
    let output = workspace.command("invite --key run").stdout(full).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8(output.stderr).unwrap().contains("No space left"));
}

#[cfg(unix)]
#[test]
fn a_sources_name_is_shown_only_as_text() {
    let workspace = Workspace::new();
    let name = "odd\u{1b}[2J\u{202e}name";
    fs::write(workspace.path(name), fs::read_to_string(workspace.path("text")).unwrap().to_uppercase())
        .unwrap();
    workspace.init(&format!("--data text --data {name}"));
    let founder = workspace.join("founder", "--key run --found");
    founder.until("it knows the mix", |status| status["node"]["corpus"]["sources"][1].is_object());
    let said = workspace.run("status --dir founder");
    assert!(said.contains("odd[2Jname"), "{said:?}");
}

#[test]
fn via_keeps_a_personal_invite_that_has_not_let_the_node_in_yet() {
    let workspace = Workspace::new();
    workspace.init("--invite-only");
    let founder = workspace.join("founder", "--key run --found");
    let personal = workspace.run("invite --key run --dir founder");
    let personal = personal.split_whitespace().find(|word| word.starts_with("hivemesh1")).unwrap();
    let ada = workspace.start("ada", &format!("{personal} --port 0 --idle-minutes 600 --billing-day 9"));
    ada.until("it rests", |status| status["state"] != "joining");
    drop(ada);
    let public = fs::read_to_string(founder.workspace.path("run/invite.txt")).unwrap();
    let ada = workspace.join("ada", &format!("--via {public} --port 0 --idle-minutes none"));
    assert_eq!(ada.json("limits --billing-day none")["billing_day"], Value::Null);
}

#[test]
fn a_paused_swarm_that_stops_together_waits_for_nobody_and_goes_on_with_all_its_saves() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(4);
    nodes
        .iter()
        .for_each(|node| node.until("it trains", |status| status["totals"]["tokens"].as_u64() > Some(0)));
    workspace.run("order --key run pause --dir founder");
    let has_saved = |node: &Node| {
        let status = &node.json("status")["node"];
        status["run_paused"] == true
            && status["train"]["steps_in_flight"] == 0
            && status["custody"]["unsaved_age_s"] == 0.0
    };
    let versions = |name: &str| {
        let has_exported = workspace.output(&format!("export {name} --dir v0")).status.success();
        fs::read_to_string(workspace.path(name).join("versions.json")).ok().filter(|_| has_exported)
    };
    let mut saved = None;
    until("all is saved", || {
        let now = nodes.iter().all(has_saved).then(|| versions("before")).flatten();
        std::mem::replace(&mut saved, now.clone()) == now && now.is_some()
    });

    let leave = |node: &Node| {
        workspace
            .command(&format!("leave --json --dir {}", node.name))
            .stdout(std::process::Stdio::piped())
            .spawn()
            .unwrap()
    };
    for leaving in Vec::from_iter(nodes.iter().map(leave)) {
        let said: Value = serde_json::from_slice(&leaving.wait_with_output().unwrap().stdout).unwrap();
        assert!(
            said["handed_over"] == false && said["shortfalls"].to_string().contains("has stopped too"),
            "{said}"
        );
    }

    let names = Vec::from_iter(nodes.into_iter().map(|node| node.name.clone()));
    let _nodes = Vec::from_iter(names.iter().map(|name| workspace.join(name, "")));
    until("it is exported again", || versions("after").is_some());
    let weights = |name: &str| fs::read(workspace.path(name).join("model.safetensors")).unwrap();
    assert!(weights("after") == weights("before"));
}
