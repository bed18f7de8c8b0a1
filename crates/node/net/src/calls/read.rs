//! Putting requests and replies together as their packets arrive.

use bytes::Bytes;
use quinn_proto::{Chunks, ReadError};

use super::CallLayer;
use super::exchange::{CallSide, Reading};
use crate::handles::StreamKey;
use crate::limits::QUANTUM_BYTES;
use crate::pace::{unscheduled_bytes, with_headers};
use crate::rpc::Method;
use crate::transport::Transport;
use crate::wire::message::{MESSAGE_HEADER_BYTES_MAX, MessageHeader, MessageKind, Rejection};
use crate::{CallError, Class};

enum ReadOutcome {
    Blocked,
    Header { header: MessageHeader, header_bytes: usize, body_so_far: Vec<u8> },
    Complete(Bytes),
    Malformed,
    Reset,
}

impl CallLayer {
    pub fn on_readable(&mut self, transport: &mut Transport, key: StreamKey) {
        let (Some(exchange), Some(connection)) =
            (self.exchanges.get_mut(&key), transport.connections.get_mut(key.0))
        else {
            return;
        };
        let mut stream = connection.quic.recv_stream(key.1);
        let outcome = match &mut exchange.reading {
            Reading::Header(bytes) => stream.read(true).map(|chunks| read_header(chunks, bytes)),
            Reading::Body { header_bytes, body, filled, .. } => {
                let (before, length) = (*filled, body.len());
                // Reading out of order costs QUIC some bookkeeping, which is not worth it for a short body.
                let in_order = length < QUANTUM_BYTES;
                let outcome =
                    stream.read(in_order).map(|chunks| read_body(chunks, *header_bytes, body, filled));
                if let Some(method) = exchange.method.filter(|_| exchange.side == CallSide::Server) {
                    let reserved = unscheduled_bytes(method.class, transport.link.is_backing_off());
                    transport
                        .link
                        .down
                        .count_reserved(with_headers(reserved.min(*filled).saturating_sub(before)));
                }
                if self.flow_control.is_granted(key) {
                    connection.calls.grant_use.count(*filled - before);
                    transport.link.down.count_granted(with_headers(*filled - before));
                    // A call that keeps to a grant only because we are backing off still counts as a call.
                    if exchange.method.is_some_and(|method| method.class == Class::Bulk)
                        || length > unscheduled_bytes(Class::Call, false)
                    {
                        transport.link.down_used.count_as_transfer(with_headers(*filled - before));
                    }
                } else if exchange.method.is_some_and(|method| method.purpose.can_be_late()) {
                    transport.link.down.count_patient(with_headers(*filled - before));
                }
                outcome
            }
            Reading::Done => return,
        };
        match (outcome.unwrap_or(ReadOutcome::Reset), exchange.side) {
            (ReadOutcome::Blocked, _) => {}
            (ReadOutcome::Header { header, header_bytes, body_so_far }, _) => {
                self.on_header(transport, key, header, header_bytes, &body_so_far)
            }
            (ReadOutcome::Complete(body), side) => {
                exchange.reading = Reading::Done;
                self.flow_control.stop_granting(key);
                match side {
                    CallSide::Client(_) => self.on_reply(transport, key, Ok(body)),
                    CallSide::Server => self.on_request(transport, key, body),
                }
            }
            (ReadOutcome::Malformed, CallSide::Client(_)) => {
                self.on_reply(transport, key, Err(CallError::Malformed))
            }
            (ReadOutcome::Malformed, CallSide::Server) => self.reject(transport, key, Rejection::Malformed),
            (ReadOutcome::Reset, CallSide::Client(_)) => {
                self.on_reply(transport, key, Err(CallError::Timeout))
            }
            (ReadOutcome::Reset, CallSide::Server) => drop(self.abort(transport, key)),
        }
    }

    fn on_reply(&mut self, transport: &mut Transport, key: StreamKey, outcome: Result<Bytes, CallError>) {
        let exchange = if self.has_unsent(key) {
            self.abort(transport, key)
        } else {
            self.remove_exchange(transport, key)
        };
        if let Some(call) = exchange.and_then(|exchange| exchange.call()) {
            self.note_delivery(transport, call, outcome != Err(CallError::Timeout));
            self.finish(call, outcome);
        }
    }

    /// Checks a header before any memory is given to its body.
    fn on_header(
        &mut self,
        transport: &mut Transport,
        key: StreamKey,
        header: MessageHeader,
        header_bytes: usize,
        body_so_far: &[u8],
    ) {
        let Some(exchange) = self.exchanges.get(&key) else { return };
        transport.on_timestamp(exchange.peer, header.timestamp);
        let body_bytes = header.body_bytes as usize;
        let method = match exchange.call().and(exchange.method) {
            Some(called) => match check_reply(header, called) {
                Ok(()) => called,
                Err(error) => return self.on_reply(transport, key, Err(error)),
            },
            None => match self.admit(transport, key, header) {
                Ok(method) => {
                    // Unlike a reply, a request arrives without a reservation.
                    let unscheduled = unscheduled_bytes(method.class, transport.link.is_backing_off());
                    transport
                        .link
                        .down
                        .reserve_request(transport.now, with_headers(body_bytes.min(unscheduled)));
                    method
                }
                Err(why) => return self.reject(transport, key, why),
            },
        };
        if let Some(connection) = transport.connections.get_mut(key.0) {
            connection.purpose = method.purpose;
        }
        self.flow_control.on_body_admitted(transport, key, method.class, body_bytes);
        let mut body = vec![0; body_bytes];
        body.iter_mut().zip(body_so_far).for_each(|(byte, read)| *byte = *read);
        if let Some(exchange) = self.exchanges.get_mut(&key) {
            exchange.reading =
                Reading::Body { header_bytes, body, filled: body_so_far.len(), began: transport.now };
        }
        self.on_readable(transport, key);
    }
}

fn check_reply(header: MessageHeader, method: Method) -> Result<(), CallError> {
    match header.kind {
        MessageKind::Reply if header.body_bytes as usize <= method.reply_bytes_max => Ok(()),
        MessageKind::Rejected(Rejection::Busy) => Err(CallError::Busy),
        MessageKind::Rejected(Rejection::Unserved) => Err(CallError::Unserved),
        MessageKind::Rejected(Rejection::TooLarge) => Err(CallError::TooLarge),
        MessageKind::Rejected(Rejection::TooLate) => Err(CallError::Timeout),
        MessageKind::Rejected(Rejection::Malformed) | MessageKind::Reply | MessageKind::Request { .. } => {
            Err(CallError::Malformed)
        }
    }
}

fn read_header(mut chunks: Chunks<'_>, bytes: &mut Vec<u8>) -> ReadOutcome {
    while bytes.len() < MESSAGE_HEADER_BYTES_MAX {
        match chunks.next(MESSAGE_HEADER_BYTES_MAX - bytes.len()) {
            Ok(Some(chunk)) => bytes.extend_from_slice(&chunk.bytes),
            Ok(None) => break,
            Err(ReadError::Blocked) => return ReadOutcome::Blocked,
            Err(ReadError::Reset(_)) => return ReadOutcome::Reset,
        }
        if let Ok((header, rest)) = postcard::take_from_bytes::<MessageHeader>(bytes) {
            let header_bytes = bytes.len() - rest.len();
            return ReadOutcome::Header { header, header_bytes, body_so_far: bytes.split_off(header_bytes) };
        }
    }
    ReadOutcome::Malformed
}

fn read_body(
    mut chunks: Chunks<'_>,
    header_bytes: usize,
    body: &mut Vec<u8>,
    filled: &mut usize,
) -> ReadOutcome {
    loop {
        let chunk = match chunks.next(usize::MAX) {
            Ok(Some(chunk)) => chunk,
            Ok(None) if *filled == body.len() => return ReadOutcome::Complete(std::mem::take(body).into()),
            Ok(None) => return ReadOutcome::Malformed,
            Err(ReadError::Blocked) => return ReadOutcome::Blocked,
            Err(ReadError::Reset(_)) => return ReadOutcome::Reset,
        };
        let start = usize::try_from(chunk.offset).ok().and_then(|offset| offset.checked_sub(header_bytes));
        let Some(room) = start.and_then(|start| body.get_mut(start..)?.get_mut(..chunk.bytes.len())) else {
            return ReadOutcome::Malformed;
        };
        room.copy_from_slice(&chunk.bytes);
        *filled += chunk.bytes.len();
    }
}
