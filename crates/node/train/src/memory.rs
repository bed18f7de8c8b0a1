//! A trainer's share of its node's memory. One sequence is always provided for, and more take what hosting leaves.

use std::sync::Arc;

use hivemesh_model::{Footprint, ModelSpec};
use hivemesh_world::{Memory, Reservation};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

/// Steps leave room for this many more experts, so that a failover needn't wait for one of them to end.
const SPARE_EXPERTS: u64 = 2;
/// Each thread keeps buffers of its own, and a node's base of memory has those of two cores. Measured with `tiny`.
const CORE_BYTES: u64 = 8_000_000;
/// A small budget has few steps in flight, and so few threads.
const THREADS_SHARE_MAX: f64 = 0.6;

pub struct TrainerMemory {
    memory: Memory,
    footprint: Footprint,
    /// For each sequence of a step after the first: its logits, and as much again for the products that read them.
    logits_bytes: u64,
    first_sequence: Arc<Semaphore>,
    /// A step's memory peaks while it computes its loss.
    loss: Semaphore,
    _reserved: Reservation,
}

/// Held for as long as a step is in flight.
pub struct StepMemory {
    pub sequences: usize,
    _reserved: (Option<OwnedSemaphorePermit>, Reservation),
}

impl TrainerMemory {
    pub async fn reserve(memory: &Memory, spec: &ModelSpec) -> Self {
        let (footprint, logits_bytes) =
            (Footprint::of(spec), (2 * spec.vocab * spec.context * size_of::<f32>()) as u64);
        let _reserved = memory.reserve(footprint.trainer + footprint.sequence).await;
        let (first_sequence, loss) = (Arc::new(Semaphore::new(1)), Semaphore::new(1));
        Self { memory: memory.clone(), footprint, logits_bytes, first_sequence, loss, _reserved }
    }

    /// For as many of the sequences as fit, or `None` until a step has ended.
    pub fn for_step(&self, sequences: usize, cores: f32) -> Option<StepMemory> {
        let most = (THREADS_SHARE_MAX * self.memory.limit().unwrap_or(0) as f64) as u64;
        let for_threads = ((cores.ceil() as u64).saturating_sub(2) * CORE_BYTES).min(most);
        let spare = SPARE_EXPERTS * self.footprint.expert + for_threads;
        let first = self.first_sequence.clone().try_acquire_owned().ok();
        let (sequences, rest) = (1..=sequences).rev().find_map(|sequences| {
            let bytes = (sequences - usize::from(first.is_some())) as u64 * self.footprint.sequence
                + (sequences as u64 - 1) * self.logits_bytes;
            Some((sequences, self.memory.try_reserve(bytes, spare)?))
        })?;
        Some(StepMemory { sequences, _reserved: (first, rest) })
    }

    /// A card keeps the step's activations, which leaves only its rows here. The rest is then free for the next step.
    pub fn shrink_for_card(&self, step: &mut StepMemory) {
        let (bytes, spare) =
            (step.sequences as u64 * self.footprint.rows, SPARE_EXPERTS * self.footprint.expert);
        if let Some(rows) = self.memory.try_reserve(bytes, spare) {
            step._reserved = (None, rows);
        }
    }

    /// Waits its turn for the sequence that is always provided for, which is more than a forward pass needs.
    pub async fn for_scoring(&self) -> Option<SemaphorePermit<'_>> {
        self.first_sequence.acquire().await.ok()
    }

    /// Under a limit, steps take turns to compute their losses.
    pub async fn turn_for_loss(&self) -> Option<SemaphorePermit<'_>> {
        if self.memory.is_limited() { self.loss.acquire().await.ok() } else { None }
    }
}

#[test]
fn a_step_has_no_more_sequences_than_there_is_room_for_the_logits_of() {
    let (spec, memory) = (ModelSpec { vocab: 100_000, ..ModelSpec::tiny() }, Memory::default());
    memory.set_limit(Some(400_000_000));
    let trainer = futures::FutureExt::now_or_never(TrainerMemory::reserve(&memory, &spec)).unwrap();
    let sequences = trainer.for_step(64, 2.0).unwrap().sequences as u64;
    let (Footprint { trainer, sequence, .. }, logits) = (Footprint::of(&spec), 100_000 * 64 * 4);
    assert!(
        sequences > 1 && trainer + sequences * (sequence + logits) - logits <= 400_000_000,
        "{sequences}"
    );
}

#[test]
fn steps_leave_room_for_the_threads_of_many_cores() {
    let megabytes_left = |cores| {
        let memory = Memory::default();
        memory.set_limit(Some(180_000_000));
        let trainer =
            futures::FutureExt::now_or_never(TrainerMemory::reserve(&memory, &ModelSpec::tiny())).unwrap();
        let _step = trainer.for_step(1000, cores).unwrap();
        (0..).take_while(|&megabytes| memory.try_reserve(megabytes * 1_000_000, 0).is_some()).count()
    };
    let left = [2.0, 8.0, 32.0].map(megabytes_left);
    assert!(left[0] < 5 && (48..53).contains(&left[1]) && (108..113).contains(&left[2]), "{left:?}");
}

#[test]
fn the_usual_limit_has_room_for_twenty_steps_of_loom_on_a_card_beside_a_group_of_experts() {
    let steps_in_flight = |is_on_card| {
        let (spec, memory) = (ModelSpec::loom_nemotron_h(), Memory::default());
        memory.set_limit(Some(4_000_000_000));
        let _group = memory.try_reserve(16 * Footprint::of(&spec).expert, 0).unwrap();
        let trainer = futures::FutureExt::now_or_never(TrainerMemory::reserve(&memory, &spec)).unwrap();
        let begin = || {
            let mut step = trainer.for_step(1, 3.0)?;
            if is_on_card {
                trainer.shrink_for_card(&mut step);
            }
            Some(step)
        };
        Vec::from_iter(std::iter::from_fn(begin)).len()
    };
    let steps = [false, true].map(steps_in_flight);
    assert!(steps[0] <= 4 && (20..40).contains(&steps[1]), "{steps:?}");
}
