//! What wallets, exchanges and sequencers say to each other about orders. It has no I/O.
//!
//! The sequencers' log owns every order, an exchange only matches, and a wallet's *desk* signs.
//!
//! | From | To | Message |
//! |---|---|---|
//! | Desk | Exchange | [`ToExchange`] |
//! | Desk | The log, through an exchange | [`SignedRequest`] |
//! | Desk | The log, through a gateway | [`GatewayRequest`] |
//! | Exchange | The log | [`Claim`], and then each [`Parcel`] of [`Command`]s |
//! | Operator | The log | [`OperatorCommand`] |
//! | The log | An exchange's members | An [`Image`], and then each [`Entry`] of [`Event`]s |
//! | The log | Desk | [`SignedAnswer`], [`SignedMoment`] and [`SignedListing`], which anyone may carry |
//! | Exchange | Desk | [`FromExchange`] |
//!
//! A [`Ticket`] is the part of an order that only the sequencers enforce, and a [`Row`] is an open
//! order in the log's table. A row holds one note, which it shares with no other order.

mod answer;
mod blind;
mod command;
mod directory;
mod event;
#[doc(hidden)]
pub mod extension;
mod funding_move;
mod ids;
mod listing;
mod mandate;
mod meeting;
mod move_key;
mod open;
mod order;
mod request;
mod row;
mod rules;
mod sent_open;
mod session;
mod spacing;
mod stamp;
mod ticket;

pub use answer::{Answer, Cause, Decline, Ended, Reply, RequestFault};
pub use blind::Blind;
pub use command::{
    Claim, Command, Credit, Fault, MATCH_FILLS_MAX, MakerFill, OperatorCommand,
    PARCEL_COMMANDS_MAX, PARCEL_WEIGHT_MAX, Parcel, TABLE_ROWS_MAX,
};
pub use directory::{Directory, Member};
pub use event::{ChainTerms, Entry, Event, FillFault, Image, OrderFill, Timer, Trade};
pub use funding_move::FundingMove;
pub use ids::{Era, ExchangeId, MemberId, OrderId, RowId, Term, Time};
pub use listing::{Listing, SignedListing};
pub use mandate::Mandate;
pub use meeting::{MAKER, Meeting, Offer, TAKER};
pub use move_key::MoveKey;
pub use open::{Funding, Open};
pub use order::{Flaw, Kind, LimitOrder, Market, Pair, Prices, Rate, Side, Size, Sizes, sale_room};
pub use request::{
    Ask, GatewayRequest, REQUEST_IDS_MAX, Request, SignedRequest, TIMER_SPAN_MAX, TIMERS_MAX,
};
pub use row::{Progress, Row};
pub use rules::{Misfit, RuleChange, Rules};
pub use sent_open::{SealedOpen, SentOpen};
pub use session::{
    EXTENSIONS_MAX, Extension, FromExchange, GUARD_LIFETIME, OffBook, Set, Setting, ToExchange,
};
pub use spacing::{IDLE_MAX, OVERLOADED, Spacer};
pub use stamp::{AnswerTree, Moment, SignedAnswer, SignedMoment};
pub use ticket::{BadTicket, DATE_LEAD_MAX, GuardId, TICKET_LIFETIME, Ticket};
