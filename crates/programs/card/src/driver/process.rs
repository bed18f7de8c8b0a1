//! The node's end of the driver's process.
//!
//! Two threads use the pipes, and callers only wait for them with a timeout. A process that is stuck inside a driver
//! may not even close its pipes when it is killed.

use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::process::{Child, ChildStderr, ChildStdin, ChildStdout, Stdio};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;

use super::commands::{Adapter, Command, read_message, read_reply, write_message};
use crate::checksum::checksum;

/// Why a card is of no more use, until a new process is started for it.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Failure {
    #[error("no graphics card with a working Vulkan driver was found")]
    NoCard,
    #[error("the graphics card's process could not be started ({0})")]
    Unstarted(String),
    #[error("the graphics card's driver failed or ran out of memory")]
    Crashed,
    #[error("the graphics card's driver stopped answering")]
    Hung,
    #[error("a step needs more of the graphics card's memory than it may use")]
    OverLimit,
    #[error("the graphics card's results differed from {0}")]
    Disagreed(String),
    #[error("the graphics card is no faster than one core")]
    Slower,
    #[error("the graphics card was let go")]
    Released,
}

/// A command, and the words that follow it.
pub type Message = (Command, Vec<u32>);
/// How many numbers a reply has, and who waits for them.
type Expected = (usize, Sender<Vec<f32>>);

pub struct DriverProcess {
    child: Mutex<Option<Child>>,
    messages: Sender<Vec<Message>>,
    expected: Sender<Expected>,
    timeout: Duration,
    failure: Arc<OnceLock<Failure>>,
}

impl DriverProcess {
    /// `command` must lead to [`crate::serve`]. The process is killed if any reply takes longer than `timeout`.
    pub fn start(mut command: std::process::Command, timeout: Duration) -> Result<(Self, Adapter), Failure> {
        hide_window(command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()));
        let mut child = command.spawn().map_err(|error| Failure::Unstarted(error.to_string()))?;
        let pipes = child.stdin.take().zip(child.stdout.take()).zip(child.stderr.take());
        let ((input, output), errors) = pipes.expect("it was started with pipes");
        // The usual 64 KB would mean a switch of threads for every 32 rows.
        #[cfg(target_os = "linux")]
        let _ = [
            rustix::pipe::fcntl_setpipe_size(&input, 1 << 20),
            rustix::pipe::fcntl_setpipe_size(&output, 1 << 20),
        ];

        let ((messages, to_write), (expected, to_read), (greeter, greeting)) =
            (channel(), channel(), channel());
        std::thread::spawn(move || write_commands(input, to_write));
        let failure = Arc::<OnceLock<_>>::default();
        let verdict = failure.clone();
        std::thread::spawn(move || read_replies(output, &greeter, to_read, &verdict));
        std::thread::spawn(move || log(errors));
        let process = Self { child: Some(child).into(), messages, expected, timeout, failure };
        let adapter = process.wait_for(&greeting)?.ok_or(Failure::NoCard)?;
        Ok((process, adapter))
    }

    /// Sends commands, of which only the last has a reply, of so many numbers. Callers take turns.
    pub fn ask(&self, messages: Vec<Message>, numbers: usize) -> Receiver<Vec<f32>> {
        let (sender, reply) = channel();
        if self.failure().is_none() {
            let _unless_it_has_ended = (self.expected.send((numbers, sender)), self.messages.send(messages));
        }
        reply
    }

    pub fn wait_for<T>(&self, reply: &Receiver<T>) -> Result<T, Failure> {
        reply.recv_timeout(self.timeout).map_err(|error| {
            self.end(if error == RecvTimeoutError::Timeout { Failure::Hung } else { Failure::Crashed })
        })
    }

    /// Kills the process, which frees all of the card's memory. Returns the first reason that it was given.
    pub fn end(&self, reason: Failure) -> Failure {
        let reason = self.failure.get_or_init(|| reason).clone();
        if let Some(mut child) = self.child.lock().take() {
            let _unless_it_has_ended = child.kill();
            std::thread::spawn(move || child.wait());
        }
        reason
    }

    pub fn failure(&self) -> Option<&Failure> {
        self.failure.get()
    }
}

impl Drop for DriverProcess {
    fn drop(&mut self) {
        self.end(Failure::Released);
    }
}

/// Windows would open a console for the child of a node that has none.
pub fn hide_window(_command: &mut std::process::Command) {
    #[cfg(windows)]
    {
        const CREATE_NO_WINDOW: u32 = 0x0800_0000;
        std::os::windows::process::CommandExt::creation_flags(_command, CREATE_NO_WINDOW);
    }
}

fn write_commands(input: ChildStdin, batches: Receiver<Vec<Message>>) -> io::Result<()> {
    let mut input = BufWriter::new(input);
    batches.into_iter().try_for_each(|batch| {
        for (command, words) in batch {
            write_message(&mut input, &command)?;
            input.write_all(bytemuck::cast_slice(&words))?;
        }
        input.flush()
    })
}

fn read_replies(
    output: ChildStdout,
    greeter: &Sender<Option<Adapter>>,
    expected: Receiver<Expected>,
    failure: &OnceLock<Failure>,
) -> io::Result<()> {
    let mut output = BufReader::new(output);
    let _unless_it_was_late = greeter.send(read_reply(&mut output, read_message)?);
    let mut sum = 0_u32;
    for (len, waiter) in expected {
        let mut numbers = vec![0.0_f32; len + 1];
        read_reply(&mut output, |from| from.read_exact(bytemuck::cast_slice_mut(&mut numbers)))?;
        let ledger = numbers.pop().map(f32::to_bits);
        sum = sum.wrapping_add(checksum(bytemuck::cast_slice(&numbers)));
        if ledger != Some(sum) {
            failure.get_or_init(|| Failure::Disagreed("their checksums".into()));
            break;
        }
        let _unless_it_was_late = waiter.send(numbers);
    }
    Ok(())
}

fn log(errors: ChildStderr) {
    for line in BufReader::new(errors).split(b'\n').map_while(Result::ok) {
        tracing::info!("the graphics card's process says: {}", String::from_utf8_lossy(&line));
    }
}
