//! The warning that a run will read a source too often, for every command that sets its length or its mix.

use hivemesh_corpus::{Manifest, Mix, SourceShare};
use hivemesh_node::Guest;

use crate::words::count;

/// Up to here, text that is read again teaches about as much as new text (Muennighoff et al. 2023).
const PASSES_MAX: f64 = 4.0;

pub(super) fn warn(source: &SourceShare, tokens_read: f64, remedy: &str) {
    let passes = tokens_read / source.tokens as f64;
    if passes > PASSES_MAX {
        eprintln!(
            "Warning: the run would read {} {} times. Past about {PASSES_MAX}, a model learns its text by heart; {remedy}.",
            source.name,
            count(passes.ceil())
        );
    }
}

/// Call it once the order has been given. `before` is the mix until then, with no weight for text that it adds.
pub async fn warn_after_order(guest: &Guest, manifest: &Manifest, before: Mix) {
    let Some(end) = guest.schedule().tokens else { return };
    let done = guest.swarm_tokens().await.unwrap_or(0).min(end);
    // Nobody has counted each source's tokens, so the run is taken to have had that mix all along.
    for (source, earlier_share) in guest.mix().describe(manifest).iter().zip(before.shares(manifest)) {
        if source.share > 0.0 {
            let tokens_read = done as f64 * earlier_share + (end - done) as f64 * source.share;
            warn(source, tokens_read, "add text, or give it less weight with `order mix`");
        }
    }
}
