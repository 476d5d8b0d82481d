//! Why a request to an exchange has no reply.

use tonic::Status;
use veil_protocol::DecodeError;

use super::Rejection;

/// Why a request has no reply.
#[derive(Clone, Debug, thiserror::Error)]
pub enum ExchangeError {
    /// It changed nothing.
    #[error("the exchange refused: {0}")]
    Rejected(#[from] Rejection),
    /// It may have taken effect. Sign in again and repeat it, which is always safe.
    #[error("the exchange is out of reach ({0})")]
    Unreachable(String),
}

impl From<Status> for ExchangeError {
    fn from(status: Status) -> Self {
        unreachable(status.message())
    }
}

impl From<DecodeError> for ExchangeError {
    fn from(error: DecodeError) -> Self {
        unreachable(error)
    }
}

pub(super) fn unreachable(cause: impl ToString) -> ExchangeError {
    ExchangeError::Unreachable(cause.to_string())
}

pub(super) fn closed() -> ExchangeError {
    unreachable("the stream has closed")
}
