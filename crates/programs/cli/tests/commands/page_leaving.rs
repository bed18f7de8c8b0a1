//! What the page says of saves and of the node's folder, as members pause, stop and die.

use super::browser::Browser;
use super::*;

fn holds_saves(status: &Value) -> bool {
    status["node"]["custody"]["copies_held"].as_u64() > Some(0)
}

fn has_exited(node: &mut Node) -> bool {
    node.process.try_wait().unwrap().is_some()
}

#[test]
fn pause_and_stop_say_that_the_folder_is_needed_only_when_the_handover_left_it_so() {
    let workspace = Workspace::new();
    let mut nodes = workspace.swarm(3);
    nodes.iter().for_each(|node| node.until("it holds saves", holds_saves));

    // Three others remain.
    let mut browser = Browser::showing(&nodes[3]);
    browser.eval("$('#leave').click(); $('#stop').click()");
    browser.until("$('#farewell') != null");
    assert!(workspace.path("v2/handed-over").exists());
    assert!(browser.text().contains("the run needs nothing of it"), "{}", browser.text());
    until("it exits", || has_exited(&mut nodes[3]));

    browser.go(nodes[2].json("status")["page"].as_str().unwrap());
    browser.until("$('#running-note').textContent.includes('safely saved')");
    browser.eval("$('#pause').click()");
    browser.until("$('#summary').textContent.startsWith('Paused')");
    let text = browser.text();
    assert!(text.contains("only copy") && text.contains("while this machine takes part"), "{text}");
    assert!(
        ["not scored yet", "safely saved", "Asking the councils"].iter().all(|words| !text.contains(words))
    );

    browser.eval("$('#leave').click(); $('#stop').click()");
    browser.until("$('#farewell') != null");
    let text = browser.text();
    assert!(text.contains("only copy") && text.contains("press Resume"), "{text}");
    assert_eq!(browser.exceptions, [] as [Value; 0]);
}

#[test]
fn a_lone_founder_is_told_not_to_leave_yet_and_then_of_the_steps_that_it_could_not_save() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(0);
    nodes[0].until("it has unsaved steps", |status| {
        status["node"]["custody"]["unsaved_age_s"].as_f64() > Some(0.0)
    });
    let mut browser = Browser::showing(&nodes[0]);
    browser.until(r#"$('#troubles').textContent.includes("don't leave yet")"#);
    browser.eval("$('#leave').click(); $('#stop').click()");
    browser.until("$('#farewell') != null");
    let text = browser.text();
    assert!(text.contains("only copy") && text.contains("could not be saved"), "{text}");
}

#[test]
fn copies_on_dead_machines_are_not_called_safely_saved() {
    let workspace = Workspace::new();
    let mut nodes = workspace.swarm(4);
    let mut browser = Browser::showing(&nodes[0]);
    browser
        .until("$('#running-note').textContent == 'of 8; 8 safely saved' && $('#online').textContent == '5'");
    browser.until("$('#troubles').textContent.includes('safe for you to leave')");

    nodes.truncate(2);
    browser.until("$('#online').textContent == '2'");
    assert_eq!(browser.eval("$('#running-note').textContent"), "of 8; 0 safely saved");
    let parts = browser.eval("import('/ask.js').then(api => api.ask('swarm')).then(swarm => swarm.parts)");
    let is_counted_rightly =
        |part: &Value| part["copies"].as_u64() <= Some(2) && part["copies_away"].as_u64() >= Some(1);
    assert!(parts.as_array().unwrap().iter().all(is_counted_rightly), "{parts}");
    browser.until("$('#lamp').className == 'troubled'");
    until("`status` no longer calls it safe", || {
        workspace.run("status --dir founder").contains("don't leave yet")
    });

    nodes.clear();
    browser.until("$('#summary').textContent.includes('not running')");
    assert_eq!(
        browser.eval("$('#pause').disabled && $('#leave').disabled && $('#limits button').disabled"),
        true
    );
    assert!(!browser.text().contains("safely saved"));
    assert_eq!(browser.exceptions, [] as [Value; 0]);
}

#[test]
fn a_removal_ends_without_its_page_and_one_that_is_cancelled_leaves_the_node_at_work() {
    let workspace = Workspace::new();
    let mut nodes = workspace.swarm(3);
    nodes.iter().for_each(|node| node.until("it holds saves", holds_saves));
    let mut browser = Browser::showing(&nodes[3]);
    browser.eval("$('#leave').click(); $('#remove').click()");
    until("it has begun", || has_exited(&mut nodes[3]) || nodes[3].log().contains("handing over"));
    browser.go(nodes[2].json("status")["page"].as_str().unwrap());
    until("it exits", || has_exited(&mut nodes[3]));
    assert!(!workspace.path("v2").exists());

    // It is one of the last three.
    browser.until("$('#mine').textContent != ''");
    browser.eval("$('#leave').click(); $('#remove').click()");
    browser.until("$('#leaving-note').textContent.includes('only copy') && $('#anyway') != null");
    let settings: Value =
        serde_json::from_slice(&fs::read(workspace.path("v1/settings.json")).unwrap()).unwrap();
    assert_eq!(settings["paused"], false);
    browser.eval("$('#leaving form button').click()");
    nodes[2].until("it is back", |status| status["paused"] == false && holds_saves(status));
    assert_eq!(browser.exceptions, [] as [Value; 0]);
}

#[test]
fn a_removal_that_was_clicked_twice_is_not_begun_again_once_it_is_cancelled() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(0);
    let mut browser = Browser::showing(&nodes[0]);
    browser.until("$('#mine').textContent != ''");
    // The node answers null when a handover has lasted a minute. Here the test says when.
    let begun_again = browser.eval(
        "(async () => {
            const [realFetch, waiting] = [fetch, []];
            window.fetch = (url, options) =>
              url.endsWith('begin-removal') ? new Promise((answer) => waiting.push(answer)) : realFetch(url, options);
            for (const button of ['#leave', '#remove', '#remove', '#leaving form button']) $(button).click();
            await new Promise((closed) => $('#leaving').addEventListener('close', closed));
            for (const answer of waiting.splice(0)) answer({ ok: true, json: () => null });
            await new Promise((later) => setTimeout(later));
            return waiting.length;
        })()",
    );
    assert_eq!(begun_again, 0);
}

#[test]
fn a_removal_is_cancelled_on_a_page_that_was_loaded_after_it_began() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(2);
    nodes.iter().for_each(|node| node.until("it holds saves", holds_saves));
    let mut browser = Browser::showing(&nodes[2]);
    browser.until("$('#mine').textContent != ''");
    browser.eval("$('#leave').click(); $('#remove').click()");
    browser.until("$('#anyway') != null");
    browser.go(nodes[2].json("status")["page"].as_str().unwrap());
    browser.until("$('#mine').textContent != '' && $('#anyway') == null");
    browser.eval("$('#leave').click(); $('#leaving form button').click()");
    nodes[2].until("it is back", |status| status["paused"] == false && holds_saves(status));
}
