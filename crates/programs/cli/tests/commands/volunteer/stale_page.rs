//! The page shows only what the node knows to be so now.

use super::*;
use crate::browser::Browser;

#[cfg(unix)]
#[test]
fn the_page_of_a_node_that_has_stopped_answering_says_so_and_drops_its_figures() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(0);
    let signal =
        |name| Command::new("sh").args(["-c", &format!("kill -{name} {}", nodes[0].process.id())]).status();
    let mut browser = Browser::showing(&nodes[0]);
    signal("STOP").unwrap();
    browser.until("$('#summary').textContent.includes('not answering') && $('#pause').disabled");
    assert_eq!(browser.eval("$('#mine').textContent + $('#arithmetic').textContent"), "");
    signal("CONT").unwrap();
    browser.until("$('#mine').textContent != '' && !$('#pause').disabled");
    assert_eq!(browser.exceptions, [] as [Value; 0]);
}

#[cfg(target_os = "linux")]
#[test]
fn the_page_follows_a_name_and_a_start_at_login_that_are_changed_elsewhere() {
    let workspace = Workspace::new();
    workspace.init("");
    let node = workspace.start_with(
        "founder",
        "--key run --found",
        &[("HOME", workspace.path("").to_str().unwrap())],
    );
    node.until("it has joined", |status| status["node"].is_object());
    let mut browser = Browser::showing(&node);
    browser.type_into("#naming input", "Ada");
    browser.eval("$('#naming button').click()");
    browser.until("$('#naming output').textContent == 'Saved.'");
    browser.eval("import('/ask.js').then(api => api.ask('name', {text: 'Bo'}).then(() => api.ask('at-login/true', {})))");
    browser.until("$('#naming input').value == 'Bo' && $('#at-login').checked");
}

#[test]
fn only_the_banned_node_says_that_it_is_banned_and_it_says_nothing_of_the_run() {
    let workspace = Workspace::new();
    let mut nodes = workspace.swarm(3);
    let (innocent, banned) =
        (workspace.join("ada", &format!("{} --port 0", nodes[0].invite())), nodes.remove(0));
    innocent.until("it trains", |status| status["state"] == "training");
    let id = banned.json("status")["id"].as_str().unwrap().to_owned();
    workspace.run(&format!("order --key run ban {id} --force --dir v0"));
    banned.until("it is banned", |status| status["state"] == "refused");
    innocent.until("it knows", |status| status["node"]["peers"] == 3);
    nodes.clear();

    let has_stopped = |status: &Value| status["node"]["custody"]["troubles"].to_string().contains("give-up");
    innocent.until("it finds that the run has stopped", |status| {
        assert_ne!(status["state"], "refused");
        status["is_stranded"] == true && has_stopped(status)
    });
    assert_eq!(innocent.json("status")["node"]["progress"]["tokens_per_s"], Value::Null);
    banned.until("it has heard of no leader for long", has_stopped);
    assert_eq!(banned.json("status")["troubles"], serde_json::json!([]));
    assert!(!Browser::showing(&banned).text().contains("tokens a second"));
}
