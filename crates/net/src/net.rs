use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hivemesh_ids::PeerId;
use hivemesh_world::{Socket, World};

use crate::*;

#[derive(Clone)]
pub struct Net(World, Identity);

impl Net {
    pub fn start(world: World, socket: Arc<dyn Socket>, config: NetConfig) -> Result<Self, StartError> {
        Ok(Self(world, config.identity))
    }
    /// Calling oneself works, and skips the network.
    pub async fn call<R: Rpc>(
        &self,
        peer: PeerId,
        request: &R,
        deadline: Instant,
    ) -> Result<R::Reply, CallError> {
        todo!()
    }
    pub async fn call_expecting<R: Rpc>(
        &self,
        peer: PeerId,
        request: &R,
        reply_bytes: usize,
        deadline: Instant,
    ) -> Result<R::Reply, CallError> {
        todo!()
    }
    pub fn serve<R, H, F>(&self, handler: H)
    where
        R: Rpc,
        H: Fn(PeerId, R) -> F + Send + Sync + 'static,
        F: Future<Output = R::Reply> + Send + 'static,
    {
    }
    pub async fn dial(&self, address: SocketAddr, deadline: Instant) -> Result<PeerId, DialError> {
        todo!()
    }
    pub fn id(&self) -> PeerId {
        self.1.id()
    }
    pub fn identity(&self) -> &Identity {
        &self.1
    }
    pub fn world(&self) -> &World {
        &self.0
    }
    pub fn contact(&self) -> Contact {
        todo!()
    }
    /// Returns false for a forgery.
    pub fn learn(&self, contact: Contact) -> bool {
        todo!()
    }
    pub fn contact_of(&self, peer: PeerId) -> Option<Contact> {
        todo!()
    }
    pub fn peers(&self) -> Vec<PeerId> {
        todo!()
    }
    pub fn warm(&self, peer: PeerId) {
        todo!()
    }
    pub fn is_connected(&self, peer: PeerId) -> bool {
        todo!()
    }
    pub fn round_trip(&self, peer: PeerId) -> Option<Duration> {
        todo!()
    }
    pub fn is_silent(&self, peer: PeerId) -> bool {
        todo!()
    }
    pub fn backlog(&self, class: Class) -> Duration {
        todo!()
    }
    pub fn uplink_bytes_per_s(&self) -> u64 {
        todo!()
    }
    pub fn downlink_bytes_per_s(&self) -> u64 {
        todo!()
    }
    pub fn set_upload_limit(&self, bytes_per_s: Option<u64>) {
        todo!()
    }
    pub fn reachability(&self) -> Reachability {
        todo!()
    }
    pub fn ban(&self, peer: PeerId) {
        todo!()
    }
    pub fn is_banned(&self, peer: PeerId) -> bool {
        todo!()
    }
    pub fn close(&self) {
        todo!()
    }
    pub fn in_touch_since(&self) -> Option<Instant> {
        todo!()
    }
}
