use std::net::SocketAddr;

use thiserror::Error;

/// Why a call has no reply. After `Timeout`, `Unreachable`, `Malformed` or `Closed` the peer may or
/// may not have served the request; after the others it has not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
pub enum CallError {
    #[error("the peer did not answer in time")]
    Timeout,
    /// Worth another try later.
    #[error("this node's link or the peer is too busy to carry the call in time")]
    Busy,
    /// Worth another try later, or now with less.
    #[error("the peer's link has lately lost most of what it was sent")]
    Flooded,
    /// Worth another try once the peer's contact has been refreshed.
    #[error("the peer can't be reached at any address known here")]
    Unreachable,
    /// Worth another try if the peer has only just started.
    #[error("the peer does not serve this kind of call")]
    Unserved,
    #[error("the request is larger than this kind of call allows")]
    TooLarge,
    #[error("the request or its reply could not be read; check that both nodes run the same version")]
    Malformed,
    #[error("the organiser has banned this node or the peer")]
    Banned,
    #[error("the run admits only personal invites, and this node or the peer has none")]
    Uninvited,
    #[error("this node is shutting down")]
    Closed,
}

/// Why an address gave no connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Error)]
pub enum DialError {
    #[error("nothing answered at that address; check your connection, or ask a member for a fresh invite")]
    NoAnswer,
    #[error("the node at that address belongs to a different run; ask a member for a fresh invite")]
    WrongRun,
    #[error(
        "the node at that address is in a separate swarm, which the same key has founded a second time; \
         ask a member of yours for a fresh invite"
    )]
    OtherFounding,
    #[error(
        "{} (it speaks protocol {theirs}, and this one {ours})",
        if theirs > ours {
            "this version of Hivemesh is too old for the node at that address; install the newest"
        } else {
            "the node at that address runs too old a version of Hivemesh; ask another member for an invite"
        }
    )]
    WrongVersion { ours: u8, theirs: u8 },
    #[error("the organiser has banned this node, or the one at that address")]
    Banned,
    #[error(
        "the run admits only personal invites, and this node or the one at that address has no valid one; \
         ask the organiser or a delegate for yours"
    )]
    Uninvited,
    /// Only from [`crate::Net::dial_or_be_referred`].
    #[error("many are joining through that address; try the member at {0}")]
    Crowded(SocketAddr),
    #[error("that address is this node's own; give another member's")]
    Myself,
    #[error("this node is shutting down")]
    Closed,
}

impl CallError {
    /// The same as a reason for a failed dial, if the caller or the peer is not let in.
    pub fn as_refusal(self) -> Option<DialError> {
        match self {
            Self::Banned => Some(DialError::Banned),
            Self::Uninvited => Some(DialError::Uninvited),
            _ => None,
        }
    }
}

#[derive(Debug, Error)]
#[error("could not set up encryption ({0}); please report this as a bug")]
pub struct TlsSetupError(pub(crate) String);
