//! Traffic in which makers and takers act independently, so that the book decides who trades.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::distr::weighted::WeightedIndex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::market::{MAKERS, TOKENS, zipf};
use super::reference::{Reference, ReferenceError, TRADE_VALUE, log_uniform};
use super::{Arena, Contest, Funding, Making, Side, Token, Trade, Trader, Workload};

/// How far from the price a taker will go. That reaches every level of every ladder.
const SLIPPAGE: u64 = 50;
/// At the jump, half a second's worth of takers come within this time, beside the usual ones.
const RACE: Duration = Duration::from_millis(100);
/// Nobody runs out, as no generator can know what the book will fill.
const TAKER_FUNDS: u64 = 1 << 44;
const MAKER_FUNDS: u64 = 1 << 54;
const RESTING_ORDERS_A_TRADER: u32 = 1000;

impl Contest {
    /// The takers and their times are those of the `reference` traffic, on a chain with so many `tokens`.
    ///
    /// Each trade is only a taker's order at its worst price. Its maker is a stand-in.
    pub fn workload(
        self,
        reference: &Reference,
        tokens: usize,
    ) -> Result<Workload, ReferenceError> {
        let tokens = tokens.clamp(2, TOKENS);
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(reference.seed);
        let mut arrivals = reference.arrivals(&mut rng)?.peekable();
        let bystanders = self.resting.div_ceil(RESTING_ORDERS_A_TRADER);
        let arena = Arena {
            contest: self,
            markets: busiest_markets(tokens as Token, self.markets.max(1)),
            makers: 0..MAKERS.min(reference.traders.div_ceil(2)),
            bystanders: reference.traders..reference.traders.saturating_add(bystanders),
            changes_per_s: self.changes * reference.rate,
        };
        let takers = arena.makers.end..reference.traders;
        let by_zipf = |count| WeightedIndex::new((0..count).map(zipf));
        let activity = by_zipf(takers.len()).map_err(|_| ReferenceError::TooFewTraders)?;
        let popularity = by_zipf(arena.markets.len()).expect("there is a market");
        let mut draw_market = || arena.markets[rng.sample(&popularity)];
        let interests = Vec::from_iter(takers.clone().map(|_| [draw_market(), draw_market()]));

        let mut funding = Vec::new();
        for trader in arena.makers.clone().chain(arena.bystanders.clone()) {
            let traded = BTreeSet::from_iter(arena.markets.as_flattened()).into_iter();
            funding.extend(traded.map(|&token| Funding { trader, token, amount: MAKER_FUNDS }));
        }
        for (trader, markets) in takers.clone().zip(&interests) {
            let traded = BTreeSet::from_iter(markets.as_flattened()).into_iter();
            funding.extend(traded.map(|&token| Funding { trader, token, amount: TAKER_FUNDS }));
        }

        let racers = (reference.rate / 2.0).ceil() as u32;
        let race = move |jump| (0..racers).map(move |racer| jump + RACE * racer / racers);
        let mut races = self.jump_at.into_iter().flat_map(race).peekable();
        let times = std::iter::from_fn(move || {
            let racer = races.next_if(|due| arrivals.peek().is_some_and(|next| due < next));
            Some((racer.or_else(|| arrivals.next())?, racer.is_some()))
        });
        let trades = times.zip(1..).map(move |((due, is_racing), row)| {
            let rank = rng.sample(&activity);
            let [base, quote] = interests[rank][rng.random_range(0..2)];
            let size = log_uniform(TRADE_VALUE, &mut rng) as u64;
            let price = self.price_at(due);
            let (gives, gets) = match is_racing || rng.random() {
                true => ((quote, size * (price + SLIPPAGE)), (base, size)),
                false => ((base, size), (quote, size * (price - SLIPPAGE))),
            };
            let side = |trader, (token, amount)| Side { trader, token, amount };
            Trade {
                row,
                due,
                maker: side(0, gets),
                taker: side(takers.start + rank as Trader, gives),
            }
        });
        Ok(Workload {
            traders: (0..arena.bystanders.end.into()).collect(),
            tokens,
            funding,
            fee_tokens: reference.fee_tokens(),
            making: Making::Independent(arena),
            trades: Box::new(trades),
        })
    }
}

/// A market is as popular as the product of its tokens' weights.
fn busiest_markets(tokens: Token, count: usize) -> Vec<[Token; 2]> {
    let all = (0..tokens).flat_map(|quote| (0..quote).map(move |base| [base, quote]));
    let mut markets = Vec::from_iter(all);
    markets.sort_by_key(|[base, quote]| (base + 1) * (quote + 1));
    markets.truncate(count);
    markets
}
