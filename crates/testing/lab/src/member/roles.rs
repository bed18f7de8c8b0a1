//! What each kind of process does with its machine.

use std::sync::{Arc, OnceLock};
use std::time::UNIX_EPOCH;

use hivemesh_client::Client;
use hivemesh_corpus::{FileBatches, Token, Tokens};
use hivemesh_history::LivePoint;
use hivemesh_ids::PartId;
use hivemesh_net::BackOff;
use hivemesh_node::{Allowance, Founding, Guest, Node, NodeConfig, Point};
use hivemesh_run::{Invite, Organiser, RunFile, Validation};
use hivemesh_scenario::{Role, probe};

use super::export::{self, ExportFn};
use super::{LabMachine, Outcome, report};
use crate::ipc::{self, FromMember, Heartbeat, Launch};
use crate::limits::{FORMING_HEARTBEAT, LAST_CALLS};

/// Each process samples its meter this often, in the run's time, and a trainer its visits less often.
const SAMPLE_EVERY_S: f64 = 5.0;
const VISITS_EVERY_S: f64 = 30.0;
const _: () = assert!(VISITS_EVERY_S % SAMPLE_EVERY_S == 0.0, "visits are recorded along with a sample");

/// What the process has become, once it has joined.
enum Joined {
    Node(Node),
    Guest(Box<Guest>),
}

pub async fn play(machine: &LabMachine, export: ExportFn) -> Outcome {
    let joined = OnceLock::new();
    let role = async {
        match machine.launch.member.role {
            Role::Node { trains } => return volunteer(machine, trains, &joined).await,
            Role::Probe => steady_probe(machine, &joined).await,
            Role::StormClient => storm_client(machine, &joined).await,
            Role::JoinProbe => join_probe(machine, &joined).await,
            Role::Sweeper => return sweeper(machine, &joined, export).await,
        }
        Ok(())
    };
    let outcome = tokio::select! {
        outcome = role => outcome,
        never = keep_reporting(machine, &joined) => never,
    };
    machine.sample();
    outcome
}

async fn volunteer(machine: &LabMachine, trains: bool, joined: &OnceLock<Joined>) -> Outcome {
    let launch @ Launch { member, start, setup, folder, .. } = &machine.launch;
    let founding = (member.host.0 == 0 && start.life == 0).then(|| Founding {
        organiser: Organiser::from_seed(launch.organiser_key),
        run: RunFile {
            train_s: Some(setup.train_s),
            councils: launch.swarm.councils,
            validation: launch
                .validate_every_s
                .map(|every_s| Validation { every_s, ..Validation::default() }),
            ..RunFile::new(&setup.name, setup.spec.clone())
        },
    });
    let cpu_cores = launch.swarm.cores_per_node.map(|cores| cores as f32);
    let config = NodeConfig {
        founding,
        train: trains,
        start_paused: true,
        batches: Some(Arc::new(FileBatches::open(&folder.corpus(), Tokens::width_for(setup.spec.vocab))?)),
        held_out: launch.validate_every_s.and_then(|_| held_out(launch)),
        allowance: Allowance {
            cpu_cores,
            disk_bytes: launch.disk_bytes(),
            memory_bytes: launch.swarm.memory_mb.map(|mb| (mb * 1e6) as u64),
            back_off: BackOff::OnDelay,
            flows: member.access.table_size.map(|flows| flows as usize),
            ..Allowance::default()
        },
        ..NodeConfig::new(ipc::identity(member), invite(launch))
    };
    let node = tokio::select! {
        node = Node::start(machine.world.clone(), machine.socket.clone(), config) => node?,
        () = machine.leave.notified() => return Ok(()),
    };
    joined.get_or_init(|| Joined::Node(node.clone()));
    let train = async {
        machine.until(0.0).await;
        node.set_training(true);
        std::future::pending().await
    };
    tokio::select! {
        never = train => never,
        () = machine.leave.notified() => {}
    }
    node.leave().await;
    Ok(())
}

fn held_out(launch: &Launch) -> Option<Arc<[Token]>> {
    Some(Token::FORMAT.decode(&std::fs::read(launch.folder.held_out()).ok()?).ok()?.into())
}

async fn steady_probe(machine: &LabMachine, joined: &OnceLock<Joined>) {
    let client = connect(machine, joined).await;
    client.watch_all();
    let recorded = |count| (0..count).map(PartId).filter(|&part| machine.record.is_recorded(part)).collect();
    let (experts, parts) = (recorded(client.spec().experts()), recorded(client.spec().parts()));
    let Some(Joined::Guest(guest)) = joined.get() else { return };
    machine.until(0.0).await;
    let reads = probe::reads(Guest::clone(guest), machine.recorder.clone(), parts);
    futures::future::join(probe::steady(client, machine.launch.probes, experts), reads).await;
}

async fn storm_client(machine: &LabMachine, joined: &OnceLock<Joined>) {
    let client = connect(machine, joined).await;
    client.watch_all();
    probe::storm(client, machine.storm.wait().await.clone()).await;
    tokio::time::sleep(machine.launch.clock.real(LAST_CALLS)).await;
}

async fn join_probe(machine: &LabMachine, joined: &OnceLock<Joined>) {
    let LabMachine { launch, world, recorder, .. } = machine;
    let Some(bootstrap) = launch.bootstrap else { return };
    let started = world.now() - crate::clock::seconds(launch.clock.now_s() - launch.spawned_s);
    let started_s = launch.spawned_s - machine.zero_s.wait().await;
    let client = async { Some(connect(machine, joined).await) };
    let note = |part, answered| recorder.join(part, started_s, bootstrap, answered);
    probe::join(world, started, launch.setup.spec.experts(), client, note).await;
}

async fn sweeper(machine: &LabMachine, joined: &OnceLock<Joined>, export: ExportFn) -> Outcome {
    let client = connect(machine, joined).await;
    client.watch_all();
    machine.until(machine.launch.setup.train_s).await;
    let Some(Joined::Guest(guest)) = joined.get() else { return Ok(()) };
    let councils = guest.archive.stopped_councils(probe::COUNCILS_AWAITED);
    let (callable, stopped) = tokio::join!(probe::reachability_sweep(&client), councils);
    machine.recorder.councils_stopped(stopped.len());
    report(&FromMember::Callable(callable));
    export::run(machine, guest, &invite(&machine.launch), export).await
}

fn invite(launch: &Launch) -> Invite {
    Organiser::from_seed(launch.organiser_key)
        .invite(launch.start.invited_by.iter().map(|&(_, address)| address))
}

/// Keeps trying, as someone with an invite would.
async fn connect(machine: &LabMachine, joined: &OnceLock<Joined>) -> Client {
    let LabMachine { launch, world, socket, .. } = machine;
    loop {
        match hivemesh_node::connect(
            world.clone(),
            socket.clone(),
            ipc::identity(&launch.member),
            &invite(launch),
        )
        .await
        {
            Ok(guest) => return joined.get_or_init(|| Joined::Guest(guest.into())).client().clone(),
            Err(error) => eprintln!("can't join yet: {error}"),
        }
        tokio::time::sleep(launch.clock.real(FORMING_HEARTBEAT)).await;
    }
}

/// Tells the lab how the process is doing, and the record what it has done.
async fn keep_reporting(machine: &LabMachine, joined: &OnceLock<Joined>) -> ! {
    let heartbeat = || {
        let mut heartbeat = joined.get().map(Joined::heartbeat).unwrap_or_default();
        if machine.launch.setup.hollow {
            (heartbeat.train_bits_per_token, heartbeat.live_bpb) = (None, None);
        }
        report(&FromMember::Heartbeat(Heartbeat {
            punctuality: machine.socket.take_punctuality(),
            ..heartbeat
        }));
    };
    while tokio::time::timeout(FORMING_HEARTBEAT, machine.zero_s.wait()).await.is_err() {
        heartbeat();
    }
    let end_s = machine.launch.setup.train_s;
    let (mut due_s, mut curve) = (-1.0, Vec::new());
    while due_s < end_s {
        let now_s = machine.record.now_s().unwrap_or_default().max(due_s);
        due_s = (((now_s / SAMPLE_EVERY_S).floor() + 1.0).max(0.0) * SAMPLE_EVERY_S).min(end_s);
        machine.until(due_s).await;
        machine.sample();
        heartbeat();
        let Some(Joined::Node(node)) = joined.get() else { continue };
        if due_s % VISITS_EVERY_S == 0.0 || due_s == end_s {
            machine.recorder.visits(&node.client().visits_by_part());
        }
        if !machine.launch.setup.hollow {
            let recorded = std::mem::replace(&mut curve, node.progress().curve);
            curve
                .iter()
                .filter(|point| !recorded.contains(point))
                .for_each(|point| record_point(machine, point));
        }
    }
    std::future::pending().await
}

fn record_point(machine: &LabMachine, &Point { unix_s, tokens, bits_per_byte, scorers, .. }: &Point) {
    let Some(bits_per_byte) = bits_per_byte.map(f64::from) else { return };
    let age_s =
        machine.world.wall().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64() - unix_s as f64;
    machine.recorder.live_point(LivePoint { unix_s, age_s, tokens, bits_per_byte, scorers });
}

impl Joined {
    fn client(&self) -> &Client {
        match self {
            Self::Node(node) => node.client(),
            Self::Guest(guest) => &guest.client,
        }
    }

    fn heartbeat(&self) -> Heartbeat {
        let knows_all = || self.client().available_experts().len() == self.client().spec().experts() as usize;
        let Self::Node(node) = self else {
            return Heartbeat { settled: knows_all(), ..Heartbeat::default() };
        };
        let custody = node.custody().status();
        let led = || custody.replicas.iter().filter(|replica| replica.leads);
        Heartbeat {
            settled: led().all(|replica| replica.settled) && (node.trainer().is_none() || knows_all()),
            parts_owned: custody.owned.len(),
            councils: led().map(|replica| (replica.council, replica.voters.clone())).collect(),
            train_bits_per_token: node.trainer().and_then(|trainer| trainer.status().bits_per_token),
            live_bpb: node.progress().latest().and_then(|point| Some((point.tokens, point.bits_per_byte?))),
            ..Heartbeat::default()
        }
    }
}
