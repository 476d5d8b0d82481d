//! Taking in new orders, replacements and renewals.

use veil_api::exchange::{
    Chain, Conditions, Ending, Flaw, Kind, LimitOrder, Misfit, Placement, Rejection, Renewal,
    Report, TRADER_WEIGHT_MAX, fee_share,
};
use veil_protocol::{Fee, Height, Note, PublicKey};

use super::book::weight;
use super::command::OrderKey;
use super::order::{OpenOrder, Standing};
use super::queue::{Pair, Place};
use super::{Engine, Serial};

pub const BOOK_WEIGHT_MAX: usize = 1 << 23;
/// A market with this many matches unanswered, or orders waiting, refuses new orders.
const BACKLOG_MAX: usize = 1 << 14;

/// The rules for a replacement. Old entries must replay as they did.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Replacing {
    /// It is rejected if it would end on arrival, and keeps the old order's deadline.
    Safely,
    AsUpToVersion3,
}

impl Engine {
    /// For an id that it does not know.
    pub(super) fn place(
        &mut self,
        trader: PublicKey,
        Placement { id, replaces, chain }: Placement,
        Conditions { lifetime_ms, replaced_after, shown, self_trade }: Conditions,
        fee: Fee,
        replacing: Replacing,
    ) -> Result<(), Rejection> {
        let key = OrderKey { trader, id };
        if self.ended.is_barred(&key) {
            return Err(Rejection::Barred);
        }
        let shown = chain.order.improved_to(shown.unwrap_or(chain.order.price));
        let shown = shown.ok_or(Rejection::BeyondLimit)?;
        self.rules(shown.market).map_or(Ok(()), |rules| rules.check(&shown))?;
        let is_unchanged = |old: &OpenOrder| match replaced_after {
            Some(fills) => old.fills.len() == fills as usize,
            None => old.whole_note() == first_note(&chain),
        };
        let replaces = replaces.map(|id| OrderKey { trader, id });
        let late =
            replaces.and_then(|old| Some((old, self.late_replacement(old, replaced_after)?)));
        let replaced =
            replaces.filter(|_| late.is_none()).map(|old| self.idle_order(old, is_unchanged));
        let replaced = replaced.transpose()?;
        self.admit(trader, &chain, fee, replaced)?;
        let lifetime = lifetime_ms.unwrap_or_else(|| self.time_until(chain.order.expiry));
        let mut deadline = self.clock.now().saturating_add(lifetime);
        if let Some(replaced) = replaced.filter(|_| replacing == Replacing::Safely) {
            let (old, first_met) = (&self.book[replaced], self.first_met(&shown, replaced));
            let is_own = |met: &OpenOrder| met.key.trader == trader && !self_trade;
            if first_met.is_some_and(|met| shown.kind == Kind::PostOnly || is_own(met)) {
                return Err(Rejection::WouldTake);
            }
            if lifetime_ms.is_none() && chain.order.expiry <= old.order.expiry {
                deadline = deadline.min(old.deadline);
            }
        }

        if let Some((old, until)) = late {
            self.lapsed.stop(old.timer());
            self.ended.mark_replaced(&old);
            deadline = deadline.min(until);
        }

        let mut arrival = self.next_arrival();
        if let Some(replaced) = replaced {
            let old = &self.book[replaced];
            let same_price = Place::new(&shown, old.place.arrival) == old.place;
            let no_more = chain.order.side == old.order.side && chain.order.size <= old.ahead.left;
            if same_price && no_more {
                arrival = old.place.arrival;
            }
            self.end(replaced, Ending::Replaced);
        }
        let order = OpenOrder::new(key, chain, fee, arrival, deadline).shown_as(shown);
        self.start(OpenOrder { self_trade, ..order });
        Ok(())
    }

    pub(super) fn renew(
        &mut self,
        trader: PublicKey,
        Renewal { id, after_fills, chain }: Renewal,
        fee: Fee,
    ) -> Result<(), Rejection> {
        let key = OrderKey { trader, id };
        if self.has_chain(&key, &chain) {
            return Ok(());
        }
        let (report, deadline, open) = match self.ended.get(&key) {
            Some(ended) => {
                (ended.report.clone(), ended.renewable_until.ok_or(Rejection::Overtaken)?, None)
            }
            None if !self.knows(&key) => return Err(Rejection::NoSuchOrder),
            None => {
                let serial = self.idle_order(key, |_| true)?;
                (self.book[serial].report(), self.book[serial].deadline, Some(serial))
            }
        };
        self.check_renewal(&report, after_fills, &chain, deadline)?;
        if self.is_halted(Pair::of(chain.order.market)) {
            return Err(Misfit::Halted.into());
        }
        self.admit(trader, &chain, fee, open)?;

        let (arrival, fills, revision, self_trade) = match open.map(|it| self.book.remove(it)) {
            Some(old) => (old.place.arrival, old.fills, old.revision, old.self_trade),
            None => {
                let old = self.ended.remove(&key).expect("it was just read");
                (self.next_arrival(), old.fills, old.revision, old.self_trade)
            }
        };
        self.pauses.stop(key.timer());
        let renewed = OpenOrder::new(key, chain, fee, arrival, deadline).with_fills(&report, fills);
        self.start(OpenOrder { revision, self_trade, ..renewed });
        Ok(())
    }

    /// How long the ledger should take to pass the height `expiry`.
    pub(super) fn time_until(&self, expiry: Height) -> u64 {
        (u64::from(expiry.saturating_sub(self.height)) + 1) * self.block_time_ms
    }

    pub(super) fn next_arrival(&mut self) -> u64 {
        self.arrivals += 1;
        self.arrivals
    }

    /// The resting order that `order` would meet first, once the one that is `leaving` has gone.
    fn first_met(&self, order: &LimitOrder, leaving: Serial) -> Option<&OpenOrder> {
        let place = Place::new(order, 0);
        let mut other_side = self.book.queue.side(place.pair, order.assets().1);
        let (best, serial) = other_side.find(|(_, serial)| *serial != leaving)?;
        place.crosses(best.wants).then(|| &self.book[serial])
    }

    fn check_renewal(
        &self,
        report: &Report,
        after_fills: u32,
        chain: &Chain,
        deadline: u64,
    ) -> Result<(), Rejection> {
        let rest = LimitOrder { size: report.order.size - report.filled, ..report.order };
        Err(if report.fills != after_fills {
            Rejection::Overtaken
        } else if chain.order.improved_to(rest.price) != Some(rest) {
            Rejection::OtherTerms
        } else if deadline <= self.clock.now() {
            Rejection::Expired
        } else {
            return Ok(());
        })
    }

    /// An open order with no fill under way, which is as its trader last saw it.
    fn idle_order(
        &self,
        key: OrderKey,
        is_unchanged: impl FnOnce(&OpenOrder) -> bool,
    ) -> Result<Serial, Rejection> {
        let idle = self.book.find(&key).filter(|serial| self.book[*serial].in_flight == 0);
        idle.filter(|serial| is_unchanged(&self.book[*serial])).ok_or(Rejection::Overtaken)
    }

    /// `leaving` is the open order whose chain this one takes over from.
    fn admit(
        &self,
        trader: PublicKey,
        chain: &Chain,
        fee: Fee,
        leaving: Option<Serial>,
    ) -> Result<(), Rejection> {
        let holder = self.book.holder_of(&chain.nullifier(0).ok_or(Flaw::Links)?);
        let freed = leaving.map_or(0, |serial| weight(&self.book[serial].chain));
        let more = weight(chain).saturating_sub(freed);
        let flow = self.flows.get(&Pair::of(chain.order.market));
        let backlog = flow.map_or(0, |flow| flow.backlog());
        Err(if holder.is_some() && holder != leaving {
            Rejection::NoteInUse
        } else if chain.order.expiry < self.height {
            Rejection::Expired
        } else if fee_share(fee) < fee_share(self.fee) {
            Rejection::FeeRaised
        } else if self.book.weight_of(&trader) + more > TRADER_WEIGHT_MAX {
            Rejection::TraderFull
        } else if !self.has_room_for(chain, more) || backlog >= BACKLOG_MAX {
            Rejection::Overloaded
        } else {
            return Ok(());
        })
    }

    /// An order that never rests needs none, and others get it from the longest chains.
    fn has_room_for(&self, chain: &Chain, more: usize) -> bool {
        let Some(settings) = &self.settings else {
            return self.book.weight() + more <= BOOK_WEIGHT_MAX;
        };
        self.book.weight() + more <= settings.room
            || chain.order.kind == Kind::ImmediateOrCancel
            || self.book.longest().is_some()
    }

    fn start(&mut self, order: OpenOrder) {
        let Place { pair, arrival, .. } = order.place;
        let serial = self.book.insert(OpenOrder { standing: Standing::Waiting, ..order });
        let flow = self.flows.entry(pair).or_default();
        flow.held.remove(&arrival);
        flow.waiting.insert(arrival, serial);
        self.match_waiting(pair);
        if let Some(room) = self.settings.as_ref().map(|it| it.room) {
            self.book.shorten_chains(room);
        }
    }
}

fn first_note(chain: &Chain) -> Option<Note> {
    Some(Note { head: chain.head(0)?, balances: chain.balances })
}
