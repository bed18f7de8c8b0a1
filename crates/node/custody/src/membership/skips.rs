//! What this node held when it heard that a sole signer had restarted, which makes the chain's number skip.
//!
//! Every second council begins so. What was here before that is the first council's, and is never disowned. No leader is
//! asked about it, since a liar could then pass off the second council's copies.

use std::io;
use std::sync::Arc;

use hivemesh_ids::Version;
use hivemesh_trust::RESTART_SKIP;
use hivemesh_world::format::Format;
use serde::{Deserialize, Serialize};

use super::CouncilMembership;

/// The latest are kept. Without the one that it needs, a member disowns too much until its next audit.
const SKIPS_MAX: usize = 16;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Skip {
    generation: u32,
    /// The chain's number before the skip, in multiples of [`RESTART_SKIP`].
    from: u64,
    /// The highest of which this node had a copy by then.
    epoch: u32,
}

const SKIPS: Format<Vec<Skip>> = Format::new("skips", 1);

/// Whether these show the version to be from before a split. `shared` is the number of the last certificate that is in both
/// chains.
pub fn is_from_before_a_split(skips: &[Skip], shared: u64, version: Version) -> bool {
    skips.iter().any(|skip| {
        skip.generation == version.generation
            && skip.from <= shared / RESTART_SKIP
            && version.epoch <= skip.epoch
    })
}

impl CouncilMembership {
    pub fn skips(&self) -> Vec<Skip> {
        self.skips.lock().clone()
    }

    /// Whether it has followed only the present chain in this generation. It leaves another by giving way, or by a skip.
    pub fn has_had_one_history(&self) -> bool {
        let Some((generation, _)) = self.histories()[0] else { return false };
        let has_left = self.joined()[0].is_some_and(|(joined, _)| joined == generation);
        !has_left && self.skips.lock().iter().all(|skip| skip.generation != generation)
    }

    /// Only the first time counts. After a restart it may hear of the same skip again, with copies from after it.
    pub fn note_skip(self: &Arc<Self>) {
        // No fence may be written until the second council's copies are disowned.
        if self.context.directory.is_giving_way(self.council) {
            return;
        }
        let now = self.chain_level();
        let before = std::mem::replace(&mut *self.level.lock(), now);
        let (Some((generation, from)), Some(now)) = (before, now) else { return };
        let is_it = |skip: &Skip| (skip.generation, skip.from) == (generation, from);
        if now.0 != generation || now.1 <= from || !self.has_fence() || self.skips.lock().iter().any(is_it) {
            return;
        }
        let held = self.held_versions().filter(|version| version.generation == generation);
        let epoch = held.map(|version| version.epoch).max().unwrap_or(0);
        {
            let skips = &mut *self.skips.lock();
            skips.push(Skip { generation, from, epoch });
            skips.drain(..skips.len().saturating_sub(SKIPS_MAX));
        }
        self.write_fence();
    }

    fn chain_level(&self) -> Option<(u32, u64)> {
        self.context
            .directory
            .with_chain(self.council, |chain| (chain.scope.generation, chain.signers().number / RESTART_SKIP))
    }

    /// Call it once the fence has been read.
    pub(super) async fn load_skips(&self) -> io::Result<()> {
        *self.level.lock() = self.chain_level();
        let skips = self.world().disk().load(&self.skips_name(), &SKIPS).await?;
        *self.skips.lock() = skips.unwrap_or_default();
        Ok(())
    }

    pub(super) async fn write_skips(&self) -> io::Result<()> {
        let skips = self.skips();
        if skips.is_empty() {
            return Ok(());
        }
        self.world().disk().replace(&self.skips_name(), SKIPS.encode(&skips).into()).await
    }

    fn skips_name(&self) -> String {
        format!("mandate-{}-skips", self.council)
    }
}

#[test]
fn golden() {
    hivemesh_testbed::golden::file(&SKIPS);
}
