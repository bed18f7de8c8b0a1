//! One life of one node or probe: what its process would do in the lab.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use hivemesh_client::Client;
use hivemesh_corpus::Batches;
use hivemesh_history::{NodeRecorder, RunRecord, Usage};
use hivemesh_ids::{PartId, PeerId};
use hivemesh_net::{BackOff, Identity};
use hivemesh_node::{Allowance, Founding, Guest, Node, NodeConfig};
use hivemesh_run::{Invite, Organiser, RunFile};
use hivemesh_scenario::{PlannedMember, Role, Scenario, Storm, probe};
use hivemesh_testbed::Machine;
use hivemesh_train::TrainConfig;
use hivemesh_world::{Socket, World};
use tokio::sync::{Notify, SetOnce};

use crate::card::SimCard;
use crate::limits::POLL_EVERY;
use crate::stand_in::MadeUpWords;

/// A model this narrow is there for its calls, and not to learn. With steps as large as its links allow,
/// a drawn seed took 13 s, mostly in arithmetic.
const TOY_WIDTH: usize = 8;
const TOY_STEP_TOKENS: usize = 16;

/// What all lives of a run share.
pub struct RunContext {
    pub scenario: Scenario,
    pub organiser: Organiser,
    pub record: RunRecord,
    pub text: Bytes,
    /// Whether trainers train and probes call: from time 0, but not through an idle stretch.
    pub working: Switch,
}

/// A flag that can be waited for. A `watch` channel would wake its receivers in a random order.
#[derive(Default)]
pub struct Switch {
    on: AtomicBool,
    flipped: Notify,
}

impl Switch {
    pub fn set(&self, on: bool) {
        if self.on.swap(on, Relaxed) != on {
            self.flipped.notify_waiters();
        }
    }

    pub async fn until(&self, on: bool) {
        while self.on.load(Relaxed) != on {
            self.flipped.notified().await;
        }
    }
}

pub struct Life {
    pub context: Arc<RunContext>,
    pub member: PlannedMember,
    pub founds: bool,
    pub invite: Invite,
    pub bootstrap: Option<PeerId>,
    pub machine: Machine,
    pub world: World,
    pub socket: Arc<dyn Socket>,
    pub recorder: Arc<NodeRecorder>,
    pub mailbox: Mailbox,
}

/// What a life and the simulator pass to each other.
#[derive(Default)]
pub struct Mailbox {
    pub node: OnceLock<Node>,
    pub guest: OnceLock<Guest>,
    pub leave: SetOnce<()>,
    /// The node has left, and has said that its folder may be deleted.
    pub handed_over: AtomicBool,
    pub storm: SetOnce<Storm>,
}

impl Life {
    /// Returns when the process would exit: with an error if that was not the plan.
    pub async fn play(&self) -> Result<(), String> {
        match self.member.role {
            Role::Node { trains } => return self.volunteer(trains).await,
            Role::Probe => {
                let client = self.watcher().await;
                let experts = (0..client.spec().experts()).map(PartId);
                let recorded: Vec<_> =
                    experts.filter(|&part| self.context.record.is_recorded(part)).collect();
                loop {
                    self.context.working.until(true).await;
                    tokio::select! {
                        biased;
                        () = self.context.working.until(false) => {}
                        () = probe::steady(client.clone(), self.context.scenario.traffic.probes, recorded.clone()) => {}
                    }
                }
            }
            Role::StormClient => {
                probe::storm(self.watcher().await, self.mailbox.storm.wait().await.clone()).await
            }
            Role::JoinProbe => self.join_probe().await,
            Role::Sweeper => {
                self.watcher().await;
                std::future::pending().await
            }
        }
        Ok(())
    }

    async fn volunteer(&self, trains: bool) -> Result<(), String> {
        let RunContext { scenario, organiser, record, text, .. } = &*self.context;
        let spec = &record.setup().spec;
        let run = RunFile {
            train_s: Some(scenario.train_s),
            councils: scenario.swarm.councils,
            ..RunFile::new(&scenario.name, spec.clone())
        };
        let cpu_cores = scenario.swarm.cores_per_node.map(|cores| cores as f32);
        let [disk_bytes, memory_bytes] =
            [scenario.swarm.disk_mb, scenario.swarm.memory_mb].map(|mb| Some((mb? * 1e6) as u64));
        let (batches, step_tokens_max): (Arc<dyn Batches>, _) = match scenario.stands_for {
            Some(_) => (Arc::new(MadeUpWords { vocab: spec.vocab }), None),
            None => (Arc::new(text.clone()), (spec.width <= TOY_WIDTH).then_some(TOY_STEP_TOKENS)),
        };
        let config = NodeConfig {
            founding: self.founds.then(|| Founding { organiser: organiser.clone(), run }),
            train: trains,
            start_paused: true,
            steps: TrainConfig { step_tokens_max },
            accelerator: scenario
                .swarm
                .card_speed
                .map(|speed| Arc::new(SimCard::new(&self.world, speed)) as _),
            batches: Some(batches),
            allowance: Allowance {
                cpu_cores,
                disk_bytes,
                memory_bytes,
                back_off: BackOff::OnDelay,
                flows: self.member.access.table_size.map(|flows| flows as usize),
                ..Allowance::default()
            },
            ..NodeConfig::new(Identity::from_seed(self.member.key), self.invite.clone())
        };
        let serve = async {
            let node = Node::start(self.world.clone(), self.socket.clone(), config).await;
            let node = node.map_err(|error| error.to_string())?;
            let node = self.mailbox.node.get_or_init(|| node);
            loop {
                for working in [true, false] {
                    self.context.working.until(working).await;
                    node.set_training(working);
                }
            }
        };
        tokio::select! {
            biased;
            _ = self.mailbox.leave.wait() => {}
            failed = serve => return failed,
        }
        if let Some(node) = self.mailbox.node.get() {
            self.mailbox.handed_over.store(node.leave().await, Relaxed);
        }
        Ok(())
    }

    async fn join_probe(&self) {
        let Some((bootstrap, started_s)) = self.bootstrap.zip(self.context.record.now_s()) else { return };
        let note = |part, answered| self.recorder.join(part, started_s, bootstrap, answered);
        let experts = self.context.record.setup().spec.experts();
        probe::join(&self.world, self.world.now(), experts, async { Some(self.connect().await) }, note).await;
    }

    async fn watcher(&self) -> Client {
        let client = self.connect().await;
        client.watch_all();
        client
    }

    /// Keeps trying, as someone with an invite would.
    async fn connect(&self) -> Client {
        loop {
            let (socket, identity) = (self.socket.clone(), Identity::from_seed(self.member.key));
            match hivemesh_node::connect(self.world.clone(), socket, identity, &self.invite).await {
                Ok(guest) => return self.mailbox.guest.get_or_init(|| guest).client.clone(),
                Err(_) => self.world.sleep(POLL_EVERY).await,
            }
        }
    }

    pub fn client(&self) -> Option<&Client> {
        self.mailbox.node.get().map(Node::client).or(self.mailbox.guest.get().map(|guest| &guest.client))
    }

    pub fn sample(&self) {
        for (direction, bytes) in self.machine.take_dropped_bytes() {
            self.world.meter().count("bytes_dropped", direction, bytes);
        }
        let usage = Usage { cpu_s: self.world.process_time().as_secs_f64(), ..Usage::default() };
        self.recorder.sample(&self.world.meter().readings(), self.context.scenario.stands_for.map(|_| usage));
        self.mailbox.node.get().inspect(|node| self.recorder.visits(&node.client().visits_by_part()));
    }
}
