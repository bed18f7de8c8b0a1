//! An export's list of contributors, which a run that starts from that export carries on.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use hivemesh_ids::PeerId;
use hivemesh_model::files::locate;
use hivemesh_node::Account;
use serde::{Deserialize, Serialize};

pub const CONTRIBUTORS_FILE: &str = "contributors.json";

#[derive(Serialize, Deserialize)]
pub struct Contributor {
    pub id: String,
    #[serde(flatten)]
    pub account: Account,
}

/// The export's list, once it is known to be sound. Empty if it has none.
pub fn of_export(export: &Path) -> Result<Vec<u8>> {
    let path = locate(export, CONTRIBUTORS_FILE);
    if !path.exists() {
        eprintln!(
            "Warning: {} has no {CONTRIBUTORS_FILE}, so nobody's credit is carried on.",
            export.display()
        );
        return Ok(Vec::new());
    }
    let read = || -> Result<_> { Ok(to_json(&merge(&std::fs::read(&path)?, Vec::new())?).into()) };
    read().with_context(|| format!("can't read {}; mend it, or move it away", path.display()))
}

/// Adds a run's accounts to an earlier list. The largest comes first.
pub fn merge(earlier: &[u8], accounts: Vec<(PeerId, Account)>) -> Result<Vec<Contributor>> {
    let earlier: Vec<Contributor> =
        if earlier.is_empty() { Vec::new() } else { serde_json::from_slice(earlier)? };
    let later = accounts.into_iter().map(|(id, account)| Contributor { id: id.to_string(), account });
    let mut sums = BTreeMap::<_, Account>::new();
    for Contributor { id, account } in earlier.into_iter().chain(later) {
        let sum = sums.entry(id).or_default();
        sum.tokens_trained = sum.tokens_trained.saturating_add(account.tokens_trained);
        sum.rows_answered = sum.rows_answered.saturating_add(account.rows_answered);
        if !account.name.is_empty() {
            sum.name = account.name;
        }
    }
    let mut all = Vec::from_iter(sums.into_iter().map(|(id, account)| Contributor { id, account }));
    all.sort_by_key(|contributor| Reverse(contributor.account.total()));
    Ok(all)
}

/// Empty if there are none.
pub fn to_json(all: &[Contributor]) -> String {
    if all.is_empty() { String::new() } else { format!("{:#}\n", serde_json::json!(all)) }
}
