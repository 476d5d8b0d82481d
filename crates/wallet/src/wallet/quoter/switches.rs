//! Whether a call may still place anything. Every order and quote asks just before it is sent.
//!
//! A switch that has fired stops all calls that arrived before, however long they have waited.

use std::collections::BTreeMap;
use std::time::Instant;

use veil_api::exchange::{CancelOnDisconnect, ExchangeId, LeaseId, Market, Sweep};

use crate::Error;

/// When a call reached the quoter's machine.
#[derive(Clone, Copy)]
pub(in crate::wallet) struct Arrival {
    pub at: Instant,
    /// When its caller connected.
    pub connected: Instant,
    /// It places nothing after this.
    pub until: Option<Instant>,
    /// The latest that the quoter had heard of. After a later one, the exchange takes nothing of it.
    pub sweep: Option<Sweep>,
}

/// What a call places, or a cancel stops.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::wallet) enum Placing {
    Quotes,
    /// Stopping these stops quotes too.
    Orders,
}

#[derive(Default)]
pub(super) struct Switches {
    /// When each kind was last cancelled, in one market or in all.
    stops: BTreeMap<(Placing, Option<Market>), Instant>,
    /// When the dead man's timer runs out.
    timer: Option<Instant>,
    /// How many have asked for cancel on disconnect.
    holders: usize,
    lease: Option<CancelOnDisconnect>,
    /// Those at other exchanges, which end with that one.
    other_leases: BTreeMap<ExchangeId, CancelOnDisconnect>,
    /// Whether the present holders have had one.
    was_leased: bool,
    /// The calls that had arrived by then are those of a session that has ended.
    last_lapse: Option<Instant>,
}

impl Switches {
    /// The lease to send under, if the call may go on.
    pub fn admit(
        &self,
        call: Arrival,
        placing: Placing,
        market: Market,
    ) -> Result<Option<LeaseId>, Error> {
        let is_late = call.until.is_some_and(|until| until < Instant::now());
        if is_late || self.has_stopped(call.at, placing, market) {
            return Err(Error::CancelledMeanwhile);
        }
        match (self.lease(), self.holders) {
            _ if self.last_lapse >= Some(call.at) => Err(Error::Disconnected),
            (Some(lease), _) => Ok(Some(lease.id())),
            (None, 1..) => Err(Error::NoLease),
            // A caller that was there at the lapse may not have noticed it yet.
            (None, 0) if self.last_lapse >= Some(call.connected) => Err(Error::Disconnected),
            (None, 0) => Ok(None),
        }
    }

    /// [`Self::admit`], for an order that may be for another exchange than the quotes.
    pub fn admit_at(
        &self,
        exchange: ExchangeId,
        call: Arrival,
        market: Market,
    ) -> Result<Option<LeaseId>, Error> {
        let admitted = self.admit(call, Placing::Orders, market)?;
        admitted.map(|_| Ok(self.lease_at(exchange).ok_or(Error::NoLease)?.id())).transpose()
    }

    /// Whether a cancel or the timer has ended such orders `since` then.
    fn has_stopped(&self, since: Instant, placing: Placing, market: Market) -> bool {
        let stopped = |kind| {
            let markets = [None, Some(market), Some(market.inverse())];
            markets.iter().any(|market| self.stops.get(&(kind, *market)) >= Some(&since))
        };
        let timer_fired = self.timer.is_some_and(|due| (since..Instant::now()).contains(&due));
        stopped(placing) || stopped(Placing::Orders) || timer_fired
    }

    pub fn stop(&mut self, placing: Placing, market: Option<Market>) {
        self.stops.insert((placing, market), Instant::now());
    }

    pub fn set_timer(&mut self, due: Option<Instant>) {
        if let Some(fired) =
            std::mem::replace(&mut self.timer, due).filter(|it| *it <= Instant::now())
        {
            let stop = self.stops.entry((Placing::Orders, None)).or_insert(fired);
            *stop = fired.max(*stop);
        }
    }

    pub fn add_holder(&mut self) {
        self.holders += 1;
    }

    pub fn remove_holder(&mut self) {
        self.holders -= 1;
        if self.holders == 0 && std::mem::take(&mut self.was_leased) {
            self.lapse();
        }
    }

    pub fn lease(&self) -> Option<&CancelOnDisconnect> {
        self.lease.as_ref().filter(|lease| !lease.has_lapsed())
    }

    pub fn lease_at(&self, exchange: ExchangeId) -> Option<&CancelOnDisconnect> {
        let first = self.lease().filter(|lease| lease.client().exchange() == exchange);
        first.or(self.other_leases.get(&exchange).filter(|lease| !lease.has_lapsed()))
    }

    /// Takes note of a lapse.
    pub fn needs_lease(&mut self) -> bool {
        if self.lease.as_ref().is_some_and(CancelOnDisconnect::has_lapsed) {
            self.lapse();
        }
        self.holders > 0 && self.lease.is_none()
    }

    /// Returns it, unless its holders have gone meanwhile.
    pub fn take_lease(&mut self, lease: CancelOnDisconnect) -> Option<&CancelOnDisconnect> {
        self.was_leased = self.holders > 0;
        self.lease = self.was_leased.then_some(lease);
        self.lease.as_ref()
    }

    /// The same, for one at another exchange.
    pub fn take_other_lease(&mut self, lease: CancelOnDisconnect) -> Option<&CancelOnDisconnect> {
        self.lease()?;
        let exchange = lease.client().exchange();
        self.other_leases.insert(exchange, lease);
        self.other_leases.get(&exchange)
    }

    /// When the last session ended, if no other has begun.
    pub fn left_unguarded(&self) -> Option<Instant> {
        self.last_lapse.filter(|_| self.holders == 0)
    }

    fn lapse(&mut self) {
        (self.lease, self.last_lapse) = (None, Some(Instant::now()));
        self.other_leases.clear();
    }
}
