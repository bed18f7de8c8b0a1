//! Many calls under one deadline, whose outcomes gather in one table.

use std::future::poll_fn;
use std::marker::PhantomData;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Instant;

use bytes::Bytes;
use hivemesh_ids::PeerId;
use parking_lot::Mutex;

use crate::calls::{Caller, OutgoingCall};
use crate::driver::SharedEngine;
use crate::handles::CallNumber;
use crate::responder::Replier;
use crate::rpc::Method;
use crate::{CallError, Rpc, UNIT_BYTES_MAX};

/// One request of a round, already encoded. It goes as a datagram if both it and its answer fit [`UNIT_BYTES_MAX`].
pub struct Unit<R> {
    peer: PeerId,
    body: Option<Bytes>,
    reply_bytes: usize,
    kind: PhantomData<R>,
}

impl<R: Rpc> Unit<R> {
    /// `reply_bytes` is the most that the answer can encode to. A datagram whose answer turns out not to fit one fails.
    pub fn new(peer: PeerId, request: &R, reply_bytes: usize) -> Self {
        Self {
            peer,
            body: postcard::to_stdvec(request).ok().map(Bytes::from),
            reply_bytes,
            kind: PhantomData,
        }
    }
}

/// What happens when a datagram or its answer is lost. Streams lose nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resend {
    /// The unit ends with [`CallError::Lost`], mostly a fifth of a second after the peer's other answers.
    Never,
    /// The peer's handler runs only once, and its answer is repeated.
    UntilAnswered,
}

/// The outcomes that have yet to be handed over.
#[derive(Default)]
struct Table {
    ended: Vec<(usize, Result<Bytes, CallError>)>,
    /// Who waits, and for how many.
    waiting: Option<(Waker, usize)>,
}

/// One unit's place in its round's table.
#[derive(Clone)]
pub struct Slot {
    table: Arc<Mutex<Table>>,
    position: usize,
}

impl Slot {
    pub fn fill(self, outcome: Result<Bytes, CallError>) {
        let Table { ended, waiting } = &mut *self.table.lock();
        ended.push((self.position, outcome));
        if let Some((waker, _)) = waiting.take_if(|(_, count)| ended.len() >= *count) {
            waker.wake();
        }
    }
}

/// Units in flight. Dropping it gives them up.
pub struct Round<R> {
    shared: Arc<SharedEngine>,
    table: Arc<Mutex<Table>>,
    deadline: Instant,
    /// By position. `None` once its outcome has been handed over.
    open: Vec<Option<OpenUnit>>,
    open_count: usize,
    kind: PhantomData<R>,
}

struct OpenUnit {
    /// `None` if it never reached the engine's queue.
    number: Option<CallNumber>,
    request_bytes: usize,
}

impl<R: Rpc> Round<R> {
    pub(crate) fn start(
        shared: Arc<SharedEngine>,
        own_id: PeerId,
        units: Vec<Unit<R>>,
        resend: Resend,
        deadline: Instant,
    ) -> Self {
        let (table, method, mut local) = (Arc::new(Mutex::default()), Method::of::<R>(), Vec::new());
        let open: Vec<_> = shared.change(|engine| {
            engine.begin_round();
            let start = |(position, Unit { peer, body, reply_bytes, .. })| {
                let slot = Slot { table: table.clone(), position };
                let request_bytes = body.as_ref().map_or(0, Bytes::len);
                let caller = Caller::Round(slot.clone());
                let started = match body {
                    None => Err(CallError::Malformed),
                    Some(_) if request_bytes > method.bytes_max => Err(CallError::TooLarge),
                    Some(body) if peer == own_id => engine
                        .handler(method.id)
                        .map(|handler| local.push((handler, body, caller)))
                        .and(Ok(None)),
                    Some(body) => {
                        let mut call = OutgoingCall::new(peer, method, body, reply_bytes, deadline, caller);
                        call.as_datagram =
                            (request_bytes.max(reply_bytes) <= UNIT_BYTES_MAX).then_some(resend);
                        engine.call(call).map(Some)
                    }
                };
                let number = started.map_err(|error| slot.fill(Err(error))).unwrap_or(None);
                Some(OpenUnit { number, request_bytes })
            };
            units.into_iter().enumerate().map(start).collect()
        });
        for (handler, body, caller) in local {
            handler(own_id, body, Replier::local(caller, deadline));
        }
        Self { shared, table, deadline, open_count: open.len(), open, kind: PhantomData }
    }

    /// The outcomes that have not been handed over yet, each with its unit's position. It wakes its task only once
    /// there are `count`, or no more can come. Empty after the last. Safe to cancel.
    pub async fn next(&mut self, count: usize) -> Vec<(usize, Result<R::Reply, CallError>)> {
        let count = count.max(1).min(self.open_count);
        let enough = poll_fn(|context| {
            let mut table = self.table.lock();
            table.waiting = (table.ended.len() < count).then(|| (context.waker().clone(), count));
            if table.waiting.is_none() { Poll::Ready(()) } else { Poll::Pending }
        });
        let is_over = self.shared.world.before(self.deadline, enough).await.is_none();
        self.take(is_over)
    }

    /// The same without waiting. Every unit that is still open ends with [`CallError::Timeout`].
    pub fn give_up(&mut self) -> Vec<(usize, Result<R::Reply, CallError>)> {
        self.take(true)
    }

    fn take(&mut self, is_over: bool) -> Vec<(usize, Result<R::Reply, CallError>)> {
        let ended = std::mem::take(&mut self.table.lock().ended);
        let (mut outcomes, mut request_bytes, mut reply_bytes) = (Vec::with_capacity(ended.len()), 0, 0);
        for (position, outcome) in ended {
            let Some(unit) = self.open[position].take() else { continue };
            if let (Some(_), Ok(reply)) = (unit.number, &outcome) {
                (request_bytes, reply_bytes) =
                    (request_bytes + unit.request_bytes, reply_bytes + reply.len());
            }
            let decode = |reply: Bytes| postcard::from_bytes(&reply).or(Err(CallError::Malformed));
            outcomes.push((position, outcome.and_then(decode)));
        }
        if R::IS_TRAINING && request_bytes > 0 {
            self.shared.engine().link_mut().count_own_call(request_bytes, reply_bytes);
        }
        if is_over {
            let open = self.open.iter().enumerate().filter(|(_, unit)| unit.is_some());
            outcomes.extend(open.map(|(position, _)| (position, Err(CallError::Timeout))));
            self.cancel();
        }
        self.open_count -= outcomes.len();
        outcomes
    }
}

impl<R> Round<R> {
    fn cancel(&mut self) {
        let mut engine = self.shared.engine();
        self.open.iter_mut().filter_map(|unit| unit.take()?.number).for_each(|number| engine.cancel(number));
    }
}

impl<R> Drop for Round<R> {
    fn drop(&mut self) {
        if self.open_count > 0 {
            self.cancel();
        }
    }
}
