//! The model that a user takes out must be the one that the trainers have been training.

use std::cell::Cell;

use futures::future::join_all;
use hivemesh_custody::PartHost;
use hivemesh_ids::PartId;
use hivemesh_links::Host;
use hivemesh_model::{Batch, Model};
use hivemesh_scenario::Role;

use crate::Swarm;
use crate::limits::HEALING_MAX;

/// With the same weights and text, only the rounding of rows on the wire should tell the two apart.
const GAP_BITS_MAX: f64 = 0.03;
/// Enough to visit every expert of a small model many times, and few enough for one round of calls.
const SCORED_TOKENS: usize = 512;
pub const SCORES_DIFFER: &str = "the export scores";

impl Swarm {
    /// Stops all work, downloads every part as `export` does, and has each of the `trainers` score `text` beside it.
    /// Returns the export's bits per byte.
    pub async fn judge_export(&self, text: &[u8], trainers: &[Host]) -> Result<f64, String> {
        self.set_working(false);
        let at_rest = self.wait_until_clear(HEALING_MAX, async || self.unsaved()).await;
        at_rest.map_err(|why| format!("at rest, {why}\n{}", self.describe()))?;
        // A trainer hears of the last biases some seconds later, and work that was in flight may yet be applied.
        let bits = Cell::new(f64::NAN);
        let compare = async || self.compare_export(text, trainers).await.map(|score| bits.set(score)).err();
        self.wait_until_clear(HEALING_MAX, compare).await.map(|()| bits.get())
    }

    fn unsaved(&self) -> Option<String> {
        let spec = &self.record().setup().spec;
        (0..spec.parts()).map(PartId).find_map(|part| {
            let served = self.node(self.owner(part)?)?.host().version(part)?;
            let saved = self.view().saved(part)?.version;
            (saved.same_epoch(served) && saved.step < served.step)
                .then(|| format!("{} is served at {served} and saved at {saved}", spec.part_name(part)))
        })
    }

    async fn compare_export(&self, text: &[u8], trainers: &[Host]) -> Result<f64, String> {
        let (model, context) = (self.export().await?, self.record().setup().spec.context);
        let tokens = Vec::from_iter(text.iter().take(SCORED_TOKENS).map(|&byte| u32::from(byte)));
        let exported = model.bits_per_token_over(&Vec::from_iter(tokens.chunks_exact(context + 1)), 1);
        for &host in trainers {
            let Some(trainer) = self.node(host).and_then(|node| node.trainer().cloned()) else { continue };
            let batch = Batch::new(tokens.clone(), context);
            let score = self.machine(host).run(async move { trainer.score(&[batch]).await }).await.flatten();
            let seen = f64::from(score.ok_or_else(|| format!("{host:?} can't score the model"))?);
            if !(..GAP_BITS_MAX).contains(&(exported - seen).abs()) {
                return Err(format!("{SCORES_DIFFER} {exported:.3} bits, and {host:?} sees {seen:.3}"));
            }
        }
        Ok(exported)
    }

    async fn export(&self) -> Result<Model, String> {
        let probe = self.plan().members.iter().find(|member| member.role == Role::Probe).ok_or("no probe")?;
        let (guest, spec) = (self.guest(probe.host).ok_or("no probe")?, &self.record().setup().spec);
        let (saved, parts) = (self.saved_versions(), (0..spec.parts()).map(PartId));
        let fetch = async move { join_all(parts.map(|part| guest.fetch(part))).await };
        let states = self.machine(probe.host).run(fetch).await.ok_or("no probe")?;
        let mut model = Model::initial(spec);
        for ((part, state), saved) in (0..).map(PartId).zip(states).zip(saved) {
            let lacks = |why: String| format!("the export lacks {}: {why}", spec.part_name(part));
            let state = state.map_err(|error| lacks(error.to_string()))?;
            let version = state.as_ref().map(|state| state.version);
            if version < saved {
                return Err(lacks(format!("it has {version:?}, and {saved:?} was saved")));
            }
            let loaded = state.map(|state| model.load(part, &state.bytes)).transpose();
            loaded.map_err(|error| lacks(error.to_string()))?;
        }
        Ok(model)
    }
}
