#![allow(unused, clippy::todo)]
use crate::*;
use hivemesh_dht::Dht;
use hivemesh_ids::{PartId, PeerId, Version};
use hivemesh_net::Net;
use hivemesh_world::Disk;
use std::sync::Arc;

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error("could not use this node's folder ({0}); check that it is readable and that the disk has room")]
    Disk(#[from] std::io::Error),
}
#[derive(Debug, thiserror::Error)]
pub enum RecoverError {
    #[error("that key did not found this run; use the organiser's")]
    NotOrganiser,
}
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ArchiveError {
    #[error("this run has no part {}", .0.0)]
    NoSuchPart(PartId),
}
#[derive(Clone)]
pub struct Custody;
impl Custody {
    pub async fn start(
        net: Net,
        dht: Dht,
        config: CustodyConfig,
        tenant: Arc<dyn Tenant>,
    ) -> Result<Self, StartError> {
        todo!()
    }
    pub async fn leave(&self) -> bool {
        todo!()
    }
    pub fn status(&self) -> CustodyStatus {
        todo!()
    }
    pub fn set_disk_limit(&self, bytes: Option<u64>) {
        todo!()
    }
    pub fn set_parts_max(&self, parts: Option<u32>) {
        todo!()
    }
    pub fn generation(&self, council: u16) -> u32 {
        todo!()
    }
    pub async fn recover(&self, warrant: Warrant) -> Result<(), RecoverError> {
        todo!()
    }
}
#[derive(Clone)]
pub struct Archive;
impl Archive {
    pub fn new(net: Net, dht: Dht, parts: u32, organiser: PeerId) -> Self {
        todo!()
    }
    pub async fn saved(&self, part: PartId) -> Result<Option<Saved>, ArchiveError> {
        todo!()
    }
    pub async fn fetch(&self, part: PartId) -> Result<Option<Snapshot>, ArchiveError> {
        todo!()
    }
    pub async fn survey(&self) -> Result<Vec<PartSurvey>, ArchiveError> {
        todo!()
    }
}
pub async fn read_checkpoint(disk: &dyn Disk, part: PartId, version: Version) -> Option<Snapshot> {
    todo!()
}
