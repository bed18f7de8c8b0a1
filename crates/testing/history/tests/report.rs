//! A short run, played by hand, whose figures can be worked out on paper.
#![allow(clippy::unwrap_used)]

use std::sync::Arc;

use bytes::Bytes;
use hivemesh_history::{
    FaultEvent, Gathered, LabLog, NodeRecorder, RecordedMember, RecordedRole, RunRecord, Setup, View,
    conclude,
};
use hivemesh_ids::{CallId, ClientId, Fingerprint, PartId, PeerId, Version};
use hivemesh_model::ModelSpec;
use hivemesh_world::Meter;
use hivemesh_world::history::{Event, Op, Recorder};
use parking_lot::Mutex;
use serde_json::{Value, json};

const PART: PartId = PartId(0);
const ZERO_S: f64 = 1000.0;

struct Run {
    dir: tempfile::TempDir,
    now: Arc<Mutex<f64>>,
    record: RunRecord,
    log: LabLog,
    scribes: Vec<Arc<NodeRecorder>>,
}

fn peer(node: usize) -> PeerId {
    PeerId([node as u8; 32])
}

fn at(epoch: u32, step: u64) -> (Version, Fingerprint) {
    (Version { generation: 0, epoch, step }, Fingerprint(step.to_be_bytes()))
}

impl Run {
    /// Five trainers, of which node 0 owns the part before time 0 is known.
    fn new(expert_share: f64) -> Self {
        Self::lasting(100.0, expert_share)
    }

    fn lasting(train_s: f64, expert_share: f64) -> Self {
        let spec = ModelSpec { grid: vec![4, 5], ..ModelSpec::tiny() };
        let (name, target_bpb) = ("paper".into(), 3.0);
        let setup = Setup {
            name,
            seed: 1,
            train_s,
            target_bpb,
            spec,
            expert_share,
            trainers: 5,
            slices: 1,
            stands_for: None,
            hollow: false,
            slowdown: None,
            cores_per_node: None,
        };
        let (dir, now) = (tempfile::tempdir().unwrap(), Arc::new(Mutex::new(ZERO_S - 7.0)));
        let clock = now.clone();
        setup.write(dir.path()).unwrap();
        let record = RunRecord::on_disk(dir.path(), &setup, Arc::new(move || *clock.lock()));
        let log = record.log(0).unwrap();
        let member = RecordedMember {
            role: RecordedRole::Trainer,
            behind_nat: false,
            up_mbps: 16.384,
            down_mbps: Some(8.192),
        };
        (0..5).for_each(|node| log.member(peer(node), member));
        let scribes = (0..5).map(|node| record.recorder(peer(node)).unwrap()).collect();
        let run = Self { dir, now, record, log, scribes };
        run.own(0, None, at(1, 0));
        run.record.begin(ZERO_S);
        run
    }

    fn at(&self, t: f64) -> &Self {
        *self.now.lock() = ZERO_S + t;
        self
    }

    fn own(&self, node: usize, parent: Option<Version>, (version, weights): (Version, Fingerprint)) {
        self.scribes[node].record(Event::Own { part: PART, parent, version, weights });
    }

    fn step(&self, node: usize, (version, weights): (Version, Fingerprint), visits: u64) {
        let parent = Version { step: version.step - 1, ..version };
        self.scribes[node].record(Event::Step {
            part: PART,
            parent,
            version,
            weights,
            gradients: &[],
            visits,
        });
    }

    fn save(&self, nodes: [usize; 3], (version, weights): (Version, Fingerprint)) {
        nodes
            .iter()
            .for_each(|&node| self.scribes[node].record(Event::Stored { part: PART, version, weights }));
        self.scribes[nodes[0]].record(Event::Saved {
            part: PART,
            version,
            weights,
            holders: &nodes.map(peer),
        });
    }

    fn conclude(&self) -> (Value, u8) {
        self.conclude_at(100.0)
    }

    fn conclude_at(&self, t: f64) -> (Value, u8) {
        self.at(t).log.end();
        let exit_code = conclude(&[self.dir.path().into()]).unwrap().exit_code();
        (
            serde_json::from_slice(&std::fs::read(self.dir.path().join("report.json")).unwrap()).unwrap(),
            exit_code,
        )
    }

    fn history(&self) -> Vec<Value> {
        let files = std::fs::read_dir(self.dir.path().join("history")).unwrap();
        let text: String = files.map(|file| std::fs::read_to_string(file.unwrap().path()).unwrap()).collect();
        text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }
}

#[test]
fn a_node_that_restarts_keeps_the_first_step_of_its_first_life() {
    // The second life's file is named by a time that has one digit more, and so is read first.
    let run = Run::new(1.0);
    let (second_life, meters) = (run.at(45.0).record.recorder(peer(0)).unwrap(), <[Meter; 6]>::default());
    let lives = run.scribes.iter().map(|scribe| (scribe, 0.0)).chain([(&second_life, 60.0)]);
    for ((scribe, began), meter) in lives.zip(&meters) {
        for t in [began, began + 20.0] {
            meter.count("tokens", "", 64);
            run.at(t);
            scribe.sample(&meter.readings(), None);
        }
    }
    assert_eq!(run.conclude().0["time"]["milestones"]["first step"]["seconds: the last"], 20.0);
}

#[test]
fn the_time_table_has_whatever_the_meters_had_by_window_and_by_link() {
    let run = Run::new(1.0);
    let meters: [Meter; 5] = Default::default();
    for t in [0.0, 20.0, 40.0] {
        for (node, meter) in meters.iter().enumerate() {
            meter.count("bytes_sent", "calls", 4_096_000);
            if t == 40.0 && node < 4 {
                meter.count("tokens", "", 64);
                meter.observe("step_s", 8.0);
                meter.count("step_ms", "daydreams", 6000);
                meter.count("steps_limited_by", ["moon", "tide"][node / 3], 1);
            }
            run.at(t).scribes[node].sample(&meter.readings(), None);
        }
    }
    run.at(30.0).step(0, at(1, 1), 3200);
    run.at(50.0).log.fault(peer(4), FaultEvent::Down);

    let (report, _) = run.conclude();
    // A token is 8 visits of rows of 34, 34, 26 and 18 bytes, and a downlink carries 1,024,000 bytes a second.
    let each: f64 = 1_024_000.0 / (8.0 * 112.0);
    assert!((report["limit_tokens_per_s"].as_f64().unwrap() - 4.5 * each).abs() < 1e-3);
    assert_eq!(report["useful_byte_share"], 0.0088, "3,200 visits in ten samples' bytes");
    let window = &report["time"]["by_window"]["20-40"];
    for (row, expected) in [
        ("members", 5.0),
        ("tokens/s a member: useful", 4.0),
        ("a step's phases, s: daydreams", 6.0),
        ("steps limited by, %: moon", 75.0),
        ("busy, %: sending", 10.0),
    ] {
        assert_eq!(window[row], expected, "{row}");
    }
    assert_eq!(report["time"]["by_link"]["5-15"]["a step, s: mean"], 8.0);
    let first_step = &report["time"]["milestones"]["first step"];
    assert_eq!([&first_step["seconds: half"], &first_step["how many never did"]], [40.0, 1.0]);
    assert!(first_step["seconds: the last"].is_null());
    for file in ["time.txt", "time.csv", "report.html"] {
        assert!(std::fs::read_to_string(run.dir.path().join(file)).unwrap().contains("daydreams"), "{file}");
    }
}

#[test]
fn the_figures_follow_their_definitions() {
    let run = Run::new(1.0);
    run.at(10.0).step(0, at(1, 1), 800);
    run.at(14.0).save([0, 1, 2], at(1, 1));
    run.at(20.0).step(0, at(1, 2), 8000);
    run.at(50.0).log.fault(peer(0), FaultEvent::Down);
    run.at(60.0).own(1, Some(at(1, 1).0), at(2, 1));
    run.at(62.0).scribes[1].record(Event::Answered { part: PART, version: at(2, 1).0 });
    run.at(65.0).save([1, 2, 3], at(1, 1));
    run.at(70.0).step(1, at(2, 2), 1600);
    let meter = Meter::default();
    meter.count("bytes_sent", "calls", 104_000);
    run.scribes[2].sample(&meter.readings(), None);
    run.scribes[2].visits(&[60, 10, 30]);
    for (t, bpb) in [(20.0, 2.9), (40.0, 3.1), (60.0, 3.0), (80.0, 2.8)] {
        run.log.score(t, bpb);
    }

    let (report, exit_code) = run.conclude();
    assert_eq!(exit_code, 0);
    assert_eq!(report["time_to_target_s"], 60.0, "one lucky sample doesn't count");
    assert_eq!(report["useful_tokens_per_s"], 3.0, "the second step was rolled back");
    assert_eq!(report["wire_bytes_per_visit"], 10.0);
    assert_eq!(report["link_limit_tokens_per_s"], 4500.0, "one uplink of five was down for half the run");
    assert_eq!(report["failover_s"], json!({"n": 1, "p50": 12.0, "p99": 12.0, "max": 12.0}));
    assert_eq!(report["repair_s"]["max"], 15.0);
    assert_eq!(report["unsaved_age_s"], json!({"n": 2, "p50": 4.0, "p99": 30.0, "max": 30.0}));
    assert_eq!((&report["top5_call_share"], &report["experts_updated_share"]), (&json!(0.6), &json!(0.05)));
    assert_eq!((&report["void"], &report["nat_trainer_rate_share"]), (&Value::Null, &Value::Null));
}

#[test]
fn lines_are_on_disk_at_once_in_the_runs_time() {
    let run = Run::new(1.0);
    let id = CallId { client: ClientId(1), number: 2 };
    run.at(1.0).scribes[3].record(Event::Ask { part: PART, op: Op::Forward, id, ago: Default::default() });
    run.at(1.5).scribes[3].record(Event::Call {
        part: PART,
        op: Op::Forward,
        id,
        outcome: "ok",
        shown: Some(at(1, 0)),
    });
    let line = |ev| run.history().into_iter().find(|line| line["ev"] == ev).unwrap();
    assert_eq!((&line("own")["t"], line("own").get("parent")), (&json!(-7.0), Some(&Value::Null)));
    let call = json!({
        "ev": "call", "client": "0000000000000001", "node": peer(3).to_string(), "part": "0.0", "op": "forward",
        "id": "0000000000000001-2", "t0": 1.0, "t1": 1.5, "outcome": "ok", "version": [0, 1, 0],
        "weights": "0000000000000000",
    });
    assert_eq!(line("call"), call);
}

#[test]
fn a_part_with_no_history_is_still_watched_for_lost_saves_and_missed_joins() {
    let run = Run::new(0.0);
    run.at(10.0).step(0, at(1, 1), 8);
    run.at(14.0).save([0, 1, 2], at(1, 1));
    run.at(30.0).scribes[4].join(PART, 20.0, peer(3), false);
    run.at(40.0).log.fault(peer(0), FaultEvent::Down);
    run.at(55.0).scribes[4].join(PART, 45.0, peer(3), false);
    run.at(60.0).own(1, None, at(2, 0));

    let (report, exit_code) = run.conclude();
    assert_eq!((exit_code, &report["promises"]["saved"]["violations"]), (1, &json!(1)));
    assert_eq!(
        (&report["promises"]["join"]["checked"], &report["promises"]["join"]["violations"]),
        (&json!(2), &json!(1))
    );
    let lines = run.history().into_iter().filter(|line| line["ev"] != "fault");
    assert_eq!(lines.map(|line| line["outcome"].clone()).collect::<Vec<_>>(), ["failed", "excused"]);
}

#[test]
fn the_scorer_follows_a_save_that_is_superseded_as_it_reads() {
    let run = Run::new(1.0);
    run.at(10.0).save([0, 1, 2], at(1, 0));
    let read = |holder, _, version| {
        if (holder, version) == (peer(0), at(1, 0).0) {
            run.at(11.0).save([2, 3, 4], at(1, 1));
        }
        std::future::ready(((holder, version) == (peer(4), at(1, 1).0)).then_some(Bytes::from("newer")))
    };
    let mut view = View::new(run.record.setup());
    let gathered = futures::executor::block_on(Gathered::from_holders(&run.record, &mut view, read)).unwrap();
    assert_eq!((gathered.t, &gathered.checkpoints[..2]), (11.0, &[Some("newer".into()), None][..]));
}

#[test]
fn a_part_with_no_history_is_still_watched_for_late_calls() {
    let late_calls = |returns_s: Option<f64>, sampled_s: f64| {
        let (run, op, id) = (Run::new(0.0), Op::Forward, CallId { client: ClientId(1), number: 2 });
        run.at(10.0).scribes[3].record(Event::Ask { part: PART, op, id, ago: Default::default() });
        run.at(sampled_s).scribes[3].sample(&Default::default(), None);
        if let Some(t) = returns_s {
            run.at(t).scribes[3].record(Event::Call { part: PART, op, id, outcome: "timeout", shown: None });
        }
        run.at(20.0).scribes[3].sample(&Default::default(), None);
        let deadline = &run.conclude().0["promises"]["deadline"];
        [&deadline["checked"], &deadline["violations"]].map(|count| count.as_u64().unwrap())
    };
    assert_eq!(late_calls(Some(12.9), 12.0), [0, 0]);
    assert_eq!(
        [late_calls(Some(13.1), 12.0), late_calls(Some(15.0), 14.0), late_calls(None, 12.0)],
        [[1, 1]; 3]
    );
}

#[test]
fn work_must_be_saved_amid_faults_while_its_owner_and_enough_voters_are_well() {
    let stalls = |saved_s: f64, faults: &[(f64, usize, FaultEvent)]| {
        let run = Run::new(1.0);
        run.at(0.0).log.voters(0, &[0, 1, 2, 3, 4].map(peer));
        run.at(0.5).save([0, 1, 2], at(1, 0));
        run.at(5.0).step(0, at(1, 1), 8);
        faults.iter().for_each(|&(t, node, fault)| run.at(t).log.fault(peer(node), fault));
        run.at(saved_s).save([0, 1, 2], at(1, 1));
        run.conclude().0["stalls"].as_array().unwrap().len()
    };
    let (down, up) = (FaultEvent::Down, FaultEvent::Up);
    assert_eq!([89.0, 91.0].map(|saved_s| stalls(saved_s, &[])), [0, 1]);
    assert_eq!(stalls(91.0, &[(1.0, 3, down), (50.0, 4, down)]), 1, "a minority is no excuse");
    assert_eq!(stalls(91.0, &[(1.0, 3, down), (50.0, 4, down), (60.0, 2, FaultEvent::Paused)]), 0);
    assert_eq!(stalls(91.0, &[(50.0, 0, FaultEvent::Paused)]), 0);
    let restarted =
        [(1.0, 2, down), (2.0, 2, up), (1.0, 3, down), (2.0, 3, up), (1.0, 4, down), (2.0, 4, up)];
    assert_eq!([6, 5].map(|lines| stalls(91.0, &restarted[..lines])), [1, 0]);
}

#[test]
fn a_change_of_voters_excuses_a_stall_only_while_the_new_ones_lack_a_quorum() {
    let stalls = |dead: &[usize], ended_s: f64| {
        let (run, old) = (Run::new(1.0), [0, 1, 2, 3, 4].map(peer));
        run.at(0.0).log.changing_voters(0, &old, &[0, 1, 3, 4, 5].map(peer));
        run.at(0.5).save([0, 1, 2], at(1, 0));
        dead.iter().for_each(|&node| run.at(1.0).log.fault(peer(node), FaultEvent::Down));
        run.at(ended_s).log.voters(0, &old);
        run.at(5.0).step(0, at(1, 1), 8);
        run.at(91.0).save([0, 1, 2], at(1, 1));
        run.conclude().0["stalls"].as_array().unwrap().len()
    };
    assert_eq!([stalls(&[3, 4, 5], 90.0), stalls(&[4, 5], 90.0), stalls(&[3, 4, 5], 2.0)], [0, 1, 1]);
}

#[test]
fn a_stall_is_excused_only_while_too_few_witnesses_are_well_to_confirm_or_to_restart() {
    // Nodes 0 to 2 vote, and 0 to 6 are the witnesses.
    let stalls = |restarted: usize, absent: usize| {
        let run = Run::lasting(160.0, 1.0);
        run.at(0.0).log.voters(0, &[0, 1, 2].map(peer));
        run.at(0.0).log.witnesses(0, &[(0..7).map(peer).collect()]);
        run.at(0.5).save([0, 1, 2], at(1, 0));
        (1..=restarted)
            .chain(7 - absent..7)
            .for_each(|node| run.at(1.0).log.fault(peer(node), FaultEvent::Down));
        (1..=restarted).for_each(|node| run.at(2.0).log.fault(peer(node), FaultEvent::Up));
        run.at(5.0).step(0, at(1, 1), 8);
        run.at(91.0).save([0, 1, 2], at(1, 1));
        run.conclude_at(160.0).0["stalls"].as_array().unwrap().len()
    };
    assert_eq!([stalls(0, 3), stalls(0, 4), stalls(2, 1), stalls(2, 2)], [1, 0, 1, 0]);
}

#[test]
fn a_stall_is_excused_if_either_list_of_a_change_of_witnesses_lacks_its_majority() {
    // Nodes 3 to 5 go down, which is half of six and a minority of seven.
    let stalls = |lengths: &[usize]| {
        let run = Run::lasting(160.0, 1.0);
        let lists = Vec::from_iter(lengths.iter().map(|&length| (0..length).map(peer).collect()));
        run.at(0.0).log.voters(0, &[0, 1, 2].map(peer));
        run.at(0.0).log.witnesses(0, &lists);
        run.at(0.5).save([0, 1, 2], at(1, 0));
        (3..6).for_each(|node| run.at(1.0).log.fault(peer(node), FaultEvent::Down));
        run.at(5.0).step(0, at(1, 1), 8);
        run.at(91.0).save([0, 1, 2], at(1, 1));
        run.conclude_at(160.0).0["stalls"].as_array().unwrap().len()
    };
    assert_eq!([stalls(&[7]), stalls(&[6, 7]), stalls(&[7, 6]), stalls(&[7, 3])], [1, 0, 0, 1]);
}

#[test]
fn stopped_councils_and_parts_without_a_running_holder_are_counted_at_the_end() {
    let counts = |faults: &[(usize, FaultEvent)]| {
        let run = Run::new(1.0);
        run.at(0.5).save([0, 1, 2], at(1, 0));
        (1..).zip(faults).for_each(|(t, &(node, fault))| run.at(f64::from(t)).log.fault(peer(node), fault));
        run.at(50.0).log.councils_stopped(2);
        let report = run.conclude().0;
        ["councils_stopped", "parts_without_holders"].map(|key| report[key].as_u64().unwrap())
    };
    let (down, up, lost) = (FaultEvent::Down, FaultEvent::Up, FaultEvent::DiskLost);
    assert_eq!(counts(&[(0, down), (1, down)]), [2, 0]);
    assert_eq!(counts(&[(0, down), (1, down), (2, down)]), [2, 1]);
    assert_eq!(counts(&[(0, down), (1, down), (2, down), (2, up)]), [2, 0]);
    assert_eq!(counts(&[(0, down), (1, down), (2, down), (2, lost), (2, up)]), [2, 1]);
}
