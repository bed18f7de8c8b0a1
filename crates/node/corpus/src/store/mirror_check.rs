//! The organiser's node reads all the mirrored text back once, since only the mirrors will have it when that node has gone.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use hivemesh_world::format::Format;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::{Corpus, StoreInner};
use crate::limits::RETRY_EVERY;
use crate::manifest::INDEX;
use crate::{Digest, transfer};

const FILE: &str = "mirrored-volumes";
/// The indexes of the volumes of which a mirror has given every chunk.
const FORMAT: Format<BTreeSet<Digest>> = Format::new("mirrored volumes", 1);

const CHUNKS_AT_ONCE: usize = 4;
/// The upload may still be under way.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(5);
/// A node may back off for ever, and the check must still end.
const GIVING_WAY_MAX: Duration = Duration::from_secs(20);
/// One chunk this often costs 300 MB a day.
const RECHECK_EVERY: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct MirrorCheck {
    pub is_complete: bool,
    /// The pieces that no mirror gave when it was last asked.
    pub missing: BTreeSet<Digest>,
}

impl StoreInner {
    pub(super) async fn check_mirror_forever(&self, corpus: &Corpus) {
        let (world, sources) = (self.net.world(), &corpus.manifest.sources);
        let volumes =
            BTreeSet::from_iter(sources.iter().flat_map(|one| one.mirrored()).map(|(index, _)| index));
        if volumes.is_empty() || !self.await_originals().await {
            return;
        }
        let mut whole = world.disk().load(FILE, &FORMAT).await.ok().flatten().unwrap_or_default();
        whole.retain(|index| volumes.contains(index));
        loop {
            let sampled = whole.iter().copied().choose(&mut world.rng());
            if let Some(index) = sampled
                && self.sample_volume(index).await.is_none()
            {
                corpus.mirror_check.lock().is_complete = false;
                whole.remove(&index);
                self.record(&whole).await;
            }
            for index in &volumes - &whole {
                self.read_volume_back(corpus, index).await;
                whole.insert(index);
                self.record(&whole).await;
            }
            corpus.mirror_check.lock().is_complete = true;
            world.sleep(RECHECK_EVERY).await;
        }
    }

    async fn sample_volume(&self, index: Digest) -> Option<()> {
        let fetch = |digest| transfer::from_mirror(self.mirror.as_deref(), digest, Digest::nested_name);
        let chunk = *INDEX.decode(&fetch(index).await?).ok()?.choose(&mut self.net.world().rng())?;
        fetch(chunk).await.map(drop)
    }

    /// Returns once a mirror has given each of its pieces.
    async fn read_volume_back(&self, corpus: &Corpus, index: Digest) {
        // Requests that share a slow link may all time out, so those that have failed take turns.
        let retries = &futures::lock::Mutex::new(());
        let fetch = |digest| async move {
            let mut turn = None;
            loop {
                if let Some(piece) =
                    transfer::from_mirror(self.mirror.as_deref(), digest, Digest::nested_name).await
                {
                    corpus.mirror_check.lock().missing.remove(&digest);
                    return piece;
                }
                corpus.mirror_check.lock().missing.insert(digest);
                drop(turn);
                self.net.world().sleep(ASK_AGAIN_AFTER).await;
                turn = Some(retries.lock().await);
            }
        };
        let Ok(chunks) = INDEX.decode(&fetch(index).await) else { return std::future::pending().await };
        let check = |chunk| async move {
            let (world, began) = (self.net.world(), self.net.world().now());
            while !self.is_mirrors_turn() && world.since(began) < GIVING_WAY_MAX {
                world.sleep(RETRY_EVERY).await;
            }
            fetch(chunk).await;
        };
        futures::stream::iter(chunks).for_each_concurrent(CHUNKS_AT_ONCE, check).await;
    }

    async fn record(&self, whole: &BTreeSet<Digest>) {
        if let Err(error) = self.net.world().disk().replace(FILE, FORMAT.encode(whole).into()).await {
            tracing::info!(%error, "can't note how much of the mirror has been checked");
        }
    }
}

#[test]
fn golden() {
    hivemesh_testbed::golden::file(&FORMAT);
}
