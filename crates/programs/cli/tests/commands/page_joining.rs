//! Invites and names on the page.

use super::browser::Browser;
use super::*;

/// Returns what the form then says.
fn submit(browser: &mut Browser, form: &str, text: &str) -> String {
    browser.eval(&format!("$('#{form}').elements.text.value = {text:?}; $('#{form} button').click()"));
    browser.until(&format!("$('#{form} output').textContent.length > 1"));
    browser.eval(&format!("$('#{form} output').textContent")).as_str().unwrap().into()
}

#[test]
fn a_fresh_invite_brings_in_a_newcomer_with_a_stale_one_and_a_member_whose_peers_have_gone() {
    let workspace = Workspace::new();
    let mut nodes = workspace.swarm(1);
    let stale = workspace.run(&format!("invite --dir v0 --address 127.0.0.1:{}", free_port()));
    let late = workspace.start("late", &format!("{stale} --port 0"));
    late.until("it runs", |_| true);
    let mut browser = Browser::showing(&late);
    browser.until("!$('#stranded').hidden");
    assert!(submit(&mut browser, "fresh-invite", "hello").starts_with("That failed: "));
    let other = Workspace::new().init("");
    assert!(submit(&mut browser, "fresh-invite", &other).contains("for another run"));
    submit(&mut browser, "fresh-invite", &format!("> `hivemesh join {}`.", nodes[1].invite()));
    browser.until("$('#stranded').hidden && $('#online').textContent == '3'");

    // It knows nothing of the only member that is left, nor that one of it.
    drop(late);
    let unknown = workspace.join("unknown", &format!("{} --port 0", nodes[1].invite()));
    nodes.clear();
    let late = workspace.join("late", &format!("--port {}", free_port()));
    browser.go(late.json("status")["page"].as_str().unwrap());
    browser.until("!$('#stranded').hidden");
    assert!(submit(&mut browser, "fresh-invite", &stale).contains("no member answers"));
    assert_eq!(submit(&mut browser, "fresh-invite", &unknown.invite()), "Joining through it…");
    browser.until("$('#stranded').hidden");
    assert_eq!(browser.exceptions, [] as [Value; 0]);
}

#[test]
fn a_member_can_take_a_name_later_and_is_told_who_may_invite() {
    let workspace = Workspace::new();
    workspace.init("--data text --invite-only");
    let founder = workspace.join("founder", "--key run --found");
    let mut browser = Browser::showing(&founder);
    assert_eq!(submit(&mut browser, "naming", " <b>Ann "), "Saved.");
    browser.until("$('#board').textContent.includes('<b>Ann (you)')");

    browser.eval("$('#invite').click()");
    browser.until("$('#invitation').open");
    let text = browser.text();
    assert!(text.contains("needs a personal invite") && !text.contains("Anyone who has"), "{text}");
    assert_eq!(browser.exceptions, [] as [Value; 0]);
    drop(founder);
    assert_eq!(workspace.join("founder", "").json("status")["name"], "<b>Ann");
}

#[test]
fn a_member_that_has_left_is_told_from_one_that_has_crashed() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(2);
    let [ann, bob] = ["ann", "bob"]
        .map(|name| workspace.join(name, &format!("{} --port 0 --name {name}", nodes[0].invite())));
    let mut browser = Browser::showing(&nodes[0]);
    browser.until("['ann', 'bob'].every((name) => $('#board').textContent.includes(name))");
    ann.json("leave");
    drop(bob);
    browser.until("['ann left', 'bob offline'].every((row) => $('#board').textContent.includes(row))");
}
