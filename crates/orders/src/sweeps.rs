//! Sweeps: which rows and tickets each covers, and how far the ending of those rows has come.
//!
//! A sweep takes effect at once, by its *fence*, however many rows it covers. A *walk* then ends
//! them, a bounded number in each entry.

use borsh::{BorshDeserialize, BorshSerialize};
use imbl::{OrdMap, Vector};
use veil_market::{Cause, Pair, Reply, TICKET_LIFETIME, Ticket, Time};
use veil_protocol::PublicKey;

use crate::Sender;
use crate::items::{read_items, write_items};
use crate::row::Row;

/// The hash of a request, which its replays share.
pub type RequestHash = [u8; 32];

/// A trader, and one market or all.
type Scope = ([u8; 32], Option<Pair>);

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Sweep {
    pub trader: PublicKey,
    pub market: Option<Pair>,
    pub at: Time,
    /// The hash and the nonce of its request. A timer's has none.
    pub request: Option<(RequestHash, u64)>,
    pub sender: Sender,
}

/// Covers the rows below `serial`, and the tickets that were decided before `at`.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Fence {
    at: Time,
    serial: u64,
    cause: Cause,
    /// How many sweeps of its scope are not forgotten yet.
    sweeps: u64,
}

/// Visits rows, and ends those that can no longer fill.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Walk {
    /// With none it visits every row, as after a restore.
    pub sweep: Option<Sweep>,
    /// The id of the next row of a sweep, or else the number of the next slot.
    pub next: u64,
    pub ended: u32,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Sweeps {
    #[borsh(serialize_with = "write_items", deserialize_with = "read_items")]
    fences: OrdMap<Scope, Fence>,
    /// A request has no reply until its walk has finished.
    #[borsh(serialize_with = "write_items", deserialize_with = "read_items")]
    replies: OrdMap<RequestHash, Option<Reply>>,
    /// They take turns.
    #[borsh(serialize_with = "write_items", deserialize_with = "read_items")]
    pub walks: Vector<Walk>,
    /// By when each may be forgotten, and then by a count.
    #[borsh(serialize_with = "write_items", deserialize_with = "read_items")]
    finished: OrdMap<(Time, u64), Sweep>,
    finished_count: u64,
}

impl Sweeps {
    /// Covers the rows below `serial`.
    pub fn begin(&mut self, sweep: Sweep, serial: u64) {
        let scope = (sweep.trader.0, sweep.market);
        let cause = if sweep.request.is_some() { Cause::Cancelled } else { Cause::TimerFired };
        let sweeps = self.fences.get(&scope).map_or(0, |fence| fence.sweeps) + 1;
        self.fences.insert(scope, Fence { at: sweep.at, serial, cause, sweeps });
        self.replies.extend(sweep.request.map(|(hash, _)| (hash, None)));
        self.walks.push_back(Walk { sweep: Some(sweep), next: 0, ended: 0 });
    }

    /// Starts to visit every row.
    pub fn walk_all(&mut self) {
        self.walks.push_back(Walk { sweep: None, next: 0, ended: 0 });
    }

    /// Returns the reply for its request.
    pub fn finish(&mut self, sweep: Sweep, orders: u32, now: Time) -> Reply {
        let reply = Reply::Swept { market: sweep.market, at: sweep.at, orders };
        self.replies.extend(sweep.request.map(|(hash, _)| (hash, Some(reply.clone()))));
        self.finished.insert((now + TICKET_LIFETIME, self.finished_count), sweep);
        self.finished_count += 1;
        reply
    }

    /// `None` if the request is new.
    pub fn reply_to(&self, hash: &RequestHash) -> Option<&Option<Reply>> {
        self.replies.get(hash)
    }

    /// Why a sweep has ended `row`, if one has.
    pub fn cause_for(&self, row: &Row) -> Option<Cause> {
        // With no walk under way, no covered row is left, so a fill need not look for a fence.
        if self.walks.is_empty() {
            return None;
        }
        let fence = self.fences_of(row.ticket()).find(|fence| row.serial < fence.serial)?;
        Some(fence.cause)
    }

    pub fn came_after(&self, ticket: &Ticket) -> bool {
        self.fences_of(ticket).any(|fence| ticket.as_of < fence.at)
    }

    /// Drops the oldest sweep, if its request and every ticket that it covers have lapsed. Returns
    /// whose room it took.
    pub fn forget_one(&mut self, now: Time) -> Option<Sender> {
        let (first, sweep) = *self.finished.get_min().filter(|((due, _), _)| *due < now)?;
        self.finished.remove(&first);
        let scope = (sweep.trader.0, sweep.market);
        let fence = self.fences.get_mut(&scope).expect("each sweep keeps its fence");
        fence.sweeps -= 1;
        if fence.sweeps == 0 {
            self.fences.remove(&scope);
        }
        if let Some((hash, _)) = sweep.request {
            self.replies.remove(&hash);
        }
        Some(sweep.sender)
    }

    fn fences_of(&self, ticket: &Ticket) -> impl Iterator<Item = &Fence> {
        let markets = [None, Some(ticket.order.market.pair())];
        markets.into_iter().filter_map(|market| self.fences.get(&(ticket.trader.0, market)))
    }
}
