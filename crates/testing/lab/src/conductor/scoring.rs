//! Scores the saved model outside the nodes, on two threads of the lab's own. One reads the checkpoints on
//! time, and the other takes as long as it must to score them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::{self, JoinHandle};

use futures::executor::block_on;
use hivemesh_corpus::Token;
use hivemesh_history::{Gathered, Scorer, View};
use hivemesh_model::Model;
use hivemesh_model::files::PartVersions;
use parking_lot::Mutex;

use super::lab::Lab;
use super::remote_disks::CopyId;
use crate::error::LabError;
use crate::limits::SCORES_WAITING_MAX;

/// The scorer takes an eighth of the machine at most.
const CORES_PER_SCORING_THREAD: usize = 8;

/// The last model that was scored, unless `--export` fetches one from the swarm.
pub type ModelToWrite = Option<(Model, PartVersions)>;

pub struct Scoring {
    gatherer: JoinHandle<Result<(), LabError>>,
    scorer: JoinHandle<ModelToWrite>,
    /// Set while no node runs here, and the scorer may take every core.
    has_machine: Arc<AtomicBool>,
}

/// The record is read this long before each sample, so that little is left to read when it is due.
const CATCH_UP_LEADS_S: [f64; 2] = [4.0, 1.0];

/// The checkpoints that have been gathered and not yet scored may take this much, or one model if that is more.
const UNSCORED_BYTES_MAX: usize = 4 << 30;

/// A model of more weights takes minutes of processor time to score, and is given half of the cores.
const SMALL_MODEL_PARAMS_MAX: usize = 1 << 30;

struct ModelSample {
    gathered: Gathered,
    versions: PartVersions,
    is_last: bool,
}

impl Scoring {
    pub fn start(lab: Arc<Lab>, held_out: Vec<Token>, zero_s: f64) -> Self {
        // The first channel is a semaphore. A sample takes a permit before it is gathered, and returns it once it has
        // been scored and dropped.
        let places = (UNSCORED_BYTES_MAX / lab.record.setup().spec.params()).clamp(1, SCORES_WAITING_MAX);
        let ((take_place, places), (samples, receiver)) =
            (mpsc::sync_channel(places), mpsc::sync_channel(places));
        let gatherer = thread::spawn({
            let lab = lab.clone();
            move || gather(&lab, zero_s, take_place, samples)
        });
        // A first machine that runs no node has only the sweeper.
        let has_machine = Arc::new(AtomicBool::new(lab.addresses.hosts_on(lab.machine).count() == 1));
        let flag = has_machine.clone();
        Self {
            gatherer,
            has_machine,
            scorer: thread::spawn(move || score(&lab, &held_out, &flag, places, receiver)),
        }
    }

    /// Whether the nodes' disks are no longer needed.
    pub fn has_gathered(&self) -> bool {
        self.gatherer.is_finished()
    }

    /// Waits for the last score.
    pub fn finish(self) -> Result<ModelToWrite, LabError> {
        self.has_machine.store(true, Ordering::Relaxed);
        let model = self.scorer.join().expect("scoring panicked");
        self.gatherer.join().expect("gathering panicked").map(|()| model)
    }
}

fn gather(
    lab: &Lab,
    zero_s: f64,
    places: SyncSender<()>,
    samples: SyncSender<ModelSample>,
) -> Result<(), LabError> {
    let mut view = View::new(lab.record.setup());
    let (end_s, every_s) = (lab.plan.scenario.train_s, lab.plan.scenario.record.score_every_s);
    let (mut takes_s, mut last_s) = (0.0, f64::MIN);
    for due_s in (0..=(end_s / every_s).ceil() as u32).map(|turn| (f64::from(turn) * every_s).min(end_s)) {
        // If scoring takes longer than the time between samples, the samples whose time has passed are skipped.
        let is_last = due_s == end_s;
        if due_s < last_s && !is_last {
            continue;
        }
        if places.send(()).is_err() {
            break;
        }
        // A sample is dated when its last file was read, so start early enough to be done on time.
        let begin_s = zero_s + due_s - 1.5 * takes_s - 0.1;
        for lead_s in CATCH_UP_LEADS_S {
            thread::sleep(lab.clock.until(begin_s - lead_s));
            view.catch_up(&lab.record)?;
        }
        thread::sleep(lab.clock.until(begin_s));
        let (began_s, versions) = (lab.clock.now_s(), Mutex::new(PartVersions::new()));
        let read = async |holder, part, version| {
            let copy = CopyId { host: lab.host(holder)?, part, version };
            lab.read(copy).await.inspect(|_| _ = versions.lock().insert(part, version))
        };
        let mut gathered = block_on(Gathered::from_holders(&lab.record, &mut view, read))?;
        takes_s = (lab.clock.now_s() - began_s).max(takes_s / 2.0).min(every_s / 4.0);
        gathered.t = gathered.t.max(due_s);
        last_s = gathered.t;
        if samples.send(ModelSample { gathered, versions: versions.into_inner(), is_last }).is_err() {
            break;
        }
    }
    Ok(())
}

fn score(
    lab: &Lab,
    held_out: &[Token],
    has_machine: &AtomicBool,
    places: Receiver<()>,
    samples: Receiver<ModelSample>,
) -> ModelToWrite {
    let mut scorer = scorer(&lab.record.setup().spec, held_out);
    for ModelSample { gathered: Gathered { t, checkpoints, is_whole }, versions, is_last } in samples {
        if has_machine.load(Ordering::Relaxed) {
            scorer.threads = crate::os::cores();
        }
        let model = scorer.assemble(checkpoints);
        let bits_per_byte = scorer.bits_per_byte(&model);
        if is_whole || is_last {
            lab.log.score(t, bits_per_byte);
            lab.observed.lock().scores.push((t, bits_per_byte));
        }
        if is_last {
            lab.log.experts_reset(scorer.experts_reset_bits_per_byte(&model));
            return lab.export.dir.is_none().then_some((model, versions));
        }
        drop(model);
        let _given_back = places.recv();
    }
    None
}

pub fn scorer(spec: &hivemesh_model::ModelSpec, held_out: &[Token]) -> Scorer {
    let cores_per_thread = if spec.params() <= SMALL_MODEL_PARAMS_MAX { CORES_PER_SCORING_THREAD } else { 2 };
    Scorer::new(spec, held_out, crate::os::cores().div_ceil(cores_per_thread))
}
