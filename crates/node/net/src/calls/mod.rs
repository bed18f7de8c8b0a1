//! Calls over QUIC streams. Each call is one bidirectional stream, with a request one way and a reply the other.
//!
//! `client` has this node's own calls until they get a stream, and `server` admits peers' requests. From then on both
//! are an `exchange`, whose bytes `write` hands to QUIC at the pacer's rate and `read` puts together.

mod client;
mod downloads;
mod exchange;
mod flow_control;
mod grant_use;
mod handlers;
mod hoards;
mod memory;
mod read;
mod server;
mod write;

use std::collections::BTreeMap;
use std::time::Instant;

pub use client::OutgoingCall;
pub use flow_control::PerConnection;
#[cfg(test)]
pub use flow_control::{EXTRA_STREAMS_MAX, STREAMS_MAX};
pub use handlers::HANDLERS_MAX;
pub use server::{Handler, ReadyRequest, ReplyHandle, Service};

use crate::handles::{CallNumber, StreamKey};
use crate::pace::{FairQueue, LeakyBucket};
use crate::transport::Transport;
use downloads::Downloads;
use exchange::StreamExchange;
use flow_control::FlowControl;
use handlers::HandlerRoom;
use memory::MemoryBudget;
use server::Services;
use write::QueueEntry;

pub struct CallLayer {
    outgoing: BTreeMap<CallNumber, OutgoingCall>,
    last_number: u64,
    /// By method, what is reserved for a reply whose size the caller doesn't know.
    usual_reply_bytes: BTreeMap<u8, usize>,
    services: Services,
    exchanges: BTreeMap<StreamKey, StreamExchange>,
    /// The requests and replies that are waiting for the uplink.
    queue: FairQueue<QueueEntry>,
    /// Of the bytes in its class of calls, those that are replies.
    queued_reply_bytes: usize,
    /// Limits what newcomers' replies take out of turn.
    first_replies: LeakyBucket,
    downloads: Downloads,
    memory: MemoryBudget,
    handlers: HandlerRoom,
    flow_control: FlowControl,
}

impl CallLayer {
    pub fn new(now: Instant) -> Self {
        Self {
            outgoing: BTreeMap::new(),
            last_number: 0,
            usual_reply_bytes: BTreeMap::new(),
            services: Services::default(),
            exchanges: BTreeMap::new(),
            queue: FairQueue::new(),
            queued_reply_bytes: 0,
            first_replies: LeakyBucket::new(now),
            downloads: Downloads::default(),
            memory: MemoryBudget::default(),
            handlers: HandlerRoom::default(),
            flow_control: FlowControl::new(now),
        }
    }

    pub fn tick(&mut self, transport: &mut Transport) {
        self.flow_control.tick(transport);
    }

    /// Tells the senders of long messages how fast to go. If there are any, returns when to do so again.
    pub fn send_grants(&mut self, transport: &mut Transport) -> Option<Instant> {
        self.flow_control.send_grants(transport)
    }

    /// Each caller sees [`crate::CallError::Closed`].
    pub fn fail_all(&mut self) {
        self.outgoing.clear();
    }

    /// Returns services that must be dropped outside the lock.
    pub fn stop(&mut self) -> Vec<Service> {
        self.fail_all();
        self.exchanges.clear();
        self.services.take_all()
    }

    #[cfg(test)]
    pub fn has_exchange(&self, key: StreamKey) -> bool {
        self.exchanges.contains_key(&key)
    }

    #[cfg(test)]
    pub fn assert_holds_nothing(&self) {
        assert!(self.exchanges.is_empty() && self.outgoing.is_empty() && !self.flow_control.is_granting());
        assert_eq!((self.memory.total(), self.queue.bytes_through(crate::Class::Bulk, 0)), (0, 0));
        assert_eq!(self.queue.earliest(), None);
    }
}
