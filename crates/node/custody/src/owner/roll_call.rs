//! A receipt shows that a copy was made, and not that it is still there. So a save that has had to wait for its council is
//! shown again only if three holders say that they still have it.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hivemesh_ids::PeerId;

use super::PartOwner;
use super::draft::Draft;
use crate::limits::{CALL_TIME, COPIES_MIN};
use crate::wire::AskHeld;

/// About as long as a commit takes, during which a copy can be lost in any case.
pub const RECEIPTS_BELIEVED: Duration = Duration::from_secs(3);

pub struct Shortfall {
    /// The holders that have not confirmed their copies.
    pub doubted: Vec<PeerId>,
    /// Those of them that have not answered at all.
    pub silent: Vec<PeerId>,
}

impl PartOwner {
    /// `None` as soon as each draft has three holders that confirm it.
    pub(super) async fn call_roll(&self, drafts: &[Draft]) -> Option<Shortfall> {
        let question = &AskHeld { saves_of: drafts.iter().map(Draft::part).collect(), ..AskHeld::default() };
        let holders = BTreeSet::from_iter(drafts.iter().flat_map(|draft| &draft.holders).copied());
        let ask = async |holder| (holder, self.context.directory.call(holder, question, CALL_TIME).await);
        let mut answers = FuturesUnordered::from_iter(holders.iter().copied().map(ask));
        let (mut doubted, mut silent) = (Vec::from_iter(holders.clone()), Vec::from_iter(holders));
        let is_short = |doubted: &[PeerId]| {
            let confirmed = |draft: &Draft| draft.holders.iter().filter(|one| !doubted.contains(one)).count();
            drafts
                .iter()
                .any(|draft| self.owns(draft.part(), draft.version()) && confirmed(draft) < COPIES_MIN)
        };
        while is_short(&doubted) {
            let Some((holder, answer)) = answers.next().await else {
                return Some(Shortfall { doubted, silent });
            };
            let Ok(held) = answer else { continue };
            silent.retain(|&other| other != holder);
            let is_due =
                |draft: &&Draft| draft.holders.contains(&holder) && self.owns(draft.part(), draft.version());
            if drafts.iter().filter(is_due).all(|draft| held.saves.contains(&(draft.part(), draft.version())))
            {
                doubted.retain(|&other| other != holder);
            }
        }
        None
    }
}
