//! The notes that a trader's orders take turns on.
//!
//! A note backs one order at a time, and an order that finds none waits for a whole trade or a split.
//! So a pool asks for splits before they are needed, until it could carry three times its orders.

use veil_api::exchange::LimitOrder;
use veil_protocol::{Asset, Balances};

use crate::planner::Need;
use crate::{OwnedNote, Rollup, slot_for};

/// The idle notes that a pool wants for each that is lent.
const SPARES: usize = 2;
/// A pool asks for no split once it has this many notes.
const NOTES_MAX: usize = 512;
/// A note is halved only if it holds this many times the most that an order has given.
const HALVING_MARGIN: u64 = 4;
/// A split passes fee tokens on as a negative fee, which must be under 2^25.
const SPLIT_FEE_TOKENS_MAX: u64 = 1 << 24;

/// Each note is idle, or lent to an order or a move that will soon give it back.
#[derive(Default)]
pub struct NotePool {
    idle: Vec<OwnedNote>,
    lent: Vec<Balances>,
    demands: Vec<Demand>,
}

/// What the orders that give one asset have asked of the pool.
struct Demand {
    asset: Asset,
    largest: u64,
    /// One of them has found too few idle notes since the last split.
    is_short: bool,
}

impl NotePool {
    /// Takes in a note that nothing is under way on.
    pub fn add(&mut self, note: OwnedNote) {
        if !note.is_empty() {
            self.idle.push(note);
        }
    }

    /// The notes that are not lent.
    pub fn idle(&self) -> &[OwnedNote] {
        &self.idle
    }

    /// What the lent notes held when they were lent.
    pub fn lent(&self) -> &[Balances] {
        &self.lent
    }

    /// Lends the idle note that suits `order` best, if any can back so many `links` of it.
    ///
    /// Free slots are what runs out, so one that holds both assets goes first. Then the one that
    /// came back last does, so that few notes change.
    pub fn lend(&mut self, rollup: &Rollup, order: &LimitOrder, links: usize) -> Option<OwnedNote> {
        let ((give, get), given) = (order.assets(), given_by(order));
        let is_ready = |note: &OwnedNote| {
            fits(&note.balances, order, given) && note.links_for(rollup, order) >= links
        };
        let ready = self.idle.iter().enumerate().filter(|(_, note)| is_ready(note));
        let mut spares = 0;
        let merit = |(_, note): &(usize, &OwnedNote)| note.held(get) > 0;
        let best = ready.inspect(|_| spares += 1).max_by_key(merit).map(|(at, _)| at);

        let busy = self.lent.iter().filter(|held| fits(held, order, given)).count();
        let demand = self.demand(give);
        demand.largest = demand.largest.max(given);
        demand.is_short |= spares < SPARES * busy;
        Some(self.lend_at(best?))
    }

    /// Lends the idle notes that a move is to spend, and returns what they hold.
    pub fn lend_all(&mut self, is_spent: impl Fn(&OwnedNote) -> bool) -> Vec<Balances> {
        let spent = self.idle.extract_if(.., |note| is_spent(note));
        let held: Vec<_> = spent.map(|note| note.balances).collect();
        self.lent.extend(&held);
        held
    }

    /// Ends the loan of a note that held `lent`. It is `now` another, or has left the pool.
    pub fn give_back(&mut self, lent: &Balances, now: Option<OwnedNote>) {
        if let Some(at) = self.lent.iter().position(|held| held == lent) {
            self.lent.swap_remove(at);
        }
        now.into_iter().for_each(|note| self.add(note));
    }

    /// Whether a lent note could back `order`, so that waiting for it is better than a move.
    pub fn would_do(&self, order: &LimitOrder) -> bool {
        let given = given_by(order);
        self.lent.iter().any(|held| fits(held, order, given))
    }

    /// Lends a note to halve, if orders have lately found too few, and says what to split off it.
    pub fn to_split(&mut self) -> Option<(OwnedNote, Need)> {
        let short = self.demands.iter().filter(|demand| demand.is_short && self.has_room());
        Vec::from_iter(short.map(|demand| demand.asset)).into_iter().find_map(|it| self.halve(it))
    }

    /// Whether it may have more notes.
    pub fn has_room(&self) -> bool {
        self.idle.len() + self.lent.len() < NOTES_MAX
    }

    /// Whether halves of `note` would each still hold enough of `asset` for the orders so far.
    pub fn can_halve(&self, note: &OwnedNote, asset: Asset) -> bool {
        let demand = self.demands.iter().find(|demand| demand.asset == asset);
        note.held(asset) / HALVING_MARGIN >= demand.map_or(1, |demand| demand.largest)
    }

    /// [`Self::to_split`] for the idle note that is richest in `asset`, however many there are.
    pub fn halve(&mut self, asset: Asset) -> Option<(OwnedNote, Need)> {
        let richest = self.idle.iter().enumerate().max_by_key(|(_, note)| note.held(asset));
        let (at, _) = richest.filter(|(_, note)| self.can_halve(note, asset))?;
        self.demand(asset).is_short = false;
        let note = self.lend_at(at);
        let fee = (note.held(Asset::FEE) / 2).min(SPLIT_FEE_TOKENS_MAX);
        let half = Need { give: Some((asset, note.held(asset) / 2)), get: None, fee };
        Some((note, half))
    }

    fn lend_at(&mut self, at: usize) -> OwnedNote {
        let note = self.idle.remove(at);
        self.lent.push(note.balances);
        note
    }

    fn demand(&mut self, asset: Asset) -> &mut Demand {
        match self.demands.iter().position(|demand| demand.asset == asset) {
            Some(at) => &mut self.demands[at],
            None => self.demands.push_mut(Demand { asset, largest: 1, is_short: false }),
        }
    }
}

impl FromIterator<OwnedNote> for NotePool {
    fn from_iter<T: IntoIterator<Item = OwnedNote>>(notes: T) -> Self {
        Self { idle: notes.into_iter().filter(|it| !it.is_empty()).collect(), ..Self::default() }
    }
}

fn given_by(order: &LimitOrder) -> u64 {
    order.side.give_and_get(order.size, order.total().unwrap_or(0)).0
}

/// Leaves out the fees.
fn fits(held: &Balances, order: &LimitOrder, given: u64) -> bool {
    let (give, get) = order.assets();
    held.held().any(|slot| slot.asset == give && slot.amount >= given)
        && slot_for(held, get).is_some()
}

#[cfg(test)]
mod tests {
    use veil_api::exchange::{Kind, Market, Rate, Side};

    use super::*;
    use crate::testing::{EXPIRY, Operator, seed};
    use crate::{Mark, Purse};

    fn sale(size: u64) -> LimitOrder {
        let (market, price) =
            (Market { base: Asset(1), quote: Asset(2) }, Rate::new(3, 1).unwrap());
        let kind = Kind::ImmediateOrCancel;
        LimitOrder { market, side: Side::Sell, size, price, kind, expiry: EXPIRY }
    }

    /// Has `at_once` orders under way in each of ten rounds, and makes every split that is asked for.
    /// Returns how many found no note in the last round, and the notes at the end.
    fn run(funds: u64, at_once: usize) -> (usize, usize) {
        let mut operator = Operator::new();
        let mut pool = NotePool::from_iter([operator.deposit(&seed(1), 1 << 30, &[(1, funds)])]);
        let (rollup, mut waited) = (operator.rollup.clone(), 0);
        for _ in 0..10 {
            let lent: Vec<_> =
                (0..at_once).filter_map(|_| pool.lend(&rollup, &sale(100), 1)).collect();
            waited = at_once - lent.len();
            assert!(pool.would_do(&sale(100)) && !pool.would_do(&sale(funds + 1)));
            lent.into_iter().for_each(|note| pool.give_back(&note.balances.clone(), Some(note)));
            if let Some((note, half)) = pool.to_split() {
                pool.give_back(&note.balances, None);
                let mut purse = Purse::new(seed(1), [note]);
                let split = purse.isolate(&rollup, half, Some(Mark::Order), &[], EXPIRY).unwrap();
                operator.settle(&mut purse, split.moves);
                purse.notes().iter().for_each(|note| pool.add(note.clone()));
            }
        }
        assert_eq!(crate::totals(pool.idle())[&Asset(1)], funds.into());
        (waited, pool.idle().len())
    }

    #[test]
    fn an_order_that_had_to_wait_for_the_only_note_makes_the_pool_ask_for_a_split() {
        let mut operator = Operator::new();
        let mut pool = NotePool::from_iter([operator.deposit(&seed(1), 1 << 30, &[(1, 1000)])]);
        for is_first in [true, false] {
            let note = pool.lend(&operator.rollup, &sale(100), 1).unwrap();
            assert!(!is_first || pool.lend(&operator.rollup, &sale(100), 1).is_none());
            pool.give_back(&note.balances.clone(), Some(note));
        }
        assert!(pool.to_split().is_some());
    }

    #[test]
    fn a_pool_grows_ahead_of_its_orders_but_makes_no_note_too_small_for_them() {
        assert_eq!(run(1 << 20, 1), (0, 1));
        assert_eq!(run(1 << 20, 3), (0, 6));
        assert_eq!(run(400, 3), (1, 2));
    }
}
