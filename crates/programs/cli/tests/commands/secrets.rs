//! Who can get into a run, take it over, or read what it holds out.

use crate::*;

#[test]
#[should_panic(expected = "the thief has the run")]
fn known_bug_a_copy_of_the_recovery_key_is_of_no_use_once_the_organiser_has_replaced_the_keys() {
    let workspace = Workspace::new();
    workspace.init("--invite-only");
    let _founder = workspace.join("founder", "--key run --found");
    fs::create_dir(workspace.path("thief")).unwrap();
    for name in ["recovery.key", "invite.txt"] {
        fs::copy(workspace.path("run").join(name), workspace.path("thief").join(name)).unwrap();
    }
    workspace.run("order --key run replace-key");
    let thefts = ["order --key thief replace-key --keep-all-invites", "order --key thief pause"];
    assert!(!thefts.iter().all(|line| workspace.output(line).status.success()), "the thief has the run");
}

/// A run whose address is private or loopback is open, so a ban there shuts out only a key.
#[test]
#[should_panic(expected = "anyone can make keys")]
fn known_bug_no_run_is_open_unless_its_organiser_asks_for_that() {
    let made = Workspace::new().json(&format!("init run --address 127.0.0.1:{} {SMALL_MODEL}", free_port()));
    assert!(made["invite_only"].as_bool().unwrap(), "anyone can make keys");
}

/// `eval` reads it from there, and only `.gitignore` keeps it out of uploads.
#[test]
#[should_panic(expected = "an archive of it would publish")]
fn known_bug_an_exports_folder_does_not_have_the_held_out_text() {
    const SECRET: &str = "the owl kept this line to itself\n";
    let workspace = Workspace::new();
    fs::write(workspace.path("other"), SECRET.repeat(400)).unwrap();
    workspace.init("--invite-only --data text --held-out other");
    let _founder = workspace.join("founder", "--key run --found");
    let invite = || workspace.run("invite --key run");
    let _others = ["v0", "v1"].map(|name| workspace.join(name, &format!("{} --port 0", invite())));
    until("it is exported", || workspace.output("export model --dir founder").status.success());
    for path in fs::read_dir(workspace.path("model")).unwrap().map(|entry| entry.unwrap().path()) {
        let has_it = fs::read_to_string(&path).is_ok_and(|text| text.contains(SECRET));
        assert!(!has_it, "an archive of it would publish {}", path.display());
    }
}
