//! Going on when the ledger doesn't know where a part's learning is.

use std::collections::BTreeMap;
use std::time::Duration;

use hivemesh_ids::{PartId, PeerId};

use crate::checkpoint::Label;
use crate::ledger::{Command, Copies, Line};
use crate::limits::{COPIES_VITAL, HOLDER_GIVEN_UP};
use crate::wire::Inventory;

/// What the members say that they have.
#[derive(Default)]
pub struct Findings {
    held: BTreeMap<(PartId, Label), Vec<PeerId>>,
    /// The newest save that any voter of an earlier generation knew of, if one has answered.
    remembered: Option<BTreeMap<PartId, Copies>>,
}

impl Findings {
    pub fn add(&mut self, member: PeerId, inventory: Inventory) {
        for copy in inventory.held {
            let holders = self.held.entry(copy).or_default();
            if holders.len() < COPIES_VITAL && !holders.contains(&member) {
                holders.push(member);
            }
        }
        let Some(lines) = inventory.remembered else { return };
        let remembered = self.remembered.get_or_insert_default();
        for (part, mut copies) in lines {
            copies.holders.truncate(COPIES_VITAL);
            if remembered.get(&part).is_none_or(|known| known.label.version < copies.label.version) {
                remembered.insert(part, copies);
            }
        }
    }

    /// How a part should go on, or `None` if it is to wait. `line` is from before the search began.
    pub fn resume(&self, part: PartId, line: &Line, generation: u32, in_office: Duration) -> Option<Command> {
        let real =
            |label: &Label| (label.version.generation, label.version.epoch) <= (generation, line.epoch);
        let held = self.held.iter().filter(|((of, label), _)| *of == part && real(label));
        let newest = (held.max_by_key(|((_, label), holders)| (label.version, holders.len())))
            .map(|(&(_, label), holders)| Copies { label, holders: holders.clone() });
        let from = if line.in_census {
            // A save that is remembered but not found is waited for, like any whose holders are away.
            let remembered = self.remembered.as_ref().and_then(|lines| lines.get(&part));
            let remembered = remembered.filter(|copies| real(&copies.label)).cloned();
            let from = newest.into_iter().chain(remembered).max_by_key(|copies| copies.label.version);
            if from.is_none() && self.remembered.is_none() && in_office < HOLDER_GIVEN_UP {
                return None;
            }
            from
        } else {
            newest
        };
        Some(Command::Resume { part, epoch: line.epoch, serial: line.serial, from })
    }
}
