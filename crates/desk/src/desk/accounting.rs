//! Keeps the indexes true of each order: the note that it claims, and the funds that it commits.

use std::collections::BTreeSet;

use veil_market::OrderId;
use veil_protocol::{Asset, PublicKey, Slot};

use super::state::Desk;
use crate::call::Traded;
use crate::io::Chain;
use crate::names::Tag;
use crate::order::{Order, give_and_get};
use crate::pool::{Use, held};
use crate::record::{Fact, Subject};

impl Desk {
    /// Adds an order to those that have not ended.
    pub(super) fn admit(&mut self, mut order: Order) {
        let id = order.id;
        self.take_found_fills(&mut order);
        // Nobody is left to state an earlier start's quote, or to finish placing its order.
        let is_earlier_quote = order.is_foreign_quote() && order.is_quote_of(self.folder);
        // Only this folder's records give a name, even if a move has given the folder a new number.
        if let Some(name) = order.name.clone()
            && let Some(other) = self.quotes.insert(name, id).and_then(|id| self.orders.stir(id))
        {
            other.work.followed_by = Some(id);
            order.work.follows = Some(other.id);
        }
        order.is_cancelled |= is_earlier_quote;
        if order.row.is_none() && !order.work.is_own && !order.is_given_up() {
            match order.is_stop_between_rows() {
                true => order.take_stop_on(self.now),
                false => order.abandon(),
            }
        }
        self.put_back(Box::new(order));
        self.orders.stir(id);
    }

    /// A halt, or its end, changes what its market's orders can spare.
    pub(super) fn take_chain(&mut self, chain: Chain) {
        let halted = |chain: &Chain| {
            let rules = chain.rules.iter().filter(|rules| rules.halted);
            BTreeSet::from_iter(rules.map(|rules| rules.market.pair()))
        };
        for pair in &halted(&self.chain) ^ &halted(&chain) {
            for id in self.orders.in_market(Some(pair)) {
                self.orders.stir(id);
            }
        }
        self.chain = chain;
    }

    /// Counts the fills with the order's tag that were found before the order was.
    pub(super) fn take_found_fills(&mut self, order: &mut Order) {
        let tag = Tag::of(order.id);
        let (found, run) = self.journal.found(tag);
        if found.fills > 0 {
            order.traded.add(&found);
            order.run = run;
            order.see_trace();
            self.journal.put(Subject::Tag(tag), Fact::Tag(Traded::default(), None));
        }
    }

    /// Brings the indexes up to date with the order, and returns it to its place.
    pub(super) fn put_back(&mut self, mut order: Box<Order>) {
        // Only another folder could sign a next row, and this one's orders must not wait for that.
        let is_done_here = order.has_lacked_fees() && !order.has_rest() && !order.lacks_fills();
        let name = order.row.as_ref().filter(|_| !is_done_here).map(|row| row.ticket.note);
        self.set_claim(&mut order, name);
        let (committed, spare) = self.funds_of(&order);
        self.orders.set_funds(&mut order, committed, spare);
        self.orders.put(order);
    }

    pub(super) fn set_claim(&mut self, order: &mut Order, name: Option<PublicKey>) {
        let is_leaving = order.is_immediate()
            || self.is_still_brief(order)
            || order.is_cancelled
            || order.end.is_some();
        let claim = name.map(|name| (name, if is_leaving { Use::Busy } else { Use::Resting }));
        let before = std::mem::replace(&mut order.work.listing.claim, claim);
        if let Some((old_name, _)) = before.filter(|(old_name, _)| Some(*old_name) != name) {
            self.notes.claim(old_name, order.id, None);
        }
        if let Some((name, usage)) = claim.filter(|_| claim != before) {
            self.notes.claim(name, order.id, Some(usage));
        }
    }

    fn is_still_brief(&self, order: &Order) -> bool {
        order.brief_until().is_some_and(|until| self.now < until)
    }

    /// What it may still give or pay, and what else its note holds that a replacement could free.
    fn funds_of(&self, order: &Order) -> (Vec<Slot>, Vec<Slot>) {
        let is_refused = order.refusal.is_some() && order.work.attempt.is_none();
        let has_failed = order.row.is_none() && (order.work.failure.is_some() || is_refused);
        if order.end.is_some() || has_failed || !order.is_described {
            return (Vec::new(), Vec::new());
        }
        let (mut give, _) = give_and_get(order.signed_terms(), order.left());
        let fees = match &order.row {
            _ if order.wanted.pays_from_proceeds() => 0,
            Some(row) if order.awaits_stop() => row.ticket.fee_budget,
            Some(row) if row.ticket.fee_budget > 0 && !order.rests() => self.fee(),
            Some(_) => 0,
            None => u64::from(order.work.pays) * self.fee(),
        };
        let fees = Slot { asset: Asset::FEE, amount: fees };
        let Some((row, kept)) =
            order.row.as_ref().and_then(|row| Some((row, self.notes.following(&row.ticket.note)?)))
        else {
            let replaced = order.work.replacing.filter(|_| order.row.is_none());
            let freed = replaced.map_or(0, |old| self.committed_by(old.order, give.asset));
            return (
                vec![Slot { amount: give.amount.saturating_sub(freed), ..give }, fees],
                Vec::new(),
            );
        };
        let balances = &kept.held.note.balances;
        if order.is_foreign_quote()
            || row.is_suspended
            || self.chain.is_halted(row.ticket.order.market)
        {
            return (balances.held().collect(), Vec::new());
        }
        if !order.has_outgrown_row() {
            give.amount = give.amount.min(held(balances, give.asset));
        }
        let spare =
            balances.held().filter(|_| order.rests() && !self.is_still_brief(order)).map(|slot| {
                let needs = [give, fees].into_iter().filter(|need| need.asset == slot.asset);
                Slot {
                    amount: needs.fold(slot.amount, |left, need| left.saturating_sub(need.amount)),
                    ..slot
                }
            });
        (vec![give, fees], spare.filter(|slot| slot.amount > 0).collect())
    }

    pub(super) fn committed_by(&self, id: OrderId, asset: Asset) -> u64 {
        let committed =
            self.orders.get(id).into_iter().flat_map(|order| &order.work.listing.committed);
        committed
            .filter(|slot| slot.asset == asset)
            .fold(0, |sum, slot| sum.saturating_add(slot.amount))
    }
}
