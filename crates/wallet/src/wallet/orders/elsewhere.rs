//! Finding the orders that another folder of the phrase has placed.
//!
//! A request with an id chooses the start of its order's id, which an exchange lists for a while. The
//! first link of each chain has a tag of that, so an order that has traded can be found for ever.

use std::collections::HashSet;

use futures::future::join_all;
use veil_api::exchange::{
    ExchangeClient, ExchangeError, Kind, LimitOrder, Market, OrderId, Rate, Rejection, Report, Side,
};
use veil_protocol::{Asset, Nullifier, PublicKey, Receipt, hash_of};

use super::ids::CHECK_BITS;
use super::visits::within;
use super::{Order, OrderState, Tracked, Venue};
use crate::mark::ChainTag;
use crate::recovery::Succession;
use crate::wallet::entries::Link;
use crate::wallet::exposure::Exposure;
use crate::wallet::notes::Notes;
use crate::wallet::view::View;
use crate::wallet::{Amount, Error, Limit, OrderRequest, ReplaceRequest, Wallet};
use crate::{Activity, Event, Mark, OwnedNote, Swap};

/// An order that never arrived uses its id up. A request has no more, as each one makes it likelier that
/// a new request is taken for one that has traded.
const ATTEMPTS: u64 = 4;

/// What a request says of its order.
pub(super) struct Sought {
    market: Market,
    side: Side,
    kind: Kind,
    size: Option<u64>,
    price: Option<Rate>,
}

type Fill = (Nullifier, Swap, Option<Receipt>);

impl Wallet {
    /// What the id of the running intent's next order is made of.
    pub(super) fn next_order_number(&self) -> Result<u64, Error> {
        if self.intent().id.is_none() {
            return Ok(rand::random());
        }
        let is_free = |id: &OrderId| !self.state.orders.iter().any(|it| are_alike(it.id, *id));
        self.chosen_ids().into_iter().find(is_free).map(|id| id.0).ok_or(Error::OutOfAttempts)
    }

    pub(super) fn chain_tag(&self, id: OrderId) -> ChainTag {
        let hash = hash_of("veil/chain-tag", &(&self.seed, id.0 >> CHECK_BITS));
        *hash.first_chunk().expect("a hash is longer")
    }

    /// Remembers the tag of each of these fills that starts a chain which was not signed here.
    pub(in crate::wallet) fn note_filled_elsewhere(
        &mut self,
        trail: &[Succession],
        events: &[Event],
    ) {
        let trades = events.iter().filter(|it| matches!(it.activity, Activity::Trade(_)));
        let traded: HashSet<_> = trades.map(|trade| trade.id).collect();
        for Succession { leg, .. } in trail {
            if let Some(tag) = Mark::chain_in(&self.seed, &leg.key, &leg.salt)
                && traded.contains(&Nullifier::of_key(&leg.key))
                && self.state.signatures.expiry_of(leg).is_none()
            {
                self.state.elsewhere.chains.insert(tag);
            }
        }
    }

    pub(super) fn replacement(
        &self,
        ReplaceRequest { order, size, price }: ReplaceRequest,
    ) -> Sought {
        let old = self.tracked(order).expect("its intent needs it");
        let LimitOrder { market, side, kind, .. } = old.terms;
        Sought { market, side, kind, size, price: price.or(Some(old.terms.price)) }
    }

    /// Keeps another folder from placing the request's order on any exchange but `chosen`, under `id` or
    /// an earlier one that never arrived there.
    pub(super) async fn bar_at_others(
        &mut self,
        view: &mut View,
        chosen: &ExchangeClient,
        id: OrderId,
    ) -> Result<(), Error> {
        let ids = self.chosen_ids();
        let rejected = self.state.orders.iter().filter(|it| it.state == OrderState::Rejected);
        let earlier =
            rejected.map(|it| it.id).filter(|it| ids.iter().any(|id| are_alike(*it, *id)));
        let earlier = Vec::from_iter(earlier);
        let mut others = view.exchanges();
        others.retain(|it| !ids.is_empty() && it.exchange() != chosen.exchange());
        let mut silence = view.silent_exchange().cloned();
        for &id in earlier.iter().chain([&id]) {
            let answers = join_all(others.iter().map(|client| within(client.resolve(id)))).await;
            for (client, answer) in others.iter().zip(answers) {
                match answer {
                    Ok(report) => {
                        let absorbed = self.absorb(view, client, &Report { id, ..report }).await;
                        absorbed.map_err(|cause| Error::MaybePlacedElsewhere(cause.into()))?;
                        self.tracked_mut(id).expect("it was just absorbed").venue =
                            Venue::of(client);
                        return Err(Error::PlacedElsewhere);
                    }
                    Err(ExchangeError::Rejected(Rejection::NoSuchOrder)) => {}
                    Err(error) => silence = Some(error),
                }
            }
        }
        // One that is silent must not stop trading on the rest. But an earlier id may have been barred
        // by a folder that then placed it there.
        match silence.filter(|_| !earlier.is_empty()) {
            Some(silence) => Err(Error::MaybePlacedElsewhere(Error::from(silence).into())),
            None => Ok(()),
        }
    }

    /// Whether another folder may have the running request's order on a silent exchange, and on one of
    /// `notes` that holds `asset`.
    pub(super) fn may_back_request(&self, notes: &Notes, asset: Asset) -> bool {
        let is_ordered = |note: &OwnedNote| {
            self.state.exposures.of(&note.nullifier()) == Some(Exposure::OrderedElsewhere)
        };
        self.intent().id.is_some()
            && notes.maybe_ordered.iter().any(|note| is_ordered(note) && note.held(asset) > 0)
    }

    /// Asks the exchanges about the fills that have no order, unless they have been asked since the latest.
    pub(in crate::wallet) async fn name_fills(&mut self, view: &mut View) -> Result<(), Error> {
        // A quoter follows every exchange itself.
        let unnamed = self.latest_unnamed_fill().filter(|_| self.quoter.is_none());
        if unnamed.is_none() || unnamed == self.state.elsewhere.unnamed {
            return Ok(());
        }
        let known = self.state.orders.len();
        let asked = self.absorb_others(view, None).await;
        self.attribute_fills();
        // Other devices' old orders must not push this directory's own out.
        self.state.orders.truncate(known);
        if asked?.is_none() && !view.visits.is_empty() && view.silent_exchange().is_none() {
            self.state.elsewhere.unnamed = self.latest_unnamed_fill();
        }
        Ok(())
    }

    fn latest_unnamed_fill(&self) -> Option<Nullifier> {
        let mut receipted = self.state.receipted.iter().filter(|held| held.order.is_none());
        let receipted = receipted.rfind(|held| self.is_fill(&held.event, held.own_leg()));
        let mut closed = self.state.history.recent().iter();
        let mut closed = || closed.rfind(|it| it.link.is_some() && it.order.is_none());
        receipted.map(|held| held.event.id).or_else(|| Some(closed()?.event.id))
    }

    /// For each attempt of the running request, if that has an id.
    fn chosen_ids(&self) -> Vec<OrderId> {
        let intent = self.intent();
        let Some(id) = &intent.id else { return Vec::new() };
        let chosen_by = (&self.seed, self.rollup().chain(), id, &intent.request);
        let number = u64::from_le_bytes(hash_of("veil/request-order", &chosen_by).as_chunks().0[0]);
        let first = (number >> CHECK_BITS) / ATTEMPTS * ATTEMPTS;
        Vec::from_iter((first..first + ATTEMPTS).map(|start| OrderId(start << CHECK_BITS)))
    }

    /// Makes the running intent's own the order that another folder has placed for it, if one has.
    pub(super) async fn adopt(
        &mut self,
        view: &mut View,
        sought: Sought,
    ) -> Result<Option<Order>, Error> {
        let ids = self.chosen_ids();
        if ids.is_empty() || self.attempt()?.is_some() {
            return Ok(None);
        }
        let is_chosen = |id| ids.iter().any(|chosen| are_alike(id, *chosen));
        // The sync has found those that are open.
        for client in view.exchanges() {
            let (mut ended, _) = within(client.ended(ids[0])).await?;
            let is_news = |id| self.tracked(id).is_none_or(|own| own.state == OrderState::Rejected);
            ended.retain(|report| is_chosen(report.id) && is_news(report.id));
            self.absorb_all(view, &client, &ended).await?;
        }
        let is_it =
            |it: &&Tracked| is_chosen(it.id) && it.may_have_rested() && sought.fits(&it.terms);
        let found = match self.state.orders.iter().find(is_it) {
            Some(listed) => listed.shown(),
            None => match self.forgotten(view, &ids, &sought)? {
                Some(order) => order,
                None => return Ok(None),
            },
        };
        // Its fills may be on notes that only the operator can show.
        if view.operator.is_err() && !view.ledger.finalized.frozen {
            return Err(Error::PlacedElsewhere);
        }
        self.running.iter_mut().for_each(|running| running.repeated = true);
        Ok(Some(Order { at_market: sought.price.is_none(), ..found }))
    }

    /// The order with one of `ids`, as its fills show it.
    fn forgotten(
        &self,
        view: &View,
        ids: &[OrderId],
        sought: &Sought,
    ) -> Result<Option<Order>, Error> {
        let &Sought { market, side, kind, size, price } = sought;
        let has_traded =
            |id: &&OrderId| self.state.elsewhere.chains.contains(&self.chain_tag(**id));
        for &id in ids.iter().filter(has_traded) {
            let (fills, _) = self.fills_of(self.chain_tag(id))?;
            let amounts =
                fills.iter().map(|(_, it, _)| side.give_and_get(it.give.amount, it.get.amount));
            let (filled, value) = amounts.fold((0, 0), |(filled, value), (size, worth)| {
                (filled + u128::from(size), value + u128::from(worth))
            });
            let size = size.or(filled.try_into().ok());
            let Some((size, price)) = size.zip(price.or(Rate::new(value, filled))) else {
                continue;
            };
            let terms = LimitOrder { market, side, size, price, kind, expiry: view.height() };
            let nowhere = Venue { id: None, urls: Vec::new() };
            let mut order = Tracked::new(id, terms, nowhere, OrderState::Lost);
            for (spent, swap, receipt) in fills {
                order.count_fill(spent, swap, receipt.as_ref());
            }
            if !order.fills.is_empty() {
                return Ok(Some(order.shown()));
            }
        }
        Ok(None)
    }

    /// The fills that stand, of the chains with `tag`, and the keys that they have led to. It reads one
    /// file of the history at a time.
    pub(super) fn fills_of(&self, tag: ChainTag) -> Result<(Vec<Fill>, HashSet<PublicKey>), Error> {
        let (seed, history) = (&self.seed, &self.state.history);
        let (mut fills, mut next_keys) = (Vec::new(), HashSet::new());
        let mut follow = |event: &Event, link: Option<Link>, receipt: Option<&Receipt>| {
            let (Activity::Trade(swap), Some(Link { key, salt })) = (event.activity, link) else {
                return;
            };
            let is_later_link =
                || [Mark::Order, Mark::Immediate].iter().any(|it| salt == it.link_salt(seed, &key));
            if (next_keys.remove(&key) && is_later_link())
                || Mark::chain_in(seed, &key, &salt) == Some(tag)
            {
                let successors = seed.possible_successors(self.rollup().chain(), &key, &salt);
                next_keys.extend(successors.map(|keys| keys.key()));
                fills.push((event.id, swap, receipt.cloned()));
            }
        };
        for segment in 0..history.segments() {
            let entries = self.history_segment(segment)?;
            entries.iter().for_each(|it| follow(&it.event, it.link, it.receipt.as_ref()));
        }
        history.recent().iter().for_each(|it| follow(&it.event, it.link, it.receipt.as_ref()));
        for held in self.state.receipted.iter().filter(|held| !held.disowned) {
            follow(&held.event, held.own_leg().map(Link::of), Some(&held.receipt));
        }
        Ok((fills, next_keys))
    }
}

impl Sought {
    pub fn of(&OrderRequest { market, side, size, limit, kind, .. }: &OrderRequest) -> Self {
        let size = if let Amount::Units(units) = size { Some(units) } else { None };
        let price = if let Limit::Price(price) = limit { Some(price) } else { None };
        Self { market, side, kind, size, price }
    }

    fn fits(&self, order: &LimitOrder) -> bool {
        (self.market, self.side, self.kind) == (order.market, order.side, order.kind)
            && self.size.is_none_or(|size| size == order.size)
    }
}

fn are_alike(one: OrderId, other: OrderId) -> bool {
    one.0 >> CHECK_BITS == other.0 >> CHECK_BITS
}
