//! What the page tells volunteers of the run that they serve.

use super::browser::Browser;
use super::*;

const MARKUP: &str = "<img/src=x/onerror=window.owned=1>";

#[test]
fn a_volunteer_sees_the_purpose_the_organisers_message_and_the_models_writing_as_plain_text() {
    let workspace = Workspace::new();
    let invite = workspace.init("--data text");
    let run = fs::read_to_string(workspace.path("run/run.toml")).unwrap();
    fs::write(workspace.path("run/run.toml"), format!("purpose = 'Owls {MARKUP}'\n{run}")).unwrap();
    let _founder = workspace.join("founder", "--key run --found");
    workspace.refuses(&format!("order --key run message {}", "a".repeat(401)), "may have 400");
    workspace.run(&format!("order --key run message Thanks\x1b{MARKUP}"));

    let late = workspace.join("late", &format!("{invite} --port 0"));
    late.until("it has learned some words", |status| {
        status["node"]["train"]["bits_per_token"].as_f64().is_some_and(|bits| bits < 1.5)
    });
    let status = workspace.run("status --dir late");
    assert!(status.contains(&format!("purpose   Owls {MARKUP}\nmessage   Thanks{MARKUP}\n")), "{status}");
    let mut browser = Browser::showing(&late);
    browser.until("$('#written').textContent.includes('the ')");
    let text = browser.text();
    assert!(text.contains(&format!("Owls {MARKUP}")) && text.contains(&format!("Thanks{MARKUP}")), "{text}");
    assert_eq!(browser.eval("!$('#about img') && !window.owned"), true);

    assert!(workspace.command("order --key run message").arg("").status().unwrap().success());
    browser.until("!document.body.innerText.includes('Signed with')");
    assert_eq!(browser.exceptions, [] as [Value; 0]);
}
