//! What a run's organiser does when the design calls for its key.

use hivemesh_custody::ReplicaStatus;
use hivemesh_ids::PeerId;
use hivemesh_links::Host;
use hivemesh_scenario::PlannedMember;
use hivemesh_trust::FoundingKey;

use crate::growth::VOTERS_ENOUGH;
use crate::history::events;
use crate::known_issues::{RESTARTED_VOTER, SMALL_COUNCIL, SOLE_VOTER};
use crate::limits::FORGETFUL_MAX;
use crate::{CouncilGrowth, Swarm};

impl Swarm {
    /// After a blackout a council waits for a majority and two more. If voters have gone for good, and left
    /// fewer than that, the design calls for the organiser's key. Returns whether it was used.
    ///
    /// One voter's death may do that only to a council that [`CouncilGrowth`] has seen to be rightly small.
    pub async fn refound_hopeless_councils(&self, growth: &CouncilGrowth) -> bool {
        let mut refounded = false;
        for council in 0..self.councils() {
            let small = growth.rightly_small(council);
            let gone_min = if small.is_some() { 1 } else { 2 };
            // Nobody else has a replica in a council that its founder had to itself.
            let has_no_voter =
                small.is_some_and(|voters| voters.iter().all(|&host| !self.machine(host).is_up()));
            let is_hopeless = |member: &&PlannedMember| {
                has_no_voter && self.node(member.host).is_some()
                    || self.replica(member.host, council).is_some_and(|replica| {
                        self.voter_sets(replica)
                            .iter()
                            .any(|voters| self.lack_a_quorum(council, voters, gone_min))
                    })
            };
            let stranded =
                self.plan().members.iter().find(is_hopeless).filter(|_| self.leader(council).is_none());
            if let Some(node) = stranded.and_then(|member| self.node(member.host)) {
                let generation = node.custody().generation(council) + 1;
                let founding_key = FoundingKey::recovery(self.organiser().identity(), council, generation);
                refounded |= node.custody().recover(founding_key).await.is_ok();
            }
        }
        refounded
    }

    fn lack_a_quorum(&self, council: u16, voters: &[PeerId], gone_min: usize) -> bool {
        let hosts = || voters.iter().map(|&id| self.host(id));
        let running = hosts().filter(|&host| self.machine(host).is_up()).count();
        // A voter that has had no reason to forget is no excuse, whatever it says of itself.
        let is_sure = |&host: &Host| {
            self.replica(host, council).is_some_and(|replica| replica.votes || !self.may_have_forgotten(host))
        };
        let (gone, majority) = (voters.len() - running, voters.len() / 2 + 1);
        gone >= gone_min && hosts().filter(is_sure).count() < majority && running < majority + FORGETFUL_MAX
    }

    /// The voters to which the leader is changing its council, if faults may excuse their lack of a quorum. They may not
    /// if it has proposed voters that already lacked one.
    pub(crate) fn note_change(&self, council: u16, leader: &ReplicaStatus) -> Vec<PeerId> {
        let (next, known) = (&leader.next_voters, self.sound_changes().remove(&council));
        if next.is_empty() || (known.as_ref() != Some(next) && self.lack_a_quorum(council, next, 1)) {
            return Vec::new();
        }
        self.sound_changes().insert(council, next.clone());
        next.clone()
    }

    /// Its voters, and those of a sound change that it has begun.
    fn voter_sets(&self, replica: ReplicaStatus) -> Vec<Vec<PeerId>> {
        let is_sound = self.sound_changes().get(&replica.council) == Some(&replica.next_voters);
        [replica.voters].into_iter().chain(is_sound.then_some(replica.next_voters)).collect()
    }

    fn may_have_forgotten(&self, host: Host) -> bool {
        let (id, faults) = (self.id(host).to_string(), events(self.record(), "fault"));
        faults
            .iter()
            .any(|it| it["node"] == id.as_str() && (it["kind"] == "down" || it["kind"] == "disk_corrupt"))
    }

    /// The known issue for which a council has no leader. There is none if most of several voters have gone.
    pub fn why_stranded(&self, growth: &CouncilGrowth) -> Option<&'static str> {
        (0..self.councils()).filter(|&council| self.leader(council).is_none()).find_map(|council| {
            if growth.rightly_small(council).is_some_and(|voters| voters.len() == 1) {
                return Some(SOLE_VOTER);
            }
            let mut replicas =
                self.plan().members.iter().filter_map(|member| self.replica(member.host, council));
            replicas.find_map(|replica| {
                let most_run = |voters: &Vec<PeerId>| {
                    2 * voters.iter().filter(|&&id| self.machine(self.host(id)).is_up()).count()
                        > voters.len()
                };
                let issue =
                    if replica.voters.len() < VOTERS_ENOUGH { SMALL_COUNCIL } else { RESTARTED_VOTER };
                self.voter_sets(replica).iter().all(most_run).then_some(issue)
            })
        })
    }

    /// Gives up, as an organiser would, the parts that wait for holders who are gone for good. Returns whether there were any.
    pub async fn give_up_waiting_parts(&self) -> bool {
        let running = |host| Some((host, self.node(host)?));
        let Some((host, node)) = self.plan().members.iter().map(|member| member.host).find_map(running)
        else {
            return false;
        };
        let (archive, mut hopeless) = (node.archive(), Vec::new());
        for waiting in
            self.machine(host).run(archive.waiting()).await.and_then(Result::ok).unwrap_or_default()
        {
            let is_gone = |&holder: &PeerId| !self.machine(self.host(holder)).is_up();
            // The order would excuse a loss, so the council's word is not enough. Only after a rollback
            // does it rightly wait for something older than the last save.
            let last = self.view().saved(waiting.part).cloned();
            let mut is_at_hand = false;
            for save in last.iter().filter(|save| waiting.saved.is_none_or(|saved| saved >= save.version)) {
                for &holder in &save.holders {
                    is_at_hand |= self.read(holder, waiting.part, save.version).await.is_some();
                }
            }
            hopeless.extend((!is_at_hand && waiting.holders.iter().all(is_gone)).then_some(waiting.part));
        }
        let given_up = self.machine(host).run(archive.give_up(self.organiser().identity(), &hopeless)).await;
        given_up.and_then(Result::ok).is_some_and(|parts| !parts.is_empty())
    }
}
