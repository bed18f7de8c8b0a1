use std::cell::Cell;

use bytes::Bytes;
use clap::{Args as _, FromArgMatches as _};
use hivemesh_corpus::Digest;
use hivemesh_custody::PartState;
use hivemesh_ids::{Fingerprint, FoundingId, Version};
use hivemesh_model::files::PartVersions;
use hivemesh_model::{ModelSpec, StepTiming, TrainablePart};
use hivemesh_node::Credit;
use hivemesh_run::RunFile;

use super::*;

/// A swarm whose parts are all saved at `step`, on a link that fails before half of them have come.
struct BriefSource {
    run: RunFile,
    step: u64,
    fetched: Cell<u32>,
}

impl ExportSource for BriefSource {
    fn founding(&self) -> Option<FoundingId> {
        None
    }

    fn run(&self) -> &RunFile {
        &self.run
    }

    fn identity(&self) -> Option<String> {
        Some("swarm".into())
    }

    async fn fetch(&self, part: PartId) -> Result<Fetched> {
        self.fetched.update(|count| count + 1);
        ensure!(self.fetched.get() < self.run.model.parts() / 2, "the link has failed");
        let bytes = TrainablePart::initial(&Arc::new(self.run.model.clone()), part).checkpoint().into();
        let version = Version { generation: 0, epoch: 1, step: self.step };
        Ok(Fetched::Saved(PartState { version, weights: Fingerprint::default(), bytes }))
    }

    async fn is_still(&self, _: PartId, version: Version) -> bool {
        version.step == self.step
    }

    async fn piece(&self, _: Digest) -> Option<Bytes> {
        None
    }

    async fn later_manifests(&self) -> Vec<Digest> {
        Vec::new()
    }

    async fn credit(&self) -> Credit {
        Credit::default()
    }
}

fn ends_within_ten_brief_attempts(steps_between: u64) -> bool {
    let out = tempfile::tempdir().unwrap();
    let words = Args::augment_args(clap::Command::new("export")).get_matches_from(["export"]);
    let args = Args { out: out.path().into(), ..Args::from_arg_matches(&words).unwrap() };
    let run = RunFile::new("test", ModelSpec { grid: vec![4, 4], ..ModelSpec::tiny().with_layers(1) });
    (0..10).any(|attempt| {
        let source = BriefSource { run: run.clone(), step: attempt * steps_between, fetched: Cell::new(0) };
        let Err(error) = guest::block_on(export(&source, &args)) else { return true };
        assert!(format!("{error:#}").contains("the link has failed"), "{error:#}");
        assert!(!out.path().join("config.json").exists(), "an attempt that was cut off left a model");
        false
    })
}

#[test]
fn an_export_of_a_run_at_rest_ends_though_every_attempt_is_cut_off() {
    assert!(ends_within_ten_brief_attempts(0));
}

/// Each attempt fetches again every part that has been saved since. See `journal/bugs/exports.md`.
#[test]
#[should_panic(expected = "it never ends")]
fn known_bug_an_export_of_a_swarm_that_trains_ends_though_every_attempt_is_cut_off() {
    assert!(ends_within_ten_brief_attempts(1), "it never ends");
}

#[test]
fn folders_of_both_halves_of_a_split_are_refused_and_all_of_the_later_half_are_named() {
    let dirs = Vec::from_iter((0..12).map(|place| PathBuf::from(format!("v{place}"))));
    assert!(folders::refuse_a_split(&dirs, &[]).is_ok());
    let refusal = folders::refuse_a_split(&dirs, &[0, 3, 4, 5, 6, 7, 8, 11]).unwrap_err().to_string();
    assert!(refusal.ends_with("give them alone: v0, v3, v4, v5, v6, v7, v8, v11"), "{refusal}");
}

#[test]
fn a_partial_export_replaces_no_save_that_it_lacks() {
    let out = tempfile::tempdir().unwrap();
    let words = Args::augment_args(clap::Command::new("export")).get_matches_from(["export", "--partial"]);
    let args = Args { out: out.path().into(), ..Args::from_arg_matches(&words).unwrap() };
    let run = RunFile::new("test", ModelSpec { grid: vec![4, 4], ..ModelSpec::tiny().with_layers(1) });
    let attempt = |step, parts_fewer| {
        let source = BriefSource { run: run.clone(), step, fetched: Cell::new(parts_fewer) };
        guest::block_on(export(&source, &args)).map(drop)
    };
    attempt(1, 0).and_then(|()| attempt(2, 0)).unwrap();
    let versions = || std::fs::read(out.path().join("versions.json")).unwrap();
    let before = versions();
    assert!(attempt(3, 2).is_err_and(|error| error.to_string().contains("their last copies")));
    assert_eq!(versions(), before);
}

/// A run whose parts are all saved at `step`, and whose experts have each learned from one row a step.
struct SteadySource {
    run: RunFile,
    version: Version,
    rollback: u64,
    /// If it is a snapshot, the version of the run's last saves.
    latest: Option<Version>,
}

fn swarm(epoch: u32, step: u64, rollback: u64) -> SteadySource {
    let run = RunFile::new("test", ModelSpec { grid: vec![4, 4], ..ModelSpec::tiny().with_layers(1) });
    SteadySource { run, version: Version { generation: 0, epoch, step }, rollback, latest: None }
}

fn snapshot(step: u64, of: SteadySource) -> SteadySource {
    SteadySource { latest: Some(of.version), ..swarm(1, step, of.rollback) }
}

impl ExportSource for SteadySource {
    fn founding(&self) -> Option<FoundingId> {
        Some(FoundingId(7.try_into().unwrap()))
    }

    fn run(&self) -> &RunFile {
        &self.run
    }

    fn rollback(&self) -> u64 {
        if self.latest.is_some() { 0 } else { self.rollback }
    }

    fn identity(&self) -> Option<String> {
        None
    }

    fn snapshot(&self) -> Option<SnapshotName> {
        self.latest.map(|_| self.version.step.to_string().parse().unwrap())
    }

    async fn latest(&self) -> Result<Option<(PartVersions, u64)>> {
        let saves = |version| (0..self.run.model.parts()).map(|part| (PartId(part), version)).collect();
        Ok(self.latest.map(|version| (saves(version), self.rollback)))
    }

    async fn fetch(&self, part: PartId) -> Result<Fetched> {
        if self.version.step == 0 {
            return Ok(Fetched::NeverSaved);
        }
        let mut trainable = TrainablePart::initial(&Arc::new(self.run.model.clone()), part);
        if trainable.is_expert() {
            let rows = vec![0.5; self.version.step as usize * self.run.model.expert_width];
            trainable.backward(&rows, &rows);
            let elapsed = std::time::Duration::ZERO;
            trainable.step(StepTiming { elapsed, planned: None, rate_scale: 1.0, staleness: 0.0 });
        }
        let (version, bytes) = (self.version, trainable.checkpoint().into());
        Ok(Fetched::Saved(PartState { version, weights: Fingerprint::default(), bytes }))
    }

    async fn piece(&self, _: Digest) -> Option<Bytes> {
        None
    }

    async fn later_manifests(&self) -> Vec<Digest> {
        Vec::new()
    }

    async fn credit(&self) -> Credit {
        Credit::default()
    }
}

/// Whether the second export takes the first's place. The card must be of whichever is left.
fn replaces(first: SteadySource, second: SteadySource, flags: &[&str]) -> bool {
    let out = tempfile::tempdir().unwrap();
    let words = Args::augment_args(clap::Command::new("export").no_binary_name(true)).get_matches_from(flags);
    let args = Args { out: out.path().into(), ..Args::from_arg_matches(&words).unwrap() };
    guest::block_on(export(&first, &args)).unwrap();
    let refusal = guest::block_on(export(&second, &args)).err();
    assert!(refusal.iter().all(|refusal| refusal.to_string().contains("their last copies")), "{refusal:?}");
    // Each of the 16 experts has had a row a step, and a token visits two.
    let tokens = 8 * if refusal.is_none() { second } else { first }.version.step;
    let card = std::fs::read_to_string(out.path().join(CARD_FILE)).unwrap();
    assert!(card.contains(&format!("trained on {tokens} tokens")), "{card}");
    refusal.is_none()
}

#[test]
fn a_restored_swarm_replaces_no_export_that_is_ahead_of_it_whatever_it_was_rolled_back_to() {
    for rollback in [0, 3] {
        for kept in [|rollback| swarm(1, 50, rollback), |rollback| snapshot(50, swarm(1, 60, rollback))] {
            assert!(!replaces(kept(rollback), swarm(9, 20, rollback), &[]));
            assert!(!replaces(kept(rollback), swarm(9, 0, rollback), &[]));
            assert!(!replaces(kept(rollback), snapshot(10, swarm(9, 20, rollback)), &[]));
            assert!(replaces(kept(rollback), swarm(9, 20, rollback), &["--force"]));
            assert!(replaces(kept(rollback), swarm(9, 50, rollback), &[]));
            assert!(replaces(kept(rollback), snapshot(10, swarm(1, 60, rollback)), &[]));
        }
    }
}

#[test]
fn a_rollback_throws_away_an_export_of_the_last_saves_and_not_a_snapshots() {
    assert!(replaces(swarm(1, 50, 3), swarm(2, 20, 4), &[]));
    assert!(replaces(swarm(1, 50, 0), snapshot(20, swarm(2, 20, 4)), &[]));
    assert!(!replaces(snapshot(50, swarm(1, 60, 3)), swarm(2, 20, 4), &[]));
}

#[test]
fn an_export_whose_parts_have_other_names_is_another_models_and_is_replaced() {
    let mut other = swarm(1, 50, 0);
    other.run.model.grid = vec![2, 8];
    assert!(replaces(other, swarm(1, 20, 0), &[]));
}
