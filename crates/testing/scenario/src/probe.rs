//! Clients that measure a swarm from outside. They use only the public client, and their gradients are
//! zero, so they teach the model nothing.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use hivemesh_client::{Client, Ticket};
use hivemesh_history::NodeRecorder;
use hivemesh_history::contract::STALENESS_MAX;
use hivemesh_ids::PartId;
use hivemesh_model::{Bits, Quantized};
use hivemesh_node::Guest;
use hivemesh_world::{Rng, World};
use rand::Rng as _;
use rand::seq::{IndexedRandom, index};

use crate::Storm;
use crate::file::Probes;
use crate::limits::JOIN_LIMIT;

/// A late gradient is this many versions stale, one more than the fourth promise allows.
const LATE_VERSIONS: u64 = STALENESS_MAX as u64 + 1;
/// The longest that a probe holds back a late or a resent gradient.
const HOLD_MAX: Duration = Duration::from_secs(60);
/// A probe first reads the version after this long, in which a busy expert steps a few times.
const FIRST_VERSION_CHECK: Duration = Duration::from_secs(8);
/// Experts that one join probe calls.
const JOIN_EXPERTS: usize = 8;
/// Keeps a caller from spinning on calls that fail at once. Small beside any round trip.
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// A storm's calls go out in bursts this far apart, which is far less than a link's queue holds.
const STORM_TICK: Duration = Duration::from_millis(10);
/// The time between the sweep's calls. 1,000 calls a second, of one row each, fit the slowest home link.
const SWEEP_GAP: Duration = Duration::from_millis(1);
/// Each of a dozen parts is then read about as often as it is saved.
const READ_EVERY: Duration = Duration::from_secs(2);
/// What a probe's downloads may average: a fiftieth of the slowest home link, so that they hardly disturb a benchmark.
const DOWNLOAD_BYTES_PER_READ: usize = 50_000;

/// Looks experts up and calls them at the rate asked for, however slowly they answer. It never returns.
///
/// Half its calls go to the `recorded` experts, since only there can every promise be checked.
pub async fn steady(client: Client, traffic: Probes, recorded: Vec<PartId>) {
    let world = client.world();
    let rng = &mut world.rng();
    let gap = Duration::from_secs_f64(1.0 / traffic.calls_per_s);
    let mut due = world.now() + gap.mul_f64(rng.random());
    loop {
        world.sleep_until(due).await;
        due += gap;
        let anyone = PartId(rng.random_range(0..client.spec().experts()));
        let part = recorded.choose(rng).copied().filter(|_| rng.random()).unwrap_or(anyone);
        let looker = client.clone();
        world.spawn(async move { drop(looker.listed(part).await) });
        world.spawn(visit(client.clone(), traffic, part));
    }
}

async fn visit(client: Client, traffic: Probes, part: PartId) {
    let rng = &mut client.world().rng();
    let Ok(answer) = client.forward(part, &rows(&client, 1, rng)).await else { return };
    if !rng.random_bool(traffic.backward_share) {
        return;
    }
    if rng.random_bool(traffic.late_share) {
        wait_until_stale(&client, &answer.ticket, rng).await;
    }
    let zeros = vec![0.0; answer.output.len()];
    let _recorded = client.backward(&answer.ticket, &zeros).await;
    if rng.random_bool(traffic.resend_share) {
        // Squared, so that many resends come while the owner still remembers the ticket.
        client.world().sleep(HOLD_MAX.mul_f64(rng.random::<f64>().powi(2))).await;
        let _recorded = client.backward(&answer.ticket, &zeros).await;
    }
}

/// Waits until the ticket is too stale. Reading the version takes a call, so it calls only when the expert's pace so
/// far predicts that enough steps have passed.
async fn wait_until_stale(client: &Client, ticket: &Ticket, rng: &mut Rng) {
    let (world, began) = (client.world(), client.world().now());
    let mut wait = FIRST_VERSION_CHECK;
    while wait < HOLD_MAX {
        world.sleep_until(began + wait).await;
        let Ok(seen) = client.forward(ticket.part, &rows(client, 1, rng)).await else { break };
        let moved = seen.version.step.saturating_sub(ticket.version.step);
        if moved >= LATE_VERSIONS {
            return;
        }
        wait = world.since(began).mul_f64(LATE_VERSIONS as f64 / moved.max(1) as f64);
    }
    world.sleep_until(began + HOLD_MAX).await;
}

/// Downloads the last saves of recorded parts, or asks which those are, so that the checker can hold them against the
/// same client's calls. It never returns.
pub async fn reads(guest: Guest, recorder: Arc<NodeRecorder>, recorded: Vec<PartId>) {
    let (world, mut allowed_bytes) = (guest.client.world(), 0);
    let rng = &mut world.rng();
    loop {
        world.sleep(READ_EVERY).await;
        let Some(&part) = recorded.choose(rng) else { continue };
        let bytes = guest.run.model.checkpoint_bytes(part);
        allowed_bytes += DOWNLOAD_BYTES_PER_READ;
        let downloads = rng.random() && bytes <= allowed_bytes;
        allowed_bytes -= if downloads { bytes } else { 0 };
        // Reads overlap, so that an older one may return later.
        world.spawn(read(guest.clone(), recorder.clone(), part, downloads));
    }
}

async fn read(guest: Guest, recorder: Arc<NodeRecorder>, part: PartId, downloads: bool) {
    let read = match downloads {
        true => {
            guest.fetch(part).await.map(|state| state.map(|state| (state.version, state.weights)).unzip())
        }
        false => guest.archive.saved(part).await.map(|saved| (saved.map(|saved| saved.version), None)),
    };
    if let Ok((version, weights)) = read {
        recorder.read(guest.client.id(), part, version.unwrap_or_default(), weights);
    }
}

/// Calls its targets on a fixed schedule, whatever comes back.
pub async fn storm(client: Client, storm: Storm) {
    let world = client.world();
    let input = rows(&client, storm.rows, &mut world.rng());
    let call_bytes = Quantized::bytes_for(storm.rows, client.spec().expert_width, Bits::Eight) as f64;
    let (began, mut made) = (world.now(), vec![0; storm.targets.len()]);
    while world.since(began) < storm.length {
        for (&(part, bytes_per_s), made) in storm.targets.iter().zip(&mut made) {
            let owed = (world.since(began).as_secs_f64() * bytes_per_s / call_bytes) as u64;
            for _ in std::mem::replace(made, owed)..owed {
                let (client, input) = (client.clone(), input.clone());
                world.spawn(async move { drop(client.forward(part, &input).await) });
            }
        }
        world.sleep(STORM_TICK).await;
    }
}

/// Joins by way of `connect` and calls a few random experts, telling `report` of each, the moment that it
/// is known, whether its owner answered within the promised time of `started`.
pub async fn join(
    world: &World,
    started: Instant,
    experts: u32,
    connect: impl Future<Output = Option<Client>>,
    report: impl Fn(PartId, bool),
) {
    let deadline = started + JOIN_LIMIT;
    let chosen = index::sample(&mut world.rng(), experts as usize, JOIN_EXPERTS.min(experts as usize));
    let client = world.before(deadline, connect).await.flatten();
    let reach = async |part| match &client {
        Some(client) => {
            report(part, answer(client, part, deadline).await.is_some() && world.now() <= deadline)
        }
        None => report(part, false),
    };
    join_all(chosen.into_iter().map(|expert| reach(PartId(expert as u32)))).await;
}

/// The share of experts whose owners answer, and with numbers that can be used.
pub async fn reachability_sweep(client: &Client) -> f64 {
    let answers = sweep(client).await;
    answers.iter().filter(|&&answer| answer == Some(Reply::Usable)).count() as f64 / answers.len() as f64
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reply {
    /// An output, or a refusal.
    Usable,
    /// An output that is enormous, or not finite.
    Spoilt,
}

/// How each expert's owner answers, if it does.
pub async fn sweep(client: &Client) -> Vec<Option<Reply>> {
    let (world, experts) = (client.world(), client.spec().experts());
    let call = async |expert| {
        world.sleep(SWEEP_GAP * expert).await;
        answer(client, PartId(expert), world.now() + JOIN_LIMIT).await
    };
    join_all((0..experts).map(call)).await
}

/// The longest that [`reachability_sweep`] can take, but for the 3 s of its last call.
pub fn sweep_limit(experts: u32) -> Duration {
    SWEEP_GAP * experts + JOIN_LIMIT
}

/// Keeps calling until the owner answers, if only to say that it is busy, or until `deadline` has passed.
async fn answer(client: &Client, part: PartId, deadline: Instant) -> Option<Reply> {
    let (world, width) = (client.world(), client.spec().expert_width);
    let input = Quantized::new(&rows(client, 1, &mut world.rng()), width, Bits::Eight);
    while world.now() < deadline {
        match client.forward_quantized(vec![(part, input.clone())]).all().await.pop()? {
            Err(error) if !error.came_from_owner() => world.sleep(RETRY_PAUSE).await,
            Ok(answer) if client.output_rows(&answer.output, &answer.ticket).is_err() => {
                return Some(Reply::Spoilt);
            }
            _ => return Some(Reply::Usable),
        }
    }
    None
}

fn rows(client: &Client, count: usize, rng: &mut Rng) -> Vec<f32> {
    (0..count * client.spec().expert_width).map(|_| rng.random_range(-1.0..1.0)).collect()
}

/// At the end, a council that confirms nothing in this time counts as stopped. An election takes a third of it.
pub const COUNCILS_AWAITED: Duration = Duration::from_secs(15);
