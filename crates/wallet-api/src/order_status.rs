//! How far an order or quote has come, for a program and for a person.

use serde::Serialize;
use utoipa::ToSchema;
use veil_market::Cause;
use veil_wallet::trader::Status;

#[derive(Serialize, ToSchema)]
pub struct Standing {
    status: OrderStatus,
    /// Why it has ended.
    cause: Option<EndCause>,
    /// Why it is not open, in words.
    pub reason: Option<String>,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum OrderStatus {
    Open,
    OffBook,
    Suspended,
    Filled,
    Cancelled,
    Replaced,
    Expired,
    Unknown,
    Lost,
}

#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum EndCause {
    Filled,
    Cancelled,
    Replaced,
    Expired,
    Disconnected,
    TimerFired,
    Unmatched,
    WouldTake,
    SelfTrade,
    NoteSpent,
    OutOfFills,
    TooSmall,
    FeeRaised,
    Halted,
    Restored,
    Frozen,
    Refused,
    Upgraded,
}

impl Standing {
    pub fn of(status: Status) -> Self {
        let (status, reason) = match status {
            Status::Open => return Self { status: OrderStatus::Open, cause: None, reason: None },
            Status::Ended(Some(cause)) => return Self::ended(cause),
            Status::Ended(None) => (OrderStatus::Lost, "the sequencers no longer have it"),
            Status::Unknown => (
                OrderStatus::Unknown,
                "its exchange or the sequencers have not answered, or its fills are not checked yet",
            ),
            Status::OffBook => (OrderStatus::OffBook, "its exchange has not confirmed its price"),
            Status::Suspended => (
                OrderStatus::Suspended,
                "the sequencers have restarted and may have lost a cancel; resume, cancel or replace it",
            ),
        };
        Self { status, cause: None, reason: Some(reason.into()) }
    }

    fn ended(ending: Cause) -> Self {
        let cause = EndCause::of(ending);
        let status = match cause {
            EndCause::Filled => OrderStatus::Filled,
            EndCause::Expired => OrderStatus::Expired,
            EndCause::Replaced => OrderStatus::Replaced,
            _ => OrderStatus::Cancelled,
        };
        Self { status, cause: Some(cause), reason: Some(ending.to_string()) }
    }
}

impl EndCause {
    fn of(ending: Cause) -> Self {
        match ending {
            Cause::Filled | Cause::Dust => Self::Filled,
            Cause::Cancelled => Self::Cancelled,
            Cause::Replaced => Self::Replaced,
            Cause::Expired => Self::Expired,
            Cause::Disconnected => Self::Disconnected,
            Cause::TimerFired => Self::TimerFired,
            Cause::Unmatched => Self::Unmatched,
            Cause::WouldTake => Self::WouldTake,
            Cause::SelfTrade => Self::SelfTrade,
            Cause::NoteSpent => Self::NoteSpent,
            Cause::OutOfSteps | Cause::OutOfFees => Self::OutOfFills,
            Cause::Indivisible | Cause::BelowLeast => Self::TooSmall,
            Cause::FeeRaised => Self::FeeRaised,
            Cause::Halted => Self::Halted,
            Cause::Restored => Self::Restored,
            Cause::Frozen => Self::Frozen,
            Cause::Unavailable | Cause::Unfillable | Cause::ExchangeRemoved => Self::Refused,
            Cause::Upgraded => Self::Upgraded,
        }
    }
}
