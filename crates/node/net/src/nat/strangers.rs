//! What strangers' dials show of this node's router.
//!
//! One that filters by address alone passes the dial-back test, since the helper's address is one that we have written
//! to. But a dial goes every way at once, so a stranger's then always reaches us through some other member.

use std::collections::BTreeSet;

use crate::transport::Origin;

/// A packet may be lost, and a member can dial through others on purpose.
const WITNESSES: usize = 3;

pub enum Strangers {
    /// None has reached us directly, and these members have failed to.
    Missed(BTreeSet<Origin>),
    /// One has, which nobody can talk us out of.
    GetThrough,
}

impl Default for Strangers {
    fn default() -> Self {
        Self::Missed(BTreeSet::new())
    }
}

impl Strangers {
    pub fn note_miss(&mut self, member: Origin) {
        if let Self::Missed(members) = self
            && members.len() < WITNESSES
        {
            members.insert(member);
        }
    }

    pub fn are_filtered(&self) -> bool {
        matches!(self, Self::Missed(members) if members.len() >= WITNESSES)
    }
}
