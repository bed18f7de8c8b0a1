//! Founding a run on weights that come from elsewhere.
//!
//! They are the parts' first saves. The founder puts them in its checkpoint store, and the councils' first council states name
//! them, with the founder as their only holder. From there on nothing is special: an owner starts from the
//! save or waits for it, and repairs it because it is short of copies.

use std::collections::BTreeMap;

use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_trust::Chain;
use hivemesh_world::format::Format;

use crate::checkpoint::{Checkpoint, Copies, IMPORTED, Label, hashing};
use crate::checkpoint_store::Bundle;
use crate::context::Context;
use crate::limits::{BUNDLE_BYTES_MAX, BUNDLE_PARTS_MAX};
use crate::state_machine::CouncilState;
use crate::wire::PartCopy;
use crate::{Import, PartState, StartError};

const FOUNDING_FILE: &str = "import-founder";
const FOUNDING: Format<Chain> = Format::new("import founder", 1);

impl Context {
    /// Copies the import into the checkpoint store, a bundle at a time. After a crash it goes on with what is not there.
    pub async fn import(&self, import: &dyn Import) -> Result<(), StartError> {
        let (held, mut copies, mut bytes) = (self.imports(), Vec::new(), 0);
        for part in (0..self.layout.parts).map(PartId) {
            let (weights, read) = import.read(part).await.map_err(StartError::Import)?;
            let (length, state) = (read.len(), PartState { version: IMPORTED, weights, bytes: read });
            let checkpoint = hashing(self.world(), length, move || Checkpoint::new(part, state, 0)).await;
            match held.get(&part) {
                Some(&label) if label == checkpoint.label => continue,
                Some(_) => return Err(StartError::OtherImport),
                None => copies.push(PartCopy {
                    checkpoint,
                    serial: 0,
                    last_save: None,
                    since: Version::default(),
                }),
            }
            bytes += length;
            if copies.len() == BUNDLE_PARTS_MAX || bytes >= BUNDLE_BYTES_MAX {
                self.store_imports(std::mem::take(&mut copies)).await?;
                bytes = 0;
            }
        }
        self.store_imports(copies).await
    }

    /// The organiser counts as their sender, so they take nothing from the quota of this node's own saves.
    async fn store_imports(&self, copies: Vec<PartCopy>) -> Result<(), StartError> {
        let sender = self.config.organiser;
        if copies.is_empty() || self.store.put(Bundle { sender, copies, vouchers: Vec::new() }).await {
            return Ok(());
        }
        let bytes = (0..self.layout.parts).map(|part| self.config.checkpoint_bytes_of(PartId(part)) as u64);
        Err(StartError::NoRoomForImport { megabytes: bytes.sum::<u64>().div_ceil(1_000_000) })
    }

    /// Keeps a chain that names this node as the run's founder, for as long as it has imports. An import has no voucher,
    /// and after a recovery nobody else may remember the first chain. `first` is one of the first generation, if any is known.
    pub async fn keep_founding_chain(&self, first: Option<Chain>) {
        if self.imports().is_empty() {
            return;
        }
        let (disk, first) = (self.world().disk(), first.filter(|chain| chain.founder() == Some(self.id())));
        let kept = disk.load(FOUNDING_FILE, &FOUNDING).await.ok().flatten();
        if let Some(chain) = first.as_ref().filter(|_| kept.is_none())
            && let Err(error) = disk.replace(FOUNDING_FILE, FOUNDING.encode(chain).into()).await
        {
            tracing::warn!(%error, "can't write down that this node founded the run");
        }
        *self.founding_chain.lock() = kept.or(first);
    }

    /// Those that this node still keeps. It drops each once its council has a later save on three live peers.
    pub fn imports(&self) -> BTreeMap<PartId, Label> {
        self.store.labels().into_iter().filter(|(_, label)| label.version == IMPORTED).collect()
    }
}

impl CouncilState {
    /// For a council that has yet to be founded.
    pub fn name_imports(&mut self, imports: &BTreeMap<PartId, Label>, founder: PeerId) {
        for (part, record) in &mut self.records {
            if let Some(&label) = imports.get(part) {
                (record.saved, record.salvaged) = (Some(Copies { label, holders: vec![founder] }), true);
            }
        }
    }
}

#[test]
fn golden() {
    hivemesh_testbed::golden::file(&FOUNDING);
}
