//! The table's bounds, and how they are shared out (rules M31 to M33).

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use veil_market::{ExchangeId, TABLE_ROWS_MAX};

/// One part in this many of an exchange's room is only for immediate orders.
const RESERVE_PARTS: u64 = 16;

/// The last part in this many of the room for orders is rationed by note.
const RATIONED_PARTS: u64 = 8;

/// Verdicts depend on these, so every replica must have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Limits {
    pub exchanges: u64,
    /// The open rows.
    pub rows: u64,
    /// Those, and the rows that ended in the last minute. So there is always room to end a row.
    pub orders: u64,
    /// What needs no funded note: declined tickets, barred ids, sweeps and timers.
    pub marks: u64,
    /// How many rows one entry visits in order to end them, and how many things of each kind it
    /// forgets, beside as many as its own commands could have added.
    pub upkeep: u64,
}

/// Who brought a command. All gateways count as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Sender {
    Gateway,
    Exchange(ExchangeId),
}

/// How much is taken of each of the [`Limits`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Usage {
    pub rows: u64,
    pub orders: u64,
    pub marks: u64,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Room {
    pub limits: Limits,
    pub total: Usage,
    /// It has the gateways, and each exchange that has a term or takes any room.
    by_sender: BTreeMap<Sender, Usage>,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            exchanges: 64,
            rows: TABLE_ROWS_MAX,
            orders: 1 << 23,
            marks: 1 << 22,
            upkeep: 1 << 10,
        }
    }
}

impl Room {
    pub fn new(limits: Limits) -> Self {
        let by_sender = [(Sender::Gateway, Usage::default())].into();
        Self { limits, total: Usage::default(), by_sender }
    }

    /// Gives `exchange` a share, unless there are too many.
    pub fn admit(&mut self, exchange: ExchangeId) -> bool {
        let sender = Sender::Exchange(exchange);
        if self.exchanges() < self.limits.exchanges {
            self.by_sender.entry(sender).or_default();
        }
        self.by_sender.contains_key(&sender)
    }

    /// Takes back the shares of exchanges that use none. No exchange may have a term.
    pub fn dismiss_idle(&mut self) {
        self.by_sender
            .retain(|sender, usage| *sender == Sender::Gateway || *usage != Usage::default());
    }

    pub fn exchanges_with_rows(&self) -> impl Iterator<Item = ExchangeId> {
        self.by_sender.iter().filter_map(|(sender, usage)| match sender {
            Sender::Exchange(exchange) if usage.rows > 0 => Some(*exchange),
            _ => None,
        })
    }

    /// A replacement takes the old order's row.
    pub fn fits_order(&self, sender: Sender, is_immediate: bool, is_replacement: bool) -> bool {
        let fits = |limit: u64, taken: u64| {
            taken < if is_immediate { limit } else { limit - limit / RESERVE_PARTS }
        };
        let fits_in = |parts: u64, usage: &Usage| {
            fits(self.limits.orders / parts, usage.orders)
                && (is_replacement || fits(self.limits.rows / parts, usage.rows))
        };
        // A new exchange shrinks the shares, which the others may already have outgrown.
        fits_in(self.exchanges(), &self.by_sender[&sender]) && fits_in(1, &self.total)
    }

    /// Whether the sender's open and lately ended rows have nearly filled its share, or the table.
    pub fn is_crowded(&self, sender: Sender) -> bool {
        let is_near = |limit: u64, usage: &Usage| usage.orders >= limit - limit / RATIONED_PARTS;
        is_near(self.limits.orders / self.exchanges(), &self.by_sender[&sender])
            || is_near(self.limits.orders, &self.total)
    }

    /// Whether a trader that has `held` rows may have another. It gets at most half of what the other
    /// traders leave of the sender's share, so it never takes the last.
    pub fn fits_trader(&self, sender: Sender, held: impl FnOnce() -> u64) -> bool {
        let left =
            (self.limits.rows / self.exchanges()).saturating_sub(self.by_sender[&sender].rows);
        // This spares nearly every order a look-up.
        self.by_sender[&sender].rows < left || held() < left
    }

    /// Whether another mark fits in the first of so many `parts` of the sender's share.
    pub fn fits_mark(&self, sender: Sender, parts: u64) -> bool {
        self.by_sender[&sender].marks < self.limits.marks / parts / self.by_sender.len() as u64
            && self.total.marks < self.limits.marks
    }

    pub fn update(&mut self, sender: Sender, change: impl Fn(&mut Usage)) {
        change(self.by_sender.get_mut(&sender).expect("whoever takes room has a share"));
        change(&mut self.total);
    }

    fn exchanges(&self) -> u64 {
        self.by_sender.len() as u64 - 1
    }
}
