//! The one way to restart a council: after a blackout, a lost majority, or the organiser's order.
//!
//! 1. A signer that has no working leader canvasses the witnesses, and gets the latest state that they have signed for.
//! 2. If enough are willing, it offers that state for a new era, and collects their promises.
//! 3. The signers that have answered check the promises, and are the new era's voters.
//!
//! Clocks decide only when it tries. Without the promises the council waits, and an [`Outage`] says for whom.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::future::{join, join_all};
use futures::stream::FuturesUnordered;
use hivemesh_ids::PeerId;
use hivemesh_trust::{Chain, Endorsement, SIGNERS};
use rand::Rng as _;

use super::CouncilMembership;
use crate::Outage;
use crate::consensus::{Configuration, PersistentState};
use crate::limits::{CALL_TIME, SLOW_CALL_TIME};
use crate::outage::Lack;
use crate::state_machine::{RestartPoint, offered_from};
use crate::wire::{AskStance, BeginEra, FetchState, Promise};
use crate::witness::restart::LATECOMERS_AWAITED;
use crate::witness::{Ballot, Canvass, Offer, OfferedState, SignedMark};

/// After a start, a witness that knows better has this long to be found. Each member looks for its council at least every 6 s.
pub(super) const VETOES_AWAITED: Duration = Duration::from_secs(12);
/// A canvass waits for the absent, so it begins this much sooner.
const CANVASS_AHEAD: Duration = CALL_TIME;
pub(super) const CANVASS_PAUSE: Duration = Duration::from_secs(1);
/// If most voters are there and may be sure, Raft is given this long to elect a leader.
const ELECTION_AWAITED: Duration = Duration::from_secs(8);
/// A candidate gives way for this long to each that comes before it, and as long again. It must end, or one liar could keep a
/// council from restarting. It is as long as a canvass can be, or two turns could come at the end of the same one.
const DEFERENCE: Duration = CANVASS_AHEAD.saturating_add(CANVASS_PAUSE);
/// Besides witnesses and signers, so many other peers are in every canvass. An old state doesn't name those who know better, so
/// all the rest are asked before an offer is made.
const PEERS_ASKED: usize = 32;
/// Honest witnesses differ by a few marks, and a liar's costs one search.
const MARKS_TRIED_MAX: usize = 8;

impl CouncilMembership {
    /// Whether this node is a signer, and has been without a working leader for long enough to canvass.
    pub(super) fn is_standing(&self) -> bool {
        self.context.directory.is_signer(self.council, self.context.id())
            && self.waited() + CANVASS_AHEAD >= VETOES_AWAITED
            && !self.context.directory.is_contested(self.council)
    }

    /// How long it is since a leader worked, this node started or it began an era.
    fn waited(&self) -> Duration {
        let joined = self.slot.lock().joined.map_or(Duration::MAX, |(_, when)| self.world().since(when));
        self.idle_for().min(joined)
    }

    /// How long this candidate holds back once it could restart the council: for earlier candidates, and for an election.
    /// `None` while vetoes are awaited.
    fn delay(&self, from: &RestartPoint, canvass: &Canvass) -> Option<(Duration, Duration)> {
        let is_able = |peer| canvass.is_able(peer);
        if self.waited() < VETOES_AWAITED {
            return None;
        }
        let earlier =
            canvass.candidates_before(self.context.id(), &from.chain().signers().peers, from.offered.place);
        let deference = if earlier == 0 || from.electorate.rests_on_one() {
            Duration::ZERO
        } else {
            DEFERENCE * (earlier as u32 + 1)
        };
        // An earlier candidate may be sure. If only that one waited, both could offer at once and split the promises.
        let may_be_sure = !deference.is_zero() || self.replica().is_some_and(|replica| replica.is_sure());
        let may_elect = may_be_sure && from.has_most_voters(is_able);
        Some((deference, if may_elect { ELECTION_AWAITED } else { Duration::ZERO }))
    }

    /// For how much longer any restart waits for absent witnesses, who may know better than old disks.
    pub(super) fn latecomers_awaited_for(
        &self,
        from: Option<&RestartPoint>,
        canvass: &Canvass,
        quorum_since: Option<Instant>,
    ) -> Duration {
        // Members that keep restarting must not begin the wait again and again.
        let has_awaited = quorum_since.is_some_and(|since| self.world().since(since) >= LATECOMERS_AWAITED);
        from.filter(|from| {
            !has_awaited && !canvass.is_certain_without_the_restarted(&from.electorate, &from.offered)
        })
        .map_or(Duration::ZERO, |from| canvass.latecomers_awaited_for(&from.electorate))
    }

    /// Runs for as long as the node does.
    pub async fn keep_restarting(self: Arc<Self>) {
        let (mut point, mut ready_since, mut quorum_since, mut turn_since) = (None, None, None, None);
        loop {
            self.world().sleep(CANVASS_PAUSE).await;
            if !self.has_read_files() && self.read_files().await.is_err() {
                continue;
            }
            self.probe_disk();
            if !self.is_standing() {
                (point, ready_since, self.leader.lock().own_outage) = (None, None, None);
                (quorum_since, turn_since) = (None, None);
                continue;
            }
            let began = self.world().now();
            let canvass = self.canvass(&mut point).await;
            let (outage, voters) = self.assess(point.as_ref(), &canvass, None);
            self.leader.lock().own_outage = Some(outage);
            quorum_since = voters.as_ref().and(quorum_since.or(Some(self.world().now())));
            let awaited_for = self.latecomers_awaited_for(point.as_ref(), &canvass, quorum_since);
            let is_willing = |peer| canvass.0.get(&peer).is_some_and(|stance| stance.is_willing);
            let ready = point.as_ref().zip(voters).filter(|(from, _)| {
                from.electorate
                    .lack_to_restart(|peer| is_willing(peer) && canvass.accepts(peer, &from.offered))
                    == 0
            });
            let Some(((from, voters), (deference, election))) =
                ready.and_then(|ready| self.delay(ready.0, &canvass).map(|delay| (ready, delay)))
            else {
                (ready_since, turn_since) = (None, None);
                continue;
            };
            // Raft has its chance while latecomers are awaited. The candidates' turns begin afterwards, or all would offer at once.
            let ready = *ready_since.get_or_insert(self.world().now());
            if !awaited_for.is_zero() {
                // The canvass that counts begins when the wait is over, and not a whole canvass later.
                if awaited_for < 2 * (CANVASS_AHEAD + CANVASS_PAUSE) {
                    self.world().sleep_until(began + awaited_for.saturating_sub(CANVASS_PAUSE / 2)).await;
                }
                turn_since = None;
                continue;
            }
            if self.world().since(*turn_since.get_or_insert(self.world().now())) < deference
                || self.world().since(ready) < deference + election
            {
                continue;
            }
            self.leader.lock().offered = Some(self.world().now());
            self.restart(from, &canvass, voters, from.chain().clone()).await;
            (point, ready_since, turn_since) = (None, None, None);
        }
    }

    /// Asks all who may know how far the council has come, and moves `point` on to the latest state that can be had.
    pub(super) async fn canvass(&self, point: &mut Option<RestartPoint>) -> Canvass {
        let (council, directory) = (self.council, &self.context.directory);
        let log = self.own_log().await;
        let own = log.as_ref().and_then(|log| offered_from(log, None));
        self.advance(point, own);
        let at_end = log
            .and_then(|log| log.replay(log.end()))
            .map(|state| state.machine.witnesses.electorate().members());
        let mut wanted: BTreeSet<_> =
            self.connected_members().take(PEERS_ASKED).chain(at_end.into_iter().flatten()).collect();
        wanted.extend(&self.leader.lock().objectors);
        let (mut canvass, mut asked) = (Canvass::default(), BTreeSet::new());
        loop {
            wanted.extend(directory.signers(council, &[]).into_iter().chain([self.context.id()]));
            wanted.extend(point.iter().flat_map(|point| point.electorate.members()));
            let unasked: Vec<_> = wanted.iter().copied().filter(|&peer| asked.insert(peer)).collect();
            if unasked.is_empty() {
                let electorate = point.as_ref().map(|point| point.electorate.clone());
                canvass.discount_the_unwritable(&electorate.unwrap_or_default());
                point.take_if(|point| point.is_outvoted(&canvass));
                if let Some(point) = point {
                    canvass.check_descents(&point.offered, |descent| {
                        self.is_genuine(descent, Some(point.chain()))
                    });
                    let (me, members) = (self.context.id(), point.electorate.members());
                    // A leader is never the first to sign, so even the first mark has left a trace on two disks.
                    let stances = members.iter().filter_map(|peer| canvass.0.get(peer));
                    let traces = stances.filter(|stance| !stance.is_blank()).count();
                    canvass.discount_the_blank(&point.established_witnesses(), me);
                    if point.offered.mark.is_some() && traces < 2 {
                        canvass.discount_the_blank(&members, me);
                    }
                }
                return canvass;
            }
            let (generation, signers) = directory
                .with_chain(council, |chain| (chain.scope.generation, chain.signers().number))
                .unwrap_or_default();
            let question = AskStance { council, generation, signers };
            let answers =
                join_all(unasked.iter().map(|&peer| directory.call(peer, &question, CALL_TIME))).await;
            for (peer, (stance, chain)) in
                unasked.into_iter().zip(answers).filter_map(|(peer, one)| Some((peer, one.ok()??)))
            {
                chain.inspect(|chain| _ = directory.learn_chain(chain));
                canvass.0.insert(peer, stance);
            }
            self.fetch_latest(point, &mut canvass).await;
        }
    }

    fn connected_members(&self) -> impl Iterator<Item = PeerId> {
        let net = &self.context.directory.net;
        net.peers().into_iter().filter(|&peer| net.member_behind(peer) == peer)
    }

    /// Whether a member that the canvass left out vetoes a restart from there. It is then in the next.
    async fn is_vetoed_by_others(&self, offered: &OfferedState, canvass: &Canvass) -> bool {
        let (council, directory) = (self.council, &self.context.directory);
        let (generation, signers) = directory
            .with_chain(council, |chain| (chain.scope.generation, chain.signers().number))
            .unwrap_or_default();
        let objects = async |peer| {
            let question = AskStance { council, generation, signers };
            let (stance, chain) = directory.call(peer, &question, CALL_TIME).await.ok()??;
            chain.inspect(|chain| _ = directory.learn_chain(chain));
            let is_genuine = |signed: &SignedMark| directory.is_marked(council, signed, None);
            Canvass([(peer, stance)].into()).is_vetoed(offered, is_genuine).then_some(peer)
        };
        let others = self
            .connected_members()
            .filter(|&peer| !canvass.0.contains_key(&peer) && !directory.net.is_silent(peer));
        let objectors =
            Vec::from_iter(join_all(others.map(objects)).await.into_iter().flatten().take(PEERS_ASKED));
        let is_vetoed = !objectors.is_empty();
        self.leader.lock().objectors = objectors;
        is_vetoed
    }

    async fn fetch_latest(&self, point: &mut Option<RestartPoint>, canvass: &mut Canvass) {
        let marks = Vec::from_iter(canvass.marks().into_iter().take(MARKS_TRIED_MAX).cloned());
        for signed in &marks {
            if point.as_ref().is_some_and(|point| !point.is_before(signed.mark.place)) {
                return;
            }
            if canvass.marks().contains(&signed)
                && let Some(later) = self.fetch_state(signed, canvass).await
                && !point.as_ref().is_some_and(|point| later.gives_way_to(point, canvass))
            {
                return *point = Some(later);
            }
        }
    }

    /// The state that has this mark, or a later one.
    async fn fetch_state(&self, signed: &SignedMark, canvass: &Canvass) -> Option<RestartPoint> {
        let (council, directory, me) = (self.council, &self.context.directory, self.context.id());
        let accept = |_, offered: Option<OfferedState>| {
            self.verify(offered.filter(|one| one.place >= signed.mark.place)?, false)
        };
        if let Some(own) = accept(me, self.state_for(Some(signed)).await) {
            return Some(own);
        }
        let mut keepers = directory.signers(council, &[me]);
        // The newest chain may be of another history.
        let endorsers = signed.endorsements.iter().take(SIGNERS).map(|one| one.signer);
        keepers.extend(endorsers.filter(|&peer| peer != me && !directory.is_signer(council, peer)));
        keepers.retain(|peer| canvass.0.contains_key(peer));
        directory.ask_any(keepers, 3, &FetchState { council, signed: signed.clone() }, accept).await
    }

    /// Moves `point` on to what this node's own log offers, if that is later.
    fn advance(&self, point: &mut Option<RestartPoint>, offered: Option<OfferedState>) {
        let is_later = |one: &OfferedState| {
            point.as_ref().is_none_or(|point| {
                if one.mark.is_some() {
                    point.is_before(one.place)
                } else {
                    point.offered.place.generation < one.place.generation
                }
            })
        };
        if let Some(later) = offered.filter(is_later).and_then(|one| self.verify(one, true)) {
            *point = Some(later);
        }
    }

    /// A state needs two replicas' signatures, unless it is the end of a log that has no witnesses and `may_be_unmarked`.
    fn verify(&self, offered: OfferedState, may_be_unmarked: bool) -> Option<RestartPoint> {
        let (point, directory) = (RestartPoint::read(offered)?, &self.context.directory);
        let is_genuine = match &point.offered.mark {
            Some(signed) => directory.is_marked(self.council, signed, Some(point.chain())),
            None => may_be_unmarked && directory.learn_chain(point.chain()),
        };
        let scope = self.context.layout.scope(self.council, point.offered.place.generation);
        (is_genuine && point.chain().scope == scope).then_some(point)
    }

    /// What the council lacks, and the new era's voters if it lacks nothing. `ordered` is the generation of the organiser's order.
    pub(super) fn assess(
        &self,
        point: Option<&RestartPoint>,
        canvass: &Canvass,
        ordered: Option<u32>,
    ) -> (Outage, Option<Vec<(PeerId, u64)>>) {
        let (council, directory, me) = (self.council, &self.context.directory, self.context.id());
        let away = |peers: Vec<PeerId>| {
            peers
                .into_iter()
                .filter(|&peer| !canvass.is_able(peer))
                .partition(|&peer| canvass.has_disk_trouble(peer))
        };
        let signers_away = || away(directory.signers(council, &[]));
        let Some(point) =
            point.filter(|point| point.offered.place.generation >= directory.generation(council))
        else {
            return (Outage::new(council, Default::default(), 0).lacking(Lack::Log, 1, signers_away()), None);
        };
        let RestartPoint { offered, electorate, .. } = point;
        let outage = Outage::new(council, offered.place, electorate.members().len());
        let lack = electorate.lack_to_restart(|peer| canvass.is_able(peer));
        if lack > 0 {
            // A leader that still runs needs only a majority.
            let for_leader = electorate.lack_to_confirm(|peer| canvass.is_able(peer));
            let needed = if self.is_led() && ordered.is_none() && for_leader > 0 { for_leader } else { lack };
            return (outage.lacking(Lack::Witnesses, needed, away(electorate.members())), None);
        }
        if electorate.lack_to_restart(|peer| canvass.accepts(peer, offered)) > 0
            || canvass.is_vetoed(offered, |signed| directory.is_marked(council, signed, None))
        {
            return (outage.lacking(Lack::Log, 1, signers_away()), None);
        }
        let is_alone =
            ordered.is_some() || (point.has_no_voter_but(me) && directory.signs_alone(council, me));
        let may_vote = |&peer: &PeerId| {
            let has_log = canvass.0.get(&peer).is_some_and(|stance| stance.log_end.is_some());
            peer != me
                && !is_alone
                && directory.is_signer(council, peer)
                && (offered.mark.is_some() || has_log)
        };
        let others = point.signers_by_seniority().into_iter().filter(may_vote);
        let with_life = |peer| Some((peer, canvass.0.get(&peer)?.life.filter(|_| canvass.can_write(peer))?));
        let voters: Vec<_> = [me]
            .into_iter()
            .chain(others)
            .filter_map(with_life)
            .take(self.context.layout.voters_wanted())
            .collect();
        let generation = ordered.unwrap_or(offered.place.generation);
        let is_free =
            |peer| canvass.0.get(&peer).is_some_and(|stance| stance.promised.generation <= generation);
        let can_sign = (is_alone || voters.len() >= SIGNERS)
            && voters.first().is_some_and(|&(first, _)| first == me)
            && (ordered.is_some() || point.chain().signers().has(me));
        // One disk is a quorum only on the organiser's word, and in its own generation, or it would outrank a true council.
        if electorate.rests_on_one() && !(ordered.is_none() && is_alone && self.is_confirmed_alone()) {
            let has_its_log =
                |peer: &PeerId| canvass.0.get(peer).is_some_and(|stance| stance.log_end.is_some());
            let lack =
                if electorate.members().iter().any(|peer| point.has_no_voter_but(*peer) && has_its_log(peer))
                    || electorate.members().iter().all(has_its_log)
                {
                    Lack::Confirmation
                } else {
                    Lack::Log
                };
            (outage.lacking(lack, 1, signers_away()), None)
        } else if electorate.lack_to_restart(is_free) > 0 {
            (outage.lacking(Lack::Signer, 1, Default::default()), None)
        } else if can_sign {
            (outage, Some(voters))
        } else {
            (outage.lacking(Lack::Signer, 1, signers_away()), None)
        }
    }

    /// `chain` is the one that the new era begins with. `None` if too few have promised, or this node could not begin the era.
    pub(super) async fn restart(
        self: &Arc<Self>,
        from: &RestartPoint,
        canvass: &Canvass,
        voters: Vec<(PeerId, u64)>,
        chain: Chain,
    ) -> Option<()> {
        let (council, directory, offered) = (self.council, &self.context.directory, &from.offered);
        (!self.is_vetoed_by_others(offered, canvass).await).then_some(())?;
        let (generation, is_certain) =
            (chain.scope.generation, canvass.is_certain(&from.electorate, offered));
        // A lone founder's word must never outrank a true council.
        let era = if is_certain || from.electorate.rests_on_one() { 0 } else { canvass.dated_era() };
        let known = [directory.ballot(council), offered.place.ballot()]
            .into_iter()
            .filter(|one| one.generation == generation);
        let offer = Offer {
            ballot: canvass
                .next_ballot(&from.electorate, known.fold(Ballot { generation, era }, Ballot::max)),
            from: offered.place,
            digest: offered.digest(),
            mark: offered.mark.as_ref().map(|signed| signed.mark),
            descent: canvass.descent_of(offered).cloned(),
            voters,
            draw: self.world().rng().random(),
            is_certain,
        };
        let (scope, request) = (chain.scope, Promise { council, offer: offer.clone(), chain: chain.clone() });
        let ask = async |signer| {
            let signature = directory.call(signer, &request, SLOW_CALL_TIME).await.ok()??;
            let promise = Endorsement { signer, signature };
            offer.as_promise(|statement| scope.verify(statement, &promise)).then_some(promise)
        };
        let present = from.electorate.members().into_iter().filter(|&peer| canvass.is_able(peer));
        let (mut replies, mut promises) =
            (present.map(ask).collect::<FuturesUnordered<_>>(), Vec::<Endorsement>::new());
        while from.electorate.lack_to_restart(|peer| promises.iter().any(|one| one.signer == peer)) > 0 {
            promises.extend(replies.next().await?);
        }
        tracing::info!(
            council,
            generation = scope.generation,
            era = offer.ballot.era,
            voters = offer.voters.len(),
            "restarting a council"
        );
        self.world().meter().count("council_restarts", "", 1);
        let request = BeginEra { council, offer: offer.clone(), offered: offered.clone(), promises };
        let tell = join_all(
            offer.voters.iter().skip(1).map(|&(peer, _)| directory.call(peer, &request, SLOW_CALL_TIME)),
        );
        let begin = async {
            self.join_era(from, &offer, chain).await?;
            // If it comes to lead, it needn't wait for the absent all over again.
            let absent = from.electorate.members().into_iter().filter(|peer| !canvass.0.contains_key(peer));
            self.replica()
                .map(|replica| replica.note_silences(&Vec::from_iter(absent.map(|peer| (peer, CALL_TIME)))))
        };
        join(begin, tell).await.0
    }

    /// A candidate has named this node as a voter of its era.
    pub async fn begin_era(&self, BeginEra { offer, offered, promises, .. }: BeginEra) -> Option<()> {
        (offer.is_of(&offered) && offer.ballot.generation == offer.from.generation).then_some(())?;
        let asked = AskStance { council: self.council, generation: offer.from.generation, signers: 0 };
        let own = self.stance(self.context.id(), &asked).await;
        let from = self.verify(offered, own.log_end.is_some() && own.accepts_unmarked(offer.from))?;
        let is_carried = !from.electorate.rests_on_one()
            && offer.descent.iter().all(|descent| self.is_genuine(descent, Some(from.chain())))
            && offer.is_carried(from.chain().scope, &from.electorate, &promises);
        is_carried.then_some(())?;
        self.join_era(&from, &offer, from.chain().clone()).await
    }

    async fn join_era(&self, from: &RestartPoint, offer: &Offer, chain: Chain) -> Option<()> {
        let voters: Vec<_> = offer.voters.iter().map(|&(peer, _)| peer).collect();
        let configuration = Configuration::of_era(offer.ballot.era, &voters)?;
        let is_named = offer.voters.contains(&(self.context.id(), self.context.life));
        let replica = configuration.replica_of(self.context.id()).filter(|_| is_named)?;
        let (at, base) = from.first_state(offer, configuration, chain)?;
        self.begin_log(offer.ballot, PersistentState::beginning(offer.ballot.generation, replica, at, base))
            .await
    }

    /// The latest state that any running member can show two replicas' signatures for.
    pub(super) async fn latest_marked(&self) -> Option<RestartPoint> {
        let mut point = None;
        self.canvass(&mut point).await;
        point.filter(|point| point.offered.mark.is_some())
    }

    /// The state that has this mark, or else a later one.
    pub async fn state_for(&self, signed: Option<&SignedMark>) -> Option<OfferedState> {
        offered_from(&self.own_log().await?, signed)
    }
}
