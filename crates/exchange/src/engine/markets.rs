//! The rules that the engine holds orders to.

use veil_api::exchange::{Ending, LimitOrder, Market, RuleChange, Rules};

use super::command::Settings;
use super::queue::Pair;
use super::{Engine, Serial};

impl Engine {
    pub fn settings(&self) -> Option<&Settings> {
        self.settings.as_ref()
    }

    pub fn rules(&self, market: Market) -> Option<Rules> {
        let decimals = &self.settings.as_ref()?.decimals;
        let of =
            |asset: veil_protocol::Asset| decimals.get(usize::from(asset.0)).map_or(0, |it| *it);
        let usual = || Rules::usual(market, [market.base, market.quote].map(of));
        Some(self.rules.get(&Pair::of(market)).copied().unwrap_or_else(usual))
    }

    /// Those that have been set.
    pub fn all_rules(&self) -> Vec<Rules> {
        self.rules.values().copied().collect()
    }

    pub fn has_rules(&self, market: Market) -> bool {
        self.rules.contains_key(&Pair::of(market))
    }

    pub(super) fn configure(&mut self, settings: Settings) {
        self.settings = Some(settings);
        // The upgrade has closed their streams.
        for trader in std::mem::take(&mut self.legacy_disconnects).keys() {
            self.end_all(*trader, None, Ending::Disconnected);
        }
    }

    pub(super) fn change_rules(&mut self, change: RuleChange) {
        let pair = Pair::of(change.market);
        if let Some(rules) = self.rules(change.market) {
            self.rules.insert(pair, rules.changed(change));
            self.effects.markets.push(pair);
        }
    }

    pub(super) fn is_halted(&self, pair: Pair) -> bool {
        self.rules.get(&pair).is_some_and(|rules| rules.halted)
    }

    /// Stops an order that could rest with less than the least value left, where it would set the price.
    pub(super) fn stop_if_dust(&mut self, serial: Serial) {
        let order = &self.book[serial];
        let left = LimitOrder { size: order.ahead.left, ..order.order };
        if left.size < order.order.size
            && order.may_rest()
            && self.rules(left.market).is_some_and(|rules| rules.is_dust(&left))
        {
            self.book[serial].stop = Some(Ending::BelowLeast);
        }
    }
}
