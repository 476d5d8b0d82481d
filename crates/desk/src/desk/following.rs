//! Follows the notes through the legs that spend them, and counts the fills among those.
//!
//! A note changes in no other way. Its successor takes its place in the same record as the fill, so
//! each fill counts once, whoever tells of it and however often.

use std::time::Duration;

use veil_market::{OrderFill, Time};
use veil_protocol::{
    Balances, Followed, PostedAction, PostedLeg, PublicKey, Receipt, Salt, Slot, SpentBy,
    Withdrawal,
};

use super::state::Desk;
use crate::call::Fill;
use crate::conference::Spend;
use crate::early_fills::Pushed;
use crate::io::Report;
use crate::names::{Exposure, Tag, exposure_in};
use crate::notes::{Holder, Kept};
use crate::order::count_fill;
use crate::pool::Key;
use crate::record::{Fact, Subject, Undo};

/// A fill may be later than the desk's clock by the gap between two signed moments, and their delay.
const CLOCK_LAG_MAX: Duration = Duration::from_secs(2);

/// How the desk has come to hear of a leg.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum News {
    /// It has only just happened.
    Pushed,
    /// An exchange has pushed it, with this time. A desk that was paused reads it much later.
    PushedAt(Time),
    Found,
    /// The rest of the wallet has told of it, and keeps its receipt. It may know when its batch opened.
    Sighted(Option<Time>),
}

/// What a leg has made of one of the desk's notes.
struct Made {
    key: Key,
    undo: Undo,
}

impl Desk {
    /// Takes a fill that an exchange has pushed. Returns whether it was news.
    pub(super) fn follow_fill(
        &mut self,
        fill: &OrderFill,
        receipt: &Receipt,
        signer: Option<PublicKey>,
    ) -> bool {
        let leg = &fill.leg;
        let news =
            News::PushedAt(fill.time.date().min(self.clock.at(self.now).date() + CLOCK_LAG_MAX));
        self.notes.named(&leg.key).is_some()
            && self.believes(receipt, signer, std::slice::from_ref(leg))
            && !self.follow(std::slice::from_ref(leg), None, Some(receipt), news).is_empty()
    }

    /// Takes the pushed fills whose notes have turned up since. Each makes the note of the next.
    pub(super) fn follow_early_fills(&mut self) {
        while let Some(Pushed { fill, receipt, signer }) = self.search.early_fills.next_due() {
            self.follow_fill(&fill, &receipt, signer);
        }
    }

    /// Returns the keys of the notes that it made.
    pub(super) fn follow_receipted(
        &mut self,
        action: &PostedAction,
        receipt: &Receipt,
        news: News,
    ) -> Vec<Key> {
        let spends_a_note = action.legs().iter().any(|leg| self.notes.named(&leg.key).is_some());
        match spends_a_note && self.believes(receipt, None, action.legs()) {
            true => self.follow(action.legs(), action.withdrawal(), Some(receipt), news),
            false => Vec::new(),
        }
    }

    /// The same for an action whose receipt has been checked, or that is final and needs none.
    pub(super) fn follow(
        &mut self,
        legs: &[PostedLeg],
        withdrawal: Option<&Withdrawal>,
        receipt: Option<&Receipt>,
        news: News,
    ) -> Vec<Key> {
        let (own, others): (Vec<&PostedLeg>, Vec<_>) =
            legs.iter().partition(|leg| self.notes.named(&leg.key).is_some());
        let parent = own.first().and_then(|leg| self.notes.named(&leg.key)).cloned();
        let mut made =
            Vec::from_iter(own.iter().filter_map(|leg| self.follow_leg(leg, receipt, news)));
        let mut keys = Vec::from_iter(made.iter().map(|made| made.key));
        if let Some(parent) = parent.filter(|_| made.iter().any(|made| made.undo.fill.is_none())) {
            for (key, name) in others.into_iter().filter_map(|leg| self.follow_split(&parent, leg))
            {
                keys.push(key);
                made[0].undo.made.push(name);
            }
            let spent = Vec::from_iter(made.iter().map(|made| made.undo.spent.key()));
            self.pass_round_on(&spent, &keys);
            // The desk may come to a merge by one of its notes, and again when it has found the other.
            let name = Subject::Move((legs[0].key, legs[0].salt.0));
            let is_filed = keys.len() < legs.len()
                && receipt.is_some_and(|receipt| self.journal.moves(name).contains(receipt));
            if let Some(receipt) = receipt.filter(|_| !is_filed) {
                self.journal.put(name, Fact::Moves(vec![receipt.clone()]));
            } else if self.journal.get(name).is_none() {
                self.journal.put(name, Fact::Moves(Vec::new()));
            }
            if !matches!(news, News::Sighted(_)) && !is_filed {
                self.journal.add_spend(Spend {
                    sequence: 0,
                    legs: legs.to_vec(),
                    withdrawal: withdrawal.copied(),
                    receipt: receipt.cloned(),
                    order: None,
                    time: None,
                });
            }
            if let Some(Holder::Chore(number)) = parent.holder {
                self.note_chore_step(number, legs);
            }
        }
        // A final action is never taken back.
        for Made { undo, .. } in made.into_iter().filter(|_| receipt.is_some()) {
            let name = undo.spent.name;
            let partner = legs.iter().map(|leg| leg.key).find(|other| *other != name);
            let undo = Box::new(Undo { partner, ..undo });
            self.journal.put(Subject::Spend(name), Fact::Spend(Some(undo)));
        }
        keys
    }

    pub(super) fn believes(
        &self,
        receipt: &Receipt,
        signer: Option<PublicKey>,
        legs: &[PostedLeg],
    ) -> bool {
        let charter = &self.chain.charter;
        let is_by_current_key =
            signer == Some(charter.receipt_key) && !charter.is_spent(&charter.receipt_key);
        let is_promised = |leg: &PostedLeg| {
            let mut promised = receipt.promise.legs.iter();
            promised.any(|promise| {
                promise.commitment == leg.commitment && promise.nullifier == leg.nullifier()
            })
        };
        legs.iter().all(is_promised)
            && self.chain.height_max.is_none_or(|most| receipt.promise.height() <= most)
            && (is_by_current_key
                || charter.believes(receipt, self.chain.height, &self.chain.settled))
    }

    fn follow_leg(
        &mut self,
        leg: &PostedLeg,
        receipt: Option<&Receipt>,
        news: News,
    ) -> Option<Made> {
        let spent = self.notes.named(&leg.key)?;
        let Followed { successor, change, spent_by } =
            self.seed.follow(self.chain_id(), &spent.held, leg)?;
        let spent = self.drop_note(&spent.key())?;
        let mut undo = Undo {
            spent: Kept { holder: None, ..spent.clone() },
            commitment: leg.commitment,
            made: Vec::new(),
            partner: None,
            fill: None,
            run: None,
        };
        let (run, time) = match spent_by {
            SpentBy::PlainOrder => {
                let kept = Kept::new(successor, exposure_in(&self.seed, &leg.key, &leg.salt));
                undo.made.push(kept.name);
                // A chore's later moves were signed ahead, on this successor.
                let is_in_chore = matches!(spent.holder, Some(Holder::Chore(_)));
                let unmade = if is_in_chore { spent.unmade.clone() } else { Vec::new() };
                let key = self.keep_note(Kept { holder: spent.heir(), unmade, ..kept });
                return Some(Made { key, undo });
            }
            SpentBy::FirstFill(_) => (Some((leg.key, leg.salt)), None),
            SpentBy::LaterFill { clock_ms } => {
                (spent.run, Some(Time(clock_ms.saturating_mul(1000))))
            }
        };
        let pushed_at = if let News::PushedAt(time) = news { Some(time) } else { None };
        let opened = if let News::Sighted(opened) = news { opened } else { None };
        let mut fill = Fill {
            sequence: self.journal.last_fill() + 1,
            voids: None,
            nullifier: leg.nullifier(),
            order: None,
            tag: None,
            market: None,
            exchange: None,
            quote: None,
            gave: Slot { amount: change.give, ..spent.held.note.balances.slot(change.give_slot) },
            got: Slot { asset: change.get_asset, amount: change.get },
            fee: change.fee.units().max(0).unsigned_abs(),
            time: time.or(pushed_at).or(opened).unwrap_or(self.clock.at(self.now)),
            is_time_exact: time.is_some() || pushed_at.is_some(),
            receipt: receipt.cloned(),
        };
        if let Some((name, salt)) = run {
            let tag = Tag::in_salt(&self.seed, self.chain_id(), &name, &salt);
            self.credit(&mut fill, tag, salt, time.is_none());
            // The exchange has a row that the desk has not been shown.
            self.search.is_wanted |= pushed_at.is_some() && self.orders.get(tag.id()).is_none();
            undo.run = Some(salt);
        }
        self.journal.add_spend(Spend {
            sequence: 0,
            legs: vec![*leg],
            withdrawal: None,
            receipt: receipt.cloned(),
            order: fill.order.map(|id| (id, fill.market)),
            time: fill.is_time_exact.then_some(fill.time),
        });
        undo.fill = Some(fill.clone());
        self.journal.add_fill(fill.clone());
        self.journal.report(Report::Fill(Box::new(fill)));
        let kept = Kept { run, holder: spent.heir(), ..Kept::new(successor, Exposure::Shown) };
        undo.made.push(kept.name);
        Some(Made { key: self.keep_note(kept), undo })
    }

    /// Counts `fill` for the order with this `tag`, or keeps it for when that order turns up.
    fn credit(&mut self, fill: &mut Fill, tag: Tag, run: Salt, is_first: bool) {
        fill.tag = Some(tag);
        fill.order = Some(tag.id());
        if let Some(order) = self.orders.stir(tag.id()) {
            self.journal.turn_to_run(tag, &mut order.run, run);
            count_fill(&mut order.traded, &mut order.run, fill, run);
            if let Some(quote) = &mut order.work.quote {
                quote.count(fill, order.wanted.order.side);
            }
            order.see_trace();
            order.look_again(self.now);
            // Its owner may have set it again since the last look.
            order.work.sight.setting = None;
            let first_fill = order.work.first_fill.filter(|(salt, _)| is_first && *salt == run);
            if let Some((_, time)) = first_fill {
                fill.time = time;
                fill.is_time_exact = true;
            }
            fill.market = order.is_described.then_some(order.wanted.order.market);
            fill.exchange = order.is_described.then_some(order.wanted.exchange);
            fill.quote = order.name.clone();
        } else {
            let (mut traded, mut latest) = self.journal.found(tag);
            self.journal.turn_to_run(tag, &mut latest, run);
            count_fill(&mut traded, &mut latest, fill, run);
            self.journal.put(Subject::Tag(tag), Fact::Tag(traded, latest));
        }
    }

    /// The other leg of the owner's own action may have made a note out of an empty one. Returns its
    /// key and its name.
    fn follow_split(&mut self, parent: &Kept, leg: &PostedLeg) -> Option<(Key, PublicKey)> {
        let followed = self.seed.follow_plain_order(self.chain_id(), &Balances::EMPTY, leg)?;
        let kept = Kept::new(followed.successor, exposure_in(&self.seed, &leg.key, &leg.salt));
        let name = kept.name;
        Some((self.keep_note(Kept { holder: parent.heir(), ..kept }), name))
    }

    /// An empty note is forgotten, since a split makes a new one at the same cost as reusing it.
    pub(super) fn keep_note(&mut self, kept: Kept) -> Key {
        let key = kept.key();
        self.stir_users(&kept);
        self.search.early_fills.see_note(&kept.name);
        if kept.held.note.balances != Balances::EMPTY {
            self.notes.add(kept);
        }
        key
    }

    pub(super) fn drop_note(&mut self, key: &Key) -> Option<Kept> {
        self.notes.remove(key).inspect(|kept| self.stir_users(kept))
    }

    fn stir_users(&mut self, kept: &Kept) {
        let holder = if let Some(Holder::Order(id)) = kept.holder { Some(id) } else { None };
        for id in self.notes.claims_on(kept).map(|(id, _)| id).chain(holder) {
            self.orders.stir(id);
        }
    }
}
