//! What QUIC's streams carry. A call is one bidirectional stream, with a header and a body each way.
//! A control message, which only this crate sees, is one unidirectional stream.

use std::net::SocketAddr;

use hivemesh_ids::PeerId;
use serde::{Deserialize, Serialize};

use crate::CallError;
use crate::contact::Contact;
use crate::online::Timestamp;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageHeader {
    pub kind: MessageKind,
    pub timestamp: Timestamp,
    pub body_bytes: u32,
}

/// No header's encoding is longer.
pub const MESSAGE_HEADER_BYTES_MAX: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MessageKind {
    Request { method: u8, time_left_ms: u32 },
    Reply,
    Rejected(Rejection),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rejection {
    Busy,
    Unserved,
    TooLarge,
    Malformed,
    /// The request was served, but its reply could not have arrived in time.
    TooLate,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ControlMessage {
    /// The sender's contact: first on every connection, and again when it changes.
    Hello(Box<Contact>),
    /// A newer contact than the receiver has: of a peer that it asked about, or of its own key.
    NewerContact(Box<Contact>),
    /// The address from which the receiver's packets come.
    ObservedAddress(SocketAddr),
    /// The bytes a second at which the receiver may send long messages.
    Grant(u32),
    /// Asks the receiver to send the nonce from another port, to the sender's observed address or to `port` there.
    DialBack { nonce: [u8; 8], port: Option<u16> },
    /// Asks the receiver to relay for the sender, or to go on doing so.
    Allocate,
    /// The address for which the sender now relays, or `None` if it refuses.
    Allocated(Option<SocketAddr>),
    /// Asks for a contact of `id` that is newer than `sequence`, by which that peer does not answer.
    ContactQuery { id: PeerId, sequence: u64 },
    /// Whether the sender is backing off, and wants shorter calls to keep to its grants too.
    BackingOff(bool),
    /// The nonce of a `Challenge` packet, which shows that the route by which that went leads to the sender.
    ChallengeAnswer([u8; 8]),
    /// Asks what the receiver could spare as the sender's relay.
    OfferQuery,
    /// The answer, in bytes a second. It reserves nothing.
    Offer(u32),
    /// Another incarnation with the receiver's key has greeted the sender since the receiver last did.
    GreetedInTurn,
}

/// Why a connection is closed, as QUIC's application error code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CloseCode {
    /// Nothing is wrong; connect again when need be.
    Idle = 0,
    Leaving = 1,
    Banned = 2,
    Misbehaved = 3,
    Uninvited = 4,
    Resting = 5,
}

/// What a node says as it closes all its connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Goodbye {
    Leaving,
    /// It means to come back.
    Resting,
}

impl From<Goodbye> for CloseCode {
    fn from(goodbye: Goodbye) -> Self {
        match goodbye {
            Goodbye::Leaving => Self::Leaving,
            Goodbye::Resting => Self::Resting,
        }
    }
}

impl CloseCode {
    /// For the calls that the connection was carrying.
    pub fn error(self) -> CallError {
        match self {
            Self::Banned => CallError::Banned,
            Self::Uninvited => CallError::Uninvited,
            _ => CallError::Unreachable,
        }
    }
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("this crate's own messages always encode")
}

#[test]
fn golden() {
    hivemesh_testbed::golden::value::<MessageHeader>("head");
    hivemesh_testbed::golden::value::<ControlMessage>("note");
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn headers_fit_their_bound_and_read_back(method: u8, time_left_ms: u32, body_bytes: u32) {
            let kind = MessageKind::Request { method, time_left_ms };
            let header = MessageHeader { kind, timestamp: Timestamp::default(), body_bytes };
            let bytes = encode(&header);
            prop_assert!(bytes.len() <= MESSAGE_HEADER_BYTES_MAX);
            prop_assert_eq!(postcard::from_bytes(&bytes), Ok(header));
        }

        #[test]
        fn noise_never_makes_an_authentic_contact(tag in 0..8u8, rest in prop::collection::vec(0..2u8, 0..300)) {
            if let Ok(ControlMessage::Hello(contact)) = postcard::from_bytes(&[&[tag], &rest[..]].concat()) {
                prop_assert!(!contact.is_authentic());
            }
        }
    }
}
