//! Streams this machine's record and checkpoints to the first machine as they are written.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufWriter, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Instant, SystemTime};

use hivemesh_custody::is_checkpoint_file;
use hivemesh_links::Host;

use super::frame::{BOOKS, Cargo, FileName, Frame};
use crate::clock::LabClock;
use crate::conductor::Stage;
use crate::folder::files_in;
use crate::limits::*;

pub struct Lines {
    record: TcpStream,
    checkpoints: TcpStream,
}

impl Lines {
    /// Also returns a clock that agrees with the first machine's to within half a real round trip. Calendars
    /// that differ by tens of milliseconds would skew every link and reorder the history.
    pub fn open(
        first: SocketAddr,
        token: u32,
        machine: usize,
        own_clock: LabClock,
    ) -> io::Result<(Self, LabClock)> {
        let dial = |cargo| loop {
            match TcpStream::connect_timeout(&first, SILENCE_MAX) {
                Ok(mut line) => {
                    line.set_nodelay(true)?;
                    line.set_read_timeout(Some(SILENCE_MAX))?;
                    line.set_write_timeout(Some(SILENCE_MAX))?;
                    return Frame::Hello { token, machine, cargo }.write(&mut line).map(|()| line);
                }
                Err(error) if own_clock.now_s() > SLICE_LATE_MAX_S => return Err(error),
                Err(_) => thread::sleep(SCAN_EVERY),
            }
        };
        let mut record = dial(Cargo::Record)?;
        let mut best = (f64::INFINITY, own_clock);
        for _ in 0..CLOCK_EXCHANGES {
            let (asked_s, mut answer) = (own_clock.now_s(), [0; 8]);
            Frame::Time.write(&mut record).and_then(|()| record.read_exact(&mut answer))?;
            let trip_s = own_clock.now_s() - asked_s;
            if trip_s < best.0 {
                best = (trip_s, LabClock::showing(f64::from_le_bytes(answer) + trip_s / 2.0));
            }
        }
        Ok((Self { record, checkpoints: dial(Cargo::Checkpoints)? }, best.1))
    }
}

pub struct Courier {
    over: Arc<AtomicBool>,
    threads: [JoinHandle<()>; 2],
}

type Carry = fn(&Stage, &mut BufWriter<TcpStream>, &AtomicBool) -> io::Result<()>;

impl Courier {
    pub fn start(lines: Lines, stage: Arc<Stage>) -> Self {
        let over = Arc::new(AtomicBool::new(false));
        let jobs: [(_, Carry); 2] = [(lines.record, stream_record), (lines.checkpoints, mirror_checkpoints)];
        let threads = jobs.map(|(line, carry)| {
            let (stage, over, mut line) = (stage.clone(), over.clone(), BufWriter::new(line));
            thread::spawn(move || {
                let carried = carry(&stage, &mut line, &over).and_then(|()| Frame::End.write(&mut line));
                if let Err(error) = carried.and_then(|()| line.flush()) {
                    stage.void(format!("slice {} lost touch with the first machine: {error}", stage.machine));
                }
            })
        });
        Self { over, threads }
    }

    pub fn finish(self) {
        self.over.store(true, Ordering::SeqCst);
        self.threads.into_iter().for_each(|thread| thread.join().expect("the courier panicked"));
    }
}

/// A file of the record, and the start of a line that is still being written.
struct Tail {
    book: usize,
    name: FileName,
    file: File,
    unsent: Vec<u8>,
}

fn stream_record(stage: &Stage, line: &mut BufWriter<TcpStream>, over: &AtomicBool) -> io::Result<()> {
    let (mut tails, mut next_scan) = (BTreeMap::<PathBuf, Tail>::new(), Instant::now());
    let mut chunk = vec![0; 1 << 16];
    loop {
        let is_last = over.load(Ordering::SeqCst);
        if is_last || Instant::now() >= next_scan {
            next_scan = Instant::now() + SCAN_EVERY;
            Frame::Alive(at_stake(stage)).write(line)?;
            for (book, folder) in BOOKS.iter().enumerate() {
                for path in files_in(&stage.folder.root().join(folder)) {
                    if let Some(name) = FileName::of(&path).filter(|_| !tails.contains_key(&path)) {
                        tails.insert(
                            path.clone(),
                            Tail { book, name, file: File::open(path)?, unsent: Vec::new() },
                        );
                    }
                }
            }
        }
        for Tail { book, name, file, unsent } in tails.values_mut() {
            while let bytes @ 1.. = file.read(&mut chunk)? {
                unsent.extend(&chunk[..bytes]);
                if let Some(end) = unsent.iter().rposition(|&byte| byte == b'\n') {
                    Frame::Append { book: *book, name: name.clone(), bytes: unsent.drain(..=end).collect() }
                        .write(line)?;
                }
            }
        }
        line.flush()?;
        if is_last {
            return Ok(());
        }
        thread::sleep(STREAM_EVERY);
    }
}

/// Running processes, and nodes that are down but have a disk here.
fn at_stake(stage: &Stage) -> Vec<Host> {
    let census = stage.census.lock();
    let counts = |host: &Host| {
        let process = &census.processes[host.index()];
        process.running || process.ever_started && stage.plan.member(*host).is_node()
    };
    stage.switchboard.hosts_on(stage.machine).filter(counts).collect()
}

/// Keeps the first machine's copy of each running node's checkpoints, and of nobody else's.
fn mirror_checkpoints(stage: &Stage, line: &mut BufWriter<TcpStream>, over: &AtomicBool) -> io::Result<()> {
    let mut mirrored = BTreeMap::<(Host, FileName), (u64, SystemTime)>::new();
    while !over.load(Ordering::SeqCst) {
        let running: Vec<_> = stage.census.lock().running().map(|(host, _)| host).collect();
        let mut gone = std::mem::take(&mut mirrored);
        for host in running {
            for path in files_in(&stage.folder.disk(host)) {
                let name = FileName::of(&path).filter(|name| is_checkpoint_file(name.as_str()));
                let Some((name, Ok(file))) = name.map(|name| (name, fs::metadata(&path))) else { continue };
                let (key, stamp) = ((host, name.clone()), (file.len(), file.modified()?));
                if gone.remove(&key) != Some(stamp)
                    && let Ok(bytes) = fs::read(&path)
                {
                    Frame::Put { host, name, bytes: bytes.into() }.write(line)?;
                }
                mirrored.insert(key, stamp);
            }
        }
        gone.into_keys().try_for_each(|(host, name)| Frame::Remove { host, name }.write(line))?;
        line.flush()?;
        thread::sleep(SCAN_EVERY);
    }
    Ok(())
}
