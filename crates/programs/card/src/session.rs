//! All that one driver's process holds for us: its buffers, its shaders and the commands that it is yet to be sent.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use crate::checksum::{BUFFERS_MAX, Tally, checksum, sealing, with_seals};
use crate::driver::commands::{Adapter, Command, Run, SEALS};
use crate::driver::process::{DriverProcess, Failure, Message};

/// Buffers that nothing uses, by their size in words. Commands take effect in order, so one can be used again at once.
type Spares = Arc<Mutex<BTreeMap<usize, Vec<u32>>>>;

/// Memory on the card. A new one holds whatever it held before.
pub struct Buffer {
    id: u32,
    words: usize,
    spares: Spares,
}

impl Drop for Buffer {
    fn drop(&mut self) {
        self.spares.lock().entry(self.words).or_default().push(self.id);
    }
}

pub struct Shader<'a> {
    /// Shaders with the same name are compiled once.
    pub name: &'a str,
    pub entry: &'a str,
    pub source: &'a dyn Fn() -> String,
}

pub struct Session {
    pub process: DriverProcess,
    pub adapter: Adapter,
    pub memory_limit_bytes: u64,
    spares: Spares,
    state: Mutex<State>,
    resumed: Condvar,
}

/// What has been asked of the driver so far.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Traffic {
    pub dispatches: usize,
    pub round_trips: usize,
    pub bytes_written: usize,
    pub bytes_read: usize,
}

#[derive(Default)]
struct State {
    traffic: Traffic,
    /// They are sent when something is read, so no other call ever waits for the card.
    unsent: Vec<Message>,
    shaders: Vec<String>,
    last_buffer: u32,
    /// Numbers up to that which no buffer has.
    freed: Vec<u32>,
    /// The buffers that have been used since their last audit, with their words.
    unaudited: BTreeMap<u32, usize>,
    allocated_bytes: u64,
    /// The card counts as busy while anyone waits to read from it.
    readers: usize,
    last_worked: Option<Instant>,
    is_paused: bool,
}

impl State {
    fn run(&mut self, shader: &Shader, buffers: [&[u32]; 2], arguments: Vec<u32>, workgroups: [usize; 3]) {
        let shader = self.shaders.iter().position(|name| name == shader.name).unwrap_or_else(|| {
            let [inputs, outputs] = buffers.map(|buffers| buffers.len() as u32);
            let compile = Command::Compile {
                source: with_seals(&(shader.source)()),
                entry: shader.entry.into(),
                inputs,
                outputs,
            };
            self.unsent.push((compile, Vec::new()));
            self.shaders.push(shader.name.into());
            self.shaders.len() - 1
        });
        let (buffers, workgroups) = (buffers.concat(), workgroups.map(|count| count as u32));
        self.traffic.dispatches += 1;
        self.unsent.push((Command::Run(Run { shader, buffers, arguments, workgroups }), Vec::new()));
    }

    fn tally(&mut self, tally: Tally, buffer: u32, words: Range<usize>) {
        tally.over(words, |shader, arguments, workgroups| {
            self.run(shader, [&[buffer], &[]], arguments, workgroups)
        });
    }

    /// Call it before a buffer or its seal is replaced, which would hide a slip.
    fn audit(&mut self, buffer: u32) {
        if let Some(words) = self.unaudited.remove(&buffer) {
            self.tally(Tally::Audit(buffer), buffer, 0..words);
        }
    }

    fn write(&mut self, buffer: u32, offset: usize, words: Vec<u32>) {
        self.traffic.bytes_written += 4 * words.len();
        self.unsent.push((Command::Write { buffer, offset, words: words.len() }, words));
    }

    fn free(&mut self, buffer: u32) {
        self.audit(buffer);
        self.write(SEALS, buffer as usize, vec![0]);
        self.unsent.push((Command::Free { buffer }, Vec::new()));
        self.freed.push(buffer);
    }
}

impl Session {
    pub fn start(
        command: std::process::Command,
        timeout: Duration,
        memory_limit_bytes: u64,
    ) -> Result<Self, Failure> {
        let (process, adapter) = DriverProcess::start(command, timeout)?;
        let unsent = vec![(Command::Allocate { buffer: SEALS, words: BUFFERS_MAX as usize }, Vec::new())];
        Ok(Self {
            process,
            adapter,
            memory_limit_bytes,
            spares: Spares::default(),
            state: Mutex::new(State { unsent, ..State::default() }),
            resumed: Condvar::new(),
        })
    }

    /// Ends the session rather than pass its limit.
    pub fn allocate(&self, words: usize) -> Buffer {
        // Sizes are rounded up by at most an eighth, so that there are few of them.
        let words = words.next_multiple_of((words.next_power_of_two() / 16).max(64));
        let spare = self.spares.lock().get_mut(&words).and_then(Vec::pop);
        Buffer { id: spare.unwrap_or_else(|| self.allocate_anew(words)), words, spares: self.spares.clone() }
    }

    fn allocate_anew(&self, words: usize) -> u32 {
        let (state, bytes) = (&mut *self.state.lock(), 4 * words as u64);
        state.allocated_bytes += bytes;
        if state.allocated_bytes > self.memory_limit_bytes {
            for (words, buffers) in std::mem::take(&mut *self.spares.lock()) {
                state.allocated_bytes -= (4 * words * buffers.len()) as u64;
                buffers.into_iter().for_each(|buffer| state.free(buffer));
            }
        }
        let buffer = state.freed.pop().unwrap_or(state.last_buffer + 1);
        if state.allocated_bytes > self.memory_limit_bytes
            || bytes > self.adapter.buffer_bytes_max
            || buffer >= BUFFERS_MAX
        {
            self.process.end(Failure::OverLimit);
        }
        state.last_buffer = state.last_buffer.max(buffer);
        state.unsent.push((Command::Allocate { buffer, words }, Vec::new()));
        buffer
    }

    pub fn upload(&self, mut words: Vec<u32>) -> Buffer {
        let (buffer, seal) = (self.allocate(words.len()), checksum(&words));
        words.reserve_exact(buffer.words - words.len());
        words.resize(buffer.words, 0);
        let state = &mut *self.state.lock();
        state.audit(buffer.id);
        state.write(buffer.id, 0, words);
        state.write(SEALS, buffer.id as usize, vec![seal]);
        buffer
    }

    /// It runs twice, and so must give the same bits each time. Its `arguments` are followed by a `Sealing`.
    pub fn run(&self, shader: Shader, buffers: [&[&Buffer]; 2], arguments: Vec<u32>, workgroups: [usize; 3]) {
        let [inputs, outputs] = buffers.map(|buffers| Vec::from_iter(buffers.iter().map(|buffer| buffer.id)));
        let state = &mut *self.state.lock();
        for is_dry in [true, false] {
            let arguments = [&arguments[..], &sealing(is_dry, &outputs)].concat();
            state.run(&shader, [&inputs, &outputs], arguments, workgroups);
        }
        state.unaudited.extend(buffers.into_iter().flatten().map(|buffer| (buffer.id, buffer.words)));
    }

    /// Waits for all the commands so far. Gives NaN if the session has ended.
    pub fn read(&self, buffer: &Buffer, range: Range<usize>) -> Vec<f32> {
        let words = range.len();
        let reply = {
            let mut state = self.state.lock();
            self.resumed.wait_while(&mut state, |state| state.is_paused);
            state.readers += 1;
            self.send_read(&mut state, buffer, range)
        };
        let numbers = self.process.wait_for(&reply).unwrap_or_else(|_| vec![f32::NAN; words]);
        let state = &mut *self.state.lock();
        (state.readers, state.last_worked) = (state.readers - 1, Some(Instant::now()));
        numbers
    }

    /// The same without any wait, even in a pause.
    pub fn request(&self, buffer: &Buffer, range: Range<usize>) -> Receiver<Vec<f32>> {
        let state = &mut *self.state.lock();
        state.last_worked = Some(Instant::now());
        self.send_read(state, buffer, range)
    }

    fn send_read(&self, state: &mut State, buffer: &Buffer, range: Range<usize>) -> Receiver<Vec<f32>> {
        state.tally(Tally::Enter, buffer.id, range.clone());
        state.unaudited.insert(buffer.id, buffer.words);
        while let Some((&used, _)) = state.unaudited.first_key_value() {
            state.audit(used);
        }
        let read = Command::Read { buffer: buffer.id, offset: range.start, words: range.len() };
        state.unsent.push((read, Vec::new()));
        state.traffic.round_trips += 1;
        state.traffic.bytes_read += 4 * range.len();
        self.process.ask(std::mem::take(&mut state.unsent), range.len())
    }

    /// Counts memory that another session will take against this one's limit.
    pub fn set_aside(&self, bytes: u64) {
        self.state.lock().allocated_bytes += bytes;
    }

    pub fn is_paused(&self) -> bool {
        self.state.lock().is_paused
    }

    pub fn set_paused(&self, is_paused: bool) {
        self.state.lock().is_paused = is_paused;
        self.resumed.notify_all();
    }

    /// Since this was last called.
    pub fn take_traffic(&self) -> Traffic {
        std::mem::take(&mut self.state.lock().traffic)
    }

    pub fn allocated_bytes(&self) -> u64 {
        self.state.lock().allocated_bytes
    }

    pub fn has_worked_since(&self, since: Instant) -> bool {
        let state = self.state.lock();
        state.readers > 0 || state.last_worked > Some(since)
    }
}
