//! Nodes that answer any call with as many bytes as it asks for.

use std::time::Duration;

use bytes::Bytes;
use hivemesh_links::Nat;
use hivemesh_net::{CallError, Class, Identity, Net, NetConfig, Purpose, Rpc};
use hivemesh_testbed::{Machine, Testbed};
use serde::{Deserialize, Serialize};

pub const SECRET: [u8; 32] = [7; 32];
pub const DEADLINE: Duration = Duration::from_secs(3);

pub const CONTROL: u8 = 0;
pub const CALL: u8 = 1;
pub const BULK: u8 = 2;

pub fn s(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}

#[derive(Serialize, Deserialize)]
pub struct Echo<const CLASS: u8> {
    pub body: Bytes,
    pub reply_bytes: usize,
}

impl<const CLASS: u8> Rpc for Echo<CLASS> {
    type Reply = Bytes;
    const METHOD: u8 = CLASS;
    const CLASS: Class = [Class::Control, Class::Call, Class::Bulk][CLASS as usize];
    const PURPOSE: Purpose = [Purpose::Custody, Purpose::Calls, Purpose::Saves][CLASS as usize];
    const BYTES_MAX: usize = 40 << 20;
    const REPLY_BYTES_MAX: usize = 40 << 20;
}

/// No two nearby pieces are alike, so a piece in the wrong place shows.
pub fn pattern(bytes: usize) -> Bytes {
    let period: [u8; 251] = std::array::from_fn(|index| index as u8);
    Bytes::from(period.repeat(bytes.div_ceil(period.len()))).slice(..bytes)
}

#[derive(Clone)]
pub struct Node {
    pub machine: Machine,
    pub net: Net,
    bed: Testbed,
}

impl Node {
    pub fn new(bed: &Testbed) -> Self {
        Self::boot(bed, bed.machine(), |_| {})
    }

    /// A machine keeps its key across restarts.
    pub fn boot(bed: &Testbed, machine: Machine, adjust: impl FnOnce(&mut NetConfig)) -> Self {
        let (world, socket) = machine.boot();
        let mut config = NetConfig::new(Self::identity_of(&machine), SECRET);
        adjust(&mut config);
        let net = Net::start(world, socket, config).expect("the configuration is fixed");
        serve::<CONTROL>(&net);
        serve::<CALL>(&net);
        serve::<BULK>(&net);
        Self { machine, net, bed: bed.clone() }
    }

    pub fn identity_of(machine: &Machine) -> Identity {
        Identity::from_seed(*blake3::hash(&machine.index().to_le_bytes()).as_bytes())
    }

    pub fn restart(&self) -> Self {
        Self::boot(&self.bed, self.machine.clone(), |_| {})
    }

    pub fn learn(&self, other: &Self) {
        assert!(self.net.learn(other.net.contact()));
    }

    /// Connects to each, and lets the round trips become known.
    pub async fn meet(&self, others: &[Self]) {
        others.iter().for_each(|other| self.learn(other));
        for _ in 0..3 {
            let calls = others.iter().map(|other| self.echo::<CONTROL>(other, 10, 10, s(10.0)));
            for outcome in futures::future::join_all(calls).await {
                outcome.expect("a healthy peer answers in 10 s");
            }
        }
    }

    /// A small call with the usual deadline.
    pub async fn call(&self, other: &Self) -> Result<Duration, CallError> {
        self.echo::<CALL>(other, 300, 300, DEADLINE).await
    }

    /// How long it took.
    pub async fn echo<const CLASS: u8>(
        &self,
        other: &Self,
        bytes: usize,
        reply_bytes: usize,
        limit: Duration,
    ) -> Result<Duration, CallError> {
        let (began, deadline) = (self.bed.now(), self.net.world().now() + limit);
        let request = Echo::<CLASS> { body: pattern(bytes), reply_bytes };
        let reply = self.net.call_expecting(other.net.id(), &request, reply_bytes, deadline).await?;
        assert!(reply == pattern(reply_bytes), "the reply was garbled");
        Ok(self.bed.now() - began)
    }
}

fn serve<const CLASS: u8>(net: &Net) {
    net.serve(|_, request: Echo<CLASS>| async move {
        assert!(request.body == pattern(request.body.len()), "the request was garbled");
        pattern(request.reply_bytes)
    });
}

pub fn nodes(bed: &Testbed, count: usize) -> Vec<Node> {
    (0..count).map(|_| Node::new(bed)).collect()
}

pub fn pair(bed: &Testbed) -> (Node, Node) {
    let (a, b) = (Node::new(bed), Node::new(bed));
    a.learn(&b);
    (a, b)
}

/// Joins the way that a volunteer does: by dialling addresses.
pub async fn join_through(bed: &Testbed, nat: Nat, members: &[Node]) -> Node {
    let machine = bed.machine();
    machine.set_nat(nat);
    let node = Node::boot(bed, machine, |_| {});
    for member in members {
        let deadline = node.net.world().now() + s(10.0);
        assert_eq!(node.net.dial(member.machine.address(), deadline).await, Ok(member.net.id()));
    }
    node
}

/// A settled swarm: 35% reachable, 10% behind symmetric routers and the rest behind ordinary ones.
pub async fn neighbourhood(bed: &Testbed, count: usize) -> Vec<Node> {
    let mut swarm = nodes(bed, count * 35 / 100);
    swarm[0].meet(&swarm[1..]).await;
    let kinds =
        (swarm.len()..count).map(|index| if index % 7 == 0 { Nat::Symmetric } else { Nat::PortRestricted });
    let hidden = futures::future::join_all(kinds.map(|nat| join_through(bed, nat, &swarm))).await;
    swarm.extend(hidden);
    bed.sleep(s(15.0)).await;
    swarm
}
