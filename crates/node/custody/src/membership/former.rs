//! The chain that this node followed before its council was founded anew. A census compares those, in case the council had
//! split (`replica/former_split.rs`), so it must outlast a restart and a second order.

use std::io;

use hivemesh_trust::Chain;
use hivemesh_world::format::Format;

use super::CouncilMembership;
use crate::directory::Histories;
use crate::wire::FormerChain;

/// With the date since which this node had followed it, in Unix seconds.
pub type Former = (Chain, Option<u64>);

const FORMER: Format<Former> = Format::new("former chain", 1);

impl CouncilMembership {
    pub fn former_chain(&self) -> Option<Chain> {
        Some(self.former.lock().as_ref()?.0.clone())
    }

    pub fn describe_former(&self) -> Option<FormerChain> {
        let describe =
            |(chain, since_s): &Former| FormerChain { number: chain.signers().number, since_s: *since_s };
        self.former.lock().as_ref().map(describe)
    }

    pub fn histories(&self) -> Histories {
        let present = self.context.directory.with_leader_certificate(self.council, |one| one.chain.history());
        [present.flatten(), self.former.lock().as_ref().and_then(|(chain, _)| chain.history())]
    }

    /// A generation of which this node has no copy may have ended in its census, so it doesn't replace an earlier one.
    pub(super) fn note_former(&self) {
        let (context, council) = (&self.context, self.council);
        let Some(chain) = context.directory.take_former_chain(council) else { return };
        let generation = chain.scope.generation;
        let has_copy = self.held_versions().any(|version| version.generation == generation);
        let since_s = chain.history().and_then(|history| self.followed_since_s(history));
        let former = &mut *self.former.lock();
        if has_copy || former.as_ref().is_none_or(|(known, _)| known.scope.generation == generation) {
            *former = Some((chain, since_s));
        }
    }

    pub(super) async fn load_former(&self) -> io::Result<()> {
        let former = self.world().disk().load(&self.former_name(), &FORMER).await?;
        *self.former.lock() = former;
        Ok(())
    }

    pub(super) async fn write_former(&self) -> io::Result<()> {
        let Some(file) = self.former.lock().as_ref().map(|one| FORMER.encode(one)) else { return Ok(()) };
        self.world().disk().replace(&self.former_name(), file.into()).await
    }

    fn former_name(&self) -> String {
        format!("mandate-{}-former", self.council)
    }
}

#[test]
fn golden() {
    hivemesh_testbed::golden::file(&FORMER);
}
