//! Single-use tickets: what makes a gradient count at most once.
//!
//! They live only in memory and name their version, so none outlives its epoch.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use hivemesh_ids::{CallId, PartId, PeerId, Version};
use hivemesh_model::Quantized;
use hivemesh_protocol::calls::{BackwardItem, ForwardInput, Refusal, Skipped};
use hivemesh_protocol::{RecentNumbers, STALENESS_MAX};

use crate::earlier_weights::ProgramsHold;

/// Longer than a step of `loom` with a round for each layer (about 50 s).
const EXPERT_TICKET_LIFE: Duration = Duration::from_secs(90);
/// Longer, since a ticket that came too late for one step may serve the next. These keep no input, so a
/// program's last until they are stale too, however long its step takes.
const SHARD_TICKET_LIFE: Duration = Duration::from_secs(300);
/// The inputs that tickets may keep, in rows at one byte a number. A caller's share holds two steps of `tiny`.
const TICKET_ROWS_PER_CALLER: usize = 16 << 10;
const TICKET_ROWS: usize = 256 << 10;
/// A caller may exceed its share while the table is less full than one in this many, for a large batch.
const SPARE_DIVISOR: usize = 2;
/// What a ticket costs beside its input.
const TICKET_BYTES: usize = 160;
/// A trainer holds at most a few tickets to each of a host's shards.
const SHARD_TICKETS_PER_CALLER: usize = 4096;
const SHARD_TICKETS: usize = 64 << 10;
/// Minutes of a busy group's tickets, which is far longer than a trainer goes on resending one.
const PARTLY_TAKEN_MAX: usize = 64 << 10;
/// A greedy caller of a busy host gets this many times less room for tickets. Without that, a storm took 20 MB more.
const CROWDING_DIVISOR: usize = 8;

/// What a host remembers of a forward call.
pub struct TicketRecord {
    pub caller: PeerId,
    /// Whose share of the table it takes. A member can make any number of pure clients.
    pub member: PeerId,
    /// Of a visit to several experts, these three are the lowest's.
    pub call: CallId,
    pub part: PartId,
    pub version: Version,
    /// The versions of the rest.
    pub others: Vec<Version>,
    /// An expert's backward call needs its input again.
    pub input: ForwardInput,
    /// Only if the caller is a researcher's own program.
    pub for_program: Option<ProgramsHold>,
    pub issued: Instant,
}

impl TicketRecord {
    fn bytes(&self) -> usize {
        let of_several = size_of_val(&self.others[..]) + self.input.mix().wire_bytes();
        TICKET_BYTES + self.input.rows().map_or(0, Quantized::wire_bytes) + of_several
    }
}

/// One of the experts that a ticket is for.
#[derive(Clone, Copy)]
pub struct TicketCall {
    pub part: PartId,
    pub version: Version,
    pub rows: usize,
}

#[derive(Clone, Copy)]
pub struct TicketLimits {
    life: Duration,
    bytes: usize,
    bytes_per_caller: usize,
}

impl TicketLimits {
    pub const FOR_SHARDS: Self = Self {
        life: SHARD_TICKET_LIFE,
        bytes: SHARD_TICKETS * TICKET_BYTES,
        bytes_per_caller: SHARD_TICKETS_PER_CALLER * TICKET_BYTES,
    };

    pub fn for_experts(width: usize) -> Self {
        Self {
            life: EXPERT_TICKET_LIFE,
            bytes: TICKET_ROWS * width,
            bytes_per_caller: TICKET_ROWS_PER_CALLER * width,
        }
    }
}

#[derive(Default)]
struct CallerTickets {
    numbers: BTreeSet<u64>,
    bytes: usize,
}

pub struct TicketTable {
    limits: TicketLimits,
    live: BTreeMap<u64, TicketRecord>,
    callers: BTreeMap<PeerId, CallerTickets>,
    /// Those that have more than their share, and so are the first to give room back.
    borrowers: BTreeSet<PeerId>,
    bytes: usize,
    last_issued: u64,
    /// Those whose gradients were taken.
    taken: RecentNumbers,
    /// Those of them that skipped some of their experts.
    partly_taken: BTreeMap<u64, Skipped>,
    /// The lowest version of each part's tickets. A ticket below it has its number from an earlier life of this host.
    lowest: BTreeMap<PartId, Version>,
    highest: BTreeMap<PartId, Version>,
    /// Programs can spend no ticket during either.
    pub is_paused: bool,
    pub is_going_back: bool,
}

impl TicketTable {
    pub fn new(limits: TicketLimits) -> Self {
        Self {
            limits,
            live: BTreeMap::new(),
            callers: BTreeMap::new(),
            borrowers: BTreeSet::new(),
            bytes: 0,
            last_issued: 0,
            taken: RecentNumbers::default(),
            partly_taken: BTreeMap::new(),
            lowest: BTreeMap::new(),
            highest: BTreeMap::new(),
            is_paused: false,
            is_going_back: false,
        }
    }

    /// Evicts the caller's own oldest tickets if it has too many and there is no room to spare. If the table is full it
    /// evicts those of others who have too many, and then anyone's.
    pub fn issue(&mut self, record: TicketRecord, crowding: bool) -> u64 {
        let room = self.limits.bytes_per_caller / if crowding { CROWDING_DIVISOR } else { 1 };
        let (caller, bytes) = (record.member, record.bytes());
        while let Some(held) = self.callers.get(&caller)
            && held.bytes + bytes > room
            && (crowding || self.bytes + bytes > self.limits.bytes / SPARE_DIVISOR)
            && let Some(&oldest) = held.numbers.first()
        {
            self.remove(oldest);
        }
        while self.bytes + bytes > self.limits.bytes
            && let borrowed =
                self.borrowers.first().and_then(|borrower| self.callers.get(borrower)?.numbers.first())
            && let Some(&oldest) = borrowed.or(self.live.keys().next())
        {
            self.remove(oldest);
        }

        self.last_issued += 1;
        let lowest = self.lowest.entry(record.part).or_insert(record.version);
        *lowest = record.version.min(*lowest);
        let highest = self.highest.entry(record.part).or_insert(record.version);
        *highest = record.version.max(*highest);
        let held = self.callers.entry(caller).or_default();
        held.numbers.insert(self.last_issued);
        held.bytes += bytes;
        if held.bytes > self.limits.bytes_per_caller {
            self.borrowers.insert(caller);
        }
        self.bytes += bytes;
        self.live.insert(self.last_issued, record);
        self.last_issued
    }

    /// Those of a ticket to several experts, if it is live and as its caller says.
    pub fn calls_of(&self, item: &BackwardItem, caller: PeerId, width: usize) -> Option<Vec<TicketCall>> {
        let record = self.live.get(&item.ticket).filter(|record| !record.others.is_empty())?;
        let experts = record.input.mix().expert_rows(record.part, record.input.rows()?.rows(width));
        let versions = [&record.version].into_iter().chain(&record.others);
        let calls = experts.zip(versions).map(|((part, rows), &version)| TicketCall { part, version, rows });
        ((record.caller, record.part, record.version) == (caller, item.part, item.version))
            .then(|| calls.collect())
    }

    /// Succeeds once for a ticket, and only for the caller, part and version that it was issued for.
    pub fn spend(
        &mut self,
        number: u64,
        caller: PeerId,
        part: PartId,
        version: Version,
    ) -> Result<TicketRecord, Refusal> {
        match self.live.get(&number) {
            Some(record) if (record.caller, record.part, record.version) == (caller, part, version) => {
                if record.for_program.is_some() && (self.is_paused || self.is_going_back) {
                    return Err(Refusal::Busy);
                }
                self.taken.insert(number);
                self.remove(number).ok_or(Refusal::Duplicate)
            }
            Some(_) => Err(Refusal::Invalid),
            None if number > self.last_issued => Err(Refusal::Invalid),
            None if self.was_taken(number, part, version) => Err(Refusal::Duplicate),
            None => Err(Refusal::Expired),
        }
    }

    /// For a ticket that was spent on a gradient which then proved to be invalid.
    pub fn note_refused(&mut self, number: u64) {
        self.taken.remove(number);
    }

    pub fn note_skipped(&mut self, number: u64, skipped: Skipped) {
        self.partly_taken.insert(number, skipped);
        if self.partly_taken.len() > PARTLY_TAKEN_MAX {
            self.partly_taken.pop_first();
        }
    }

    pub fn was_taken(&self, number: u64, part: PartId, version: Version) -> bool {
        self.taken.contains(number) && self.is_of_this_life(part, version)
    }

    fn is_of_this_life(&self, part: PartId, version: Version) -> bool {
        self.lowest.get(&part).is_some_and(|&lowest| lowest <= version)
    }

    /// What to say of a ticket whose epoch has ended.
    pub fn refuse_void(&self, number: u64, part: PartId, version: Version) -> Refusal {
        match self.is_of_this_life(part, version) {
            true if self.taken.contains(number) => self
                .partly_taken
                .get(&number)
                .map_or(Refusal::Duplicate, |&skipped| Refusal::PartlyTaken(skipped)),
            true => Refusal::Moved,
            false => Refusal::Forgotten,
        }
    }

    pub fn set_going_back(&mut self, is_going_back: bool) {
        if std::mem::replace(&mut self.is_going_back, is_going_back) {
            let void = self.live.iter().filter(|(_, record)| record.for_program.is_some());
            Vec::from_iter(void.map(|(&number, _)| number))
                .into_iter()
                .for_each(|number| _ = self.remove(number));
        }
    }

    pub fn expire(&mut self, now: Instant) {
        let old = self.live.iter().take_while(|(_, record)| record.issued + self.limits.life <= now);
        let expired = old.filter(|(_, record)| !self.is_programs_fresh_pull(record));
        Vec::from_iter(expired.map(|(&number, _)| number))
            .into_iter()
            .for_each(|number| _ = self.remove(number));
    }

    fn is_programs_fresh_pull(
        &self,
        TicketRecord { part, version, input, for_program, .. }: &TicketRecord,
    ) -> bool {
        let is_fresh =
            |highest: &Version| highest.same_epoch(*version) && highest.step <= version.step + STALENESS_MAX;
        for_program.is_some() && input.rows().is_none() && self.highest.get(part).is_some_and(is_fresh)
    }

    fn remove(&mut self, number: u64) -> Option<TicketRecord> {
        let record = self.live.remove(&number)?;
        self.bytes -= record.bytes();
        let held = self.callers.get_mut(&record.member)?;
        held.numbers.remove(&number);
        held.bytes -= record.bytes();
        if held.bytes <= self.limits.bytes_per_caller {
            self.borrowers.remove(&record.member);
        }
        if held.numbers.is_empty() {
            self.callers.remove(&record.member);
        }
        Some(record)
    }
}

#[cfg(test)]
#[allow(clippy::disallowed_methods, reason = "any instant will do as the origin")]
mod tests {
    use hivemesh_ids::ClientId;

    use super::*;

    const ANN: PeerId = PeerId([1; 32]);
    const BOB: PeerId = PeerId([2; 32]);
    const PART: PartId = PartId(7);
    const VERSION: Version = Version { generation: 0, epoch: 1, step: 5 };
    const LIFE: Duration = Duration::from_secs(60);

    fn tickets() -> TicketTable {
        TicketTable::new(TicketLimits {
            life: LIFE,
            bytes: 5 * TICKET_BYTES,
            bytes_per_caller: 3 * TICKET_BYTES,
        })
    }

    fn record(caller: PeerId, issued: Instant) -> TicketRecord {
        let call = CallId { client: ClientId(0), number: 0 };
        TicketRecord {
            caller,
            member: caller,
            call,
            part: PART,
            version: VERSION,
            others: Vec::new(),
            input: ForwardInput::Pull { held: None },
            for_program: None,
            issued,
        }
    }

    #[test]
    fn a_ticket_is_spent_once_and_only_as_it_was_issued() {
        let mut tickets = tickets();
        let number = tickets.issue(record(ANN, Instant::now()), false);
        assert_eq!(tickets.spend(number, BOB, PART, VERSION).err(), Some(Refusal::Invalid));
        assert_eq!(tickets.spend(number, ANN, PartId(8), VERSION).err(), Some(Refusal::Invalid));
        assert_eq!(tickets.spend(number, ANN, PART, VERSION.next()).err(), Some(Refusal::Invalid));
        assert!(tickets.spend(number, ANN, PART, VERSION).is_ok());
        assert_eq!(tickets.spend(number, ANN, PART, VERSION).err(), Some(Refusal::Duplicate));
    }

    #[test]
    fn a_spent_ticket_is_a_duplicate_after_later_ones_have_expired() {
        let (mut tickets, now) = (tickets(), Instant::now());
        let [spent, unspent] = [ANN, BOB].map(|caller| tickets.issue(record(caller, now), false));
        assert!(tickets.spend(spent, ANN, PART, VERSION).is_ok());
        tickets.expire(now + LIFE);
        assert_eq!(tickets.spend(spent, ANN, PART, VERSION).err(), Some(Refusal::Duplicate));
        assert_eq!(tickets.spend(unspent, BOB, PART, VERSION).err(), Some(Refusal::Expired));
    }

    #[test]
    fn a_programs_pull_lasts_until_it_is_stale() {
        for (steps, outcome) in [(STALENESS_MAX, None), (STALENESS_MAX + 1, Some(Refusal::Expired))] {
            let (mut tickets, now) = (tickets(), Instant::now());
            let slow = tickets.issue(
                TicketRecord { for_program: Some(ProgramsHold::default()), ..record(ANN, now) },
                false,
            );
            let version = Version { step: VERSION.step + steps, ..VERSION };
            tickets.issue(TicketRecord { version, ..record(BOB, now) }, false);
            tickets.expire(now + 100 * LIFE);
            assert_eq!(tickets.spend(slow, ANN, PART, VERSION).err(), outcome);
        }
    }

    #[test]
    fn a_hoarder_loses_its_own_tickets_and_nobody_elses() {
        let (mut tickets, now) = (tickets(), Instant::now());
        let modest = tickets.issue(record(ANN, now), false);
        let hoard: Vec<u64> = (0..100).map(|_| tickets.issue(record(BOB, now), false)).collect();
        assert_eq!(tickets.live.len(), 4);
        assert_eq!(tickets.spend(hoard[96], BOB, PART, VERSION).err(), Some(Refusal::Expired));
        tickets.issue(record(BOB, now), true);
        assert_eq!(tickets.live.len(), 2, "one who crowds others out keeps even less");
        assert!(tickets.spend(modest, ANN, PART, VERSION).is_ok());
    }

    #[test]
    fn a_large_batch_borrows_room_that_nobody_needs_and_is_the_first_to_give_it_back() {
        let limits =
            TicketLimits { life: LIFE, bytes: 20 * TICKET_BYTES, bytes_per_caller: 3 * TICKET_BYTES };
        let (mut tickets, now) = (TicketTable::new(limits), Instant::now());
        let modest = tickets.issue(record(ANN, now), false);
        let batch: Vec<u64> = (0..9).map(|_| tickets.issue(record(BOB, now), false)).collect();
        assert_eq!(tickets.live.len(), 10);
        (10..26).for_each(|caller| _ = tickets.issue(record(PeerId([caller; 32]), now), false));
        assert!(tickets.spend(modest, ANN, PART, VERSION).is_ok());
        let kept = batch.iter().filter(|&&number| tickets.spend(number, BOB, PART, VERSION).is_ok());
        assert_eq!(kept.count(), 3);
    }

    #[test]
    fn many_callers_stay_within_the_whole_bound_and_expire() {
        let (mut tickets, now) = (tickets(), Instant::now());
        for caller in 0..100 {
            tickets.issue(record(PeerId([caller; 32]), now), false);
        }
        assert_eq!((tickets.live.len(), tickets.callers.len()), (5, 5));
        tickets.expire(now + LIFE);
        assert_eq!((tickets.live.len(), tickets.callers.len(), tickets.bytes), (0, 0, 0));
    }
}
