//! What volunteers and the organiser do in ordinary use, while a seed's faults strike.

use std::ops::Range;
use std::time::Duration;

use hivemesh_model::Footprint;
use hivemesh_run::Order;

use crate::Swarm;
use crate::limits::POLL_EVERY;
use crate::sequel::order;

#[derive(Clone, Debug)]
pub enum Routine {
    /// The nodes have room for only `share` of the model between them, so experts wait on disk with no owner.
    Squeeze {
        during: Range<Duration>,
        share: f64,
    },
    Pause {
        during: Range<Duration>,
    },
    Rate {
        during: Range<Duration>,
        scale: f32,
    },
}

impl Routine {
    /// From time 0. When it returns, all is as it was.
    pub async fn play(&self, swarm: &Swarm) -> Result<(), String> {
        let (during, orders) = match *self {
            Self::Squeeze { ref during, share } => {
                squeeze(swarm, during, share).await;
                return Ok(());
            }
            Self::Pause { ref during } => (during, [true, false].map(Order::Pause)),
            Self::Rate { ref during, scale } => (during, [scale, 1.0].map(Order::ScaleRate)),
        };
        let zero = swarm.bed().now();
        for (due, given) in [during.start, during.end].into_iter().zip(orders) {
            swarm.bed().sleep_until(zero + due).await;
            // A partition may keep an order from every member for as long as an absence lasts.
            while order(swarm, given).await.is_err() {
                if swarm.bed().now() > zero + swarm.plan().scenario.length() {
                    return Err(format!("nobody took {given:?}"));
                }
            }
        }
        Ok(())
    }
}

async fn squeeze(swarm: &Swarm, during: &Range<Duration>, share: f64) {
    let (spec, scenario) = (&swarm.record().setup().spec, &swarm.plan().scenario);
    let footprint = Footprint::of(spec);
    let room = (footprint.model as f64 * share / scenario.swarm.nodes as f64) as u64;
    let nodes = || swarm.plan().members.iter().filter_map(|member| swarm.node(member.host));
    let zero = swarm.bed().now();
    swarm.bed().sleep(during.start).await;
    // Again and again, for the nodes that restart.
    while swarm.bed().now() < zero + during.end {
        nodes()
            .for_each(|node| node.custody().set_room(Some(room.max(footprint.expert.max(footprint.shard)))));
        swarm.bed().sleep(POLL_EVERY).await;
    }
    nodes().for_each(|node| node.custody().set_room(None));
}
