//! What a member or its folder says of the credit, and what a reader makes of several.

use std::collections::BTreeMap;

use hivemesh_ids::PeerId;
use serde::{Deserialize, Serialize};

use super::Credit;

/// Banned members, each with the id that the ban names: its own, or its issuer's. Their credit is kept but not shown,
/// since a ban can be undone.
pub(super) type Withheld = BTreeMap<PeerId, PeerId>;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Statement {
    pub credit: Credit,
    pub withheld: Withheld,
    /// Otherwise it comes from a disk, and may be of any age.
    pub is_current: bool,
}

/// Only those that have a member's account have a say on it.
pub(super) fn withheld_by_most(statements: &[(PeerId, Statement)]) -> Withheld {
    let all = || statements.iter().map(|(_, said)| said);
    let is_agreed = |(member, ban): &(PeerId, PeerId)| {
        let withholding = all().filter(|said| said.withheld.get(member) == Some(ban)).count();
        2 * withholding > all().filter(|said| said.credit.0.contains_key(member)).count()
    };
    all().flat_map(|said| said.withheld.clone()).filter(is_agreed).collect()
}

/// The credit to show.
pub(super) fn summed_up(mut statements: Vec<(PeerId, Statement)>) -> Credit {
    let is_current = statements.iter().any(|(_, said)| said.is_current);
    statements.retain(|(_, said)| said.is_current == is_current);
    let withheld = withheld_by_most(&statements);
    let votes = Vec::from_iter(statements.into_iter().map(|(voter, said)| (voter, said.credit)));
    let mut credit = if is_current { Credit::agreed_by(&votes) } else { Credit::latest_of(&votes) };
    credit.0.retain(|member, _| !withheld.contains_key(member));
    credit
}
