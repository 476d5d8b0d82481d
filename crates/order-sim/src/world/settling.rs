//! Ends all faults, and checks that every device then agrees with the log.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use veil_desk::Status;
use veil_market::{OperatorCommand, OrderId};
use veil_orders::Rollup;
use veil_protocol::Asset;

use super::state::{Device, Weather, World};
use crate::chain::FLAT_FEE;
use crate::referee::owned;
use crate::trace::trace;

/// A desk searches for what an exchange has hidden once a minute.
const CALM: Duration = Duration::from_secs(75);

impl World {
    pub fn settle(&mut self) {
        self.weather = Weather::default();
        self.set_gateways_up(true);
        if !self.log.is_up {
            self.set_sequencers_up(true);
        }
        for exchange in self.chain.exchanges.clone() {
            self.set_lying(exchange, false);
            self.set_exchange_up(exchange, true);
        }
        self.decide_break();
        let devices = Vec::from_iter((0..self.devices.len()).map(Device));
        for device in devices.iter().copied() {
            self.start(device);
            self.set_online(device, true);
        }
        self.run(CALM);
        // Something may be ending just now.
        while devices.iter().any(|device| !self.is_quiet(*device)) {
            assert!(
                self.now
                    < self.calls.values().map(|made| made.deadline).max().unwrap_or_default()
                        + 10 * CALM,
                "a desk never comes to rest"
            );
            for order in devices.iter().flat_map(|device| self.desk(*device).orders()) {
                trace(self.now, || {
                    (order.status == Status::Unknown).then(|| format!("{} is unknown", order.id))
                });
            }
            self.run(Duration::from_millis(137));
        }
        self.check();
        devices.into_iter().for_each(|device| self.check_device(device));
    }

    /// The operator ends the orders after a restore. Otherwise their owners resume them, as the operator
    /// did in the logs of the earlier levels.
    pub fn decide_break(&mut self) {
        if self.referee.is_undecided_restore {
            self.operate(OperatorCommand::End(self.era()));
        } else if self.log.memory.table.level() < 3 {
            self.operate(OperatorCommand::Resume(self.era()));
        } else {
            (0..self.devices.len()).map(Device).for_each(|device| self.resume_orders(device));
        }
        self.commit();
        self.referee.is_undecided_restore &= !self.log.is_up;
    }

    fn resume_orders(&mut self, device: Device) {
        let orders = self.devices[device.0].desk.iter().flat_map(|desk| desk.orders());
        let suspended = orders.filter(|order| order.status == Status::Suspended);
        let suspended = Vec::from_iter(suspended.map(|order| order.id));
        if !suspended.is_empty() {
            let request_id = format!("resume {}", self.next_number());
            self.call(device, &request_id, veil_desk::Wish::Resume(suspended));
        }
    }

    /// Checks what must hold at any time.
    pub fn check(&self) {
        self.testimony.check(&self.referee);
        for made in self.calls.values().filter(|made| made.answered.is_none()) {
            let host = &self.devices[made.device.0];
            assert!(
                host.start != made.asked.start || self.now <= made.deadline + host.sync_time,
                "a call has no outcome"
            );
        }
    }

    /// The base units that each of the trader's open rows may still trade, by the ids that desks show.
    pub fn open_orders(&self, device: Device) -> BTreeMap<OrderId, u64> {
        let rows = self
            .referee
            .open_rows()
            .filter(|(_, row)| row.ticket.trader == self.trader_of(device).key);
        rows.map(|(_, row)| (owned(&row.ticket).1, row.ticket.order.size - row.progress.filled))
            .collect()
    }

    fn is_quiet(&self, device: Device) -> bool {
        let desk = self.desk(device);
        let is_soon_over = |(_, row): (_, &crate::referee::KnownRow)| {
            row.ticket.deadline < self.time() + Duration::from_secs(1)
        };
        desk.is_up_to_date()
            && desk.orders().all(|order| order.status != Status::Unknown)
            && !self.referee.open_rows().any(is_soon_over)
            && self.time() > self.referee.last_end + Duration::from_millis(50)
    }

    fn check_device(&self, device: Device) {
        let desk = self.desk(device);
        let trader = self.trader_of(device);
        let real = self.referee.fills.get(&trader.key).cloned().unwrap_or_default();
        let saved = self.fills(device);
        assert!(
            saved.iter().zip(1..).all(|(fill, number)| fill.sequence == number),
            "the fills' numbers have a gap"
        );
        let counted = BTreeMap::from_iter(
            saved.iter().map(|fill| (fill.nullifier, (fill.gave, fill.got, fill.fee))),
        );
        assert!(saved.len() == counted.len(), "a fill was counted twice");
        assert!(counted == real, "a device has {} of {} fills", counted.len(), real.len());

        let mut funds = trader.funds.clone();
        let mut add = |asset, amount: i128| *funds.entry(asset).or_default() += amount;
        for (gave, got, fee) in real.values() {
            add(gave.asset, -i128::from(gave.amount));
            add(got.asset, got.amount.into());
            add(Asset::FEE, -i128::from(*fee));
        }
        let is_own = |spends: &[veil_protocol::Spend]| {
            spends.iter().all(|spend| {
                trader.actions.contains(&spend.nullifier) && !real.contains_key(&spend.nullifier)
            })
        };
        let actions =
            self.log.memory.rollup.placed().iter().filter(|(action, _)| is_own(action.spends()));
        add(Asset::FEE, -(actions.count() as i128) * i128::from(FLAT_FEE));
        for (asset, amount) in funds {
            assert!(desk.balance(asset).total as i128 == amount, "a device's balance is wrong");
        }
        for (held, _) in desk.notes() {
            assert!(
                self.log.memory.rollup.is_live(&held.note.commitment()).expect("memory works"),
                "a device has a spent note"
            );
        }
        let shown = BTreeSet::from_iter(desk.orders().map(|order| order.id));
        assert!(
            shown.iter().eq(self.open_orders(device).keys()),
            "a device's open orders are not the log's"
        );
        if shown.is_empty() {
            assert!(
                desk.balances().iter().all(|balance| balance.in_orders == 0),
                "funds are held for no order"
            );
        }
    }
}
