//! Step 2 of a [save](super::save): which parts to save now.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use hivemesh_ids::stand_in::scaled;
use hivemesh_ids::{PartId, PeerId, Version};

use super::draft::{Draft, SaveCost};
use super::interval::{Cost, FIXED_COST, round_of_turns, save_interval, shortest};
use super::part::{OwnedPart, PartPhase};
use super::setback::Hindrance;
use super::{CouncilParts, PartOwner};
use crate::limits::{
    BUNDLE_BYTES_MAX, CALL_TIME, COPIES, COPIES_MIN, SAVE_BATCH_BYTES_MAX, SAVE_BATCH_PARTS_MAX,
};
use crate::wire::TaskKind;

/// A batch of handovers is one full-size expert or shard, or 15 of `tiny`'s experts. Four such shards together stood still for 20 s on
/// a slow link, and a group of such experts for minutes (journal/handovers-that-keep-learning.md).
const HANDOVER_BYTES_MAX: usize = 128 << 10;
/// A large expert's weights are rounded so that a delta is at most about one part in this many of a checkpoint.
const CHECKPOINT_PER_DELTA: usize = 3;
/// So many urgent repairs of a part keep ordinary saves waiting. Further ones take turns with its newest checkpoint,
/// so that neither a repair that can't succeed nor a leader that keeps asking for one can stop the saving of new work.
const PRESSING_REPAIRS_MAX: u32 = 3;
/// The most parts in a batch that have been refused again and again. Each has a call of its own to every holder.
const OFTEN_REFUSED_MAX: usize = 32;
/// A third of a queue's large parts may be on their way at once, up to this many. A save can then take a third of a round
/// before it delays the next. With more they would only share the same links, and each arrive later.
const LANES_MAX: usize = 10;
/// A part that is inherited this near to the start of a batch, and is not in it, follows it. Its first save would otherwise take
/// longer than any other: its first step, a whole interval, and the save.
const JUST_MISSED: Duration = Duration::from_secs(3);

/// Checkpoints that are too large to share a bundle are saved apart, so that the others don't wait for them.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum SizeClass {
    Small,
    Large,
}

impl SizeClass {
    pub const ALL: [Self; 2] = [Self::Small, Self::Large];
}

/// The place of a batch among those that are under way. Small parts have one, and each large part travels by itself in one
/// of several, so that it waits for no other part's holders.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Lane {
    pub size: SizeClass,
    number: usize,
}

/// Saves the parts of one size. A part is in one batch at a time, so that an owner always knows which of its checkpoints is saved.
#[derive(Default)]
pub struct SaveQueue {
    /// The batches that are under way, by the numbers of their lanes.
    under_way: BTreeMap<usize, Vec<SaveJob>>,
    /// When any of its parts first had something to save. No save resets it: the age in [`save_interval`] runs from
    /// here.
    learning_since: Option<Instant>,
    /// When parts were last marked as due, and how long they then took to save.
    last_due: Option<Instant>,
    took: Duration,
    /// The large part whose turn that was.
    last_turn: Option<PartId>,
    /// Its batch has pressing repairs of small parts, which are still being sent.
    is_repairing: bool,
    /// When too few disks last had room for a save.
    stalled: Option<Instant>,
}

/// One part's share of a batch.
#[derive(Clone, Copy)]
pub struct SaveJob {
    pub part: PartId,
    pub epoch_start: Version,
    /// Its turn had come. The next may come before this job has ended.
    had_turn: bool,
    /// What its last delta took.
    sent_bytes: Option<usize>,
    /// The part is to be frozen, saved and given back to the council.
    pub is_handover: bool,
    /// Its next owner, who gets a copy.
    pub heir: Option<PeerId>,
    /// It is to be saved again even if it has not stepped.
    pub is_repair: bool,
    /// Its save has fewer than three live copies.
    pub is_urgent: bool,
    /// Its last save is to be sent again in place of a new checkpoint.
    pub resends_first: bool,
    /// The same, if no new checkpoint can be sent.
    pub may_resend: bool,
}

/// Why a part that has not stepped is to be saved again.
#[derive(PartialEq, Eq)]
enum Repair {
    /// Its save has fewer than three live copies.
    AtOnce,
    WithNextSave,
}

impl SaveQueue {
    /// Small parts are marked together so that they share bundles, even if it takes several batches to save them.
    /// `cost` and `load` are as for [`save_interval`].
    fn mark_due(
        &mut self,
        parts: &mut [(PartId, &mut OwnedPart)],
        now: Instant,
        (cost, load): (Duration, f32),
        is_leaving: bool,
    ) {
        // A part that has failed stays due, perhaps for long, and the others' turns must come all the same.
        let is_awaited = |owned: &OwnedPart| owned.is_due && owned.setback.is_none();
        if parts.iter().any(|(_, owned)| is_awaited(owned))
            || !parts.iter().any(|(_, owned)| owned.needs_save())
        {
            return;
        }
        // A part that has made one step is hardly worth saving, so its first save waits like any other.
        let learning_since = *self.learning_since.get_or_insert(now);
        let interval = save_interval(cost, now - learning_since, self.took, load);
        if is_leaving || now >= self.last_due.unwrap_or(learning_since) + interval {
            self.last_due = Some(now);
            parts.iter_mut().for_each(|(_, owned)| owned.is_due = owned.needs_save());
        } else if let Some(last_due) = self.last_due.filter(|_| interval > 2 * JUST_MISSED) {
            parts.iter_mut().for_each(|(_, owned)| owned.is_due |= owned.has_just_missed(last_due));
        }
    }

    /// Large parts take turns at even times, so that their bytes leave at a steady rate. Those whose turns come while all lanes
    /// are taken go next, oldest first.
    fn take_turns(
        &mut self,
        parts: &mut [(PartId, &mut OwnedPart)],
        now: Instant,
        cost: Cost,
        partners: &BTreeSet<PeerId>,
    ) {
        let has_work = parts.iter().any(|(_, owned)| owned.needs_save());
        self.learning_since = self.learning_since.or(has_work.then_some(now));
        let Some(learning_since) = self.learning_since else { return };
        let (round, turns) = (round_of_turns(cost, now - learning_since), parts.len() as u32);
        // Turns that are missed for want of work are not made up.
        let lag_max = if has_work { round } else { round / turns };
        let earliest = now.checked_sub(lag_max).unwrap_or(learning_since);
        let mut last_due = self.last_due.unwrap_or(learning_since).max(earliest);
        for _ in (0..turns).filter(|_| has_work) {
            // New partners are chosen so that the copies don't fail together, and only a save takes the copies there.
            let has_new_partners = parts.iter().any(|(_, owned)| owned.has_new_partners(partners));
            let due = last_due + if has_new_partners { shortest(cost.all) } else { round } / turns;
            if now < due {
                break;
            }
            let next = parts.iter().position(|&(part, _)| Some(part) > self.last_turn);
            let (part, owned) = &mut parts[next.unwrap_or(0)];
            (owned.is_due, owned.partners) = (owned.needs_save(), Some(partners.clone()));
            (last_due, self.last_turn) = (due, Some(*part));
        }
        self.last_due = Some(last_due);
    }
}

impl OwnedPart {
    fn repair(&self) -> Option<Repair> {
        match self.task {
            TaskKind::Repair { serial, urgent } if serial == self.saved_serial => {
                Some(if urgent { Repair::AtOnce } else { Repair::WithNextSave })
            }
            _ => self.has_failed_holder.then_some(Repair::WithNextSave),
        }
    }

    /// Whether they are others than at its last turn. Before the first, they are compared with the holders that it came with.
    fn has_new_partners(&self, partners: &BTreeSet<PeerId>) -> bool {
        self.partners.as_ref().map_or_else(|| !self.is_saved_on(partners), |old| old != partners)
    }

    /// Whether each of them has the base of its next delta.
    fn is_saved_on(&self, partners: &BTreeSet<PeerId>) -> bool {
        self.saved.as_ref().is_none_or(|saved| partners.iter().all(|peer| saved.holders.contains(peer)))
    }

    pub fn is_short(&self) -> bool {
        self.has_loaded() && self.repair() == Some(Repair::AtOnce)
    }

    /// Whether ordinary saves wait for its repair.
    fn is_pressing(&self) -> bool {
        self.is_short() && self.repairs_begun < PRESSING_REPAIRS_MAX
    }

    /// Whether its work was waiting at that time, and has not been tried since.
    fn has_waited_since(&self, then: Instant) -> bool {
        self.unsaved_since.is_some_and(|since| since <= then)
            && self.setback.is_none_or(|setback| setback.retry_at <= then)
    }

    fn has_just_missed(&self, batch: Instant) -> bool {
        let is_near = |came: Instant| came.max(batch) - came.min(batch) < JUST_MISSED;
        self.saved.is_some()
            && self.cost.is_none()
            && self.needs_save()
            && self.saved_taken.is_some_and(is_near)
    }

    pub fn needs_save(&self) -> bool {
        self.has_loaded() && (self.unsaved_since.is_some() || self.repair().is_some())
    }

    /// Whether the heir would first have to fetch the whole of the last save, and has not yet had the chance.
    fn is_new_to(&self, heir: PeerId) -> bool {
        self.offered_to != Some(heir) && !self.is_saved_on(&[heir].into())
    }

    /// If it `may_prepare` its heir, a part goes on learning until that holds a save, and is frozen only for the last delta.
    fn job(
        &self,
        part: PartId,
        now: Instant,
        [can_save, may_prepare, is_leaving]: [bool; 3],
    ) -> Option<SaveJob> {
        let is_urgent = self.is_short();
        let is_first_repair = is_urgent && self.repairs_begun == 0;
        if !is_first_repair && self.setback.is_some_and(|setback| now < setback.retry_at) {
            return None;
        }
        // A part that can't be saved is better left running where it is than frozen for a handover. But one in bad
        // memory will never be saved here.
        let is_hopeful = can_save && matches!(self.hindrance(), None | Some(Hindrance::Damaged));
        let may_freeze = is_leaving || is_hopeful || self.unsaved_since.is_none();
        let heir = match self.task {
            TaskKind::HandTo(heir) if may_freeze => Some(heir),
            _ => None,
        };
        let prepares_heir = may_prepare
            && can_save
            && self.setback.is_none()
            && matches!(self.phase, PartPhase::Running)
            && heir.is_some_and(|heir| self.is_new_to(heir));
        let is_handover = match self.phase {
            _ if prepares_heir => false,
            PartPhase::Loading { .. } => return None,
            PartPhase::Released(when) if now < when + CALL_TIME => return None,
            PartPhase::Frozen(_) | PartPhase::Released(_) => true,
            PartPhase::Running => {
                heir.is_some() || (may_freeze && (self.task == TaskKind::Release || self.stays_damaged(now)))
            }
        };
        let is_due = is_handover || prepares_heir || (can_save && (self.is_due || is_urgent));
        let is_repair = prepares_heir || self.repair().is_some();
        // A leader asks for no repair of a part that is to move, however few copies it has.
        let is_to_move = matches!(self.task, TaskKind::HandTo(_) | TaskKind::Release);
        let resends_first = (is_urgent && (self.is_pressing() || self.repairs_begun.is_multiple_of(2)))
            || (is_to_move && self.was_newest_refused);
        is_due.then_some(SaveJob {
            part,
            epoch_start: self.epoch_start,
            had_turn: self.is_due,
            sent_bytes: self.cost.map(|cost| cost.sent_bytes),
            is_handover,
            heir,
            is_repair,
            is_urgent,
            resends_first: resends_first && self.can_resend(),
            may_resend: (is_repair || is_to_move) && self.can_resend(),
        })
    }
}

impl PartOwner {
    /// The parts of this size that are due, unless no lane is free. [`Self::end_batch`] must follow.
    pub(super) fn begin_batch(
        &self,
        council: u16,
        size: SizeClass,
        is_leaving: bool,
    ) -> Option<(Lane, Vec<SaveJob>)> {
        if self.council(council).parts.keys().all(|&part| self.size_of(part) != size) {
            return None;
        }
        let (context, now) = (&self.context, self.world().now());
        let (cost, load) = (self.cost_of_saving(size), self.load());
        let is_link_slow = context.link.lock().is_slow();
        let partners = self.membership(council).partners();
        let sought = BTreeSet::from_iter(partners.iter().copied().take(COPIES - 1));
        let disks = partners.len() + usize::from(context.store.is_writable());
        let (can_save, is_repairing) = (disks >= COPIES_MIN, self.is_repairing());

        let CouncilParts { parts, queues, .. } = &mut *self.council(council);
        let queue = &mut queues[size as usize];
        queue.stalled = if can_save { queue.stalled } else { Some(now) };
        let parts = parts.iter_mut().map(|(&part, owned)| (part, owned));
        let mut parts: Vec<_> = parts.filter(|&(part, _)| self.size_of(part) == size).collect();
        let lanes = match size {
            SizeClass::Large if !is_link_slow => parts.len().div_ceil(3).min(LANES_MAX),
            _ => 1,
        };
        let number = (0..lanes).find(|number| !queue.under_way.contains_key(number));
        let lane = Lane { size, number: number.filter(|_| queue.under_way.len() < lanes)? };
        if size == SizeClass::Large && !is_leaving {
            queue.take_turns(&mut parts, now, cost, &sought);
        } else {
            queue.mark_due(&mut parts, now, (cost.all, load), is_leaving);
        }

        // One that leaves is soon switched off, so it is the whole handover that must be short.
        let is_gradual = size == SizeClass::Large && !is_leaving;
        let job = |(part, owned): &(PartId, &mut OwnedPart)| {
            let job = owned.job(*part, now, [can_save, is_gradual && !is_link_slow, is_leaving])?;
            Some((job, owned.is_pressing(), owned.setback))
        };
        // A holder that has room again may have it for only a few. So each large part that waited then has one try, oldest first.
        let stalled = queue.stalled.filter(|_| size == SizeClass::Large);
        let has_waited = |owned: &OwnedPart| stalled.is_some_and(|at| owned.has_waited_since(at));
        // Any other that has failed joins the queue again. Behind all the rest it would wait for as long as the lanes were full.
        if size == SizeClass::Large {
            parts.sort_by_key(|(_, owned)| {
                let retry_at = owned.setback.filter(|_| !has_waited(owned)).map(|setback| setback.retry_at);
                retry_at.or(owned.unsaved_since)
            });
        }
        let mut jobs = Vec::from_iter(parts.iter().filter_map(job));
        let under_way = || queue.under_way.values().flatten();
        // Handovers go one batch at a time, since their parts stand still.
        jobs.retain(|(job, ..)| {
            under_way().all(|other| other.part != job.part && !(other.is_handover && job.is_handover))
        });
        // Repairs have the link to themselves, but for handovers, and for one lane of deltas that cost less than they do.
        if is_repairing || (can_save && parts.iter().any(|(_, owned)| owned.is_pressing())) {
            let (urgent, others) = under_way().partition::<Vec<&SaveJob>, _>(|job| job.is_urgent);
            let (keeps_lane, is_last) =
                (lanes > 1 && !is_repairing && others.is_empty(), urgent.len() + 1 >= lanes);
            let is_cheap = |job: &SaveJob| job.sent_bytes.is_some_and(|bytes| self.is_cheap(job.part, bytes));
            let is_new_works_turn =
                keeps_lane && is_last && jobs.iter().any(|(job, ..)| !job.is_urgent && is_cheap(job));
            jobs.retain(|(job, ..)| match is_new_works_turn {
                true => !job.is_urgent && is_cheap(job),
                false => job.is_urgent || job.is_handover,
            });
        }
        let waited = parts.iter().filter(|(_, owned)| has_waited(owned));
        let waited = BTreeSet::from_iter(waited.map(|&(part, _)| part));
        // A link that has collapsed gets rid of its parts first. Small parts and handovers that have failed come last, and take turns.
        jobs.sort_by_key(|(job, is_pressing, setback)| {
            let is_first = if is_link_slow { job.is_handover && setback.is_none() } else { *is_pressing };
            let has_waited = waited.contains(&job.part);
            let is_queued = size == SizeClass::Large && !job.is_handover;
            let retry_at = setback
                .filter(|_| !job.is_urgent && !has_waited && !is_queued)
                .map(|setback| setback.retry_at);
            (
                !is_first,
                !is_pressing,
                retry_at,
                !job.is_handover,
                !job.is_urgent,
                !has_waited,
                !has_waited && !context.layout.is_shard(job.part),
            )
        });
        let mut often_refused = 0;
        jobs.retain(|(.., setback)| {
            let is_often_refused = setback.is_some_and(|setback| setback.refusals > 2);
            often_refused += usize::from(is_often_refused);
            !is_often_refused || often_refused <= OFTEN_REFUSED_MAX
        });
        let mut jobs = Vec::from_iter(jobs.into_iter().map(|(job, ..)| job).take(SAVE_BATCH_PARTS_MAX));
        // An heir needs the whole checkpoint, which the other holders can send it sooner than a slow link can.
        jobs.iter_mut().filter(|_| is_link_slow).for_each(|job| job.heir = None);

        // A part that is handed over learns nothing until its batch has ended, so that batch is small.
        let is_handover_first = jobs.first()?.is_handover;
        jobs.retain(|job| is_handover_first || is_leaving || !job.is_handover);
        if size == SizeClass::Large {
            let first = jobs[0].part;
            jobs.retain(|job| job.part == first || (is_handover_first && job.is_handover));
        }
        let bytes_max = match is_handover_first && !is_leaving {
            // Parts that have learned nothing here have nothing to send.
            true if queue.learning_since.is_none() => usize::MAX,
            true => scaled(HANDOVER_BYTES_MAX),
            false => scaled(SAVE_BATCH_BYTES_MAX),
        };
        // A group's experts are called together, so they move in one commit, unless each would wait long for the others' deltas.
        let moving = (is_handover_first && !is_gradual).then(|| context.layout.group_of(jobs[0].part));
        let mut bytes = 0;
        jobs.retain(|job| {
            let had_room =
                bytes < bytes_max || (job.is_handover && moving == Some(context.layout.group_of(job.part)));
            let delta_bytes = job.sent_bytes.filter(|_| job.is_handover && is_link_slow);
            bytes += delta_bytes.unwrap_or(context.config.checkpoint_bytes_of(job.part));
            had_room
        });
        // A holder with room for a few takes the first of a batch that come, so those must not always be the same.
        let owned =
            |job: &SaveJob| parts.iter().find(|(part, _)| *part == job.part).map(|(_, owned)| &**owned);
        if jobs.iter().filter_map(owned).any(|owned| owned.hindrance() == Some(Hindrance::Refused)) {
            jobs.sort_by_cached_key(|job| {
                owned(job).filter(|_| !job.is_urgent && !job.is_handover)?.unsaved_since
            });
        }
        for (_, owned) in parts.iter_mut().filter(|(part, _)| jobs.iter().any(|job| job.part == *part)) {
            queue.is_repairing |= size == SizeClass::Small && owned.is_pressing();
            owned.repairs_begun = owned.repairs_begun.saturating_add(owned.is_short().into());
            owned.is_due = false;
        }
        queue.under_way.insert(lane.number, jobs.clone());
        Some((lane, jobs))
    }

    /// The batches of large parts that share this node's link.
    pub(super) fn large_batches_under_way(&self) -> usize {
        self.councils
            .iter()
            .map(|council| council.lock().queues[SizeClass::Large as usize].under_way.len())
            .sum()
    }

    /// The bytes of the large parts that are short of copies, and are not among these drafts.
    pub(super) fn large_bytes_to_repair(&self, council: u16, drafts: &[Draft]) -> usize {
        let is_waiting = |&(&part, owned): &(&PartId, &OwnedPart)| {
            self.size_of(part) == SizeClass::Large
                && owned.is_short()
                && drafts.iter().all(|draft| draft.part() != part)
        };
        let parts = &self.council(council).parts;
        parts.iter().filter(is_waiting).map(|(&part, _)| self.context.config.checkpoint_bytes_of(part)).sum()
    }

    /// Whether a delta of so many bytes goes on during repairs, each of which takes a whole checkpoint.
    pub(super) fn is_cheap(&self, part: PartId, delta_bytes: usize) -> bool {
        self.size_of(part) == SizeClass::Large
            && 2 * delta_bytes < self.context.config.checkpoint_bytes_of(part)
    }

    fn is_repairing(&self) -> bool {
        self.councils.iter().any(|council| council.lock().queues.iter().any(|queue| queue.is_repairing))
    }

    /// Whether a pressing repair, of a part that is not among these drafts, waits for the link or shares it. Small parts wait for no large one.
    pub(super) fn is_repair_waiting(&self, council: u16, size: SizeClass, drafts: &[Draft]) -> bool {
        let is_waiting = |(&part, owned): (&PartId, &OwnedPart)| {
            self.size_of(part) <= size
                && owned.is_pressing()
                && drafts.iter().all(|draft| draft.part() != part)
        };
        self.is_repairing() || self.council(council).parts.iter().any(is_waiting)
    }

    /// A commit takes nothing of the link, and may wait long for a leader.
    pub(super) fn note_sent(&self, council: u16, size: SizeClass) {
        self.council(council).queues[size as usize].is_repairing = false;
    }

    /// The parts whose newest work is `still_due` are tried again, after a pause if they have had a setback.
    /// If an old attempt was `repeated`, the next interval runs from when that was taken.
    pub(super) fn end_batch(
        &self,
        council: u16,
        lane: Lane,
        jobs: &[SaveJob],
        still_due: &[PartId],
        repeated: Option<Instant>,
    ) {
        let mut was_due = false;
        for job in jobs {
            self.with_part(job.part, job.epoch_start, |owned| {
                if still_due.contains(&job.part) {
                    owned.is_due |= job.had_turn;
                } else {
                    was_due |= job.had_turn && owned.setback.is_none();
                    (owned.setback, owned.offered_to) = (None, job.heir);
                }
            });
        }
        let queue = &mut self.council(council).queues[lane.size as usize];
        queue.under_way.remove(&lane.number);
        if let Some(last_due) = queue.last_due.filter(|_| was_due) {
            queue.took = self.world().since(last_due);
        }
        if repeated.is_some() && lane.size == SizeClass::Small {
            queue.last_due = queue.last_due.min(repeated);
        }
    }

    pub(super) fn size_of(&self, part: PartId) -> SizeClass {
        if self.context.config.checkpoint_bytes_of(part) > scaled(BUNDLE_BYTES_MAX) {
            SizeClass::Large
        } else {
            SizeClass::Small
        }
    }

    /// How long one save of all this node's parts of a size keeps its link and its processor busy.
    fn cost_of_saving(&self, size: SizeClass) -> Cost {
        let (config, layout) = (&self.context.config, self.context.layout);
        let uplink_bytes_per_s = self.context.directory.net.uplink_bytes_per_s().max(1) as f64;
        let of_part = |(&part, owned): (&PartId, &OwnedPart)| {
            // Until a save has been measured, an expert is taken to change all over, and a shard hardly at all.
            let guess = match (layout.is_shard(part), size) {
                (true, _) => 0,
                (false, SizeClass::Small) => config.checkpoint_bytes_of(part),
                (false, SizeClass::Large) => config.checkpoint_bytes_of(part) / CHECKPOINT_PER_DELTA,
            };
            let SaveCost { sent_bytes, work } =
                owned.cost.unwrap_or(SaveCost { sent_bytes: guess, work: Duration::ZERO });
            let copies = layout.copies_wanted(part) as u32;
            let upload = Duration::from_secs_f64(sent_bytes as f64 / uplink_bytes_per_s);
            Cost { all: upload * (copies - 1) + work * copies, own: upload + work }
        };
        let mut cost = Cost { all: FIXED_COST, own: FIXED_COST };
        for council in &self.councils {
            for one in
                council.lock().parts.iter().filter(|&(&part, _)| self.size_of(part) == size).map(of_part)
            {
                cost = Cost { all: cost.all + one.all, own: cost.own + one.own };
            }
        }
        cost
    }
}
