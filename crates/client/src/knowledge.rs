//! What one client has learnt of parts and hosts. No clock and no I/O.

use std::collections::BTreeMap;
use std::time::Instant;

use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_protocol::calls::Notice;

use crate::CallError;
use crate::directory::Claim;
use crate::limits::*;

#[derive(Clone, Default)]
struct PartFacts {
    owner: Option<Claim>,
    /// The highest version that this client has shown to its user.
    floor: Version,
    bias: f32,
    /// A claim whose host said that the part has moved, and until when we believe that.
    shunned: Option<(Claim, Instant)>,
    visits: u64,
}

#[derive(Clone, Default)]
struct HostFacts {
    /// Whether its last exchange with us went through.
    answers: bool,
    pressure: f32,
    called_at: Option<Instant>,
    /// `Knowledge::fair_rows` when we last told it.
    fair_rows_told: Option<f64>,
}

pub struct Knowledge {
    parts: Vec<PartFacts>,
    /// Only owners of parts, so never more than there are parts.
    hosts: BTreeMap<PeerId, HostFacts>,
    /// The rows that each expert would have had from this client so far, had the gate been even.
    fair_rows: f64,
}

impl Knowledge {
    pub fn new(parts: u32) -> Self {
        Self { parts: vec![PartFacts::default(); parts as usize], hosts: BTreeMap::new(), fair_rows: 0.0 }
    }

    /// Replaces all that is known of owners with a walk of the whole tree.
    pub fn set_owners(&mut self, claims: &[Vec<Claim>]) {
        let mut hosts = BTreeMap::new();
        for (facts, rivals) in self.parts.iter_mut().zip(claims) {
            facts.owner = rivals.first().copied();
            if let Some(Claim { host, .. }) = facts.owner {
                hosts.entry(host).or_insert_with(|| self.hosts.remove(&host).unwrap_or_default());
            }
        }
        self.hosts = hosts;
    }

    /// Whether calling this claim's host could give an answer that we would accept.
    pub fn is_usable(&self, part: PartId, claim: &Claim, now: Instant) -> bool {
        self.parts.get(part.0 as usize).is_some_and(|facts| {
            let shunned = facts.shunned.is_some_and(|(shunned, until)| {
                (shunned.host, shunned.epoch) == (claim.host, claim.epoch) && now < until
            });
            now < claim.expires && !shunned && claim.epoch >= Version { step: 0, ..facts.floor }
        })
    }

    pub fn owner(&self, part: PartId, now: Instant) -> Option<Claim> {
        self.parts.get(part.0 as usize)?.owner.filter(|claim| self.is_usable(part, claim, now))
    }

    /// The part's owner and selection bias, if the gate may choose it.
    pub fn offer(&self, part: PartId, now: Instant) -> Option<(PeerId, f32)> {
        let host = self.owner(part, now)?.host;
        let facts = self.hosts.get(&host).filter(|facts| facts.answers)?;
        Some((host, self.parts[part.0 as usize].bias - PRESSURE_PENALTY * facts.pressure.powi(2)))
    }

    /// Promise 2: a version may be shown only if no higher one has been.
    pub fn show(&mut self, part: PartId, version: Version) -> Result<(), CallError> {
        let floor = &mut self.parts[part.0 as usize].floor;
        if version < *floor {
            return Err(CallError::Outdated);
        }
        *floor = version;
        Ok(())
    }

    pub fn shun(&mut self, part: PartId, claim: Claim, now: Instant) {
        self.parts[part.0 as usize].shunned = Some((claim, now + SHUN_FOR));
    }

    /// Counts a trainer's rows, spread over `experts` that the gate could choose.
    pub fn count_visits(&mut self, visits: impl Iterator<Item = (PartId, usize)>, experts: usize) {
        for (part, rows) in visits {
            if let Some(facts) = self.parts.get_mut(part.0 as usize) {
                facts.visits += rows as u64;
                self.fair_rows += rows as f64 / experts.max(1) as f64;
            }
        }
    }

    pub fn visits(&self) -> impl Iterator<Item = u64> {
        self.parts.iter().map(|facts| facts.visits)
    }

    /// Notes a forward message to `host`, and gives the fair rows to tell it of.
    pub fn calling(&mut self, host: PeerId, now: Instant) -> f32 {
        let Some(facts) = self.hosts.get_mut(&host) else { return 0.0 };
        facts.called_at = Some(now);
        facts.fair_rows_told.replace(self.fair_rows).map_or(0.0, |told| (self.fair_rows - told) as f32)
    }

    /// A host speaks only for the parts that it owns.
    pub fn heard(&mut self, host: PeerId, notice: &Notice) {
        if let Some(facts) = self.hosts.get_mut(&host) {
            facts.answers = true;
            facts.pressure = f32::from(notice.pressure) / 255.0;
        }
        for &(part, bias) in &notice.biases {
            if let Some(facts) = self.parts.get_mut(part.0 as usize)
                && facts.owner.is_some_and(|claim| claim.host == host)
            {
                facts.bias = f32::from(bias) * Notice::BIAS_UNIT;
            }
        }
    }

    pub fn not_heard(&mut self, host: PeerId) {
        if let Some(facts) = self.hosts.get_mut(&host) {
            facts.answers = false;
        }
    }

    /// The hosts that are due a greeting, longest waiting first.
    pub fn to_greet(&self, now: Instant) -> Vec<PeerId> {
        let is_due = |facts: &HostFacts| {
            let interval = if facts.answers { GREET_INTERVAL } else { GREET_AGAIN_INTERVAL };
            facts.called_at.is_none_or(|at| at + interval <= now)
        };
        let mut due: Vec<_> = self.hosts.iter().filter(|(_, facts)| is_due(facts)).collect();
        due.sort_by_key(|(_, facts)| facts.called_at);
        due.into_iter().take(GREETINGS_MAX).map(|(&host, _)| host).collect()
    }
}
