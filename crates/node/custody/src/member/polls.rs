//! Answering a leader's poll: the member takes up its assignment, extends its lease and reports how it is doing.

use std::sync::Arc;
use std::time::Duration;

use hivemesh_ids::PeerId;
use hivemesh_trust::LeaderCertificate;

use super::Member;
use crate::limits::{COPIES, MEMBERS_MAX};
use crate::membership::{CouncilMembership, LeaderRank, ReplicaNews};
use crate::wire::{Assignment, Poll, PollReply};

impl Member {
    pub(super) fn answer_poll(&self, from: PeerId, poll: Poll) -> Option<PollReply> {
        let Poll { council, rank, leader_certificate, echo, is_stalled, confirmed, assignment, contacts } =
            poll;
        let (membership, context) = (self.membership(council)?, &self.context);
        if let Some(objection) = self.check_leader(council, from, rank, leader_certificate) {
            return Some(objection);
        }
        membership.note_poll(is_stalled);
        let forgetful_restart = confirmed.and_then(|history| membership.hear_history(history));
        contacts.into_iter().take(MEMBERS_MAX).for_each(|contact| _ = context.directory.net.learn(contact));
        if let Some((revision, assignment)) = assignment
            && assignment.life == context.life
            && membership.revision_from(rank) < Some(revision)
        {
            self.follow(membership, rank, revision, assignment);
        }
        // A poll that sat in a buffer while this node slept must not count as fresh, so the lease runs
        // from the report that the poll answers.
        if let Some((_, clock_ms)) = echo.filter(|&(life, _)| life == context.life)
            && membership.revision_from(rank).is_some()
        {
            let reported = context.started + Duration::from_millis(clock_ms).min(context.uptime());
            self.owner.extend_lease(council, reported);
        }
        self.owner.refresh(council);
        let report = self.report(membership, membership.revision_from(rank).unwrap_or(0));
        membership.note_leaving(report.leaving);
        Some(match forgetful_restart {
            Some(restart) => PollReply::ForgetfulRestart(report, restart),
            None => PollReply::MemberReport(report),
        })
    }

    /// `None` if the caller is the newest leader that this node knows of. Otherwise it is told of the newer one, or is
    /// asked for its certificate.
    fn check_leader(
        &self,
        council: u16,
        from: PeerId,
        rank: LeaderRank,
        certificate: Option<LeaderCertificate>,
    ) -> Option<PollReply> {
        let (directory, shown) =
            (&self.context.directory, certificate.as_ref().map(LeaderCertificate::precedence));
        // A true leader is told of a newer certificate even if its own term is higher. It may have forgotten its
        // council's newest signers.
        let is_behind = certificate.is_some_and(|one| {
            !directory.learn(one.clone()) && directory.rank(council) < Some(rank) && directory.is_genuine(one)
        });
        let is_leader = directory.rank(council) == Some(rank)
            && directory.leader(council) == Some(from)
            && shown <= directory.precedence(council);
        let is_newer = |known: &LeaderCertificate| {
            (known.rank() > rank || is_behind) && shown.is_some_and(|shown| shown < known.precedence())
        };
        (!is_leader).then(|| {
            let newer = directory.leader_certificate(council).filter(is_newer);
            newer.map_or(PollReply::ShowLeaderCertificate, PollReply::Superseded)
        })
    }

    fn follow(
        &self,
        membership: &Arc<CouncilMembership>,
        rank: LeaderRank,
        revision: u64,
        mut assignment: Assignment,
    ) {
        let (context, council, generation) = (&self.context, membership.council, rank.0);
        self.owner.take_tasks(council, generation, std::mem::take(&mut assignment.tasks));
        let Assignment { replica, last_replica_id, councils_each, .. } = assignment;
        membership.hear_of_replica(ReplicaNews { generation, replica, last_replica_id });
        membership.replica().inspect(|replica| replica.note_silences(&assignment.silences));
        context
            .silent_members
            .lock()
            .insert(council, assignment.silences.iter().map(|&(peer, _)| peer).collect());
        // The node's first council decides how many it serves. Until that has spoken, any other may.
        let preferences = &mut *self.preferences.lock();
        if context.layout.preference(context.id(), council) == 0 || preferences.councils.is_none() {
            councils_each.inspect(|&each| context.other_councils.note_asked(each.max(1)));
            preferences.councils = context.other_councils.councils_served(self.world().now());
        }
        // Connections are opened in advance, so that neither an election nor a save has to wait for a handshake.
        let has_parts = !self.owner.parts(council).is_empty();
        let voters = assignment.voters.iter().filter(|_| replica.is_some());
        let holders = assignment.partners.iter().take(COPIES - 1).filter(|_| has_parts);
        voters
            .chain(holders)
            .filter(|&&peer| peer != context.id())
            .for_each(|&peer| context.directory.net.warm(peer));
        self.test_link(&assignment.partners, preferences.monthly_bytes);
        membership.set_assignment(rank, revision, assignment);
    }
}
