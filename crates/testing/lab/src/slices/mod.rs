//! One run on several machines.
//!
//! Each derives the same plan and runs the hosts that are dealt to it, and nodes' packets go straight from
//! machine to machine. Besides, each machine's [`uploader`] streams its record to the first machine's
//! [`collector`]. Nothing comes back but the time of day, the names of the checkpoints that the scorer wants, and
//! the [`choice`] among spare machines.

mod choice;
mod collector;
mod frame;
mod uploader;

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;

use hivemesh_scenario::Scenario;

use crate::addresses::AddressTable;
use crate::clock::{LabClock, unix_time_s};
use crate::conductor::Lab;
use crate::error::LabError;
use crate::limits::SLICE_LATE_MAX_S;
use collector::{Collector, Listener};
use uploader::{Connections, Uploader};

/// A run on several machines has one TCP port here and a UDP port for each host, all below 16,384.
const SLICE_PORT: u16 = 7000;

#[derive(clap::Args)]
#[command(next_help_heading = "On several machines")]
pub struct SliceArgs {
    /// This machine's place in --machines, counted from 0, and their number
    #[arg(long, value_name = "I/N", requires_all = ["machines", "start_at"])]
    slice: Option<String>,
    /// Every machine's name or IPv4 address, in the same order on all. The first writes the report
    #[arg(long, value_name = "A,B,...", value_delimiter = ',', requires = "slice")]
    machines: Vec<String>,
    /// When the founder is launched
    #[arg(long, value_name = "UNIX_TIME", requires = "slice")]
    start_at: Option<f64>,
    /// The first machine listens on this TCP port, and the hosts on the UDP ports that follow it
    #[arg(long, default_value_t = SLICE_PORT, requires = "slice")]
    port: u16,
    /// Times the machines first, and leaves out this many of the slowest
    #[arg(long, value_name = "COUNT", default_value_t = 0, requires = "slice")]
    spare: usize,
}

/// This machine's part in a run.
pub enum Part {
    Whole,
    Slice(Slice),
    LeftOut,
}

pub struct Slice {
    pub index: usize,
    machines: Vec<Ipv4Addr>,
    start_at: f64,
    port: u16,
    /// The same on machines that were given the same run.
    token: u32,
}

/// This machine's contact with the others, before the launch.
pub struct SliceLink {
    /// It is set by the first machine's clock.
    pub clock: LabClock,
    side: Side<Listener, Connections>,
}

pub struct Stream(Side<Collector, Uploader>);

enum Side<First, Other> {
    First(First),
    Other(Other),
}

impl SliceArgs {
    /// Of all the machines together, if they are like this one.
    pub fn cores(&self) -> usize {
        self.machines.len().saturating_sub(self.spare).max(1) * crate::os::cores()
    }

    pub fn resolve(self, scenario: &Scenario) -> Result<Part, LabError> {
        let Some((slice, start_at)) = self.slice.as_ref().zip(self.start_at) else { return Ok(Part::Whole) };
        let usage = |problem: String| Err(LabError::Usage(problem));
        let count = self.machines.len();
        let numbers = slice.split_once('/').and_then(|(index, of)| index.parse().ok().zip(of.parse().ok()));
        let Some((index, _)) = numbers.filter(|&(index, of): &(usize, usize)| index < of && of == count)
        else {
            return usage(format!(
                "--slice {slice} doesn't fit {count} machines; give 0/{count} to {}/{count}",
                count - 1
            ));
        };
        if self.spare >= count {
            return usage(format!("--spare {} leaves none of {count} machines; give fewer", self.spare));
        }
        if count > 1 && scenario.depends_on_state() {
            return usage(
                "storms, and the roles other than founders, work only on one machine; remove those faults"
                    .into(),
            );
        }
        let late_s = unix_time_s() - start_at;
        if !late_s.is_finite() || late_s > SLICE_LATE_MAX_S {
            return usage(format!(
                "--start-at was {late_s:.0} s ago; give a time by which every machine will be ready"
            ));
        }
        let machines = self.machines.iter().map(|name| address_of(name)).collect::<Result<_, _>>()?;
        let run =
            blake3::hash(format!("{} {count} {} {start_at}", scenario.to_toml(), self.spare).as_bytes());
        let token = u32::from_le_bytes(std::array::from_fn(|byte| run.as_bytes()[byte]));
        let mut slice = Slice { index, machines, start_at, port: self.port, token };
        let left_out = if self.spare == 0 { Vec::new() } else { self.choose(&slice)? };
        if left_out.contains(&index) {
            return Ok(Part::LeftOut);
        }
        slice.index -= left_out.iter().filter(|&&machine| machine < index).count();
        let numbered = slice.machines.into_iter().enumerate();
        slice.machines = numbered.filter(|(machine, _)| !left_out.contains(machine)).map(|it| it.1).collect();
        Ok(Part::Slice(slice))
    }

    /// Returns the machines to leave out.
    fn choose(&self, slice: &Slice) -> Result<Vec<usize>, LabError> {
        let Slice { index, port, token, .. } = *slice;
        if index > 0 {
            let left_out = choice::ask(slice.first(), token, index, slice.own_clock());
            return left_out.map_err(|error| slice.no_answer(error));
        }
        let speeds = choice::decide(port, token, self.machines.len(), self.spare, slice.own_clock())
            .map_err(|error| slice.port_taken(error))?;
        for (machine, name) in self.machines.iter().enumerate().skip(1) {
            let speed = speeds.mb_per_s[machine].map(|speed| format!("hashes {speed:.0} MB/s"));
            let fate = if speeds.left_out.contains(&machine) { ", and is left out" } else { "" };
            eprintln!("{name} {}{fate}", speed.as_deref().unwrap_or("said nothing"));
        }
        Ok(speeds.left_out)
    }
}

fn address_of(name: &str) -> Result<Ipv4Addr, LabError> {
    let v4 = |address: SocketAddr| if let IpAddr::V4(ip) = address.ip() { Some(ip) } else { None };
    let found = (name, 0).to_socket_addrs().into_iter().flatten().find_map(v4);
    found.ok_or_else(|| LabError::Usage(format!("can't find the machine `{name}`; give its IPv4 address")))
}

impl Slice {
    pub fn addresses(&self, hosts: u16) -> Result<AddressTable, LabError> {
        let unusable = |why: String| {
            let last = u32::from(self.port) + u32::from(hosts);
            LabError::Usage(format!(
                "can't use ports {} to {last} ({why}); give every machine another --port",
                self.port
            ))
        };
        self.port.checked_add(hosts).ok_or_else(|| unusable("there are none so high".into()))?;
        let table = AddressTable {
            token: self.token,
            machines: self.machines.clone(),
            first_port: self.port + 1,
            hosts,
        };
        table.check_ports(self.index).map_err(|error| unusable(error.to_string()))?;
        Ok(table)
    }

    pub fn connect(&self) -> Result<SliceLink, LabError> {
        let own_clock = self.own_clock();
        if self.index == 0 {
            let listening =
                Listener::open(self.port, self.token, own_clock).map_err(|error| self.port_taken(error))?;
            return Ok(SliceLink { clock: own_clock, side: Side::First(listening) });
        }
        let (lines, clock) = Connections::open(self.first(), self.token, self.index, own_clock)
            .map_err(|error| self.no_answer(error))?;
        Ok(SliceLink { clock, side: Side::Other(lines) })
    }

    fn own_clock(&self) -> LabClock {
        LabClock::showing(unix_time_s() - self.start_at)
    }

    fn first(&self) -> SocketAddr {
        (self.machines[0], self.port).into()
    }

    fn port_taken(&self, error: io::Error) -> LabError {
        let port = self.port;
        LabError::Usage(format!("can't listen on port {port} ({error}); give every machine another --port"))
    }

    fn no_answer(&self, error: io::Error) -> LabError {
        LabError::Usage(format!(
            "the first machine, {}, doesn't answer ({error}); start it with the same scenario and arguments",
            self.first()
        ))
    }
}

impl SliceLink {
    pub fn stream(self, lab: Arc<Lab>) -> Stream {
        Stream(match self.side {
            Side::First(listening) => Side::First(Collector::start(listening, lab)),
            Side::Other(lines) => Side::Other(Uploader::start(lines, lab)),
        })
    }
}

impl Stream {
    /// Once this machine's processes have ended: waits until the first machine has the whole record.
    pub fn finish(self) {
        match self.0 {
            Side::First(collector) => collector.finish(),
            Side::Other(uploader) => uploader.finish(),
        }
    }
}
