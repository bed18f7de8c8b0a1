//! A founder that nobody has joined yet is restarted, or rests.

use super::*;

fn awaits_confirmation(status: &Value) -> bool {
    status["node"]["custody"]["awaits_confirmation"] == true
}

#[test]
fn a_lone_founder_that_restarts_goes_on_after_the_command_that_status_prints() {
    let workspace = Workspace::new();
    workspace.init("");
    let founder = workspace.join("founder", "--key run --found");
    founder.until("it hosts", |status| parts(status) > 0);
    workspace.refuses("order --key run recover --dir founder", "needs no confirmation");
    drop(founder);

    let founder = workspace.join("founder", "--key run --found");
    let status = founder.json("status");
    assert!(awaits_confirmation(&status) && parts(&status) == 0);
    assert!(workspace.run("status --dir founder").contains("`hivemesh order recover`"));
    workspace.run("order recover --dir founder");
    founder.until("it hosts", |status| parts(status) > 0);
    assert_eq!(founder.json("status")["node"]["custody"]["replicas"][0]["generation"], 0);
}

#[test]
fn a_lone_founder_that_only_rests_needs_no_confirmation() {
    let workspace = Workspace::new();
    workspace.init("");
    let founder = workspace.join("founder", "--key run --found");
    founder.until("it hosts", |status| parts(status) > 0);
    workspace.run("pause --dir founder");
    founder.until("it rests", |status| status["node"].is_null());
    workspace.run("resume --dir founder");
    founder.until("it hosts again", |status| parts(status) > 0);
}

/// `script` gives the node a terminal.
#[cfg(target_os = "linux")]
#[test]
fn at_a_terminal_join_asks_one_question() {
    use std::io::Write;

    let workspace = Workspace::new();
    workspace.init("");
    drop(workspace.join("founder", "--key run --found"));

    let join = workspace.command("");
    let line = format!("exec {:?} join --dir founder --bind 127.0.0.1 --page-port 0", join.get_program());
    let mut script = Command::new("script");
    script.args(["--quiet", "--command", &line, "/dev/null"]).current_dir(&workspace.0);
    script.envs(join.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let log = File::create(workspace.path("founder.log")).unwrap();
    let process = script.stdin(std::process::Stdio::piped()).stdout(log).spawn().unwrap();
    let mut founder = Node { workspace: &workspace, name: "founder".into(), process };
    until("it asks", || founder.log().contains("not an older copy? [y/N]"));
    assert!(awaits_confirmation(&founder.json("status")));
    writeln!(founder.process.stdin.as_ref().unwrap(), "y").unwrap();
    founder.until("it hosts", |status| parts(status) > 0);
    workspace.run("leave --dir founder");
    founder.process.wait().unwrap();
}
