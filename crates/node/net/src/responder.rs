//! How a handler answers, at any time and from any thread.

use std::marker::PhantomData;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;

use crate::Rpc;
use crate::calls::{Caller, ReplyHandle};
use crate::driver::SharedEngine;
use crate::wire::message::Rejection;

/// Answers one request. If it is dropped instead, the caller gets [`crate::CallError::Timeout`] at once.
pub struct Responder<R>(Replier, PhantomData<R>);

impl<R: Rpc> Responder<R> {
    pub(crate) fn new(replier: Replier) -> Self {
        Self(replier, PhantomData)
    }

    pub fn answer(self, reply: &R::Reply) {
        self.0.send(postcard::to_stdvec(reply).ok().map(Bytes::from));
    }

    /// When the caller stops waiting, as if its request had taken no time to come.
    pub fn deadline(&self) -> Instant {
        self.0.deadline
    }
}

/// The same without types. It must not be dropped while the engine is locked.
pub struct Replier {
    to: Option<Recipient>,
    deadline: Instant,
}

enum Recipient {
    Peer(Arc<SharedEngine>, ReplyHandle),
    ThisNode(Caller),
}

impl Replier {
    pub fn remote(shared: Arc<SharedEngine>, handle: ReplyHandle) -> Self {
        Self { deadline: handle.expires, to: Some(Recipient::Peer(shared, handle)) }
    }

    pub fn local(caller: Caller, deadline: Instant) -> Self {
        Self { to: Some(Recipient::ThisNode(caller)), deadline }
    }

    /// `None` if the request could not be read.
    pub fn send(mut self, body: Option<Bytes>) {
        self.end(body.ok_or(Rejection::Malformed));
    }

    fn end(&mut self, outcome: Result<Bytes, Rejection>) {
        match self.to.take() {
            Some(Recipient::Peer(shared, handle)) => shared.change(|engine| engine.reply(handle, outcome)),
            Some(Recipient::ThisNode(caller)) => caller.send(outcome.map_err(Rejection::error)),
            None => {}
        }
    }
}

impl Drop for Replier {
    fn drop(&mut self) {
        self.end(Err(Rejection::TooLate));
    }
}
