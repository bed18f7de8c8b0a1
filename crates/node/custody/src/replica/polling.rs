//! A leader's polls of its members.
//!
//! A bare poll takes 30 bytes. But a change of voters gives every member a new assignment and a new certificate, which for 500
//! members is seconds of a home uplink. Raft, the marks and the heirs must not wait behind that, so only a window of such news is
//! under way at a time. The rest go with later polls.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use hivemesh_ids::{PeerId, Version};
use hivemesh_trust::LeaderCertificate;

use super::Replica;
use super::leader::LeaderState;
use crate::codec::encode;
use crate::consensus::Configuration;
use crate::limits::CALL_TIME;
use crate::scheduler::DuePoll;
use crate::state_machine::CouncilState;
use crate::wire::{Assignment, ConfirmedHistory, Poll, PollReply, TaskKind};
use crate::witness::SignedMark;

/// The window holds what the uplink sends in this long: half of a usual round trip.
const WINDOW_TIME: Duration = Duration::from_millis(250);
/// The news for two dozen members, so that a small council's never waits.
const WINDOW_BYTES_MIN: usize = 96 << 10;

#[derive(Default)]
pub struct Polling {
    /// The members that have the present leader certificate, and those that must be sent it with its whole chain.
    shown: BTreeSet<PeerId>,
    behind: BTreeSet<PeerId>,
    /// Of the polls under way that had to fit in the window.
    bytes_in_flight: usize,
    sent_contacts: BTreeMap<PeerId, SentContacts>,
    forgetful_restart: Option<Version>,
}

/// The contacts that one member has been sent, of the peers that its assignment names. They would be three quarters of
/// each new assignment, which mostly names the same peers as the last.
#[derive(Default)]
struct SentContacts {
    /// The member forgets them when it restarts.
    life: u64,
    sequences: BTreeMap<PeerId, u64>,
}

impl SentContacts {
    fn has(&self, life: u64, peer: PeerId, sequence: u64) -> bool {
        self.life == life && self.sequences.get(&peer) == Some(&sequence)
    }

    /// In this `life`, the member has answered a poll that `named` these peers and brought the contacts that were `sent`.
    fn note(&mut self, life: u64, named: &BTreeSet<PeerId>, sent: impl IntoIterator<Item = (PeerId, u64)>) {
        let is_same_life = std::mem::replace(&mut self.life, life) == life;
        self.sequences.retain(|peer, _| is_same_life && named.contains(peer));
        self.sequences.extend(sent);
    }
}

impl Polling {
    pub fn note_new_certificate(&mut self) {
        (self.shown, self.behind) = Default::default();
    }

    fn certificate_for(&self, due: &DuePoll, whole: &LeaderCertificate) -> Option<LeaderCertificate> {
        let known = whole.chain.bookmark().filter(|_| !self.behind.contains(&due.peer));
        (!(due.acquainted && self.shown.contains(&due.peer))).then(|| whole.abridged(known))
    }

    /// Leaves the poll bare if the window is full. Returns how much of the window it takes.
    fn fit(&mut self, peer: PeerId, poll: &mut Poll, uplink_bytes_per_s: u64) -> usize {
        // A member that doesn't know this leader can't answer without the certificate.
        if poll.echo.is_none() || self.behind.contains(&peer) {
            return 0;
        }
        // One that has something to do may overdraw the window by as much again.
        let is_pressing = poll.assignment.as_ref().is_some_and(|(_, assignment)| {
            assignment.replica.is_some() || assignment.tasks.iter().any(|task| task.kind != TaskKind::Run)
        });
        let window = WINDOW_BYTES_MIN.max((uplink_bytes_per_s as f64 * WINDOW_TIME.as_secs_f64()) as usize);
        if self.bytes_in_flight >= if is_pressing { 2 * window } else { window } {
            (poll.leader_certificate, poll.assignment, poll.contacts) = (None, None, Vec::new());
            return 0;
        }
        let bytes = encode(poll).len();
        self.bytes_in_flight += bytes;
        bytes
    }
}

impl Replica {
    #[cfg(test)]
    pub fn has_shown_certificate_to(&self, peer: PeerId) -> bool {
        self.state.lock().leader_state.as_ref().is_some_and(|led| led.polling.shown.contains(&peer))
    }

    pub(super) fn poll_members(
        self: &Arc<Self>,
        configuration: &Configuration,
        council_state: &CouncilState,
        confirmed: Option<SignedMark>,
        leader_state: &mut LeaderState,
    ) {
        let LeaderState { scheduler, polling, leader_certificate, marking, .. } = leader_state;
        let net = &self.directory.net;
        scheduler.note_contact(|peer| net.is_connected(peer) && !net.is_silent(peer));
        scheduler.observe(configuration, council_state);
        for peers in [&mut polling.shown, &mut polling.behind] {
            peers.retain(|&peer| scheduler.is_listed(peer));
        }
        polling.sent_contacts.retain(|&peer, _| scheduler.is_listed(peer));
        if scheduler.hears_a_majority(configuration) {
            for due in scheduler.plan_spares(council_state) {
                self.world().spawn(self.clone().ask_for_spare(leader_certificate.term, due));
            }
        }
        scheduler.update_assignments(configuration, council_state);
        let (forgetful_restart, refuses) = (polling.forgetful_restart, self.directory.refused(self.council));
        let has_saved = self.has_saved_lately(marking);
        let confirmed =
            confirmed.map(|mark| ConfirmedHistory { mark, forgetful_restart, refuses, has_saved });
        for due in scheduler.take_due_polls() {
            let named = due.assignment.iter().flat_map(|(_, assignment)| peers_named(assignment));
            let mut poll = Poll {
                council: self.council,
                rank: leader_certificate.rank(),
                leader_certificate: polling.certificate_for(&due, leader_certificate),
                echo: due.echo,
                is_stalled: self.is_stalled(marking),
                confirmed: confirmed.clone(),
                contacts: self.directory.contacts(named),
                assignment: due.assignment,
            };
            if let Some((sent, (life, _))) = polling.sent_contacts.get(&due.peer).zip(due.echo) {
                poll.contacts.retain(|contact| !sent.has(life, contact.id(), contact.sequence()));
            }
            let bytes = polling.fit(due.peer, &mut poll, net.uplink_bytes_per_s());
            self.world().spawn(self.clone().poll(due.peer, poll, bytes));
        }
    }

    async fn poll(self: Arc<Self>, peer: PeerId, poll: Poll, bytes: usize) {
        let reply = self.directory.call(peer, &poll, CALL_TIME).await.ok().flatten();
        if let Some(PollReply::Superseded(newer)) = &reply {
            self.directory.learn(newer.clone());
        }
        let ((_, term), shown) = (poll.rank, poll.leader_certificate.map(|one| one.precedence()));
        self.with_leader_state(term, |LeaderState { scheduler, polling, leader_certificate, .. }| {
            polling.bytes_in_flight = polling.bytes_in_flight.saturating_sub(bytes);
            if let Some(PollReply::ForgetfulRestart(_, restart)) = reply {
                polling.forgetful_restart = polling.forgetful_restart.max(Some(restart));
            }
            match reply {
                Some(PollReply::MemberReport(report) | PollReply::ForgetfulRestart(report, _))
                    if report.running.len() <= self.layout.parts as usize =>
                {
                    if let Some((_, assignment)) = &poll.assignment {
                        let sent = poll.contacts.iter().map(|contact| (contact.id(), contact.sequence()));
                        polling.sent_contacts.entry(peer).or_default().note(
                            report.life,
                            &peers_named(assignment),
                            sent,
                        );
                    }
                    scheduler.on_report(peer, report);
                    polling.behind.remove(&peer);
                    polling.shown.extend((shown == Some(leader_certificate.precedence())).then_some(peer));
                }
                Some(PollReply::ShowLeaderCertificate) if polling.behind.insert(peer) => {
                    scheduler.reintroduce(peer)
                }
                _ => {}
            }
        });
    }
}

/// The peers that a member may have to call because of its assignment.
fn peers_named(assignment: &Assignment) -> BTreeSet<PeerId> {
    let of_task = assignment.tasks.iter().flat_map(|task| match &task.kind {
        TaskKind::Start(Some(copies)) => &copies.holders[..],
        TaskKind::HandTo(heir) => std::slice::from_ref(heir),
        _ => &[],
    });
    of_task.chain(&assignment.partners).chain(&assignment.voters).copied().collect()
}

#[test]
fn news_for_500_members_leaves_a_window_at_a_time_with_room_for_pressing_news() {
    let mut polling = Polling::default();
    let mut told = |replica| {
        let is_told = |_: &u32| {
            let assignment =
                Assignment { voters: vec![PeerId([1; 32]); 96], replica, ..Assignment::default() };
            let mut poll = Poll {
                council: 0,
                rank: (0, 1),
                leader_certificate: None,
                echo: Some((1, 1)),
                is_stalled: false,
                confirmed: None,
                contacts: Vec::new(),
                assignment: Some((1, assignment)),
            };
            polling.fit(PeerId([2; 32]), &mut poll, 1_250_000);
            poll.assignment.is_some()
        };
        (0..500).filter(is_told).count()
    };
    // Each takes 3.1 KB, and a quarter of a second is 312 KB.
    let counts = [None, None, Some(1)].map(&mut told);
    assert!(matches!(counts, [99..=101, 0, 99..=101]), "{counts:?}");
}

#[test]
fn a_contact_is_sent_again_only_if_it_has_changed_or_the_member_may_have_forgotten_it() {
    let ([voter, partner], mut sent) = ([1, 2].map(|byte| PeerId([byte; 32])), SentContacts::default());
    sent.note(7, &[voter, partner].into(), [(voter, 1), (partner, 1)]);
    sent.note(7, &[voter].into(), []);
    assert!(sent.has(7, voter, 1));
    assert_eq!([sent.has(7, voter, 2), sent.has(7, partner, 1), sent.has(8, voter, 1)], [false; 3]);
    // It restarted while a poll without the contact was on its way.
    sent.note(8, &[voter].into(), []);
    assert!(!sent.has(8, voter, 1));
}
