//! The wallet's side of a quoter: lending it notes, and taking over its fills.

use std::collections::{HashMap, HashSet};

use veil_api::exchange::{
    ExchangeClient, ExchangeError, LINKS_MAX, LimitOrder, Market, OrderId, Side, fee_share,
};
use veil_protocol::{Asset, Nullifier};

use super::board::Behind;
use super::record::{Record, RecordedFill};
use super::switches::Placing;
use crate::purse::LINKS_FEW;
use crate::wallet::OrderTag;
use crate::wallet::flight::explain_own;
use crate::wallet::notes::Notes;
use crate::wallet::state::chain_tag;
use crate::wallet::view::View;
use crate::{Error, Outgoing, OwnedNote, Purse, Rollup, Totals, VaultError, Wallet, totals};

/// The orders and times of fills, by the notes that they spent.
#[derive(Default)]
pub(in crate::wallet) struct Labels {
    tags: HashMap<Nullifier, OrderTag>,
    times: HashMap<Nullifier, u64>,
}

/// A quote that needs a note.
pub(super) struct Wanted {
    pub name: String,
    pub order: LimitOrder,
    pub links: usize,
    /// It has outgrown or used up a note before.
    pub is_refill: bool,
}

impl Wallet {
    /// Gives each name a note of its own. Returns what the moves cost, and why any could have none.
    pub(super) async fn lend(
        &mut self,
        wanted: &[Wanted],
    ) -> Result<(u64, Vec<Option<Error>>), Error> {
        let mut view = self.sync_to_act().await?;
        self.require_operator(&mut view)?;
        let mut notes = self.spendable(&view).await?;
        notes.set_aside.append(&mut notes.last_resort);
        let roomy = with_room(self.rollup(), wanted, &totals(&notes.free));
        let (mut moves, mut planned) = (Vec::new(), Vec::new());
        for (wanted, roomy) in wanted.iter().zip(roomy) {
            let mut set_aside = |order| self.set_aside(&view, &mut notes, order, &mut moves);
            planned.push(set_aside(roomy).or_else(|_| set_aside((wanted.order, wanted.links))));
        }
        let before = self.state.receipted.len();
        let sent = self.send(&mut view, moves).await.map_err(explain_own);
        let fee = self
            .state
            .receipted
            .iter()
            .skip(before)
            .map(|held| held.event.fee.unsigned_abs())
            .sum();
        let mut lent = Vec::new();
        for (wanted, note) in wanted.iter().zip(&planned) {
            if let Some(note) = note.as_ref().ok().and_then(|note| view.note(note)) {
                self.state.exposures.show(note.nullifier());
                self.state.signatures.add_ladder(&self.seed, note.key(), wanted.links);
                lent.push((wanted, note.clone()));
            }
        }
        // Nothing may be signed on a note before an exit would know of it.
        self.save()?;
        let mut board = self.behind().board.lock();
        lent.into_iter().for_each(|(wanted, note)| board.assign(&wanted.name, note, wanted.links));
        sent.map(|()| (fee, planned.into_iter().map(Result::err).collect()))
    }

    /// Plans a note for `order`, and leaves the free `notes` as they will be without it.
    fn set_aside(
        &self,
        view: &View,
        notes: &mut Notes,
        (order, links): (LimitOrder, usize),
        moves: &mut Vec<Outgoing>,
    ) -> Result<Nullifier, Error> {
        let is_fit = |note: &Nullifier| self.state.exposures.is_shown(note);
        let hidden = notes.free.iter().map(OwnedNote::nullifier).filter(|note| !is_fit(note));
        let (hidden, soon) = (Vec::from_iter(hidden), self.action_expiry(view));
        let (found, mut left) = self.plan(notes, |purse: &mut Purse| {
            let found = purse.note_for_order(self.rollup(), &order, Some(links), &hidden, soon)?;
            Ok((found, purse.notes().to_vec()))
        })?;
        left.retain(|note| note.key() != found.then.0);
        notes.free = left;
        moves.extend(found.moves);
        Ok(Nullifier::of_key(&found.then.0))
    }

    fn behind(&self) -> &Behind {
        self.quoter.as_ref().expect("only a quoter asks for this")
    }

    /// An idle name must not set its next quote on a note that a command has spent or signed for.
    pub(super) fn take_used_notes_from_names(&self) {
        let idle = self.behind().board.lock().idle_notes();
        if idle.is_empty() {
            return;
        }
        let legs = self.state.receipted.iter().flat_map(|held| &held.receipt.promise.legs);
        let open = self.state.orders.iter().filter(|order| order.state().is_open());
        let used = (legs.map(|leg| leg.nullifier))
            .chain(open.flat_map(|order| order.notes().copied()))
            .chain(self.state.offers.iter().map(|open| open.offer.nullifier));
        let used = used.filter(|note| idle.contains(note)).collect();
        self.behind().board.lock().drop_idle_notes(&used);
    }

    /// Takes over the fills that a quoter of this directory has recorded, whether or not it still runs.
    /// That saves a question to the operator for each, and shows an exit how far the quotes have come.
    pub(in crate::wallet) async fn take_quoters_fills(
        &mut self,
        view: &mut View,
    ) -> Result<Labels, Error> {
        self.quoter.iter().for_each(|it| it.board.lock().forget_spent());
        let name = format!("fills-{}", chain_tag(self.rollup()));
        let fills = match Record::read_after(&self.vault, &name, self.state.fills_taken) {
            // The wallet finds the trades by itself, and only a quoter needs their numbers.
            Err(VaultError::Damaged(_)) => Vec::new(),
            read => read?,
        };
        let Some(last) = fills.last().map(|fill| fill.sequence) else {
            return Ok(Labels::default());
        };
        let held: HashSet<_> = self.state.receipted.iter().map(|held| held.event.id).collect();
        let (mut tags, mut times) = (HashMap::new(), HashMap::new());
        for RecordedFill { order: id, market, unix_ms, fill, leg, .. } in
            fills.into_iter().filter(|it| it.voids.is_none())
        {
            tags.extend(id.map(|id| (fill.spent, OrderTag { id, market })));
            // One that the wallet found first got its time then, if it has a true one.
            times.extend(leg.map(|_| (fill.spent, unix_ms)));
            if let Some((receipt, leg)) =
                fill.receipt.zip(leg).filter(|_| !held.contains(&fill.spent))
            {
                // A false receipt is noted where it is found.
                let _ = self.record_new(view, receipt, vec![leg], None).await;
            }
        }
        self.state.fills_taken = last;
        let labels = Labels { tags, times };
        self.label(&labels);
        Ok(labels)
    }

    pub(in crate::wallet) fn label(&mut self, Labels { tags, times }: &Labels) {
        if !tags.is_empty() {
            self.attribute(tags);
            self.date_as_recorded(times);
        }
    }

    /// Gives fills the record's times, in place of any that the wallet took by itself a moment apart.
    pub(super) fn date_as_recorded(&mut self, times: &HashMap<Nullifier, u64>) {
        let state = &mut self.state;
        let receipted = state.receipted.iter_mut().map(|held| (held.event.id, &mut held.unix_ms));
        let closed = state.history.recent.iter_mut().map(|it| (it.event.id, &mut it.unix_ms));
        for (spent, unix_ms) in receipted.chain(closed) {
            *unix_ms = times.get(&spent).copied().or(*unix_ms);
        }
    }

    /// The quoter's stream, which the wallet uses in place of one of its own to the first exchange.
    pub(in crate::wallet) fn quoters_client(
        &self,
    ) -> Option<Result<ExchangeClient, ExchangeError>> {
        let client = self.quoter.as_ref()?.client.borrow().clone();
        Some(client.ok_or_else(|| ExchangeError::Unreachable("no member answers".into())))
    }

    /// The exchange that has the quoter's quotes, from the first call that is about to set one.
    pub(in crate::wallet) fn quoted_at(&self) -> Option<ExchangeClient> {
        self.quoter.as_ref().filter(|it| it.board.lock().has_names())?.client.borrow().clone()
    }

    /// Whether an earlier quoter's quotes may stand on some exchange, or only that knows how a call ended.
    pub(in crate::wallet) fn needs_earlier_exchanges(&self, view: &View) -> bool {
        self.quoter.as_ref().map(|it| it.board.lock()).is_some_and(|board| {
            board.leftovers_expiry >= Some(view.height())
                || board.calls.awaits_repeat(view.height())
        })
    }

    /// Fails if a switch has fired since the call arrived, so that it pays for no move in vain.
    pub(in crate::wallet) fn check_switches(&self, market: Market) -> Result<(), Error> {
        let admit =
            |it: &Behind| it.board.lock().switches.admit(it.arrival, Placing::Orders, market);
        self.quoter.as_ref().map(admit).transpose().map(drop)
    }

    /// [`Self::check_switches`], for an order that may be on another exchange than the quotes.
    pub(in crate::wallet) fn check_switches_at(
        &self,
        client: &ExchangeClient,
        market: Market,
    ) -> Result<(), Error> {
        let admit =
            |it: &Behind| it.board.lock().switches.admit_at(client.exchange(), it.arrival, market);
        self.quoter.as_ref().map(admit).transpose().map(drop)
    }

    /// Has `send` put an order into the stream, wholly before or after any switch that fires.
    pub(in crate::wallet) fn past_switches<T>(
        &self,
        client: &ExchangeClient,
        (id, market): (OrderId, Market),
        send: impl FnOnce(&ExchangeClient) -> T,
    ) -> Result<T, Error> {
        let Some(Behind { board, arrival, .. }) = &self.quoter else {
            return Ok(send(&client.as_of(None)));
        };
        board.lock().past_switches(*arrival, client, (id, market), send)
    }

    pub(in crate::wallet) fn is_quote(&self, order: OrderId) -> bool {
        self.quoter.as_ref().is_some_and(|it| it.board.lock().is_quote(order))
    }

    pub(in crate::wallet) fn notes_in_quotes(&self) -> HashSet<Nullifier> {
        self.quoter.as_ref().map(|it| it.board.lock().reserved()).unwrap_or_default()
    }
}

/// A note that holds more than its quote lasts through more fills and changes of price, but keeps those
/// funds from other quotes. So refills together take a quarter of what is spare, and first notes, most
/// of which will never trade, far less.
fn with_room(rollup: &Rollup, wanted: &[Wanted], free: &Totals) -> Vec<(LimitOrder, usize)> {
    const TIMES_MAX: u128 = 64;
    let mut needed = Totals::new();
    for Wanted { order, .. } in wanted {
        let (give, _) = order.side.give_and_get(order.size, order.total().unwrap_or(0));
        *needed.entry(order.assets().0).or_default() += u128::from(give);
    }
    let held = |asset| free.get(&asset).map_or(0, |units| *units);
    let fill_cost = u128::from(fee_share(rollup.flat_fee()).units().unsigned_abs().max(1));
    let roomy = |&Wanted { order, links, is_refill, .. }: &Wanted| {
        let (give, size, parts) =
            (order.assets().0, u128::from(order.size), if is_refill { 4 } else { 256 });
        let spare = held(give).saturating_sub(needed[&give]);
        let share = size.saturating_mul(spare) / needed[&give].max(1);
        let more = match order.side {
            // An ask gives the same at any price, so only room for a whole second one is of use.
            Side::Sell if !is_refill => share / parts / size.max(1) * size,
            _ => (share / parts).max(share.min(size) / 4),
        };
        let more = more.min((TIMES_MAX - 1) * size);
        let affordable = held(Asset::FEE) / wanted.len() as u128 / fill_cost;
        let more_links = (affordable / parts).max((affordable / 8).min(LINKS_FEW.into()));
        let size = (size + more).try_into().unwrap_or(u64::MAX);
        (LimitOrder { size, ..order }, links.max(more_links.min(LINKS_MAX as u128) as usize))
    };
    wanted.iter().map(roomy).collect()
}
