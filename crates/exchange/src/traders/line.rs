//! One stream's items, while they wait for credit and for their checks.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::{Duration, Instant};

use foldhash::HashSet;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::PollSemaphore;
use veil_api::trading::Rejection;
use veil_market::{Ask, OrderId, ToExchange};
use veil_protocol::PublicKey;

use crate::overload::{Overload, Sender};

/// The most items that wait in each of a line's two queues.
const WAITING_MAX: usize = 1 << 15;
/// One turn has a few milliseconds of signatures, which cost less each when checked together.
const TURN_SIGNATURES: usize = 64;
const TURN_ITEMS: usize = 512;

/// It tells one of a trader's tickets from the others.
type Attempt = (PublicKey, OrderId, u32);

pub struct Waiting {
    pub number: u64,
    pub trader: PublicKey,
    pub message: ToExchange,
    pub is_over_limit: bool,
    pub since: Instant,
    /// It is an `Open` that an overload leaves no room for, and is to be declined unchecked.
    pub is_shed: bool,
    /// Its sender has signed in with a mandate.
    pub is_delegated: bool,
}

pub struct Line {
    /// Cancels, sweeps and timers, which overtake whatever has to wait.
    urgent: VecDeque<Waiting>,
    others: VecDeque<Waiting>,
    /// The orders among those that are not shed.
    orders: HashSet<Attempt>,
    overload: Arc<Mutex<Overload>>,
    sender: Sender,
    credit: PollSemaphore,
    is_closed: bool,
    waker: Waker,
}

/// The items that are checked together.
#[derive(Default)]
pub struct Turn {
    pub items: Vec<Waiting>,
    /// The numbers of shed orders that the log has no time even to decline.
    pub dropped: Vec<u64>,
    pub signatures: usize,
    pub credit: Option<OwnedSemaphorePermit>,
}

impl Line {
    pub fn new(credit: Arc<Semaphore>, overload: Arc<Mutex<Overload>>) -> Self {
        Self {
            urgent: VecDeque::new(),
            others: VecDeque::new(),
            orders: HashSet::default(),
            overload,
            sender: Sender::default(),
            credit: PollSemaphore::new(credit),
            is_closed: false,
            waker: Waker::noop().clone(),
        }
    }

    pub fn push(&mut self, mut item: Waiting) -> Result<(), Rejection> {
        let is_urgent = matches!(&item.message, ToExchange::Request(signed) if !matches!(signed.request.ask, Ask::Read(_)));
        let queue = if is_urgent { &mut self.urgent } else { &mut self.others };
        if queue.len() >= WAITING_MAX {
            return Err(Rejection::Overloaded);
        }
        if let Some(attempt) = item.attempt() {
            // Wallets repeat what has waited a second, which would double the backlog of a pause.
            if self.orders.contains(&attempt) {
                return Ok(());
            }
            item.is_shed = !self.overload.lock().admit(&mut self.sender, item.since);
            self.orders.extend(Some(attempt).filter(|_| !item.is_shed));
        }
        queue.push_back(item);
        if queue.len() == 1 {
            self.waker.wake_by_ref();
        }
        Ok(())
    }

    /// The spacing, which this stream is about to be told.
    pub fn tell_spacing(&mut self, now: Instant) -> Duration {
        self.overload.lock().tell(&mut self.sender, now)
    }

    pub fn close(&mut self) {
        self.is_closed = true;
        self.waker.wake_by_ref();
    }

    pub fn is_empty(&self) -> bool {
        self.urgent.is_empty() && self.others.is_empty()
    }

    /// Waits for an item. It gives false once the line is closed and empty.
    pub fn poll_any(&mut self, context: &Context) -> Poll<bool> {
        self.waker.clone_from(context.waker());
        if self.is_empty() && !self.is_closed {
            Poll::Pending
        } else {
            Poll::Ready(!self.is_empty())
        }
    }

    /// Takes what can go on. Nothing wakes the caller when an `Open` has waited too long.
    pub fn poll_turn(&mut self, context: &mut Context, now: Instant) -> Poll<Turn> {
        let mut turn = Turn::default();
        turn.items.extend(self.urgent.drain(..self.urgent.len().min(TURN_SIGNATURES)));
        turn.signatures = turn.items.len();
        while turn.signatures < TURN_SIGNATURES
            && turn.items.len() + turn.dropped.len() < TURN_ITEMS
            && let Some(next) = self.others.front_mut()
        {
            if let Some(attempt) = next.attempt().filter(|_| !next.is_shed) {
                next.is_shed = self.overload.lock().has_waited_too_long(next.since, now);
                if next.is_shed {
                    // This gives up any place in the queue for credit.
                    self.credit = self.credit.clone();
                    self.overload.lock().forget(&mut self.sender, 1);
                } else if let Poll::Ready(Some(permit)) = self.credit.poll_acquire(context) {
                    turn.add_credit(permit);
                    turn.signatures += 1;
                    self.overload.lock().serve(&mut self.sender, now);
                } else {
                    break;
                }
                self.orders.remove(&attempt);
            }
            turn.signatures += usize::from(matches!(next.message, ToExchange::Request(_)));
            let is_dropped = next.is_shed && !self.overload.lock().take_decline();
            let item = self.others.pop_front();
            match is_dropped {
                true => turn.dropped.extend(item.map(|item| item.number)),
                false => turn.items.extend(item),
            }
        }
        // Within one turn nothing has to wait, so nothing overtakes.
        turn.items.sort_by_key(|item| item.number);
        let is_empty = turn.items.is_empty() && turn.dropped.is_empty();
        if is_empty { Poll::Pending } else { Poll::Ready(turn) }
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        self.overload.lock().forget(&mut self.sender, self.orders.len());
    }
}

impl Waiting {
    /// `None` unless it is an `Open`.
    fn attempt(&self) -> Option<Attempt> {
        let ToExchange::Open(open) = &self.message else { return None };
        Some((self.trader, open.ticket().id, open.ticket().attempt))
    }
}

impl Turn {
    fn add_credit(&mut self, permit: OwnedSemaphorePermit) {
        match &mut self.credit {
            Some(credit) => credit.merge(permit),
            None => self.credit = Some(permit),
        }
    }
}

#[cfg(test)]
mod tests {
    use veil_market::{ExchangeId, Kind, LimitOrder, Market, Rate, Side};
    use veil_orders::testing::{MemoryLog, Trader};
    use veil_protocol::{Asset, Balances};

    use super::*;

    /// A line that has had this many orders `since` then, and a sweep behind them.
    fn line(credit: &Arc<Semaphore>, orders: usize, since: Instant) -> Line {
        let log = MemoryLog::default();
        let mut trader = Trader::new(1, log.chain());
        let market = Market { base: Asset(2), quote: Asset(1) };
        let price = Rate::new(2, 1).unwrap();
        let order = LimitOrder {
            market,
            side: Side::Sell,
            size: 9,
            price,
            kind: Kind::PostOnly,
            expiry: 9,
        };
        let held = trader.note(Balances::of(0, &[(market.base, 9)]).unwrap());
        let mut messages = Vec::from_iter((0..orders).map(|_| {
            let ticket = trader.ticket(ExchangeId(0), order, log.table.moment());
            ToExchange::Open(trader.sign(ticket, &held).into())
        }));
        messages.push(ToExchange::Request(trader.request(Ask::Sweep(None), log.table.moment())));
        let mut line = Line::new(credit.clone(), Arc::new(Mutex::new(Overload::new(since))));
        for (message, number) in messages.into_iter().zip(0..) {
            let trader = trader.key;
            line.push(Waiting {
                number,
                trader,
                message,
                is_over_limit: false,
                since,
                is_shed: false,
                is_delegated: false,
            })
            .unwrap();
        }
        line
    }

    /// The number of each item of the next turn, and whether it is shed.
    fn turn(line: &mut Line, now: Instant) -> Vec<(u64, bool)> {
        let Poll::Ready(turn) = line.poll_turn(&mut Context::from_waker(Waker::noop()), now) else {
            return Vec::new();
        };
        turn.credit.into_iter().for_each(OwnedSemaphorePermit::forget);
        turn.items.iter().map(|item| (item.number, item.is_shed)).collect()
    }

    #[test]
    fn the_repeat_of_an_order_that_still_waits_takes_no_second_place() {
        let (credit, start) = (Arc::new(Semaphore::new(9)), Instant::now());
        let mut line = line(&credit, 1, start);
        let Waiting { trader, message, .. } = &line.others[0];
        let [early, late] = [2, 3].map(|number| Waiting {
            number,
            trader: *trader,
            message: message.clone(),
            ..line.others[0]
        });
        line.push(early).unwrap();
        assert_eq!(turn(&mut line, start), [(0, false), (1, false)]);
        line.push(late).unwrap();
        assert_eq!(turn(&mut line, start), [(3, false)]);
    }

    #[test]
    fn short_of_credit_sweeps_overtake_and_only_the_largest_senders_orders_are_shed() {
        let credit = Arc::new(Semaphore::new(0));
        let start = Instant::now();
        let mut large = line(&credit, 4, start);
        let mut small = line(&credit, 1, start);
        assert_eq!(turn(&mut large, start), [(4, false)]);
        assert_eq!(turn(&mut small, start), [(1, false)]);
        credit.add_permits(3);
        assert_eq!(turn(&mut large, start), [(0, false), (1, false)]);
        assert_eq!(turn(&mut small, start), [(0, false)]);
        assert_eq!(turn(&mut large, start + Duration::from_secs(4)), [(2, true), (3, true)]);
        credit.add_permits(1);
        assert_eq!(credit.available_permits(), 1);
    }
}
