//! What a run's organiser does when the design calls for its key.

use hivemesh_custody::{Lack, Outage, ReplicaStatus};
use hivemesh_history::contract::restart_quorum;
use hivemesh_ids::{PartId, PeerId};
use hivemesh_links::Host;
use hivemesh_trust::FoundingKey;

use crate::history::events;
use crate::limits::FORGETFUL_MAX;
use crate::{CouncilGrowth, Swarm};

impl Swarm {
    /// Gives each council that waits for members who are gone for good the order that `status` names. Returns those orders.
    ///
    /// An order would hide a stall, so the council's word is not enough. One death may strand only a council that
    /// [`CouncilGrowth`] has seen to be rightly small.
    pub async fn restart_hopeless_councils(&self, growth: &CouncilGrowth) -> Vec<&'static str> {
        let mut orders = Vec::new();
        for council in 0..self.councils() {
            orders.extend(self.restart_if_hopeless(council, growth.rightly_small(council)).await);
        }
        orders
    }

    async fn restart_if_hopeless(&self, council: u16, small: Option<&[Host]>) -> Option<&'static str> {
        let is_gone = |host| !self.machine(host).is_up();
        // Whoever takes `give-up --all` founds the council anew, so an organiser gives it to a node of its own.
        let honest =
            || self.plan().members.iter().filter(|member| !self.has_had_fault(member.host, &["hostile"]));
        let running = || honest().filter_map(|member| Some((member.host, self.node(member.host)?)));
        let told = running().find_map(|(host, node)| {
            Some((host, node.custody().status().outages.into_iter().find(|one| one.council == council)?))
        });
        let (host, lacks) = match (small, told) {
            (Some(&[founder]), _) => {
                match self.node(founder).filter(|node| node.custody().awaits_confirmation()) {
                    Some(node) => {
                        node.custody().confirm_alone();
                        return Some("`order recover`, since the founder had restarted alone");
                    }
                    None if self.leader(council).is_none() => (running().next()?.0, Lack::Log),
                    None => return None,
                }
            }
            (Some(few), None) if few.iter().copied().all(is_gone) => (running().next()?.0, Lack::Log),
            (Some(few), Some((host, outage)))
                if outage.needed > 0 && self.is_beyond_the_bound(council, few) =>
            {
                self.give_order(host, council, Lack::Log).await?;
                return Some("`order give-up --all`, since two of a council's three witnesses had forgotten");
            }
            (_, told) => {
                let (host, Outage { witnesses, lacks, needed, absent, absent_count, .. }) = told?;
                // While the list changes there are two, and either may lack its quorum.
                let is_changing =
                    self.replica(host, council).is_some_and(|own| own.witnesses.len() != witnesses);
                let is_short = witnesses.saturating_sub(absent_count) < restart_quorum(witnesses);
                let is_true = needed > 0
                    && absent.iter().all(|&peer| is_gone(self.host(peer)))
                    && absent_count >= if small.is_some() { 1 } else { 2 }
                    && (lacks != Lack::Witnesses || is_short || is_changing);
                is_true.then_some((host, lacks))?
            }
        };
        self.give_order(host, council, lacks).await
    }

    /// Among two or three witnesses the design allows for one that forgets, and two may be drawn. The council must then wait.
    /// The order excuses no loss of a save that a running member still has.
    ///
    /// Only faults since its last save count, as any earlier one has healed.
    fn is_beyond_the_bound(&self, council: u16, witnesses: &[Host]) -> bool {
        let spec = &self.record().setup().spec;
        let parts = (0..spec.parts()).map(PartId).filter(|&part| self.council_of(part) == council);
        let names = Vec::from_iter(parts.map(|part| spec.part_name(part)));
        let saves = events(self.record(), "saved");
        let own = saves.iter().filter(|it| names.iter().any(|name| it["part"] == name.as_str()));
        let last_save_t = own.filter_map(|it| it["t"].as_f64()).reduce(f64::max);
        let mut faults = events(self.record(), "fault");
        faults.retain(|it| {
            it["t"].as_f64() >= last_save_t
                && ["disk_lost", "disk_stale", "disk_corrupt"].iter().any(|&kind| it["kind"] == kind)
        });
        let has_forgotten = |&&host: &&Host| faults.iter().any(|it| it["node"] == self.id(host).to_string());
        witnesses.len() <= FORGETFUL_MAX + 1
            && witnesses.iter().filter(has_forgotten).count() >= FORGETFUL_MAX
    }

    async fn give_order(&self, host: Host, council: u16, lacks: Lack) -> Option<&'static str> {
        let custody = self.node(host)?.custody().clone();
        let key =
            FoundingKey::recovery(self.organiser().identity(), council, custody.generation(council) + 1);
        if lacks == Lack::Signer {
            self.machine(host).run(custody.recover(key)).await?.ok()?;
            return Some("`order recover`, since all of a council's signers but one had gone for good");
        }
        self.machine(host).run(custody.give_up_council(key)).await?.ok()?;
        Some("`order give-up --all`, since too much of a council had gone for good")
    }

    fn lack_a_quorum(&self, council: u16, voters: &[PeerId]) -> bool {
        let hosts = || voters.iter().map(|&id| self.host(id));
        let running = hosts().filter(|&host| self.machine(host).is_up()).count();
        // A voter that has had no reason to forget is no excuse, whatever it says of itself.
        let is_sure = |&host: &Host| {
            self.replica(host, council)
                .is_some_and(|replica| replica.votes || !self.has_had_fault(host, &["down", "disk_corrupt"]))
        };
        let (gone, majority) = (voters.len() - running, voters.len() / 2 + 1);
        gone > 0 && hosts().filter(is_sure).count() < majority && running < majority + FORGETFUL_MAX
    }

    /// The voters to which the leader is changing its council, if faults may excuse their lack of a quorum. They may not
    /// if it has proposed voters that already lacked one.
    pub(crate) fn note_change(&self, council: u16, leader: &ReplicaStatus) -> Vec<PeerId> {
        let (next, known) = (&leader.next_voters, self.sound_changes().remove(&council));
        if next.is_empty() || (known.as_ref() != Some(next) && self.lack_a_quorum(council, next)) {
            return Vec::new();
        }
        self.sound_changes().insert(council, next.clone());
        next.clone()
    }

    fn has_had_fault(&self, host: Host, kinds: &[&str]) -> bool {
        let (id, faults) = (self.id(host).to_string(), events(self.record(), "fault"));
        faults.iter().any(|it| it["node"] == id.as_str() && kinds.iter().any(|&kind| it["kind"] == kind))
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
