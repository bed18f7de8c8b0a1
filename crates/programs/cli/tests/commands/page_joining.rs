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
    submit(&mut browser, "fresh-invite", &format!("> `hivemesh join {}`.", nodes[1].invite()));
    browser.until("$('#stranded').hidden && $('#online').textContent == '3'");

    // It knows nothing of the only member that is left, nor that one of it.
    drop(late);
    let ledger = workspace.path("late/ledger.json");
    let mut aged: Value =
        serde_json::from_slice(&fs::read(&ledger).unwrap_or("{\"format\": \"hivemesh ledger 4\"}".into()))
            .unwrap();
    aged["totals"]["online_s"] = 3600.into();
    fs::write(ledger, aged.to_string()).unwrap();
    let unknown = workspace.join("unknown", &format!("{} --port 0", nodes[1].invite()));
    nodes.clear();
    let late = workspace.join("late", &format!("--port {}", free_port()));
    browser.go(late.json("status")["page"].as_str().unwrap());
    browser.until("!$('#stranded').hidden");
    let other = Workspace::new().init("");
    assert!(submit(&mut browser, "fresh-invite", &other).contains("for another run"));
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
fn a_member_that_has_left_is_told_from_one_that_rests_and_one_that_has_crashed() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(2);
    let [ann, bob, cy] = ["ann", "bob", "cy"]
        .map(|name| workspace.join(name, &format!("{} --port 0 --name {name}", nodes[0].invite())));
    let mut browser = Browser::showing(&nodes[0]);
    browser.until("['ann', 'bob', 'cy'].every((name) => $('#board').textContent.includes(name))");
    cy.until("it has used a megabyte", |status| status["totals"]["month_bytes"].as_u64() > Some(1_000_000));
    ann.json("leave");
    drop(bob);
    cy.json("limits --monthly-gb 0.001");
    cy.until("it rests", |status| status["summary"].to_string().contains("for its billing day"));
    until("it is listed as resting", || {
        workspace.run("members --dir founder").lines().any(|line| line.ends_with(" resting   cy"))
    });
    browser.until(
        "['ann left', 'bob offline', 'cy resting'].every((row) => $('#board').textContent.includes(row))",
    );
}

/// The page is loaded anew once the next node runs, so what the form says isn't waited for.
fn paste_the_right_invite(node: &Node, form: &str, invite: &str, founder: &Node) {
    let mut browser = Browser::showing(node);
    browser.until(&format!("$('#{form}').closest('section').hidden === false"));
    browser.eval(&format!("$('#{form}').elements.text.value = {invite:?}; $('#{form} button').click()"));
    let founding = founder.json("status")["node"]["founding"].clone();
    node.until("it is in the right run", |status| {
        status["node"]["founding"] == founding && status["node"]["peers"].as_u64() > Some(0)
    });
    browser.until("Number($('#online')?.textContent) > 1");
    assert_eq!(browser.exceptions, [] as [Value; 0]);
}

#[test]
fn the_right_invite_takes_the_place_of_another_runs_and_what_that_run_may_need_is_kept() {
    let (workspace, elsewhere) = (Workspace::new(), Workspace::new());
    let (right, wrong) = (workspace.swarm(0), elsewhere.swarm(2));
    let unanswered = workspace.start("unanswered", &format!("{} --port 0", Workspace::new().init("")));
    unanswered.until("it runs", |_| true);
    paste_the_right_invite(&unanswered, "fresh-invite", &right[0].invite(), &right[0]);
    assert!(!workspace.path("unanswered/earlier-1").exists());

    let astray =
        elsewhere.join("astray", &format!("{} --port 0 --name Ada --monthly-gb 900", wrong[0].invite()));
    astray.until("it holds saves", |status| status["node"]["custody"]["copies_held"].as_u64() > Some(0));
    let used = astray.json("status")["totals"]["month_bytes"].as_u64();
    paste_the_right_invite(&astray, "other-invite", &right[0].invite(), &right[0]);
    let status = astray.json("status");
    assert!(status["name"] == "Ada" && status["limits"]["monthly_gb"] == 900.0, "{status}");
    assert!(status["totals"]["month_bytes"].as_u64() > used);

    fs::rename(elsewhere.path("astray/earlier-1"), workspace.path("earlier")).unwrap();
    let earlier = workspace.join("earlier", "--port 0").json("status");
    assert_eq!(earlier["node"]["founding"], wrong[0].json("status")["node"]["founding"]);
    assert!(earlier["node"]["custody"]["copies_held"].as_u64() > Some(0), "{earlier}");
}

#[test]
fn an_invite_that_a_friend_is_using_does_not_block_ones_own() {
    let workspace = Workspace::new();
    workspace.init("--invite-only");
    let invites = workspace.run("invite --key run --count 3");
    let invites = Vec::from_iter(invites.lines());
    let founder = workspace.join("founder", "--key run --found");
    let friend = workspace.join("friend", &format!("{} --port 0", invites[0]));
    friend.until("it has parts", |status| parts(status) > 0);
    let yielded = |name| {
        let node = workspace.start(name, &format!("{} --port 0", invites[0]));
        node.until("it has stopped, and holds nothing", |status| {
            status["summary"].to_string().contains("key is running") && status["folder_needed"] == false
        });
        node
    };
    paste_the_right_invite(&yielded("page"), "other-invite", invites[1], &founder);

    assert_eq!(yielded("terminal").json("leave")["handed_over"], true);
    let again = workspace.join("terminal", &format!("{} --port 0", invites[2]));
    again.until("it has peers", |status| status["node"]["peers"].as_u64() > Some(0));
    assert_ne!(again.json("status")["id"], friend.json("status")["id"]);
    assert!(workspace.path("terminal/earlier-1/settings.json").exists(), "the first personal invite is gone");
}
