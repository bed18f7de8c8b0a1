//! What a node's three roles share: its [owner](crate::owner), its [holder](crate::holder) and its
//! [memberships](crate::membership). Whatever only one of them changes is kept by that one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;
use hivemesh_net::{Rpc, Signature};
use hivemesh_trust::Chain;
use hivemesh_world::World;
use parking_lot::Mutex;
use rand::Rng as _;

use crate::allowance::PastRates;
use crate::checkpoint_store::CheckpointStore;
use crate::config::Layout;
use crate::directory::Directory;
use crate::limits::{MEMBER_TICK, SLOW_CALL_TIME};
use crate::other_councils::OtherCouncils;
use crate::retrieve::Retriever;
use crate::slow_link::SlowLink;
use crate::state_machine::Command;
use crate::{CustodyConfig, PartHost, SnapshotOrders};

pub struct Context {
    pub config: CustodyConfig,
    pub layout: Layout,
    pub directory: Directory,
    pub other_councils: OtherCouncils,
    pub host: Arc<dyn PartHost>,
    /// Only the holder writes checkpoints to it. The others ask whether the disk works.
    pub store: Arc<CheckpointStore>,
    pub retriever: Retriever,
    /// The organiser's latest orders, which come from outside custody.
    pub orders: Mutex<SnapshotOrders>,
    /// The last rollback among them, as the organiser signed it.
    pub signed_rollback: Mutex<bytes::Bytes>,
    pub past_rates: Mutex<PastRates>,
    /// If this node founded the run on an import, and had some of that when it started.
    pub founding_chain: Mutex<Option<Chain>>,
    /// It is updated with each report to a leader.
    pub link: Mutex<SlowLink>,
    /// The members that each council's leader last said were silent, for the next report to it.
    pub silent_members: Mutex<BTreeMap<u16, Vec<PeerId>>>,
    /// A random number that is drawn at each start. Parts are given to a life, so no epoch outlasts a restart.
    pub life: u64,
    pub started: Instant,
}

impl Context {
    pub fn new(
        config: CustodyConfig,
        directory: Directory,
        other_councils: OtherCouncils,
        store: Arc<CheckpointStore>,
        host: Arc<dyn PartHost>,
    ) -> Arc<Self> {
        Arc::new(Self {
            layout: config.layout(),
            life: directory.world().rng().random(),
            started: directory.world().now(),
            retriever: Retriever::new(directory.clone()),
            link: Mutex::default(),
            orders: Mutex::default(),
            silent_members: Mutex::default(),
            signed_rollback: Mutex::default(),
            past_rates: Mutex::default(),
            founding_chain: Mutex::default(),
            config,
            directory,
            other_councils,
            host,
            store,
        })
    }

    pub fn world(&self) -> &World {
        self.directory.world()
    }

    pub fn id(&self) -> PeerId {
        self.directory.net.id()
    }

    pub fn uptime(&self) -> Duration {
        self.world().since(self.started)
    }

    /// This node's signature on a command that its leader is to put in the log.
    pub fn sign(&self, council: u16, generation: u32, command: Command) -> Option<Signature> {
        command.signed(self.layout.scope(council, generation), self.directory.net.identity()).signature
    }

    /// Makes one call to the council's leader, and gives it up if another leader takes over. A failure never returns at
    /// once, so a caller can retry in a loop.
    pub async fn ask_leader<R: Rpc<Reply = Option<T>>, T>(&self, council: u16, request: &R) -> Option<T> {
        self.ask_leader_within(council, request, SLOW_CALL_TIME).await
    }

    pub async fn ask_leader_within<R: Rpc<Reply = Option<T>>, T>(
        &self,
        council: u16,
        request: &R,
        limit: Duration,
    ) -> Option<T> {
        let (rank, leader) = (self.directory.rank(council), self.directory.leader(council));
        let pause = self.world().sleep(MEMBER_TICK);
        let ask = async { self.directory.call(leader?, request, limit).await.ok()? };
        let leader_changes = async {
            while self.directory.rank(council) == rank {
                self.world().sleep(MEMBER_TICK).await;
            }
        };
        let reply = tokio::select! {
            biased;
            reply = ask => reply,
            () = leader_changes => None,
        };
        if reply.is_none() {
            pause.await;
        }
        reply
    }
}
