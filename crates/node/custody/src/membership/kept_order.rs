//! `order recover`: a [restart](super::restart) in which the organiser stands in for the signers, and which begins a new generation.
//!
//! Witnesses can't take back their promise of that generation, and only the node that was ordered can begin it. So that node keeps
//! the order on its disk before it asks them, and finishes it in its next life if it is cut off.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use hivemesh_ids::PeerId;
use hivemesh_trust::{Chain, FoundingKey};
use hivemesh_world::format::Format;

use super::CouncilMembership;
use super::restart::{CANVASS_PAUSE, VETOES_AWAITED};
use crate::RecoverError;
use crate::witness::{Canvass, SignedMark, Stance};

/// The chain that the generation begins with. It holds no secret.
const ORDER: Format<Chain> = Format::new("recovery order", 4);
/// The organiser's order lapses after this long, unless it only awaits latecomers.
const ORDER_TRIED_FOR: Duration = Duration::from_secs(30);

fn file_name(council: u16) -> String {
    format!("recovery-{council}")
}

impl CouncilMembership {
    /// It needs the same promises as any restart, and waits as long for vetoes and for latecomers.
    pub async fn restart_by_order(self: &Arc<Self>, key: &FoundingKey) -> Result<(), RecoverError> {
        self.is_ordered.store(true, Ordering::Relaxed);
        let chain = key.found(self.council, self.context.layout.councils, self.context.id());
        self.obey(&chain, |_| self.check_order(key).map(|()| true)).await
    }

    /// Runs until the order on the disk, if there is one, has been obeyed or overtaken.
    pub async fn finish_order(self: Arc<Self>) {
        let (disk, name) = (self.world().disk(), file_name(self.council));
        loop {
            self.world().sleep(VETOES_AWAITED).await;
            if self.idle_for() < VETOES_AWAITED {
                continue;
            }
            let chain = match disk.load(&name, &ORDER).await {
                Ok(Some(chain)) => chain,
                Ok(None) => return,
                Err(_) => continue,
            };
            match self.obey(&chain, |canvass| self.is_unfinished(&chain, canvass)).await {
                Ok(()) => return,
                Err(RecoverError::GenerationUsed(_)) if self.is_ordered.load(Ordering::Relaxed) => return,
                Err(RecoverError::GenerationUsed(_)) => return disk.remove(&name).await.unwrap_or_default(),
                Err(_) => {}
            }
        }
    }

    /// Whether witnesses wait for the generation that this chain begins. An order that has bound none has lapsed. From its
    /// first mark on, a generation restarts by itself.
    fn is_unfinished(&self, chain: &Chain, canvass: &Canvass) -> Result<bool, RecoverError> {
        let (generation, me) = (chain.scope.generation, self.context.id());
        let is_marked = |signed: &&SignedMark| {
            signed.mark.place.generation >= generation
                && self.context.directory.is_marked(self.council, signed, None)
        };
        if self.is_ordered.load(Ordering::Relaxed)
            || canvass.marks().iter().any(is_marked)
            || (self.generation() >= generation && !self.is_only_begun(generation))
        {
            return Err(RecoverError::GenerationUsed(self.generation()));
        }
        let waits =
            |(&peer, stance): (&PeerId, &Stance)| peer != me && stance.promised.generation == generation;
        Ok(self.has_read_files() && canvass.0.iter().any(waits))
    }

    /// Whether the newest generation is this one, and has had no voter but this node.
    fn is_only_begun(&self, generation: u32) -> bool {
        let is_its_own = |chain: &Chain| {
            chain.scope.generation == generation
                && chain.founder() == Some(self.context.id())
                && chain.has_only_its_founder()
        };
        self.generation() == generation
            && self.context.directory.with_chain(self.council, is_its_own) == Some(true)
    }

    /// After each canvass, `may_offer` says whether the order should go on now, wait, or end.
    async fn obey(
        self: &Arc<Self>,
        chain: &Chain,
        may_offer: impl Fn(&Canvass) -> Result<bool, RecoverError>,
    ) -> Result<(), RecoverError> {
        let (context, mut point, mut quorum_since) = (&self.context, None, None);
        self.world().sleep(VETOES_AWAITED.saturating_sub(context.uptime())).await;
        let mut deadline = self.world().now() + ORDER_TRIED_FOR;
        loop {
            let canvass = self.canvass(&mut point).await;
            let may_offer = may_offer(&canvass)?;
            // Only `give-up` may end the other half's history.
            if context.directory.is_contested(self.council) || context.directory.rival(self.council).is_some()
            {
                return Err(RecoverError::Split);
            }
            let (outage, voters) = self.assess(point.as_ref(), &canvass, Some(chain.scope.generation));
            quorum_since = quorum_since.or(voters.as_ref().map(|_| self.world().now()));
            if let Some((from, voters)) = point.as_ref().zip(voters).filter(|_| may_offer) {
                if !self.latecomers_awaited_for(Some(from), &canvass, quorum_since).is_zero() {
                    deadline = self.world().now() + ORDER_TRIED_FOR;
                } else {
                    let (name, file) = (file_name(self.council), ORDER.encode(chain).into());
                    self.world().disk().replace(&name, file).await.map_err(|_| RecoverError::Disk)?;
                    if self.restart(from, &canvass, voters, chain.clone()).await.is_some() {
                        return Ok(());
                    }
                }
            }
            if self.world().now() >= deadline {
                return Err(RecoverError::Waiting(outage));
            }
            self.world().sleep(CANVASS_PAUSE).await;
        }
    }

    /// The newest generation that this node has heard of. Only its chain may be known, if it has no leader.
    pub fn generation(&self) -> u32 {
        let (council, directory) = (self.council, &self.context.directory);
        let of_chain = directory.with_chain(council, |chain| chain.scope.generation);
        of_chain
            .max(directory.refused(council))
            .max(self.replica().map(|replica| replica.generation))
            .unwrap_or(0)
    }

    /// A new generation outranks all others, so it must be new, and must not end a history that it doesn't go on from.
    pub fn check_order(&self, key: &FoundingKey) -> Result<(), RecoverError> {
        let (council, directory) = (self.council, &self.context.directory);
        if !self.has_read_files() {
            Err(RecoverError::Disk)
        } else if directory.rival(council).is_some() {
            Err(RecoverError::Split)
        } else if key.generation() <= self.generation() {
            Err(RecoverError::GenerationUsed(self.generation()))
        } else {
            Ok(())
        }
    }
}

#[test]
fn golden() {
    hivemesh_testbed::golden::file(&ORDER);
}
