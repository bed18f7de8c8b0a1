//! An audit compares this node's disk with what a council believes that it holds. It reports the copies that are lost,
//! and drops those that are obsolete.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use hivemesh_ids::{PartId, Version};
use hivemesh_trust::LeaderCertificate;
use hivemesh_world::history::Event;
use parking_lot::MutexGuard;

use super::CopyHolder;

use crate::checkpoint::Digest;
use crate::checkpoint_store::{ObsoleteCopy, StoreMark};
use crate::limits::{AUDIT_EVERY, LEADER_MISSED};
use crate::lineage::Lineage;
use crate::state_machine::Command;
use crate::wire::{AskSaveStatus, Audit, SaveStatus};
use crate::witness::Ballot;

#[derive(Default)]
pub struct AuditState {
    is_under_way: bool,
    /// When the last complete audit began, and how many copies the store had lost or regained by then.
    last: Option<(Instant, u64)>,
    /// The copies here of versions that their parts went on without, as of the last audit.
    abandoned: Vec<(PartId, Version)>,
    /// How many more there would be if every mark that this node has signed had been confirmed.
    cut_off: usize,
    /// Those that the last audit was told, for `status`.
    lineages: BTreeMap<PartId, Lineage>,
    /// The saves of earlier generations that this node has reported as lost, until they are discarded.
    passed_over: BTreeSet<(PartId, Version)>,
    /// As of the last audit, for [`Audit::spares`] and [`Audit::unreadable`].
    unlisted: Vec<(PartId, Digest)>,
    unreadable: Vec<(PartId, Digest)>,
    /// The rank of the leader that was last told of any such copies. They are not in the log, so the next must be told too.
    told: Option<(u32, u64)>,
    /// The forgetful restart for which the unconfirmed files have been gone through.
    reviewed: Option<Version>,
}

impl CopyHolder {
    /// Starts an audit if one is due. The first audit of a life is how the council learns of a stale or empty disk.
    pub fn tick(self: &Arc<Self>, council: u16) {
        #[cfg(feature = "hostile")]
        if self.keeps_nothing() {
            return;
        }
        let (store, membership) = (&self.context.store, &self.memberships[usize::from(council)]);
        let state = &mut *self.audit_state(council);
        let is_due = state.last.is_none_or(|(began, surprises)| {
            self.world().since(began) >= AUDIT_EVERY || surprises != store.surprises()
        });
        let has_new_leader = state.told.is_some() && state.told != self.context.directory.rank(council);
        if !(is_due || has_new_leader) || state.is_under_way {
            return;
        }
        // A council that this node no longer serves may still have copies here.
        let has_leftovers = || self.context.uptime() >= AUDIT_EVERY && self.holds_copies(council);
        let is_led = membership.is_led();
        if is_led || has_leftovers() {
            state.is_under_way = true;
            self.world().spawn(self.clone().audit(council, is_led));
        } else if membership.is_released() {
            state.last = Some((self.world().now(), store.surprises()));
        }
    }

    /// The present leader knows of a spare that it has asked for.
    pub(super) fn note_spare(&self, council: u16) {
        let rank = self.context.directory.rank(council);
        let told = &mut self.audit_state(council).told;
        *told = told.or(rank);
    }

    pub fn abandoned(&self, council: u16) -> Vec<(PartId, Version)> {
        self.audit_state(council).abandoned.clone()
    }

    pub fn cut_off_saves(&self, council: u16) -> usize {
        self.audit_state(council).cut_off
    }

    /// Whether a copy that is listed as abandoned may be a plain ancestor, which a census has left out of the lineage.
    pub fn may_be_ancestor(&self, council: u16, part: PartId, version: Version) -> bool {
        version.generation < self.context.directory.generation(council)
            && !self
                .audit_state(council)
                .lineages
                .get(&part)
                .is_some_and(|known| known.has_abandoned(version))
    }

    /// The parts of which this node knows a save that the council's present generation went on without.
    pub fn passed_over(&self, council: u16) -> BTreeSet<PartId> {
        self.audit_state(council).passed_over.iter().map(|&(part, _)| part).collect()
    }

    /// A council that was founded anew can't know what it has passed over, nor take one member's word for that. So each
    /// member reports those of the `known` saves that are missing from their parts' lineages.
    fn report_passed_over(&self, council: u16, known: &[(PartId, Version)], statuses: &[SaveStatus]) {
        let passed_over = &mut self.audit_state(council).passed_over;
        let reported = std::mem::take(passed_over);
        for &(part, lost) in known {
            let Some(status) = statuses.iter().find(|status| status.part == part) else { continue };
            let resumed = status.lineage.last_before(lost);
            let is_lost = lost.generation < status.current.0
                && status.lineage.has_abandoned(lost)
                && resumed != Some(Version::default());
            if is_lost && passed_over.insert((part, lost)) && !reported.contains(&(part, lost)) {
                tracing::error!(part = part.0, %lost, ?resumed, "a part has gone on without a later save");
                self.world().record(Event::Lost { part, lost, resumed });
            }
        }
    }

    fn audit_state(&self, council: u16) -> MutexGuard<'_, AuditState> {
        self.audits[usize::from(council)].lock()
    }

    async fn audit(self: Arc<Self>, council: u16, is_led: bool) {
        let began = (self.world().now(), self.context.store.surprises());
        let is_complete = self.compare_with_leader(council).await.is_some();
        if !is_complete && !is_led {
            self.context.directory.search(council, &[], true).await;
            self.world().sleep(LEADER_MISSED).await;
        }
        let state = &mut *self.audit_state(council);
        (state.is_under_way, state.last) = (false, if is_complete { Some(began) } else { state.last });
    }

    /// The leader's reply shows what is missing here, so it is asked again until there is nothing more to report.
    async fn compare_with_leader(self: &Arc<Self>, council: u16) -> Option<()> {
        let (context, mut missing) = (&self.context, Vec::new());
        let ballot @ Ballot { generation, .. } = context.directory.ballot(council);
        let membership = &self.memberships[usize::from(council)];
        let remembered = membership.saves_before(generation);
        loop {
            let forgetful = membership.forgetful_restart();
            let unreviewed = forgetful.filter(|_| forgetful != self.audit_state(council).reviewed);
            let (mark, labels) = (context.store.mark(), context.store.labels());
            let held = labels
                .into_iter()
                .map(|(part, _)| part)
                .chain(remembered.iter().map(|&(part, _)| part))
                .chain(unreviewed.iter().flat_map(|_| context.store.unconfirmed_parts()))
                .filter(|&part| context.layout.council_of(part) == council);
            let signature = (!missing.is_empty()).then(|| {
                let report = Command::ReportLostCopies { holder: context.id(), copies: missing.clone() };
                context.sign(council, generation, report)
            });
            let (rank, unreadable) =
                (context.directory.rank(council), self.audit_state(council).unreadable.clone());
            let mut spares = BTreeSet::from_iter(self.audit_state(council).unlisted.iter().copied());
            spares.extend(
                self.spares().into_iter().filter(|&(part, _)| context.layout.council_of(part) == council),
            );
            let mut audit = Audit {
                council,
                held: held.collect::<BTreeSet<_>>().into_iter().collect(),
                missing,
                signature: signature.flatten(),
                abandoned: self.abandoned(council),
                marks: membership.last_marks(),
                spares: spares.into_iter().collect(),
                unreadable,
            };
            let mut statuses = context.ask_leader(council, &audit).await?;
            if context.directory.generation(council) != generation {
                return None;
            }
            if statuses.first().is_some_and(|status| status.doubtful_restart.is_none()) {
                membership.clear_marks(&audit.marks, ballot);
            }
            // A mark that this node has only signed may never have had a majority. That is reason to keep a copy, but only a
            // confirmed one is reason to call it abandoned.
            let mut proven = None;
            if statuses.iter().any(|status| status.doubtful_restart.is_some()) {
                audit.marks = membership.confirmed_marks();
                proven = context.ask_leader(council, &audit).await?.first()?.doubtful_restart;
                // No copy from before a census is ever taken for an attempt.
                let is_recovered = statuses.iter().any(|status| !status.recovered.is_empty());
                membership.note_forgetful_restart(proven.filter(|restart| restart.epoch > 0 || is_recovered));
            }
            if let Some(restart) = unreviewed
                && context.store.take_back_unconfirmed(&statuses, restart).await.is_ok()
            {
                self.audit_state(council).reviewed = unreviewed;
            }
            let mut to_report = statuses.clone();
            for (kept, reported) in statuses.iter_mut().zip(&mut to_report) {
                let told = forgetful.filter(|&restart| context.store.has_cut_off_by(kept, restart));
                reported.doubtful_restart = proven.max(told);
                kept.doubtful_restart = kept.doubtful_restart.max(told);
            }
            missing = context.store.missing(&statuses, generation);
            missing.retain(|&(part, digest)| !self.snapshots.has(part, digest));
            let unreadable =
                Vec::from_iter(missing.extract_if(.., |(part, _)| context.store.may_hide(*part)));
            // Just after a start, or if this disk lacks a save, the other holders may have lost theirs too. An old copy
            // here may then be the best.
            if context.uptime() >= AUDIT_EVERY && audit.missing.is_empty() && missing.is_empty() {
                let dropping =
                    self.clone().drop_obsolete(council, context.store.obsolete(&statuses, mark), mark);
                // An abandoned copy that the organiser has discarded is reported until it has gone.
                if audit.abandoned.is_empty() { self.world().spawn(dropping) } else { dropping.await }
            }
            let abandoned = context.store.abandoned(&to_report);
            self.report_passed_over(council, &[&remembered[..], &abandoned].concat(), &statuses);
            let unlisted = context.store.unlisted(&statuses);
            let cut_off = context.store.abandoned(&statuses).len().saturating_sub(abandoned.len());
            let state = &mut *self.audit_state(council);
            state.cut_off = cut_off;
            let has_reported_all = missing.is_empty()
                && (&abandoned, &unlisted, &unreadable)
                    == (&audit.abandoned, &state.unlisted, &audit.unreadable);
            state.told = rank.filter(|_| !(audit.spares.is_empty() && audit.unreadable.is_empty()));
            (state.abandoned, state.unlisted, state.unreadable) = (abandoned, unlisted, unreadable);
            state.lineages = statuses.into_iter().map(|status| (status.part, status.lineage)).collect();
            if has_reported_all {
                return Some(());
            }
        }
    }

    /// Drops the copies that the leader calls obsolete, if another replica agrees.
    async fn drop_obsolete(
        self: Arc<Self>,
        council: u16,
        mut obsolete: BTreeSet<ObsoleteCopy>,
        mark: StoreMark,
    ) {
        let (directory, store) = (&self.context.directory, &self.context.store);
        obsolete.retain(|copy| self.context.layout.council_of(copy.part) == council);
        let Some(LeaderCertificate { leader, chain, .. }) =
            directory.leader_certificate(council).filter(|_| !obsolete.is_empty())
        else {
            return;
        };
        let parts = obsolete.iter().map(|copy| copy.part).collect();
        let question = AskSaveStatus { council, generation: chain.scope.generation, parts };
        let replicas = if directory.signs_alone(council, leader) {
            vec![leader]
        } else {
            directory.signers(council, &[leader])
        };
        let answer =
            directory.ask_any(replicas, 1, &question, |_, statuses| statuses).await.unwrap_or_default();
        let agreed = obsolete.intersection(&store.obsolete(&answer, mark)).copied().collect();
        store.remove(self.with_successors(agreed, &answer).await, mark).await;
    }
}
