//! What the desk has under way for an order. No record keeps any of it.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_market::{Cause, Era, OrderId, Pair, SentOpen, Setting, Time};
use veil_protocol::{PublicKey, Salt, Slot};

use super::stating::Stating;
use crate::call::{CallId, Failure, Status, Summary};
use crate::pace::Chases;
use crate::permit::Charge;
use crate::pool::Use;

#[derive(Clone, Default)]
pub(crate) struct Work {
    /// This start has the call that places it, and so may sign its first row.
    pub is_own: bool,
    /// No other folder can have had its id when its call came.
    pub is_first_call: bool,
    /// Its call came from another program.
    pub is_visit: bool,
    /// The desk cancels it because its guard has lapsed.
    pub is_disconnected: bool,
    /// The log has opened a ticket that this start signed.
    pub was_opened_here: bool,
    pub attempt: Option<Attempt>,
    /// The key of the note on which it was signed in place of a split. Its next row is split off.
    pub whole_note: Option<PublicKey>,
    /// The nonce of its first salt here, and the number of salts made since.
    pub first_nonce: u16,
    pub signings: u16,
    pub last_signed: Duration,
    /// When it last sent a ticket for a second time.
    pub last_copied: Option<Duration>,
    /// When its call arrived, and when the desk stops trying to place it.
    pub arrived: Duration,
    pub gives_up: Duration,
    /// How many calls were waiting when its own was decided. They share the FEE.
    pub crowd: usize,
    /// It signs nothing before this, and keeps the notes that it last tried.
    pub cools_until: Duration,
    /// This start signs the rest of a triggered stop, although no call waits for it.
    pub enters_by_stop: bool,
    /// Whether it is signed to take, and so to pay fees.
    pub pays: bool,
    /// When the desk first heard of its row.
    pub row_heard: Duration,
    /// When the log last showed it that row.
    pub row_shown: Duration,
    /// The exchange's word that this row rests after so many fills.
    pub rested: Option<(OrderId, u32)>,
    /// The exchange's word that this generation's row has had so many fills.
    pub rumoured_fills: u32,
    /// Fills that it was told of have not come, and the gateways are being asked for them.
    pub is_behind: bool,
    /// The base units that it had traded before its row, and before its latest ticket.
    pub filled_before: u64,
    pub filled_at_signing: u64,
    /// The salt of its row's first fill, and the time that the log gives for that.
    pub first_fill: Option<(Salt, Time)>,
    /// Its row may have ended unheard, so the desk reads it.
    pub is_in_doubt: bool,
    /// The era in which the log last spoke of its row. A replacement that the owner has not asked
    /// for names that one, so that it cannot revive a row which a break has suspended.
    pub era: Option<Era>,
    pub replacing: Option<Replacing>,
    /// Why the last row ended, while the desk signs the next one.
    pub earlier_cause: Option<Cause>,
    /// Why it will fail, unless the log knows its id.
    pub failure: Option<Failure>,
    /// The log has said that it does not know its id, or the next one if its row has ended. Or it need not be asked.
    pub is_absent: bool,
    /// Another start has gone on with it on a note that may not lead to its earlier rows' fills.
    pub has_fills_elsewhere: bool,
    /// The catch-up whose end shows that all of its fills are known.
    pub round: Option<u64>,
    pub chases: Chases,
    pub callers: Vec<Caller>,
    pub quote: Option<Stating>,
    pub sight: Sight,
    /// The quotes that had its name before and after it. It stays until the first has gone, so the
    /// name leads to every order that may trade under it.
    pub follows: Option<OrderId>,
    pub followed_by: Option<OrderId>,
    pub charge: Option<Charge>,
    pub listing: Listing,
}

/// What its exchange says of another device's quote, whose row has only the limits.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sight {
    /// The desk waits for an answer until then.
    pub awaited_until: Option<Duration>,
    /// `None` before the first look is over.
    pub status: Option<Status>,
    pub setting: Option<Setting>,
}

/// Where the order stands in the desk's indexes.
#[derive(Clone, Default)]
pub(crate) struct Listing {
    pub is_stirred: bool,
    pub is_queued: bool,
    pub pair: Option<Pair>,
    pub wake: Option<Duration>,
    pub claim: Option<(PublicKey, Use)>,
    pub committed: Vec<Slot>,
    pub spare: Vec<Slot>,
    pub saved: Option<Version>,
    pub reported: Option<Summary>,
}

/// Where an answer stands in the log. A later one compares greater.
#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(crate) struct Position {
    pub time: Time,
    pub index: u32,
}

/// It changes whenever the order needs a new record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Version {
    pub generation: u32,
    pub seen: Position,
    pub fills: u32,
    pub is_cancelled: bool,
    pub is_refused: bool,
    pub has_stood: bool,
}

/// The order whose place its owner wants this one to take.
#[derive(Clone, Copy)]
pub(crate) struct Replacing {
    pub order: OrderId,
    /// The new order's size is whatever is left of the old one.
    pub keeps_size: bool,
}

/// A signed `Open` that the log has not answered.
#[derive(Clone)]
pub(crate) struct Attempt {
    pub open: SentOpen,
    pub has_move: bool,
}

/// One part of a call that waits for this order.
#[derive(Clone, Copy)]
pub(crate) struct Caller {
    pub call: CallId,
    pub part: usize,
    pub awaits: Awaits,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Awaits {
    /// It has filled, rests or has ended. The call's terms have this tag.
    Placed(u32),
    Stated,
    /// It has ended, or stands as a later call has asked.
    Superseded,
    /// The same, for a setting that may have traded. It fails if its quote never opens.
    Offered,
    /// The same, for the repeat of a setting that came after `earlier_fills`.
    Rejoined {
        request: OrderId,
        earlier_fills: u32,
    },
    Ended,
}
