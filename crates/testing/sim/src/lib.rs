//! The real node on virtual time, under faults drawn from a seed.
//!
//! A [`Simulation`] lets a swarm form on the testbed, injects a scenario's faults while probes call, and has the
//! history checked. A drawn scenario then heals, and must get back to learning and saving. Tests of particular races
//! drive a [`Swarm`] by hand.

mod card;
mod command;
mod descent;
mod downloads;
mod draw;
mod export;
mod fault_budget;
mod growth;
mod health;
mod history;
mod known_issues;
mod life;
mod limits;
mod logging;
mod lone_liar;
mod organiser;
mod rollback;
mod routine;
mod sequel;
mod simulation;
mod stand_in;
mod swarm;

use hivemesh_corpus::Text;

pub use command::{Args, main};
pub use draw::Extras;
pub use export::LEARNED_SHARE_MIN;
pub use growth::CouncilGrowth;
pub use history::events;
pub use logging::start as start_logging;
pub use routine::Routine;
pub use sequel::Sequel;
pub use simulation::{Outcome, Simulation};
pub use stand_in::StandIn;
pub use swarm::Swarm;

/// Something to learn that never changes, so that a seed's history doesn't either.
pub fn small_text() -> Text {
    let sum =
        |number: u32| format!("{0} and {1} make {2}. ", number % 37, number % 23, number % 37 + number % 23);
    Text::split((0..3000).map(sum).collect::<String>().into())
}
