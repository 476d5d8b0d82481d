//! Asks exchanges how other devices' quotes stand.

use veil_market::{ExchangeId, OrderId, Row, Setting, ToExchange};

use super::state::Desk;
use crate::call::Status;
use crate::order::{Order, Sight};
use crate::pace::Chase;

impl Desk {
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
