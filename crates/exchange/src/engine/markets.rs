//! The rules that the engine holds orders to.

use veil_api::exchange::{Ending, LimitOrder, Market, RuleChange, Rules};

use super::command::Settings;
use super::queue::Pair;
use super::{Engine, Serial};

impl Engine {
    pub fn settings(&self) -> Option<&Settings> {
        self.settings.as_ref()
    }

    pub fn revision(&self) -> u64 {
        self.revision
    }

    pub fn rules(&self, market: Market) -> Option<Rules> {
        let settings = self.settings.as_ref()?;
        let usual = || Rules::usual(market, decimals_of(settings, market));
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
        // Rules may be set before their token is known. Entries up to version 3 left them so.
        for rules in self.all_rules().into_iter().filter(|_| self.refused.is_some()) {
            let (pair, decimals) = (Pair::of(rules.market), decimals_of(&settings, rules.market));
            if decimals != rules.decimals {
                self.rules.insert(pair, Rules { decimals, ..rules });
                self.effects.markets.push(pair);
            }
        }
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

fn decimals_of(settings: &Settings, market: Market) -> [u8; 2] {
    let known = &settings.decimals;
    [market.base, market.quote].map(|asset| known.get(usize::from(asset.0)).map_or(0, |it| *it))
}
