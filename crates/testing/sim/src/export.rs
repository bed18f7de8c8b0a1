//! The model that a user takes out must be the one that the trainers have been training.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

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
/// A step may lose a straggler by chance. It doesn't in so many running, unless its trainer always goes without a host.
const REHEARSALS_MAX: usize = 5;
/// Of the rows that gates give to a host's experts, they must learn from this share.
pub const LEARNED_SHARE_MIN: f64 = 0.75;
/// Many steps, so that those which are under way at either end make little difference.
const ROWS_COUNTED_FOR: Duration = Duration::from_secs(30);
/// Fewer rows are a call or two, of which one may be lost by chance.
const ROWS_JUDGED_MIN: u64 = 100;
pub const SCORES_DIFFER: &str = "the export scores";

impl Swarm {
    /// For each running node, the rows that its experts have been sent since it started, and those they learned from.
    pub fn rows_sent_and_learned(&self) -> BTreeMap<Host, (u64, u64)> {
        let rows = |host| {
            self.node(host).map(|node| node.host().status()).map(|it| (host, (it.rows_sent, it.rows_learned)))
        };
        self.plan().members.iter().filter_map(|member| rows(member.host)).collect()
    }

    /// The same, with the rows that the bound on a member's influence discarded, which are not the host's fault.
    pub fn rows_sent_and_taken(&self) -> BTreeMap<Host, (u64, u64)> {
        let rows = |host| {
            self.node(host).map(|node| node.host().status()).map(|it| (host, (it.rows_sent, it.rows_taken)))
        };
        self.plan().members.iter().filter_map(|member| rows(member.host)).collect()
    }

    /// An export makes every visit that its gate chooses, so steps under their real load must make most of them
    /// too, at every host, over all the time that this watches. At rest a slow host is in time, and no comparison of losses would show it.
    pub async fn judge_steps(&self) -> Result<(), String> {
        let before = self.rows_sent_and_taken();
        let neglected_host = async || {
            self.bed().sleep(ROWS_COUNTED_FOR).await;
            self.rows_sent_and_taken().into_iter().find_map(|(host, (sent, learned))| {
                let (sent_before, learned_before) = before.get(&host)?;
                let (sent, learned) = (sent.checked_sub(*sent_before)?, learned.checked_sub(*learned_before)?);
                (sent >= ROWS_JUDGED_MIN && (learned as f64) < LEARNED_SHARE_MIN * sent as f64)
                    .then(|| format!("{host:?}'s experts learned from {learned} of {sent} rows, and an export uses them all"))
            })
        };
        self.wait_until_clear(HEALING_MAX, neglected_host).await
    }

    /// Stops all work, downloads every part as `export` does, and has each of the `trainers` take `text` beside it, both
    /// as a score, which waits for every answer, and as a step, which doesn't.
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
            let (batches, machine) = ([Batch::new(tokens.clone(), context)], self.machine(host));
            let compare = |seen: Option<Option<f32>>, how| {
                let seen =
                    f64::from(seen.flatten().ok_or_else(|| format!("{host:?} can't score the model"))?);
                let is_near = (..GAP_BITS_MAX).contains(&(exported - seen).abs());
                is_near.then_some(()).ok_or_else(|| {
                    format!("{SCORES_DIFFER} {exported:.3} bits, and {host:?} sees {seen:.3} {how}")
                })
            };
            compare(machine.run(trainer.score(&batches)).await, "in a score")?;
            let mut attempts = 1..REHEARSALS_MAX;
            while let Err(why) = compare(machine.run(trainer.rehearse(&batches)).await, "in its steps") {
                attempts.next().ok_or(why)?;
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
