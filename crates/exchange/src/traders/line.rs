//! One stream's items, while they wait for credit and for their checks.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::PollSemaphore;
use veil_api::trading::Rejection;
use veil_market::{Ask, ToExchange};
use veil_protocol::PublicKey;

use crate::patience::Patience;

/// The most items that wait in each of a line's two queues.
const WAITING_MAX: usize = 1 << 15;
/// One turn has a few milliseconds of signatures, which cost less each when checked together.
const TURN_SIGNATURES: usize = 64;
const TURN_ITEMS: usize = 512;

pub struct Waiting {
    pub number: u64,
    pub trader: PublicKey,
    pub message: ToExchange,
    pub is_over_limit: bool,
    pub since: Instant,
    /// It is an `Open` that has waited too long, and is to be declined unchecked.
    pub is_shed: bool,
    /// Its sender has signed in with a mandate.
    pub is_delegated: bool,
}

pub struct Line {
    /// Cancels, sweeps and timers, which overtake whatever has to wait.
    urgent: VecDeque<Waiting>,
    others: VecDeque<Waiting>,
    patience: Arc<Mutex<Patience>>,
    credit: PollSemaphore,
    is_closed: bool,
    waker: Waker,
}

/// The items that are checked together.
#[derive(Default)]
pub struct Turn {
    pub items: Vec<Waiting>,
    pub signatures: usize,
    pub credit: Option<OwnedSemaphorePermit>,
}

impl Line {
    pub fn new(credit: Arc<Semaphore>, patience: Arc<Mutex<Patience>>) -> Self {
        Self {
            urgent: VecDeque::new(),
            others: VecDeque::new(),
            patience,
            credit: PollSemaphore::new(credit),
            is_closed: false,
            waker: Waker::noop().clone(),
        }
    }

    pub fn push(&mut self, item: Waiting) -> Result<(), Rejection> {
        let is_urgent = matches!(&item.message, ToExchange::Request(signed) if !matches!(signed.request.ask, Ask::Read(_)));
        let queue = if is_urgent { &mut self.urgent } else { &mut self.others };
        if queue.len() >= WAITING_MAX {
            return Err(Rejection::Overloaded);
        }
        if item.is_order() {
            self.patience.lock().backlog += 1;
        }
        queue.push_back(item);
        if queue.len() == 1 {
            self.waker.wake_by_ref();
        }
        Ok(())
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
            && turn.items.len() < TURN_ITEMS
            && let Some(next) = self.others.front_mut()
        {
            match next.message {
                ToExchange::Open(_) if self.patience.lock().is_spent(next.since, now) => {
                    next.is_shed = true;
                    // This gives up any place in the queue for credit.
                    self.credit = self.credit.clone();
                }
                ToExchange::Open(_) => {
                    let Poll::Ready(Some(permit)) = self.credit.poll_acquire(context) else {
                        break;
                    };
                    turn.add_credit(permit);
                    turn.signatures += 1;
                }
                ToExchange::Request(_) => turn.signatures += 1,
                ToExchange::Set(_)
                | ToExchange::Present { .. }
                | ToExchange::Look(_)
                | ToExchange::Price(_) => {}
            }
            turn.items.extend(self.others.pop_front());
        }
        self.count_out(&turn.items);
        // Within one turn nothing has to wait, so nothing overtakes.
        turn.items.sort_by_key(|item| item.number);
        if turn.items.is_empty() { Poll::Pending } else { Poll::Ready(turn) }
    }

    fn count_out<'a>(&self, items: impl IntoIterator<Item = &'a Waiting>) {
        if let orders @ 1.. = items.into_iter().filter(|item| item.is_order()).count() {
            self.patience.lock().backlog -= orders;
        }
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        self.count_out(&self.others);
    }
}

impl Waiting {
    fn is_order(&self) -> bool {
        matches!(self.message, ToExchange::Open(_))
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
    use std::time::Duration;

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
        let ticket = trader.ticket(ExchangeId(0), order, log.table.moment());
        let mut messages = vec![ToExchange::Open(trader.sign(ticket, &held).into()); orders];
        messages.push(ToExchange::Request(trader.request(Ask::Sweep(None), log.table.moment())));
        let mut line = Line::new(credit.clone(), Arc::default());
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
    fn many_senders_with_one_order_each_are_an_overload_too() {
        let credit = Arc::new(Semaphore::new(0));
        let start = Instant::now();
        let order = line(&credit, 1, start).others[0].message.clone();
        let patience = Arc::<Mutex<Patience>>::default();
        let is_shed_after_300_ms = |tenths| {
            let since = start + tenths * Duration::from_millis(100);
            let mut line = Line::new(credit.clone(), patience.clone());
            line.push(Waiting {
                number: 0,
                trader: PublicKey([0; 32]),
                message: order.clone(),
                is_over_limit: false,
                since,
                is_shed: false,
                is_delegated: false,
            })
            .unwrap();
            turn(&mut line, since + Duration::from_millis(300)) == [(0, true)]
        };
        assert_eq!((0..30).position(is_shed_after_300_ms), Some(21));
        assert_eq!(patience.lock().backlog, 0);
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
        assert_eq!(turn(&mut large, start + Duration::from_secs(2)), [(2, true), (3, true)]);
        credit.add_permits(1);
        assert_eq!(credit.available_permits(), 1);
    }
}
