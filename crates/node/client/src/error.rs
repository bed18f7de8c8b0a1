use hivemesh_protocol::calls::Refusal;

/// Why a call failed. After any of these the caller can carry on without the part.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CallError {
    #[error(
        "the part's owner is overloaded; try again shortly, or send fewer rows (a run takes no gradients while it is paused, over or being rolled back)"
    )]
    Busy,
    #[error("this machine's own link can't carry the call in time; send less at once")]
    Congested,
    #[error(
        "this machine is too short of processor to finish the call in time; a gradient is safe to send again"
    )]
    Starved,
    #[error("the part has moved more than 32 versions since the forward call; call forward again")]
    Stale,
    #[error("this ticket's gradient was already taken")]
    Duplicate,
    #[error(
        "this gradient was sent before, and its owner has stopped since, so it may have been taken; don't run its batch again"
    )]
    InDoubt,
    #[error("the part has a new owner, and its old tickets are void; call forward again")]
    Moved,
    #[error("the owner no longer keeps this ticket; call forward again")]
    Expired,
    #[error("the answer came from an older version than this client has seen; call again")]
    Outdated,
    #[error("no answer in time; a gradient may or may not have been taken, and is safe to send again")]
    Timeout,
    #[error("no running node is known to serve the part; try again in a few seconds")]
    Unavailable,
    #[error(
        "the owner is sending the whole shard to too many; borrow it from another trainer, or try again shortly"
    )]
    Rationed,
    #[error("{0}")]
    Invalid(String),
}

impl CallError {
    /// The outcome's name in histories and reports.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Busy => "busy",
            Self::Congested => "congested",
            Self::Starved => "starved",
            Self::Stale => "stale",
            Self::Duplicate => "duplicate",
            Self::Moved | Self::InDoubt => "moved",
            Self::Expired => "expired",
            Self::Outdated => "outdated",
            Self::Timeout => "timeout",
            Self::Unavailable => "unavailable",
            Self::Rationed => "rationed",
            Self::Invalid(_) => "invalid",
        }
    }

    /// Whether a host that took itself for the part's owner said this.
    pub fn came_from_owner(&self) -> bool {
        matches!(self, Self::Busy | Self::Stale | Self::Duplicate | Self::Expired | Self::Rationed)
    }
}

impl From<Refusal> for CallError {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Busy => Self::Busy,
            Refusal::Moved | Refusal::PartlyMoved(_) | Refusal::Forgotten => Self::Moved,
            Refusal::Stale => Self::Stale,
            Refusal::Duplicate | Refusal::PartlyTaken(_) => Self::Duplicate,
            Refusal::Expired => Self::Expired,
            Refusal::Rationed => Self::Rationed,
            Refusal::Invalid => Self::Invalid(
                "the owner refused the call: check that the rows have the right shape and are finite".into(),
            ),
        }
    }
}

impl From<hivemesh_net::CallError> for CallError {
    fn from(error: hivemesh_net::CallError) -> Self {
        match error {
            hivemesh_net::CallError::Timeout => Self::Timeout,
            hivemesh_net::CallError::Busy => Self::Congested,
            hivemesh_net::CallError::Flooded => Self::Busy,
            _ => Self::Unavailable,
        }
    }
}
