//! Leaves the slowest machines out of a run, before it begins.
//!
//! A rented machine may be shared with a busy tenant, and one such machine voids a whole run. So each times itself and tells
//! the first, which answers with those to leave out.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use super::frame::Frame;
use crate::clock::LabClock;
use crate::limits::{LATE, SILENCE_MAX};
use crate::member::HEAVY_JOB_NICENESS;

/// The test has this many turns, each as long as a packet may be late.
const TURNS: usize = 30;
const POLL: Duration = Duration::from_millis(50);

/// The MB that all cores hash in a second, in the slowest tenth of the turns. It falls both with a slow processor and with one
/// that is taken away now and then.
pub fn speed() -> f64 {
    let (block, began) = ([0; 1 << 16], Instant::now());
    let one_core = || {
        crate::os::be_nicer(HEAVY_JOB_NICENESS);
        let mut blocks = [0u32; TURNS];
        while let Some(in_turn) = blocks.get_mut(began.elapsed().div_duration_f64(LATE) as usize) {
            std::hint::black_box(blake3::hash(std::hint::black_box(&block)));
            *in_turn += 1;
        }
        blocks
    };
    let cores: Vec<_> = thread::scope(|scope| {
        let threads = Vec::from_iter((0..crate::os::cores()).map(|_| scope.spawn(one_core)));
        threads.into_iter().map(|thread| thread.join().expect("hashing doesn't panic")).collect()
    });
    let mut turns = Vec::from_iter((0..TURNS).map(|turn| cores.iter().map(|core| core[turn]).sum::<u32>()));
    turns.sort();
    f64::from(turns[TURNS / 10]) * block.len() as f64 / LATE.as_secs_f64() / 1e6
}

/// On the first machine: waits until all have told their speeds, or until the launch, and tells them who is left out.
pub fn decide(port: u16, token: u32, machines: usize, spare: usize, clock: LabClock) -> io::Result<Speeds> {
    let listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, port))?;
    listener.set_nonblocking(true)?;
    let (mut speeds, mut sockets) = (vec![None; machines], Vec::new());
    while speeds[1..].contains(&None) && clock.now_s() < 0.0 {
        let Ok((mut socket, _)) = listener.accept() else {
            thread::sleep(POLL);
            continue;
        };
        socket.set_nonblocking(false)?;
        socket.set_read_timeout(Some(SILENCE_MAX))?;
        if let Ok(Frame::Speed { token: theirs, machine, mb_per_s }) = Frame::read(&mut socket)
            && theirs == token
            && (1..machines).contains(&machine)
        {
            speeds[machine] = Some(mb_per_s);
            sockets.push(socket);
        }
    }
    // The others dial this port again as soon as they have their answer.
    drop(listener);
    let left_out = slowest(&speeds, spare);
    for mut socket in sockets {
        let _then_it_never_reports = Frame::LeftOut(left_out.clone()).write(&mut socket);
    }
    Ok(Speeds { mb_per_s: speeds, left_out })
}

pub struct Speeds {
    /// `None` for the first machine, and for those that said nothing.
    pub mb_per_s: Vec<Option<f64>>,
    pub left_out: Vec<usize>,
}

/// On the others: returns the machines that are left out.
pub fn ask(first: SocketAddr, token: u32, machine: usize, clock: LabClock) -> io::Result<Vec<usize>> {
    let mb_per_s = speed();
    let mut socket = loop {
        match TcpStream::connect_timeout(&first, SILENCE_MAX) {
            Ok(socket) => break socket,
            Err(error) if clock.now_s() > 0.0 => return Err(error),
            Err(_) => thread::sleep(POLL),
        }
    };
    socket.set_read_timeout(Some(clock.until(0.0) + SILENCE_MAX))?;
    Frame::Speed { token, machine, mb_per_s }.write(&mut socket)?;
    match Frame::read(&mut socket)? {
        Frame::LeftOut(machines) => Ok(machines),
        _ => Err(io::ErrorKind::InvalidData.into()),
    }
}

/// The first machine always stays, and a silent one counts as the slowest.
fn slowest(speeds: &[Option<f64>], count: usize) -> Vec<usize> {
    let mut machines = Vec::from_iter(1..speeds.len());
    machines.sort_by(|&one, &other| speeds[one].unwrap_or(0.0).total_cmp(&speeds[other].unwrap_or(0.0)));
    machines.truncate(count);
    machines
}

#[test]
fn the_silent_and_then_the_slowest_are_left_out_but_never_the_first() {
    let speeds = [None, Some(9.0), Some(4.0), None, Some(7.0)];
    assert_eq!([1, 2].map(|count| slowest(&speeds, count)), [vec![3], vec![3, 2]]);
}
