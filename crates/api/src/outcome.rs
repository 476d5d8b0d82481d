//! What can be known of a submitted action.

use veil_market::Era;
use veil_protocol::{DecodeError, Encoded, Receipt, Refusal, Unavailable};

use crate::generated::gateway::{ActionAnswer, action_answer};
use crate::limits::OVERLOAD_MEMORY;

/// What became of an action.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Outcome {
    /// It is saved, and will settle.
    Receipted(Receipt),
    /// It has changed nothing, and no copy sent so far ever will.
    Refused(Refusal),
    /// It may yet get either answer. Resubmit it to find out.
    Unknown,
    /// The sequencers have begun this era since, and have no receipt for it. They may have lost a
    /// batch that can still settle, so its outcome is unknown until its note is spent.
    OtherEra(Era),
}

impl Outcome {
    /// The answer for an action that is not passed on. Only a first copy can be refused like that,
    /// because an earlier copy of a resend may still reach the log.
    pub fn turned_away(cause: Unavailable, resend: bool) -> Self {
        if resend { Self::Unknown } else { Self::Refused(cause.retry_after(OVERLOAD_MEMORY)) }
    }
}

impl From<Result<Receipt, Refusal>> for Outcome {
    fn from(result: Result<Receipt, Refusal>) -> Self {
        result.map_or_else(Self::Refused, Self::Receipted)
    }
}

impl Outcome {
    /// The answer to the submitted action `id`.
    pub fn to_answer(&self, id: u64) -> ActionAnswer {
        let outcome = match self {
            Self::Receipted(accepted) => {
                Some(action_answer::Outcome::Accepted(accepted.encode().into()))
            }
            Self::Refused(refusal) => {
                Some(action_answer::Outcome::Refusal(refusal.encode().into()))
            }
            Self::Unknown => None,
            Self::OtherEra(era) => Some(action_answer::Outcome::OtherEra(era.0)),
        };
        ActionAnswer { id, outcome }
    }

    /// An answer that cannot be read tells nothing, so it counts as unknown.
    pub fn of_answer(answer: &ActionAnswer) -> Self {
        let read = match &answer.outcome {
            Some(action_answer::Outcome::Accepted(bytes)) => {
                Receipt::decode(bytes).map(Self::Receipted)
            }
            Some(action_answer::Outcome::Refusal(bytes)) => {
                Refusal::decode(bytes).map(Self::Refused)
            }
            Some(action_answer::Outcome::OtherEra(era)) => Ok(Self::OtherEra(Era(*era))),
            None => Ok(Self::Unknown),
        };
        read.unwrap_or_else(|error: DecodeError| {
            tracing::warn!("ignoring an answer: {error}");
            Self::Unknown
        })
    }
}
