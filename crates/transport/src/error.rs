//! What can go wrong at the client's end.

use tollgate_protocol::codec::DecodeError;
use tollgate_session::{Denial, Ending, Rejection, SessionError};

use crate::link::LinkError;

/// Why a tunnel, or one request on it, failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each variant's message describes it")]
pub enum TunnelError {
    #[error("the relay cannot be reached: {0}")]
    Unreachable(String),
    #[error("the TLS handshake failed, or another server answered: {0}")]
    Handshake(String),
    #[error("the server did not answer as a relay; its contact may be out of date")]
    NotARelay,
    #[error("the relay did not answer in time")]
    Silent,
    #[error("the connection to the relay broke: {0}")]
    Broken(String),
    #[error("the tunnel was closed at this end")]
    Closed,
    #[error("the connection was silent, and was given up for another")]
    Evicted,
    #[error("the relay ended the session: {0}")]
    Ended(#[from] Ending),
    #[error("the relay would not take the channel: {0}")]
    Rejected(#[from] Rejection),
    #[error("the relay would not do that: {0}")]
    Denied(#[from] Denial),
    #[error("the proof is not of an open channel from this key to this relay")]
    WrongProof,
    #[error("the relay claims a total that was never signed")]
    FalseTotal,
    #[error("the relay acknowledged more than it was sent")]
    FalseAcknowledgement,
    #[error("the relay sent a bad message: {0}")]
    BadMessage(#[from] DecodeError),
}

impl TunnelError {
    /// Whether the fault lies with the destination, so that another relay would do no better.
    pub fn is_destinations_fault(&self) -> bool {
        use Denial::{BadTarget, NoSuchHost, Refused, TimedOut};
        matches!(self, Self::Denied(BadTarget | NoSuchHost | Refused | TimedOut))
    }
}

impl From<SessionError> for TunnelError {
    fn from(error: SessionError) -> Self {
        match error {
            SessionError::Silent => Self::Silent,
            SessionError::Ended(ending) => Self::Ended(ending),
            SessionError::Unasked => Self::Broken(error.to_string()),
            SessionError::FalseTotal => Self::FalseTotal,
            SessionError::FalseAcknowledgement => Self::FalseAcknowledgement,
        }
    }
}

impl From<LinkError> for TunnelError {
    fn from(error: LinkError) -> Self {
        if error == LinkError::Evicted { Self::Evicted } else { Self::Broken(error.to_string()) }
    }
}

impl From<TunnelError> for std::io::Error {
    fn from(error: TunnelError) -> Self {
        Self::new(std::io::ErrorKind::ConnectionAborted, error)
    }
}
