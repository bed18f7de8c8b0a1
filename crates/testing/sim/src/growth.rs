//! Watches whether each small council takes the witnesses that it could have.
//!
//! One witness's death can strand a council of under seven, which leaves no room for two forgetful ones. The
//! organiser's key excuses it only if the council was small for want of members, and not because it had failed to grow.

use std::collections::BTreeMap;
use std::time::Duration;

use hivemesh_links::Host;

use crate::Swarm;
use crate::history::events;
use crate::limits::POLL_EVERY;

/// Seven witnesses start after a blackout without one of them. Up to six need all.
pub const WITNESSES_ENOUGH: usize = 7;
/// A member takes about 10 s to find a leader, and as long again to be listed.
const GROWING_MAX: Duration = Duration::from_secs(30);

/// Each council as it was when it could last change its list.
#[derive(Default)]
pub struct CouncilGrowth(BTreeMap<u16, LastSeen>);

#[derive(Default)]
struct LastSeen {
    witnesses: Vec<Host>,
    /// For how long its leader had been in touch with a node that was no witness.
    had_spare_for: Duration,
}

impl CouncilGrowth {
    /// Call it once every `POLL_EVERY`.
    pub fn review(&mut self, swarm: &Swarm) {
        let is_awake = |host: &Host| swarm.node(*host).is_some() && !swarm.machine(*host).is_paused();
        for (council, (leader, replica)) in swarm.leaders() {
            let Some(net) = swarm.net(leader) else { continue };
            let is_in_touch = |host: &Host| {
                let id = swarm.id(*host);
                *host == leader || (is_awake(host) && net.is_connected(id) && !net.is_silent(id))
            };
            let witnesses: Vec<_> = replica.witnesses.into_iter().map(|id| swarm.host(id)).collect();
            // A founder has none until its third member.
            let witnesses = if witnesses.is_empty() { vec![leader] } else { witnesses };
            if 2 * witnesses.iter().filter(|witness| is_in_touch(witness)).count() > witnesses.len() {
                let mut hosts = swarm.plan().members.iter().map(|member| member.host);
                let is_idle = witnesses.len() < WITNESSES_ENOUGH
                    && hosts.any(|host| {
                        !witnesses.contains(&host) && is_in_touch(&host) && !is_shut_out(swarm, leader, host)
                    });
                let seen = self.0.entry(council).or_default();
                seen.had_spare_for = if is_idle { seen.had_spare_for + POLL_EVERY } else { Duration::ZERO };
                seen.witnesses = witnesses;
            }
        }
    }

    /// The witnesses of a council that was small, and had had no chance to grow.
    pub fn rightly_small(&self, council: u16) -> Option<&[Host]> {
        let LastSeen { witnesses, had_spare_for } = self.0.get(&council)?;
        (witnesses.len() < WITNESSES_ENOUGH && *had_spare_for <= GROWING_MAX).then_some(witnesses)
    }
}

/// Whether it has turned hostile, and the leader has named it. An honest member that is left out is still a spare.
fn is_shut_out(swarm: &Swarm, leader: Host, host: Host) -> bool {
    let id = swarm.id(host).to_string();
    let suspects = swarm.node(leader).map(|node| node.status().suspects).unwrap_or_default();
    suspects.iter().any(|one| one.named && one.id == id)
        && events(swarm.record(), "fault")
            .iter()
            .any(|it| it["node"] == id.as_str() && it["kind"] == "hostile")
}
