//! A folder goes, or is called needless, only on what it holds and on what others confirm at that moment.

use super::*;
use crate::browser::Browser;

fn swarm_with_saves(workspace: &Workspace, others: usize) -> Vec<Node<'_>> {
    let nodes = workspace.swarm(others);
    let holds_saves = |status: &Value| status["node"]["custody"]["copies_held"].as_u64() > Some(0);
    nodes.iter().for_each(|node| node.until("it holds saves", holds_saves));
    nodes
}

/// The last of four, which has handed everything over.
fn with_a_paused_member(workspace: &Workspace) -> (Vec<Node<'_>>, Node<'_>) {
    let mut nodes = swarm_with_saves(workspace, 3);
    let paused = nodes.pop().unwrap();
    assert_eq!(paused.json("pause")["folder_needed"], false);
    (nodes, paused)
}

#[test]
fn a_paused_node_removes_its_files_if_the_others_confirm_them_again() {
    let workspace = Workspace::new();
    let (_others, paused) = with_a_paused_member(&workspace);
    let mut browser = Browser::showing(&paused);
    browser.eval("$('#leave').click(); $('#remove').click()");
    browser.until("$('#farewell') != null || $('#anyway') != null");
    assert!(!workspace.path("v2").exists(), "{}", browser.text());
}

#[test]
fn a_paused_node_asks_before_it_removes_its_files_if_the_others_have_gone_since() {
    let workspace = Workspace::new();
    let (_, paused) = with_a_paused_member(&workspace);
    let mut browser = Browser::showing(&paused);
    browser.eval("$('#leave').click(); $('#remove').click()");
    browser.until("$('#farewell') != null || $('#anyway') != null");
    let unconfirmed =
        "import('/ask.js').then(api => api.ask('remove', {even_if_needed: false})).catch(String)";
    assert!(workspace.path("v2/store").exists());
    assert!(browser.eval(unconfirmed).as_str().unwrap().contains("may still need"));

    browser.eval("$('#anyway').click()");
    browser.until("$('#farewell')?.textContent.includes('are gone')");
    assert!(!workspace.path("v2").exists());
}

#[test]
fn a_paused_node_that_leaves_says_what_the_others_confirm_now() {
    for are_others_there in [false, true] {
        let workspace = Workspace::new();
        let (mut others, paused) = with_a_paused_member(&workspace);
        others.retain(|_| are_others_there);
        assert_eq!(paused.json("leave")["handed_over"], are_others_there);
    }
}

#[cfg(unix)]
#[test]
fn pause_and_ctrl_c_say_what_the_others_confirm_now_though_the_node_was_resting() {
    for (are_others_there, is_pressed) in [(false, false), (true, false), (false, true), (true, true)] {
        let workspace = Workspace::new();
        let (mut others, mut paused) = with_a_paused_member(&workspace);
        others.retain(|_| are_others_there);
        let is_needed = if is_pressed {
            assert!(
                Command::new("kill")
                    .args(["-INT", &paused.process.id().to_string()])
                    .status()
                    .unwrap()
                    .success()
            );
            paused.process.wait().unwrap();
            paused.log().contains("Keep this node's folder")
        } else {
            paused.json("pause")["folder_needed"] == true
        };
        assert_eq!(is_needed, !are_others_there, "Ctrl-C: {is_pressed}");
    }
}

/// The watcher of a node in the background goes by that file.
#[test]
fn a_node_is_not_to_be_started_again_from_the_start_of_its_removal_until_that_is_called_off() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(0);
    let mut browser = Browser::showing(&nodes[0]);
    browser.eval("$('#leave').click(); $('#remove').click()");
    browser.until("$('#anyway') != null");
    assert!(workspace.path("founder/told-to-leave").exists());
    nodes[0].json("resume");
    assert!(!workspace.path("founder/told-to-leave").exists());
}

#[test]
fn a_removal_that_is_called_off_from_elsewhere_is_not_begun_again_by_its_page() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(0);
    let mut browser = Browser::showing(&nodes[0]);
    // The node answers null when a minute has passed. Here the test says when.
    browser.eval(
        "const realFetch = fetch;
        window.fetch = (url, options) => {
          const reply = realFetch(url, options);
          if (!url.endsWith('begin-removal')) return reply;
          window.fetch = realFetch;
          return new Promise((answer) => (window.passMinute = () => answer({ ok: true, json: () => null })));
        };
        $('#leave').click(); $('#remove').click()",
    );
    nodes[0].until("it has begun", |status| status["paused"] == true);
    nodes[0].json("resume");
    browser.eval("passMinute()");
    until("the page says so", || {
        assert_eq!(nodes[0].json("status")["paused"], false);
        browser.text().contains("called off")
    });
}

#[cfg(unix)]
#[test]
fn a_node_whose_folder_was_moved_writes_nothing_at_the_old_path_and_does_not_say_that_it_has_handed_over() {
    let workspace = Workspace::new();
    let (_others, _paused) = with_a_paused_member(&workspace);
    fs::rename(workspace.path("v2"), workspace.path("moved")).unwrap();
    workspace.refuses("resume --dir moved", "has been moved");
    until("it rests", || workspace.json("status --dir moved")["state"] == "resting");
    assert_eq!(workspace.json("leave --dir moved")["handed_over"], false);
    assert!(!workspace.path("v2").exists());
}

#[test]
fn a_restored_key_and_settings_join_though_another_command_was_run_there_first() {
    let workspace = Workspace::new();
    let mut nodes = workspace.swarm(3);
    nodes.pop().unwrap().json("leave");
    fs::create_dir(workspace.path("restored")).unwrap();
    for name in ["node.key", "settings.json"] {
        fs::copy(workspace.path("v2").join(name), workspace.path("restored").join(name)).unwrap();
    }
    workspace.output("snapshots --dir restored");
    workspace.join("restored", "");
}

#[cfg(unix)]
#[test]
fn other_users_can_open_neither_the_lock_nor_the_store() {
    use std::os::unix::fs::PermissionsExt;

    let workspace = Workspace::new();
    let _nodes = workspace.swarm(0);
    let mode = |name| fs::metadata(workspace.path(name)).unwrap().permissions().mode() & 0o777;
    assert_eq!([mode("founder/lock"), mode("founder/store")], [0o600, 0o700]);
}
