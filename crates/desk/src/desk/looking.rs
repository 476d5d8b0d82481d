//! Asks exchanges how other devices' quotes stand, and for prices that they have held back.

use std::time::Duration;

use veil_market::{ExchangeId, OrderId, Pair, Row, Setting, ToExchange};

use super::state::{Desk, Inquiry, Link};
use crate::call::Status;
use crate::io::Stream;
use crate::order::{Order, Sight};
use crate::pace::Chase;

const INQUIRY_GAP: Duration = Duration::from_millis(250);

impl Desk {
    /// Whether `exchange` is so crowded that the prices which it sends unasked may be old.
    pub fn are_prices_delayed(&self, exchange: ExchangeId) -> bool {
        self.links.get(&exchange).is_some_and(|link| link.rationed_until > self.now)
    }

    /// Whether the prices of `pair` are no older than a call that `arrived` then. If not, it asks.
    pub fn has_fresh_prices(
        &mut self,
        exchange: ExchangeId,
        pair: Pair,
        arrived: Duration,
    ) -> bool {
        let Some(link) = self.links.get_mut(&exchange) else {
            return true;
        };
        let inquiry = link.inquiries.entry(pair).or_default();
        let is_fresh = inquiry.answered >= Some(arrived);
        if !is_fresh && inquiry.pace.take(self.now, INQUIRY_GAP).is_some() {
            self.tell_leader(exchange, ToExchange::Price(pair));
        }
        is_fresh
    }

    pub(super) fn take_priced(&mut self, stream: Stream, pair: Pair) {
        let answered = Some(self.now);
        if let Some(inquiry) =
            self.link_led_by(stream).and_then(|link| link.inquiries.get_mut(&pair))
        {
            *inquiry = Inquiry { answered, ..Inquiry::default() };
        }
    }

    pub(super) fn link_led_by(&mut self, stream: Stream) -> Option<&mut Link> {
        self.links.get_mut(&stream.exchange).filter(|link| link.leader == Some(stream.member))
    }

    pub(super) fn chase_sight(&mut self, order: &mut Order) {
        let sight = &mut order.work.sight;
        if sight.awaited_until.take_if(|until| *until <= self.now).is_some() {
            sight.status = Some(Status::Unknown);
        }
        if sight.awaited_until.is_some() && order.work.chases.take(Chase::Set, self.now).is_some() {
            self.tell_leader(order.wanted.exchange, ToExchange::Look(order.log_id()));
        }
    }

    pub(super) fn take_sight(&mut self, from: ExchangeId, id: OrderId, setting: Option<Setting>) {
        let Some(order) = self.orders.stir_by_log_id(id) else { return };
        let is_its_row = |row: &&Row| (row.ticket.exchange, row.ticket.id) == (from, id);
        let Some(row) = order.open_row().filter(is_its_row).filter(|_| order.is_foreign_quote())
        else {
            return;
        };
        let signed = row.ticket.order;
        let setting = setting.filter(|setting| {
            (1..=signed.size).contains(&setting.total)
                && signed.improved_to(setting.price).is_some()
        });
        let status = if setting.is_some() { Status::Open } else { Status::OffBook };
        order.work.sight = Sight { awaited_until: None, status: Some(status), setting };
    }
}
