//! What a run's organiser does when the design calls for its key.

use hivemesh_custody::Warrant;
use hivemesh_weather::Member;

use crate::Swarm;
use crate::limits::FORGETFUL_MAX;

impl Swarm {
    /// After a blackout a council waits for a majority and two more. If several voters have gone for good, and
    /// left fewer than that, the design calls for the organiser's key. Returns whether it was used.
    pub async fn refound_hopeless_councils(&self) -> bool {
        let mut refounded = false;
        for council in 0..self.councils() {
            let is_hopeless = |member: &&Member| {
                self.seat(member.host, council).is_some_and(|seat| {
                    let hosts = || seat.voters.iter().map(|&id| self.host(id));
                    let running = hosts().filter(|&host| self.machine(host).is_up()).count();
                    let sure = hosts()
                        .filter(|&host| self.seat(host, council).is_some_and(|seat| seat.votes))
                        .count();
                    let (gone, majority) = (seat.voters.len() - running, seat.voters.len() / 2 + 1);
                    gone > 1 && sure < majority && running < majority + FORGETFUL_MAX
                })
            };
            let stranded =
                self.plan().members.iter().find(is_hopeless).filter(|_| self.leader(council).is_none());
            if let Some(node) = stranded.and_then(|member| self.node(member.host)) {
                let generation = node.custody().generation(council) + 1;
                let warrant = Warrant::recovery(self.organiser().identity(), council, generation);
                refounded |= node.custody().recover(warrant).await.is_ok();
            }
        }
        refounded
    }
}
