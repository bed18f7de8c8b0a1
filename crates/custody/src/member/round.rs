//! One round of saves: checkpoints, then copies on other disks, then the council's word.

use std::time::Instant;

use bytes::Bytes;
use hivemesh_ids::{PartId, PeerId, Version};

use super::parts::Phase;
use super::saver::{Cost, Job};
use super::{Member, Post};
use crate::checkpoint::{Checkpoint, hashing};
use crate::ledger::{Save, SaveBatch};
use crate::limits::*;
use crate::wire::{Commit, Deposit};

/// A checkpoint on its way to being saved.
pub(super) struct Draft {
    pub deposit: Deposit,
    /// From the saved checkpoint, if that is smaller than the whole.
    delta: Option<Bytes>,
    /// Those who have the saved checkpoint. Before the first there is no list, since anyone can make the initial one.
    base_holders: Option<Vec<PeerId>>,
    cost: Cost,
    taken: Instant,
    pub heir: Option<PeerId>,
    /// Those who were sent it, and those of them who have synced it.
    pub asked: Vec<PeerId>,
    pub holders: Vec<PeerId>,
}

impl Draft {
    pub fn delta_for(&self, peer: PeerId) -> Option<&Bytes> {
        self.delta
            .as_ref()
            .filter(|_| self.base_holders.as_ref().is_none_or(|holders| holders.contains(&peer)))
    }

    /// How many bytes more `peer` must be sent than those who have the base.
    pub fn extra_bytes_for(&self, peer: PeerId) -> usize {
        self.delta_for(peer).map_or(self.deposit.checkpoint.bytes.len() - self.cost.sent_bytes, |_| 0)
    }
}

impl Member {
    /// Returns the parts that did not reach three peers.
    pub(super) async fn run_round(&self, post: &Post, jobs: &[Job]) -> Vec<PartId> {
        let mut drafts = Vec::new();
        for job in jobs {
            drafts.extend(self.draft(job).await);
        }
        self.spread_copies(post, &mut drafts).await;
        let failed: Vec<PartId> = drafts
            .extract_if(.., |draft| draft.holders.len() < COPIES_MIN)
            .map(|draft| draft.deposit.checkpoint.part)
            .collect();

        // A frozen part serves nobody, so in the end it goes as it would in a crash: from its last save.
        let is_overdue = |job: &Job| {
            let overdue = |phase: &Phase| matches!(phase, Phase::Frozen(since) if self.world().since(*since) >= FROZEN_MAX);
            self.with_owned(job.part, job.epoch, |owned| overdue(&owned.phase)) == Some(true)
        };
        let released =
            jobs.iter().filter(|job| job.handover && (!failed.contains(&job.part) || is_overdue(job)));
        let released: Vec<(PartId, Version)> = released.map(|job| (job.part, job.epoch)).collect();
        if !(drafts.is_empty() && released.is_empty()) {
            self.commit(post, jobs, &drafts, &released).await;
        }
        failed
    }

    /// `None` if there is nothing new to save, or nothing sound.
    async fn draft(&self, job: &Job) -> Option<Draft> {
        let (part, taken) = (job.part, self.world().now());
        self.with_owned(part, job.epoch, |owned| {
            if job.handover && matches!(owned.phase, Phase::Running) {
                owned.phase = Phase::Frozen(taken);
            }
        })?;
        let state =
            if job.handover { self.tenant.freeze(part).await } else { self.tenant.state(part).await }?;
        let (serial, keep, since, rollback, base) = self.with_owned(part, job.epoch, |owned| {
            let wanted = owned.is_in(state.version) && (job.repair || owned.lacks(state.version));
            owned.serial += u32::from(wanted);
            let keep = owned.saved.map(|saved| saved.digest);
            wanted.then(|| (owned.serial, keep, owned.since, owned.rollback, owned.base.clone()))
        })??;
        let ((base, base_holders), began) = (base.unzip(), self.world().now());
        let (tenant, bytes) = (self.tenant.clone(), state.bytes.len());
        let seal = move || {
            let sealed = Some(Checkpoint::new(part, state, rollback)).filter(|one| one.is_sound(&*tenant))?;
            let delta = tenant.diff(part, base.as_deref(), &sealed.bytes).filter(|delta| delta.len() < bytes);
            Some((sealed, delta.map(Bytes::from)))
        };
        let Some((checkpoint, delta)) = hashing(self.world(), bytes, seal).await else {
            tracing::error!(
                part = part.0,
                "a checkpoint was damaged in memory, and is not saved; test this machine's memory"
            );
            return None;
        };
        let sent_bytes = delta.as_ref().map_or(bytes, Bytes::len);
        tracing::debug!(part = part.0, bytes, sent_bytes, "saving");
        Some(Draft {
            delta,
            base_holders,
            cost: Cost { sent_bytes, work: self.world().since(began) },
            deposit: Deposit { checkpoint, serial, keep, since },
            taken,
            heir: job.heir,
            asked: Vec::new(),
            holders: Vec::new(),
        })
    }

    /// Asks until the council has answered, or has taken the parts away. Anything less would leave it
    /// unknown which checkpoint the holders must keep.
    async fn commit(&self, post: &Post, jobs: &[Job], drafts: &[Draft], released: &[(PartId, Version)]) {
        let commit = Commit {
            council: post.council,
            life: self.life,
            batch: batch_of(drafts),
            released: released.iter().map(|&(part, version)| (part, version.epoch)).collect(),
        };
        let generation = jobs.first().map_or(0, |job| job.epoch.generation);
        let refused = loop {
            let owns_any = jobs.iter().any(|job| self.with_owned(job.part, job.epoch, |_| ()).is_some());
            if !owns_any || self.directory.generation(post.council) != generation {
                return;
            }
            if let Some(refused) = self.ask_leader(post.council, &commit).await {
                break refused;
            }
        };
        for Draft { deposit: Deposit { checkpoint, serial, .. }, taken, holders, cost, .. } in drafts {
            let (part, label) = (checkpoint.part, checkpoint.label);
            let has_stepped = self.tenant.version(part).is_some_and(|version| version > label.version);
            self.with_owned(part, label.version, |owned| {
                if refused.contains(&part) {
                    return;
                }
                if let Some(since) =
                    std::mem::replace(&mut owned.unsaved_since, has_stepped.then_some(*taken))
                {
                    self.world().meter().observe("unsaved_age_s", self.world().since(since).as_secs_f64());
                }
                (owned.saved, owned.saved_serial) = (Some(label), *serial);
                (owned.base, owned.cost) = (Some((checkpoint.bytes.clone(), holders.clone())), Some(*cost));
            });
        }
        for &(part, epoch) in released {
            self.with_owned(part, epoch, |owned| owned.phase = Phase::Released(self.world().now()));
        }
    }
}

fn batch_of(drafts: &[Draft]) -> SaveBatch {
    let mut holders: Vec<PeerId> = drafts.iter().flat_map(|draft| draft.holders.iter().copied()).collect();
    holders.sort();
    holders.dedup();
    let save = |Draft { deposit, holders: held_by, .. }: &Draft| Save {
        part: deposit.checkpoint.part,
        serial: deposit.serial,
        label: deposit.checkpoint.label,
        held_by: held_by
            .iter()
            .map(|holder| holders.partition_point(|other| other < holder) as u16)
            .collect(),
    };
    SaveBatch { saves: drafts.iter().map(save).collect(), holders }
}
