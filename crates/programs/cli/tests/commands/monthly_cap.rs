//! A monthly cap that is spent stays spent until the swarm says that its month is over.

use super::*;

const FORTY_DAYS_S: i64 = 40 * 86_400;
const SPENT: u64 = 50_000_000_000;

fn change_ledger(workspace: &Workspace, change: impl FnOnce(&mut Value)) {
    let path = workspace.path("v2/ledger.json");
    let mut ledger: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    change(&mut ledger);
    fs::write(path, ledger.to_string()).unwrap();
}

#[test]
fn a_node_that_rests_for_its_cap_asks_the_swarm_whether_a_new_month_has_begun() {
    use chrono::Datelike;

    let workspace = Workspace::new();
    let nodes = workspace.swarm(3);
    // The period begins today, so it can't end during the test.
    nodes[3].json(&format!("limits --monthly-gb 50 --billing-day {}", chrono::Utc::now().day()));
    nodes[3].json("leave");

    // A calendar that is corrected by this much reads forty days ahead.
    change_ledger(&workspace, |ledger| {
        (ledger["traffic"]["bytes"], ledger["clock_ahead_s"]) = (SPENT.into(), (-FORTY_DAYS_S).into());
    });
    let node = workspace.start("v2", "");
    node.until("it has asked", |status| {
        assert!(status["node"].is_null() && status["totals"]["month_bytes"].as_u64() != Some(0), "{status}");
        status["state"] == "resting" && status["next_share_in_s"].as_u64() > Some(0)
    });
    assert!(node.json("status")["totals"]["month_bytes"].as_u64() > Some(SPENT));
    node.json("leave");

    // This time the computer has really been off for so long.
    change_ledger(&workspace, |ledger| {
        assert!(ledger["clock_ahead_s"].as_i64().unwrap().abs() < 3600, "{ledger}");
        for end in ["period_ends_s", "day_ends_s"] {
            ledger["traffic"][end] = (ledger["traffic"][end].as_i64().unwrap() - FORTY_DAYS_S).into();
        }
    });
    let node = workspace.join("v2", "");
    assert!(node.json("status")["totals"]["month_bytes"].as_u64() < Some(SPENT / 100));
}

#[test]
fn a_resting_node_that_has_never_joined_holds_no_port() {
    use chrono::Timelike;

    let workspace = Workspace::new();
    workspace.init("");
    let (invite, port, hour) = (workspace.run("invite --key run"), free_port(), chrono::Local::now().hour());
    let hours = format!("{}-{}", (hour + 2) % 24, (hour + 5) % 24);
    let node = workspace.start("late", &format!("{invite} --monthly-gb 50 --hours {hours}"));
    node.until("it waits", |status| status["state"] == "waiting");
    node.json("leave");
    // A remembered port stands in for the default one, which other tests may use.
    let path = workspace.path("late/settings.json");
    let mut settings: Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    settings["port"] = port.into();
    fs::write(path, settings.to_string()).unwrap();
    let node = workspace.start("late", "");
    node.until("it waits again", |status| status["state"] == "waiting");
    std::thread::sleep(Duration::from_secs(3));
    std::net::UdpSocket::bind(("127.0.0.1", port)).unwrap();
}
