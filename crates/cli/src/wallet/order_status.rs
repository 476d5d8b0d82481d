//! How far an order or quote has come, for a program and for a person.

use serde::Serialize;
use utoipa::ToSchema;
use veil_api::exchange::Ending;
use veil_wallet::OrderState;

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
}

impl Standing {
    pub fn of(state: &OrderState) -> Self {
        let (status, cause, reason) = match state {
            OrderState::Open => {
                return Self { status: OrderStatus::Open, cause: None, reason: None };
            }
            OrderState::Sent => (
                OrderStatus::Unknown,
                None,
                "its exchange has not answered, or its fills are not checked yet".into(),
            ),
            OrderState::Lost => (OrderStatus::Lost, None, "its exchange no longer has it".into()),
            OrderState::Rejected => (
                OrderStatus::Cancelled,
                Some(EndCause::Refused),
                "its exchange never took it".into(),
            ),
            OrderState::Ended(ending) => {
                let cause = EndCause::of(ending);
                let status = match cause {
                    EndCause::Filled => OrderStatus::Filled,
                    EndCause::Expired => OrderStatus::Expired,
                    EndCause::Replaced => OrderStatus::Replaced,
                    _ => OrderStatus::Cancelled,
                };
                (status, Some(cause), ending.to_string())
            }
        };
        Self { status, cause, reason: Some(reason) }
    }

    /// Of a quote that was open when it was last heard of.
    pub fn unknown() -> Self {
        let reason =
            Some("it may have traded or ended since the exchange last confirmed it".into());
        Self { status: OrderStatus::Unknown, cause: None, reason }
    }
}

impl EndCause {
    fn of(ending: &Ending) -> Self {
        match ending {
            Ending::Filled | Ending::Dust => Self::Filled,
            Ending::Cancelled => Self::Cancelled,
            Ending::Replaced => Self::Replaced,
            Ending::Expired => Self::Expired,
            Ending::Disconnected => Self::Disconnected,
            Ending::TimerFired => Self::TimerFired,
            Ending::Unmatched | Ending::UnmatchedAfterRefusal => Self::Unmatched,
            Ending::WouldTake => Self::WouldTake,
            Ending::SelfTrade => Self::SelfTrade,
            Ending::NoteSpent => Self::NoteSpent,
            Ending::OutOfLinks => Self::OutOfFills,
            Ending::Indivisible | Ending::BelowLeast => Self::TooSmall,
            Ending::FeeRaised => Self::FeeRaised,
            Ending::Halted => Self::Halted,
            Ending::Restored => Self::Restored,
            Ending::Frozen => Self::Frozen,
            Ending::Refused(_) => Self::Refused,
        }
    }
}
