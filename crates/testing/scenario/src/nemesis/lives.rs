//! Starts and stops, and who invites whom.

use std::net::SocketAddr;
use std::time::Duration;

use hivemesh_links::{Access, Host};
use rand::seq::IndexedRandom;

use super::{Departure, MachineState, Nemesis, Pending};
use crate::limits::JOIN_LIMIT;
use crate::{Action, Condition, Role, Start};

/// The addresses in each invite that a node is given.
const INVITE_ADDRESSES: usize = 4;
/// The founder's head start, in which it opens its socket and founds the run.
const FOUNDER_LEAD: Duration = Duration::from_secs(1);
/// The time between two launches. 1,000 nodes take 20 s, and one machine's cores keep up with their handshakes.
const LAUNCH_GAP: Duration = Duration::from_millis(20);
/// At launch a node is invited only by nodes that have had this long to join, a few cold round trips.
const INVITER_AGE_MIN: Duration = Duration::from_secs(4);

impl Nemesis {
    /// The nodes and probes that are there before time 0, and how long after the founder each starts.
    pub fn launch(&mut self) -> Vec<(Duration, Host, Start)> {
        let early = |member: &&crate::PlannedMember| {
            member.brought_by.is_none() && (member.is_node() || member.role == Role::Probe)
        };
        let hosts: Vec<_> = self.plan.members.iter().filter(early).map(|member| member.host).collect();
        let time =
            |host: Host| if host.0 == 0 { Duration::ZERO } else { FOUNDER_LEAD + LAUNCH_GAP * host.0.into() };
        let launched = hosts.into_iter().map(|host| {
            let can_invite = |other: Host, machine: &MachineState| {
                machine.up_since.is_some() && (other.0 == 0 || time(other) + INVITER_AGE_MIN <= time(host))
            };
            let invited_by = self.inviters(host, can_invite);
            (time(host), host, self.begin_life(host, invited_by))
        });
        launched.collect()
    }

    pub(super) fn start(&mut self, host: Host, new_address: bool) {
        if self.is_up(host) {
            return;
        }
        let machine = self.machine(host);
        machine.moves = machine.moves.wrapping_add(new_address.into());
        // Only a member prints an invite, so one that is itself still joining is a last resort.
        let settled = |since: Duration| since.is_zero() || since + JOIN_LIMIT <= self.now;
        let awake = |machine: &MachineState| machine.up_since.filter(|_| machine.paused_by.is_none());
        let is_probe = self.plan.member(host).role == Role::JoinProbe;
        let mut invited_by = self.inviters(host, |_, machine| {
            awake(machine).is_some_and(settled) && (is_probe || !machine.may_be_outside)
        });
        if is_probe {
            invited_by.truncate(1);
            if invited_by.is_empty() {
                return;
            }
        }
        let machine = self.machine(host);
        machine.may_be_outside = invited_by.is_empty() && (machine.lives == 0 || machine.may_be_outside);
        if invited_by.is_empty() {
            invited_by =
                self.inviters(host, |_, machine| awake(machine).is_some() && !machine.may_be_outside);
        }
        if invited_by.is_empty() {
            invited_by = self.inviters(host, |_, machine| machine.lives > 0 && !machine.may_be_outside);
        }
        let start = self.begin_life(host, invited_by);
        self.actions.push(Action::Start(host, start));
    }

    pub(super) fn depart(&mut self, host: Host, departure: Departure) {
        if !self.is_up(host) {
            return;
        }
        let Departure { ending, disk, back_after, new_address } = departure;
        let machine = self.machine(host);
        (machine.up_since, machine.paused_by) = (None, None);
        self.actions.push(Action::Stop(host, ending, disk));
        if let Some(absence) = back_after {
            self.schedule(self.now + absence, Pending::Start { host, new_address });
        }
    }

    pub(super) fn condition(&self, host: Host) -> Condition {
        let machine = &self.machines[host.index()];
        let mut condition = Condition::healthy(self.plan.member(host).access);
        condition.access.moves = machine.moves;
        machine.impairments.values().for_each(|impairment| impairment.apply_to(&mut condition));
        condition
    }

    fn begin_life(&mut self, host: Host, invited_by: Vec<(Host, SocketAddr)>) -> Start {
        let (now, condition) = (self.now, self.condition(host));
        let machine = self.machine(host);
        machine.up_since = Some(now);
        machine.lives += 1;
        Start { life: machine.lives - 1, condition, invited_by }
    }

    /// A few of the nodes that `fit` and that the guest can reach.
    fn inviters(&self, guest: Host, fit: impl Fn(Host, &MachineState) -> bool) -> Vec<(Host, SocketAddr)> {
        let families = self.plan.member(guest).access.families;
        let way_in = |host, access: Access| {
            access.addresses(host).find(|&at| families.include(at) && !access.filters(at))
        };
        let candidates: Vec<_> = (self.plan.members.iter().zip(&self.machines))
            .filter(|(member, _)| member.is_node() && member.host != guest)
            .filter(|(member, machine)| fit(member.host, machine))
            .filter_map(|(member, machine)| {
                Some((member.host, way_in(member.host, Access { moves: machine.moves, ..member.access })?))
            })
            .collect();
        let purpose = format!("invite to life {}", self.machines[guest.index()].lives);
        let rng = &mut self.plan.scenario.rng(&purpose, guest.index());
        candidates.choose_multiple(rng, INVITE_ADDRESSES).copied().collect()
    }
}
