//! `summary.json`: what a run measured, and which promises it saw broken.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::Percentiles;

/// The result of a run. Counts are of trades, unless they say otherwise.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub traders: usize,
    pub offered: u64,
    pub receipted: u64,
    pub refused: u64,
    /// Still without an answer when the run gave up.
    pub unknown: u64,
    /// Found in a final batch, exactly as their receipts promised.
    #[serde(rename = "final")]
    pub finalized: u64,
    /// Included after their deadline, or final more than 50 block times after their receipt.
    pub late: u64,
    /// Splits and merges that got receipts.
    pub extra_actions: u64,
    /// Those that desks signed, whether or not they got receipts. Direct swaps use no desk.
    #[serde(default)]
    pub moves_by_cause: BTreeMap<String, u64>,
    /// Times that a trade was signed again because one that it built on was refused or delayed.
    pub replans: u64,
    /// Final trades, over the time in which they fell due or the time in which they became final,
    /// whichever is longer.
    pub settled_per_s: f64,
    /// From due to leaving the tool. This much of each wait is not the cluster's.
    pub send_lag_ms: Percentiles,
    /// From due to receipt, for trades that got one.
    pub receipt_ms: Percentiles,
    /// From asking the taker's wallet to receipt. It leaves out the wait for a maker's quote to open.
    #[serde(default)]
    pub taker_ms: Percentiles,
    /// From due to receipt, for all trades. A refusal is an infinite wait.
    pub wait_ms: Percentiles,
    /// From receipt to final.
    pub final_s: Percentiles,
    /// The longest time without a receipt while trades were being sent.
    pub longest_pause_ms: f64,
    pub refusal_reasons: BTreeMap<String, u64>,
    /// Only for a run through exchanges.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quoting: Option<Quoting>,
    /// Only for a run whose makers and takers act independently. The other counts are then of takers' orders.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub book: Option<Matching>,
    /// Proofs, splits and merges included.
    pub posted_bytes_per_trade: f64,
    pub posted_bytes_per_action: f64,
    pub gas_per_trade: f64,
    /// From the first deposit until all could be spent.
    pub funding_s: f64,
    /// The time taken to rebuild every trader's balances from the ledger.
    pub recovery_s: f64,
    /// Traders whose rebuilt balances were exactly the model's.
    pub recovered_exactly: usize,
    /// How often each promise was broken. Empty after a good run.
    pub broken: BTreeMap<String, u64>,
}

/// What the makers did with their standing quotes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Quoting {
    /// New orders.
    pub signed: u64,
    /// Moves of an order within its signed limit.
    pub repriced: u64,
    /// Trades that took a part of a standing quote.
    pub fills: u64,
    /// Those of them that were not their quote's first.
    pub later_fills: u64,
    /// Trades whose takers met a quote that was shown for another.
    #[serde(default)]
    pub strayed: u64,
    /// From sending a batch of requotes to its answer.
    pub requote_ms: Percentiles,
}

/// What happened on the books. Each wait counts from when its call was due.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Matching {
    pub fills: u64,
    /// Quotes that were placed or moved, and that were cancelled.
    pub requotes: u64,
    pub cancels: u64,
    /// Changes that were refused, or had no answer in time.
    pub failed_changes: u64,
    pub requote_ms: Percentiles,
    pub cancel_ms: Percentiles,
    /// Idle clients that dialled again and were answered.
    pub reconnected: u64,
    pub reconnect_ms: Percentiles,
}

impl Summary {
    /// The trades that bytes and gas are counted for.
    pub(crate) fn trades(&self) -> u64 {
        self.book.as_ref().map_or(self.finalized, |book| book.fills)
    }
}

impl fmt::Display for Matching {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { fills, requotes, cancels, failed_changes, reconnected, .. } = self;
        writeln!(f, "fills      {fills}")?;
        writeln!(f, "requotes   {requotes}; {} ms", self.requote_ms)?;
        writeln!(f, "cancels    {cancels}; {} ms", self.cancel_ms)?;
        writeln!(f, "           {failed_changes} changes failed")?;
        if *reconnected > 0 {
            writeln!(f, "redialled  {reconnected}; {} ms", self.reconnect_ms)?;
        }
        Ok(())
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { offered, receipted, refused, finalized, late, extra_actions, traders, .. } =
            self;
        writeln!(
            f,
            "trades     {offered} offered, {receipted} receipted, {refused} refused, {finalized} final, {late} late"
        )?;
        for (reason, count) in &self.refusal_reasons {
            writeln!(f, "           {count} refused: {reason}")?;
        }
        writeln!(
            f,
            "settled    {:.1} trades/s, with {extra_actions} splits and merges",
            self.settled_per_s
        )?;
        writeln!(
            f,
            "receipt    {} ms; longest pause {:.0} ms",
            self.receipt_ms, self.longest_pause_ms
        )?;
        writeln!(f, "taker      {} ms, from when its wallet was asked", self.taker_ms)?;
        writeln!(f, "send lag   {} ms, which is the part spent in this tool", self.send_lag_ms)?;
        if let Some(Quoting { signed, repriced, fills, later_fills, strayed, requote_ms }) =
            &self.quoting
        {
            writeln!(f, "quotes     {signed} signed, {repriced} repriced; {requote_ms} ms")?;
            writeln!(f, "           {fills} partial fills, {later_fills} after a quote's first")?;
            if *strayed > 0 {
                writeln!(f, "           {strayed} takers met another trade's quote")?;
            }
        }
        self.book.iter().try_for_each(|book| book.fmt(f))?;
        writeln!(f, "final      {} s", self.final_s)?;
        writeln!(
            f,
            "posted     {:.0} bytes and {:.0} gas a trade",
            self.posted_bytes_per_trade, self.gas_per_trade
        )?;
        write!(f, "recovered  {} of {traders} traders exactly", self.recovered_exactly)?;
        self.broken
            .iter()
            .try_for_each(|(promise, count)| write!(f, "\nBROKEN     {promise} ({count})"))
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99, p99_9, max] = [self.p50, self.p99, self.p99_9, self.max]
            .map(|value| value.map_or("-".into(), |value| format!("{value:.1}")));
        write!(f, "p50 {p50}, p99 {p99}, p99.9 {p99_9}, max {max}")
    }
}
