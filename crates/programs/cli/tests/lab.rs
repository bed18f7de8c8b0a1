//! `hivemesh lab` on real processes. A busy machine may make such a run late or void, so these tests ask
//! only for what must hold however slowly it goes. Deadlines are checked on virtual time, in `crates/testing/sim`.
#![cfg(unix)]
#![allow(clippy::unwrap_used, clippy::disallowed_methods)]

use std::fs::{self, Metadata};
use std::net::{TcpListener, UdpSocket};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use serde_json::Value;
use tempfile::TempDir;

const SCENARIO: &str = r#"
name = "test"
train_s = 25
swarm = { nodes = 6, train_share = 0.3, cores_per_node = 0.25 }
model = { preset = "tiny", layers = 2, grid = [2, 4] }
links = { rtt_ms = [20, 60], jitter_ms = 2, loss = 0.005 }
traffic = { probes = { clients = 1, calls_per_s = 4, backward_share = 0.5, resend_share = 0.5 }, join_probe_every_s = 5 }
faults = [
    { at_s = 3, kind = "pause", select = { count = 1 }, for_s = 2, freeze_clock = true },
    { at_s = 8, kind = "power_loss", select = { role = "founders", count = 1 }, restart_after_s = 2 },
]
"#;

/// Far longer than anything waited for should take.
const PATIENCE: Duration = Duration::from_secs(180);

struct Workspace(TempDir);

/// Killed when dropped, so that a failed test leaves nothing running.
struct Running(Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl Workspace {
    fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let text: String = (0..3000).map(|n| format!("{} sheep and {} goats. ", n % 37, n % 23)).collect();
        fs::write(dir.path().join("text"), text).unwrap();
        fs::write(dir.path().join("test.toml"), SCENARIO).unwrap();
        Self(dir)
    }

    fn lab(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_hivemesh"));
        command.current_dir(&self.0).arg("lab").args(arguments.split_whitespace()).stdout(Stdio::null());
        command
    }

    fn start(&self, arguments: &str) -> Running {
        Running(self.lab(arguments).spawn().unwrap())
    }

    fn report(&self, out: &str) -> Value {
        serde_json::from_slice(&fs::read(self.0.path().join(out).join("report.json")).unwrap()).unwrap()
    }

    /// How often the history so far says `words`.
    fn mentions(&self, out: &str, words: &str) -> usize {
        let files = fs::read_dir(self.0.path().join(out).join("history")).into_iter().flatten();
        files.map(|file| fs::read_to_string(file.unwrap().path()).unwrap().matches(words).count()).sum()
    }
}

fn wait_until(what: &str, happened: impl Fn() -> bool) {
    let began = Instant::now();
    while !happened() {
        assert!(began.elapsed() < PATIENCE, "still waiting until {what}");
        std::thread::sleep(Duration::from_millis(200));
    }
}

fn assert_learned(report: &Value) {
    let losses = report["saved_bpb"].as_array().unwrap();
    let [first, last] = [&losses[0], &losses[losses.len() - 1]].map(|sample| sample[1].as_f64().unwrap());
    assert!(first > 7.5 && last < first - 1.0, "{losses:?}");
}

fn assert_no_wrong_answer(report: &Value) {
    assert_eq!(report["unplanned_exits"], 0, "{}", report["unplanned_exit_reasons"]);
    for promise in ["saved", "versions", "gradients"].map(|name| &report["promises"][name]) {
        assert!(promise["checked"].as_u64() > Some(0) && promise["violations"] == 0, "{promise}");
    }
}

#[test]
fn real_processes_learn_through_a_pause_and_a_power_cut() {
    let workspace = Workspace::new();
    let status = workspace.lab("run test.toml --data text --out run").status().unwrap();
    let report = workspace.report("run");
    assert_learned(&report);
    assert_no_wrong_answer(&report);
    for kind in ["paused", "resumed", "power_loss"] {
        assert_eq!(workspace.mentions("run", &format!(r#""kind":"{kind}""#)), 1, "{kind}");
    }
    assert_eq!(report["promises"]["join"]["checked"], 2 * 8);
    assert_ne!(workspace.mentions("run", r#""ev":"read""#), 0, "no probe has read a save");
    let left = |name| workspace.0.path().join("run").join(name).exists();
    assert!(left("model/model.safetensors") && left("report.html") && !left("nodes") && !left("corpus"));
    assert_eq!(workspace.lab("check run").status().unwrap(), status);
}

#[test]
fn hollow_nodes_send_and_save_looms_bytes_on_a_slowed_clock() {
    const HOLLOW: &str = r#"
        name = "hollow"
        train_s = 40
        swarm = { nodes = 4, cores_per_node = 8, slowdown = 2 }
        model = { preset = "loom", hollow = true, grid = [4, 4, 2] }
        links = { rtt_ms = [20, 60], classes = [{ name = "fast", share = 1.0, up_mbps = 200, down_mbps = 200 }] }
    "#;
    let (workspace, began) = (Workspace::new(), Instant::now());
    fs::write(workspace.0.path().join("hollow.toml"), HOLLOW).unwrap();
    workspace.lab("run hollow.toml --data text --out run --keep-disks").status().unwrap();
    let report = workspace.report("run");
    assert!(began.elapsed() > Duration::from_secs(80) && report["saved_bpb"] == Value::Array(Vec::new()));
    assert_no_wrong_answer(&report);

    let seen = |name: &str| &report["meter_histograms"][name];
    assert!(seen("step_cpu_s")["p50"].as_f64() > Some(2.5), "a step is charged for the whole trunk");
    assert!(seen("trunk_lag_percent")["max"].as_f64() > Some(0.0), "no large shard has taken a push");
    // A holder keeps each shard whole, and most have 131,072 weights.
    let files = fs::read_dir(workspace.0.path().join("run/nodes/1")).unwrap();
    let files = Vec::from_iter(files.map(|file| file.unwrap().metadata().unwrap()));
    let [len, room] = [Metadata::len, |file: &Metadata| 512 * file.blocks()]
        .map(|size| files.iter().map(size).sum::<u64>());
    assert!(len > 10 * 131_072 && room < len / 2, "{len} bytes take {room}");
}

/// The first of twenty, which are among the 3,000 from `lowest`.
fn free_ports(lowest: u16) -> u16 {
    let free = |port: &u16| (*port..port + 20).all(|port| UdpSocket::bind(("0.0.0.0", port)).is_ok());
    let mut ports = (lowest..lowest + 3000).step_by(20).skip(std::process::id() as usize % 120).filter(free);
    ports.find(|&port| TcpListener::bind(("0.0.0.0", port)).is_ok()).unwrap()
}

#[test]
fn spare_machines_are_left_out_and_the_rest_run_all_the_nodes() {
    let (workspace, port) = (Workspace::new(), free_ports(12_000));
    let start_at = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 12;
    // The second machine never starts, so one of the last two is left out as well.
    let slices = [0, 2, 3].map(|slice| {
        workspace.start(&format!(
            "run test.toml --calm --data text --out {slice} --slice {slice}/4 --spare 2 --form-s 10 --port {port} \
             --set train_s=8 --machines 127.0.0.1,127.0.0.1,127.0.0.1,127.0.0.1 --start-at {start_at}"
        ))
    });
    let [_, codes @ ..] = slices.map(|mut slice| slice.0.wait().unwrap().code());
    assert_eq!(codes, [Some(0); 2]);
    assert_eq!(["2", "3"].iter().filter(|out| workspace.0.path().join(out).exists()).count(), 1);

    let report = workspace.report("0");
    assert_no_wrong_answer(&report);
    assert_eq!(report["node_cores"]["n"], 6, "{}", report["node_cores"]);
}

#[test]
fn the_first_machine_keeps_the_record_of_one_that_is_lost_and_exports_from_the_rest() {
    let workspace = Workspace::new();
    let port = free_ports(9000);
    let start_at = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() + 2;
    // Links long enough that the record always outruns the packets, as it does on home links.
    let [mut first, _second, third] = [0, 1, 2].map(|slice| {
        workspace.start(&format!(
            "run test.toml --calm --data text --out {slice} --slice {slice}/3 --form-s 15 --port {port} \
             --set links.rtt_ms=300 --export exported --export-mbps 50 \
             --machines 127.0.0.1,localhost,127.0.0.1 --start-at {start_at}"
        ))
    });
    wait_until("the third slice's nodes have stepped", || workspace.mentions("2", r#""ev":"step""#) > 20);
    drop(third);
    first.0.wait().unwrap();

    let report = workspace.report("0");
    assert_learned(&report);
    assert_no_wrong_answer(&report);
    assert_eq!(report["nodes"], 6);
    assert!(workspace.mentions("0", r#""kind":"disk_lost""#) >= 2);
    assert!(report["export"]["parts_saved"].as_u64() > Some(8), "{}", report["export"]);
    assert!(workspace.0.path().join("exported/model.safetensors").exists());
}

#[cfg(target_os = "linux")]
#[test]
fn no_process_outlives_its_lab_however_that_ends() {
    for (signal, code) in [("-INT", Some(130)), ("-KILL", None)] {
        let workspace = Workspace::new();
        let mut lab = workspace.start(
            "run test.toml --data text --out run --form-s 0 --set faults.0.at_s=0 --set faults.0.for_s=20",
        );
        wait_until("a node is paused", || workspace.mentions("run", r#""kind":"paused""#) > 0);
        let works_here = |process: &fs::DirEntry| {
            fs::read_link(process.path().join("cwd")).is_ok_and(|cwd| cwd == workspace.0.path())
        };
        let processes = || fs::read_dir("/proc").unwrap().flatten().filter(works_here).count();
        assert!(processes() > 6);
        Command::new("kill").args([signal, &lab.0.id().to_string()]).status().unwrap();
        assert_eq!(lab.0.wait().unwrap().code(), code);
        wait_until("every process has ended", || processes() == 0);
        assert!(code.is_none() || workspace.report("run")["void"].is_string());
    }
}

#[test]
fn nothing_that_fails_after_training_costs_the_report() {
    for command in ["run --form-s 0", "solo"] {
        let workspace = Workspace::new();
        let path = |name| workspace.0.path().join(name);
        let mut lab =
            workspace.lab(&format!("{command} test.toml --calm --data text --out run --set train_s=10"));
        let mut lab = Running(lab.stderr(fs::File::create(path("said")).unwrap()).spawn().unwrap());
        wait_until("the folder is claimed", || path("run/scenario.toml").exists());
        fs::write(path("run/model"), "in the model's way").unwrap();
        let status = lab.0.wait().unwrap();

        assert!(workspace.report("run")["experts_reset_bpb"].is_f64() && path("run/report.html").exists());
        assert_eq!(workspace.lab("check run").status().unwrap(), status);
        assert!(fs::read_to_string(path("said")).unwrap().contains("warning: the model is missing"));
    }
}

#[test]
fn the_control_learns_and_writes_the_same_report() {
    let workspace = Workspace::new();
    let mut solo = workspace.lab("solo test.toml --data text --out solo --set train_s=10 --step-tokens 128");
    assert!(solo.status().unwrap().success());
    assert_learned(&workspace.report("solo"));
    assert!(workspace.report("solo")["useful_tokens_per_s"].as_f64() > Some(0.0));
}

#[test]
fn bad_input_gets_one_line_and_damages_nothing() {
    let workspace = Workspace::new();
    for (arguments, remedy) in [
        ("run missing.toml --data text --out new", "can't read the scenario"),
        ("run test.toml --data text --out new --set swarm.node=3", "unknown key `node`"),
        ("run test.toml --data missing --out new", "give parquet, JSONL, CSV or text files"),
        ("run test.toml --data text --out .", "a new or empty folder"),
        ("solo test.toml --data text --out text", "a folder with room"),
        ("run test.toml --data text --out new --slice 2/2 --machines a,b --start-at 0", "give 0/2 to 1/2"),
        ("run test.toml --data text --out new --slice 0/1 --machines localhost --start-at 0", "s ago"),
        ("check .", "has no history"),
    ] {
        let output = workspace.lab(arguments).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.code() == Some(2) && said.contains(remedy) && said.lines().count() == 1,
            "{said}"
        );
        assert_eq!(names_in(workspace.0.path()), ["test.toml", "text"]);
    }
}

fn names_in(dir: &Path) -> Vec<String> {
    let mut names: Vec<_> =
        fs::read_dir(dir).unwrap().map(|file| file.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

#[test]
fn a_model_of_words_is_scored_in_bits_per_byte_and_keeps_its_tokenizer() {
    let workspace = Workspace::new();
    let vocab = serde_json::json!({ "?": 0, "sheep": 1, "and": 2, "goats.": 1023 });
    let model = serde_json::json!({ "type": "WordLevel", "unk_token": "?", "vocab": vocab });
    let tokenizer = serde_json::json!({ "pre_tokenizer": { "type": "WhitespaceSplit" }, "model": model });
    fs::write(workspace.0.path().join("words.json"), tokenizer.to_string()).unwrap();
    let solo = "solo test.toml --calm --data text --tokenizer words.json --out run --set train_s=1";
    assert!(workspace.lab(solo).status().unwrap().success());
    // An untrained model pays 10 bits a word, and five words take a little over 22 bytes.
    let untrained = workspace.report("run")["saved_bpb"][0][1].as_f64().unwrap();
    assert!((2.1..2.5).contains(&untrained), "{untrained}");
    assert!(workspace.0.path().join("run/model/tokenizer.json").exists());
}
