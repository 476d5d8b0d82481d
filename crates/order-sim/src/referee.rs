//! Keeps its own account of the log from what goes in and comes out, and checks invariants 1 to 5.

use std::collections::{BTreeMap, BTreeSet};

use veil_desk::Traded;
use veil_market::{
    Answer, Cause, Decline, Ended, Event, ExchangeId, Moment, Open, OrderFill, OrderId, Pair,
    Progress, Reply, Row, RowId, Side, TICKET_LIFETIME, Term, Ticket, Time,
};
use veil_orders::{Audience, Sender};
use veil_protocol::{Nullifier, PublicKey, Slot, TicketHash};

/// A trader, and the id under which its desk shows an order.
pub(crate) type Owned = (PublicKey, OrderId);

#[derive(Default)]
pub(crate) struct Referee {
    pub rows: BTreeMap<RowId, KnownRow>,
    pub orders: BTreeMap<Owned, KnownOrder>,
    /// Each trader's fills, with what they gave, got and paid.
    pub fills: BTreeMap<PublicKey, BTreeMap<Nullifier, (Slot, Slot, u64)>>,
    pub barred: BTreeSet<RowId>,
    pub restores: usize,
    pub is_undecided_restore: bool,
    pub last_end: Time,
    /// The key of the note that each signed ticket stands on.
    keys: BTreeMap<[u32; 8], PublicKey>,
    holders: BTreeMap<PublicKey, RowId>,
    declined: BTreeSet<[u32; 8]>,
    /// Each has the nonce of its request.
    sweeps: Vec<(PublicKey, Option<Pair>, u64, Time)>,
    /// The starts that have sent each sweep, by its nonce.
    pub sweepers: BTreeSet<(u64, u64)>,
    terms: BTreeMap<ExchangeId, Term>,
    /// The rows that were open at the last backup.
    backup: BTreeSet<RowId>,
}

pub(crate) struct KnownRow {
    pub ticket: Ticket,
    hash: TicketHash,
    pub progress: Progress,
    /// It has no cause if a restore has lost it.
    pub end: Option<Option<Cause>>,
    is_suspended: bool,
}

impl KnownRow {
    pub fn is_lost(&self) -> bool {
        self.end == Some(None)
    }
}

#[derive(Default)]
pub(crate) struct KnownOrder {
    pub traded: Traded,
    pub rows: Vec<RowId>,
}

/// A desk puts an order's generation in the upper half of `attempt`, and adds it to the id.
pub(crate) fn owned(ticket: &Ticket) -> Owned {
    (ticket.trader, OrderId(ticket.id.0.wrapping_sub((ticket.attempt >> 16 & 0x7fff).into())))
}

fn words(hash: TicketHash) -> [u32; 8] {
    let words = hash.0.words();
    std::array::from_fn(|at| words.get(at).copied().unwrap_or(0))
}

impl Referee {
    /// Whether the log has gone back to a backup, and so may have forgotten what it said.
    pub fn has_restored(&self) -> bool {
        self.restores > 0
    }

    pub fn see_signed(&mut self, open: &Open) {
        self.keys.insert(words(open.ticket_hash()), open.signed.order.head.key);
    }

    /// A plain action that spends notes with these keys has got a receipt.
    pub fn see_action(&self, keys: impl IntoIterator<Item = PublicKey>) {
        for key in keys {
            assert!(!self.holders.contains_key(&key), "invariant 2: a move spent a held note");
        }
    }

    /// `parcels` has the exchange and the term of each parcel in the entry.
    pub fn see_entry(
        &mut self,
        moment: Moment,
        events: &[(Audience, Event)],
        parcels: &[(ExchangeId, Term)],
    ) {
        let is_current =
            |(exchange, term): &&(ExchangeId, Term)| self.terms.get(exchange) == Some(term);
        let leading =
            Vec::from_iter(parcels.iter().filter(is_current).map(|(exchange, _)| *exchange));
        for (audience, event) in events {
            match (event, audience) {
                (Event::Answer(Answer::Open(row)), _) => self.see_open(row, moment),
                (Event::Answer(Answer::Ended(ended)), _) => self.see_end(ended),
                (Event::Answer(Answer::Declined { ticket, reason, .. }), _) => {
                    let may_have_opened = matches!(reason, Decline::Late | Decline::OtherEra);
                    self.declined.extend((!may_have_opened).then(|| words(*ticket)));
                }
                (
                    Event::Answer(Answer::Replied {
                        trader,
                        nonce,
                        reply: Reply::Swept { market, at, .. },
                    }),
                    _,
                ) => {
                    self.sweeps.push((*trader, *market, *nonce, *at));
                }
                (Event::Traded(trade), _) => {
                    [&trade.maker, &trade.taker]
                        .into_iter()
                        .for_each(|fill| self.see_fill(fill, moment, &leading));
                }
                (Event::Claimed { term, .. }, Audience::Only(Sender::Exchange(exchange))) => {
                    self.terms.insert(*exchange, *term);
                }
                (Event::Break, _) => {
                    self.terms.clear();
                    self.rows.values_mut().for_each(|row| row.is_suspended = true);
                }
                (Event::Resumed, _) => {
                    self.rows.values_mut().for_each(|row| row.is_suspended = false)
                }
                _ => {}
            }
        }
    }

    pub fn open_rows(&self) -> impl Iterator<Item = (&RowId, &KnownRow)> {
        self.rows.iter().filter(|(_, row)| row.end.is_none())
    }

    pub fn back_up(&mut self) {
        self.backup = self.open_rows().map(|(id, _)| *id).collect();
    }

    /// The backup's rows are there again, and the later ones are lost.
    pub fn restore(&mut self, now: Time) {
        self.sweeps.iter_mut().for_each(|(.., at)| *at = now.min(*at));
        self.restores += 1;
        self.is_undecided_restore = true;
        self.holders.clear();
        self.barred.clear();
        for (id, row) in &mut self.rows {
            row.end = if self.backup.contains(id) { None } else { Some(row.end.flatten()) };
            self.holders.extend(
                self.keys
                    .get(&words(row.hash))
                    .filter(|_| row.end.is_none())
                    .map(|key| (*key, *id)),
            );
        }
    }

    fn see_open(&mut self, row: &Row, moment: Moment) {
        let ticket = row.ticket;
        let id = row.ticket.row_id();
        if let Some(known) = self.rows.get_mut(&id).filter(|known| known.hash == row.ticket_hash) {
            known.is_suspended &= row.is_suspended;
            return assert!(known.end.is_none(), "invariant 4: an ended row is open again");
        }
        let is_lost =
            |known: &KnownRow| known.ticket.era != moment.era && known.progress.fills == 0;
        assert!(self.rows.get(&id).is_none_or(is_lost), "invariant 3: a second order has one id");
        assert!(!self.barred.contains(&id), "invariant 3: a barred id opened");
        assert!(
            !self.declined.contains(&words(row.ticket_hash)),
            "invariant 4: a declined ticket opened"
        );
        let is_young = ticket.era == moment.era
            && moment.time <= ticket.open_by.min(ticket.as_of + TICKET_LIFETIME);
        assert!(is_young, "invariant 4: an old ticket opened");
        assert!(
            !self.is_swept(&ticket, |at| ticket.as_of < at),
            "invariant 4: a swept ticket opened"
        );
        if let Some(key) = self.keys.get(&words(row.ticket_hash)) {
            assert!(self.holders.insert(*key, id).is_none(), "invariant 2: two rows hold one note");
        }
        self.orders.entry(owned(&ticket)).or_default().rows.push(id);
        let hash = row.ticket_hash;
        let progress = Progress { fills: 0, filled: 0, value: 0, fees: 0, ..row.progress };
        self.rows.insert(id, KnownRow { ticket, hash, progress, end: None, is_suspended: false });
    }

    fn is_swept(&self, ticket: &Ticket, is_in_time: impl Fn(Time) -> bool) -> bool {
        self.sweeps_of(ticket).any(|(_, at)| is_in_time(at))
    }

    /// The same for the sweeps that this `start` of a device has not sent.
    pub fn is_swept_elsewhere(
        &self,
        ticket: &Ticket,
        start: u64,
        is_in_time: impl Fn(Time) -> bool,
    ) -> bool {
        self.sweeps_of(ticket)
            .any(|(nonce, at)| is_in_time(at) && !self.sweepers.contains(&(nonce, start)))
    }

    /// The nonce and the time of each sweep of the ticket's trader and market.
    fn sweeps_of(&self, ticket: &Ticket) -> impl Iterator<Item = (u64, Time)> {
        self.sweeps.iter().filter_map(|(trader, market, nonce, at)| {
            let covers = market.is_none_or(|market| market == ticket.order.market.pair());
            (*trader == ticket.trader && covers).then_some((*nonce, *at))
        })
    }

    fn see_end(&mut self, ended: &Ended) {
        let id = RowId::of(&ended.trader, ended.id);
        if ended.dated.is_none() {
            assert!(
                self.rows.get(&id).is_none_or(|row| row.end.is_some()),
                "invariant 3: an open id was barred"
            );
            self.barred.insert(id);
            return;
        }
        let row = self.rows.get_mut(&id).expect("invariant 3: an order ended that never opened");
        self.last_end = self.last_end.max(ended.ended);
        let cause = row.end.replace(Some(ended.cause)).flatten();
        assert!(
            cause.is_none_or(|first| first == ended.cause),
            "invariant 3: an id has two outcomes"
        );
        if let Some(key) =
            self.keys.get(&words(row.hash)).filter(|key| self.holders.get(key) == Some(&id))
        {
            self.holders.remove(key);
        }
    }

    fn see_fill(&mut self, fill: &OrderFill, moment: Moment, leading: &[ExchangeId]) {
        let id = RowId::of(&fill.trader, fill.id);
        let ticket = self.rows.get(&id).expect("invariant 1: a fill has no row").ticket;
        assert!(
            !self.is_swept(&ticket, |at| ticket.as_of < at && at < moment.time),
            "invariant 4: a swept row traded"
        );
        let row = self.rows.get_mut(&id).expect("it was just read");
        assert!(
            row.end.is_none() && moment.time <= ticket.deadline,
            "invariant 1: an ended row traded"
        );
        assert!(
            leading.contains(&ticket.exchange),
            "invariant 1: a fill is not of the latest term"
        );
        assert!(!row.is_suspended, "invariant 5: a suspended row traded");
        let before = std::mem::replace(&mut row.progress, fill.after);
        assert!(fill.after.filled <= ticket.order.size, "a row traded over its size");

        let base =
            Slot { asset: ticket.order.market.base, amount: fill.after.filled - before.filled };
        let quote =
            Slot { asset: ticket.order.market.quote, amount: fill.after.value - before.value };
        let limit = ticket.order.price.value(base.amount, ticket.order.side.opposite());
        let is_within = if ticket.order.side == Side::Buy {
            u128::from(quote.amount) <= limit + 1
        } else {
            u128::from(quote.amount) + 1 >= limit
        };
        assert!(is_within, "a row traded beyond its price");
        let (gave, got) = ticket.order.side.give_and_get(base, quote);
        let fee = fill.after.fees - before.fees;
        self.fills.entry(fill.trader).or_default().insert(fill.leg.nullifier(), (gave, got, fee));
        let traded = &mut self.orders.entry(owned(&ticket)).or_default().traded;
        traded.gave = Slot { amount: traded.gave.amount + gave.amount, ..gave };
        traded.got = Slot { amount: traded.got.amount + got.amount, ..got };
        traded.fills += 1;
        traded.fees += fee;
    }

    /// Whether some row of the order may still trade.
    pub fn is_open(&self, order: &Owned) -> bool {
        let mut rows = self.orders.get(order).into_iter().flat_map(|order| &order.rows);
        rows.any(|id| self.rows[id].end.is_none())
    }
}
