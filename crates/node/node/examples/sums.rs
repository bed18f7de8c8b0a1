//! A client for the outside check (`check/strict/group_stories.py`), since the Python client never asks for a group's sum.
//!
//! `sums INVITE ROWS GRADIENT` takes two JSON arrays. It sends the rows to some experts of a group, both as one visit and to each
//! alone, and later spends the tickets, the sum's more than once. It prints every call as a line of JSON, and judges nothing.

use std::error::Error;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use futures::future::{join, join_all};
use hivemesh_client::{CallError, Client, Ticket};
use hivemesh_ids::PartId;
use hivemesh_model::{Bits, Mix, Visit};
use hivemesh_net::Identity;
use hivemesh_run::Invite;
use hivemesh_world::real::{self, NoDisk, Udp};
use rand::Rng;
use serde_json::{Value, json};

const VISIT_EVERY: Duration = Duration::from_millis(300);
/// Long enough for some of a ticket's experts to move.
const HOLD_MAX_S: f64 = 20.0;

struct Caller {
    client: Client,
    rows: Vec<f32>,
    gradient: Vec<f32>,
}

impl Caller {
    fn unix_s(&self) -> f64 {
        self.client.world().wall().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64()
    }

    fn print(&self, ev: &str, t0: f64, result: Result<Value, CallError>, ticket: Option<&Ticket>) {
        let mut line = result.unwrap_or_else(|error| json!({ "outcome": format!("{error:?}") }));
        (line["ev"], line["t0"], line["t"]) = (ev.into(), t0.into(), self.unix_s().into());
        if let Some(ticket) = ticket {
            let calls = ticket.calls(self.client.spec().expert_width).map(|(_, one)| {
                let version = (one.version.generation, one.version.epoch, one.version.step);
                json!([self.client.spec().part_name(one.part), version])
            });
            (line["ticket"], line["experts"]) = (ticket.id.number.into(), calls.collect());
        }
        println!("{line}");
    }

    /// Every row goes to all of these experts, with these weights.
    async fn visit(&self, experts: &[(PartId, u8)]) -> Option<Ticket> {
        let (lowest, width, t0) = (experts[0].0, self.client.spec().expert_width, self.unix_s());
        let row = experts.iter().map(|&(part, weight)| (part.0 - lowest.0, f32::from(weight)));
        let mix = Mix::new(std::iter::repeat_n(row, self.rows.len() / width));
        let visit = Visit { part: lowest, mix, rows: self.rows.clone() }.quantize(width, Bits::Full);
        let answer = self.client.visit(vec![visit]).all().await.remove(0);
        let weights = Vec::from_iter(experts.iter().map(|expert| expert.1));
        let told = answer.as_ref().map_err(Clone::clone).and_then(|answer| {
            let numbers = self.client.output_rows(&answer.output, &answer.ticket)?;
            Ok(json!({ "outcome": "ok", "weights": weights, "numbers": numbers }))
        });
        let ticket = answer.ok().map(|answer| answer.ticket);
        self.print("visit", t0, told, ticket.as_ref());
        ticket
    }

    async fn spend(&self, ticket: &Ticket, after: Duration) {
        self.client.world().sleep(after).await;
        let t0 = self.unix_s();
        let told = async {
            let gradient = self.client.gradient(ticket, &self.gradient)?;
            let ack = self.client.backward_quantized(vec![gradient]).all().await.remove(0)?;
            let numbers = self.client.input_gradient_rows(&ack.input_gradient, ticket)?;
            Ok(
                json!({ "outcome": "ok", "skipped": ack.input_gradient.skipped().0, "staleness": ack.staleness, "numbers": numbers }),
            )
        };
        self.print("spend", t0, told.await, Some(ticket));
    }

    /// Most visits name only experts that seem to have one host, as a trainer's do. The rest take no heed of a split.
    fn draw(&self) -> Vec<(PartId, u8)> {
        let (spec, mut random) = (self.client.spec(), self.client.world().rng());
        let first = PartId(random.random_range(0..spec.experts()));
        let (host, is_blind) = (self.client.owner(first), random.random_bool(0.2));
        let mut experts = Vec::new();
        for part in spec.neighbours(first).map(PartId) {
            if part == first {
                experts.push((part, u8::MAX));
            } else if random.random_bool(0.4) && (is_blind || self.client.owner(part) == host) {
                experts.push((part, random.random_range(64..=u8::MAX)));
            }
        }
        experts
    }

    async fn compare(self: Arc<Self>) {
        let experts = self.draw();
        let alone = join_all(experts.chunks(1).map(|expert| self.visit(expert)));
        let (sum, alone) = join(self.visit(&experts), alone).await;
        let mut random = self.client.world().rng();
        let [first, second] =
            [(); 2].map(|()| Duration::from_secs_f64(HOLD_MAX_S * random.random::<f64>().powi(2)));
        let resends =
            sum.iter().flat_map(|ticket| [first, first, first + second].map(|after| (ticket, after)));
        let sends = resends.chain(alone.iter().flatten().map(|ticket| (ticket, first)));
        join_all(sends.map(|(ticket, after)| self.spend(ticket, after))).await;
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, invite, rows, gradient] = &Vec::from_iter(std::env::args())[..] else {
        return Err("usage: sums INVITE ROWS GRADIENT".into());
    };
    let (invite, world) = (invite.parse::<Invite>()?.resolved(), real::world(Arc::new(NoDisk)));
    let socket = Arc::new(Udp::bind(SocketAddr::new(Udp::EVERYWHERE, 0))?);
    let identity = Identity::generate(&mut world.rng());
    let guest = hivemesh_node::connect(world.clone(), socket, identity, &invite).await?;
    guest.follow_experts();
    let caller = Arc::new(Caller {
        client: guest.client.with_bits(Bits::Full),
        rows: serde_json::from_str(rows)?,
        gradient: serde_json::from_str(gradient)?,
    });
    loop {
        world.spawn(caller.clone().compare());
        world.sleep(VISIT_EVERY).await;
    }
}
