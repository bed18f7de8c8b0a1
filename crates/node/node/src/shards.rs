//! What a trainer asks of a shard's council when the shard's owner doesn't answer: the last save, and in time another owner.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hivemesh_custody::{Archive, Custody};
use hivemesh_model::ModelSpec;
use hivemesh_train::{SavedParts, Trainer};
use hivemesh_world::World;
use parking_lot::Mutex;

const COMPLAIN_EVERY: Duration = Duration::from_secs(30);

pub(crate) async fn keep_complaining(world: World, trainer: Trainer, archive: Archive) {
    loop {
        world.sleep(COMPLAIN_EVERY).await;
        archive.complain(trainer.unanswered_shards()).await;
    }
}

/// It also serves for an expert whose answers are too large to believe.
pub(crate) fn saved_parts(spec: Arc<ModelSpec>, archive: Archive, custody: Custody) -> SavedParts {
    let known = Arc::new(Mutex::new(BTreeSet::new()));
    SavedParts(Arc::new(move |part| {
        let (spec, archive, known) = (spec.clone(), archive.clone(), known.clone());
        let is_saving_stopped = custody.lacks_holders();
        Box::pin(async move {
            // The last save then says nothing of where an honest shard has got to.
            if is_saving_stopped {
                return None;
            }
            let fetch = archive.fetch(part, spec.checkpoint_bytes(part));
            // The client notes the saved version even if the copies are away, and so takes no loan on an earlier owner's word.
            let learn_version = async {
                if !spec.is_expert(part) && !known.lock().contains(&part) && archive.saved(part).await.is_ok()
                {
                    known.lock().insert(part);
                }
            };
            let saved = futures::future::join(fetch, learn_version).await.0.ok()?;
            let weights = spec.weights_in(part, saved.as_ref().map(|saved| &saved.bytes[..])).ok()?;
            Some((saved.map(|saved| saved.version).unwrap_or_default(), weights))
        })
    }))
}
