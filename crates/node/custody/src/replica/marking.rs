//! How a committed entry comes to count. The leader makes one [`Mark`] at a time, of all that it has applied:
//!
//! 1. Another replica replays its own log to that entry, and signs the mark if it comes to the same state. It also signs the
//!    [`Descent`] of a term's first mark.
//! 2. The witnesses sync the mark and sign it (`membership/witness.rs`). A majority confirms it.
//! 3. The leader answers those who waited, and shows the signatures to the other replicas, which check them.
//!
//! A witness signs nothing for an era once it has promised a later one. So step 2 also shows that the era had not ended when
//! that step began, which is all that an heir needs of the witnesses once its epoch is confirmed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::channel::{mpsc, oneshot};
use hivemesh_ids::PeerId;
use hivemesh_net::Signature;
use hivemesh_trust::{Chain, Endorsement, Statement};
use hivemesh_world::Task;

use super::{Replica, ReplicaState};
use crate::consensus::{AppliedState, Base, RaftMessage, RaftNode, ReplicaId};
use crate::limits::{CALL_TIME, HEDGE_AFTER, LEASE, TICK};
use crate::state_machine::{CouncilState, Effect};
use crate::wire::{Confirm, Cosign, Witness};
use crate::witness::{Basis, Confirmation, Descent, Electorate, Mark, Place, SignedMark, Step};

/// A leader whose mark has waited for this long is stalled. It tells its members so, and changes no owner and no voter.
const STALLED_AFTER: Duration = Duration::from_secs(10);
/// The pause before a witness or a replica that has not answered is asked again.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// The last replica to sign first is asked, and two more in case it has just died or another is nearer.
const COSIGNERS_ASKED: usize = 3;

/// The leader's share.
pub struct Marking {
    _task: Task,
    /// When the mark that is under way was made.
    began: Option<Instant>,
    /// When it last had a save confirmed.
    saved: Option<Instant>,
    /// The index of the last confirmation that each replica has, or `None` while one is on its way.
    told: BTreeMap<ReplicaId, Option<u64>>,
    /// Those who wait for the next time that the witnesses are asked.
    era_checks: Vec<oneshot::Sender<()>>,
}

/// A mark that the leader has made, and who may sign it.
struct Round {
    mark: Mark,
    steps: Vec<Step>,
    chain: Chain,
    cosigners: Vec<PeerId>,
    electorate: Electorate,
}

fn unsigned_descent(mark: Mark, steps: Vec<Step>) -> Option<Descent> {
    (!steps.is_empty()).then_some(Descent { mark, steps, endorsements: Vec::new() })
}

impl Replica {
    pub(super) fn begin_marking(self: &Arc<Self>) -> Marking {
        Marking {
            _task: self.world().spawn_owned(self.clone().keep_marking()),
            began: None,
            saved: None,
            told: BTreeMap::new(),
            era_checks: Vec::new(),
        }
    }

    /// Resolves once a majority of the witnesses has signed for this era since the call. It is cancelled if the lead is lost.
    pub(super) fn check_era(&self, marking: &mut Marking) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        marking.era_checks.retain(|check| !check.is_canceled());
        marking.era_checks.push(sender);
        self.has_unmarked.notify_one();
        receiver
    }

    pub(super) fn is_stalled(&self, marking: &Marking) -> bool {
        marking
            .began
            .is_some_and(|began| self.world().since(began) >= STALLED_AFTER * self.directory.slowdown())
    }

    pub(super) fn has_saved_lately(&self, marking: &Marking) -> bool {
        marking.saved.is_some_and(|when| self.world().since(when) < LEASE)
    }

    /// The last mark that witnesses have confirmed in this era.
    pub(super) fn last_witnessed(&self, raft: &RaftNode<CouncilState>) -> Option<SignedMark> {
        let Basis::Confirmed(Confirmation { signed, signatures }) = &raft.base()?.1.basis else {
            return None;
        };
        (!signatures.is_empty()).then(|| signed.clone())
    }

    async fn keep_marking(self: Arc<Self>) {
        let (mut nearest, mut last) = (None, None);
        loop {
            let Some(round) = self.next_round() else {
                if self.repeat_mark(last.as_ref()).await.is_none() {
                    self.has_unmarked.notified().await;
                }
                continue;
            };
            if self.directory.is_contested(self.council) {
                self.world().sleep(TICK).await;
                continue;
            }
            let Some(request) = self.gather_replicas(&round, &mut nearest).await else {
                // A replica that has restarted may have forgotten the last confirmation, without which it signs nothing.
                self.with_marking(|marking| marking.told.retain(|_, known| known.is_none()));
                self.world().sleep(TICK).await;
                continue;
            };
            let checks = self.with_marking(|marking| std::mem::take(&mut marking.era_checks));
            let signatures = self.gather_witnesses(&request, &round).await;
            self.with(|state| {
                let began = state.leader_state.as_mut()?.marking.began.take()?;
                self.world().meter().observe("mark_s", self.world().since(began).as_secs_f64());
                let replayed = state.raft.replay(round.mark.place.log_id())?;
                self.adopt(
                    state,
                    Confirmation::new(request.signed.clone(), &round.electorate, &signatures),
                    replayed,
                );
                Some(())
            });
            checks.into_iter().flatten().for_each(|check| _ = check.send(()));
            last = Some((request, round));
        }
    }

    /// Has the witnesses sign the `last` mark again, if anyone waits for a check of the era.
    async fn repeat_mark(self: &Arc<Self>, last: Option<&(Witness, Round)>) -> Option<()> {
        let (request, round) = last?;
        let checks = self.with_marking(|marking| std::mem::take(&mut marking.era_checks));
        let checks = checks.filter(|checks| !checks.is_empty())?;
        self.with_marking(|marking| marking.began = Some(self.world().now()));
        self.gather_witnesses(request, round).await;
        checks.into_iter().for_each(|check| _ = check.send(()));
        self.with_marking(|marking| marking.began = None)
    }

    fn with_marking<T>(&self, act: impl FnOnce(&mut Marking) -> T) -> Option<T> {
        self.state.lock().leader_state.as_mut().map(|leader_state| act(&mut leader_state.marking))
    }

    /// `None` if all that is applied is confirmed.
    fn next_round(&self) -> Option<Round> {
        let ReplicaState { raft, leader_state, .. } = &mut *self.state.lock();
        let ((base_at, _), (at, applied)) =
            raft.base().zip(raft.applied()).filter(|(base, at)| base.0.index < at.0.index)?;
        leader_state.as_mut()?.marking.began.get_or_insert(self.world().now());
        let AppliedState { configuration, machine } = applied;
        let (chain, me) = (machine.authority.chain.clone(), self.directory.net.id());
        // A sole signer asks a learner too, since its own signature stops counting once the council has grown.
        let is_needed = !chain.signers().sole.contains(&me);
        let may_sign = |&peer: &PeerId| {
            let is_ready =
                |replica| is_needed || (raft.is_caught_up(replica) && !self.directory.net.is_silent(peer));
            chain.signers().has(peer) && configuration.replica_of(peer).is_some_and(is_ready)
        };
        let confirmed = raft.confirmed().map(|_| Place::new(self.generation, base_at)).unwrap_or_default();
        Some(Round {
            mark: Mark {
                place: Place::new(self.generation, at),
                digest: applied.digest(),
                confirmed,
                epoch_floor: machine.era.epoch_floor,
            },
            steps: self.steps_before(raft, at.term),
            cosigners: self.directory.signers(self.council, &[me]).into_iter().filter(may_sign).collect(),
            electorate: machine.witnesses.electorate(),
            chain,
        })
    }

    fn steps_before(&self, raft: &RaftNode<CouncilState>, term: u64) -> Vec<Step> {
        raft.steps_before(term)
            .into_iter()
            .map(|(at, digest)| (Place::new(self.generation, at), digest))
            .collect()
    }

    /// Returns what the witnesses are to be asked.
    async fn gather_replicas(&self, round: &Round, nearest: &mut Option<PeerId>) -> Option<Witness> {
        let (mark, mut cosigners) = (round.mark, round.cosigners.clone());
        cosigners.sort_by_key(|&peer| Some(peer) != *nearest);
        let mut descent = unsigned_descent(mark, round.steps.clone());
        let accept = |signer, reply: Option<(Signature, Option<Signature>)>| {
            let (on_mark, on_descent) = reply?;
            let on_mark = Endorsement { signer, signature: on_mark };
            let on_descent = on_descent.map(|signature| Endorsement { signer, signature });
            let is_signed = |descent: &Descent| {
                on_descent
                    .is_some_and(|one| descent.as_replica(|statement| self.scope.verify(statement, &one)))
            };
            (mark.as_replica(|statement| self.scope.verify(statement, &on_mark))
                && descent.iter().all(is_signed))
            .then_some((on_mark, on_descent))
        };
        let request = Cosign { council: self.council, mark, steps: round.steps.clone() };
        let ask = self.directory.ask_any(cosigners, COSIGNERS_ASKED, &request, accept);
        let (on_mark, on_descent) = match round.chain.signers().sole.contains(&self.directory.net.id()) {
            true => self.world().within(HEDGE_AFTER, ask).await.flatten(),
            false => ask.await,
        }
        .unzip();
        *nearest = on_mark.map(|one| one.signer);
        let choose = |own, second: Option<Endorsement>| {
            round.chain.signers().choose(&Vec::from_iter([own].into_iter().chain(second)))
        };
        let endorsements = choose(mark.as_replica(|statement| self.endorse(statement)), on_mark)?;
        if let Some(descent) = &mut descent {
            descent.endorsements =
                choose(descent.as_replica(|statement| self.endorse(statement)), on_descent.flatten())?;
        }
        Some(Witness {
            council: self.council,
            signed: SignedMark { mark, endorsements },
            descent,
            chain: None,
        })
    }

    /// Waits for a majority, however long that takes.
    ///
    /// The leader is not the first to sign. A blackout would often leave the mark on its disk alone, and if it then missed the
    /// restart, it would have to keep and report its copies of saves that were never confirmed.
    async fn gather_witnesses(self: &Arc<Self>, request: &Witness, round: &Round) -> Vec<Endorsement> {
        let (sender, mut replies) = mpsc::unbounded();
        let shared = Arc::new((request.clone(), round.chain.clone()));
        let ask =
            |witness| self.world().spawn(self.clone().ask_witness(witness, shared.clone(), sender.clone()));
        let (mut own, others): (Vec<_>, Vec<_>) =
            round.electorate.members().into_iter().partition(|&peer| peer == self.directory.net.id());
        others.into_iter().for_each(ask);
        let mut given = Vec::<Endorsement>::new();
        while round.electorate.lack_to_confirm(|peer| given.iter().any(|one| one.signer == peer)) > 0 {
            let is_genuine =
                |one: &Endorsement| round.mark.as_witness(|statement| self.scope.verify(statement, one));
            given.extend(replies.next().await.filter(is_genuine));
            own.drain(..).for_each(ask);
        }
        given
    }

    /// A call that is under way when the mark is confirmed still ends, so that slow witnesses keep up too.
    async fn ask_witness(
        self: Arc<Self>,
        signer: PeerId,
        shared: Arc<(Witness, Chain)>,
        replies: mpsc::UnboundedSender<Endorsement>,
    ) {
        let mut request = shared.0.clone();
        while !replies.is_closed() {
            match self.directory.call(signer, &request, CALL_TIME).await {
                Ok(Some(signature)) => {
                    return drop(replies.unbounded_send(Endorsement { signer, signature }));
                }
                // It may not know these signers.
                Ok(None) if request.chain.is_none() => request.chain = Some(shared.1.clone()),
                _ => self.world().sleep(ASK_AGAIN_AFTER).await,
            }
        }
    }

    /// From here on the entries up to the mark count.
    fn adopt(
        self: &Arc<Self>,
        state: &mut ReplicaState,
        confirmation: Confirmation,
        (applied, effects): (AppliedState<CouncilState>, Vec<Effect>),
    ) {
        let (before, at) =
            (state.raft.base().map(|(at, _)| at.term), confirmation.signed.mark.place.log_id());
        state.raft.confirm(at, Base { state: applied, basis: Basis::Confirmed(confirmation) });
        if let Some(led) = &mut state.leader_state
            && effects.iter().any(|effect| matches!(effect, Effect::Saved(..)))
        {
            led.marking.saved = Some(self.world().now());
        }
        self.on_confirmed(state, effects, before != Some(at.term));
        self.tell_replicas(state);
    }

    /// Shows the last confirmation to each replica that lacks it. It does nothing on a follower.
    pub(super) fn tell_replicas(self: &Arc<Self>, state: &mut ReplicaState) -> Option<()> {
        let ReplicaState { raft, leader_state, .. } = state;
        let (leader_state, (configuration, _), (at, base)) =
            (leader_state.as_mut()?, raft.state()?, raft.base()?);
        let Basis::Confirmed(confirmation) = &base.basis else { return None };
        let (term, told) = (leader_state.leader_certificate.term, &mut leader_state.marking.told);
        told.retain(|&replica, _| configuration.peer(replica).is_some());
        for (id, peer, _) in configuration.replicas().filter(|&(id, ..)| id != self.id) {
            let Some(known) = told.entry(id).or_insert(Some(0)).take_if(|known| *known < at.index) else {
                continue;
            };
            let (replica, request) =
                (self.clone(), Confirm { council: self.council, confirmation: confirmation.clone() });
            self.world().spawn(async move {
                let has_it = replica.directory.call(peer, &request, CALL_TIME).await == Ok(true);
                if !has_it {
                    replica.world().sleep(ASK_AGAIN_AFTER).await;
                }
                let index = if has_it { at.index } else { known };
                replica.with_leader_state(term, |leader_state| {
                    leader_state.marking.told.insert(id, Some(index))
                });
            });
        }
        Some(())
    }

    /// A follower's signatures on its leader's mark, and on its descent. That the entry is committed is the leader's word, as it
    /// always is in Raft. That the mark goes on from a confirmed one is not, once the founder has stopped signing alone.
    pub async fn cosign(
        &self,
        from: PeerId,
        mark: Mark,
        steps: Vec<Step>,
    ) -> Option<(Signature, Option<Signature>)> {
        // A mark that named a later one as confirmed would veto every restart.
        (mark.confirmed < mark.place && self.is_led_by(from, mark)).then_some(())?;
        let replay = |raft: &RaftNode<CouncilState>| {
            let (base_at, Base { state: AppliedState { machine: base, .. }, .. }) = raft.base()?;
            let (base_at, is_believed) =
                (Place::new(self.generation, base_at), base.authority.has_sole_signer());
            (is_believed || mark.confirmed <= base_at).then_some(())?;
            let (applied, _) = raft.replay(mark.place.log_id())?;
            let own = if steps.is_empty() { Vec::new() } else { self.steps_before(raft, mark.place.term) };
            // With two steps at once, its witnesses need have none in common with those of the last mark.
            let is_gradual =
                is_believed || applied.machine.witnesses.revision() <= base.witnesses.revision() + 1;
            (is_gradual && steps.iter().all(|step| step.0 <= base_at || own.contains(step)))
                .then_some(applied)
        };
        let applied = self.wait_until(replay).await?;
        (applied.digest() == mark.digest && !self.is_coup(&applied.configuration).await).then_some(())?;
        let sign = |statement: Statement<'_>| self.endorse(statement).signature;
        Some((mark.as_replica(sign), unsigned_descent(mark, steps).map(|descent| descent.as_replica(sign))))
    }

    /// Returns whether this follower now has that state as confirmed, or a later one.
    pub async fn confirm(self: &Arc<Self>, from: PeerId, confirmation: Confirmation) -> bool {
        let mark = confirmation.signed.mark;
        let base = |state: &ReplicaState| state.raft.base().map(|(at, _)| at.index);
        let before = base(&self.state.lock());
        if before >= Some(mark.place.index) {
            return true;
        }
        if !self.is_led_by(from, mark) {
            return false;
        }
        let Some(replayed) = self.wait_until(|raft| raft.replay(mark.place.log_id())).await else {
            return false;
        };
        let machine = &replayed.0.machine;
        if !self.directory.is_marked(self.council, &confirmation.signed, Some(&machine.authority.chain)) {
            return false;
        }
        // Of two signers one is honest, so some leader has sent this replica other entries than the rest.
        if replayed.0.digest() != mark.digest {
            tracing::warn!(
                council = self.council,
                "this replica's log differs from the others', so it begins again"
            );
            self.discard_log();
            return false;
        }
        let adopt = |state: &mut ReplicaState| {
            (base(state) == before).then(|| self.adopt(state, confirmation.clone(), replayed.clone()))
        };
        confirmation.is_witnessed(self.scope, &machine.witnesses.electorate())
            && self.with(adopt).flatten().is_some()
    }

    fn is_led_by(&self, from: PeerId, mark: Mark) -> bool {
        let state = self.state.lock();
        state.leader.is_some_and(|(_, leader)| leader == from)
            && !state.liars.contains(&from)
            && mark.place.generation == self.generation
    }

    /// Whether Raft may be given `message`. An InstallSnapshot replaces all that a replica knows, so it must be of a confirmed
    /// state. Any other message passes.
    pub(super) fn verify_snapshot(&self, leader: PeerId, message: &RaftMessage) -> bool {
        if !message.is_snapshot() {
            return true;
        }
        let Some((at, Base { state, basis: Basis::Confirmed(confirmation) })) =
            message.snapshot::<CouncilState>()
        else {
            return false;
        };
        let Mark { place, digest, .. } = confirmation.signed.mark;
        if (place, digest) != (Place::new(self.generation, at), state.digest()) {
            self.reject_liar(
                leader,
                format!("it sent a false Raft snapshot as of entry {}, which is not its mark's", at.index),
            );
            return false;
        }
        self.directory.is_marked(self.council, &confirmation.signed, Some(&state.machine.authority.chain))
            && confirmation.is_witnessed(self.scope, &state.machine.witnesses.electorate())
    }
}
