//! This node as one of its council's witnesses. [`WitnessRecord`] has the rules, and this syncs the record before any answer.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use futures::channel::oneshot;
use hivemesh_ids::PeerId;
use hivemesh_net::Signature;
use hivemesh_trust::{Chain, Statement};
use hivemesh_world::Disk;
use hivemesh_world::format::Format;
use parking_lot::Mutex;

use super::{CouncilMembership, bare_promise};
use crate::codec::decode;
use crate::consensus::{frame, take_frame};
use crate::directory::calendar::own_date_s;
use crate::limits::LEADER_MISSED;
use crate::state_machine::offered_from;
use crate::wire::{AskStance, Promise, Witness};
use crate::witness::{Ballot, Descent, EraPlace, Place, SignedMark, Stance, WitnessRecord};

/// After its first line the file has a frame for each record, of which the last sound one counts.
const RECORDS: Format<WitnessRecord> = Format::new("witness", 3);
/// An append takes one sync and a rewrite takes two. The file stays under 40 KB.
const APPENDS_MAX: usize = 100;
/// Audits leave one or two, unless a leader makes eras up.
const ERAS_HEARD_OF_MAX: usize = 32;
/// A busy council's next mark comes sooner, and its sync does for the news of the last one's confirmation too.
const NEXT_MARK_AWAITED: Duration = Duration::from_secs(1);

/// Having promised one candidate, it refuses the others for long enough that the new era can elect a leader.
const PROMISE_KEPT_FOR: Duration = Duration::from_secs(15);
/// It then refuses that one until this long has passed, or a liar could keep the others out with one offer after another.
const TURN_ENDS_AFTER: Duration = Duration::from_secs(45);

#[derive(Default)]
pub struct WitnessState {
    record: Mutex<WitnessRecord>,
    /// Whether it has signed a mark since it started.
    has_signed: AtomicBool,
    /// Whom it last promised, and when that one's turn began.
    last_candidate: Mutex<Option<(PeerId, Instant)>>,
    /// What the file has, and how often it may still be appended to.
    file: tokio::sync::Mutex<(WitnessRecord, usize)>,
    /// The [`bare_promise`]s on the disk.
    bare_promises: Mutex<Vec<String>>,
    /// The disk has refused even such a one, and has taken no record since.
    cannot_promise: AtomicBool,
}

fn file_name(council: u16) -> String {
    format!("witness-{council}")
}

fn read(file: &[u8]) -> Option<WitnessRecord> {
    let (_, mut frames) = RECORDS.split(file).ok()?;
    let last = std::iter::from_fn(|| take_frame(&mut frames)).last()?;
    let (mut record, rest) = postcard::take_from_bytes::<WitnessRecord>(last).ok()?;
    if !rest.is_empty() {
        let (traces, rest) = postcard::take_from_bytes(rest).ok()?;
        record.traces = traces;
        if !rest.is_empty() {
            record.line = decode(rest)?;
        }
    }
    Some(record)
}

fn frame_of(record: &WitnessRecord) -> bytes::Bytes {
    frame(&(record, &record.traces, &record.line))
}

/// What the disk's node has last signed. Writes nothing.
pub async fn peek_record(disk: &dyn Disk, council: u16) -> io::Result<Option<WitnessRecord>> {
    Ok(disk.read(&file_name(council)).await?.and_then(|file| read(&file)))
}

impl CouncilMembership {
    pub(super) async fn load_record(&self) -> io::Result<()> {
        let record = self.world().disk().load_with(&file_name(self.council), read).await?;
        let (mut record, bare) =
            (record.unwrap_or_default(), bare_promise::list(self.world().disk(), self.council).await?);
        bare_promise::restore(&mut record, &bare);
        (*self.witness.record.lock(), *self.witness.bare_promises.lock()) = (record, bare);
        Ok(())
    }

    pub async fn sign_mark(
        self: &Arc<Self>,
        Witness { signed, descent, chain, .. }: Witness,
    ) -> Option<Signature> {
        let Self { council, context, witness, .. } = &**self;
        let generation = signed.mark.place.generation;
        (self.has_read_files()
            && generation >= context.directory.generation(*council)
            && context.directory.is_marked(*council, &signed, chain.as_ref())
            && descent.iter().all(|descent| self.is_genuine(descent, chain.as_ref()))
            && witness.record.lock().sign(&signed, descent))
        .then_some(())?;
        witness.has_signed.store(true, Ordering::Relaxed);
        self.sync_record().await?;
        Some(signed.mark.as_witness(|statement| self.sign(generation, statement)))
    }

    pub(super) fn is_genuine(&self, descent: &Descent, chain: Option<&Chain>) -> bool {
        let scope = self.context.layout.scope(self.council, descent.mark.place.generation);
        let is_signed = |statement: Statement<'_>| {
            self.context.directory.is_signed(scope, chain, statement, &descent.endorsements)
        };
        descent.as_replica(is_signed)
    }

    /// A member that has not signed a mark must know of it all the same. If the witnesses forget the mark, it then vetoes their
    /// restart, or at least doesn't take its copies of those saves for attempts. That the mark had a majority is the leader's word,
    /// but no restart loses anything by going on from a state that two replicas have signed.
    pub fn hear_of_confirmed(self: &Arc<Self>, mark: EraPlace) {
        let record = &mut *self.witness.record.lock();
        if self.has_read_files() && record.unaudited.len() < ERAS_HEARD_OF_MAX && record.remember(mark) {
            self.sync_news(record, mark);
        }
    }

    /// The same, with the proof that a veto needs.
    pub fn keep_confirmed(self: &Arc<Self>, signed: SignedMark) {
        let mark = signed.mark.era_place();
        self.hear_of_confirmed(mark);
        let known = self.witness.record.lock().traces.heard.as_ref().map(|heard| heard.mark.place);
        if self.has_read_files()
            && known < Some(mark.place)
            && self.context.directory.is_marked(self.council, &signed, None)
        {
            let record = &mut *self.witness.record.lock();
            record.traces.heard = Some(signed);
            self.sync_news(record, mark);
        }
    }

    fn sync_news(self: &Arc<Self>, record: &WitnessRecord, mark: EraPlace) {
        let (membership, signed) = (self.clone(), record.place());
        self.world().spawn(async move {
            if signed >= mark.place {
                membership.world().sleep(NEXT_MARK_AWAITED).await;
            }
            if membership.witness.record.lock().place() == signed {
                membership.sync_record().await;
            }
        });
    }

    pub(super) fn promised(&self) -> Ballot {
        self.witness.record.lock().promised
    }

    pub(super) fn knows_more_than_it_signed(&self) -> bool {
        let record = self.witness.record.lock();
        record.traces.heard.as_ref().is_some_and(|heard| heard.mark.place > record.place())
    }

    pub(super) fn has_signed_any(&self) -> bool {
        self.witness.record.lock().mark.is_some()
    }

    /// The last mark that this node knows of in each era that an audit has yet to clear.
    pub fn last_marks(&self) -> Vec<EraPlace> {
        self.witness.record.lock().last_marks().collect()
    }

    /// Those of them that it knows to have been confirmed.
    pub fn confirmed_marks(&self) -> Vec<EraPlace> {
        self.witness.record.lock().unaudited.clone()
    }

    /// The council's history has these marks. Those of the era in which it was `asked` stay, since the next restart may yet pass
    /// over them. The disk learns of this with the next mark.
    pub fn clear_marks(&self, marks: &[EraPlace], asked: Ballot) {
        let stays = |mark: &EraPlace| !marks.contains(mark) || mark.place.ballot() >= asked;
        let record = &mut *self.witness.record.lock();
        record.unaudited.retain(stays);
        record.traces.signed.retain(stays);
    }

    /// It binds this node to nothing.
    pub async fn stance(&self, candidate: PeerId, asked: &AskStance) -> Stance {
        let WitnessRecord { promised, mark, traces, line, .. } = self.witness.record.lock().clone();
        let needs_log_end = mark.as_ref().is_none_or(|own| own.mark.place.generation < asked.generation);
        let log = if needs_log_end { self.own_log().await } else { None };
        let unmarked = log.filter(|log| offered_from(log, None).is_some_and(|own| own.mark.is_none()));
        let refuses = self.kept_refusal().await;
        let (offered, is_leaving) = {
            let leader = self.leader.lock();
            (leader.offered, leader.is_leaving)
        };
        let can_write = self.has_read_files() && self.context.store.is_writable();
        let can_promise = self.has_read_files() && !self.witness.cannot_promise.load(Ordering::Relaxed);
        Stance {
            promised,
            mark,
            line,
            date_s: own_date_s(self.world()),
            heard: traces.heard,
            is_leaving,
            remembers: self.witness.has_signed.load(Ordering::Relaxed),
            log_end: unmarked.map(|log| Place::new(log.generation, log.counted_end())),
            refuses,
            uptime: self.context.uptime(),
            is_willing: self.is_willing(candidate),
            // Nobody gives way to a candidate that has had its turn.
            is_standing: self.is_standing()
                && offered.is_none_or(|when| self.world().since(when) >= TURN_ENDS_AFTER),
            life: (can_write || can_promise).then_some(self.context.life),
            has_disk_trouble: !can_write,
        }
    }

    pub async fn promise(
        self: &Arc<Self>,
        candidate: PeerId,
        Promise { offer, chain, .. }: Promise,
    ) -> Option<Signature> {
        let (council, directory, generation) =
            (self.council, &self.context.directory, offer.ballot.generation);
        let may_ask = if generation > offer.from.generation {
            directory.founder_of(&chain) == Some(candidate)
        } else {
            directory.learn_chain(&chain)
                && directory.is_signer(council, candidate)
                && self.is_willing(candidate)
        };
        (may_ask
            && self.has_read_files()
            && chain.scope == self.context.layout.scope(council, generation)
            && offer.from.generation >= directory.generation(council))
        .then_some(())?;
        let stance = self
            .stance(candidate, &AskStance { council, generation: offer.from.generation, signers: 0 })
            .await;
        let descent =
            offer.descent.clone().filter(|one| Some(one.mark) == offer.mark && self.is_genuine(one, None));
        let has_promised = {
            let record = &mut *self.witness.record.lock();
            let before = record.promised;
            let has_promised =
                (offer.mark.is_some() || stance.accepts_unmarked(offer.from)) && record.promise(&offer);
            descent.filter(|_| has_promised).into_iter().for_each(|descent| record.line.keep(descent));
            let last = &mut *self.witness.last_candidate.lock();
            let has_turn = last
                .is_some_and(|(one, when)| one == candidate && self.world().since(when) < TURN_ENDS_AFTER);
            if record.promised > before && !has_turn {
                *last = Some((candidate, self.world().now()));
            }
            has_promised
        };
        if self.sync_record().await.is_none() {
            self.sync_bare_promise().await?;
        }
        has_promised.then(|| offer.as_promise(|statement| self.sign(generation, statement)))
    }

    async fn sync_bare_promise(&self) -> Option<()> {
        // No record is written meanwhile, which would take the new name for an earlier one.
        let _file = self.witness.file.lock().await;
        let record = self.witness.record.lock().clone();
        let written = bare_promise::write(self.world().disk(), self.council, &record).await;
        self.witness.cannot_promise.store(written.is_err(), Ordering::Relaxed);
        self.keep_bare_promise(Some(written.ok()?)).await;
        Some(())
    }

    /// Removes all others. One that stays binds no more than the disk's latest.
    async fn keep_bare_promise(&self, kept: Option<String>) {
        let names = std::mem::replace(&mut *self.witness.bare_promises.lock(), Vec::from_iter(kept.clone()));
        for name in names.iter().filter(|&name| Some(name) != kept.as_ref()) {
            self.world().disk().remove(name).await.unwrap_or_default();
        }
    }

    fn is_willing(&self, candidate: PeerId) -> bool {
        let is_bound = |(last, when)| {
            let refused = if last == candidate {
                PROMISE_KEPT_FOR..TURN_ENDS_AFTER
            } else {
                Duration::ZERO..PROMISE_KEPT_FOR
            };
            refused.contains(&self.world().since(when))
        };
        let worked = self.leader.lock().worked;
        worked.is_none_or(|when| self.world().since(when) >= LEADER_MISSED)
            && !self.witness.last_candidate.lock().is_some_and(is_bound)
    }

    fn sign(&self, generation: u32, statement: Statement<'_>) -> Signature {
        let scope = self.context.layout.scope(self.council, generation);
        scope.endorse(self.context.directory.net.identity(), statement).signature
    }

    /// Returns once the disk has the record as it is now, or a later one. The write has a task of its own, since a caller that
    /// gives up must not leave half a frame before the next.
    async fn sync_record(self: &Arc<Self>) -> Option<()> {
        let (membership, (sender, is_synced)) = (self.clone(), oneshot::channel());
        self.world().spawn(async move {
            match membership.write_record().await {
                Ok(()) => sender.send(()).unwrap_or_default(),
                Err(_) => membership.context.store.note_failure(),
            }
        });
        is_synced.await.ok()
    }

    /// While the disk is failing, the record is written again and again. So a node that could not promise never passes for one
    /// that could, merely because nothing has been asked of its disk for a while.
    pub(super) fn probe_disk(self: &Arc<Self>) {
        if !self.context.store.is_writable()
            && self.is_led()
            && let Ok(mut file) = self.witness.file.try_lock()
        {
            *file = Default::default();
            let membership = self.clone();
            self.world().spawn(async move { _ = membership.sync_record().await });
        }
    }

    async fn write_record(&self) -> io::Result<()> {
        let (disk, name) = (self.world().disk(), file_name(self.council));
        let (written, appends_left) = &mut *self.witness.file.lock().await;
        let record = self.witness.record.lock().clone();
        if record == *written {
            return Ok(());
        }
        *appends_left = match std::mem::take(appends_left) {
            0 => {
                disk.replace(&name, [&RECORDS.header()[..], &frame_of(&record)].concat().into()).await?;
                APPENDS_MAX
            }
            left => {
                disk.append(&name, frame_of(&record)).await?;
                disk.sync(&name).await?;
                left - 1
            }
        };
        *written = record;
        self.witness.cannot_promise.store(false, Ordering::Relaxed);
        self.keep_bare_promise(None).await;
        Ok(())
    }
}

#[test]
fn golden() {
    let file = |record| [&RECORDS.header()[..], &frame(&record)].concat();
    let files = hivemesh_testbed::golden::samples::<WitnessRecord>().into_iter().map(file);
    hivemesh_testbed::golden::files_of(&RECORDS, files, |file| read(file).is_some());
}
