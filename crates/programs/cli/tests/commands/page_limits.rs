//! The page's form for limits.

use super::browser::Browser;
use super::*;

fn edit(browser: &mut Browser, name: &str, value: &str) {
    let field = format!("$('[name={name}]')");
    browser.eval(&format!(
        "{field}.value = '{value}'; {field}.dispatchEvent(new Event('input', {{bubbles: true}}))"
    ));
}

fn apply(browser: &mut Browser) -> Value {
    browser.eval("$('#limits button').click()");
    browser.until("$('#applied').textContent != ''");
    browser.eval("$('#applied').textContent")
}

#[test]
fn the_form_changes_only_what_was_edited_and_says_what_it_refuses_in_its_own_words() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(0);
    let mut browser = Browser::showing(&nodes[0]);

    edit(&mut browser, "disk_mb", "500");
    nodes[0].json("limits --monthly-gb 200");
    assert_eq!(apply(&mut browser), "Applied.");
    let limits = nodes[0].json("limits");
    assert!(limits["monthly_gb"] == 200.0 && limits["disk_mb"] == 500.0, "{limits}");

    edit(&mut browser, "from", "0");
    edit(&mut browser, "until", "24");
    assert_eq!(browser.eval("$('#applied').textContent"), "");
    nodes[0].json("limits --monthly-gb 100");
    browser.until("$('[name=monthly_gb]').value == '100' && $('[name=until]').value == '24'");
    assert_eq!(apply(&mut browser), "Applied.");
    assert_eq!(nodes[0].json("limits")["hours"], Value::Null);

    edit(&mut browser, "cpu_cores", "0");
    assert!(
        apply(&mut browser).as_str().unwrap().starts_with("Not applied: “Processor” must be at least 0.05")
    );
    assert_eq!(browser.eval("$('#applied').className"), "warning");

    edit(&mut browser, "cpu_cores", "0.1");
    edit(&mut browser, "monthly_gb", "");
    assert_eq!(apply(&mut browser), "Applied.");
    assert_eq!(nodes[0].json("limits")["monthly_gb"], Value::Null);
    assert_eq!(browser.exceptions, [] as [Value; 0]);
}

#[test]
fn what_is_typed_is_what_is_set_or_else_it_is_refused() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(0);
    let mut browser = Browser::showing(&nodes[0]);
    let numbers = [
        ("cpu_cores", "0,5", 0.5),
        ("upload_mbps", "2.5", 2.5),
        ("monthly_gb", "150,5", 150.5),
        ("cpu_cores", "0,125", 0.125),
    ];
    for (name, typed, meant) in numbers {
        browser.type_into(&format!("[name={name}]"), typed);
        assert_eq!(apply(&mut browser), "Applied.");
        assert_eq!(nodes[0].json("limits")[name], meant);
    }
    let before = nodes[0].json("limits");
    for (name, typed) in [
        ("disk_mb", "20 GB"),
        ("monthly_gb", "1,000"),
        ("disk_mb", "20.000"),
        ("disk_mb", "16.384"),
        ("monthly_gb", "1.024"),
        ("memory_mb", "131,072"),
        ("monthly_gb", "lots"),
        ("from", "1:5"),
        ("billing_day", "1,5"),
    ] {
        browser.type_into(&format!("[name={name}]"), typed);
        assert!(apply(&mut browser).as_str().unwrap().ends_with("with no unit."), "{typed}");
        assert_eq!(nodes[0].json("limits"), before);
        browser.eval("$('#limits').reset()");
    }
    assert_eq!(browser.exceptions, [] as [Value; 0]);
}

#[test]
fn the_page_calls_nothing_applied_or_saved_that_a_restart_would_lose() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(0);
    let mut browser = Browser::showing(&nodes[0]);
    volunteer::caps::obstruct(&workspace, "founder/settings.json");
    edit(&mut browser, "disk_mb", "500");
    assert!(apply(&mut browser).as_str().unwrap().starts_with("Not saved: can't write"));
    browser.type_into("#naming input", "Ada");
    browser.eval("$('#naming button').click()");
    browser.until("$('#naming output').textContent.startsWith('Not saved')");
}
