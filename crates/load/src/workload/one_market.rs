//! The hardest case for an exchange: every trade is in one market at one price, and every requote
//! is newly signed.

use std::time::Duration;

use super::{FEE_TOKENS, Funding, Making, Side, Trade, Workload};

const MAKERS: u32 = 20;
const PRICE: u64 = 1000;
const FUNDS: u64 = 1 << 40;

/// Each second, so many takers buy one unit each, and makers make so many placements and cancels.
pub fn one_market(takers: u32, changes: u32, seconds: u32) -> Workload {
    let both = |trader| [0, 1].map(|token| Funding { trader, token, amount: FUNDS });
    let trade = move |turn: u32| Trade {
        row: u64::from(turn) + 1,
        due: Duration::from_secs(turn.into()) / takers,
        maker: Side { trader: turn % MAKERS, token: 0, amount: 1 },
        taker: Side { trader: MAKERS + turn % takers, token: 1, amount: PRICE },
    };
    Workload {
        traders: (0..u64::from(MAKERS + takers)).collect(),
        tokens: 2,
        funding: (0..MAKERS + takers).flat_map(both).collect(),
        fee_tokens: FEE_TOKENS,
        making: Making::Signing(f64::from(changes) / 2.0 / f64::from(takers)),
        trades: Box::new((0..takers * seconds).map(trade)),
    }
}
