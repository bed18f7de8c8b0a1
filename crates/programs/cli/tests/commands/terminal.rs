//! A node in the foreground of a terminal that closes. util-linux's `script` is the terminal.
#![cfg(target_os = "linux")]

use std::process::Stdio;

use super::*;

/// Starts the node `v`, between the words `before` and `after`. Its terminal closes when it is dropped.
fn at_a_terminal<'a>(workspace: &'a Workspace, before: &str, after: &str) -> Node<'a> {
    let join = workspace.command("");
    let line = format!(
        "{before} '{}' join --dir v --port 0 --bind 127.0.0.1 --page-port 0 --cpu-cores 0.1 {after}",
        join.get_program().display()
    );
    let mut terminal = Command::new("script");
    terminal.args(["-qc", &line, "/dev/null"]).current_dir(workspace.path("")).env("SHELL", "/bin/sh");
    terminal.envs(join.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let log = File::create(workspace.path("v.log")).unwrap();
    let process = terminal.stdin(Stdio::piped()).stdout(log).spawn().unwrap();
    Node { workspace, name: "v".into(), process }
}

/// Starts the node `v`, after the words `before`, and closes its terminal once it holds saves.
fn close_the_terminal(workspace: &Workspace, invite: &str, before: &str) {
    let terminal = at_a_terminal(workspace, &format!("exec env --default-signal=HUP {before}"), invite);
    terminal.until("it holds saves", |status| status["node"]["custody"]["copies_held"].as_u64() > Some(0));
}

/// The node is not this process's child, so it must be told to leave even if a test fails.
struct LeavesAtLast<'a>(&'a Workspace);

impl Drop for LeavesAtLast<'_> {
    fn drop(&mut self) {
        self.0.output("leave --dir v");
    }
}

fn runs(workspace: &Workspace) -> bool {
    File::open(workspace.path("v/lock")).unwrap().try_lock_shared().is_err()
}

#[test]
fn a_node_whose_terminal_closes_hands_over() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(3);
    close_the_terminal(&workspace, &nodes[0].invite(), "");
    until("it has exited", || !runs(&workspace));
    assert!(workspace.path("v/handed-over").exists());
}

#[test]
fn a_node_under_nohup_goes_on_when_its_terminal_closes() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(3);
    let _node = LeavesAtLast(&workspace);
    close_the_terminal(&workspace, &nodes[0].invite(), "nohup");
    let tokens = || workspace.json("status --dir v")["totals"]["tokens"].as_u64();
    for _step in 0..3 {
        let before = tokens();
        until("it has trained on", || tokens() > before);
    }
    assert_eq!(workspace.json("status --dir v")["is_leaving"], false);
}

#[test]
fn a_lone_founder_in_a_shells_background_is_not_stopped_by_its_own_question() {
    let workspace = Workspace::new();
    workspace.init("");
    workspace.join("v", "--key run --found").until("it hosts", |status| parts(status) > 0);
    // The job is killed once the shell's terminal has closed.
    let node = at_a_terminal(&workspace, "set -m; trap '' HUP;", "& read never; kill -KILL $!");
    until("it asks", || node.log().contains("[y/N]"));
    workspace.run("order recover --dir v");
    node.until("it hosts again", |status| parts(status) > 0);
}

/// Starts the node `v` as at a console of Windows, and returns once it holds saves.
fn at_a_console<'a>(workspace: &'a Workspace, flags: &str) -> Node<'a> {
    let console = workspace.join("v", &format!("{flags} --with-a-front"));
    console.until("it holds saves", |status| status["node"]["custody"]["copies_held"].as_u64() > Some(0));
    console
}

/// Windows kills a console's processes a few seconds after it is closed.
fn hands_over_when_killed(workspace: &Workspace, console: Node) -> bool {
    drop(console);
    until("it has exited", || !runs(workspace));
    workspace.path("v/handed-over").exists()
}

#[test]
fn a_node_hands_over_though_its_consoles_process_is_killed() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(3);
    let console = at_a_console(&workspace, &format!("{} --port 0", nodes[0].invite()));
    assert!(hands_over_when_killed(&workspace, console));
}

#[test]
#[should_panic(expected = "it did not hand over")]
fn known_bug_the_organisers_node_hands_over_though_its_consoles_process_is_killed() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(3);
    let console = at_a_console(&workspace, &format!("{} --port 0 --key run", nodes[0].invite()));
    assert!(hands_over_when_killed(&workspace, console), "it did not hand over");
}

#[test]
fn a_console_passes_on_ctrl_c_and_shows_how_its_node_ended() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(3);
    let mut console = at_a_console(&workspace, &format!("{} --port 0", nodes[0].invite()));
    workspace.refuses("join --dir v --with-a-front", "another node is running");
    Command::new("sh").args(["-c", &format!("kill -INT {}", console.process.id())]).status().unwrap();
    assert!(console.process.wait().unwrap().success());
    assert!(console.log().contains("Leaving. Press Ctrl-C again"), "{}", console.log());
    assert!(!runs(&workspace) && workspace.path("v/handed-over").exists());
}
