//! How steps share the card's memory.
//!
//! A step of `loom` waits ten seconds for its rounds and computes for half of one, so a fast link needs twenty in flight.
//! Between its stages a step therefore has a small **seat**, with only their inputs. A stage waits for a **turn**, which has room
//! for all of its tensors, and lasts until its gradients have been read.

use std::sync::{Arc, Weak};

use hivemesh_model::{Footprint, ModelSpec};
use parking_lot::{Condvar, Mutex};

/// For what [`Needs`] leaves out.
const SLACK_BYTES: u64 = 64 << 20;

/// Of the card's memory, in bytes.
#[derive(Clone, Copy)]
pub struct Needs {
    /// However many steps are in flight. It includes the `weights`.
    pub shared: u64,
    pub weights: u64,
    pub seat: u64,
    pub turn: u64,
    pub largest_buffer: u64,
}

impl Needs {
    pub fn of(spec: &ModelSpec, tokens: usize) -> Self {
        // A buffer is rounded up by at most an eighth.
        let rounded = |bytes: u64| bytes + bytes / 8;
        let [logits, probabilities, head, stream, replies] = [
            tokens * spec.vocab,
            tokens * spec.heads * spec.context,
            spec.vocab * spec.width,
            tokens * spec.width,
            tokens * spec.expert_layers() * spec.expert_width,
        ]
        .map(|floats| 4 * floats as u64);
        let (trunk, footprint) = (spec.trunk_params() as u64, Footprint::of(spec));
        let layers = tokens.div_ceil(spec.context) as u64 * footprint.stage + 2 * probabilities;
        // One copy for steps that go forward, and one for those that come back.
        let weights = 2 * rounded(trunk);
        Self {
            // Error feedback is in floats.
            shared: rounded(4 * trunk) + weights + SLACK_BYTES,
            weights,
            seat: rounded((spec.rounds as u64 + 1) * stream + replies),
            // The first stage has the embedding's gradient. The last has the head as floats, and its gradient.
            turn: rounded(head + layers.max(logits + head) + 6 * stream),
            largest_buffer: logits.max(probabilities).max(head),
        }
    }

    pub fn of_one_step(&self) -> u64 {
        self.shared + self.seat + self.turn
    }
}

#[derive(Default)]
pub struct Room {
    state: Mutex<State>,
    freed: Condvar,
}

#[derive(Default)]
struct State {
    bytes: u64,
    /// By seats and turns.
    taken: u64,
    /// Each seat's bytes, and those of its turns.
    seats: Vec<[u64; 2]>,
}

pub struct Seat {
    room: Arc<Room>,
    bytes: [u64; 2],
    latest_turn: Mutex<Weak<Turn>>,
}

pub struct Turn(Arc<Seat>);

impl Room {
    /// `bytes` is what all steps may have. `None` if some step's stage might then never get its turn.
    pub fn seat(self: &Arc<Self>, bytes: u64, Needs { seat, turn, .. }: Needs) -> Option<Arc<Seat>> {
        let state = &mut *self.state.lock();
        let add = |(seats, largest): (u64, u64), [seat, turn]: &[u64; 2]| (seats + seat, largest.max(*turn));
        let (seats, largest_turn) = state.seats.iter().fold((seat, turn), add);
        (seats + largest_turn <= bytes).then(|| {
            (state.bytes, state.taken) = (bytes, state.taken + seat);
            state.seats.push([seat, turn]);
            Arc::new(Seat { room: self.clone(), bytes: [seat, turn], latest_turn: Mutex::default() })
        })
    }
}

impl Seat {
    pub fn wait_for_turn(self: &Arc<Self>) -> Arc<Turn> {
        let (mut state, [_, turn]) = (self.room.state.lock(), self.bytes);
        self.room.freed.wait_while(&mut state, |state| state.taken + turn > state.bytes);
        state.taken += turn;
        let turn = Arc::new(Turn(self.clone()));
        *self.latest_turn.lock() = Arc::downgrade(&turn);
        turn
    }

    /// That of the stage that is running.
    pub fn turn(&self) -> Option<Arc<Turn>> {
        self.latest_turn.lock().upgrade()
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let State { taken, seats, .. } = &mut *self.room.state.lock();
        *taken -= self.bytes[0];
        seats.iter().position(|&bytes| bytes == self.bytes).map(|at| seats.swap_remove(at));
        self.room.freed.notify_all();
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.0.room.state.lock().taken -= self.0.bytes[1];
        self.0.room.freed.notify_all();
    }
}

#[test]
fn the_usual_limit_has_seats_for_dozens_of_steps_of_loom_and_keeps_room_for_the_largest_turn() {
    let [small, large] = [1024, 3072].map(|tokens| Needs::of(&ModelSpec::loom_nemotron_h(), tokens));
    let (room, bytes) = (Arc::<Room>::default(), 4_000_000_000 - small.shared);
    let fill = || Vec::from_iter(std::iter::from_fn(|| room.seat(bytes, small)));
    let seats = fill();
    assert!(seats.len() > 48 && room.seat(bytes, large).is_none(), "{}", seats.len());
    drop(seats);
    let (first, others) = (room.seat(bytes, large).unwrap(), fill());
    drop(first.wait_for_turn());
    assert!(!others.is_empty());
}
