//! The commands as people use them: real processes on loopback.
//!
//! Nothing here is timed. Each wait is for a condition, with patience enough for a very busy machine.
#![allow(clippy::unwrap_used, clippy::disallowed_methods)]

mod browser;
#[cfg(target_os = "linux")]
mod card;
mod corpus;
mod credit;
mod desktop;
mod first_weights;
mod formats;
mod keys;
mod leftovers;
mod lone_founder;
#[cfg(target_os = "linux")]
mod memory;
mod mistakes;
mod mix;
mod monitor;
mod monthly_cap;
mod old_folders;
mod organiser;
mod page;
mod page_about;
mod page_joining;
mod page_leaving;
mod page_limits;
mod page_phone;
mod plan;
mod progress;
mod restore;
mod snapshots;
mod terminal;
mod volunteer;

use std::fs::{self, File};
use std::net::{TcpListener, UdpSocket};
use std::path::PathBuf;
use std::process::{Child, Command, Output};
use std::time::{Duration, Instant};

use serde_json::Value;

const PATIENCE: Duration = Duration::from_secs(240);
const SMALL_MODEL: &str =
    "--set grid=[2,4] --set layers=1 --set context=16 --set width=16 --set expert_width=16";

#[track_caller]
fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE, "waited in vain until {what}");
        std::thread::sleep(Duration::from_millis(300));
    }
}

/// Below the range from which systems hand ports out, so that no other test is given it meanwhile. Its number is also
/// taken for TCP until this process ends, so that no other test chooses it while its node isn't running.
fn free_port() -> u16 {
    let free = |&port: &u16| {
        let address = ("127.0.0.1", port);
        TcpListener::bind(address).map(std::mem::forget).is_ok() && UdpSocket::bind(address).is_ok()
    };
    std::iter::repeat_with(|| rand::random_range(10_000..30_000)).find(free).unwrap()
}

/// A folder in which commands run. It holds a corpus named `text`.
struct Workspace(tempfile::TempDir);

impl Workspace {
    fn new() -> Self {
        let workspace = Self(tempfile::tempdir().unwrap());
        let animals = ["cat", "dog", "hen", "fox", "owl"];
        let line = |n: usize| format!("the {} saw the {}\n", animals[n % 5], animals[n * n / 7 % 5]);
        fs::write(workspace.path("text"), (0..40_000).map(line).collect::<String>()).unwrap();
        workspace
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_hivemesh"));
        command.args(line.split_whitespace()).current_dir(&self.0).env("NO_PROXY", "127.0.0.1");
        command
            .env("HIVEMESH_NO_PORT_MAPPING", "1")
            // Other tests keep the machine busy.
            .env("HIVEMESH_BACK_OFF", "never")
            .env("HIVEMESH_DIR", "nobody")
            .env_remove("HIVEMESH_INVITE");
        command
    }

    fn output(&self, line: &str) -> Output {
        self.command(line).output().unwrap()
    }

    #[track_caller]
    fn run(&self, line: &str) -> String {
        let output = self.output(line);
        assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    #[track_caller]
    fn json(&self, line: &str) -> Value {
        serde_json::from_str(&self.run(&format!("{line} --json"))).unwrap()
    }

    /// The command must fail with one message, on one line, that holds `words`.
    #[track_caller]
    fn refuses(&self, line: &str, words: &str) {
        let output = self.output(line);
        let said = String::from_utf8(output.stderr).unwrap();
        let message: Vec<_> = said.lines().skip_while(|line| !line.starts_with("hivemesh: ")).collect();
        assert!(
            output.status.code() == Some(1) && message.len() == 1 && said.contains(words),
            "{line}: {said}"
        );
    }

    /// Prepares a run in the folder `run` that is scored as often as a run can be, and returns its invite.
    fn init(&self, flags: &str) -> String {
        let made = self.json(&format!("init run --address 127.0.0.1:{} {SMALL_MODEL} {flags}", free_port()));
        let run = fs::read_to_string(self.path("run/run.toml")).unwrap();
        let run = run.replace("every_s = 120\ntokens = 4096", "every_s = 10\ntokens = 256");
        fs::write(self.path("run/run.toml"), run).unwrap();
        made["invite"].as_str().unwrap().into()
    }

    /// Starts a node in the folder `name`.
    fn start(&self, name: &str, flags: &str) -> Node<'_> {
        self.start_with(name, flags, &[])
    }

    fn start_with(&self, name: &str, flags: &str, variables: &[(&str, &str)]) -> Node<'_> {
        let log = File::create(self.path(&format!("{name}.log"))).unwrap();
        let line = format!("join {flags} --dir {name} --bind 127.0.0.1 --page-port 0 --cpu-cores 0.1");
        let mut command = self.command(&line);
        let process = command
            .envs(variables.iter().copied())
            .stdout(log.try_clone().unwrap())
            .stderr(log)
            .spawn()
            .unwrap();
        Node { workspace: self, name: name.into(), process }
    }

    /// The same, and waits until it is in the swarm.
    fn join(&self, name: &str, flags: &str) -> Node<'_> {
        let node = self.start(name, flags);
        node.until("it has joined", |status| status["node"].is_object());
        node
    }

    /// A founder and `others` more.
    fn swarm(&self, others: usize) -> Vec<Node<'_>> {
        let invite = self.init("--data text");
        let mut nodes = vec![self.join("founder", "--key run --found")];
        nodes.extend((0..others).map(|index| self.join(&format!("v{index}"), &format!("{invite} --port 0"))));
        nodes
    }
}

struct Node<'a> {
    workspace: &'a Workspace,
    name: String,
    process: Child,
}

impl Node<'_> {
    #[track_caller]
    fn json(&self, line: &str) -> Value {
        self.workspace.json(&format!("{line} --dir {}", self.name))
    }

    fn log(&self) -> String {
        fs::read_to_string(self.workspace.path(&format!("{}.log", self.name))).unwrap()
    }

    #[track_caller]
    fn until(&self, what: &str, holds: impl Fn(&Value) -> bool) {
        until(&format!("{}: {what}", self.name), || {
            assert!(!self.log().contains("hivemesh: ") && !self.log().contains("panicked"));
            let output = self.workspace.output(&format!("status --json --dir {}", self.name));
            serde_json::from_slice(&output.stdout).is_ok_and(|status| holds(&status))
        });
    }

    fn invite(&self) -> String {
        self.json("invite")["invite"].as_str().unwrap().into()
    }
}

impl Drop for Node<'_> {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
        if std::thread::panicking() {
            eprintln!("--- {} ---\n{}", self.name, self.log());
        }
    }
}

fn parts(status: &Value) -> usize {
    status["node"]["host"]["parts"].as_array().map_or(0, Vec::len)
}

/// That of the model now saved in the swarm; infinite while it can't be exported.
fn saved_bits_per_byte(workspace: &Workspace, through: &Node) -> f64 {
    match workspace.output(&format!("export model --dir {}", through.name)).status.success() {
        true => workspace.json("eval model --data text")["bits_per_byte"].as_f64().unwrap(),
        false => f64::INFINITY,
    }
}
