//! How a witness knows that a later mark goes on from its own.
//!
//! Raft keeps one log in an era only while no voter lies. One that votes on both sides of a partition gives it two, and a
//! higher place then proves nothing. A mark names the last confirmed one, and that covers a witness whose own is no later. One
//! that has signed something in between, for an earlier leader, must find it among the mark's steps.

use hivemesh_trust::{Endorsement, Statement};
use serde::{Deserialize, Serialize};

use super::mark::{Mark, Place};
use crate::codec::encode;
use crate::consensus::StateDigest;

/// An entry of a log, and the state to which it leads.
pub type Step = (Place, StateDigest);

/// Two replicas' word that their logs go through these steps on the way to the mark, or have confirmed a later entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Descent {
    pub mark: Mark,
    /// The entries of earlier terms since the last confirmed mark.
    pub steps: Vec<Step>,
    pub endorsements: Vec<Endorsement>,
}

impl Descent {
    /// Runs `act` on what a replica signs.
    pub fn as_replica<T>(&self, act: impl FnOnce(Statement<'_>) -> T) -> T {
        act(Statement::Marks(&encode(&(self.mark, &self.steps))))
    }
}

impl Mark {
    /// Whether going on from this mark passes over nothing that `last` can have confirmed.
    pub fn follows(&self, last: &Mark, descent: Option<&Descent>) -> bool {
        let step = (last.place, last.digest);
        let is_on_the_way = last.place.ballot() < self.place.ballot()
            || last.place <= self.confirmed
            || descent.is_some_and(|descent| descent.mark == *self && descent.steps.contains(&step));
        step == (self.place, self.digest) || (last.place < self.place && is_on_the_way)
    }
}
