//! Step 5 of a [save](super::save): having the council record it.

use std::time::Duration;

use hivemesh_ids::{PartId, PeerId, Version};

use super::PartOwner;
use super::draft::Draft;
use super::due::{Lane, SaveJob};
use super::ignored_save::IgnoredSave;
use super::roll_call::{RECEIPTS_BELIEVED, Shortfall};
use crate::checkpoint_store::ATTEMPT_KEPT_MIN;
use crate::limits::{MEMBER_TICK, SAVE_RETRY};
use crate::receipt::{CLOCK_SLACK, CREDIT_MAX, RECEIPTS_MIN, StorageReceipt};
use crate::state_machine::{Command, Owner};
use crate::wire::{CheckSaves, Commit, CommitReply, Origin, Save, SaveBatch};

/// After this many refusals by one leader, which take about a minute, the owner gives the part back. Those that waiting
/// can cure are not counted: while the owner looks for other holders or for a new certificate's signatures, and while the
/// leader's clock may have yet to catch up with the time that the save claims.
const REFUSALS_MAX: usize = 24;

pub enum CommitOutcome {
    /// Each save is recorded, unless its part has gone from this node. The `released` parts were given back.
    Decided { released: Vec<(PartId, Version)> },
    /// All the parts have gone from this node, or the council has been founded anew.
    Deposed,
}

impl PartOwner {
    /// Asks until the council has recorded the saves, or has taken the parts away. It can't give up sooner, because a
    /// leader that has refused a save could still record it, and the owner must know which checkpoint is the saved one.
    pub(super) async fn commit(
        &self,
        council: u16,
        lane: Lane,
        jobs: &[SaveJob],
        drafts: &mut [Draft],
        released: Vec<(PartId, Version)>,
    ) -> CommitOutcome {
        let (directory, generation) =
            (&self.context.directory, jobs.first().map_or(0, |job| job.epoch_start.generation));
        for draft in &*drafts {
            self.with_part(draft.part(), draft.version(), |owned| owned.submitted = Some(draft.submission()));
        }
        let claimed = drafts.iter().map(Draft::claimed).max().unwrap_or_default();
        let (mut rank, mut led_before) = (directory.rank(council), self.led_for(council));
        let (mut refusals, mut lacks_peers) = (0, false);
        // The first receipts are as old as the batch, if the last were slow to come.
        let long_ago = drafts
            .iter()
            .map(|draft| draft.taken)
            .find(|&taken| self.world().since(taken) >= ATTEMPT_KEPT_MIN);
        let mut proven = long_ago.unwrap_or(self.world().now());
        self.council(council).ignored_saves.entry(lane).or_default().begin_save();
        while jobs.iter().any(|job| self.owns(job.part, job.epoch_start))
            && directory.generation(council) == generation
        {
            let is_stale = self.world().since(proven) >= RECEIPTS_BELIEVED;
            let mut shortfall = if is_stale { self.call_roll(drafts).await } else { None };
            // Copies that are known to be gone are made again at once, since the save may already be in the log.
            if let Some(Shortfall { doubted, silent }) = &shortfall
                && doubted != silent
                && self.replace_holders(council, drafts, doubted, silent).await
            {
                shortfall = None;
            }
            let (leader, mut request) =
                (directory.leader(council), self.request(council, generation, drafts, &released));
            if shortfall.is_some() {
                // Without receipts it only asks whether an earlier attempt was recorded.
                request.receipts.clear();
            } else if is_stale {
                proven = self.world().now();
            }
            if directory.rank(council) != rank {
                (rank, led_before, refusals) = (directory.rank(council), Duration::ZERO, 0);
            }
            // A leader believes twice as much time as passes, but the last save may have used up all that came before.
            let believed = self.led_for(council).saturating_sub(led_before) * CLOCK_SLACK;
            let may_be_doubted = believed < claimed;
            // The owner's patience outlasts the last minute of a doubt.
            let is_excused = believed + CREDIT_MAX < claimed || lacks_peers || shortfall.is_some();
            let polling = leader.filter(|_| self.membership(council).is_working() && !is_excused);
            let complaint = self.council(council).ignored_saves.entry(lane).or_default().note_attempt(
                self.world().now(),
                council,
                polling,
            );
            if let Some(complaint) = complaint
                && self.complain(complaint, self.check_of(council, generation, drafts)).await
            {
                return CommitOutcome::Decided { released: Vec::new() };
            }
            let renewals = self.renewals_among(drafts);
            let reply = self.context.ask_leader(council, &request).await;
            let Some((leader, CommitReply { refused, strangers })) = leader.zip(reply) else {
                // `ask_leader` has already paused.
                continue;
            };
            if self.await_record(council, generation, leader, drafts, &refused).await {
                // That is true too when the parts have only been taken away.
                if drafts.iter().any(|draft| self.owns(draft.part(), draft.version())) {
                    let state = &mut *self.council(council);
                    state.ignored_saves.values_mut().for_each(IgnoredSave::forget_earlier);
                    state.ignored_saves.remove(&lane);
                    state.wasted_work = Default::default();
                }
                return CommitOutcome::Decided { released };
            }
            lacks_peers = false;
            if !refused.is_empty() && !strangers.is_empty() {
                // A leader that offers as partners those whom it calls strangers has no excuse.
                lacks_peers = !self.replace_holders(council, drafts, &strangers, &strangers).await
                    && !self.membership(council).partners().iter().any(|peer| strangers.contains(peer));
            } else if let Some(Shortfall { doubted, .. }) = shortfall.filter(|_| !refused.is_empty()) {
                self.replace_holders(council, drafts, &doubted, &[]).await;
            } else if !refused.is_empty() && self.may_renew_any(leader, renewals).await {
                lacks_peers = true;
            } else if !refused.is_empty() && !may_be_doubted {
                refusals += 1;
                if refusals >= REFUSALS_MAX {
                    self.give_back(council, generation, drafts, &refused).await;
                }
            }
        }
        CommitOutcome::Deposed
    }

    /// Only a new epoch ends the doubt about a save that is never accepted.
    async fn give_back(&self, council: u16, generation: u32, drafts: &[Draft], refused: &[PartId]) {
        let mut parts = Vec::new();
        for draft in drafts.iter().filter(|draft| refused.contains(&draft.part())) {
            parts.push((draft.part(), draft.version()));
            if draft.is_behind || !draft.is_resent {
                self.note_given_back_unsaved(draft.part());
            }
        }
        self.context.ask_leader(council, &self.request(council, generation, &[], &parts)).await;
    }

    fn request(
        &self,
        council: u16,
        generation: u32,
        drafts: &[Draft],
        released: &[(PartId, Version)],
    ) -> Commit {
        let origin = |draft: &Draft| {
            self.with_part(draft.part(), draft.version(), |owned| {
                let from = owned.proof.origin.filter(|_| owned.proof.must_show_origin)?;
                Some(Origin { from, endorsements: owned.proof.endorsements.clone() })
            })?
        };
        let (batch, by) =
            (batch_of(drafts, origin), Owner { peer: self.context.id(), life: self.context.life });
        Commit {
            council,
            life: by.life,
            signature: self.context.sign(council, generation, Command::Save { by, batch: batch.clone() }),
            batch,
            receipts: receipts_of(drafts),
            released: released.iter().map(|&(part, version)| (part, version.epoch)).collect(),
        }
    }

    /// Whether the leader has accepted the saves of all the parts that are still here, which is true if none is. A
    /// leader may lie, so a second replica must have them too. After a refusal it prepares the next attempt, and
    /// pauses.
    async fn await_record(
        &self,
        council: u16,
        generation: u32,
        leader: PeerId,
        drafts: &[Draft],
        refused: &[PartId],
    ) -> bool {
        let still_owned = || drafts.iter().filter(|draft| self.owns(draft.part(), draft.version()));
        if still_owned().any(|draft| refused.contains(&draft.part())) {
            // The council may lack the epoch's first save after all, so the next attempt shows where the epoch began.
            for draft in still_owned().filter(|draft| refused.contains(&draft.part())) {
                self.with_part(draft.part(), draft.version(), |owned| owned.proof.must_show_origin = true);
            }
            self.world().sleep(SAVE_RETRY).await;
            return still_owned().next().is_none();
        }
        let question = self.check_of(council, generation, drafts);
        let all_gone = async {
            while still_owned().next().is_some() {
                self.world().sleep(MEMBER_TICK / 4).await;
            }
        };
        tokio::select! {
            biased;
            () = all_gone => true,
            is_seconded = self.context.directory.is_seconded(council, leader, &question) => is_seconded == Some(true),
        }
    }

    /// Asks a replica whether it has the saves of the parts that are still here.
    fn check_of(&self, council: u16, generation: u32, drafts: &[Draft]) -> CheckSaves {
        let to_check = |draft: &Draft| draft.submission().to_check(draft.part());
        let still_owned = drafts.iter().filter(|draft| self.owns(draft.part(), draft.version()));
        CheckSaves { council, generation, saves: still_owned.map(to_check).collect() }
    }
}

fn batch_of(drafts: &[Draft], origin: impl Fn(&Draft) -> Option<Origin>) -> SaveBatch {
    let mut holders: Vec<PeerId> = drafts.iter().flat_map(|draft| draft.holders.iter().copied()).collect();
    holders.sort();
    holders.dedup();
    let place_of = |holder: &PeerId| holders.partition_point(|other| other < holder) as u16;
    let save = |draft: &Draft| Save {
        part: draft.part(),
        serial: draft.copy.serial,
        label: draft.copy.checkpoint.label,
        origin: origin(draft),
        held_by: draft.holders.iter().map(place_of).collect(),
    };
    SaveBatch { saves: drafts.iter().map(save).collect(), holders }
}

/// Only as many as the leader needs, since it must verify each.
fn receipts_of(drafts: &[Draft]) -> Vec<StorageReceipt> {
    let needed = drafts.iter().flat_map(|draft| draft.vouchers.iter().take(RECEIPTS_MIN));
    let mut receipts: Vec<StorageReceipt> = needed.map(|voucher| voucher.receipt.clone()).collect();
    receipts.sort_by_key(|receipt| receipt.signature);
    receipts.dedup();
    receipts
}
