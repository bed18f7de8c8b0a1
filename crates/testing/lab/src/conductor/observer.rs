//! The state of the run, for faults that select by it and for the progress displays.

use hivemesh_history::View;
use hivemesh_ids::{PartId, PeerId};
use hivemesh_links::Host;
use hivemesh_scenario::{Action, Roles};
use parking_lot::Mutex;

use super::lab::Lab;

#[derive(Clone, Copy)]
pub struct RunView<'a> {
    pub lab: &'a Lab,
    /// It is locked while it reads the record, so actions should lock it only if they must.
    pub view: &'a Mutex<View>,
}

pub trait Observer {
    /// Called a couple of times a second.
    fn on_tick(&mut self, run: RunView<'_>);
    /// Called just before the actions are carried out.
    fn on_actions(&mut self, actions: &[Action], run: RunView<'_>);
    fn warn(&mut self, warning: &str);
}

impl RunView<'_> {
    /// `None` while the swarm forms.
    pub fn now_s(&self) -> Option<f64> {
        self.lab.record.now_s().filter(|&now_s| now_s >= 0.0)
    }

    pub fn owner(&self, part: PartId) -> Option<Host> {
        self.lab.host(self.view.lock().owner(part)?)
    }

    fn hosts(&self, peers: impl IntoIterator<Item = PeerId>) -> Vec<Host> {
        peers.into_iter().filter_map(|peer| self.lab.host(peer)).collect()
    }

    fn busiest_expert(&self) -> PartId {
        self.view.lock().busiest_experts()[0]
    }
}

impl Roles for RunView<'_> {
    fn busiest_hosts(&self) -> Vec<Host> {
        self.hosts(self.view.lock().busiest_hosts())
    }

    fn busiest_experts(&self) -> Vec<(PartId, Host)> {
        let busiest = self.view.lock().busiest_experts();
        busiest.into_iter().filter_map(|part| Some((part, self.owner(part)?))).collect()
    }

    fn holders(&self) -> Vec<Host> {
        let part = self.busiest_expert();
        let view = self.view.lock();
        let owner = view.owner(part);
        let holders = view.saved(part).into_iter().flat_map(|save| save.holders.iter().copied());
        self.hosts(owner.into_iter().chain(holders.filter(|&holder| Some(holder) != owner)))
    }

    fn voters(&self) -> Vec<Host> {
        let councils = hivemesh_run::divide(&self.lab.record.setup().spec, self.lab.councils());
        let council = councils.of(self.busiest_expert());
        self.hosts(self.lab.observed.lock().voters.get(&council).cloned().unwrap_or_default())
    }
}
