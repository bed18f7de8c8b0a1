//! What an earlier command has left behind doesn't make a later one untrue.

use super::*;

#[test]
fn a_passphrase_leaves_no_draft_of_the_plain_key() {
    let workspace = Workspace::new();
    workspace.init("");
    let draft = tempfile::NamedTempFile::new_in(workspace.path("run")).unwrap().keep().unwrap().1;
    fs::copy(workspace.path("run/organiser.key"), &draft).unwrap();
    let mut command = workspace.command("passphrase --key run");
    assert!(command.env("HIVEMESH_NEW_PASSPHRASE", "secret").output().unwrap().status.success());
    assert!(!draft.exists());
}

#[test]
fn an_unban_says_that_another_ban_may_keep_the_member_out() {
    let workspace = Workspace::new();
    let _nodes = workspace.swarm(0);
    let order = |words: String| workspace.run(&format!("order {words} --key run --dir founder"));
    let ids = ["1", "2"].map(|digit| digit.repeat(64));
    ids.iter().for_each(|id| drop(order(format!("ban {id} --force"))));
    assert_eq!(ids.map(|id| order(format!("unban {id}")).contains("delegate")), [true, false]);
}

#[test]
fn the_newer_half_is_kept_only_through_a_node_that_is_in_it() {
    let workspace = Workspace::new();
    let _nodes = workspace.swarm(0);
    workspace
        .refuses("order recover 0 --keep-newer --key run --dir founder", "says that it is in the newer half");
}
