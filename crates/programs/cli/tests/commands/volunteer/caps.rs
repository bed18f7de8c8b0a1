//! Limits hold in every state: with output that is blocked, at rest, and on a disk that takes nothing.

use std::process::Stdio;

use super::*;

fn month_bytes(status: &Value) -> u64 {
    status["totals"]["month_bytes"].as_u64().unwrap()
}

/// A folder in a file's place stands for a disk that refuses it. Unlike a mount, it needs no privilege.
pub fn obstruct(workspace: &Workspace, file: &str) {
    until("the file is out of the way", || {
        let _ = fs::remove_file(workspace.path(file));
        fs::create_dir(workspace.path(file)).is_ok()
    });
}

#[cfg(unix)]
#[test]
fn a_node_whose_output_is_blocked_answers_and_keeps_its_cap() {
    use std::io::Write;
    use std::os::fd::OwnedFd;
    use std::os::unix::net::UnixStream;

    let workspace = Workspace::new();
    let nodes = workspace.swarm(3);
    let (mut output, _unread) = UnixStream::pair().unwrap();
    output.set_nonblocking(true).unwrap();
    while output.write(&[0; 100]).is_ok() {}
    output.set_nonblocking(false).unwrap();
    let blocked = || OwnedFd::from(output.try_clone().unwrap());

    File::create(workspace.path("mute.log")).unwrap();
    let flags = "--dir mute --bind 127.0.0.1 --port 0 --page-port 0 --cpu-cores 0.1 --monthly-gb 0.01";
    let mut join = workspace.command(&format!("join {} {flags}", nodes[0].invite()));
    let process = join.env("HIVEMESH_LOG", "debug").stdout(blocked()).stderr(blocked()).spawn().unwrap();
    let node = Node { workspace: &workspace, name: "mute".into(), process };
    node.until("it rests", |status| status["state"] == "resting");
    assert!((1..10_000_000).contains(&month_bytes(&node.json("status"))));
}

#[test]
fn what_a_resting_node_is_sent_counts_towards_its_cap_and_outlasts_a_restart() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(0);
    let (port, sender) = (free_port(), UdpSocket::bind("127.0.0.1:0").unwrap());
    let flags = format!("{} --port {port} --idle-minutes 600 --monthly-gb 1", nodes[0].invite());
    let node = workspace.start("ada", &flags);
    node.until("it has counted a packet", |status| {
        sender.send_to(&[0; 972], ("127.0.0.1", port)).unwrap();
        month_bytes(status) > 0
    });
    node.json("leave");
    let node = workspace.start("ada", "");
    node.until("it has its count", |status| month_bytes(status) > 0);
    assert_eq!(month_bytes(&node.json("status")) % 1000, 0);
}

#[test]
fn a_node_with_a_cap_rests_until_its_count_can_be_written() {
    let workspace = Workspace::new();
    let nodes = workspace.swarm(3);
    nodes[3].json("limits --monthly-gb 5000");
    obstruct(&workspace, "v2/ledger.json");
    nodes[3].until("it rests", |status| status["summary"].as_str().unwrap().contains("can be written"));
    let moved = month_bytes(&nodes[3].json("pause"));
    fs::remove_dir(workspace.path("v2/ledger.json")).unwrap();
    until("the count is written", || {
        let ledger = fs::read(workspace.path("v2/ledger.json")).unwrap_or_default();
        serde_json::from_slice::<Value>(&ledger)
            .is_ok_and(|ledger| ledger["traffic"]["bytes"].as_u64() >= Some(moved))
    });
    nodes[3].json("resume");
    nodes[3].until("it works again", |status| status["node"].is_object());
}

#[test]
fn settings_that_cant_be_saved_are_not_reported_as_applied_and_are_saved_once_they_can_be() {
    let workspace = Workspace::new();
    let mut nodes = workspace.swarm(0);
    obstruct(&workspace, "founder/settings.json");
    workspace.refuses("limits --dir founder --upload-mbps 2", "a restart before then undoes them");
    workspace.refuses("pause --dir founder", "a restart before then undoes them");
    fs::remove_dir(workspace.path("founder/settings.json")).unwrap();
    nodes[0].until("they are saved", |status| !status["troubles"].to_string().contains("settings.json"));

    nodes.clear();
    let node = workspace.start("founder", "");
    node.until("it is paused", |status| status["state"] == "paused");
    assert_eq!(node.json("limits")["upload_mbps"], 2.0);
}

#[test]
fn a_node_that_is_given_a_nearly_spent_cap_hands_over_with_what_is_left() {
    let workspace = Workspace::new();
    let invite = workspace.init("");
    let _founder = workspace.join("founder", "--key run --found");
    let nodes = Vec::from_iter(
        (0..4).map(|index| workspace.join(&format!("v{index}"), &format!("{invite} --port 0"))),
    );
    nodes[3].until("it hosts", |status| parts(status) > 0);
    // A rate at which three seconds would pass the cap, though the handover takes little.
    let (sender, port) = (UdpSocket::bind("127.0.0.1:0").unwrap(), nodes[3].json("status")["port"].clone());
    sender.connect(format!("127.0.0.1:{port}")).unwrap();
    nodes[3].until("it has moved much", |status| {
        for _ in 0..100 {
            (0..50).for_each(|_| drop(sender.send(&[0; 1200])));
            std::thread::sleep(Duration::from_millis(2));
        }
        month_bytes(status) > 100_000_000
    });
    // One burst is more than the cap will leave, so none may be waiting to be counted.
    let online_s = |status: &Value| status["totals"]["online_s"].as_f64().unwrap();
    let quiet_since_s = online_s(&nodes[3].json("status"));
    nodes[3].until("all is counted", |status| online_s(status) > quiet_since_s + 1.0);
    let cap = month_bytes(&nodes[3].json("status")) * 106 / 100;
    nodes[3].json(&format!("limits --monthly-gb {}", cap as f64 / 1e9));
    nodes[3].until("it rests", |status| status["state"] == "resting");
    let status = nodes[3].json("status");
    assert!(status["folder_needed"] == false && month_bytes(&status) < cap, "{status}");
}

#[test]
fn a_limit_that_is_lowered_during_a_handover_holds() {
    let workspace = Workspace::new();
    let mut nodes = workspace.swarm(4);
    nodes[4].until("it hosts", |status| parts(status) > 0);
    // With the others gone, its handover takes minutes.
    let last = nodes.pop().unwrap();
    drop(nodes);
    let mut pause =
        workspace.command("pause --dir v3").stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    last.until("it hands over", |status| status["state"] == "handing_over");
    let uplink = |status: &Value| status["node"]["uplink_bytes_per_s"].as_u64();
    assert!(uplink(&last.json("status")) > Some(62_500));
    last.json("limits --upload-mbps 0.5");
    last.until("the limit holds, or it rests", |status| uplink(status) <= Some(62_500));
    assert_eq!(last.json("status")["state"], "handing_over");
    pause.kill().and_then(|()| pause.wait()).unwrap();
}
