//! The *desk*: a wallet's one engine for all of its orders and notes, on every exchange.
//!
//! It is a deterministic state machine without I/O. The host gives it [`Input`]s with
//! [`Desk::handle`], and then does the [`Output`]s of [`Desk::poll`]: it sends messages, appends
//! records, syncs them, and passes reports on. It polls again by [`Desk::wake_at`].
//! `veil-market` has the words that it shares with exchanges and the sequencers' log.
//!
//! # An order's states
//!
//! | State | Means | Leaves by |
//! |---|---|---|
//! | Undecided | Its call waits for the clock, a price or the owner's own sweep | Getting its ticket's terms and times |
//! | Waiting | Its funds are committed, and it queues for a note | Being signed, or failing |
//! | Sent | A signed `Open` has no answer, and its notes are reserved | The log's answer, or a cancel when time is up |
//! | Open | The log has its row, which claims one note | The log's word that the row has ended |
//! | Ending | Its row has ended, but some fills may be unchecked, or another row may follow | Catching up, and the log's word on the next row |
//! | Ended | It is in the history, and its note is free | |
//!
//! The desk replaces a row by itself to free proceeds or a quote's room, to pay fees, or to leave a
//! worn line. Each such row is the next *generation* of one order, whose id the owner keeps.
//!
//! # A note's states
//!
//! A note is *free*, *busy* with a move or an immediate order, *resting* under an open row, or *lent*
//! to the rest of the wallet. The desk follows it in all four.
//!
//! # Invariants
//!
//! 1. A note changes only when a posted leg spends it, and that leg has a receipt or is final. The
//!    successor must open the leg's commitment. So a fill counts once, whoever reports it. If the
//!    receipt is broken, the note comes back, and a later fill voids the first.
//! 2. A fill and its successor are in one record, and nothing is reported before its record is synced.
//!    So a crash may lose work, and never changes what was said.
//! 3. `Done` and `Refused` repeat the log's signed answer, once the fills that it names are checked.
//!    Only a change to a quote takes an exchange's word.
//! 4. `Failed` means that no ticket of this call can open: none was signed, or the log declined it or
//!    saw it lapse.
//! 5. An order's id follows from the seed and its request id, and its tickets carry a tag of its
//!    terms. Its first fills post a tag of the id, so any folder finds a traded order for ever.
//! 6. An order has at most one `Open` under way. Retries keep the `as_of` of its call, and a later
//!    generation needs the row before it, so nothing gets round a cancel or a sweep.
//! 7. One start never makes a salt twice. Two starts or folders do so with a chance of 2^-16, if they
//!    sign for one request id on one note.
//! 8. What is available is what the notes hold, less loans and what orders may still give or pay.
//!
//! Only a quote needs a sync before it is sent, as the log does not know its request id.
//! After a crash the desk is like another device that has
//! been away: it lists the log's rows and follows its notes.

mod call;
mod checked;
mod clock;
mod conference;
mod desk;
mod early_fills;
mod exact;
mod fences;
mod io;
mod mark;
mod moment;
mod move_causes;
mod moves;
mod names;
mod notes;
mod order;
mod orders;
mod pace;
mod permit;
mod planner;
mod pool;
mod prices;
mod record;
mod rehearsal;
mod round_trip;
mod times;

pub use call::{
    Balance, CALLS_MAX, Call, CallId, Effect, Failure, Fill, Limit, LoanId, Origin, Outcome,
    Placement, Pricing, QUOTE_CHANGES_MAX, QUOTE_LIFETIME_MAX, QUOTE_NAME_BYTES_MAX, Quote, Reach,
    Status, Summary, Traded, Wish,
};
pub use checked::Checked;
pub use conference::{Briefing, Holding, Holdings, Sighting, Spend, UnmadeLeg};
pub use desk::Desk;
pub use exact::ExactLeg;
pub use io::{Chain, Input, Legacy, Output, Report, Setup, Stream, can_show};
pub use mark::{Mark, RequestTag};
pub use moment::{Moment, MomentKey};
pub use move_causes::MoveCause;
pub use names::{Exposure, Tag, order_id, place_again_id, trader_key};
pub use order::RunFills;
pub use permit::{Charge, Forbidden, MarketPermit, Meter, Permit};
pub use pool::slot_for;
pub use prices::PRICES_MAX;
pub use record::{Fact, History, Past, Record, Subject, Undo};
pub use times::Times;
