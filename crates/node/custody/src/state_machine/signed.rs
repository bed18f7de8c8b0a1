//! Whose signature each command needs. The leader only relays a member's command, and every follower verifies it.
//!
//! Signatures are verified before an entry is appended, so no honest log holds a forged one. The state machine
//! decides whether the signer had the right, when the entry is applied.

use hivemesh_ids::PeerId;
use hivemesh_net::{Identity, Signature};
use hivemesh_trust::{Endorsement, SIGNERS, Scope, Statement};
use serde::{Deserialize, Serialize};

use super::Command;
use crate::codec::encode;
use crate::snapshots::{Change, Target, statement};
use crate::wire::Save;
use crate::{Retention, SnapshotOrders};

/// A command as it is stored in the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedCommand {
    pub command: Command,
    /// The author's signature, if the command needs one.
    pub signature: Option<Signature>,
}

impl Command {
    fn author(&self) -> Option<PeerId> {
        match self {
            Self::Assign { by, .. } => Some(*by),
            Self::Save { by, .. } => Some(by.peer),
            Self::ReportLostCopies { holder, .. } => Some(*holder),
            _ => None,
        }
    }

    pub fn signed(self, scope: Scope, author: &Identity) -> SignedCommand {
        let sign = |_| scope.endorse(author, Statement::Command(&encode(&self))).signature;
        SignedCommand { signature: self.author().map(sign), command: self }
    }

    /// The earliest date at which a leader may propose it. `None` if it never may.
    pub fn due_s(&self, retention: &Retention) -> Option<u64> {
        if let Self::Snapshots(change) = self { change.due_s(retention) } else { Some(0) }
    }

    /// False if the command needs an order of the organiser's that this node doesn't know of. The order may still be
    /// on its way.
    pub fn is_ordered(&self, scope: Scope, organiser: PeerId, orders: SnapshotOrders) -> bool {
        match self {
            Self::GiveUp { order, .. } => order.generation == scope.generation && order.is_from(organiser),
            Self::Discard(order) => order.is_from(organiser),
            Self::Reclaim { order, found } => {
                order.is_from(organiser)
                    && found.iter().all(|(_, copies)| copies.label.rollback <= orders.rollback_number())
            }
            // The record takes its number from the label, and no order could outrank one that was made up.
            Self::Resume { from: Some(copies), .. } => copies.label.rollback <= orders.rollback_number(),
            Self::PassRollback { number, .. } => *number <= orders.rollback_number(),
            Self::Snapshots(Change::RollBack { number, snapshot, to, .. }) => {
                orders.rollback.is_some_and(|order| {
                    let is_as_ordered =
                        *snapshot == order.snapshot && (order.partial || *to != Target::Unchanged);
                    *number < order.number || (*number == order.number && is_as_ordered)
                })
            }
            Self::Snapshots(change @ (Change::Order(kept) | Change::Pass(kept))) => {
                orders.rollback.is_some_and(|order| {
                    let is_as_ordered = (kept.snapshot, kept.hash)
                        == (order.snapshot, order.hash_for(scope.council))
                        && (matches!(change, Change::Order(_)) || order.given_to_another(scope).is_some());
                    kept.number < order.number || (kept.number == order.number && is_as_ordered)
                })
            }
            _ => true,
        }
    }
}

impl SignedCommand {
    /// Whether every signature in it is its signer's.
    pub fn is_genuine(&self, scope: Scope) -> bool {
        if let Command::Seconded { now_s, changes, endorsements } = &self.command {
            return scope.verify_all(Statement::Command(&statement(*now_s, changes)), endorsements);
        }
        // Only a sole signer has a reason to keep the last certificate. Anybody else would just lengthen the chain.
        if let Command::CertifyAppended(certificate) = &self.command {
            return certificate.endorsements.len() < SIGNERS;
        }
        if let Command::Doubt { .. } | Command::Reviewed { .. } | Command::ReportMissedSaves { .. } =
            self.command
        {
            return false;
        }
        let Some(signer) = self.command.author() else { return true };
        let is_authors = |signature| {
            scope.verify(Statement::Command(&encode(&self.command)), &Endorsement { signer, signature })
        };
        let has_its_ownership_certificate = |Save { part, label, origin, .. }: &Save| {
            let owns = Statement::Owns { part: *part, owner: signer, epoch: label.version.epoch };
            origin.as_ref().is_none_or(|origin| scope.verify_all(owns, &origin.endorsements))
        };
        self.signature.is_some_and(is_authors)
            && match &self.command {
                Command::Save { batch, .. } => batch.saves.iter().all(has_its_ownership_certificate),
                _ => true,
            }
    }
}
