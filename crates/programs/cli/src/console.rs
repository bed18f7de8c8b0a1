//! What a running node prints. A terminal that was stopped with Ctrl-S, or a pipe that nobody reads, blocks whoever writes
//! to it, and that must be neither the node nor the supervisor that keeps its limits.

use std::io::{self, Write};
use std::sync::OnceLock;
use std::sync::mpsc::{SyncSender, channel, sync_channel};
use std::time::Duration;

/// Later lines are dropped while so many wait.
const LINES_QUEUED_MAX: usize = 16_384;
/// How long a process that is ending waits for its last lines to be printed.
const LAST_LINES_AWAITED: Duration = Duration::from_secs(5);

type Job = Box<dyn FnOnce() + Send>;

static PRINTER: OnceLock<SyncSender<Job>> = OnceLock::new();

/// From now on, a thread of its own does the printing.
pub fn never_block() {
    PRINTER.get_or_init(|| {
        let (printer, jobs) = sync_channel::<Job>(LINES_QUEUED_MAX);
        std::thread::spawn(|| jobs.into_iter().for_each(|job| job()));
        printer
    });
}

/// Failures are ignored, since a node must go on when its log's disk is full.
pub fn print<W: Write + 'static>(stream: fn() -> W, bytes: Vec<u8>) {
    run(Box::new(move || drop(stream().write_all(&bytes))));
}

pub fn finish() {
    let (done, is_done) = channel();
    run(Box::new(move || _ = done.send(())));
    let _unless_it_is_blocked = is_done.recv_timeout(LAST_LINES_AWAITED);
}

fn run(job: Job) {
    match PRINTER.get() {
        Some(printer) => drop(printer.try_send(job)),
        None => job(),
    }
}

/// Standard error, for `tracing`.
pub struct Log;

impl Write for Log {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        print(io::stderr, bytes.into());
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
