//! Load balancing at a host: it counts each expert's rows against its fair share, and every forward reply has a
//! notice of the experts' routing biases and of how many rows the host wants.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use hivemesh_ids::{PartId, PeerId};
use hivemesh_protocol::calls::{BIASES_MAX, Forward, HostNotice};
use hivemesh_trust::Bookmark;

use crate::{Host, OwnedPart};

/// Between these shares of its link in use, its own training aside, a host's pressure rises from none to full. Calls come in
/// bursts, which overflow a fuller link's router.
const LINK_USED_EASY: f64 = 0.55;
const LINK_USED_FULL: f64 = 0.85;
/// Above what one trainer can send one expert between two messages.
const FAIR_ROWS_MAX: f32 = 16_384.0;

impl Host {
    pub(crate) fn count_outcomes(&self, caller: PeerId, message: &Forward) {
        let Some(totals) = message.outcomes else { return };
        let outcomes = self.last_totals.lock().advance(caller, message.client, totals, self.world.now());
        self.rows_sent.fetch_add(outcomes.sent(), Ordering::Relaxed);
        self.world.meter().count("rows_sent", "", outcomes.sent());
        // A host that is paused or has no experts hears from no honest trainer, so a liar would have the only word.
        let has_experts = self.parts.lock().range(..PartId(self.spec.experts())).next().is_some();
        let is_trained = has_experts && !self.is_paused.load(Ordering::Relaxed);
        // Its own trainer's calls cross no link, so they say nothing of it.
        if is_trained && caller != self.net.id() {
            let member = self.net.member_behind(caller);
            self.dropped_rows.lock().note(member, outcomes, self.world.now());
        }
    }

    /// Counts the message's rows and fair rows toward each expert's next bias. Only trainers send fair rows, so
    /// probes and storms don't move the biases.
    pub(crate) fn count_demand(&self, message: &Forward) {
        // While parts go back, a gate may choose by weights that are being thrown away.
        let is_going_back = || self.expert_tickets.lock().is_going_back;
        if message.fair_rows.is_empty() || self.is_paused.load(Ordering::Relaxed) || is_going_back() {
            return;
        }
        let appetite = self.load_notice().appetite();
        let by_layer =
            BTreeMap::from_iter(message.fair_rows.iter().map(|&(layer, rows)| (usize::from(layer), rows)));
        for (&id, OwnedPart { part, .. }) in self.parts.lock().range(..PartId(self.spec.experts())) {
            let Some(rows) =
                by_layer.get(&self.spec.layer_of(id)).filter(|rows| **rows > 0.0 && rows.is_finite())
            else {
                continue;
            };
            let mut summary = part.summary.lock();
            // A part that already has some is waiting for its step.
            if summary.fair_rows == 0.0 {
                summary.counting_since = self.world.now();
                part.work.notify_one();
            }
            summary.fair_rows += rows.min(FAIR_ROWS_MAX) * appetite;
        }
        for item in &message.items {
            let rows = item.input.rows().map_or(0, |input| input.rows(self.spec.expert_width));
            for (expert, rows) in item.input.mix().expert_rows(item.part, rows) {
                self.held(expert).inspect(|part| part.summary.lock().rows += rows as f32);
            }
        }
    }

    pub(crate) fn notice(&self, certificates_wanted: &[PartId], mut bookmarks: Vec<Bookmark>) -> HostNotice {
        let certificate = |&id| {
            let part = self.part(id)?;
            let summary = part.summary.lock();
            Some((id, summary.version, summary.certificate.as_ref()?.abridged(&mut bookmarks)))
        };
        let certificates = certificates_wanted.iter().filter_map(certificate).collect();
        let rollback_of_drained =
            self.draining.lock().values().map(|part| part.summary.lock().rollback).min();
        let parts = self.parts.lock();
        let experts = parts.range(..PartId(self.spec.experts()));
        let count = experts.clone().count();
        let first = {
            let mut turn = self.notice_turn.lock();
            *turn = (*turn + BIASES_MAX) % count.max(1);
            *turn
        };
        let describe = |(&id, held): (&PartId, &OwnedPart)| {
            let summary = held.part.summary.lock();
            (summary.rollback, (id, summary.bias), summary.rows_learned as f32)
        };
        let mut told = Vec::from_iter(experts.cycle().skip(first).take(count.min(BIASES_MAX)).map(describe));
        told.sort_by_key(|&(rollback, ..)| Reverse(rollback));
        let rollback = told.first().map_or(0, |&(rollback, ..)| rollback);
        let biases = told.iter().map(|&(_, bias, _)| bias).collect();
        let rows_learned = told.iter().filter(|one| one.0 == rollback).map(|&(.., rows)| rows).collect();
        let held = parts.values().map(|held| held.part.summary.lock().rollback);
        let rollback_of_all = held.chain(rollback_of_drained).min();
        let allowance = self.rate.lock().allowance();
        HostNotice {
            rows_learned,
            rollback,
            rollback_of_all,
            biases,
            allowance,
            certificates,
            ..self.load_notice()
        }
    }

    /// The part of a notice from which the host and its trainers work out the same appetite.
    fn load_notice(&self) -> HostNotice {
        let dropped_share = self.dropped_rows.lock().dropped_share();
        let [pressure, dropped] = [self.pressure(), dropped_share].map(|share| (share * 255.0) as u8);
        HostNotice { pressure, dropped, ..HostNotice::default() }
    }

    /// From 0 to 1: the higher of the queues' delay and the link's use. A full downlink shows in no queue of ours,
    /// since its calls are lost before they can be refused.
    pub(crate) fn pressure(&self) -> f32 {
        let for_link =
            ((self.net.link_used() - LINK_USED_EASY) / (LINK_USED_FULL - LINK_USED_EASY)).clamp(0.0, 1.0);
        self.admission.lock().pressure().max(for_link) as f32
    }
}
