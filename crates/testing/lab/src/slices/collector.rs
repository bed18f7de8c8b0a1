//! On the first machine: stores what the others send, and notices when one is lost.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufReader, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::sync::{Arc, OnceLock};
use std::thread;

use hivemesh_links::Host;
use parking_lot::RwLock;

use super::frame::{Channel, Frame, RECORD_FOLDERS};
use crate::clock::LabClock;
use crate::conductor::Lab;
use crate::limits::SILENCE_MAX;

/// Answers requests for the time from the start, and stores what arrives once the run has been set up.
pub struct Listener(Arc<Server>);

pub struct Collector(Arc<Server>);

struct Server {
    token: u32,
    clock: LabClock,
    lab: OnceLock<Arc<Lab>>,
    /// Each slice's connection holds it for reading until that slice has ended or is lost.
    open: RwLock<()>,
}

impl Listener {
    pub fn open(port: u16, token: u32, clock: LabClock) -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, port))?;
        let server = Arc::new(Server { token, clock, lab: OnceLock::new(), open: RwLock::new(()) });
        let listening = Self(server.clone());
        thread::spawn(move || {
            for socket in listener.incoming().flatten() {
                let server = server.clone();
                thread::spawn(move || server.serve(socket));
            }
        });
        Ok(listening)
    }
}

impl Collector {
    pub fn start(Listener(server): Listener, lab: Arc<Lab>) -> Self {
        server.lab.get_or_init(|| lab);
        Self(server)
    }

    pub fn finish(self) {
        let (_all_closed, lab) = (self.0.open.write(), self.0.lab.wait());
        let absent =
            (1..lab.addresses.machines.len()).find(|&machine| lab.observed.lock().heard_s[machine].is_none());
        absent
            .into_iter()
            .for_each(|machine| lab.void(format!("slice {machine} never reported to the first machine")));
    }
}

impl Server {
    fn serve(&self, socket: TcpStream) -> io::Result<()> {
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(SILENCE_MAX))?;
        let mut socket = BufReader::new(socket);
        let Frame::Hello { token, machine, channel } = Frame::read(&mut socket)? else { return Ok(()) };
        if token != self.token {
            return Ok(());
        }
        if channel == Channel::Checkpoints {
            return self.request_checkpoints(&mut socket, machine);
        }
        let mut exposed_hosts = Vec::new();
        let _open = self.open.read();
        if let Err(error) = self.file(&mut socket, machine, &mut exposed_hosts) {
            self.give_up(machine, &exposed_hosts, &error);
            // A machine that sends more was only cut off, and not lost, so the run is void.
            drop(_open);
            socket.get_ref().set_read_timeout(None)?;
            if io::BufRead::fill_buf(&mut socket).is_ok_and(|more| !more.is_empty()) {
                self.lab.wait().void(format!("slice {machine} was given up for lost, and was only cut off"));
            }
        }
        Ok(())
    }

    /// Runs until the scorer has no more to read. Whether the machine is alive is judged by its other connection.
    fn request_checkpoints(&self, socket: &mut BufReader<TcpStream>, machine: usize) -> io::Result<()> {
        for (copy, reply) in self.lab.wait().remote_disks.open(machine) {
            Frame::Want(copy).write(socket.get_mut())?;
            let Frame::Checkpoint(bytes) = Frame::read(socket)? else { break };
            let _unless_interrupted = reply.send(bytes);
        }
        Ok(())
    }

    fn file(
        &self,
        socket: &mut BufReader<TcpStream>,
        machine: usize,
        exposed_hosts: &mut Vec<Host>,
    ) -> io::Result<()> {
        let mut begun = BTreeSet::new();
        loop {
            let frame = Frame::read(socket)?;
            if frame == Frame::Time {
                socket.get_mut().write_all(&self.clock.now_s().to_le_bytes())?;
                continue;
            }
            let lab = self.lab.wait();
            let theirs =
                |host: Host| host.0 < lab.addresses.hosts && lab.addresses.machine_of(host) == machine;
            let filed = match frame {
                Frame::End => return Ok(()),
                Frame::Alive(hosts) if hosts.iter().all(|&host| theirs(host)) => {
                    *exposed_hosts = hosts;
                    self.hear(machine);
                    Ok(())
                }
                Frame::Append { folder_index, name, bytes } if folder_index < RECORD_FOLDERS.len() => {
                    self.hear(machine);
                    // Four thousand nodes write 14,000 files, which is more than many systems let a process keep open.
                    let path = lab.folder.root().join(RECORD_FOLDERS[folder_index]).join(name.as_str());
                    let file = File::options().append(true).create_new(begun.insert(path.clone())).open(path);
                    file.and_then(|mut file| file.write_all(&bytes))
                }
                _ => Err(io::ErrorKind::InvalidData.into()),
            };
            filed.inspect_err(|error| lab.void(format!("can't file what slice {machine} sent: {error}")))?;
        }
    }

    fn hear(&self, machine: usize) {
        let lab = self.lab.wait();
        if let Some(heard_s) = lab.observed.lock().heard_s.get_mut(machine) {
            *heard_s = Some(lab.clock.now_s());
        }
    }

    /// Its nodes count as crashed, with their disks lost, from when it was last heard.
    fn give_up(&self, machine: usize, exposed_hosts: &[Host], error: &io::Error) {
        let lab = self.lab.wait();
        let heard_s = lab.observed.lock().heard_s.get(machine).copied().flatten();
        let Some(lost_s) = heard_s.zip(lab.zero_s.get()).map(|(heard_s, zero_s)| heard_s - zero_s) else {
            return lab.void(format!("slice {machine} was lost before time 0 ({error})"));
        };
        exposed_hosts.iter().for_each(|&host| lab.log.lost(lab.peer(host), lost_s));
        let warning =
            format!("slice {machine} was lost at {lost_s:.1} s, with {} hosts", exposed_hosts.len());
        lab.observed.lock().warnings.push(warning);
    }
}
