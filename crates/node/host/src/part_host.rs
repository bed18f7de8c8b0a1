//! Taking parts from custody, and giving them back.

use std::sync::Arc;
use std::time::Instant;

use async_trait::async_trait;
use hivemesh_custody::{InstallError, PartHost, PartState, Training};
use hivemesh_ids::{PartId, Version};
use hivemesh_model::{BYTES_PER_MOVE, TrainablePart};
use hivemesh_trust::OwnershipCertificate;
use hivemesh_world::history::Event;

use crate::delta_log::DeltaLog;
use crate::part::Part;
use crate::{Host, OwnedPart};

/// About the least time between two saves of a large shard.
const SHORT_SAVE_S: f64 = 15.0;

#[async_trait]
impl PartHost for Host {
    async fn install(
        &self,
        id: PartId,
        version: Version,
        from: Option<PartState>,
    ) -> Result<(), InstallError> {
        let host = self.this.upgrade().filter(|_| id.0 < self.spec.parts());
        let host = host.ok_or_else(|| InstallError(format!("this run has no part {}", id.0)))?;
        let memory = self.world.memory().reserve(self.footprint.part(&self.spec, id)).await;
        let parent = from.as_ref().map(|saved| saved.version);
        let spec = self.spec.clone();
        let build = move || {
            let trainable = match &from {
                None => TrainablePart::initial(&spec, id),
                Some(saved) => TrainablePart::restore(&spec, id, &saved.bytes)
                    .map_err(|error| InstallError(error.to_string()))?,
            };
            let weights = trainable.fingerprint();
            match from {
                Some(saved) if saved.weights != weights => {
                    Err(InstallError(format!("the checkpoint doesn't hold the weights of {}", saved.version)))
                }
                _ => Ok((trainable, weights)),
            }
        };
        let (mut trainable, weights) = self.world.compute(build).await?;
        let delta_rate = self.delta_rate(id, 0);
        delta_rate.into_iter().for_each(|per_s| trainable.limit_deltas(per_s));
        let log =
            delta_rate.map(|_| DeltaLog::new(weights, trainable.quantized().wire_bytes(), self.world.now()));

        let part = Arc::new(Part::new(id, trainable, log, version, weights, self.world.now(), memory));
        self.evict(id);
        let unconfirmed = Some(Event::Own { part: id, parent, version, weights });
        let _stepping = self.world.spawn_owned(host.keep_stepping(part.clone()));
        // It is held until the part is listed, so that a number which comes meanwhile finds the part.
        let rollbacks = self.rollbacks.lock();
        let told = rollbacks.get(&id).filter(|(epoch, _)| epoch.same_epoch(version));
        part.summary.lock().rollback = told.map_or(0, |&(_, number)| number);
        self.parts.lock().insert(id, OwnedPart { part, unconfirmed, is_refused: false, _stepping });
        Ok(())
    }

    fn entitle(&self, id: PartId, certificate: OwnershipCertificate) {
        self.draining.lock().remove(&id);
        if let Some(OwnedPart { part, unconfirmed, is_refused, .. }) = self.parts.lock().get_mut(&id) {
            *is_refused = false;
            if let Some((own, host)) = unconfirmed.take().zip(self.this.upgrade()) {
                self.world.record(own);
                host.tell_predecessors(part.clone(), certificate.clone());
            }
            part.summary.lock().certificate = Some(certificate);
        }
    }

    fn note_rollback(&self, id: PartId, epoch: Version, number: u64) {
        self.rollbacks.lock().insert(id, (epoch, number));
        if let Some(part) = self.held(id).filter(|part| part.summary.lock().version.same_epoch(epoch)) {
            part.summary.lock().rollback = number;
        }
    }

    fn is_certificate_refused(&self, id: PartId) -> bool {
        self.parts.lock().get(&id).is_some_and(|owned| owned.is_refused)
    }

    fn name(&self, part: PartId) -> String {
        self.spec.part_name(part)
    }

    fn version(&self, part: PartId) -> Option<Version> {
        Some(self.held(part)?.summary.lock().version)
    }

    async fn checkpoint(&self, id: PartId) -> Option<PartState> {
        self.take_checkpoint(id).await
    }

    fn waypoints(&self, id: PartId) -> Vec<PartState> {
        self.held(id).map(|part| part.waypoints.lock().all()).unwrap_or_default()
    }

    fn is_younger(&self, id: PartId, base: Option<&[u8]>, state: &[u8]) -> bool {
        self.spec.movement(id, base, state, 1.0, 1.0) == Ok(f32::INFINITY)
    }

    fn note_saved(&self, id: PartId, version: Version) {
        self.held(id).into_iter().for_each(|part| part.waypoints.lock().drop_up_to(version));
    }

    fn verify(&self, id: PartId, state: &PartState) -> bool {
        id.0 < self.spec.parts() && self.spec.verify(id, &state.bytes) == Ok(state.weights)
    }

    fn diff(&self, id: PartId, base: Option<&[u8]>, state: &[u8]) -> Option<Vec<u8>> {
        let steps =
            |from, to| Some(self.held(id)?.log.as_ref()?.lock().between(from, to)?.cloned().collect());
        let delta = self.spec.diff_with_steps(id, base, state, steps).ok()?;
        let kind = if self.spec.is_expert(id) { "saves_of_experts" } else { "saves_of_shards" };
        self.world.meter().count("deltas", kind, 1);
        self.world.meter().count("delta_bytes", kind, delta.len() as u64);
        Some(delta)
    }

    fn patch(&self, id: PartId, base: Option<&[u8]>, delta: &[u8]) -> Option<Vec<u8>> {
        self.spec.patch(id, base, delta).ok()
    }

    fn movement(&self, id: PartId, base: Option<&[u8]>, state: &[u8], training: Training) -> f32 {
        let rate_scale = training.rate_scale.max(1.0) * self.peak_rate;
        // If only a share f of the weights may move, each that does goes 1/f as far, and their norm 1/√f.
        let moving = |bytes_per_s: f64| {
            (bytes_per_s / BYTES_PER_MOVE * SHORT_SAVE_S / self.spec.shard_len(id) as f64).min(1.0) as f32
        };
        let scale = rate_scale / self.delta_rate(id, 0).map_or(1.0, moving).sqrt();
        self.spec.movement(id, base, state, training.elapsed_s as f32, scale).unwrap_or(f32::INFINITY)
    }

    #[cfg(feature = "hostile")]
    fn wreck(
        &self,
        id: PartId,
        state: &PartState,
        patiently: Option<(&[u8], Training)>,
    ) -> Option<PartState> {
        let bytes = match patiently {
            Some((base, training)) => self.spec.patiently_wrecked(id, base, training.elapsed_s as f32)?,
            None => self.spec.wrecked(id, &state.bytes)?,
        };
        Some(PartState {
            version: state.version,
            weights: self.spec.verify(id, &bytes).ok()?,
            bytes: bytes.into(),
        })
    }

    async fn freeze(&self, id: PartId) -> Option<PartState> {
        self.last_checkpoint(id).await
    }

    fn evict(&self, id: PartId) {
        let evicted = self.parts.lock().remove(&id);
        if let Some(OwnedPart { part, unconfirmed: None, .. }) = evicted {
            let mut summary = part.summary.lock();
            let was_frozen = std::mem::replace(&mut summary.closed, true);
            summary.draining = was_frozen;
            summary.lease.take_if(|_| !was_frozen);
            let version = summary.version;
            drop(summary);
            if !was_frozen {
                self.world.record(Event::Deposed { part: id, version });
            } else if let Some(host) = self.this.upgrade() {
                self.draining.lock().insert(id, part.clone());
                self.world.spawn(host.await_heir(part));
            }
            self.changed.notify_one();
        }
    }

    fn evict_for_rollback(&self, id: PartId) {
        if let Some(part) =
            self.held(id).filter(|part| self.has_begun(id) && part.is_serving(self.world.now()))
        {
            // As a frozen part, it takes no more gradients, and is drained.
            let summary = &mut *part.summary.lock();
            summary.closed = true;
            self.world.record(Event::Deposed { part: id, version: summary.version });
        }
        self.evict(id);
    }

    fn lease(&self, id: PartId, until: Instant) {
        if let Some(part) = self.held(id).filter(|part| part.summary.lock().lease.replace(until).is_none()) {
            part.work.notify_one();
            self.changed.notify_one();
        }
    }

    fn seek_heirs(&self, parts: Vec<PartId>) {
        if let Some((host, &first)) = self.this.upgrade().zip(parts.first())
            && self.searches.lock().insert(first)
        {
            self.world.spawn(async move {
                host.clone().ask_claimants(parts).await;
                host.searches.lock().remove(&first);
            });
        }
    }

    fn load(&self, id: PartId) -> f32 {
        let bytes_per_s = self.held(id).map_or(0.0, |part| part.bytes_per_s());
        (bytes_per_s / self.net.uplink_bytes_per_s() as f64) as f32
    }

    fn throughput(&self) -> hivemesh_custody::Throughput {
        self.measure_throughput()
    }

    fn weight(&self, shard: PartId) -> u32 {
        self.shard_weight(shard)
    }
}

impl Host {
    pub(crate) fn note_refusals(&self, refused: &[PartId]) {
        let mut parts = self.parts.lock();
        for id in refused {
            parts.entry(*id).and_modify(|owned| owned.is_refused = true);
        }
    }
}
