//! Holds back each trade until the trades that pay for it have receipts.
//!
//! A trader's funds in one token are set aside in the workload's order, so a later trade never takes
//! what an earlier one is waiting for. A trade only ever waits for earlier ones, and only on the
//! side that is short: its other trader sets the payment aside and goes on trading.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashMap;

use crate::events::Turn;
use crate::workload::{Funding, Side, Token, Trade, Trader};

type Account = (Trader, Token);

/// A trade that need not wait any longer.
#[derive(Debug, PartialEq)]
pub(super) enum Release {
    /// Both sides can pay. Report the outcome with [`Gate::answered`].
    Send(Turn, Trade),
    /// One side cannot pay, and no earlier trade will change that.
    Overdrawn(Turn),
}

#[derive(Default)]
pub(super) struct Gate {
    /// Funding and receipted income, less every payment that is set aside and not refused. It is
    /// below zero if one trade has taken what was set aside for another.
    available: HashMap<Account, i128>,
    /// The income of trades that have no answer yet, and what held trades may give back.
    expected: BTreeSet<(Account, Turn)>,
    /// The payments that are not set aside yet.
    queued: BTreeSet<(Account, Turn)>,
    held: BTreeMap<Turn, Trade>,
}

impl Gate {
    pub fn new(funding: &[Funding]) -> Self {
        let mut gate = Self::default();
        funding.iter().for_each(|row| gate.credit((row.trader, row.token), row.amount));
        gate
    }

    /// Takes in a trade that has fallen due.
    pub fn arrive(&mut self, turn: Turn, trade: Trade) -> Vec<Release> {
        self.expected.extend(payees(&trade).map(|account| (account, turn)));
        let sides = [trade.maker, trade.taker];
        let is_free = |side| first(&self.queued, account_of(side)).is_none() && self.can_pay(side);
        if sides.iter().all(is_free) {
            sides.iter().for_each(|side| self.debit(side));
            return vec![Release::Send(turn, trade)];
        }
        self.queued.extend(payers(&trade).map(|account| (account, turn)));
        self.held.insert(turn, trade);
        self.release(payers(&trade).into())
    }

    /// Takes in the outcome of a trade that was sent.
    pub fn answered(&mut self, turn: Turn, trade: &Trade, receipted: bool) -> Vec<Release> {
        let paid = if receipted { payees(trade) } else { payers(trade) };
        self.credit(paid[0], trade.maker.amount);
        self.credit(paid[1], trade.taker.amount);
        let changed = self.stop_expecting(turn, trade);
        self.release(changed)
    }

    /// Takes in a trade that was `made` in place of the one that was sent.
    pub fn strayed(&mut self, turn: Turn, sent: &Trade, made: &Trade) -> Vec<Release> {
        for (side, payee) in [made.maker, made.taker].iter().zip(payees(made)) {
            self.debit(side);
            self.credit(payee, side.amount);
        }
        self.answered(turn, sent, false)
    }

    /// Looks again at the first trade queued on each of the `changed` accounts.
    fn release(&mut self, mut changed: Vec<Account>) -> Vec<Release> {
        let mut released = Vec::new();
        while let Some(account) = changed.pop() {
            let Some(turn) = first(&self.queued, account) else { continue };
            let trade = self.held[&turn];
            let (side, other) = match account_of(&trade.maker) == account {
                true => (trade.maker, trade.taker),
                false => (trade.taker, trade.maker),
            };
            let other_is_set_aside = !self.queued.contains(&(account_of(&other), turn));
            if self.can_pay(&side) {
                self.debit(&side);
                self.queued.remove(&(account, turn));
                changed.push(account);
                if other_is_set_aside {
                    self.held.remove(&turn);
                    released.push(Release::Send(turn, trade));
                } else {
                    self.expected.insert((account, turn));
                }
            } else if first(&self.expected, account).is_none_or(|earliest| earliest >= turn) {
                if other_is_set_aside {
                    self.credit(account_of(&other), other.amount);
                }
                for payer in payers(&trade) {
                    self.queued.remove(&(payer, turn));
                }
                self.held.remove(&turn);
                changed.extend(self.stop_expecting(turn, &trade));
                released.push(Release::Overdrawn(turn));
            }
        }
        released
    }

    fn can_pay(&self, side: &Side) -> bool {
        self.available.get(&account_of(side)).copied().unwrap_or(0) >= i128::from(side.amount)
    }

    fn credit(&mut self, account: Account, amount: u64) {
        *self.available.entry(account).or_default() += i128::from(amount);
    }

    fn debit(&mut self, side: &Side) {
        *self.available.entry(account_of(side)).or_default() -= i128::from(side.amount);
    }

    /// Returns the trade's four accounts.
    fn stop_expecting(&mut self, turn: Turn, trade: &Trade) -> Vec<Account> {
        let accounts = [payers(trade), payees(trade)].concat();
        for &account in &accounts {
            self.expected.remove(&(account, turn));
        }
        accounts
    }
}

fn account_of(side: &Side) -> Account {
    (side.trader, side.token)
}

fn payers(trade: &Trade) -> [Account; 2] {
    [account_of(&trade.maker), account_of(&trade.taker)]
}

/// Who gets the maker's payment, and who the taker's.
fn payees(Trade { maker, taker, .. }: &Trade) -> [Account; 2] {
    [(taker.trader, maker.token), (maker.trader, taker.token)]
}

fn first(entries: &BTreeSet<(Account, Turn)>, account: Account) -> Option<Turn> {
    entries.range((account, 0)..=(account, Turn::MAX)).next().map(|&(_, turn)| turn)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::Release::{Overdrawn, Send};
    use super::*;

    /// `maker` gives `amount` of token 0, and `taker` one unit of token 1.
    fn sale(maker: Trader, taker: Trader, amount: u64) -> Trade {
        Trade {
            row: 1,
            due: Duration::ZERO,
            maker: Side { trader: maker, token: 0, amount },
            taker: Side { trader: taker, token: 1, amount: 1 },
        }
    }

    /// Trader 0 has ten of token 0, and everyone has plenty of token 1.
    fn gate() -> Gate {
        let mut funding: Vec<_> =
            (0..4).map(|trader| Funding { trader, token: 1, amount: 1 << 40 }).collect();
        funding.push(Funding { trader: 0, token: 0, amount: 10 });
        Gate::new(&funding)
    }

    #[test]
    fn a_trade_waits_for_the_receipt_that_pays_for_it() {
        let (mut gate, pays, spends) = (gate(), sale(0, 1, 10), sale(1, 2, 10));
        assert_eq!(gate.arrive(0, pays), [Send(0, pays)]);
        assert_eq!(gate.arrive(1, spends), []);
        assert_eq!(gate.answered(0, &pays, true), [Send(1, spends)]);
    }

    #[test]
    fn a_trade_that_met_another_maker_spends_that_makers_funds() {
        let (mut gate, shares, sent) = (gate(), sale(0, 1, 5), sale(0, 2, 5));
        gate.arrive(0, shares);
        gate.answered(0, &shares, true);
        gate.arrive(1, sent);
        assert_eq!(gate.strayed(1, &sent, &sale(1, 2, 5)), []);
        assert_eq!(gate.arrive(2, sale(1, 3, 1)), [Overdrawn(2)]);
        assert_eq!(gate.arrive(3, sent), [Send(3, sent)]);
        assert_eq!(gate.arrive(4, sale(2, 3, 5)), [Send(4, sale(2, 3, 5))]);
    }

    #[test]
    fn a_trade_that_can_pay_by_itself_does_not_wait() {
        let (mut gate, half) = (gate(), sale(0, 1, 5));
        assert_eq!(gate.arrive(0, half), [Send(0, half)]);
        assert_eq!(gate.arrive(1, half), [Send(1, half)]);
        assert_eq!(gate.arrive(2, half), [Overdrawn(2)]);
    }

    #[test]
    fn a_held_trade_does_not_hold_up_the_trader_who_can_pay() {
        let (mut gate, pays, waits, passes) = (gate(), sale(0, 1, 5), sale(1, 2, 5), sale(0, 2, 5));
        assert_eq!(gate.arrive(0, pays), [Send(0, pays)]);
        assert_eq!(gate.arrive(1, waits), []);
        assert_eq!(gate.arrive(2, passes), [Send(2, passes)]);
        assert_eq!(gate.answered(0, &pays, true), [Send(1, waits)]);
    }

    #[test]
    fn what_an_overdrawn_trade_had_set_aside_pays_for_a_later_one() {
        let with_all = |mut trade: Trade| {
            trade.taker.amount = 1 << 40;
            trade
        };
        let (pays, waits, later) =
            (sale(0, 1, 5), with_all(sale(1, 2, 5)), with_all(sale(0, 2, 5)));
        let mut gate = gate();
        assert_eq!(gate.arrive(0, pays), [Send(0, pays)]);
        assert_eq!((gate.arrive(1, waits), gate.arrive(2, later)), (vec![], vec![]));
        assert_eq!(gate.answered(0, &pays, false), [Overdrawn(1), Send(2, later)]);
    }

    #[test]
    fn a_refusal_fails_the_trades_that_it_would_have_paid_for() {
        let mut gate = gate();
        let chain = [sale(0, 1, 10), sale(1, 2, 10), sale(2, 3, 10)];
        (0..3).for_each(|turn| drop(gate.arrive(turn, chain[turn as usize])));
        assert_eq!(gate.answered(0, &chain[0], false), [Overdrawn(1), Overdrawn(2)]);
        assert_eq!(gate.arrive(3, chain[0]), [Send(3, chain[0])]);
    }

    #[test]
    fn answers_in_any_order_release_every_trade_of_a_tight_workload() {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
        let (mut gate, mut holds, mut sent, mut receipts) = (gate(), [10, 0, 0, 0], Vec::new(), 0);
        for turn in 0..5000 {
            let maker = std::iter::repeat_with(|| rng.random_range(0..4))
                .find(|&at| holds[at] > 0)
                .unwrap();
            let (taker, amount) =
                ((maker + rng.random_range(1..4)) % 4, rng.random_range(1..=holds[maker]));
            holds[maker] -= amount;
            holds[taker] += amount;
            sent.extend(gate.arrive(turn, sale(maker as Trader, taker as Trader, amount)));
            while !sent.is_empty() && (turn == 4999 || rng.random_bool(0.4)) {
                let Send(turn, trade) = sent.swap_remove(rng.random_range(0..sent.len())) else {
                    panic!("an affordable trade was turned down");
                };
                sent.extend(gate.answered(turn, &trade, true));
                receipts += 1;
            }
        }
        assert_eq!(receipts, 5000);
    }
}
