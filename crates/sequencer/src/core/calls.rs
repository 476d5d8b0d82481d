//! What callers ask of the order table, and what they are to be told.

use std::ops::Range;
use std::sync::Arc;

use veil_api::orders::FromLog;
use veil_market::{Claim, Directory, ExchangeId, Fault, OperatorCommand, Rules, Term};
use veil_orders::{Applied, VerifiedParcel, VerifiedRequest};

use crate::ordering::CommittedEntry;

/// Names one call to this replica: a member's stream, or one request.
pub type CallId = u64;

/// The shell has checked who sent it, and its signatures.
pub enum Call {
    Claim(Claim),
    /// The member goes on with a term that it began on another stream.
    Resume(ExchangeId, Term),
    Pulse,
    /// `weight` is what it takes of its stream's window.
    Parcel {
        parcel: Box<VerifiedParcel>,
        weight: usize,
    },
    Left,
    Request {
        request: VerifiedRequest,
        weight: usize,
    },
    Operator(OperatorCommand),
    Listing,
}

/// These must be passed on in order.
pub enum Bulletin {
    Applied(Box<AppliedEntry>),
    Tell(CallId, FromLog),
    /// The call has resumed the exchange's term, and gets its entries from now on.
    Resumed(CallId, ExchangeId),
    /// The call gets nothing more. What it has sent may still take effect.
    Close(CallId),
}

pub struct AppliedEntry {
    pub entry: Arc<CommittedEntry>,
    pub applied: Applied,
    /// Only the leader that logged the entry has this, and only it signs.
    pub callers: Option<Callers>,
}

/// Who waits for an entry.
pub struct Callers {
    pub verdicts: Vec<CallVerdict>,
    pub listing: Option<DueListing>,
}

/// What became of one call's input.
pub struct CallVerdict {
    pub call: CallId,
    pub weight: usize,
    pub fault: Option<Fault>,
    /// The positions of its events in the entry.
    pub events: Range<usize>,
}

pub struct DueListing {
    pub calls: Vec<CallId>,
    pub directory: Directory,
    pub rules: Vec<Rules>,
}
