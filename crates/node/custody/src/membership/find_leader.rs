//! What a member does when no leader polls it: it looks for one, and finds out why there is none.

use std::sync::Arc;
use std::time::Duration;

use super::CouncilMembership;
use crate::Outage;
use crate::limits::{CALL_TIME, LEADER_MISSED, LEASE, SEEK_EVERY_MIN};
use crate::wire::{Enrol, Enrolment, FindLeader, Ping};

const SEEK_EVERY_MAX: Duration = Duration::from_secs(6);
/// By then a leader that had a place for this node has usually polled it.
const INSIST_AFTER: Duration = Duration::from_secs(10);
/// By then the signers have canvassed the witnesses.
const OUTAGE_AFTER: Duration = Duration::from_secs(20);

impl CouncilMembership {
    /// `silence` is `None` if no leader need poll this node. `awaits_lease` says whether it has woken with parts.
    pub fn watch_leader(
        self: &Arc<Self>,
        silence: Option<Duration>,
        awaits_lease: impl FnOnce() -> bool,
        has_copies: impl FnOnce() -> bool,
    ) {
        self.watch_outage(silence.is_some() && self.idle_for() >= OUTAGE_AFTER);
        let Some(silence) = silence else { return };
        // If its clock slept too, an owner has noticed no silence, though its leader may have given its parts away.
        let has_woken = awaits_lease();
        let insists = (silence >= INSIST_AFTER).then(has_copies);
        let leader = &mut *self.leader.lock();
        if (silence >= LEADER_MISSED || leader.polled.is_none() || has_woken) && !leader.is_searching {
            leader.is_searching = true;
            self.world().spawn(self.clone().find_leader());
            if let Some(has_copies) = insists {
                self.world().spawn(self.clone().insist(has_copies));
            }
        }
    }

    /// A new leader polls the members that the council's state names. The rest, and those that it can't reach, must
    /// find it and enrol.
    async fn find_leader(self: Arc<Self>) {
        let (directory, council) = (&self.context.directory, self.council);
        let voters = self.leader.lock().assignment.voters.clone();
        let (was_polled, silence) = (self.last_poll().is_some(), self.silence());
        let pause = self.world().sleep((silence / 4).clamp(SEEK_EVERY_MIN, SEEK_EVERY_MAX));
        let (known, leader) = (directory.rank(council), directory.leader(council));
        let search = async {
            directory.search(council, &voters, !was_polled || silence >= 2 * LEADER_MISSED).await;
            directory.rank(council) != known
        };
        if !was_polled || silence >= 2 * LEADER_MISSED {
            self.meet_signers();
        }
        // The last known leader may be well, and have forgotten this node. It may also be dead, so it isn't waited for.
        if let Some(leader) = leader {
            let directory = directory.clone();
            self.world().spawn(async move { _ = directory.ask_for_leader(leader, council, true).await });
        }
        if self.world().within(SEEK_EVERY_MAX, search).await == Some(true)
            && let Some(leader) = directory.leader(council)
        {
            directory.ask_for_leader(leader, council, true).await;
        }
        pause.await;
        self.leader.lock().is_searching = false;
    }

    /// A candidate canvasses a member that is no witness only if the two are connected.
    fn meet_signers(&self) {
        let directory = &self.context.directory;
        let signers = directory.with_chain(self.council, |chain| chain.signers().peers.clone());
        for signer in signers.filter(|_| self.knows_more_than_it_signed()).into_iter().flatten() {
            if !directory.net.is_connected(signer) {
                let directory = directory.clone();
                self.world().spawn(async move { _ = directory.call(signer, &Ping, CALL_TIME).await });
            }
        }
    }

    /// A council that has gone back in time has forgotten certificates, so this node may know one that outranks its leader's. That
    /// leader is shown it when it polls this node, and then outnumbers it.
    async fn enrol_with_outranked(&self) -> Option<()> {
        let (directory, council) = (&self.context.directory, self.council);
        let signer = *directory.signers(council, &[self.context.id()]).first()?;
        let question = FindLeader { council, enrol: false, known: None };
        let (shown, contact) = directory.call(signer, &question, CALL_TIME).await.ok()??;
        if shown.generation() == directory.generation(council)
            && Some(shown.precedence()) < directory.precedence(council)
        {
            directory.net.learn(contact);
            directory.ask_for_leader(shown.leader, council, true).await;
        }
        Some(())
    }

    /// A leader that is well, and doesn't poll a member that has asked it to, may have no place for it.
    async fn insist(self: Arc<Self>, has_copies: bool) {
        let (directory, council) = (&self.context.directory, self.council);
        let Some(leader) = directory.leader(council) else { return };
        if let Ok(Some(answer)) = directory.call(leader, &Enrol { council, has_copies }, CALL_TIME).await {
            self.leader.lock().turned_away = (answer == Enrolment::ListIsFull).then(|| self.world().now());
        }
    }

    /// Whether a leader has lately said that it has as many members as it can take.
    pub fn is_turned_away(&self) -> bool {
        self.leader.lock().turned_away.is_some_and(|when| self.world().since(when) < LEASE)
    }

    /// Whether no signer says why its council has stopped. Only witnesses ask, since they are enough to tell of it.
    pub fn hears_no_signer(&self) -> bool {
        let may_tell = self.is_witness() || self.last_poll().is_none() && self.has_signed_any();
        may_tell && self.leader.lock().is_out && self.outage().is_none()
    }

    fn watch_outage(self: &Arc<Self>, is_outage: bool) {
        let leader = &mut *self.leader.lock();
        leader.is_out = is_outage;
        if !is_outage {
            leader.outage = None;
            if std::mem::take(&mut leader.announces_outage) {
                self.context.directory.announce_outage(self.council, None);
            }
        } else if !std::mem::replace(&mut leader.is_explaining, true) {
            self.world().spawn(self.clone().explain_outage());
        }
    }

    /// A signer puts its own account of the outage in the DHT, and every member reads the best account from there.
    async fn explain_outage(self: Arc<Self>) {
        let (directory, council, pause) =
            (&self.context.directory, self.council, self.world().sleep(SEEK_EVERY_MAX));
        let own = self.leader.lock().own_outage.clone();
        if std::mem::replace(&mut self.leader.lock().announces_outage, own.is_some()) || own.is_some() {
            directory.announce_outage(council, own.as_ref());
        }
        // A leader also stalls if an earlier generation holds out against its own.
        if self.is_led() && directory.generation(council) > 0 {
            directory.look_up(council).await;
        }
        directory.review_refusal(council).await;
        if !self.is_led() {
            let membership = self.clone();
            self.world().spawn(async move { _ = membership.enrol_with_outranked().await });
        }
        let accounts = directory.outages(council).await.into_iter().chain(own);
        self.leader.lock().outage = Outage::best(accounts, directory.generation(council));
        pause.await;
        self.leader.lock().is_explaining = false;
    }
}
