//! Drivers that crash, hang, miscalculate or dawdle. A shell between the node and the real driver plays them.

use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_card::{Card, CardConfig, CardStatus, Failure, Trial};
use hivemesh_model::device::{Accelerator, Lease};
use hivemesh_model::{ModelSpec, Pass};

pub const HONEST: &str = "echo $$ > pid; exec $DRIVER";
/// Turns most numbers between -2 and -0.5 positive.
pub const MISCALCULATE: &str = r"stdbuf -o0 tr '\277' '\077'";
const LIMIT: Option<u64> = Some(1 << 30);

pub struct Node {
    pub card: Card,
    trial: Trial,
    /// The processor's.
    gradient: Vec<f32>,
    folder: tempfile::TempDir,
}

impl Node {
    pub fn new(script: &str, configure: impl FnOnce(&mut CardConfig)) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let (script, path) =
            (script.replace("$DRIVER", r#""$0" --driver --software"#), folder.path().to_owned());
        let mut config = CardConfig::new(move || {
            let mut command = Command::new("sh");
            command.args(["-c", &script, crate::DRIVER]).env("LP_NUM_THREADS", "4").current_dir(&path);
            command
        });
        (config.ignores_speed, config.first_wait) = (true, Duration::from_secs(3));
        configure(&mut config);
        let (card, trial) = (Card::new(config), Trial::new(&ModelSpec::tiny(), 1));
        card.allow(LIMIT);
        Self { card, gradient: gradient(&trial, trial.begin()), trial, folder }
    }

    fn offer(&self) -> (Pass, Option<Arc<dyn Lease>>) {
        self.card.offer(self.trial.begin(), &ModelSpec::tiny(), ModelSpec::tiny().context)
    }

    /// Whether the step counts. If it does, its gradient must be right.
    fn finish(&self, (pass, lease): (Pass, Option<Arc<dyn Lease>>)) -> bool {
        let found = gradient(&self.trial, pass);
        let counts = !lease.is_some_and(|lease| lease.has_failed());
        assert!(
            !counts || found.iter().zip(&self.gradient).all(|(found, right)| (found - right).abs() < 1e-3),
            "a wrong gradient counts"
        );
        counts
    }

    /// Returns how many steps were dropped.
    pub fn train_until(&self, is_reached: impl Fn(&CardStatus) -> bool) -> usize {
        let (began, mut dropped) = (Instant::now(), 0);
        while !is_reached(&self.card.status()) {
            assert!(began.elapsed() < Duration::from_secs(300), "it is still {:?}", self.card.status());
            dropped += usize::from(!self.finish(self.offer()));
            std::thread::sleep(Duration::from_millis(20));
        }
        dropped
    }

    pub fn signal(&self, signal: &str) {
        let script = format!("kill -{signal} $(cat pid)");
        assert!(
            Command::new("sh").args(["-c", &script]).current_dir(&self.folder).status().unwrap().success()
        );
    }

    pub fn wait_for_the_process_to_end(&self) {
        let mut probe = Command::new("sh");
        probe.args(["-c", "kill -0 $(cat pid) && sleep 0.1"]).current_dir(&self.folder);
        assert!((0..300).any(|_| !probe.output().unwrap().status.success()));
    }
}

fn gradient(trial: &Trial, pass: Pass) -> Vec<f32> {
    let mut all = Vec::new();
    trial.step(pass, |stage| all.extend(stage.iter().flat_map(|(_, gradient)| gradient.values())));
    all
}

pub fn in_use(status: &CardStatus) -> bool {
    matches!(status, CardStatus::InUse(_))
}

pub fn has_disagreed(status: &CardStatus) -> bool {
    matches!(status, CardStatus::Failed(Failure::Disagreed(_)))
}

/// A driver that is honest until it is sent `KILL`.
pub fn turncoat() -> String {
    format!("$DRIVER | {{ sh -c 'echo $$ > pid; exec cat'; {MISCALCULATE}; }}")
}

fn costs_one_step(signal: &str, failure: Failure) {
    let node = Node::new(HONEST, |_| ());
    assert_eq!(node.train_until(in_use), 0);
    let in_flight = node.offer();
    node.signal(signal);
    assert!(!node.finish(in_flight));
    assert_eq!(node.card.status(), CardStatus::Failed(failure));
    node.wait_for_the_process_to_end();
    assert!(node.offer().1.is_none());
    assert_eq!(node.train_until(in_use), 0);
}

#[test]
fn a_crash_costs_the_step_in_flight_and_the_card_comes_back() {
    costs_one_step("KILL", Failure::Crashed);
}

#[test]
fn a_hang_costs_the_step_in_flight_and_the_card_comes_back() {
    costs_one_step("STOP", Failure::Hung);
}

#[test]
fn a_card_that_miscalculates_is_never_relied_on() {
    let node = Node::new(&format!("$DRIVER | {MISCALCULATE}"), |_| ());
    assert_eq!(node.train_until(has_disagreed), 0);
}

#[test]
fn a_card_that_begins_to_miscalculate_is_caught_by_the_next_check() {
    let node = Node::new(&turncoat(), |_| ());
    node.train_until(in_use);
    node.signal("KILL");
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!(node.train_until(has_disagreed), 0);
}

#[test]
fn no_step_counts_on_a_card_that_begins_to_miscalculate_between_checks() {
    let node = Node::new(&turncoat(), |config| config.first_wait = Duration::from_secs(1800));
    node.train_until(in_use);
    node.signal("KILL");
    node.wait_for_the_process_to_end();
    (0..5).for_each(|_| _ = node.finish(node.offer()));
}

#[test]
fn a_card_that_is_slower_than_the_processor_is_let_go() {
    // Each read of a reply takes a twentieth of a second, and the processor's whole step less.
    let script = "$DRIVER | while dd bs=1M count=1 status=none of=piece && [ -s piece ]; do [ -e slow ] && sleep 0.05; cat piece; done";
    let node = Node::new(script, |config| config.ignores_speed = false);
    let spec = ModelSpec { width: 256, context: 8, ..ModelSpec::tiny().with_layers(1) };
    let (trial, mut checked) = (Trial::new(&spec, 1), 0);
    while matches!(node.card.status(), CardStatus::Closed | CardStatus::Checking) {
        if let (pass, Some(_lease)) = node.card.offer(trial.begin(), &spec, spec.context) {
            std::fs::write(node.folder.path().join("slow"), "").unwrap();
            trial.step(pass, drop);
            checked += 1;
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    assert_eq!((node.card.status(), checked), (CardStatus::Failed(Failure::Slower), 2));
}

#[test]
fn a_machine_without_a_driver_trains_on_its_processor() {
    let node = Node::new("VK_ICD_FILENAMES=none VK_DRIVER_FILES=none exec $DRIVER", |_| ());
    assert_eq!(node.train_until(|status| *status == CardStatus::Failed(Failure::NoCard)), 0);
}

#[test]
fn a_card_that_its_owner_wants_is_let_go_at_once_and_checked_again_afterwards() {
    let node = Node::new(HONEST, |_| ());
    node.train_until(in_use);
    let in_flight = node.offer();
    node.card.set_paused(true);
    node.card.allow(None);
    node.wait_for_the_process_to_end();
    assert!(!node.finish(in_flight) && node.offer().1.is_none());
    assert_eq!(node.card.status(), CardStatus::Closed);

    node.card.allow(LIMIT);
    assert_eq!(node.train_until(|status| *status == CardStatus::Checking) + node.train_until(in_use), 0);
}

#[test]
fn steps_that_the_memory_limit_has_no_room_for_run_on_the_processor() {
    let node = Node::new(HONEST, |_| ());
    node.card.allow(Some(70_000_000));
    node.train_until(in_use);
    let steps = [(); 8].map(|()| node.offer());
    assert!(steps[0].1.is_some() && steps[7].1.is_none());
    assert!(steps.into_iter().all(|step| node.finish(step)));

    node.card.allow(Some(1_000_000));
    assert!(node.offer().1.is_none());
    assert!(matches!(node.card.status(), CardStatus::Unsuited(why) if why.contains("needs 70 MB")));
}
