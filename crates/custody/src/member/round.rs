//! One round of saves: snapshots, then copies on other disks, then the council's word.

use std::collections::BTreeMap;
use std::time::Instant;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hivemesh_ids::{PartId, PeerId, Version};

use super::parts::Phase;
use super::saver::Job;
use super::{Member, Post};
use crate::checkpoint::{Checkpoint, hashing};
use crate::ledger::{Save, SaveBatch};
use crate::limits::*;
use crate::retrieve::transfer_time;
use crate::wire::{Commit, Deposit, Store};

/// A checkpoint on its way to being saved.
struct Draft {
    deposit: Deposit,
    taken: Instant,
    heir: Option<PeerId>,
    holders: Vec<PeerId>,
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

    /// `None` if there is nothing new to save.
    async fn draft(&self, job: &Job) -> Option<Draft> {
        let (part, taken) = (job.part, self.world().now());
        self.with_owned(part, job.epoch, |owned| {
            if job.handover && matches!(owned.phase, Phase::Running) {
                owned.phase = Phase::Frozen(taken);
            }
        })?;
        let snapshot =
            if job.handover { self.tenant.freeze(part).await } else { self.tenant.snapshot(part).await }?;
        let (serial, keep) = self.with_owned(part, job.epoch, |owned| {
            let wanted = owned.is_in(snapshot.version) && (job.repair || owned.lacks(snapshot.version));
            owned.serial += u32::from(wanted);
            wanted.then(|| (owned.serial, owned.saved.map(|saved| saved.digest)))
        })??;
        let checkpoint =
            hashing(self.world(), snapshot.bytes.len(), move || Checkpoint::new(part, snapshot)).await;
        Some(Draft {
            deposit: Deposit { checkpoint, serial, keep },
            taken,
            heir: job.heir,
            holders: Vec::new(),
        })
    }

    /// This node and then its partners, with those that have been failing last.
    fn keepers(&self, post: &Post) -> Vec<PeerId> {
        let state = &mut *post.state.lock();
        let misses = &mut state.saving.misses;
        misses.retain(|_, (_, last)| self.world().since(*last) < PARTNER_RESTED);
        let own = self.vault.is_writable().then(|| self.id());
        let mut keepers: Vec<PeerId> = own.into_iter().chain(state.brief.partners.iter().copied()).collect();
        keepers.sort_by_key(|&peer| {
            self.directory.net.is_silent(peer) || misses.get(&peer).is_some_and(|&(count, _)| count >= 2)
        });
        keepers
    }

    /// Sends each keeper its share in few bundles, and notes who has synced what.
    async fn spread_copies(&self, post: &Post, drafts: &mut [Draft]) {
        let (keepers, world) = (self.keepers(post), self.world());
        let bytes_of = |place: &usize| drafts[*place].deposit.checkpoint.bytes.len();
        let mut bundles = BTreeMap::<PeerId, Vec<Vec<usize>>>::new();
        for (place, draft) in drafts.iter().enumerate() {
            let others = keepers.iter().copied().filter(|&peer| Some(peer) != draft.heir);
            for peer in draft
                .heir
                .into_iter()
                .chain(others)
                .take(self.layout.copies_wanted(draft.deposit.checkpoint.part))
            {
                let has_room = |bundle: &&mut Vec<usize>| {
                    bundle.len() < BUNDLE_PARTS_MAX
                        && bundle.iter().chain([&place]).map(bytes_of).sum::<usize>() <= BUNDLE_BYTES_MAX
                };
                let bundles = bundles.entry(peer).or_default();
                match bundles.last_mut().filter(has_room) {
                    Some(bundle) => bundle.push(place),
                    None => bundles.push(vec![place]),
                }
            }
        }
        let upload_bytes = bundles.values().flatten().flatten().map(bytes_of).sum();
        let mut unanswered: BTreeMap<PeerId, usize> =
            bundles.iter().map(|(&peer, bundles)| (peer, bundles.len())).collect();
        let mut transfers = FuturesUnordered::new();
        for (peer, places) in bundles
            .into_iter()
            .flat_map(|(peer, bundles)| bundles.into_iter().map(move |places| (peer, places)))
        {
            let store =
                Store { deposits: places.iter().map(|&place| drafts[place].deposit.clone()).collect() };
            transfers.push(async move {
                (peer, places, self.directory.call(peer, &store, transfer_time(upload_bytes)).await)
            });
        }

        let began = world.now();
        let (mut deadline, mut enough) = (began + transfer_time(upload_bytes), false);
        while let Some(Some((peer, places, reply))) = world.before(deadline, transfers.next()).await {
            if reply == Ok(true) {
                places.into_iter().for_each(|place| drafts[place].holders.push(peer));
                unanswered.entry(peer).and_modify(|bundles| *bundles -= 1);
            }
            if !enough && drafts.iter().all(|draft| draft.holders.len() >= COPIES_MIN) {
                (deadline, enough) = (world.now() + STRAGGLER_WAIT + world.since(began) / 2, true);
            }
        }
        let misses = &mut post.state.lock().saving.misses;
        for (peer, bundles) in unanswered {
            let earlier = misses.remove(&peer).map_or(0, |(count, _)| count);
            if bundles > 0 {
                misses.insert(peer, (earlier.saturating_add(if enough { 1 } else { 2 }), world.now()));
            }
        }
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
        for Draft { deposit: Deposit { checkpoint, serial, .. }, taken, .. } in drafts {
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
