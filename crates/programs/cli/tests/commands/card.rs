//! A node that trains through Mesa's software driver, beside nodes that don't.

use std::os::unix::fs::PermissionsExt;

use super::browser::Browser;
use super::*;

fn says(node: &Node, words: &str) {
    node.until(words, |status| status["arithmetic"].as_str().is_some_and(|said| said.contains(words)));
}

fn trains(node: &Node) {
    let steps = |status: &Value| status["node"]["train"]["steps"].as_u64().unwrap();
    let before = steps(&node.json("status"));
    node.until("it trains", |status| steps(status) > before + 8);
}

/// The id of the node's child that has the driver.
fn driver(node: &Node) -> Option<String> {
    let mut system = sysinfo::System::new();
    let commands =
        sysinfo::ProcessRefreshKind::nothing().without_tasks().with_cmd(sysinfo::UpdateKind::Always);
    system.refresh_processes_specifics(sysinfo::ProcessesToUpdate::All, true, commands);
    let parent = sysinfo::Pid::from_u32(node.process.id());
    let mut children = system.processes().values().filter(|process| process.parent() == Some(parent));
    Some(children.find(|child| child.cmd().ends_with(&["gpu-driver".into()]))?.pid().to_string())
}

#[test]
fn a_node_trains_on_its_card_within_its_limits_and_outlives_its_driver() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(2);
    let ada =
        workspace.start_with("ada", &format!("{} --port 0", nodes[0].invite()), &[("HIVEMESH_GPU", "any")]);
    says(&ada, "for training, and for experts where it is the faster");
    says(&nodes[0], "too small for a graphics card");
    trains(&ada);

    let mut browser = Browser::showing(&ada);
    browser.until(
        "$('[name=gpu]').checked && $('#arithmetic').textContent.includes('Runs on the graphics card')",
    );
    browser.eval("$('[name=gpu]').click(); $('#limits button').click()");
    says(&ada, "switched off");
    until("the card is let go", || driver(&ada).is_none());
    workspace.refuses("limits --dir ada --gpu-memory-mb 5", "gpu-memory-mb must be at least 100");
    ada.json("limits --gpu on --gpu-memory-mb 500");
    browser.until("$('[name=gpu]').checked && $('[name=gpu_memory_mb]').value == '500'");
    says(&ada, "for training, and for experts where it is the faster");

    let kill = format!("kill -KILL {}", driver(&ada).unwrap());
    assert!(Command::new("sh").args(["-c", &kill]).status().unwrap().success());
    says(&ada, "the graphics card's driver failed");
    trains(&ada);
    until("the saved model has learned", || saved_bits_per_byte(&workspace, &ada) < 4.0);
}

#[test]
fn a_node_leaves_the_card_to_a_game_and_comes_back_afterwards() {
    let workspace = Workspace::new();
    let set_load = |percent: &str| fs::write(workspace.path("load"), percent).unwrap();
    set_load("0\n");
    fs::write(workspace.path("nvidia-smi"), "#!/bin/sh\ncat load").unwrap();
    fs::set_permissions(workspace.path("nvidia-smi"), fs::Permissions::from_mode(0o755)).unwrap();
    let path = format!("{}:{}", workspace.path("").display(), std::env::var("PATH").unwrap());

    let nodes = workspace.swarm(2);
    let flags = format!("{} --port 0 --back-off auto", nodes[0].invite());
    let ada = workspace.start_with("ada", &flags, &[("HIVEMESH_GPU", "any"), ("PATH", &path)]);
    until("the card is opened", || driver(&ada).is_some());
    set_load("97\n");
    says(&ada, "left to other programs");
    until("the card is let go", || driver(&ada).is_none());
    set_load("2\n");
    until("the card is opened again", || driver(&ada).is_some());
}

#[test]
fn the_drivers_memory_counts_and_the_card_is_let_go_when_the_limit_has_no_room_for_it() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(2);
    let ada =
        workspace.start_with("ada", &format!("{} --port 0", nodes[0].invite()), &[("HIVEMESH_GPU", "any")]);
    says(&ada, "for training, and for experts where it is the faster");
    let resident = |pid: &str| super::memory::megabytes(pid, "VmRSS");
    let (own, driver_id) = (ada.process.id().to_string(), driver(&ada).unwrap());
    ada.until("the driver is counted", |status| {
        status["memory_bytes"].as_u64().unwrap() / 1_000_000 > resident(&own) + resident(&driver_id) * 3 / 4
    });
    ada.json(&format!("limits --memory-mb {}", resident(&own) + resident(&driver_id) * 3 / 4));
    says(&ada, "no room for the graphics card's driver");
    until("the card is let go", || driver(&ada).is_none());
}
