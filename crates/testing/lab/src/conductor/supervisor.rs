//! Starts, stops and mistreats one host's process and disk. Actions for one host are carried out one at a time, and
//! those for different hosts concurrently.

use std::fs::{self, File};
use std::io;
use std::process::{ExitStatus, Stdio};
use std::sync::Arc;
use std::time::Duration;

use hivemesh_history::FaultEvent;
use hivemesh_links::Host;
use hivemesh_scenario::{Action, DiskLeft, Ending, Start};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdin, ChildStdout};
use tokio::sync::{Notify, mpsc};
use tokio::time::{Instant, timeout};

use super::disks;
use super::lab::Lab;
use crate::ipc::{self, FromMember, ToMember};
use crate::limits::PAUSE_NOTICE_MAX;
use crate::os;
use crate::unsynced::Unsynced;

/// A node that hasn't handed over by then is killed, as its owner would do.
const LEAVE_MAX: Duration = Duration::from_secs(90);

pub enum Instruction {
    Action(Action),
    Tell(ToMember),
}

struct Supervisor {
    lab: Arc<Lab>,
    host: Host,
    life: Option<Life>,
}

struct Life {
    child: Child,
    /// Lines for its input. A paused process doesn't read, and the supervisor must not wait for it.
    lines: mpsc::UnboundedSender<String>,
    ready: Arc<Notify>,
    paused: bool,
    /// Once it has been asked to leave: when its time is up, and what becomes of its disk.
    leaving: Option<(Instant, DiskLeft)>,
}

/// Runs until the sender is dropped, and then kills the process. The queue is bounded by the plan.
pub async fn supervise(lab: Arc<Lab>, host: Host, mut instructions: mpsc::UnboundedReceiver<Instruction>) {
    let mut supervisor = Supervisor { lab, host, life: None };
    loop {
        let done = tokio::select! {
            biased;
            status = ended(&mut supervisor.life) => supervisor.reap(status).await,
            instruction = instructions.recv() => match instruction {
                Some(Instruction::Action(action)) => supervisor.carry_out(action).await,
                Some(Instruction::Tell(command)) => { supervisor.tell(&command); continue; }
                None => break,
            },
        };
        if let Err(error) = done {
            supervisor
                .lab
                .void(format!("the lab could not carry out an action for host {}: {error}", host.0));
        }
    }
    if let Some(mut life) = supervisor.life {
        let _already_dead = life.child.kill().await;
    }
}

/// Waits for the process to exit. `None` if it was asked to leave and has not done so in time.
async fn ended(life: &mut Option<Life>) -> Option<ExitStatus> {
    match life {
        None => std::future::pending().await,
        Some(Life { child, leaving: None, .. }) => child.wait().await.ok(),
        Some(Life { child, leaving: Some((limit, _)), .. }) => {
            tokio::time::timeout_at(*limit, child.wait()).await.ok()?.ok()
        }
    }
}

impl Supervisor {
    async fn carry_out(&mut self, action: Action) -> io::Result<()> {
        let (disk, host) = (self.lab.folder.disk(self.host), self.host);
        match action {
            Action::Start(_, start) => {
                if self.life.is_some() {
                    self.reap(None).await?;
                }
                self.start(start)?;
            }
            Action::Stop(_, Ending::Leave, left) if self.life.is_some() => {
                self.resume()?;
                self.tell(&ToMember::Leave);
                let limit = Instant::now() + self.lab.clock.real(LEAVE_MAX);
                self.life.iter_mut().for_each(|life| life.leaving = Some((limit, left)));
            }
            Action::Stop(_, ending, left) => {
                self.kill().await?;
                if ending == Ending::PowerLoss {
                    self.note(FaultEvent::PowerLoss);
                    let unsynced = Unsynced { disk, notes: self.lab.folder.unsynced(host) };
                    tokio::task::spawn_blocking(move || unsynced.drop_all()).await??;
                }
                self.leave_disk(left).await?;
            }
            Action::Pause { freeze_clock, .. } => self.pause(freeze_clock).await?,
            Action::Resume(_) => self.resume()?,
            Action::Set(_, condition) => {
                self.lab.observed.lock().process(self.host).ever_held_up |= condition.cpu_factor < 1.0;
                self.tell(&ToMember::Set(condition));
            }
            Action::Storm(_, storm) => self.tell(&ToMember::Storm(storm)),
            Action::CopyDisk(_, copy) => {
                let copy = self.lab.folder.disk_copy(host, copy);
                self.at_one_instant(move || disks::copy(&disk, &copy)).await?;
            }
            Action::CorruptDisk(_, seed) => {
                self.note(FaultEvent::DiskCorrupt);
                self.at_one_instant(move || disks::corrupt(&disk, seed)).await?;
            }
            Action::Announce { kind, lasts, .. } => {
                self.lab.log.fault_for(self.lab.peer(host), kind, lasts.as_secs_f64());
            }
            Action::Internet(internet) => self.tell(&ToMember::Internet(internet)),
        }
        Ok(())
    }

    fn start(&mut self, start: Start) -> io::Result<()> {
        let (lab, host) = (&self.lab, self.host);
        if start.life == 0 {
            lab.log.member(lab.peer(host), lab.plan.member(host).info());
        }
        let program = os::own_program()?;
        self.note(FaultEvent::Up);
        let (lines, queued) = mpsc::unbounded_channel();
        let _receiver_is_alive = lines.send(ipc::line(&lab.launch(host, start)));

        let log = lab.folder.log(host);
        log.parent().map_or(Ok(()), fs::create_dir_all)?;
        let mut command = tokio::process::Command::new(program);
        command.args(["lab", "member"]).stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        if lab.record.setup().hollow {
            // The allocator otherwise keeps freed memory, which is a quarter of a hollow node's.
            command.env("MIMALLOC_PURGE_DELAY", "0");
        }
        os::detach(command.stderr(File::options().create(true).append(true).open(log)?));
        let mut child = command.spawn()?;

        let ready = Arc::new(Notify::new());
        let (input, output) = child.stdin.take().zip(child.stdout.take()).ok_or(io::ErrorKind::BrokenPipe)?;
        tokio::spawn(write_input(input, queued));
        tokio::spawn(listen(output, lab.clone(), host, ready.clone()));
        let process = &mut lab.observed.lock().processes[host.index()];
        (process.running, process.ever_started, process.heartbeat) = (true, true, Default::default());
        self.life = Some(Life { child, lines, ready, paused: false, leaving: None });
        Ok(())
    }

    async fn kill(&mut self) -> io::Result<()> {
        let Some(mut life) = self.life.take() else { return Ok(()) };
        self.lab.observed.lock().process(self.host).running = false;
        life.child.start_kill()?;
        // The process stops at the signal, though a busy machine can take most of a second to free its memory.
        self.note(FaultEvent::Down);
        life.child.wait().await.map(drop)
    }

    /// The process has ended by itself with `status`, or must now be made to.
    async fn reap(&mut self, status: Option<ExitStatus>) -> io::Result<()> {
        let (lab, host) = (&self.lab, self.host);
        let leaving = self.life.as_ref().and_then(|life| life.leaving);
        let may_end = leaving.is_some() || !lab.plan.member(host).is_node();
        match status {
            Some(status) if !(status.success() && may_end) => {
                let why = format!("{status}: {}", last_log_lines(&lab.folder.log(host)));
                lab.log.unplanned_exit(lab.peer(host), &why);
                let mut observed = lab.observed.lock();
                observed.warnings.push(format!("host {} ended by itself, with {why}", host.0));
                observed.process(host).running = false;
                self.life = None;
            }
            Some(_) => {
                lab.observed.lock().process(host).running = false;
                self.life = None;
                self.note(FaultEvent::Down);
            }
            None => self.kill().await?,
        }
        self.leave_disk(leaving.map_or(DiskLeft::Own, |(_, left)| left)).await
    }

    async fn leave_disk(&self, left: DiskLeft) -> io::Result<()> {
        let (fault, replacement) = match left {
            DiskLeft::Own => return Ok(()),
            DiskLeft::Stale(copy) => {
                (FaultEvent::DiskStale, Some(self.lab.folder.disk_copy(self.host, copy)))
            }
            DiskLeft::Empty => (FaultEvent::DiskLost, None),
        };
        self.note(fault);
        let disk = self.lab.folder.disk(self.host);
        tokio::task::spawn_blocking(move || disks::replace(&disk, replacement.as_deref())).await?
    }

    async fn pause(&mut self, freeze_clock: bool) -> io::Result<()> {
        let Some(ready) = self.life.as_ref().map(|life| life.ready.clone()) else { return Ok(()) };
        self.note(FaultEvent::Paused);
        self.lab.observed.lock().process(self.host).ever_held_up = true;
        self.tell(&ToMember::Pause { freeze_clock });
        let _or_go_ahead = timeout(PAUSE_NOTICE_MAX, ready.notified()).await;
        self.set_stopped(true)
    }

    fn resume(&mut self) -> io::Result<()> {
        if self.life.as_ref().is_some_and(|life| life.paused) {
            self.tell(&ToMember::Resume);
            self.set_stopped(false)?;
            self.note(FaultEvent::Resumed);
        }
        Ok(())
    }

    fn set_stopped(&mut self, stopped: bool) -> io::Result<()> {
        let Some(life) = &mut self.life else { return Ok(()) };
        life.paused = stopped;
        life.child.id().map_or(Ok(()), |process_id| os::set_stopped(process_id, stopped))
    }

    /// Stops the process while `job` runs. Otherwise a copy could mix files that never existed together.
    async fn at_one_instant(
        &mut self,
        job: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let runs = os::CAN_PAUSE && self.life.as_ref().is_some_and(|life| !life.paused);
        runs.then(|| self.set_stopped(true)).transpose()?;
        let done = tokio::task::spawn_blocking(job).await;
        runs.then(|| self.set_stopped(false)).transpose()?;
        done?
    }

    fn tell(&self, command: &ToMember) {
        self.life.iter().for_each(|life| drop(life.lines.send(ipc::line(command))));
    }

    fn note(&self, fault: FaultEvent) {
        self.lab.log.fault(self.lab.peer(self.host), fault);
    }
}

async fn write_input(mut input: ChildStdin, mut lines: mpsc::UnboundedReceiver<String>) {
    while let Some(line) = lines.recv().await
        && input.write_all(line.as_bytes()).await.is_ok()
    {}
}

async fn listen(output: ChildStdout, lab: Arc<Lab>, host: Host, ready: Arc<Notify>) {
    let mut lines = BufReader::new(output).lines();
    while let Ok(Some(line)) = lines.next_line().await {
        let observed = &mut *lab.observed.lock();
        match serde_json::from_str(&line) {
            Ok(FromMember::Ready) => ready.notify_one(),
            Ok(FromMember::Callable(share)) => observed.callable_share = Some(share),
            Ok(FromMember::Heartbeat(mut heartbeat)) => {
                observed.punctuality += heartbeat.punctuality;
                heartbeat.councils.iter().for_each(|(council, voters)| lab.log.voters(*council, voters));
                observed.voters.extend(std::mem::take(&mut heartbeat.councils));
                observed.process(host).heartbeat = heartbeat;
            }
            Err(_) => {}
        }
    }
}

fn last_log_lines(log: &std::path::Path) -> String {
    let text = fs::read_to_string(log).unwrap_or_default();
    let lines: Vec<_> = text.lines().filter(|line| !line.is_empty() && !line.starts_with("note:")).collect();
    lines[lines.len().saturating_sub(2)..].join(" ")
}
