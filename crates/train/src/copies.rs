//! A trainer's copy of each shard, and what is known of it. No clock and no I/O.

use std::sync::Arc;
use std::time::Instant;

use hivemesh_client::{Answer, Held, Ticket};
use hivemesh_ids::Version;
use hivemesh_model::Packed;

pub struct ShardCopy {
    pub held: Held,
    source: Source,
    /// From a pull that no step was waiting for. It is for exactly these weights.
    spare_ticket: Option<Ticket>,
    /// The owner knows no delta from these weights, and would not send the whole.
    pub is_stranded: bool,
    pub updated: Instant,
    /// When it was last pulled, whatever came of that.
    pub asked: Instant,
}

#[derive(Clone, Copy, PartialEq)]
enum Source {
    /// The run's initial weights. They are never trained on, but an untrained owner need send nothing more.
    Seed,
    /// Another trainer's word, taken only for want of the owner's.
    Lender(Version),
    Owner(Version),
}

impl ShardCopy {
    pub fn initial(weights: Arc<Packed>, now: Instant) -> Self {
        Self {
            held: Held::new(weights),
            source: Source::Seed,
            spare_ticket: None,
            is_stranded: false,
            updated: now,
            asked: now,
        }
    }

    /// `None` until there are weights to train on.
    pub fn version(&self) -> Option<Version> {
        match self.source {
            Source::Seed => None,
            Source::Lender(version) | Source::Owner(version) => Some(version),
        }
    }

    /// Whether the owner, whose newest known epoch is given, will probably have no delta from these weights.
    pub fn is_behind(&self, epoch: Option<Version>) -> bool {
        self.is_stranded || self.version().is_none() || self.version() < epoch
    }

    /// Keeps the owner's answer unless a newer one has overtaken it, and returns its weights.
    pub fn take_answer(&mut self, answer: Answer<Packed>, now: Instant) -> (Arc<Packed>, Ticket) {
        let weights = Arc::new(answer.output);
        if !matches!(self.source, Source::Owner(version) if version > answer.version) {
            let held = Held { weights: weights.clone(), fingerprint: answer.weights };
            let source = Source::Owner(answer.version);
            *self = Self { held, source, spare_ticket: None, is_stranded: false, updated: now, asked: now };
        }
        (weights, answer.ticket)
    }

    /// The same, and keeps the ticket for the next step whose own pull fails.
    pub fn take_late_answer(&mut self, answer: Answer<Packed>, now: Instant) {
        let (_, ticket) = self.take_answer(answer, now);
        if self.source == Source::Owner(ticket.version) {
            self.spare_ticket = Some(ticket);
        }
    }

    pub fn take_lent(&mut self, version: Version, held: &Held, now: Instant) {
        if self.source == Source::Seed {
            (self.held, self.source, self.updated) = (held.clone(), Source::Lender(version), now);
        }
    }

    /// For a step whose pull failed. Without a ticket, that step teaches this shard nothing.
    pub fn fall_back(&mut self) -> (Arc<Packed>, Option<Ticket>) {
        (self.held.weights.clone(), self.spare_ticket.take())
    }
}
