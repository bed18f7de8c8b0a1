//! Reading a part that has gone back or was salvaged, in a swarm that has no room to save it again.

use hivemesh_ids::{PartId, Version};

use super::{Archive, ArchiveError};
use crate::wire::{CheckSaves, PartLocation, SaveToCheck};
use crate::{PartState, council_of};

impl Archive {
    /// For a part of which [`Archive::fetch`] says [`ArchiveError::NotYetSaved`]: the checkpoint that it goes on from.
    ///
    /// It has the version at which an owner starts it, which is higher than that of any save before. No save has that
    /// version yet, so only an export should use this.
    pub async fn fetch_restored(
        &self,
        part: PartId,
        bytes_max: usize,
    ) -> Result<Option<PartState>, ArchiveError> {
        let council = council_of(part, self.councils);
        let PartLocation { copies, restored_in, .. } = self.location_of(part).await?;
        let Some(epoch) = restored_in else { return self.fetch(part, bytes_max).await };
        let (digest, version) =
            copies.as_ref().map(|copies| (copies.label.digest, copies.label.version)).unzip();
        let generation = self.directory.generation(council);
        let saves = vec![SaveToCheck { part, digest, reached: (epoch, 0), version }];
        if !self.bears_out(council, &CheckSaves { council, generation, saves }).await {
            return Err(ArchiveError::Disputed(part));
        }
        let Some(copies) = copies else { return Ok(None) };
        let _turn = self.window.enter(bytes_max).await;
        let checkpoint = self.retriever.retrieve(part, &copies, bytes_max).await;
        let state = checkpoint.map_err(|miss| ArchiveError::missed(part, miss))?.into_state();
        Ok(Some(PartState { version: Version { generation, epoch, ..state.version }, ..state }))
    }
}
